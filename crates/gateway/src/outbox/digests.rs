//! The two digests that stand for a payment once its bytes are no longer kept.

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Hasher, Payment};

/// Starts a gateway's own topics. No text in UTF-8 has this byte, so no application's topic does.
pub const OWN_TOPIC: u8 = 0xff;

/// The first half of the hash of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 16]);

impl KeyHash {
    /// That of `key`.
    pub fn of(key: &[u8]) -> Self {
        Self(start(Digest::of(key)))
    }
}

/// What an application has asked for under a key. It is the same before and after stamping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Of the data.
    pub data: [u8; 16],
    /// Of the application's topics. It is short, because it only has to catch mistakes.
    pub topics: [u8; 4],
}

impl Fingerprint {
    const NO_TOPICS: [u8; 4] = [0; 4];

    /// That of `payment`.
    pub fn of(payment: &Payment) -> Self {
        let topics = payment.topics().filter(|topic| topic[0] != OWN_TOPIC);
        let hasher = topics.fold(None, |hasher: Option<Hasher>, topic| {
            let hasher = hasher.unwrap_or_else(|| Hasher::new(b""));
            Some(hasher.number(topic.len() as u64).bytes(topic))
        });
        Self {
            data: start(Digest::of(&payment.data())),
            topics: hasher.map_or(Self::NO_TOPICS, |hasher| start(hasher.finish())),
        }
    }

    /// Whether this is a retry of `earlier`: it has the same data, and names the same topics or none.
    pub fn repeats(&self, earlier: &Self) -> bool {
        self.data == earlier.data && [earlier.topics, Self::NO_TOPICS].contains(&self.topics)
    }
}

fn start<const N: usize>(digest: Digest) -> [u8; N] {
    *digest.0.first_chunk().expect("a digest is longer")
}
