//! What a reader stores so that it need not look back after a restart (rule E3).
//!
//! A copy does not count if its payment has counted before. So all that a reader needs of the slots that it has
//! read is which payments counted there. That is a fact of the log, and the same for every reader of a topic.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Hasher, Payment, Slot, codec};

/// The payments that counted in some consecutive slots, at 35 bytes each.
///
/// Store one with each step of your position, in the same transaction, and hand them to
/// [`EntryReader::recall`](crate::EntryReader::recall) after a restart. It is believed, so keep it as safe as that position.
/// One whose slots ended [`Validity::LONGEST`](tidelog_core::Validity::LONGEST) slots ago can be deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub(crate) scope: Digest,
    pub(crate) slots: Range<Slot>,
    /// The hash of each payment that is still valid after them, and for how many slots more.
    counted: Vec<(Digest, u16)>,
}

impl Memo {
    /// The memo of `payments`, which must be all that a reader of `topic` in that `cluster` has returned for `slots`.
    pub fn new<'a>(
        cluster: &Digest,
        topic: Option<&[u8]>,
        slots: Range<Slot>,
        payments: impl IntoIterator<Item = &'a Payment>,
    ) -> Self {
        let note = |payment: &Payment| {
            let left = payment.validity().expiry.0.checked_sub(slots.end.0)?;
            Some((Digest::of(payment.bytes()), left.try_into().ok()?))
        };
        let counted = payments.into_iter().filter_map(note).collect();
        Self { scope: scope(cluster, topic), slots, counted }
    }

    /// Its stored form, which ends with a hash of the rest.
    pub fn to_bytes(&self) -> Bytes {
        let bytes = codec::encode(self);
        [&bytes[..], &Digest::of(&bytes).0].concat().into()
    }

    /// The memo that was stored as `bytes`, unless they are damaged.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (bytes, hash) = bytes.split_last_chunk()?;
        (Digest::of(bytes).0 == *hash).then(|| codec::decode(bytes).ok())?
    }

    /// The hash and the expiry of each payment.
    pub(crate) fn payments(&self) -> impl Iterator<Item = (&Digest, Slot)> {
        self.counted.iter().map(|(id, left)| (id, self.slots.end.plus((*left).into())))
    }
}

/// Tells the memos of one cluster and topic from all others.
pub(crate) fn scope(cluster: &Digest, topic: Option<&[u8]>) -> Digest {
    let hasher = Hasher::new(b"tidelog/memo/").digest(cluster).number(u8::from(topic.is_some()));
    hasher.bytes(topic.unwrap_or_default()).finish()
}
