//! Signed batches (rule X2): a payer makes a whole batch, and signs it together with the hash of all
//! that its account did before. The lane is not signed, so any validator can carry it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Account, Batch, Counting, Encoding, KeyNumber, MAX_BATCH_BYTES, PayerHeader, PayerPart,
};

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
