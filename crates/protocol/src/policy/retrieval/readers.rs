//! Which readers are served first when the uplink is scarce (rule R9).
//!
//! One that keeps up with the log gains most from each byte, and then serves whole batches to the
//! rest. A liar can pass for one, but then only takes its turn among them.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::Slot;

use crate::policy::parameters::retrieval::sources::{KEEPING_UP, TIMEOUT};
use crate::wire::retrieval::Question;

#[derive(Default)]
pub(super) struct RecentBlocks {
    /// When they came, each with its first slot. Never empty after the first.
    blocks: VecDeque<(Duration, Slot)>,
    /// The first slot of the very first, which comes from the disk and may be of any age.
    start: Option<Slot>,
}

impl RecentBlocks {
    pub fn add(&mut self, now: Duration, first_slot: Slot) {
        self.start.get_or_insert(first_slot);
        while self.blocks.pop_front_if(|(at, _)| *at + KEEPING_UP < now).is_some() {}
        self.blocks.push_back((now, first_slot));
    }

    /// The first slot that is so new that a late source would hold up a reader that keeps up.
    pub fn first_fresh(&self, now: Duration) -> Slot {
        let fresh = self.blocks.iter().rev().take_while(|(at, _)| now < *at + TIMEOUT);
        let fresh = fresh.filter(|(_, first_slot)| Some(*first_slot) != self.start);
        fresh.last().map_or(Slot(u64::MAX), |(_, first_slot)| *first_slot)
    }

    /// Blocks and leaves are small, and whoever asks for them can do nothing else meanwhile.
    pub fn is_urgent(&self, question: &Question) -> bool {
        let Question::Batches { slots, .. } = question else { return true };
        slots.first() >= self.blocks.front().map(|(_, first_slot)| first_slot)
    }
}
