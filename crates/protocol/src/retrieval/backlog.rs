//! How far the order has got, and for how long the slots before that have been waiting.
//!
//! A slot waits from when this node has learned of it. Retrieval is given only the newest block, so
//! it misses some even of those that follow each other at once, and their age is unknown.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Block, Slot};

/// With more marks than this, every other one is dropped.
const MARKS: usize = 1024;

#[derive(Default)]
pub struct Backlog {
    ordered: Slot,
    /// Rising: the slots from this one to the next mark were learned of no earlier than this time.
    marks: VecDeque<(Slot, Duration)>,
}

impl Backlog {
    /// The end of the newest block.
    pub fn ordered(&self) -> Slot {
        self.ordered
    }

    pub fn handle_block(&mut self, now: Duration, block: &Block) {
        if block.end_slot() <= self.ordered {
            return;
        }
        self.marks.push_back((self.ordered, now));
        self.ordered = block.end_slot();
        if self.marks.len() > MARKS {
            self.marks = self.marks.iter().copied().step_by(2).collect();
        }
    }

    /// Since when the slot after the `retrieved` ones has been waiting, if there is one.
    pub fn waiting_since(&self, retrieved: Slot) -> Option<Duration> {
        let mark = self.marks.partition_point(|(slot, _)| *slot <= retrieved).saturating_sub(1);
        self.marks.get(mark).filter(|_| retrieved < self.ordered).map(|(_, since)| *since)
    }

    pub fn forget_before(&mut self, retrieved: Slot) {
        while self.marks.get(1).is_some_and(|(slot, _)| *slot <= retrieved) {
            self.marks.pop_front();
        }
    }
}
