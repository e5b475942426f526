//! One slow pass over the blocks and the whole log after each start.
//!
//! A start reads only the newest of them, and old slots may go unread for years. Damage there would
//! quietly make this validator one of the f for those batches. Reading is all it takes to have it
//! repaired. The pass goes from new to old, since what stopped the validator most likely hit the new.

use std::ops::Range;

use tidelog_core::{BlockNumber, Slot};

use crate::{Blocks, Result, WholeLog};

/// Of the blocks, and again of the log. With a step every 100 ms, that is about 10 MB a second.
const STEP_BYTES: u64 = 1_000_000;
/// The least that a slot or a block counts for.
const READ_BYTES: u64 = 4096;

/// What is left to read.
#[derive(Default)]
pub(crate) struct Scrub {
    blocks: Range<u64>,
    slots: Range<u64>,
}

impl Scrub {
    pub fn new(blocks: &Blocks, log: &WholeLog) -> Self {
        let newest = blocks.newest_number().unwrap_or_default();
        Self { blocks: 1..newest.next().0, slots: 0..log.len().0 }
    }

    pub fn step(&mut self, blocks: &Blocks, log: &WholeLog) {
        read_back(&mut self.blocks, |number| blocks.scrub(BlockNumber(number)));
        read_back(&mut self.slots, |slot| log.scrub(Slot(slot)));
    }
}

/// A failed read ends the step, and the next goes on after it: a bad sector must not end the pass.
fn read_back(left: &mut Range<u64>, read: impl Fn(u64) -> Result<u64>) {
    let mut bytes = 0;
    while bytes < STEP_BYTES
        && let Some(Ok(size)) = left.next_back().map(&read)
    {
        bytes += size.max(READ_BYTES);
    }
}
