//! Slow passes over everything that the validator has vouched for, one after another for ever.
//!
//! Old slots and spilled chunks may go unread for years. Damage there would quietly make this
//! validator one of the f for those batches. Reading is all it takes to have it listed and restored.
//! A pass goes from new to old, since what stopped the validator most likely hit the new.
//!
//! After a new loss, all passes begin afresh and go faster. That is a **search**. It is repeated until
//! one has read everything and found nothing new, and only then is the list of losses complete. Of the
//! archive it reads only the newest volume and those with a loss, unless all of it is in doubt.
//!
//! A search that has run for some seconds goes on where it was after a restart.
//!
//! The [files that only a start reads](crate::start_files) are read at the end of each search.
//!
//! After a start the validator is not sound until its **first pass** has ended. That reads only the
//! newest part of each store, and what the [bookmark](crate::bookmark) says is owed, so it does not
//! grow with the log. Each pass then goes on where it was before the start.
//!
//! What a pass fails to read is tried again at growing intervals, also while the pass rests. The validator is
//! not sound until that has been read or restored.
//!
//! A bucket is read in [turns](crate::turns) with the validator's peers. A pass that must wait skips nothing.

use std::ops::Range;

use tidelog_core::{BlockNumber, Slot};

use crate::{
    Blocks, Result,
    archive::{
        catalogue,
        name::{Section, VOLUME_SLOTS},
    },
    blocks,
    bookmark::{Bookmark, EVERYTHING, Place, STEPS_BETWEEN_WRITES, Search},
    disk::folder_of,
    format::Runs,
    holdings::Holdings,
    log,
    retry::Retry,
    turns::{AnyTime, Turns},
};

/// How much of one store on the disk a step reads. With a step every 100 ms, that is 10 MB a second.
const DISK_BYTES: u64 = 1_000_000;
/// The same for each section of the archive, which may share a link with the validator's peers.
pub(crate) const ARCHIVE_BYTES: u64 = 200_000;
/// How many times as fast a search goes, since an operator may be waiting for its end.
const SEARCH_PACE: u64 = 10;
/// How much of the newest part of a store on the disk a first pass reads, which takes about 5 s.
const FIRST_DISK_BYTES: u64 = 512_000_000;
/// The same for each section of the archive, which takes about 6 s on a link that has room.
const FIRST_ARCHIVE_BYTES: u64 = 128_000_000;
/// The same for the archived blocks, of which every validator has a copy.
const FIRST_OLD_BLOCK_BYTES: u64 = 8_000_000;
/// The most slots that it takes in, since each counts for a read.
const FIRST_SLOTS: u64 = FIRST_ARCHIVE_BYTES / READ_BYTES;
/// In which steps a first pass goes as fast as a search: for a minute, once the start has had a
/// second to itself. One that owes a whole archive must not take the link for days.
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
    old_blocks: Pass,
    /// The search that is under way, as the list of losses numbers it.
    search: Option<u64>,
    /// How many losses had ever been listed when that began, and from which step on it is worth
    /// a place in the bookmark.
    search_began: (u64, u64),
    /// Whether the spilled chunks come first in the next turn, since the thinned log used up the last.
    is_spilled_next: bool,
    /// How many steps there have been since the start.
    steps: u64,
}

/// The reading of one store, whose parts are numbered.
#[derive(Default)]
pub(crate) struct Pass {
    /// What is left to read, while a pass is under way.
    left: Option<Runs>,
    /// What could not be read, and why the last such read failed.
    failed: Runs,
    error: String,
    /// What is left of the round in which those are tried again, and when the next is due.
    again: Runs,
    retry: Retry,
    /// How many reads of the disk had failed when the pass under way began, and when the last to end did.
    news: (u64, u64),
    /// What earlier steps have read beyond their share.
    ahead: u64,
    steps: u64,
    /// Whether a pass has come to its end since the start, or since the search began.
    has_ended: bool,
    /// Whether the first pass has yet to end.
    is_first: bool,
    /// What that must read whatever its age, and how many of the newest bytes besides.
    owed: Runs,
    newest_bytes: u64,
    /// Where the pass was at the last stop, until it has gone on from there.
    resumes_below: Option<u64>,
    /// For how many more steps the store is left alone.
    rest: u64,
}

