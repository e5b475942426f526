//! The true time, each host's clock, and what rule X16 promises of the log's time. A run fails if
//!
//! - a block's time is later than the true time, which takes more fast clocks than the liars' and one other;
//! - a block has an earlier time than one before it;
//! - a slot's leaf has another time than its block.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Block, BlockNumber, Leaf, Minute, Slot};
use tidelog_protocol::ClockReading;

use crate::network::HostId;

/// The Unix time at which every cluster is founded.
const FOUNDED: Duration = Duration::from_secs(1_800_000_030);

#[derive(Default)]
pub(crate) struct WallClocks {
    /// The simulated time, as of the last event.
    pub now: Duration,
    /// By how much the true time has leapt, so that a short history has many minutes.
    pub skipped: Duration,
    /// By how many seconds some hosts' clocks are ahead.
    pub errors: BTreeMap<HostId, i64>,
    /// How much of that a host can tell from its uptime.
    pub steps: BTreeMap<HostId, i64>,
    by_number: BTreeMap<BlockNumber, Option<Minute>>,
    /// The blocks that have a slot, by their first.
    by_slot: BTreeMap<Slot, Block>,
}

impl WallClocks {
    pub fn true_time(&self) -> Duration {
        FOUNDED + self.skipped + self.now
    }

    pub fn shown_at(&self, host: HostId) -> ClockReading {
        let shift = |time: Duration, errors: &BTreeMap<HostId, i64>| {
            let error = errors.get(&host).copied().unwrap_or(0);
            let by = Duration::from_secs(error.unsigned_abs());
            if error < 0 { time.saturating_sub(by) } else { time + by }
        };
        ClockReading {
            wall: tidelog_core::Timestamp::at(shift(self.true_time(), &self.errors)),
            uptime: self.skipped + self.now,
            is_confirmed: false,
        }
    }

    /// That of the newest block.
    pub fn agreed(&self) -> Option<Minute> {
        *self.by_number.last_key_value()?.1
    }

    /// Whether a block is known, and has less than the true minute.
    pub fn is_behind(&self, block: BlockNumber) -> bool {
        self.by_number
            .get(&block)
            .map_or(block == BlockNumber(0), |time| *time < Some(Minute::at(self.true_time())))
    }

    pub fn on_block(&mut self, block: &Block) {
        let (number, time) = (block.number, block.slot_time().minute());
        assert!(
            time <= Some(Minute::at(self.true_time())),
            "time: block {number} is of the future"
        );
        let earlier = self.by_number.range(..number).next_back().is_none_or(|(_, it)| *it <= time);
        let later = self.by_number.range(number..).next().is_none_or(|(_, it)| *it >= time);
        assert!(earlier && later, "time: it falls at block {number}");
        self.by_number.insert(number, time);
        if block.slot_count > 0 {
            self.by_slot.insert(block.first_slot, *block);
        }
    }

    pub fn on_leaf(&self, leaf: &Leaf) {
        let block = self.by_slot.range(..=leaf.slot).next_back();
        if let Some((_, block)) = block.filter(|(_, it)| it.contains(leaf.slot)) {
            assert_eq!(
                leaf.time,
                block.slot_time(),
                "time: slot {} has not its block's",
                leaf.slot
            );
        }
    }
}
