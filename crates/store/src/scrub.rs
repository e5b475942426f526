//! Slow passes over everything that the validator has vouched for, one after another for ever.
//!
//! Old slots and spilled chunks may go unread for years. Damage there would quietly make this
//! validator one of the f for those batches. Reading is all it takes to have it listed and restored.
//! A pass goes from new to old, since what stopped the validator most likely hit the new.
//!
//! After a new loss, all passes begin afresh and go faster. That is a **search**. It is repeated until
//! one has read everything and found nothing new, and only then is the list of losses complete.
//!
//! The [files that only a start reads](crate::start_files) are read at the end of each search.
//!
//! A plain `fsck` may have found damage while the validator was stopped, and leaves no trace. So the
//! validator is not sound either until the **first pass** after each start has read everything.
//!
//! A bucket is read in [turns](crate::turns) with the validator's peers. A pass that must wait skips nothing.

use std::{mem, ops::Range};

use tidelog_core::{BlockNumber, Slot};

use crate::{
    Result, Store,
    format::Runs,
    turns::{AnyTime, Turns},
};

/// How much of one store on the disk a step reads. With a step every 100 ms, that is 10 MB a second.
const DISK_BYTES: u64 = 1_000_000;
/// The same for each section of the archive, which may share a link with the validator's peers.
const ARCHIVE_BYTES: u64 = 200_000;
/// How many times as fast a search goes, since an operator may be waiting for its end.
const SEARCH_PACE: u64 = 10;
/// In which steps a first pass goes as fast as a search: for a minute, once the start has had a second to
/// itself. That is enough for a small log, and a restart on a large one does not take its link for days.
const FAST_FIRST_STEPS: Range<u64> = 10..600;
/// The least that a read counts for.
const READ_BYTES: u64 = 4096;
/// After a pass, a store is left alone for ten times as many steps as the pass took...
const REST_FACTOR: u64 = 10;
/// ...but for at least a minute...
const SHORTEST_REST: u64 = 600;
/// ...and at most a day.
const LONGEST_REST: u64 = 864_000;

#[derive(Default)]
pub(crate) struct Scrub {
    blocks: Pass,
    log: Pass,
    chunks: Pass,
    thinned: Pass,
    spilled: Pass,
    /// The search that is under way, as the list of losses numbers it.
    search: Option<u64>,
    /// Whether the spilled chunks come first in the next turn, since the thinned log used up the last.
    is_spilled_next: bool,
    /// How many steps there have been since the start.
    steps: u64,
}

/// The reading of one store, whose parts are numbered.
#[derive(Default)]
struct Pass {
    /// What is left to read, while a pass is under way.
    left: Option<Runs>,
    /// What could not be read, and is tried again once nothing is left.
    failed: Runs,
    /// How many parts were last tried again.
    retried: Option<u64>,
    /// What earlier steps have read beyond their share.
    ahead: u64,
    steps: u64,
    /// Whether it has given up on some part.
    has_skipped: bool,
    /// Whether no pass since the start has read all of the store.
    is_first: bool,
    /// For how many more steps the store is left alone.
    rest: u64,
}

impl Scrub {
    pub fn new() -> Self {
        Self {
            blocks: Pass::first(),
            log: Pass::first(),
            // The start has just read the whole chunk store.
            chunks: Pass { rest: SHORTEST_REST, ..Pass::default() },
            thinned: Pass::first(),
            spilled: Pass::first(),
            ..Self::default()
        }
    }

    /// Whether a first pass has something left to read. A search takes the place of them all.
    pub fn is_in_first_pass(&self, store: &Store) -> bool {
        let has_blocks = store.blocks().newest_number().is_some_and(|newest| newest.0 > 0);
        self.blocks.is_first && has_blocks
            || self.log.is_first && store.log().len() > Slot(0)
            || self.thinned.is_first && store.log().archived_below() > Slot(0)
            || self.spilled.is_first && store.packs.spills.last_folder().is_some()
    }

