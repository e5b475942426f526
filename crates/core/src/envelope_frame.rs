//! The parts of an envelope that everybody can read (rule X14), whether or not it is sealed.

use std::ops::Range;

use bytes::Buf;

use crate::envelope_limits::check_key;
use crate::topic_list::TopicList;
use crate::{SlotTime, Timestamp};

/// No text in UTF-8 starts like this, and random bytes do so once in 2⁶⁴.
pub const MAGIC: &[u8; 8] = b"\xfftidekey";

/// The byte after the magic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Payment,
    Cancellation,
    PaymentWithDeadline,
    SealedPayment,
    SealedCancellation,
    SealedPaymentWithDeadline,
}

impl Kind {
    const ALL: [Self; 6] = [
        Self::Payment,
        Self::Cancellation,
        Self::PaymentWithDeadline,
        Self::SealedPayment,
        Self::SealedCancellation,
        Self::SealedPaymentWithDeadline,
    ];

    pub fn is_cancellation(self) -> bool {
        matches!(self, Self::Cancellation | Self::SealedCancellation)
    }

    pub fn has_deadline(self) -> bool {
        matches!(self, Self::PaymentWithDeadline | Self::SealedPaymentWithDeadline)
    }

    pub fn is_sealed(self) -> bool {
        !matches!(self, Self::Payment | Self::Cancellation | Self::PaymentWithDeadline)
    }

    /// The sealed form of a kind in the clear, and the clear form of a sealed kind.
    pub fn counterpart(self) -> Self {
        Self::ALL[(self as usize + Self::ALL.len() / 2) % Self::ALL.len()]
    }

    /// Before protocol 5, the later kinds were plain bytes. They stay so there, or the topics roots
    /// of those slots would change.
    pub fn exists_in(self, time: SlotTime) -> bool {
        matches!(self, Self::Payment | Self::Cancellation) || time.exact().is_some()
    }
}

/// Where an envelope has the parts that everybody can read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub kind: Kind,
    pub not_after: Option<Timestamp>,
    /// It is empty if the envelope is sealed. The topics follow it.
    pub key: Range<usize>,
    /// Where the topics end.
    pub data_start: usize,
}

impl Frame {
    pub fn of(transaction: &[u8]) -> Option<Self> {
        let mut rest = transaction.strip_prefix(MAGIC)?;
        let kind = *Kind::ALL.get(usize::from(rest.try_get_u8().ok()?))?;
        let not_after = match kind.has_deadline() {
            true => Some(rest.try_get_u64().ok()?.try_into().ok()?),
            false => None,
        };
        let mut key_bytes = 0;
        if !kind.is_sealed() {
            key_bytes = rest.try_get_u16().ok()?.into();
            check_key(rest.split_off(..key_bytes)?).ok()?;
        }
        let key_end = transaction.len() - rest.len();
        let is_sound = match kind {
            Kind::Cancellation => rest == [0],
            Kind::SealedCancellation => rest.starts_with(&[0]),
            _ => true,
        };
        TopicList::skip(&mut rest).filter(|()| is_sound)?;
        let (key, data_start) = (key_end - key_bytes..key_end, transaction.len() - rest.len());
        Some(Self { kind, not_after, key, data_start })
    }

    /// The length of the magic, the kind and the deadline.
    pub fn prefix_length(&self) -> usize {
        MAGIC.len() + size_of::<u8>() + self.not_after.map_or(0, |_| size_of::<u64>())
    }

    pub fn topics<'a>(&self, transaction: &'a [u8]) -> TopicList<'a> {
        TopicList(&transaction[self.key.end..self.data_start])
    }
}
