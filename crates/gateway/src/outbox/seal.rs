//! Seals: what an outbox leaves in the log, so that an old one or a copy can see that it lacks keys.
//!
//! A payment that carries a seal has two more topics. One is the same for all seals of the outbox, so
//! that they can be read without its other payments. The other is the seal. Anybody can write to any
//! topic, so it has a MAC: a stranger can only repeat a seal, which shows nothing new.
//!
//! Each stamping has one seal. Its payments that do not carry it [wait until it is saved](crate::dispatch).
//! They get one more topic, the salt, which is part of a MAC, so that nobody can foresee their envelopes.

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tidelog_core::{Payment, Slot, Validity, codec};

use super::identity::{Identity, OWN_TOPIC};
use super::index::KeyHash;

/// These start the topics, and the key of a lone seal. No text in UTF-8 has them, so no application's does.
const TOPIC_OF_SEALS: u8 = 0xfe;
const UNBOUND_SEAL: u8 = 0xfd;
const SALT: u8 = 0xfc;
const SEAL: u8 = 0xfb;
/// How much of its MAC a seal carries.
const TAG_BYTES: usize = 16;
/// A guess helps only while it is among the 400,000 transactions of a retry cache, and this leaves 2⁶⁴.
const SALT_BYTES: usize = 8;
/// That of a lone seal. It is made after a head of the log is known, so it never lands in slot 0.
pub const NEVER_VALID: Validity = Validity { expiry: Slot(0), lifetime: 1 };

/// Names one stamping of payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    /// Is drawn anew whenever the outbox is opened.
    pub run: u64,
    /// Counts the stampings of that run.
    pub number: u64,
    /// The first slot in which those payments are valid.
    pub slot: Slot,
}

impl Serial {
    /// Whether none of its payments can count in `slot` or later, so that it means nothing there.
    pub fn has_lapsed_at(&self, slot: Slot) -> bool {
        slot >= self.slot.plus(Validity::LONGEST.into())
    }
}

/// A machine that is resumed with its memory repeats its original's serials, and even its random numbers.
/// So a seal also says what it was stamped with, and its maker can find it under the key that carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The start of a hash of all payments of the stamping.
    pub contents: [u8; 8],
    /// The last segment of the history at that time. While that is kept, none of them is forgotten.
    pub segment: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    pub serial: Serial,
    /// The second format had none.
    pub binding: Option<Binding>,
}

/// A true seal, and the key of the payment that carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub(super) seal: Seal,
    pub(super) key: KeyHash,
}

/// Makes and recognises the seals of one outbox and its copies.
#[derive(Clone, Copy)]
pub struct Sealer {
    pub(super) identity: Identity,
    pub(super) secret: [u8; 32],
}

impl Sealer {
    /// The topic under which the log lists its seals.
    pub fn topic(&self) -> [u8; 9] {
        self.identity.topic(TOPIC_OF_SEALS)
    }

    /// The topic of all payments of the outbox.
    pub fn own_topic(&self) -> [u8; 9] {
        self.identity.topic(OWN_TOPIC)
    }

    /// Whether `payment` is listed under the topic of seals, with a true seal or not.
    pub fn lists(&self, payment: &Payment) -> bool {
        payment.topics().any(|it| it == self.topic())
    }

    /// `payment` with `seal`, unless it has too many topics or bytes for that.
    pub(super) fn attach(&self, seal: Seal, payment: &Payment) -> Option<Payment> {
        let added = self.topics(seal, payment.key());
        let topics = payment.topics().chain(added.iter().map(Vec::as_slice));
        Payment::new(payment.validity(), payment.key(), topics, &payment.data()).ok()
    }

    /// The topic that makes the payments of the stamping `serial` unforeseeable.
    pub(super) fn salt(&self, serial: Serial) -> Vec<u8> {
        let tag = self.mac(&codec::encode(&serial)).finalize().into_bytes();
        [&[SALT], &tag[..SALT_BYTES]].concat()
    }

    /// An envelope for a seal that no payment has room for. It never counts, so readers pass over it.
    pub(super) fn alone(&self, seal: Seal) -> Payment {
        let name = format!("seal-{:016x}-{}", seal.serial.run, seal.serial.number);
        let key = [&[SEAL], name.as_bytes()].concat();
        Payment::new(NEVER_VALID, &key, self.topics(seal, &key), &[]).expect("it is small")
    }

    /// The seals in `payment` that were made with this secret.
    pub fn seals(&self, payment: &Payment) -> Vec<Sighting> {
        let verify = |topic: &[u8]| {
            let (kind, rest) = topic.split_first()?;
            let (text, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
            let (serial, binding) = match *kind {
                SEAL => codec::decode(text).map(|(serial, it)| (serial, Some(it))).ok()?,
                UNBOUND_SEAL => (codec::decode(text).ok()?, None),
                _ => return None,
            };
            let seal = Seal { serial, binding };
            self.mac_of(seal, payment.key()).verify_truncated_left(tag).ok()?;
            Some(Sighting { seal, key: KeyHash::of(payment.key()) })
        };
        payment.topics().filter_map(verify).collect()
    }

    fn topics(&self, seal: Seal, key: &[u8]) -> [Vec<u8>; 2] {
        let kind = if seal.binding.is_some() { SEAL } else { UNBOUND_SEAL };
        let tag = self.mac_of(seal, key).finalize().into_bytes();
        [self.topic().into(), [&[kind], &text(seal)[..], &tag[..TAG_BYTES]].concat()]
    }

    /// It covers the key of a bound seal, or a stranger could show that under one which its maker lacks.
    fn mac_of(&self, seal: Seal, key: &[u8]) -> Hmac<Sha256> {
        self.mac(&text(seal)).chain_update(seal.binding.map_or(&[][..], |_| key))
    }

    fn mac(&self, text: &[u8]) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.secret).expect("a key may have any length").chain_update(text)
    }
}

fn text(Seal { serial, binding }: Seal) -> bytes::Bytes {
    binding.map_or_else(|| codec::encode(&serial), |binding| codec::encode(&(serial, binding)))
}
