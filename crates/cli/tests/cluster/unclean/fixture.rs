//! A cluster whose validator 3 has written a batch of each kind, and what readers must find in its log.

use std::thread::JoinHandle;

use bytes::Bytes;
use tidelog_client::{Client, Options, Read};
use tidelog_core::{Position, ValidatorId};
use tidelog_node::{Config, Hooks};
use tidelog_sim::lies::{Lie, Misbehaviour, Miscoding};
use tidelog_store::Judged;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::gateway::harness::{config, direct};
use crate::harness::{Cluster, Process, TIMEOUT};
use crate::mirrors;

pub const MIRROR: u16 = 4;
const LIAR: usize = 3;

/// What a liar's batch can be. None of these has page proofs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    FalsePrints,
    Mended,
    Invalid,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::FalsePrints, Self::Mended, Self::Invalid];

    pub fn of(coding: &Miscoding) -> Option<Self> {
        match coding.verdict() {
            Judged::Clean => (coding.voters().len() < 4).then_some(Self::FalsePrints),
            Judged::Mended => Some(Self::Mended),
            Judged::Invalid => Some(Self::Invalid),
        }
    }
}

/// A node with hooks, which therefore runs on threads of the test.
pub struct Hooked(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Hooked {
    pub fn start(cluster: &Cluster, config: &str, hooks: Hooks) -> Self {
        let (config, (stop, stopped)) = (Config::load(&cluster.path(config)), oneshot::channel());
        let stopped = async { stopped.await.or(Ok(())) };
        let run = move || tidelog_node::run_until(config.unwrap(), hooks, stopped).unwrap();
        Self(Some((stop, std::thread::spawn(run))))
    }
}

impl Drop for Hooked {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// A transaction that the liar coded into a batch.
pub struct Sample {
    pub kind: Kind,
    pub position: Position,
    pub transaction: Bytes,
}

pub struct Fixture {
    pub mirror: Option<Process>,
    _liar: Hooked,
    pub cluster: Cluster,
    pub liar: Misbehaviour,
    /// The start of the log, by the liar's own record. It ends with an honest transaction.
    pub log: Vec<(Position, Bytes)>,
    /// One for each kind.
    pub samples: Vec<Sample>,
}

impl Fixture {
    /// Every validator only votes, and the mirror "acme" downloads.
    pub async fn with_mirror() -> Self {
        let cluster = created(0..4);
        mirrors::add(&cluster, "acme", cluster.spare_port() + 1);
        let mirror = mirrors::start(&cluster, "acme");
        Self::start(cluster, Some(mirror), MIRROR).await
    }

    /// Validator 0 alone downloads, into the smallest whole log.
    pub async fn with_one_reader() -> Self {
        Self::start(created(1..4), None, 0).await
    }

    async fn start(mut cluster: Cluster, mirror: Option<Process>, source: u16) -> Self {
        let liar = Misbehaviour::new(0);
        let hooked = Hooked::start(&cluster, &config(LIAR), liar.hooks());
        (0..LIAR).for_each(|node| cluster.start(node));
        (0..4).for_each(|node| cluster.until_voting(node));
        let (log, samples) = Default::default();
        let mut fixture = Self { mirror, _liar: hooked, cluster, liar, log, samples };
        timeout(TIMEOUT, fixture.miscode(source)).await.expect("each kind is written and read");
        fixture
    }

    /// Lets the liar miscode until there is a batch of each kind, and then saves an honest transaction.
    async fn miscode(&mut self, source: u16) {
        const LAST: Bytes = Bytes::from_static(b"after the liar");
        self.liar.set_lies(vec![Lie::Miscode { batches_per_s: 20.0, batch_bytes: 700 }]);
        let raw = Read { follow: true, verify: false, ..Read::default() };
        let (mut reader, mut last) = (self.client(source).read(raw), None::<Position>);
        loop {
            for content in reader.next().await.unwrap().unwrap().slots {
                if let Some(last) = last.filter(|last| last.slot == content.slot) {
                    return self.log.push((last, LAST));
                }
                let Some(coding) = self.liar.miscoding(&content.header) else { continue };
                self.note(Position { slot: content.slot, index: 0 }, &coding);
            }
            if last.is_none() && self.samples.len() == Kind::ALL.len() {
                self.liar.set_lies(Vec::new());
                last = Some(self.client(1).submit(LAST).await.unwrap().position);
            }
        }
    }

    fn note(&mut self, first: Position, coding: &Miscoding) {
        let (kind, batch) = (Kind::of(coding), coding.batch());
        for (index, bytes) in (0..).zip(batch.transactions()).filter(|(_, it)| !it.is_empty()) {
            let (position, transaction) =
                (Position { index, ..first }, Bytes::from(bytes.to_vec()));
            if kind != Some(Kind::Invalid) {
                self.log.push((position, transaction.clone()));
            }
            let is_new = |kind: &Kind| self.samples.iter().all(|it| it.kind != *kind);
            let sample = kind.filter(is_new).map(|kind| Sample { kind, position, transaction });
            self.samples.extend(sample);
        }
    }

    /// A client of that one validator or mirror.
    pub fn client(&self, node: u16) -> Client {
        if node != MIRROR {
            return direct(&self.cluster, node);
        }
        let file =
            tidelog_core::Cluster::load(&self.cluster.path(".tidelog/cluster.toml")).unwrap();
        let home = ValidatorId(MIRROR);
        let mirrors = vec![(home, format!("127.0.0.1:{}", self.cluster.spare_port() + 1))];
        let options =
            Options { home, mirrors, failover: false, timeout: TIMEOUT, ..Options::default() };
        let addresses = file.addresses.into_iter().map(|addresses| addresses.client).collect();
        Client::new(file.committee, addresses, options).unwrap()
    }

    pub fn positions(&self) -> Vec<Position> {
        self.log.iter().map(|(position, _)| *position).collect()
    }

    /// As much of the log as is known here, by a verified read at `node`.
    pub async fn read(&self, node: u16) -> Result<Vec<(Position, Bytes)>, tidelog_client::Error> {
        let read = Read { limit: Some(self.log.len() as u64), follow: true, ..Read::default() };
        let (mut reader, mut entries) = (self.client(node).read(read), Vec::new());
        while let Some(page) = timeout(TIMEOUT, reader.next()).await.expect("the read goes on") {
            entries.extend(page?.entries().map(|(position, bytes)| (position, bytes.clone())));
        }
        Ok(entries)
    }
}

fn created(voters: std::ops::Range<usize>) -> Cluster {
    let cluster = Cluster::created(4);
    (0..4).for_each(|node| cluster.edit(&config(node), "[limits]", "[limits]\nwhole_log_mb = 16"));
    voters.for_each(|node| cluster.edit(&config(node), "[listen]", "vote_only = true\n[listen]"));
    cluster
}
