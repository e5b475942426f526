//! A coordinator's shards: which of them work, and how soon each would finish a batch (rule U8).
//!
//! A shard's rate is what it has lately fetched, over the time for which it owed anything. That time
//! includes its round trips, so a shard with room on its link shows a higher rate the more it is
//! given. Dealing by these rates thus makes batches take about equally long at all shards.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::NodeId;

use crate::policy::parameters::retrieval::dealing::*;
use crate::wire::dealing::Standing;

#[derive(Default)]
pub(super) struct Shard {
    /// The last that it has said.
    pub standing: Option<Standing>,
    /// When it last said anything, or else was listed.
    pub heard_at: Duration,
    /// Whether what it held has been given up.
    pub is_gone: bool,
    /// The bytes that it has yet to fetch.
    pub owed: usize,
    /// The bytes that it has lately fetched, and the seconds that it took for them.
    pub fetched: f64,
    took: f64,
}

impl Shard {
    pub fn listed_at(heard_at: Duration) -> Self {
        Self { heard_at, ..Self::default() }
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.standing.is_some() && now < self.heard_at + LATE
    }

    /// Whether it can be counted on to keep what it is dealt.
    pub fn is_sound(&self, now: Duration) -> bool {
        self.is_heard(now) && self.standing.is_some_and(|it| it.is_ready)
    }

    pub fn has_entered(&self, epoch: u64) -> bool {
        self.standing.is_some_and(|it| it.epoch >= epoch)
    }

    pub fn takes_repairs(&self) -> bool {
        self.standing.is_some_and(|it| !it.is_short_of_room)
    }

    /// It is given little at first, and more as it shows that it keeps up.
    pub fn restart(&mut self) {
        (self.fetched, self.took) = (RESTARTED_RATE * MEMORY.0, MEMORY.0);
    }

    /// So much time has passed with what it owes.
    pub fn age(&mut self, time: Duration) {
        let kept = (-time.as_secs_f64() / MEMORY.0).exp();
        let busy = if self.owed > 0 { (1.0 - kept) * MEMORY.0 } else { 0.0 };
        (self.fetched, self.took) = (self.fetched * kept, self.took * kept + busy);
    }

    pub fn rate(&self) -> f64 {
        (self.fetched + MEMORY.1 * FIRST_RATE) / (self.took + MEMORY.1)
    }

    /// In how many seconds it would have fetched all that it owes, and `bytes` more.
    pub fn time_for(&self, bytes: usize) -> f64 {
        (self.owed + bytes) as f64 / self.rate()
    }

    /// Whether it may be dealt more.
    pub fn has_room(&self) -> bool {
        (self.owed as f64) < (self.rate() * AHEAD).clamp(AHEAD_BYTES.0, AHEAD_BYTES.1)
    }

    /// Whether it would finish all that it owes within `time`.
    pub fn is_done_within(&self, time: Duration) -> bool {
        self.owed as f64 <= (self.rate() * time.as_secs_f64()).max(REPAIR_BYTES)
    }
}

pub(super) type Shards = BTreeMap<NodeId, Shard>;

/// Of the shards that are heard and `eligible`, the one that would finish `bytes` more first. One
/// whose disk is slow comes last.
pub(super) fn quickest(
    shards: &Shards,
    now: Duration,
    bytes: usize,
    eligible: impl Fn(NodeId, &Shard) -> bool,
) -> Option<NodeId> {
    let candidates = shards.iter().filter(|(id, it)| it.is_heard(now) && eligible(**id, it));
    let rank = |it: &Shard| (!it.is_sound(now), it.time_for(bytes));
    let ranked = candidates.map(|(id, it)| (rank(it), *id));
    ranked.min_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(_, id)| id)
}
