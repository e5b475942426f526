//! Four validators, the mirrors 4 and 5, and two payers, in one folder.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tempfile::TempDir;
use tidelog_ceremony::charter::{self, Change, NodeFiles, Proposal};
use tidelog_core::{
    Ack, Addresses, Charter, Cluster, FileError, FullBlock, Handover, HandoverProof, Keyring,
    Operator, Parties, Protocol, Rules, Signer, Statement, Terms, ValidatorId,
};
use tidelog_node::config::{KeyFile, Listen, NodeFile};
use tidelog_node::found::{Armored, CharterFile, Dealt, DealtPayers};

pub struct Consortium(TempDir);

fn addresses(host: &str) -> Addresses {
    Addresses { peer: format!("{host}:7500"), client: format!("https://{host}:7400") }
}

impl Consortium {
    pub fn new() -> Self {
        Self::under(Protocol::CURRENT)
    }

    /// As a release of this `protocol` has founded it.
    pub fn under(protocol: Protocol) -> Self {
        Self::listing(protocol, Parties::default())
    }

    /// The same with these `parties`.
    pub fn listing(protocol: Protocol, parties: Parties) -> Self {
        let this = Self(TempDir::new().unwrap());
        let at = |id| addresses(&format!("host-{id}"));
        let payers = DealtPayers::new(2, [1; 32]).unwrap().list();
        let rules = Rules { protocol, payers, parties, ..Rules::for_size(4) };
        let dealt = Dealt::new((0..4).map(at).collect(), rules, rand::random()).unwrap();
        let dealt = dealt.with_mirrors((4..6).map(at).collect()).unwrap();
        let [peers, clients] = [7500, 7400].map(|port| ([127, 0, 0, 1], port).into());
        for id in (0..4).map(ValidatorId) {
            let file = NodeFile::new(Listen { peers, clients });
            dealt.create_node(id, &this.path(&format!("node-{id}")), &file).unwrap();
        }
        dealt.write_cluster_file(&this.path("cluster.toml")).unwrap();
        this
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn cluster(&self) -> Cluster {
        Cluster::load(&self.path("cluster.toml")).unwrap()
    }

    pub fn node(&self, name: &str) -> NodeFiles {
        NodeFiles::open(&self.path(name).join("node.toml")).unwrap()
    }

    pub fn keyring(&self, name: &str, charter: &Charter) -> Keyring {
        KeyFile::read(&self.path(name).join("node.key")).unwrap().keyring(charter).unwrap()
    }

    /// Returns the `.member` file.
    pub fn enrol(&self, name: &str, is_mirror: bool) -> PathBuf {
        let node = (Operator { name: name.into(), contact: String::new() }, addresses(name));
        let cluster = self.path("cluster.toml");
        let role = if is_mirror { charter::NewRole::Mirror } else { charter::NewRole::Validator };
        charter::enrol(&self.path(name), &self.path(""), Some(&cluster), node, role).unwrap().file
    }

    /// The change that gives `seat` to the newcomer `name`.
    pub fn newcomer(&self, seat: u16, name: &str) -> Change {
        Change { seats: vec![(ValidatorId(seat), self.enrol(name, false))], ..Change::default() }
    }

    /// The change that gives the founder of `seat` new keys.
    pub fn rotation(&self, seat: u16) -> Change {
        let config = self.path(&format!("node-{seat}/node.toml"));
        let file = charter::rotate(&config, &self.path("")).unwrap().file;
        Change { seats: vec![(ValidatorId(seat), file)], ..Change::default() }
    }

    /// Also writes `next.charter`.
    pub fn draft(&self, change: &Change) -> Result<Proposal, FileError> {
        let proposal = charter::draft(&self.cluster(), &self.path("cluster.toml"), change)?;
        fs::write(self.path("next.charter"), proposal.text()).unwrap();
        self.open()
    }

    pub fn open(&self) -> Result<Proposal, FileError> {
        Proposal::open(&self.path("next.charter"), self.cluster())
    }

    /// What an operator makes of `next.charter` after its drafter has made an `edit` that no command makes.
    pub fn bend(&self, edit: impl FnOnce(&mut Terms)) -> Result<Proposal, FileError> {
        let (charter, handovers) = CharterFile::open(&self.path("next.charter")).unwrap();
        let mut terms = charter.terms().clone();
        edit(&mut terms);
        let charter = tidelog_core::codec::encode(&terms);
        fs::write(self.path("bent.charter"), CharterFile { charter, handovers }.armor()).unwrap();
        Proposal::open(&self.path("bent.charter"), self.cluster())
    }

    pub fn approve(&self, proposal: &Proposal, name: &str) -> Result<PathBuf, FileError> {
        charter::approve(proposal, &self.node(name), &self.path("approvals"))
    }

    /// Signs the handover as the validators would, and appends it to the cluster file.
    pub fn begin(&self, Proposal { present, next, .. }: &Proposal) {
        let (mut cluster, terms) = (self.cluster(), present.terms());
        let block = FullBlock::genesis(tidelog_core::Thresholds::of(4)).block;
        let statement = Statement::Handover { block: block.hash(), charter: next.hash() };
        let keyrings = terms.seats.iter().map(|it| self.keyring(&it.node.operator.name, present));
        let sign = |it: Keyring| Ack {
            signer: it.id(),
            signature: it.sign(&statement),
            epoch: terms.epoch,
        };
        let proof = HandoverProof {
            block,
            charter: next.bytes().clone(),
            signatures: keyrings.map(sign).collect(),
        };
        cluster.follow(Arc::new(Handover { proof, accounts: Default::default() })).unwrap();
        charter::append_handovers(&self.path("cluster.toml"), &cluster).unwrap();
    }
}

#[track_caller]
pub fn assert_refused<T>(outcome: Result<T, FileError>, words: &str) {
    let refusal = outcome.err().expect("it is refused").to_string();
    assert!(refusal.contains(words), "{refusal}");
}
