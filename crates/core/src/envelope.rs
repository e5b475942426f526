//! Envelopes (rule X14): the transactions of a signed batch. Each uses up one key of the batch's
//! account, as a payment or as a cancellation. Outside a batch that counts, an envelope means nothing.

use std::borrow::Cow;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::topic_list::TopicList;
use crate::{MAX_TRANSACTION_BYTES, PaymentError};

/// No text in UTF-8 starts like this, and random bytes do so once in 2⁶⁴.
const MAGIC: &[u8; 8] = b"\xfftidekey";
const PAYMENT: u8 = 0;
const CANCELLATION: u8 = 1;
/// The magic, the kind and the length of the key.
const KEY_START: usize = MAGIC.len() + 1 + 2;

/// A transaction that is a well-formed envelope. Clones share its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    bytes: Bytes,
    key_end: usize,
    data_start: usize,
}

impl Envelope {
    /// The longest key.
    pub const MAX_KEY_BYTES: usize = 1024;
    /// The most topics.
    pub const MAX_TOPICS: usize = 8;
    /// The longest topic.
    pub const MAX_TOPIC_BYTES: usize = 64;

    /// The payment of `data` under `key`. The order of `topics` and repeats among them make no
    /// difference, so one request always gives the same bytes.
    pub fn payment<T: AsRef<[u8]>>(
        key: &[u8],
        topics: impl IntoIterator<Item = T>,
        data: &[u8],
    ) -> Result<Self, PaymentError> {
        let given = Vec::from_iter(topics);
        Self::new(PAYMENT, key, &TopicList::sorted(&given)?, data)
    }

    /// What uses up `key` and pays nothing (rule X10).
    pub fn cancellation(key: &[u8]) -> Result<Self, PaymentError> {
        Self::new(CANCELLATION, key, &[], &[])
    }

    fn new(kind: u8, key: &[u8], topics: &[&[u8]], data: &[u8]) -> Result<Self, PaymentError> {
        Self::check_key(key)?;
        let key_end = KEY_START + key.len();
        let data_start = key_end + TopicList::length(topics);
        if data_start + data.len() > MAX_TRANSACTION_BYTES {
            return Err(PaymentError::Size(data_start + data.len()));
        }
        let mut bytes = Vec::with_capacity(data_start + data.len());
        bytes.put_slice(MAGIC);
        bytes.put_u8(kind);
        bytes.put_u16(key.len() as u16);
        bytes.put_slice(key);
        TopicList::write(topics, &mut bytes);
        bytes.put_slice(data);
        Ok(Self { bytes: bytes.into(), key_end, data_start })
    }

    /// The envelope that `transaction` is, or `None` if it is anything else.
    pub fn parse(transaction: Bytes) -> Option<Self> {
        let topics = Self::find_topics(&transaction)?;
        Some(Self { bytes: transaction, key_end: topics.start, data_start: topics.end })
    }

    /// Where `transaction` has its list of topics, if it is an envelope.
    fn find_topics(transaction: &[u8]) -> Option<Range<usize>> {
        let mut rest = transaction.strip_prefix(MAGIC)?;
        let kind = rest.try_get_u8().ok()?;
        let key_bytes = usize::from(rest.try_get_u16().ok()?);
        Self::check_key(rest.split_off(..key_bytes)?).ok()?;
        if kind != PAYMENT && (kind, rest) != (CANCELLATION, &[0]) {
            return None;
        }
        TopicList::skip(&mut rest)?;
        Some(KEY_START + key_bytes..transaction.len() - rest.len())
    }

    /// The topics of `transaction`, if it is an envelope that pays. Unlike [`Self::parse`], it counts no reference.
    pub(crate) fn paid_topics(transaction: &[u8]) -> Option<TopicList<'_>> {
        let topics = TopicList(&transaction[Self::find_topics(transaction)?]);
        (transaction[MAGIC.len()] == PAYMENT).then_some(topics)
    }

    /// Succeeds if an envelope can have `key`.
    pub fn check_key(key: &[u8]) -> Result<(), PaymentError> {
        let fits = (1..=Self::MAX_KEY_BYTES).contains(&key.len());
        fits.then_some(()).ok_or(PaymentError::Key(key.len()))
    }

    /// Succeeds if a payment can have `topic`.
    pub fn check_topic(topic: &[u8]) -> Result<(), PaymentError> {
        let fits = (1..=Self::MAX_TOPIC_BYTES).contains(&topic.len());
        fits.then_some(()).ok_or(PaymentError::Topic(topic.len()))
    }

    /// All of it, which is the transaction.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Whether it pays nothing. It then has no topics and no data.
    pub fn is_cancellation(&self) -> bool {
        self.bytes[MAGIC.len()] == CANCELLATION
    }

    /// The payer's name for it, which an honest payer uses once in an account.
    pub fn key(&self) -> &[u8] {
        &self.bytes[KEY_START..self.key_end]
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
        TopicList(&self.bytes[self.key_end..self.data_start])
    }

    /// The application's bytes.
    pub fn data(&self) -> Bytes {
        self.bytes.slice(self.data_start..)
    }
}
