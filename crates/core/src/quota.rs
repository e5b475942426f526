//! What one lane may ask of the other validators (rule L7).
//!
//! Batches cost every validator signatures and syncs, bytes cost links and disks, and transactions
//! cost every reader hashes and memory, however short they are. So each has a rate of its own.

use serde::{Deserialize, Serialize};

use crate::{Hasher, MAX_BATCH_BYTES, MAX_TRANSACTION_BYTES};

/// By default a lane's two rates run out together with transactions of this size.
const TYPICAL_TRANSACTION_BYTES: u64 = 250;

/// One lane's rates and allowance. Bytes are those of whole batches, not of chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// Batches a second. Twice as many may be waiting to be ordered.
    pub batches_per_s: u32,
    /// Transactions a second.
    pub transactions_per_s: u64,
    /// Bytes a second.
    pub bytes_per_s: u64,
    /// Bytes that have votes and are not yet ordered. It sizes messages and chunk stores, and is
    /// the same for all lanes.
    pub unordered_bytes: u64,
}

impl Quota {
    /// With less, the largest submission would not fit a batch.
    pub const LEAST_UNORDERED_BYTES: u64 = 4 * MAX_TRANSACTION_BYTES as u64;

    /// Every lane costs every validator, so each gets less in a larger committee. The rates leave
    /// room for a very busy member, and a real cluster should give most lanes lower ones.
    pub fn for_size(n: usize) -> Self {
        let batches_per_s = (640 / n.max(1)).clamp(4, 100) as u32;
        let bytes_per_s = (2048 / n.max(1)).clamp(4, 32) as u64 * 1_000_000;
        let transactions_per_s = bytes_per_s / TYPICAL_TRANSACTION_BYTES;
        Self { batches_per_s, transactions_per_s, bytes_per_s, unordered_bytes: 24_000_000 }
    }

    /// How many batches of a lane may have votes and not yet be ordered.
    pub fn unordered_batches(&self) -> usize {
        (2 * self.batches_per_s as usize).clamp(16, 256)
    }

    /// The largest batch that gets votes: half the unordered allowance, so that one batch never blocks the next.
    /// But every allowance admits a batch that an owner has [made](Self::largest_own_batch) under any other,
    /// since that cannot be split and would block its lane.
    pub fn largest_batch(&self) -> usize {
        let least = self.unordered_bytes.min(Self::LEAST_UNORDERED_BYTES);
        (self.unordered_bytes / 2).clamp(least, MAX_BATCH_BYTES as u64) as usize
    }

    /// The largest batch that an owner makes from what is submitted to it.
    pub fn largest_own_batch(&self) -> usize {
        (self.unordered_bytes / 2).min(Self::LEAST_UNORDERED_BYTES) as usize
    }

    /// Names the first key that is out of range, and what it may be. The upper limits are far
    /// beyond any link, and keep all that is derived from overflowing.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        const MOST_BYTES: u64 = 100_000_000_000;
        let fitting = "4000000 to 10^11, so that any transaction fits a batch";
        let limits = [
            ("batches_per_s", self.batches_per_s.into(), 1..=10_000, "1 to 10000"),
            ("transactions_per_s", self.transactions_per_s, 1..=100_000_000, "1 to 10^8"),
            ("bytes_per_s", self.bytes_per_s, 1000..=MOST_BYTES, "1000 to 10^11"),
            (
                "unordered_bytes",
                self.unordered_bytes,
                Self::LEAST_UNORDERED_BYTES..=MOST_BYTES,
                fitting,
            ),
        ];
        let wrong = limits.into_iter().find(|(_, value, range, _)| !range.contains(value));
        wrong.map_or(Ok(()), |(key, _, _, expected)| Err((key, expected)))
    }

    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            batches_per_s: self.batches_per_s.max(other.batches_per_s),
            transactions_per_s: self.transactions_per_s.max(other.transactions_per_s),
            bytes_per_s: self.bytes_per_s.max(other.bytes_per_s),
            unordered_bytes: self.unordered_bytes.max(other.unordered_bytes),
        }
    }

    pub(crate) fn hash_into(&self, hasher: Hasher) -> Hasher {
        let hasher = hasher.number(self.batches_per_s).number(self.transactions_per_s);
        hasher.number(self.bytes_per_s).number(self.unordered_bytes)
    }
}

/// The rates that one lane has in place of the default ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaneRates {
    /// Batches a second.
    pub batches_per_s: Option<u32>,
    /// Transactions a second.
    pub transactions_per_s: Option<u64>,
    /// Bytes a second.
    pub bytes_per_s: Option<u64>,
}

impl LaneRates {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// `default`, with these rates in place.
    pub fn over(&self, default: Quota) -> Quota {
        Quota {
            batches_per_s: self.batches_per_s.unwrap_or(default.batches_per_s),
            transactions_per_s: self.transactions_per_s.unwrap_or(default.transactions_per_s),
            bytes_per_s: self.bytes_per_s.unwrap_or(default.bytes_per_s),
            ..default
        }
    }
}
