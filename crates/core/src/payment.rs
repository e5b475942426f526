//! Payments (rules E1 and E2): transactions in an envelope that lets every reader count them once.
//!
//! The envelope holds a key, topics, and the slots in which a copy is valid. A payment *is* its bytes:
//! two envelopes that differ anywhere are two payments, even under one key. So nobody can use up
//! another's key, and a retry must send the very same bytes.

use bytes::{Buf, BufMut, Bytes};

use crate::envelope_limits::LONGEST_LIFETIME;
use crate::topic_list::TopicList;
use crate::{Envelope, MAX_TRANSACTION_BYTES, PaymentError, Slot};

/// No text in UTF-8 starts like this, and random bytes do so once in 2⁶⁴.
const MAGIC: &[u8; 8] = b"\xfftidepay";
/// The magic, the expiry, the lifetime and the length of the key.
const KEY_START: usize = MAGIC.len() + 8 + 2 + 2;

/// The slots in which a copy of a payment is valid: the last `lifetime` up to `expiry`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// The last of them.
    pub expiry: Slot,
    /// How many they are. With more than [`Validity::LONGEST`], no copy is valid anywhere.
    pub lifetime: u16,
}

impl Validity {
    /// The longest lifetime, and so the most slots that a reader has to remember.
    pub const LONGEST: u16 = LONGEST_LIFETIME;

    /// The `lifetime` slots after `head`, which should be a slot that was ordered just now.
    pub fn after(head: Slot, lifetime: u16) -> Self {
        Self { expiry: head.plus(lifetime.into()), lifetime }
    }

    /// No copy before this slot is valid.
    pub fn first(self) -> Slot {
        self.expiry.minus(u64::from(self.lifetime).saturating_sub(1))
    }

    /// Whether a copy in `slot` is valid. If one is, the payment counts: there, or at an earlier copy.
    pub fn contains(self, slot: Slot) -> bool {
        (1..=Self::LONGEST).contains(&self.lifetime) && (self.first()..=self.expiry).contains(&slot)
    }
}

/// A transaction that is a well-formed envelope. Clones share its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    bytes: Bytes,
    validity: Validity,
    key_end: usize,
    data_start: usize,
}

impl Payment {
    /// The longest key.
    pub const MAX_KEY_BYTES: usize = Envelope::MAX_KEY_BYTES;
    /// The most topics.
    pub const MAX_TOPICS: usize = Envelope::MAX_TOPICS;
    /// The longest topic.
    pub const MAX_TOPIC_BYTES: usize = Envelope::MAX_TOPIC_BYTES;

    /// Puts `data` in an envelope. The `key` tells it from other payments of the same data, so it
    /// should name the payer too. The order of `topics` and repeats among them make no difference.
    pub fn new<T: AsRef<[u8]>>(
        validity: Validity,
        key: &[u8],
        topics: impl IntoIterator<Item = T>,
        data: &[u8],
    ) -> Result<Self, PaymentError> {
        let given = Vec::from_iter(topics);
        if !validity.contains(validity.expiry) {
            return Err(PaymentError::Lifetime(validity.lifetime));
        }
        Envelope::check_key(key)?;
        let topics = TopicList::sorted(&given)?;
        let key_end = KEY_START + key.len();
        let data_start = key_end + TopicList::length(&topics);
        if data_start + data.len() > MAX_TRANSACTION_BYTES {
            return Err(PaymentError::Size(data_start + data.len()));
        }

        let mut bytes = Vec::with_capacity(data_start + data.len());
        bytes.put_slice(MAGIC);
        bytes.put_u64(validity.expiry.0);
        bytes.put_u16(validity.lifetime);
        bytes.put_u16(key.len() as u16);
        bytes.put_slice(key);
        TopicList::write(&topics, &mut bytes);
        bytes.put_slice(data);
        Ok(Self { bytes: bytes.into(), validity, key_end, data_start })
    }

    /// The payment that `transaction` is, or `None` if it is plain bytes.
    pub fn parse(transaction: Bytes) -> Option<Self> {
        let mut rest = transaction.strip_prefix(MAGIC)?;
        let expiry = Slot(rest.try_get_u64().ok()?);
        let validity = Validity { expiry, lifetime: rest.try_get_u16().ok()? };
        let key_bytes = usize::from(rest.try_get_u16().ok()?);
        Envelope::check_key(rest.split_off(..key_bytes)?).ok()?;
        TopicList::skip(&mut rest)?;
        let (key_end, data_start) = (KEY_START + key_bytes, transaction.len() - rest.len());
        Some(Self { bytes: transaction, validity, key_end, data_start })
    }

    /// Succeeds if a payment can have `topic`.
    pub fn check_topic(topic: &[u8]) -> Result<(), PaymentError> {
        Envelope::check_topic(topic)
    }

    /// The whole envelope, which is the transaction to submit.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Where a copy of it is valid.
    pub fn validity(&self) -> Validity {
        self.validity
    }

    /// The payer's name for it.
    pub fn key(&self) -> &[u8] {
        &self.bytes[KEY_START..self.key_end]
    }

    /// Its topics, rising.
    pub fn topics(&self) -> impl Iterator<Item = &[u8]> {
        TopicList(&self.bytes[self.key_end..self.data_start]).iter()
    }

    /// The topics by which a read finds it: its own, or the empty one if it has none.
    pub fn listed_under(&self) -> impl Iterator<Item = &[u8]> {
        TopicList(&self.bytes[self.key_end..self.data_start]).or_empty()
    }

    /// The application's bytes.
    pub fn data(&self) -> Bytes {
        self.bytes.slice(self.data_start..)
    }
}