impl Scrub {
    pub fn resume(bookmark: &Bookmark, held: Holdings) -> Self {
        let log = held.log;
        let thinned = log.start().0..log.archived_below().0;
        // The newer slots are on the disk, and would use up the share of the archive.
        let mut moved = Runs::default();
        let newest_thinned = moved.insert(log.start().0..log.thinned_below().0).then_some(moved);
        let mut scrub = Self {
            blocks: Pass::first(&bookmark.blocks, block_numbers(held.blocks), FIRST_DISK_BYTES),
            log: Pass::first(&bookmark.log, log.start().0..log.len().0, FIRST_DISK_BYTES),
            // The start has just read the whole chunk store.
            chunks: Pass { rest: SHORTEST_REST, ..Pass::default() },
            thinned: Pass {
                left: newest_thinned,
                ..Pass::first(&bookmark.thinned, thinned, FIRST_ARCHIVE_BYTES)
            },
            spilled: Pass::first(&bookmark.spilled, EVERYTHING, FIRST_ARCHIVE_BYTES),
            old_blocks: Pass::first(
                &bookmark.old_blocks,
                0..held.blocks.archived_end(),
                FIRST_OLD_BLOCK_BYTES,
            ),
            ..Self::default()
        };
        let (count, search) = (held.losses.look(|lost| lost.count), held.losses.search_wanted());
        // A start that has met a loss itself may have an old list, whose count says nothing.
        let is_same = |it: &Search| it.losses == count && search == Some(0);
        if let Some(Search { left, .. }) = bookmark.search.clone().filter(is_same) {
            (scrub.search, scrub.search_began) = (search, (count, 0));
            let Self { blocks, log, chunks, thinned, spilled, old_blocks, .. } = &mut scrub;
            chunks.has_ended = true;
            for (pass, left) in [blocks, log, thinned, spilled, old_blocks].into_iter().zip(left) {
                pass.has_ended = true;
                left.iter().for_each(|it| _ = pass.owed.insert(it.clone()));
            }
        }
        scrub
    }

    /// Where a start should go on.
    pub fn bookmark(&self) -> Bookmark {
        let Self {
            blocks, log, thinned, spilled, old_blocks, search_began: (losses, from), ..
        } = self;
        // What a pass owes is in its place already. One that has not begun has all left.
        let left = |pass: &Pass| match pass.has_ended {
            true => Some(Runs::default()),
            false => pass.left.clone(),
        };
        let search = || {
            let [blocks, log, thinned, spilled, old] =
                [blocks, log, thinned, spilled, old_blocks].map(left);
            Some(Search { losses: *losses, left: [blocks?, log?, thinned?, spilled?, old?] })
        };
        Bookmark {
            blocks: self.blocks.place(),
            log: self.log.place(),
            thinned: self.thinned.place(),
            spilled: self.spilled.place(),
            old_blocks: self.old_blocks.place(),
            round: None,
            search: self.search.filter(|_| self.steps >= *from).and_then(|_| search()),
        }
    }

    /// Whether a first pass has something left to read. A search takes the place of them all.
    pub fn is_in_first_pass(&self, held: Holdings) -> bool {
        let has_blocks = held.blocks.newest_number().is_some_and(|newest| newest.0 > 0);
        self.blocks.is_first && has_blocks
            || self.log.is_first && held.log.len() > Slot(0)
            || self.thinned.is_first && held.log.archived_below() > Slot(0)
            || self.spilled.is_first && held.packs.last_spilled_folder().is_some()
            || self.old_blocks.is_first && held.blocks.archived_end() > 0
    }

