//! The signers whose word a reader takes that a topic is complete (rules E8 and E9).
//!
//! The reader asks each signer itself, so whoever serves the pages can neither hold a signature back nor
//! choose among them. An answer covers all blocks that the signer has from there on. So a far signer delays
//! the reader by a round trip, and does not slow it down.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidelog_api::AttestRequest;
use tidelog_core::{
    Attestation, BlockLeaves, Cluster, Committee, Digest, Hasher, Slot, ValidatorId,
};
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::connection::Connection;

/// How long a signer is left alone after it has failed.
const PAUSE: Duration = Duration::from_millis(200);

/// A validator or a mirror, as a signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signer {
    /// Its number in the cluster file.
    pub id: ValidatorId,
    /// Its Ed25519 key.
    pub key: [u8; 32],
    /// Its client port: a URL or `host:port`.
    pub address: String,
}

/// Some signers, and how many of them must agree. If that many lie together, and one of them or a friend
/// serves the read, they can hide or invent a payment for this reader. `docs/guarantees.md` has the details.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    members: Vec<Signer>,
    agree: usize,
}

impl Signers {
    /// Fails if a key is there twice, or `agree` is not from 1 to their number.
    pub fn new(members: Vec<Signer>, agree: usize) -> Result<Self, Error> {
        for (place, signer) in members.iter().enumerate() {
            if members[..place].iter().any(|earlier| earlier.key == signer.key) {
                return Err(Error::Setup(format!("signer {} is named twice", signer.id)));
            }
        }
        let count = members.len();
        if !(1..=count).contains(&agree) {
            let why = format!("of {count} signers, 1 to {count} can be made to agree, not {agree}");
            return Err(Error::Setup(why));
        }
        Ok(Self { members, agree })
    }

    /// The validators and mirrors that have these ids or names in the cluster file.
    pub fn named(
        cluster: &Cluster,
        names: &[impl AsRef<str>],
        agree: usize,
    ) -> Result<Self, Error> {
        let members = &cluster.committee.charter().members;
        let validators = (0..).zip(members).zip(cluster.operators.iter().zip(&cluster.addresses));
        let validators = validators.map(|((id, member), (operator, addresses))| {
            (ValidatorId(id), member.signing_key, operator, addresses)
        });
        let mirrors =
            cluster.mirrors.iter().map(|it| (it.id, it.signing_key, &it.operator, &it.addresses));
        let all = validators.chain(mirrors);
        let find = |name: &str| {
            let mut all = all.clone();
            let found = all.find(|(id, _, it, _)| id.to_string() == name || it.name == name);
            let unknown = || Error::Setup(format!("no validator or mirror is called {name}"));
            let (id, key, _, addresses) = found.ok_or_else(unknown)?;
            Ok(Signer { id, key, address: addresses.client.clone() })
        };
        Self::new(names.iter().map(|name| find(name.as_ref())).collect::<Result<_, _>>()?, agree)
    }

    /// The same signers, with the one numbered `id` reached at `address`.
    #[must_use]
    pub fn reaching(mut self, id: ValidatorId, address: &str) -> Self {
        self.members.iter_mut().filter(|it| it.id == id).for_each(|it| it.address = address.into());
        self
    }

    /// Tells what was read in `cluster` on their word from what was read on anybody else's.
    pub(crate) fn within(&self, cluster: &Digest) -> Digest {
        let hasher = Hasher::new(b"tidelog/signers/").digest(cluster).number(self.agree as u64);
        self.members.iter().fold(hasher, |hasher, it| hasher.bytes(&it.key)).finish()
    }

    pub(crate) fn members(&self) -> &[Signer] {
        &self.members
    }

    /// Waits up to `limit` until enough of them attest to `blocks`, which `server` has sent. Each signer
    /// has its place in `connections` and in `heard`.
    pub(crate) async fn confirm(
        &self,
        (committee, connections): (&Committee, &[Connection]),
        heard: &mut Vec<Heard>,
        (server, blocks): (ValidatorId, &[BlockLeaves]),
        limit: Duration,
    ) -> Result<(), Error> {
        heard.resize_with(self.members.len(), Heard::default);
        let (mut agreed, mut dissent) = (Vec::new(), BTreeMap::new());
        let count = async {
            let each = self.members.iter().zip(connections).zip(heard.iter_mut());
            let mut verdicts =
                FuturesUnordered::from_iter(each.map(async |((signer, connection), heard)| {
                    (signer.id, heard.dissent(signer, connection, committee, blocks).await)
                }));
            while agreed.len() < self.agree
                && dissent.len() <= self.members.len() - self.agree
                && let Some((id, verdict)) = verdicts.next().await
            {
                match verdict {
                    None => agreed.push(id),
                    Some(slot) => _ = dissent.insert(id, slot),
                }
            }
        };
        let is_decided = timeout(limit, count).await.is_ok();
        if agreed.len() >= self.agree {
            return Ok(());
        }
        let others = self.members.iter().zip(heard).filter(|(it, _)| !agreed.contains(&it.id));
        let describe = |(Signer { id, .. }, heard): (&Signer, &mut Heard)| match dissent.get(id) {
            Some(slot) => format!("signer {id} attests to other contents from slot {slot} on"),
            None => format!("signer {id}: {}", heard.trouble.as_deref().unwrap_or("no answer yet")),
        };
        let others = Vec::from_iter(others.map(describe)).join("; ");
        if is_decided {
            let reason = format!("either it lies or the signers do ({others})");
            return Err(Error::FalseAnswer { validator: server, reason });
        }
        let (slot, agreed, agree) = (blocks[0].first_slot, agreed.len(), self.agree);
        Err(Error::Unsigned(format!(
            "{agreed} of the {agree} that must agree have attested to slot {slot} ({others}); see that \
             they run, download the log and admit this client, or name others"
        )))
    }
}

/// What one read has heard from one signer.
#[derive(Default)]
pub(crate) struct Heard {
    /// Its last answer by block, not yet verified.
    attestations: HashMap<Digest, Attestation>,
    /// Why the last request brought nothing.
    trouble: Option<String>,
}

impl Heard {
    /// Asks until the signer has attested to all of `blocks`. If it signs another root for one of them,
    /// that block's first slot is returned.
    async fn dissent(
        &mut self,
        signer: &Signer,
        connection: &Connection,
        committee: &Committee,
        blocks: &[BlockLeaves],
    ) -> Option<Slot> {
        for BlockLeaves { first_slot, block, root } in blocks {
            let signed = |heard: &Self| {
                heard.attestations.get(block).filter(|it| it.is_by(&signer.key, committee)).copied()
            };
            let mut attestation = signed(self);
            while attestation.is_none() {
                let asked = self.ask(signer.id, connection, *first_slot).await;
                attestation = signed(self);
                self.trouble = attestation.is_none().then(|| match asked {
                    Ok(()) => "its answer is not signed with its key in the cluster file".into(),
                    Err(error) => error.to_string(),
                });
                if attestation.is_none() {
                    sleep(PAUSE).await;
                }
            }
            if attestation.is_some_and(|it| it.root != *root) {
                return Some(*first_slot);
            }
        }
        None
    }

    async fn ask(
        &mut self,
        id: ValidatorId,
        connection: &Connection,
        from: Slot,
    ) -> Result<(), Error> {
        let answer = connection.shared().attest(AttestRequest { from: from.0 }).await;
        let answer = answer.map_err(|status| Error::from_status(id, &status))?.into_inner();
        let read = answer.attestations.into_iter().filter_map(|it| Attestation::try_from(it).ok());
        self.attestations = read.map(|it| (it.block, it)).collect();
        Ok(())
    }
}
