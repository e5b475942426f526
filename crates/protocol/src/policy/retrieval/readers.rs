//! Which readers are served first when the uplink is scarce (rule R9).
//!
//! One that keeps up with the log gains most from each byte, and then serves whole batches to the
//! rest. A liar can pass for one, but then only takes its turn among them.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::Slot;

use crate::policy::parameters::retrieval::sources::KEEPING_UP;
use crate::wire::retrieval::Question;

/// When the recent blocks came, each with its first slot. Never empty after the first.
#[derive(Default)]
pub(super) struct RecentBlocks(VecDeque<(Duration, Slot)>);

impl RecentBlocks {
    pub fn add(&mut self, now: Duration, first_slot: Slot) {
        while self.0.pop_front_if(|(at, _)| *at + KEEPING_UP < now).is_some() {}
        self.0.push_back((now, first_slot));
    }

    /// Where the slots begin that were ordered only just now. The oldest block is left out, since at a
    /// start that is the one from the disk.
    pub fn fresh_from(&self) -> Slot {
        self.0.get(1).or(self.0.front()).map_or(Slot(0), |(_, first_slot)| *first_slot)
    }

    /// Blocks and leaves are small, and whoever asks for them can do nothing else meanwhile.
    pub fn is_urgent(&self, question: &Question) -> bool {
        let (Question::Batches { slots, .. } | Question::Shares { slots, .. }) = question else {
            return true;
        };
        slots.first() >= self.0.front().map(|(_, first_slot)| first_slot)
    }
}
