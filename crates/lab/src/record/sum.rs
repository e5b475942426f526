//! A digest of a set of placed transactions, which can be added up in any order and anywhere.
//!
//! Each transaction is hashed with its position, and the hashes are added. So the sums of all the
//! receipts for a stretch of the log, from any number of machines, equal the sum of that stretch as
//! a reader read it, unless a transaction moved, changed, vanished or came without a receipt. The
//! hash guards against accidents only: the lab's liars attack the protocol, not the lab.
//!
//! An application never sees the envelope that its gateway makes. So such a payment is summed by
//! what the application does know: its key, its topics, its data, and that it counts.

use std::ops::AddAssign;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Payment, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The length of an application's key. The lab's other payments have shorter ones.
pub const APPLICATION_KEY_BYTES: usize = 32;

/// How many transactions, and the sum of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many were added.
    pub count: u64,
    /// The sum of their hashes, wrapping.
    pub digest: u64,
}

impl Sum {
    /// The sum of one transaction at one position.
    pub fn of(position: Position, transaction: &[u8]) -> Self {
        let seed = position.slot.0 << 32 | u64::from(position.index);
        Self { count: 1, digest: xxh3_64_with_seed(transaction, seed) }
    }

    /// The sum of a payment that an application was told is saved at `position`.
    pub fn of_answer<'a>(
        position: Position,
        key: &[u8],
        topics: impl Iterator<Item = &'a str>,
        data: &[u8],
    ) -> Self {
        let Self { count, digest } = Self::of(position, key);
        let digest = topics.fold(digest, |seed, topic| xxh3_64_with_seed(topic.as_bytes(), seed));
        Self { count, digest: xxh3_64_with_seed(data, digest) }
    }

    /// The sum of a transaction of the log, as whoever submitted it would have made it.
    pub fn as_submitted(position: Position, transaction: &Bytes) -> Self {
        Self::as_answered(position, transaction).unwrap_or_else(|| Self::of(position, transaction))
    }

    /// `None` unless `transaction` is an application's payment, in a slot where it is valid.
    pub(super) fn as_answered(position: Position, transaction: &Bytes) -> Option<Self> {
        let payment = Payment::parse(transaction.clone()).filter(|payment| {
            payment.key().len() == APPLICATION_KEY_BYTES
                && payment.validity().contains(position.slot)
        })?;
        // The topic that a gateway adds is not text.
        let topics = payment.topics().filter_map(|topic| str::from_utf8(topic).ok());
        Some(Self::of_answer(position, payment.key(), topics, &payment.data()))
    }
}

impl AddAssign for Sum {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}
