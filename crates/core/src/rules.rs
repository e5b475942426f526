//! The numbers that all validators of a cluster share.

use serde::{Deserialize, Serialize};

use crate::{MAX_BATCH_BYTES, MAX_TRANSACTION_BYTES, ValidatorId, View};

/// What follows from the number of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    /// All validators.
    pub n: usize,
    /// The most that may lie: ⌊(n − 1) / 3⌋.
    pub f: usize,
    /// A quorum: n − f.
    pub q: usize,
    /// The chunks that rebuild a batch, and the honest members of any quorum: n − 2f.
    pub k: usize,
}

impl Thresholds {
    /// The committee sizes that Tidelog supports.
    pub const SIZES: std::ops::RangeInclusive<usize> = 4..=1000;

    /// The thresholds of `n` validators.
    pub fn of(n: usize) -> Self {
        let f = n.saturating_sub(1) / 3;
        Self { n, f, q: n - f, k: n - 2 * f }
    }

    /// Every validator, in order.
    pub fn validators(self) -> impl DoubleEndedIterator<Item = ValidatorId> + Clone {
        (0..self.n as u16).map(ValidatorId)
    }

    /// Whether `id` is a member.
    pub fn contains(self, id: ValidatorId) -> bool {
        id.index() < self.n
    }
}

/// The settings in the cluster file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// W: how many agreement instances may be open at once. Part of the cluster's identity,
    /// because safety after a lost disk rests on everybody using the same one.
    pub window: u8,
    /// How many views of each instance have one known proposer and no coin, before the asynchronous
    /// ones: up to 3, or 0 to switch the shortcut off. Part of the identity too.
    pub leader_views: u8,
    /// What each lane may ask of the others. It can change without changing the identity.
    pub quota: Quota,
}

impl Rules {
    /// The windows that Tidelog supports.
    pub const WINDOWS: std::ops::RangeInclusive<u8> = 1..=8;
    /// The most leader views that an instance can have.
    pub const LEADER_VIEWS: usize = 3;

    /// The defaults for `n` validators.
    pub fn for_size(n: usize) -> Self {
        Self { window: 4, leader_views: 3, quota: Quota::for_size(n) }
    }

    /// Whether `view` has one known proposer.
    pub fn has_leader(&self, view: View) -> bool {
        view.0 < self.leader_views.into()
    }
}

/// One lane's allowance (rule L7). Bytes are those of whole batches, not of chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// Batches a second. Twice as many may be waiting to be ordered.
    pub batches_per_s: u32,
    /// Bytes a second.
    pub bytes_per_s: u64,
    /// Bytes that have votes and are not yet ordered.
    pub unordered_bytes: u64,
}

impl Quota {
    /// With less, the largest submission would not fit a batch.
    pub const LEAST_UNORDERED_BYTES: u64 = 4 * MAX_TRANSACTION_BYTES as u64;

    /// Every batch costs every validator a signature, so larger committees get fewer each.
    pub fn for_size(n: usize) -> Self {
        let batches_per_s = (640 / n.max(1)).clamp(4, 100) as u32;
        Self { batches_per_s, bytes_per_s: 32_000_000, unordered_bytes: 24_000_000 }
    }

    /// How many batches of a lane may have votes and not yet be ordered.
    pub fn unordered_batches(&self) -> usize {
        (2 * self.batches_per_s as usize).clamp(16, 256)
    }

    /// At most half the unordered allowance, so that one batch never blocks the next.
    pub fn largest_batch(&self) -> usize {
        (self.unordered_bytes / 2).min(MAX_BATCH_BYTES as u64) as usize
    }
}
