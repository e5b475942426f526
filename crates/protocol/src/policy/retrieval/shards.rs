//! A coordinator's shards: which of them work, and how soon each would finish a batch (rule U8).
//!
//! Each shard reports how fast it can download, and how much has come of its unfinished batches. So
//! a batch that waits for one late chunk counts only for that chunk. A shard is dealt no more than it
//! can begin, and a backlog waits at the coordinator for whichever link is free first.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::NodeId;

use crate::policy::parameters::retrieval::dealing::*;
use crate::wire::dealing::{Load, Standing};

#[derive(Default)]
pub(super) struct Shard {
    /// The last that it has said.
    pub standing: Option<Standing>,
    /// When it last said anything, or else was listed.
    pub heard_at: Duration,
    /// Whether what it held has been given up.
    pub is_gone: bool,
    /// The bytes of the batches that it has yet to finish.
    pub owed: usize,
    /// The last that it has reported. One of wire version 7 reports none.
    pub load: Option<Load>,
    /// When it was last dealt a batch.
    pub dealt_at: Duration,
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

    pub fn rate(&self) -> f64 {
        self.load.map_or(UNREPORTED_RATE, |it| it.bytes_per_s.max(1) as f64)
    }

    /// The bytes that its link has yet to bring.
    fn missing(&self) -> usize {
        self.owed.saturating_sub(self.load.unwrap_or_default().arrived as usize)
    }

    /// In how many seconds it would have fetched all that it owes, and `bytes` more.
    pub fn time_for(&self, bytes: usize) -> f64 {
        (self.missing() + bytes) as f64 / self.rate()
    }

    /// Whether it may be dealt more.
    pub fn has_room(&self) -> bool {
        self.time_for(0) < AHEAD && self.owed < MOST_OWED_BYTES
    }

    /// Whether it would finish all that it owes within `time`.
    pub fn is_done_within(&self, time: Duration) -> bool {
        self.missing() as f64 <= (self.rate() * time.as_secs_f64()).max(REPAIR_BYTES)
    }
}

pub(super) type Shards = BTreeMap<NodeId, Shard>;

/// Of the shards that are heard and `eligible`, the one that would finish `bytes` more first. Those
/// that are about as quick take turns, so that they share a light log too. One that is not ready
/// comes last.
pub(super) fn quickest(
    shards: &Shards,
    now: Duration,
    bytes: usize,
    eligible: impl Fn(NodeId, &Shard) -> bool,
) -> Option<NodeId> {
    let candidates = shards.iter().filter(|(id, it)| it.is_heard(now) && eligible(**id, it));
    let has_sound = candidates.clone().any(|(_, it)| it.is_sound(now));
    let candidates = candidates.filter(|(_, it)| it.is_sound(now) == has_sound);
    let least = candidates.clone().map(|(_, it)| it.time_for(bytes)).reduce(f64::min)?;
    let alike = candidates.filter(|(_, it)| it.time_for(bytes) <= least + ALIKE);
    alike.min_by_key(|(_, it)| (it.dealt_at, it.missing())).map(|(id, _)| *id)
}
