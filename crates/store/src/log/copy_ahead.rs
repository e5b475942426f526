//! Copying a mirror's slots to its bucket while they are still on the disk (rule U9).
//!
//! So the bucket is only seconds behind the log, whatever the budget. Thinning later leaves out what
//! the catalogue lists.

use std::{collections::BTreeMap, ops::Range};

use tidelog_core::Slot;

use super::{Archived, FOLDER, LogEntry, WholeLog};
use crate::{
    Result,
    archive::{
        name::{Section, slots_of_folder},
        upload::STEPS_BETWEEN_COPIES,
    },
};

/// About the most that one piece of maintenance holds in memory.
const BYTES_AT_ONCE: u64 = 16_000_000;

impl WholeLog {
    pub(crate) fn copies_ahead(&self) -> bool {
        self.settings.me.is_mirror() && self.packs.access.is_remote()
    }

    /// The slot after the last that it has copied ahead, or else zero. It waits for nothing.
    pub(crate) fn copied_end(&self) -> Slot {
        if self.copies_ahead() { self.packs.catalogue.end(Section::Log) } else { Slot(0) }
    }

    /// Copies the next slots that the archive lacks if that is due, and says whether to call again
    /// at once.
    pub(crate) fn copy_ahead(&self) -> Result<bool> {
        let mut copying = self.copying.lock();
        copying.steps += 1;
        if !self.copies_ahead() || copying.steps < STEPS_BETWEEN_COPIES {
            return Ok(false);
        }
        copying.steps = 0;
        self.packs.catalogue.reconcile()?;
        let (first, len) = (self.thinned_below().0, self.len().0);
        copying.lost.remove(0..first);
        let newest = self.copied_end().0.max(first)..len;
        let slots = copying.lost.first().cloned().unwrap_or(newest);
        let (archived, end, is_full) = self.local_slots(slots.start..slots.end.min(len))?;
        if !archived.is_empty() {
            self.put_tagged(&archived)?;
        }
        copying.lost.remove(slots.start..end);
        let has_more = is_full || end == slots.end && end < len;
        copying.steps = if has_more { STEPS_BETWEEN_COPIES } else { 0 };
        Ok(has_more)
    }

    /// The first of `slots` as the archive is to have them, where they end, and whether they are
    /// enough for one step. They end before one that must first be repaired.
    fn local_slots(&self, slots: Range<u64>) -> Result<(BTreeMap<Slot, Archived>, u64, bool)> {
        let (sizes, mut bytes, mut found) = (self.losses.sizes(&self.settings), 0, BTreeMap::new());
        for slot in slots.clone().map(Slot) {
            if bytes >= BYTES_AT_ONCE {
                return Ok((found, slot.0, true));
            }
            let location = self.local_row(slot)?.map(|row| row.location);
            if location.is_some_and(|it| !self.is_local(&it)) {
                continue;
            }
            let entry = location.map(|it| it.read::<LogEntry>(&self.files, FOLDER)).transpose()?;
            let Some(entry) = entry.flatten().filter(|it| it.leaf.slot == slot) else {
                return self.read(slot).map(|_| (found, slot.0, false));
            };
            bytes += location.map_or(0, |it| u64::from(it.size));
            found.insert(slot, Archived::of(entry, self.settings.me, true, &sizes));
        }
        Ok((found, slots.end.max(slots.start), false))
    }

    /// Those of a segment's `slots` that were not copied ahead. A repair takes the place of a bad copy.
    pub(super) fn not_copied<'a>(
        &self,
        slots: &'a BTreeMap<Slot, Archived>,
    ) -> Result<BTreeMap<Slot, &'a Archived>> {
        let newest = slots.range(self.thinned_below()..).map(|(slot, _)| slot.0);
        let span = newest.clone().next().unwrap_or(0)..newest.last().map_or(0, |last| last + 1);
        let is_copied = self.copies_ahead() && !span.is_empty();
        let copied = is_copied.then(|| self.packs.exact_slots(Section::Log, &span)).transpose()?;
        let mut left = BTreeMap::new();
        for (slot, archived) in slots {
            let is_listed = copied.as_ref().is_some_and(|it| it.contains(&slot.0));
            if !is_listed || self.local_row(*slot)?.is_none_or(|row| row.repaired) {
                left.insert(*slot, archived);
            }
        }
        Ok(left)
    }

    /// Has the slots copied again that this `folder` of the archive has lost, and the disk still has.
    pub(crate) fn survey_copies(&self, folder: u64) -> Result<()> {
        let (all, first) = (slots_of_folder(folder), self.thinned_below());
        let all = all.start.max(first.0)..all.end.min(self.copied_end().min(self.len()).0);
        if !all.is_empty() {
            let held = self.packs.strike_missing(Section::Log, folder, first)?;
            held.gaps(&all).for_each(|gap| _ = self.copying.lock().lost.insert(gap));
        }
        Ok(())
    }
}
