//! Envelopes (rule X14): the transactions of a signed batch. Each uses up one key of the batch's
//! account, as a payment or as a cancellation. Outside a batch that counts, an envelope means nothing.

use std::borrow::Cow;

use bytes::{BufMut, Bytes};

use crate::envelope_frame::{Frame, Kind, MAGIC};
use crate::topic_list::TopicList;
use crate::{MAX_TRANSACTION_BYTES, PaymentError, SlotTime, Timestamp, envelope_limits};

/// A transaction that is a well-formed envelope, and is not sealed. Clones share its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub(crate) bytes: Bytes,
    pub(crate) frame: Frame,
}

impl Envelope {
    /// The longest key.
    pub const MAX_KEY_BYTES: usize = envelope_limits::MAX_KEY_BYTES;
    /// The most topics.
    pub const MAX_TOPICS: usize = envelope_limits::MAX_TOPICS;
    /// The longest topic.
    pub const MAX_TOPIC_BYTES: usize = envelope_limits::MAX_TOPIC_BYTES;

    /// The payment of `data` under `key`. The order of `topics` and repeats among them make no
    /// difference, so one request always gives the same bytes.
    pub fn payment<T: AsRef<[u8]>>(
        key: &[u8],
        topics: impl IntoIterator<Item = T>,
        data: &[u8],
    ) -> Result<Self, PaymentError> {
        Self::payment_by(None, key, topics, data)
    }

    /// The same for a payment that counts by the time `not_after`, if there is one, or else never
    /// (rule T7).
    pub fn payment_by<T: AsRef<[u8]>>(
        not_after: Option<Timestamp>,
        key: &[u8],
        topics: impl IntoIterator<Item = T>,
        data: &[u8],
    ) -> Result<Self, PaymentError> {
        let kind = not_after.map_or(Kind::Payment, |_| Kind::PaymentWithDeadline);
        let given = Vec::from_iter(topics);
        Self::new(kind, not_after, key, &TopicList::sorted(&given)?, data)
    }

    /// What uses up `key` and pays nothing (rule X10).
    pub fn cancellation(key: &[u8]) -> Result<Self, PaymentError> {
        Self::new(Kind::Cancellation, None, key, &[], &[])
    }

    fn new(
        kind: Kind,
        not_after: Option<Timestamp>,
        key: &[u8],
        topics: &[&[u8]],
        data: &[u8],
    ) -> Result<Self, PaymentError> {
        Self::check_key(key)?;
        let deadline = not_after.map(|it| it.millis().to_be_bytes());
        let deadline = deadline.as_slice().as_flattened();
        let key_start = MAGIC.len() + size_of::<u8>() + deadline.len() + size_of::<u16>();
        let key_end = key_start + key.len();
        let data_start = key_end + TopicList::length(topics);
        if data_start + data.len() > MAX_TRANSACTION_BYTES {
            return Err(PaymentError::Size(data_start + data.len()));
        }
        let mut bytes = Vec::with_capacity(data_start + data.len());
        bytes.put_slice(MAGIC);
        bytes.put_u8(kind as u8);
        bytes.put_slice(deadline);
        bytes.put_u16(key.len() as u16);
        bytes.put_slice(key);
        TopicList::write(topics, &mut bytes);
        bytes.put_slice(data);
        let frame = Frame { kind, not_after, key: key_start..key_end, data_start };
        Ok(Self { bytes: bytes.into(), frame })
    }

    /// The envelope that `transaction` is, or `None` if it is sealed or is anything else. Only
    /// [`Meaning::of`](crate::Meaning::of) says what it does in a slot.
    pub fn parse(transaction: Bytes) -> Option<Self> {
        let frame = Frame::of(&transaction).filter(|it| !it.kind.is_sealed())?;
        Some(Self { bytes: transaction, frame })
    }

    /// Whether `transaction` is an envelope of any kind, sealed or not. Only a signed batch may
    /// hold one.
    pub fn is_one(transaction: &[u8]) -> bool {
        Frame::of(transaction).is_some()
    }

    /// The topics of `transaction`, if it is a payment's envelope in a slot of this `time`. Unlike
    /// [`Self::parse`], it counts no reference.
    pub(crate) fn paid_topics(time: SlotTime, transaction: &[u8]) -> Option<TopicList<'_>> {
        let frame = Frame::of(transaction)?;
        let pays = frame.kind.exists_in(time) && !frame.kind.is_cancellation();
        pays.then(|| frame.topics(transaction))
    }

    /// Succeeds if an envelope can have `key`.
    pub fn check_key(key: &[u8]) -> Result<(), PaymentError> {
        envelope_limits::check_key(key)
    }

    /// Succeeds if a payment can have `topic`.
    pub fn check_topic(topic: &[u8]) -> Result<(), PaymentError> {
        envelope_limits::check_topic(topic)
    }

    /// All of it, which is the transaction.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Whether it pays nothing. It then has no topics and no data.
    pub fn is_cancellation(&self) -> bool {
        self.frame.kind.is_cancellation()
    }

    /// The last time at which it can count, if it has a deadline (rule T7).
    pub fn not_after(&self) -> Option<Timestamp> {
        self.frame.not_after
    }

    /// The payer's name for it, which an honest payer uses once in an account.
    pub fn key(&self) -> &[u8] {
        &self.bytes[self.frame.key.clone()]
    }

    /// Its key as text. Gateways take only UTF-8, so two keys read the same only if their own payer lies.
    pub fn key_as_text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(self.key())
    }

    /// Its topics, rising.
    pub fn topics(&self) -> impl Iterator<Item = &[u8]> {
        self.topic_list().iter()
    }

    /// The topics by which a read finds it: its own, or the empty one if it has none. A cancellation
    /// is listed nowhere.
    pub fn listed_under(&self) -> impl Iterator<Item = &[u8]> {
        self.topic_list().or_empty().filter(|_| !self.is_cancellation())
    }

    fn topic_list(&self) -> TopicList<'_> {
        self.frame.topics(&self.bytes)
    }

    /// The application's bytes.
    pub fn data(&self) -> Bytes {
        self.bytes.slice(self.frame.data_start..)
    }
}
