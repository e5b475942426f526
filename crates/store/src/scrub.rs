//! Slow passes over everything that the validator has vouched for, one after another for ever.
//!
//! Old slots and spilled chunks may go unread for years. Damage there would quietly make this
//! validator one of the f for those batches. Reading is all it takes to have it listed and restored.
//! A pass goes from new to old, since what stopped the validator most likely hit the new.

use std::ops::Range;

use tidelog_core::{BlockNumber, Slot};

use crate::{Blocks, Result, WholeLog, archive::packs::Packs, chunks::Chunks, format::Draft};

/// How much of one store on the disk a step reads. With a step every 100 ms, that is 10 MB a second.
const DISK_BYTES: u64 = 1_000_000;
/// The same for each half of the archive, which may share a link with the validator's peers.
const ARCHIVE_BYTES: u64 = 200_000;
/// The least that a read counts for.
const READ_BYTES: u64 = 4096;
/// After a pass, a store is left alone for ten times as many steps as the pass took...
const REST_FACTOR: u64 = 10;
/// ...but for at least a minute, and at most a day.
const REST_STEPS: (u64, u64) = (600, 864_000);

pub(crate) struct Scrub {
    blocks: Pass,
    log: Pass,
    chunks: Pass,
    thinned: Pass,
    spilled: Pass,
    /// How many losses were known at the last step.
    losses: u64,
}

/// The reading of one store, whose parts are numbered.
#[derive(Default)]
struct Pass {
    /// What is left to read, while a pass is under way.
    left: Option<Range<u64>>,
    /// What earlier steps have read beyond their share.
    ahead: u64,
    steps: u64,
    rest: u64,
}

impl Scrub {
    pub fn new() -> Self {
        let [blocks, log, thinned, spilled] = Default::default();
        // The start has just read the whole chunk store.
        let chunks = Pass { rest: REST_STEPS.0, ..Pass::default() };
        Self { blocks, log, chunks, thinned, spilled, losses: 0 }
    }

    /// Ends every rest if more is lost than before. Damage seldom comes alone, and a validator that has
    /// restored only what somebody happened to read would call itself sound too early.
    pub fn note_losses(&mut self, losses: u64) {
        if losses > std::mem::replace(&mut self.losses, losses) {
            let Self { blocks, log, chunks, thinned, spilled, .. } = self;
            [blocks, log, chunks, thinned, spilled].into_iter().for_each(|pass| pass.rest = 0);
        }
    }

    pub fn step(&mut self, blocks: &Blocks, log: &WholeLog, chunks: &Chunks, packs: &Packs) {
        let numbers = || 1..blocks.newest_number().unwrap_or_default().next().0;
        self.blocks.step(DISK_BYTES, numbers, each(|number| blocks.scrub(BlockNumber(number))));
        self.log.step(DISK_BYTES, || 0..log.len().0, each(|slot| log.scrub(Slot(slot))));
        self.chunks.step(DISK_BYTES, || chunks.segments(), each(|segment| chunks.scrub(segment)));

        // While the archive does not answer, every read fails at once, and a pass would skip it all.
        let begin = |slots: Range<u64>| {
            packs.forget_cached();
            slots
        };
        if packs.is_readable() {
            let slots = || begin(0..log.thinned_below().0);
            self.thinned.step(ARCHIVE_BYTES, slots, each(|slot| log.scrub_archived(Slot(slot))));
        }
        if packs.is_readable() {
            let read = |left: &mut Range<u64>| {
                let last = chunks.last_spilled(left.clone(), log);
                left.end = last.as_ref().map_or(0, |last| last.unwrap_or_default().0);
                let Some(slot) = last? else { return Ok(0) };
                Ok(chunks.spilled(slot, None, log)?.as_ref().map_or(0, Draft::size_of))
            };
            self.spilled.step(ARCHIVE_BYTES, || begin(0..u64::MAX), read);
        }
    }
}

/// Has a pass give every number to `read`.
fn each(read: impl Fn(u64) -> Result<u64>) -> impl Fn(&mut Range<u64>) -> Result<u64> {
    move |left| left.next_back().map_or(Ok(0), &read)
}

impl Pass {
    /// Reads about `share` bytes. `read` takes something off the end of what is left, and says how
    /// many bytes that was.
    fn step(
        &mut self,
        share: u64,
        everything: impl FnOnce() -> Range<u64>,
        read: impl Fn(&mut Range<u64>) -> Result<u64>,
    ) {
        if self.rest > 0 {
            self.rest -= 1;
            return;
        }
        let left = self.left.get_or_insert_with(everything);
        // A failed read ends the step, and the next goes on after it: a bad sector must not end the pass.
        while self.ahead < share
            && !left.is_empty()
            && let Ok(bytes) = read(left)
        {
            self.ahead += bytes.max(READ_BYTES);
        }
        self.ahead = self.ahead.saturating_sub(share);
        self.steps += 1;
        if left.is_empty() {
            let rest = (REST_FACTOR * self.steps).clamp(REST_STEPS.0, REST_STEPS.1);
            *self = Self { rest, ..Self::default() };
        }
    }
}
