//! Seals: what an outbox leaves in the log, so that an old one or a copy can see that it lacks keys.
//!
//! Whenever payments are stamped, the first of them gets two more topics. One is the same for all seals
//! of the outbox, so that they can be read without its other payments. The other is the seal. Anybody
//! can write to any topic, so it has a MAC: a stranger can only repeat a seal, which shows nothing new.
//!
//! The other payments of that stamping get one more topic, the salt, which is part of that MAC. So nobody can
//! foresee an envelope, and have it ordered before it is valid. Validators would take the gateway's own
//! sending for a retry of that (G8), and the payment would expire.

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tidelog_core::{Payment, Slot, Validity, codec};

use super::identity::Identity;

/// These start the three topics. No text in UTF-8 has them, so no application's topic does.
const TOPIC_OF_SEALS: u8 = 0xfe;
const SEAL: u8 = 0xfd;
const SALT: u8 = 0xfc;
/// How much of its MAC a seal carries.
const TAG_BYTES: usize = 16;
/// A guess helps only while it is among the 400,000 transactions of a retry cache, and this leaves 2⁶⁴.
const SALT_BYTES: usize = 8;
/// That of a lone seal. It is made after a head of the log is known, so it never lands in slot 0.
pub const NEVER_VALID: Validity = Validity { expiry: Slot(0), lifetime: 1 };

/// Names one stamping of payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Is drawn anew whenever the outbox is opened.
    pub(super) run: u64,
    /// Counts the seals of that run.
    pub(super) serial: u64,
    /// The first slot in which those payments are valid.
    pub(super) slot: Slot,
}

impl Seal {
    /// Whether none of its payments can count in `slot` or later, so that it means nothing there.
    pub(super) fn has_lapsed_at(&self, slot: Slot) -> bool {
        slot >= self.slot.plus(Validity::LONGEST.into())
    }
}

/// Makes and recognises the seals of one outbox and its copies.
#[derive(Clone, Copy)]
pub struct Sealer {
    pub(super) identity: Identity,
    pub(super) secret: [u8; 32],
}

impl Sealer {
    /// The topic under which the log lists its seals.
    pub fn topic(&self) -> Vec<u8> {
        [&[TOPIC_OF_SEALS][..], &self.identity.name.to_be_bytes()].concat()
    }

    /// `payment` with `seal`, unless it has too many topics or bytes for that.
    pub(super) fn attach(&self, seal: Seal, payment: &Payment) -> Option<Payment> {
        let added = self.topics(seal);
        let topics = payment.topics().chain(added.iter().map(Vec::as_slice));
        Payment::new(payment.validity(), payment.key(), topics, &payment.data()).ok()
    }

    /// The topic that makes the payments which are stamped with `seal` unforeseeable.
    pub(super) fn salt(&self, seal: Seal) -> Vec<u8> {
        let tag = self.mac(&codec::encode(&seal)).finalize().into_bytes();
        [&[SALT], &tag[..SALT_BYTES]].concat()
    }

    /// An envelope for a seal that no payment has room for. It never counts, so readers pass over it.
    pub(super) fn alone(&self, seal: Seal) -> Payment {
        let key = format!("seal-{:016x}-{}", seal.run, seal.serial);
        Payment::new(NEVER_VALID, key.as_bytes(), self.topics(seal), &[]).expect("it is small")
    }

    /// The seals in `payment` that were made with this secret.
    pub fn seals(&self, payment: &Payment) -> Vec<Seal> {
        let verify = |topic: &[u8]| {
            let (text, tag) = topic.strip_prefix(&[SEAL])?.split_last_chunk::<TAG_BYTES>()?;
            self.mac(text).verify_truncated_left(tag).ok()?;
            codec::decode(text).ok()
        };
        payment.topics().filter_map(verify).collect()
    }

    fn topics(&self, seal: Seal) -> [Vec<u8>; 2] {
        let text = codec::encode(&seal);
        let tag = self.mac(&text).finalize().into_bytes();
        [self.topic(), [&[SEAL], &text[..], &tag[..TAG_BYTES]].concat()]
    }

    fn mac(&self, text: &[u8]) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.secret).expect("a key may have any length").chain_update(text)
    }
}
