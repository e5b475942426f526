//! Receipts (rule F11): proof, to anybody with the cluster file, that a transaction is saved.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::{
    Block, Body, CheckpointProof, Chunk, Digest, Disclosure, Meaning, OrderProof, PageProof,
    Position, ProofError, Slot, SlotKind, SlotTime, Timestamp, ValidatorId, Verifier,
};

/// That these bytes are at this position of the log for good. Its JSON is the receipt file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The slot of the transaction's batch.
    pub slot: Slot,
    /// Its place in that batch.
    pub index: u32,
    /// The transaction.
    #[serde(with = "blob")]
    pub transaction: Bytes,
    /// Why this is true.
    pub proof: Proof,
    /// What opens the transaction, if that is sealed. It opens no other (rule Y6).
    #[serde(default, skip_serializing_if = "Option::is_none", with = "only_in_text")]
    pub disclosure: Option<Disclosure>,
}

/// Only a receipt's JSON has its disclosure. The binary form, in which folders keep receipts, has no
/// room for one.
mod only_in_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Disclosure;

    pub fn serialize<S: Serializer>(it: &Option<Disclosure>, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { it.serialize(to) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Disclosure>, D::Error> {
        from.is_human_readable().then(|| Disclosure::deserialize(from)).transpose()
    }
}

/// The three ways to prove a position. Order acks with a path to the transaction would not be a
/// fourth: a liar can make such a path into a batch that later turns out invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Proof {
    /// The verifier checks a few pages against the header, so no validator need have downloaded it.
    Pages {
        /// That the batch's header has the slot.
        order: OrderProof,
        /// That the transaction is in that header's batch.
        pages: PageProof,
    },
    /// f + 1 validators have judged the batch, so the proof is small.
    Compact {
        /// What the slot holds.
        log: CheckpointProof,
        /// The transaction's path to the root of those contents.
        path: Vec<Digest>,
    },
    /// The verifier judges the whole batch, as a reader does. This is for a liar's batch, which may
    /// have no page proofs (rule P9).
    Whole {
        /// That the batch's header has the slot.
        order: OrderProof,
        /// What that header's batch holds.
        body: WholeBatch,
    },
}

/// A [`Body`] that is judged by its header alone, and so rests on no acks of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WholeBatch {
    /// A clean batch, whose `prints` may be false.
    Batch(#[serde(with = "blob")] Bytes),
    /// k chunks of a mended batch with both paths, each with its holder.
    Chunks(Vec<(ValidatorId, Chunk)>),
}

impl From<WholeBatch> for Body {
    fn from(whole: WholeBatch) -> Self {
        match whole {
            WholeBatch::Batch(bytes) => Self::Batch(bytes),
            WholeBatch::Chunks(chunks) => Self::Chunks(chunks),
        }
    }
}

impl Receipt {
    /// The position that it claims.
    pub fn position(&self) -> Position {
        Position { slot: self.slot, index: self.index }
    }

    /// The acks that it rests on.
    pub fn acks(&self) -> &[crate::Ack] {
        match &self.proof {
            Proof::Pages { order, .. } | Proof::Whole { order, .. } => &order.acks,
            Proof::Compact { log, .. } => &log.acks,
        }
    }

    /// The epoch whose keys it claims to be signed by.
    pub fn epoch(&self) -> u64 {
        self.acks().first().map_or(0, |ack| ack.epoch)
    }

    /// Whether its acks are on nothing that comes after the block `last`.
    pub(crate) fn ends_by(&self, last: &Block) -> bool {
        match &self.proof {
            Proof::Pages { order, .. } | Proof::Whole { order, .. } => order.block.ends_by(last),
            Proof::Compact { log, .. } => {
                log.checkpoint.slots <= last.end_slot() && last.covers(log.leaf.time)
            }
        }
    }

    /// The time that it claims, if the log had one by then (rule T3).
    pub fn time(&self) -> Option<Timestamp> {
        self.slot_time().get()
    }

    /// That time, in the form that its slot has.
    pub fn slot_time(&self) -> SlotTime {
        match &self.proof {
            Proof::Pages { order, .. } | Proof::Whole { order, .. } => order.block.slot_time(),
            Proof::Compact { log, .. } => log.leaf.time,
        }
    }

    /// What it says of the transaction's batch. A payment's payer is the account of that.
    pub fn kind(&self) -> SlotKind {
        match &self.proof {
            Proof::Pages { order, .. } | Proof::Whole { order, .. } => order.kind(),
            Proof::Compact { log, .. } => log.leaf.kind,
        }
    }

    /// Succeeds only if the transaction is at the position in the verifier's cluster. If it has the form
    /// of a payment, its slot must also be of the kind in which such a payment counts (rules X5 and X17).
    ///
    /// A cancellation and an expired payment have receipts too, so only what it
    /// [discloses](Self::disclosed) says that it has paid.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        let holds = match &self.proof {
            Proof::Pages { order, pages } => {
                order.verify(verifier)?;
                let claim = (self.index, &self.transaction[..]);
                pages.verify(verifier.sizes().at(order.slot), &order.header, [claim])?;
                order.slot == self.slot
            }
            Proof::Compact { log, path } => {
                log.verify(verifier)?;
                let contents = log.leaf.contents.ok_or(ProofError::InvalidSlot)?;
                contents.verify(self.index, &self.transaction, path)?;
                log.leaf.slot == self.slot
            }
            Proof::Whole { order, body } => {
                order.verify(verifier)?;
                let batch = Body::from(body.clone())
                    .judge(verifier.sizes().at(order.slot), order.slot, &order.header)?
                    .ok_or(ProofError::InvalidSlot)?;
                let found = batch.transactions().nth(self.index as usize);
                order.slot == self.slot
                    && found.is_some_and(|it| !it.is_empty() && it == self.transaction)
            }
        };
        holds.then_some(()).ok_or(ProofError::Elsewhere)?;
        self.disclosed(&verifier.cluster()).map(drop)
    }

    /// Its [meaning](Self::meaning) in this `cluster`, opened if it has a disclosure.
    pub fn disclosed(&self, cluster: &Digest) -> Result<Meaning, ProofError> {
        match (self.meaning()?, &self.disclosure) {
            (meaning, None) => Ok(meaning),
            (Meaning::Sealed(account, sealed, effect), Some(disclosure)) => {
                let opened = sealed.open(cluster, account, disclosure);
                let opened = opened.map_err(|_| ProofError::FalseDisclosure)?;
                Ok(effect.meaning(account, opened.envelope))
            }
            (_, Some(_)) => Err(ProofError::FalseDisclosure),
        }
    }

    /// What the transaction is to its readers, if the receipt [verifies](Self::verify). A sealed
    /// one stays sealed.
    pub fn meaning(&self) -> Result<Meaning, ProofError> {
        Meaning::of(self.kind(), self.slot_time(), &self.transaction).ok_or(ProofError::Uncounted)
    }
}
