//! The founders' word on who the mirrors of epoch 0 were (rule X20).
//!
//! No charter lists those, and the cluster's id does not cover them. So a statement that rests on
//! their attestations carries this, and verifies whatever later becomes of the `[[mirror]]` tables.

use serde::{Deserialize, Serialize};

use crate::signing::verify_each;
use crate::{
    Ack, Attester, Digest, Hasher, Minute, Mirrors, NodeId, ProofError, Signers, SignersError,
    Statement, Timestamp, Verifier,
};

/// Some mirrors, with f + 1 founders' signatures. Each founder also signs a time that the log had
/// reached by then. The mirrors count only for periods that have ended by all those times, since
/// they may have been removed afterwards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorList {
    /// The id and the Ed25519 key of each.
    pub keys: Vec<(NodeId, Digest)>,
    /// How many of them must attest, or 0 if readers rely on none.
    pub agree: u8,
    /// Only in a statement from before protocol 5: the minute that all of `acks` sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minute: Option<Minute>,
    /// Otherwise, the time that each of `acks` signs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub times_ms: Option<Vec<Timestamp>>,
    /// The signatures.
    pub acks: Vec<Ack>,
}

impl Mirrors {
    /// Their list, without acks. It is empty if readers rely on none of them.
    pub fn list(&self) -> MirrorList {
        let Some(agree) = self.agree() else { return MirrorList::default() };
        let keys = self.iter().map(|it| (it.node.id, Digest(it.signing_key))).collect();
        MirrorList { keys, agree: agree as u8, ..MirrorList::default() }
    }
}

impl MirrorList {
    /// The hash of `agree`, and of the ids and keys.
    pub fn digest(&self) -> Digest {
        let add = |hasher: Hasher, (id, key): &(NodeId, Digest)| hasher.number(id.0).digest(key);
        self.keys.iter().fold(Hasher::new(b"tidelog/mirror-list/").number(self.agree), add).finish()
    }

    /// What a founder signs whose newest block has this `time`.
    pub fn statement_at(&self, time: Timestamp) -> Statement {
        Statement::MirrorsAt { list: self.digest(), time }
    }

    /// Adds a founder's signature on the [statement](Self::statement_at) for `time`.
    pub fn add(&mut self, time: Timestamp, ack: Ack) {
        self.times_ms.get_or_insert_default().push(time);
        self.acks.push(ack);
    }

    /// Checks the acks, and returns the earliest time that they sign. It is `None` unless the list
    /// names one time for each ack.
    pub(crate) fn verify(&self, founders: &dyn Verifier) -> Result<Option<Timestamp>, ProofError> {
        let signed = match (self.minute, &self.times_ms) {
            (Some(minute), None) => {
                let statement = Statement::Mirrors { list: self.digest(), minute };
                vec![(minute.into(), statement); self.acks.len()]
            }
            (None, Some(times)) if times.len() == self.acks.len() => {
                times.iter().map(|time| (*time, self.statement_at(*time))).collect()
            }
            _ => return Ok(None),
        };
        verify_each(founders, |at| &signed[at].1, &self.acks, founders.thresholds().f + 1)?;
        Ok(signed.iter().map(|(time, _)| *time).min())
    }

    pub(crate) fn signers(&self) -> Result<Signers, SignersError> {
        let attester =
            |&(id, Digest(key)): &(NodeId, Digest)| Attester { id, name: id.to_string(), key };
        Signers::new(self.keys.iter().map(attester).collect(), self.agree.into())
    }
}
