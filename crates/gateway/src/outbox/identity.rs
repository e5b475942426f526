//! Which outbox this is, and the envelopes that it makes.
//!
//! Each outbox draws a random name, which every payment carries as one more topic. It keeps two
//! firms' payments apart when their keys and data are the same, and it lets the gateway find its own
//! payments in the log without downloading the others.

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tidelog_client::Key;
use tidelog_core::{Payment, PaymentError, Slot, Validity, codec};

use super::digests::{Fingerprint, KeyHash, OWN_TOPIC};
use crate::Refusal;

/// What stands in an envelope until it is stamped.
const UNSTAMPED: Validity = Validity { expiry: Slot(0), lifetime: 1 };
/// How much of its MAC a seal carries.
const TAG_BYTES: usize = 16;

/// What is drawn once, when an outbox is made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    pub(super) name: u64,
    /// The key of its seals.
    secret: [u8; 32],
}

/// Says which run of a gateway has stamped a payment, and how far its outbox had got by then.
///
/// A few payments carry one as a further topic. An outbox that finds one in the log which it has not made
/// is old or a copy. Anybody can write to any topic, so a seal has a MAC, or a stranger could stop a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Counts the seals of an outbox.
    pub serial: u64,
    /// Is drawn anew whenever the outbox is opened.
    pub run: u64,
}

impl Identity {
    /// That of a new outbox.
    pub fn random() -> Self {
        Self { name: rand::random(), secret: rand::random() }
    }

    /// The topic that all its payments have.
    pub fn topic(&self) -> [u8; 9] {
        let mut topic = [OWN_TOPIC; 9];
        topic[1..].copy_from_slice(&self.name.to_be_bytes());
        topic
    }

    /// Checks what an application asks for, and puts it in an envelope.
    pub fn draft(&self, key: &Key, topics: &[String], data: &[u8]) -> Result<Draft, Refusal> {
        let most_topics = Payment::MAX_TOPICS - 1;
        let invalid = |problem: String| Err(Refusal::Invalid(problem));
        if topics.len() > most_topics {
            return invalid(format!("a payment may have up to {most_topics} topics"));
        }
        if data.is_empty() {
            return invalid("a payment must have at least one byte of data".into());
        }
        let own = self.topic();
        let topics = topics.iter().map(String::as_bytes).chain([&own[..]]);
        match Payment::new(UNSTAMPED, key.as_str().as_bytes(), topics, data) {
            Ok(payment) => Ok(Draft::of(payment)),
            Err(PaymentError::Size(size)) => Err(Refusal::TooLarge { envelope: size - data.len() }),
            Err(error) => invalid(error.to_string()),
        }
    }

    /// `payment` with `seal`, unless it has no room for another topic.
    pub fn seal(&self, payment: &Payment, seal: Seal) -> Option<Payment> {
        let text = codec::encode(&seal);
        let tag = self.mac(&text).finalize().into_bytes();
        let topic = [&[OWN_TOPIC], &text[..], &tag[..TAG_BYTES]].concat();
        let topics = payment.topics().chain([&topic[..]]);
        Payment::new(payment.validity(), payment.key(), topics, &payment.data()).ok()
    }

    /// The seals of `payment` that were made with this identity's secret.
    pub fn seals(&self, payment: &Payment) -> impl Iterator<Item = Seal> {
        payment.topics().filter_map(|topic| {
            let (text, tag) = topic.strip_prefix(&[OWN_TOPIC])?.split_last_chunk::<TAG_BYTES>()?;
            self.mac(text).verify_truncated_left(tag).ok()?;
            codec::decode(text).ok()
        })
    }

    fn mac(&self, text: &[u8]) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.secret).expect("a key may have any length").chain_update(text)
    }
}

/// A payment that has no validity yet, and so must not be sent.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Its envelope, with a validity that stands for none.
    pub payment: Payment,
    /// Of its key.
    pub key: KeyHash,
    /// Of its data and topics.
    pub fingerprint: Fingerprint,
}

impl Draft {
    /// The draft whose [`payment`](Self::payment) was stored.
    pub fn of(payment: Payment) -> Self {
        Self { key: KeyHash::of(payment.key()), fingerprint: Fingerprint::of(&payment), payment }
    }

    /// Its envelope with `validity`. The same draft and validity always give the same bytes.
    ///
    /// # Panics
    ///
    /// If the lifetime is out of range. A gateway does not start with such a one.
    pub fn stamped(&self, validity: Validity) -> Payment {
        let draft = &self.payment;
        Payment::new(validity, draft.key(), draft.topics(), &draft.data())
            .expect("the lifetime was checked at the start, and the rest in the draft")
    }
}
