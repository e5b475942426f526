//! The owed shares that [restoring](crate::restoring) is working on.

use std::{collections::BTreeMap, ops::Range};

use parking_lot::Mutex;
use tidelog_core::{FullBlock, Header, Slot, SlotKind, SlotTime, Thresholds};

use crate::share::ShareFrame;

/// About how many bytes their chunks may have. Twice as many may wait in memory for the archive.
pub(crate) const BYTES_AT_ONCE: u64 = 32_000_000;

/// What its block says of a batch. With this it can be rebuilt while that block is in the archive.
#[derive(Clone, Copy)]
pub struct OwedBatch {
    /// Its header.
    pub header: Header,
    /// What kind of slot it has.
    pub kind: SlotKind,
    /// The block's time.
    pub time: SlotTime,
    /// The block's epoch.
    pub epoch: u64,
    /// Its code.
    pub code: Thresholds,
}

impl OwedBatch {
    pub(crate) fn of(full: &FullBlock, slot: Slot) -> Option<Self> {
        let (header, kind, time) = (*full.header(slot)?, full.kind(slot)?, full.block.slot_time());
        Some(Self { header, kind, time, epoch: full.epoch(), code: full.code() })
    }
}

/// The lock is never held while a disk or the archive is waited for.
#[derive(Default)]
pub(crate) struct Restoring(pub Mutex<State>);

#[derive(Default)]
pub(crate) struct State {
    pub wanted: BTreeMap<Slot, OwedBatch>,
    /// The slots that are left to the log. Their shares are wanted only if it `inherits`.
    pub left_to_log: Range<Slot>,
    pub inherits: bool,
    /// The shares that have been fetched, and are not in the archive yet.
    pub fetched: BTreeMap<Slot, ShareFrame>,
    pub fetched_bytes: u64,
    /// The slots whose shares have been put, and are yet to be read back.
    pub put: Vec<(Slot, Header)>,
    /// Below which slot the review goes on, of the shares to fetch and of those to inherit.
    pub reviewed_from: [Option<u64>; 2],
    pub steps_since_put: u32,
    pub steps_since_look: u32,
}

impl State {
    pub fn wanted(&self) -> impl Iterator<Item = (Slot, Header)> {
        let has_room = self.fetched_bytes < BYTES_AT_ONCE;
        self.wanted.iter().filter(move |_| has_room).map(|(slot, it)| (*slot, it.header))
    }
}