    pub fn step(&mut self, store: &Store, turns: &mut dyn Turns) {
        let Store { losses, chunks, packs, .. } = store;
        let (blocks, log) = (store.blocks(), store.log());
        if let (None, search @ Some(_)) = (self.search, losses.search_wanted()) {
            *self = Self { search, steps: self.steps, ..Self::default() };
        }
        let is_early = FAST_FIRST_STEPS.contains(&self.steps) && self.is_in_first_pass(store);
        self.steps += 1;
        let pace = if self.search.is_some() || is_early { SEARCH_PACE } else { 1 };

        let share = pace * DISK_BYTES;
        let numbers = || 1..blocks.newest_number().unwrap_or_default().next().0;
        self.blocks.step(
            share,
            &mut AnyTime,
            numbers,
            each(|number| blocks.scrub(BlockNumber(number))),
        );
        self.log.step(share, &mut AnyTime, || 0..log.len().0, each(|slot| log.scrub(Slot(slot))));
        self.chunks.step(
            share,
            &mut AnyTime,
            || chunks.segments(),
            each(|segment| chunks.scrub(segment)),
        );

        let share = pace * ARCHIVE_BYTES;
        let afresh = |end| {
            packs.forget_cached();
            0..end
        };
        // While the archive does not answer, every read fails at once, and a pass would skip it all.
        if packs.is_readable() {
            for is_spilled in [self.is_spilled_next, !self.is_spilled_next] {
                let was_open = turns.is_open();
                if is_spilled {
                    let read = |left: &mut Range<u64>| chunks.scrub_spilled(left, store);
                    self.spilled.step(share, turns, || afresh(u64::MAX), read);
                } else {
                    let read = each(|slot| log.scrub_archived(Slot(slot)));
                    self.thinned.step(share, turns, || afresh(log.archived_below().0), read);
                }
                if was_open && !turns.is_open() {
                    self.is_spilled_next = !is_spilled;
                }
            }
        }

        let Self { blocks, log, chunks, thinned, spilled, search, .. } = self;
        let passes = [blocks, log, chunks, thinned, spilled];
        if search.is_none() {
            passes.into_iter().for_each(|pass| pass.rest = pass.rest.saturating_sub(1));
        } else if let Some(number) = search.take_if(|_| passes.iter().all(|pass| pass.rest > 0))
            && !passes.iter().any(|pass| pass.has_skipped)
        {
            store.look_at_start_files();
            losses.searched(number);
        }
    }
}

/// Has a pass give every number to `read`.
fn each(read: impl Fn(u64) -> Result<u64>) -> impl Fn(&mut Range<u64>) -> Result<u64> {
    move |left| left.next_back().map_or(Ok(0), &read)
}

impl Pass {
    fn first() -> Self {
        Self { is_first: true, ..Self::default() }
    }

    /// Reads about `share` bytes, unless it rests or its turn ends. `read` takes something off the end
    /// of what is left, and says how many bytes that was.
    fn step(
        &mut self,
        share: u64,
        turns: &mut dyn Turns,
        everything: impl FnOnce() -> Range<u64>,
        read: impl Fn(&mut Range<u64>) -> Result<u64>,
    ) {
        if self.rest > 0 {
            return;
        }
        let left = self.left.get_or_insert_with(|| vec![everything()].into());
        while self.ahead < share
            && turns.is_open()
            && let Some(run) = left.last().cloned()
        {
            let (mut unread, mut outcome) = (run.clone(), Ok(0));
            turns.take(&mut || outcome = read(&mut unread));
            let taken = unread.end.max(run.start)..run.end;
            left.remove(taken.clone());
            // A failed read ends the step, and the next goes on after it: a bad sector must not end
            // the pass.
            let Ok(bytes) = outcome else {
                self.failed.insert(taken);
                break;
            };
            self.ahead += bytes.max(READ_BYTES);
        }
        self.ahead = self.ahead.saturating_sub(share);
        self.steps += 1;
        if left.is_empty() {
            self.retry_or_end();
        }
    }

    /// Tries the failed reads again for as long as they get fewer. Over days some read is sure to fail,
    /// so a pass that began afresh for each would never be complete.
    fn retry_or_end(&mut self) {
        let failed = self.failed.count();
        let has_skipped = failed > 0;
        if has_skipped && self.retried.is_none_or(|retried| failed < retried) {
            (self.left, self.retried) = (Some(mem::take(&mut self.failed)), Some(failed));
        } else if has_skipped && self.is_first {
            *self = Self::first();
        } else {
            let rest = (REST_FACTOR * self.steps).clamp(SHORTEST_REST, LONGEST_REST);
            *self = Self { rest, has_skipped, ..Self::default() };
        }
    }
}
