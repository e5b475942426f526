//! What a payer signs of a batch, as plain data (rule X2).

use serde::{Deserialize, Serialize};

use crate::{Account, Digest, Hasher, KeyNumber, Signature, Timestamp};

/// One writer's time in an account's chain. Keys' numbers order before counters.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Term {
    /// The key that signs in it.
    pub key: KeyNumber,
    /// It rises with each takeover under that key.
    pub counter: u64,
}

/// What a payer signs from protocol 5 on, in format 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchContext {
    /// The gateway's clock, or [`Timestamp::NONE`] in a takeover (rule T1).
    pub timestamp: Timestamp,
    /// It is 0 in a takeover, and one more in each later batch. It plays no part in counting.
    pub height: u64,
    /// The epoch in which the list of parties last changed, or 0 while no charter has one.
    pub parties: u64,
}

/// What a payer adds to a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct PayerPart {
    /// Who pays.
    pub account: Account,
    /// The writer's term.
    pub term: Term,
    /// The chain hash that the batch extends. In a takeover it is random.
    pub previous: Digest,
    /// The writer's running time since the batch before, in milliseconds (rule T6).
    pub elapsed: u64,
    /// What the payer says is the root of the batch's topic index (rule X15).
    pub topics: Digest,
    /// The signature on [`PayerHeader::digest`].
    pub signature: Signature,
    /// What format 2 adds. A batch of format 1 counts only before protocol 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<BatchContext>,
}

impl PayerPart {
    /// Adds every field but the signature to `hasher`.
    pub(crate) fn hash_into(&self, hasher: Hasher) -> Hasher {
        let Self { account, term, previous, elapsed, topics, signature: _, context } = self;
        let hasher = hasher.number(account.0).number(term.key.0).number(term.counter);
        let context = context.iter().flat_map(|it| [it.timestamp.millis(), it.height, it.parties]);
        context.fold(hasher.digest(previous).number(*elapsed), Hasher::number).digest(topics)
    }
}

/// All of a header that its payer fixes. It is the same in every lane that carries the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayerHeader {
    /// The batch's length in bytes.
    pub length: u32,
    /// How many transactions it holds.
    pub count: u32,
    /// The Merkle root of its n chunks.
    pub root: Digest,
    /// The Merkle root of their n rows of fingerprints.
    pub prints: Digest,
    /// The payer's own fields.
    pub part: PayerPart,
}
