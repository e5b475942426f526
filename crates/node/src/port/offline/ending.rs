//! Where a read of some archives may end without an error.
//!
//! A mirror's proofs, its batches and those of each shard are uploaded every few seconds, so they end
//! a little apart. Whatever else they lack was lost, or was left out of the copy.

use std::time::Duration;

use tidelog_core::{Slot, Timestamp};

/// How far apart the parts of a sound copy may end.
const RAGGED_END: Duration = Duration::from_mins(1);

pub(super) struct Ending {
    /// The slot after the last of which the archives have anything.
    pub furthest: Slot,
    /// The time of that last slot.
    time: Option<Timestamp>,
    /// The earliest end that is not long before it. A former shard's excuses no missing slot.
    earliest: Slot,
}

impl Ending {
    /// `ends` has, for each part of the archives, the slot after its last and the time of that last.
    pub fn of(ends: &[(Slot, Option<Timestamp>)]) -> Self {
        let (furthest, time) = ends.iter().copied().max().unwrap_or_default();
        let late = ends.iter().filter(|(_, its_time)| is_close(*its_time, time));
        Self { furthest, time, earliest: late.map(|(end, _)| *end).min().unwrap_or(furthest) }
    }

    /// Whether a read may end before `slot`, which it cannot have, and whose predecessor has this `time`.
    pub fn allows(&self, slot: Slot, time: Option<Timestamp>) -> bool {
        slot >= self.earliest && is_close(time, self.time)
    }
}

fn is_close(earlier: Option<Timestamp>, later: Option<Timestamp>) -> bool {
    earlier.zip(later).is_some_and(|(earlier, later)| later.since(earlier) <= RAGGED_END)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The end of a part, in a log that has one slot a second.
    fn end(slot: u64) -> (Slot, Option<Timestamp>) {
        (Slot(slot), Some(Timestamp::at(Duration::from_secs(1_800_000_000 + slot))))
    }

    fn may_end_at(slot: u64, ends: &[u64]) -> bool {
        Ending::of(&Vec::from_iter(ends.iter().copied().map(end))).allows(Slot(slot), end(slot).1)
    }

    #[test]
    fn a_read_may_end_only_behind_a_part_that_ends_a_little_before_the_others() {
        let allowed = [989, 990, 995].map(|slot| may_end_at(slot, &[1000, 990, 997]));
        assert_eq!(allowed, [false, true, true]);
    }

    #[test]
    fn a_read_may_not_end_with_proofs_or_batches_that_end_long_before_the_others() {
        assert!(!may_end_at(500, &[500, 1000]) && !may_end_at(500, &[1000, 500]));
    }

    #[test]
    fn a_former_shard_excuses_no_hole_in_the_last_minute() {
        assert!(!may_end_at(970, &[1000, 1000, 1000, 100]));
    }

    #[test]
    fn a_read_may_not_end_before_a_last_slot_whose_time_is_unknown() {
        assert!(!Ending::of(&[end(500), (Slot(1000), None)]).allows(Slot(500), end(500).1));
    }
}