    /// Why something could not be read, if it has not been read since.
    pub fn failure(&self) -> Option<String> {
        let failing = self.passes().into_iter().find(|pass| !pass.failed.is_empty());
        failing.map(|pass| pass.error.clone())
    }

    fn passes(&self) -> [&Pass; 6] {
        [&self.blocks, &self.log, &self.chunks, &self.thinned, &self.spilled, &self.old_blocks]
    }

    /// Whether a search is under way, and does not merely wait for what it has failed to read.
    fn is_searching(&self) -> bool {
        self.search.is_some()
            && !self.passes().iter().all(|pass| pass.has_ended && pass.owed.is_empty())
    }

    fn begin_search(&mut self, search: Option<u64>, held: Holdings) {
        let (steps, count) = (self.steps, held.losses.look(|lost| lost.count));
        let search_began = (count, steps + u64::from(STEPS_BETWEEN_WRITES / 2));
        let old = std::mem::replace(self, Self { search, search_began, steps, ..Self::default() });
        let Some(suspects) = held.losses.look(|lost| lost.suspects.clone()) else { return };
        if !suspects.contains(&(EVERYTHING.end - 1)) {
            // The survey lists their packs again if any is missed.
            self.old_blocks = Pass { has_ended: true, ..old.old_blocks };
        }
        let log = held.log;
        let thinned = log.start().0..log.archived_below().0;
        self.thinned = old.thinned.searching(thinned, &suspects, log.thinned_below());
        let end = held.packs.catalogue.end(Section::Spilled);
        self.spilled = old.spilled.searching(0..end.0, &suspects, end);
        held.packs.forget_cached();
    }

    /// `look_at_start_files` is called at the end of a search.
    pub fn step(
        &mut self,
        held: Holdings,
        turns: &mut dyn Turns,
        look_at_start_files: impl FnOnce(),
    ) {
        let Holdings { losses, blocks, chunks, log, packs, .. } = held;
        if let (None, search @ Some(_)) = (self.search, losses.search_wanted()) {
            self.begin_search(search, held);
        }
        let is_early = FAST_FIRST_STEPS.contains(&self.steps) && self.is_in_first_pass(held);
        self.steps += 1;
        let pace = if self.is_searching() || is_early { SEARCH_PACE } else { 1 };
        self.blocks.answer_for_segments(blocks::FOLDER, held);
        self.log.answer_for_segments(log::FOLDER, held);

        let share = pace * DISK_BYTES;
        let numbers = || block_numbers(blocks);
        self.blocks.step(share, &mut AnyTime, numbers, |left| blocks.scrub(left));
        self.log.step(share, &mut AnyTime, || log.start().0..log.len().0, |left| log.scrub(left));
        self.chunks.step(
            share,
            &mut AnyTime,
            || chunks.segments(),
            each(|segment| chunks.scrub(segment)),
        );

        let share = pace * ARCHIVE_BYTES;
        let afresh = |end| {
            packs.forget_cached();
            log.forget_cached();
            log.start().0..end
        };
        // While the archive does not answer, every read fails at once, and a pass would skip it all.
        // Nor can a pass miss a spilled pack that the catalogue has yet to find.
        if packs.access.is_readable() && packs.catalogue.is_complete() {
            let old_blocks = || {
                blocks.forget_cached();
                1..blocks.archived_end().max(1)
            };
            // They are few beside the batches, and get a part of the pace to match.
            self.old_blocks.step(share / 4, turns, old_blocks, |left| blocks.scrub_archived(left));
            for is_spilled in [self.is_spilled_next, !self.is_spilled_next] {
                let was_open = turns.is_open();
                if is_spilled {
                    let read = |left: &mut Range<u64>| held.scrub_spilled(left);
                    self.spilled.step(share, turns, || afresh(EVERYTHING.end), read);
                } else {
                    let read = each(|slot| log.scrub_archived(Slot(slot)));
                    self.thinned.step(share, turns, || afresh(log.archived_below().0), read);
                }
                if was_open && !turns.is_open() {
                    self.is_spilled_next = !is_spilled;
                }
            }
        }

        if self.is_searching() {
            return;
        }
        match self.search {
            Some(number) if self.failure().is_none() => {
                look_at_start_files();
                losses.searched(number);
                self.search = None;
            }
            // It waits for what it has failed to read, unless a new loss calls for a new search anyway.
            search => self.search = search.filter(|_| search == losses.search_wanted()),
        }
        let Self { blocks, log, chunks, thinned, spilled, old_blocks, .. } = self;
        for pass in [blocks, log, chunks, thinned, spilled, old_blocks] {
            pass.count_rest();
        }
    }
}

