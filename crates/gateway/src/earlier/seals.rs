//! Telling a backup of an outbox from the newest one, by the *seals* that 190bdfcc left in the log.
//!
//! That release put a numbered seal on each group of payments, and sent no other of the group until the seal
//! was saved. A seal has a MAC, so one that this folder has not made proves that a copy of it has paid.

use std::collections::BTreeMap;

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tidelog_core::{Payment, Slot, Validity, codec};

/// The first byte of the topic that is a seal, and how much of its MAC that ends with.
const SEAL: u8 = 0xfb;
const TAG_BYTES: usize = 16;

/// Names one seal.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Serial {
    /// Is drawn anew whenever the outbox is opened.
    run: u64,
    /// Counts the seals of that run.
    number: u64,
    /// The first slot in which its payments are valid.
    slot: Slot,
}

/// Which seals a folder has made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Made {
    /// Its own release has found no other before this slot.
    pub unread: Slot,
    /// The highest number of each run.
    runs: BTreeMap<u64, u64>,
}

impl Made {
    pub fn add(&mut self, Serial { run, number, .. }: Serial) {
        let highest = self.runs.entry(run).or_default();
        *highest = number.max(*highest);
    }
}

/// What an outbox shares with its copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sealer {
    /// The log lists their seals under this.
    pub topic: Bytes,
    pub secret: [u8; 32],
}

impl Sealer {
    /// Whether `payment`, which the log has in `slot`, carries a true seal that is not among those `made`.
    pub fn shows_a_copy(&self, made: &Made, slot: Slot, payment: &Payment) -> bool {
        // A folder forgets its own seals once their payments have expired, and a stranger can repeat those.
        let is_live = |serial: &Serial| slot < serial.slot.plus(Validity::LONGEST.into());
        let is_made = |it: Serial| made.runs.get(&it.run).is_some_and(|last| it.number <= *last);
        let serials = payment.topics().filter_map(|topic| self.verify(topic, payment.key()));
        !serials.filter(is_live).all(is_made)
    }

    fn verify(&self, topic: &[u8], key: &[u8]) -> Option<Serial> {
        let (text, tag) = topic.strip_prefix(&[SEAL])?.split_last_chunk::<TAG_BYTES>()?;
        let mac = Hmac::<Sha256>::new_from_slice(&self.secret).expect("a key may have any length");
        mac.chain_update(text).chain_update(key).verify_truncated_left(tag).ok()?;
        codec::decode_start(text).ok()
    }
}
