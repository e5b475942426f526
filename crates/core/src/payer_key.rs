//! A payer's secret key, and signing batches with it (rule X2).

use std::{fmt, thread};

use ed25519_dalek::{Signer as _, SigningKey};
use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::{
    Account, Batch, BatchContext, Commitment, Counting, Digest, KeyNumber, PayerHeader, PayerPart,
    PayerPublicKey, Signature, SignedBatch, Term, Thresholds, Timestamp, TopicIndex,
};

/// A batch of this size is indexed on a second thread while it is coded. That saves several times what it takes to start one.
const TWO_THREADS_FROM_BYTES: usize = 500_000;

/// A payer's secret as it is written down. The cluster file says whose it is. `Debug` does not show it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayerKey {
    /// The seed of its Ed25519 key.
    #[serde(with = "fixed", rename = "payer_secret")]
    pub secret: [u8; 32],
}

impl PayerKey {
    /// The half that the cluster file lists.
    pub fn public(&self) -> PayerPublicKey {
        PayerPublicKey(SigningKey::from_bytes(&self.secret).verifying_key().to_bytes())
    }

    /// Its signature on `digest`, whose label says what that is.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(SigningKey::from_bytes(&self.secret).sign(&digest.0).to_bytes())
    }
}

impl fmt::Debug for PayerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PayerKey(hidden)")
    }
}

/// Where a batch goes in its account's chain, and when it was signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The counter of its term.
    pub counter: u64,
    /// The chain hash that it extends.
    pub previous: Digest,
    /// As in [`PayerPart`].
    pub elapsed: u64,
    /// As in [`BatchContext`].
    pub timestamp: Timestamp,
    /// As in [`BatchContext`].
    pub height: u64,
}

impl Placement {
    /// That of a takeover with this `counter`, whose `previous` is `random` (rule X4).
    pub fn takeover(counter: u64, random: Digest) -> Self {
        Self { counter, previous: random, elapsed: 0, timestamp: Timestamp::NONE, height: 0 }
    }
}

/// A batch with the roots that its payer signs. They take nearly all the time of signing, and are
/// the same wherever in the chain the batch goes.
#[derive(Clone, Debug)]
pub struct CodedBatch {
    batch: Batch,
    commitment: Commitment,
    topics: Digest,
}

impl CodedBatch {
    /// Codes and indexes `batch`.
    pub fn of(thresholds: Thresholds, batch: Batch) -> Self {
        let topics = || TopicIndex::signed(&batch).root();
        let (commitment, topics) = thread::scope(|scope| {
            let is_large = batch.bytes().len() >= TWO_THREADS_FROM_BYTES;
            let other = is_large.then(|| thread::Builder::new().spawn_scoped(scope, topics));
            let commitment = Commitment::of(thresholds, batch.bytes());
            (commitment, other.and_then(|it| it.ok()?.join().ok()).unwrap_or_else(topics))
        });
        Self { batch, commitment, topics }
    }

    /// Its transactions.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }
}

/// A payer's key that a cluster is known to list.
#[derive(Clone)]
pub struct PayerSigner {
    /// Without it, each signature is left [blank](Signature::BLANK).
    key: Option<SigningKey>,
    account: Account,
    number: KeyNumber,
}

impl PayerSigner {
    /// Finds the account of `key`, or `None` if the cluster does not list it.
    pub fn new(counting: &Counting, key: &PayerKey) -> Option<Self> {
        let signer = Self::without_secret(counting, &key.public())?;
        Some(Self { key: Some(SigningKey::from_bytes(&key.secret)), ..signer })
    }

    /// The same for a key that a device holds. Its batches are left [blank](Signature::BLANK).
    pub fn without_secret(counting: &Counting, key: &PayerPublicKey) -> Option<Self> {
        let (account, number) = counting.payers.find(key)?;
        Some(Self { key: None, account, number })
    }

    /// The account that it pays from.
    pub fn account(&self) -> Account {
        self.account
    }

    /// Its number among that account's keys.
    pub fn number(&self) -> KeyNumber {
        self.number
    }

    /// Codes and signs `batch`, in the format of the cluster's protocol.
    pub fn sign(&self, counting: &Counting, placement: Placement, batch: &Batch) -> SignedBatch {
        self.sign_coded(counting, placement, &CodedBatch::of(counting.thresholds, batch.clone()))
    }

    /// The same for a batch that is coded for the cluster's number of seats already.
    pub fn sign_coded(
        &self,
        counting: &Counting,
        placement: Placement,
        &CodedBatch { ref batch, commitment, topics }: &CodedBatch,
    ) -> SignedBatch {
        let Placement { counter, previous, elapsed, timestamp, height } = placement;
        let context = BatchContext { timestamp, height, parties: counting.parties };
        let part = PayerPart {
            account: self.account,
            term: Term { key: self.number, counter },
            previous,
            elapsed,
            topics,
            signature: Signature::BLANK,
            context: counting.protocol.has_timestamps().then_some(context),
        };
        let header = PayerHeader {
            length: batch.bytes().len() as u32,
            count: batch.count(),
            root: commitment.root,
            prints: commitment.prints,
            part,
        };
        SignedBatch { header: self.sign_header(counting, header), bytes: batch.bytes().clone() }
    }

    /// `header` with this key's signature, whatever its other fields say.
    pub fn sign_header(&self, counting: &Counting, mut header: PayerHeader) -> PayerHeader {
        let sign = |key: &SigningKey| Signature(key.sign(&header.digest(counting).0).to_bytes());
        header.part.signature = self.key.as_ref().map_or(Signature::BLANK, sign);
        header
    }
}

impl fmt::Debug for PayerSigner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {} of account {}", self.number, self.account)
    }
}
