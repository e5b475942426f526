//! What must hold of parked batches (rule X21), checked over consecutive blocks.
//!
//! | promise | is broken if |
//! | --- | --- |
//! | one slot | a parked batch leaves the list without a slot, has one and stays, or waits too long |
//! | room | an account has more parked than its room |
//! | in time | a batch that an unchecked block has left parked counts in a checked one |

use std::collections::{BTreeMap, BTreeSet};

use tidelog_core::{Beat, Counting, FullBlock, Header, Parked, Parking, Room, Tip};

/// The list of the last block.
#[derive(Default)]
pub(crate) struct ParkedBatches {
    list: BTreeMap<Tip, Parked>,
    is_checked: bool,
    beat: Beat,
}

impl ParkedBatches {
    /// Whether an earlier block has parked the batch of `header`.
    pub fn contains(&self, header: &Header) -> bool {
        !self.list.is_empty() && self.list.contains_key(&header.tip())
    }

    /// Checks the next block, and names what it does that a history is meant to bring about.
    pub fn follow(&mut self, counting: &Counting, full: &FullBlock) -> Vec<&'static str> {
        let (number, list) = (full.block.number, full.parking.list());
        let is_checked = full.block.timing.is_some_and(|it| it.checked);
        let mut seen = vec!["parked-batch"; full.parked.len()];
        let has_charter = full.headers.iter().any(|it| it.charter().is_some());
        for (slot, header) in full.slots() {
            let Some(parked) = self.list.remove(&header.tip()) else { continue };
            let counts = full.mark(slot).is_some();
            assert!(!counts || !is_checked || self.is_checked, "in time: slot {slot}, {parked:?}");
            seen.push(match counts {
                true => "released-batch",
                false if has_charter => "evicted-by-charter",
                false if parked.block.plus(Parking::BLOCKS) == number => "evicted-by-blocks",
                false if parked.beat.plus(Parking::BEATS) <= self.beat => "evicted-by-beats",
                false => "evicted-batch",
            });
        }
        let earlier =
            BTreeSet::from_iter(list.iter().filter(|it| it.block < number).map(|it| &it.tip));
        assert!(self.list.keys().eq(earlier), "one slot: {:?} is not in {full:?}", self.list);
        for batch in list {
            let is_young = number < batch.block.plus(Parking::BLOCKS)
                && self.beat < batch.beat.plus(Parking::BEATS);
            assert!(is_young, "one slot: {batch:?} at {number}");
            assert_eq!(full.slot_of(batch.tip.lane, batch.tip.id()), None, "one slot: {batch:?}");
        }
        for own in list.chunk_by(|a, b| a.account == b.account) {
            assert!(Room::of(counting).holds(own.iter().map(|it| it.length)), "room: {own:?}");
        }
        if !list.is_empty() && full.fences.newest() == number {
            seen.push("fence-while-parked");
        }
        *self = Self {
            list: list.iter().map(|it| (it.tip, *it)).collect(),
            is_checked,
            beat: full.block.beat(),
        };
        seen
    }
}