/// A read that stands failed is owed, whoever has made it, so that no restart makes the validator sound.
pub(crate) fn owe_failed_reads(bookmark: &mut Bookmark, held: Holdings) {
    let failed_reads = &held.files.failed_reads;
    if [blocks::FOLDER, log::FOLDER].iter().any(|it| failed_reads.doubts_file_in(it)) {
        bookmark.doubt_disk();
    }
    if failed_reads.doubts_file_in(folder_of(catalogue::ROOT)) {
        bookmark.spilled.owed.insert(EVERYTHING);
    }
    for (section, slots) in held.packs.access.failed_slots() {
        match section {
            Section::Log => bookmark.thinned.owed.insert(slots),
            Section::Spilled => bookmark.spilled.owed.insert(slots),
            Section::Blocks => bookmark.old_blocks.owed.insert(slots),
            // All that these hold can be made again.
            _ => false,
        };
    }
}

fn block_numbers(blocks: &Blocks) -> Range<u64> {
    let first = blocks.number_after(BlockNumber(0)).map_or(1, |it| it.0);
    first..blocks.newest_number().unwrap_or_default().next().0
}

/// Has a pass give every number to `read`.
fn each(read: impl Fn(u64) -> Result<u64>) -> impl Fn(&mut Range<u64>) -> Result<u64> {
    move |left| left.next_back().map_or(Ok(0), &read)
}

impl Pass {
    /// A pass that goes on `below` a number, if an earlier one had come that far.
    pub fn resuming_below(below: Option<u64>) -> Self {
        Self { resumes_below: below, ..Self::default() }
    }

    /// Counts a step of its rest.
    pub fn count_rest(&mut self) {
        self.rest = self.rest.saturating_sub(1);
    }

    /// The first pass over a store that has these `numbers`.
    fn first(place: &Place, numbers: Range<u64>, newest_bytes: u64) -> Self {
        let mut owed = place.owed.clone();
        owed.remove(0..numbers.start);
        owed.remove(numbers.end..u64::MAX);
        Self { is_first: true, owed, newest_bytes, resumes_below: place.below, ..Self::default() }
    }

    /// This pass over the archived `slots`, once it must first read the volumes that have
    /// `suspects`, and those of the newest slots before `newest`. It then goes on where it was.
    fn searching(self, slots: Range<u64>, suspects: &Runs, newest: Slot) -> Self {
        let mut place = self.place();
        for run in suspects.iter().chain([&(newest.minus(FIRST_SLOTS).0..u64::MAX)]) {
            let end = run.end.checked_next_multiple_of(VOLUME_SLOTS).unwrap_or(u64::MAX);
            place.owed.insert(run.start / VOLUME_SLOTS * VOLUME_SLOTS..end);
        }
        if slots.is_empty() || place.owed.gaps(&slots).next().is_none() {
            return Self::default();
        }
        Self { is_first: false, has_ended: true, rest: self.rest, ..Self::first(&place, slots, 0) }
    }

    pub fn place(&self) -> Place {
        let mut owed = self.owed.clone();
        self.failed.iter().for_each(|run| _ = owed.insert(run.clone()));
        let reached = self.left.as_ref().and_then(|left| Some(left.last()?.end));
        Place { below: self.resumes_below.or(reached), owed }
    }

