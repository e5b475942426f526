//! What the chunk store's budget is spent on, and how small it may be (rule S2).
//!
//! | up to | what happens past it |
//! | --- | --- |
//! | 10/16 | maintenance [evicts](super::evict) the oldest segment |
//! | 13/16 | the validator is told to take no more chunks |
//! | all but two segments | commits with chunks are refused |
//!
//! Those two are a reserve: an eviction may copy one segment, and a restart in its midst another.
//! Only unordered chunks cannot be evicted, so the budget must hold every lane's allowance of them.
//! Then no lane, honest or not, can take the room of another. Nor can parked chunks be evicted, so a
//! validator counts them in those allowances unless its budget holds them too.

use tidelog_core::{Digest, Quota, Room, Thresholds, chunk_size};

use crate::{Settings, format::Draft};

/// A stored chunk is at most this much more than its share of the batch: padding, header and paths.
fn overhead(thresholds: Thresholds) -> u64 {
    let path = size_of::<Digest>() as u64 * u64::from(thresholds.n.next_power_of_two().ilog2());
    420 + 2 * path
}

#[derive(Clone, Copy)]
pub(super) struct Budget {
    bytes: u64,
    pub segment_bytes: u64,
}

impl Budget {
    pub fn of(settings: &Settings) -> Self {
        let bytes = settings.chunk_budget;
        Self { bytes, segment_bytes: settings.segment_bytes_within(Some(bytes)) }
    }

    /// A tiny chunk is charged as a larger one, which holds the index to a few percent of the
    /// budget. Each also pays for a segment's opening, since it may be the only one there.
    pub fn charge(self, size: u64) -> u64 {
        (size + Draft::EMPTY).max((self.bytes >> 14).min(4096))
    }

    /// Above this, the chunks of thinned slots leave while a bucket can still show that it has them.
    pub fn evicts_thinned_at(self) -> u64 {
        self.bytes / 16 * 2
    }

    pub fn evicts_at(self) -> u64 {
        self.bytes / 16 * 10
    }

    pub fn is_full_at(self) -> u64 {
        self.bytes / 16 * 13
    }

    /// The budget, less what the manifest and the file system's rounding may take.
    pub fn ceiling(self) -> u64 {
        self.bytes.saturating_sub(self.bytes / 128 + 512)
    }
}

impl Settings {
    /// Whether the chunk store can take another chunk while every lane fills its `quota`.
    pub fn has_room_for(&self, quota: Quota) -> bool {
        self.has_room_beside(quota, Room { batches: 0, bytes: 0 })
    }

    /// The same while so much is `parked` too.
    pub fn has_room_beside(&self, quota: Quota, parked: Room) -> bool {
        let (budget, thresholds) = (Budget::of(self), self.thresholds);
        let overhead = budget.charge(overhead(thresholds));
        let lane = quota.unordered_bytes.div_ceil(thresholds.k as u64)
            + (quota.unordered_batches() as u64 + 1) * overhead;
        // Eviction may leave up to a segment of ordered chunks behind.
        let beside = parked.bytes.div_ceil(thresholds.k as u64)
            + parked.batches as u64 * overhead
            + budget.segment_bytes;
        let used = lane.saturating_mul(thresholds.n as u64).saturating_add(beside);
        let largest_chunk = chunk_size(thresholds, quota.largest_batch() as u32) as u64 + overhead;
        let reserve = 4 * largest_chunk.max(budget.segment_bytes);
        used < budget.is_full_at() && used + reserve <= budget.ceiling()
    }

    /// The least chunk budget, to within a percent, that [has room for](Self::has_room_for) `quota`.
    pub fn least_chunk_budget(&self, quota: Quota) -> u64 {
        let budgets = std::iter::successors(Some(10_000_u64), |it| it.checked_add(it / 100));
        let mut roomy =
            budgets.filter(|it| Self { chunk_budget: *it, ..*self }.has_room_for(quota));
        roomy.next().unwrap_or(u64::MAX)
    }
}
