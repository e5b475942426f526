//! The work that the stores need in the background, in bounded pieces.

use std::ops::Range;

use tidelog_core::Slot;

use crate::{
    Error, Gap, Result, Store,
    archive::name::Section,
    turns::{AnyTime, Turns},
};

/// The kinds of maintenance. Each wants a thread of its own, so that waiting for a slow
/// archive does not hold up the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maintenance {
    /// Keeps the chunk store within its budget.
    Chunks,
    /// Reads all stores and the archive, slowly and again and again, to find damage.
    Scrub,
    /// Keeps the whole log within its budget, and a mirror's bucket up to date.
    Archive,
    /// Keeps the blocks and the indexes within their budget, and fetches old blocks and roots for those who
    /// cannot wait for the archive.
    Blocks,
    /// Looks for the shares that are owed, and stores those that retrieval has fetched.
    Shares,
    /// Holds the files that only a start reads against memory, and mends them. It never waits for the archive.
    StartFiles,
    /// Tries again the packs that could not be read. Each try may hang for as long as the archive lets it.
    UnreadablePacks,
    /// Reads what only a mirror keeps in its bucket, slowly and again and again, to find damage.
    Copies,
}

impl Maintenance {
    /// A running validator needs them all.
    pub const ALL: [Self; 8] = [
        Self::Chunks,
        Self::Scrub,
        Self::Archive,
        Self::Shares,
        Self::Blocks,
        Self::StartFiles,
        Self::UnreadablePacks,
        Self::Copies,
    ];
}

impl Store {
    /// Does a bounded piece of one kind of maintenance, and says whether to call again at once
    /// rather than after a pause of some 100 ms. An error loses nothing, and the next call tries
    /// again. Trouble with the archive is no error, but an alarm in [`Self::health`].
    pub fn maintain(&self, kind: Maintenance) -> Result<bool> {
        self.maintain_in_turns(kind, &mut AnyTime)
    }

    /// Like [`Self::maintain`], for a validator whose archive may share a link with its peers.
    pub fn maintain_in_turns(&self, kind: Maintenance, turns: &mut dyn Turns) -> Result<bool> {
        let turns = if self.packs.access.is_remote() { turns } else { &mut AnyTime };
        let unless_archive = Error::unless_of_archive;
        let has_more = match kind {
            Maintenance::StartFiles => {
                self.packs.age_cached();
                self.blocks.note_archived_end();
                self.watch.step(|| self.mend_start_files());
                self.log.note_overdue_copies();
                self.keep_findings(&mut self.bookmark_file.lock()).ok();
                self.find_log_start()?;
                if self.log.doubtful_end() > Slot(0)
                    && let Some(end) = self.ordered_end()?
                {
                    self.log.settle_end_late(end)?;
                }
                false
            }
            Maintenance::UnreadablePacks => self.packs.access.retry_unreadable_packs(),
            Maintenance::Copies => {
                self.scrub_copies(turns);
                false
            }
            Maintenance::Chunks => {
                self.reserve.grow(self.stored_bytes());
                self.note_room();
                if self.settings.me.is_mirror() {
                    // It has no votes to withdraw, and the search that such a loss began finds all else.
                    self.losses.hand_over(u64::MAX);
                }
                unless_archive(self.chunks.evict(
                    &self.blocks,
                    &self.log,
                    &self.packs,
                    &self.reserve,
                ))?
            }
            Maintenance::Blocks => {
                let (blocks, reserve) = (&self.blocks, &self.reserve);
                // One that fails must not keep the others from their turn.
                let outcomes = [
                    blocks.grant_wishes().map(|()| false),
                    self.log.fetch_old_roots().map(|()| false),
                    blocks.move_oldest(reserve),
                    blocks.adopt(),
                    blocks.move_rows(reserve),
                    self.log.move_rows(reserve),
                ];
                outcomes
                    .into_iter()
                    .try_fold(false, |more, it| unless_archive(it).map(|it| it | more))?
            }
            Maintenance::Shares => {
                let put = unless_archive(self.put_fetched_shares());
                unless_archive(self.review_owed_shares())? | put?
            }
            Maintenance::Scrub => {
                self.files.probe();
                unless_archive(self.find_inherited().map(|()| false))?;
                let walked = unless_archive(self.walk_in_turns(turns))?;
                let look_at_start_files = || self.watch.look(|| self.mend_start_files());
                self.scrub.lock().step(self.holdings(), turns, look_at_start_files);
                let failure = self.scrub.lock().failure();
                *self.scrub_failure.lock() = failure;
                self.note_first_pass();
                self.packs.access.probe(self.has_puts_waiting());
                let surveyed = self.survey.step(self.holdings());
                self.keep_bookmark().ok();
                // Nothing rests on what the walk and the survey have changed, so a failure can wait.
                self.packs.catalogue.publish().ok();
                self.packs.catalogue.save().ok();
                walked | surveyed
            }
            Maintenance::Archive => {
                unless_archive(self.find_inherited().map(|()| false))?;
                // A log that has adopted any slot could no longer begin at a later one.
                let mut adopt = || match self.awaits_log_start() {
                    true => Ok(false),
                    false => self.log.adopt(&self.blocks, &self.reserve, turns),
                };
                let moved = unless_archive(self.log.thin(&self.reserve))?
                    | unless_archive(self.log.copy_ahead())?
                    | unless_archive(adopt())?;
                self.packs.catalogue.save().ok();
                moved
            }
        };
        self.losses.save()?;
        Ok(has_more)
    }

    /// Whether anything is put again and again until the archive takes it. A small object's success
    /// must not end the alarm meanwhile.
    fn has_puts_waiting(&self) -> bool {
        let has_gaps = || self.losses.look(|lost| !lost.gaps[Gap::Batch].is_empty());
        self.log.is_crowded()
            || self.chunks.is_crowded()
            || self.blocks.is_crowded()
            || self.log.copies_ahead() && has_gaps()
            || !self.restoring.0.lock().fetched.is_empty()
    }

    fn scrub_copies(&self, turns: &mut dyn Turns) {
        let (packs, held) = (&self.packs, self.holdings());
        if self.log.copies_ahead() && packs.access.is_readable() && packs.catalogue.is_complete() {
            let read = |section, left: &mut Range<u64>| {
                if left.end == u64::MAX {
                    packs.forget_contents();
                }
                // The scrub of the archive has the slots that have left the disk.
                let first = if section == Section::Log { self.log.thinned_below().0 } else { 0 };
                let mut owed = held
                    .owed(section, left.start.max(first)..left.end)
                    .inspect_err(|_| left.end -= 1)?;
                left.end = 0;
                if owed.is_empty() {
                    return Ok(0);
                }
                let bytes = held.check(section, &mut owed);
                left.end = owed.end;
                bytes
            };
            let sections = [Section::Log, Section::Proofs, Section::Handovers];
            self.copy_scrub.lock().step(&self.files, turns, &sections, read);
        }
    }

    /// Holds the catalogue against the archive's root at once, and lets a long walk take turns.
    fn walk_in_turns(&self, turns: &mut dyn Turns) -> Result<bool> {
        let (catalogue, mut outcome) = (&self.packs.catalogue, Ok(false));
        catalogue.reconcile()?;
        if !catalogue.is_complete() && turns.is_open() {
            turns.take(&mut || outcome = catalogue.walk_on());
        }
        outcome
    }
}
