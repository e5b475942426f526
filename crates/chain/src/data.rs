//! What the machine and its store tell each other.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::{Batch, Digest, Envelope, OrderProof, PayerHeader, Slot, Term};

use crate::rules::Age;

/// A pending key's place in the order in which keys were taken.
pub type Number = u64;

/// The first half of the hash of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 16]);

impl KeyHash {
    /// That of `key`.
    pub fn of(key: &[u8]) -> Self {
        Self(short_hash(key))
    }
}

/// The first half of the hash of a payment's clear envelope, by which a retry is known without its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 16]);

impl ContentHash {
    pub(crate) fn of(envelope: &[u8]) -> Self {
        Self(short_hash(envelope))
    }
}

fn short_hash(bytes: &[u8]) -> [u8; 16] {
    *Digest::of(bytes).0.first_chunk().expect("a digest is longer")
}

/// An envelope with its hashes, so that they can be made on any thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    envelope: Envelope,
    key: KeyHash,
    content: ContentHash,
}

impl Request {
    /// Hashes `envelope`.
    pub fn new(envelope: Envelope) -> Self {
        let content = ContentHash::of(envelope.bytes());
        Self { key: KeyHash::of(envelope.key()), content, envelope }
    }

    /// The request to use up its key and to pay nothing.
    pub(crate) fn cancellation(&self) -> Self {
        Self::new(
            Envelope::cancellation(self.envelope.key()).expect("it is the key of an envelope"),
        )
    }

    /// What is signed for it under this `number`, in a batch that `cancels_below` another.
    pub(crate) fn envelope_at(&self, number: Number, cancels_below: Number) -> Cow<'_, Envelope> {
        match number < cancels_below {
            true => Cow::Owned(self.cancellation().envelope),
            false => Cow::Borrowed(&self.envelope),
        }
    }

    /// Whether its key, which has got this `verdict`, has paid another envelope.
    pub fn differs_from(&self, verdict: Verdict) -> bool {
        verdict.content().is_some_and(|paid| paid != self.content)
    }

    /// What is to be paid.
    pub fn envelope(&self) -> &Envelope {
        &self.envelope
    }

    /// The hash of its key.
    pub fn key(&self) -> KeyHash {
        self.key
    }

    /// The hash of all of it.
    pub fn content(&self) -> ContentHash {
        self.content
    }
}

/// How a key was used up. Folders store it, and those from before protocol 5 have the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// By a cancellation (rule X10).
    Cancelled,
    /// By a payment that counts.
    Paid(ContentHash),
    /// By a payment that was ordered after its deadline (rule T7).
    Expired,
}

impl Verdict {
    /// What the key has paid, if anything.
    pub fn content(self) -> Option<ContentHash> {
        match self {
            Self::Paid(content) => Some(content),
            Self::Cancelled | Self::Expired => None,
        }
    }
}

/// One key of a batch that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// Which.
    pub key: KeyHash,
    /// Its place in the batch.
    pub index: u32,
    /// How it was used up.
    pub verdict: Verdict,
}

/// The end of what a copy knows of its account's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The chain hash.
    pub hash: Digest,
    /// No later batch has a lower slot.
    pub next_slot: Slot,
    /// The term of the last batch, if that has been read.
    pub term: Option<Term>,
    /// Whether this copy signed the last batch.
    pub is_own: bool,
    /// The height of the last batch, if that has been read and has format 2. It is not stored,
    /// since that batch's header has it.
    #[serde(skip)]
    pub height: Option<u64>,
}

impl Tip {
    /// That of an account that has never paid.
    pub const FIRST: Self =
        Self { hash: Digest::ZERO, next_slot: Slot(0), term: None, is_own: false, height: None };
}

/// The next batch of the chain, proven to count. Its keys have their outcomes for good.
#[derive(Clone, Debug)]
pub struct Link {
    /// Its marked order proof, which lacks acks if its answer did.
    pub proof: OrderProof,
    /// Its transactions, of which an invalid batch has none.
    pub batch: Batch,
    /// Its envelopes. A key that an earlier batch has is a thief's, or has outlived its retention.
    pub keys: Vec<KeyRecord>,
    /// Its age, by its block and the `elapsed` of later batches (rule T6).
    pub age: Age,
    /// The chain's end after it.
    pub tip: Tip,
}

impl Link {
    /// Whether it is a takeover, and neither has keys nor tells of idle time.
    pub fn is_takeover(&self) -> bool {
        self.proof.header.payer().as_ref().is_some_and(is_takeover)
    }
}

/// Whether a batch that counts is a takeover. Any other empty one is signed for its `elapsed`.
pub(crate) fn is_takeover(header: &PayerHeader) -> bool {
    header.length == 0 && header.part.elapsed == 0
}

/// All that it takes to make a signed batch again from the pending keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    /// What was signed.
    pub header: PayerHeader,
    /// It holds the keys with these numbers, as far as they are pending.
    pub numbers: Range<Number>,
    /// It cancels those below this number, and pays the others.
    pub cancels_below: Number,
}
