//! Signed batches (rule X2): a payer makes a whole batch, and signs it together with the hash of all
//! that its account did before. The lane is not signed, so any validator can carry it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Account, Batch, Commitment, Counting, Digest, Encoding, Hasher, KeyNumber, MAX_BATCH_BYTES,
    Signature, Timestamp,
};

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

impl PayerHeader {
    /// What the payer signs, and the batch's name in its chain.
    ///
    /// It covers n, because the chunks of a small batch can verify under another n and decode to nothing.
    pub fn digest(&self, counting: &Counting) -> Digest {
        let format: u8 = if self.part.context.is_some() { 2 } else { 1 };
        let hasher = Hasher::new(b"tidelog/signed/").digest(&counting.cluster);
        self.part
            .hash_into(hasher.number(counting.thresholds.n as u64).number(format))
            .number(self.length)
            .number(self.count)
            .digest(&self.root)
            .digest(&self.prints)
            .finish()
    }

    /// Whether the key that its term names has signed it, for this cluster and its size.
    pub fn is_signed(&self, counting: &Counting) -> bool {
        let PayerPart { account, term, signature, .. } = &self.part;
        counting.payers.verify(*account, term.key, &self.digest(counting), signature)
    }

    /// Whether it has the format of the present protocol, and unless it is empty, names the present
    /// parties (rule X4).
    pub fn is_current(&self, counting: &Counting) -> bool {
        let has_the_parties = |it: BatchContext| self.length == 0 || it.parties == counting.parties;
        self.part.context.is_some() == counting.protocol.has_timestamps()
            && self.part.context.is_none_or(has_the_parties)
    }

    /// The account's chain hash after this batch has counted on top of `before`.
    ///
    /// A takeover is hashed onto `before` too, and not onto its `previous`. Otherwise a server could
    /// hide the batches just before it.
    pub fn chain_after(&self, counting: &Counting, before: &Digest) -> Digest {
        Hasher::new(b"tidelog/chain/").digest(before).digest(&self.digest(counting)).finish()
    }

    /// The two roots.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.root, prints: self.prints }
    }
}

/// Why a validator does not carry a signed batch (rule X6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignedBatchError {
    /// The cluster does not list the key.
    #[error("this cluster lists no key {1} for account {0}")]
    UnknownKey(Account, KeyNumber),
    /// The signature is false, or was made for another cluster or size.
    #[error("the payer's signature does not hold in this cluster")]
    Signature,
    /// It was signed for an earlier protocol, or for other parties.
    #[error("the batch was signed for an earlier protocol or charter")]
    Outdated,
    /// The bytes are not `count` transactions of `length` bytes in all.
    #[error("the batch is not framed as its header says")]
    Framing,
    /// The bytes code to other roots.
    #[error("the batch does not code to the roots that its payer signed")]
    Roots,
}

/// A batch with its payer's header, as a gateway stores it and sends it to a validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedBatch {
    /// What the payer signed.
    pub header: PayerHeader,
    /// The batch.
    #[serde(with = "crate::codec::blob")]
    pub bytes: Bytes,
}

impl SignedBatch {
    /// The batch, if it is regular and has the sizes that the header gives. This hashes nothing.
    pub fn batch(&self) -> Result<Batch, SignedBatchError> {
        let PayerHeader { length, count, .. } = self.header;
        let fits = self.bytes.len() == length as usize && self.bytes.len() <= MAX_BATCH_BYTES;
        let batch = Batch::parse(self.bytes.clone()).filter(|it| fits && it.count() == count);
        batch.ok_or(SignedBatchError::Framing)
    }

    /// Checks all that a carrier must, cheapest first, and returns the batch with its chunks.
    pub fn check(&self, counting: &Counting) -> Result<(Batch, Encoding), SignedBatchError> {
        let PayerPart { account, term, .. } = self.header.part;
        let key = counting.payers.key(account, term.key);
        key.ok_or(SignedBatchError::UnknownKey(account, term.key))?;
        if !self.header.is_current(counting) {
            return Err(SignedBatchError::Outdated);
        }
        if !self.header.is_signed(counting) {
            return Err(SignedBatchError::Signature);
        }
        let batch = self.batch()?;
        let encoding = Encoding::of(counting.thresholds, batch.bytes());
        let holds = encoding.commitment() == self.header.commitment();
        holds.then_some((batch, encoding)).ok_or(SignedBatchError::Roots)
    }
}