    /// Counts `bytes` as read by the pass that has this much `left`. After the newest part it skips
    /// what was read before the start.
    fn count_newest(&mut self, bytes: u64, left: &mut Runs) {
        self.newest_bytes =
            if left.is_empty() { 0 } else { self.newest_bytes.saturating_sub(bytes) };
        if self.newest_bytes == 0
            && let Some(below) = self.resumes_below.take()
            && left.last().is_some_and(|run| run.end > below)
        {
            left.remove(below..u64::MAX);
            // It can no longer show that a segment which has failed is needless.
            self.news.0 = 0;
        }
    }

    /// A segment of the blocks or the log may stay unreadable though all that it held has a second copy. Only
    /// a pass that began after the failure can show that, so this begins one, and reports on the last.
    fn answer_for_segments(&mut self, folder: &'static str, held: Holdings) {
        let failed_reads = &held.files.failed_reads;
        if self.has_ended && self.failed.is_empty() {
            failed_reads.note_full_read(folder, self.news.1);
            if failed_reads.doubts_segment_in(folder) {
                self.rest = 0;
            }
        }
        if self.left.is_none() {
            self.news.0 = failed_reads.news();
        }
    }

    /// Reads about `share` bytes, unless it rests or its turn ends. `read` takes something off the end
    /// of what is left, and says how many bytes that was.
    pub fn step(
        &mut self,
        share: u64,
        turns: &mut dyn Turns,
        everything: impl FnOnce() -> Range<u64>,
        read: impl Fn(&mut Range<u64>) -> Result<u64>,
    ) {
        if self.again.is_empty() && self.retry.step() {
            self.again = self.failed.clone();
        }
        if !self.again.is_empty() {
            let again = std::mem::take(&mut self.again);
            self.again = self.read_some(again, share, turns, &read);
            if self.again.is_empty() {
                self.retry.fail();
            }
        }
        if !self.owed.is_empty() {
            let owed = std::mem::take(&mut self.owed);
            self.owed = self.read_some(owed, share, turns, &read);
        } else if self.rest == 0 {
            let left = self.left.take().unwrap_or_else(|| vec![everything()].into());
            let before = self.ahead;
            let mut left = self.read_some(left, share, turns, &read);
            self.count_newest(self.ahead - before, &mut left);
            self.left = Some(left).filter(|it| !it.is_empty());
            self.steps += 1;
            if self.left.is_none() {
                self.rest = (REST_FACTOR * self.steps).clamp(SHORTEST_REST, LONGEST_REST);
                (self.steps, self.ahead, self.has_ended, self.news.1) = (0, 0, true, self.news.0);
            }
        }
        self.ahead = self.ahead.saturating_sub(share);
        if self.failed.is_empty() {
            self.retry = Retry::default();
            self.is_first &= self.newest_bytes > 0;
        }
    }

    /// Reads from the end of `left`, and returns what is left then.
    fn read_some(
        &mut self,
        mut left: Runs,
        share: u64,
        turns: &mut dyn Turns,
        read: impl Fn(&mut Range<u64>) -> Result<u64>,
    ) -> Runs {
        while self.ahead < share
            && turns.is_open()
            && let Some(run) = left.last().cloned()
        {
            let (mut unread, mut outcome) = (run.clone(), Ok(0));
            turns.take(&mut || outcome = read(&mut unread));
            let taken = unread.end.max(run.start)..run.end;
            left.remove(taken.clone());
            match outcome {
                Ok(bytes) => {
                    self.failed.remove(taken);
                    self.ahead += bytes.max(READ_BYTES);
                }
                // A failed read ends the step, and the next goes on after it: a bad sector must not end
                // the pass.
                Err(error) => {
                    self.failed.insert(taken);
                    self.error = error.to_string();
                    break;
                }
            }
        }
        left
    }
}
