//! Copying a mirror's slots to its bucket while they are still on the disk (rule U9).
//!
//! So the bucket is only seconds behind the log, whatever the budget. Thinning later leaves out what
//! the bucket gives back. A copy that the bucket loses is put again while the disk has the slot.

use std::{collections::BTreeMap, ops::Range};

use tidelog_core::Slot;

use super::{Archived, FOLDER, LogEntry, WholeLog};
use crate::{
    Result,
    archive::{
        name::{Section, slots_of_folder},
        upload::STEPS_BETWEEN_COPIES,
    },
    format::Draft,
};

/// About the most that one piece of maintenance holds in memory.
const BYTES_AT_ONCE: u64 = 16_000_000;
/// The most segments that it copies, each of which takes a put.
const SEGMENTS_AT_ONCE: usize = 8;

/// The first of some slots, as the archive is to have them.
#[derive(Default)]
struct Portion {
    archived: BTreeMap<Slot, Archived>,
    /// A pack is read back for each segment that has any of its slots, so one begins at each of these.
    segment_starts: Vec<Slot>,
    end: u64,
    /// Whether they are enough for one step.
    is_full: bool,
}

impl WholeLog {
    /// The slot after the last that it has copied ahead, or else zero. It waits for nothing.
    pub(crate) fn copied_end(&self) -> Slot {
        if self.copies_ahead() { self.packs.catalogue.end(Section::Log) } else { Slot(0) }
    }

    /// Copies the next slots that the archive lacks if that is due, and says whether to call again
    /// at once.
    pub(crate) fn copy_ahead(&self) -> Result<bool> {
        let mut steps = self.steps_since_copy.lock();
        *steps += 1;
        if *steps < STEPS_BETWEEN_COPIES {
            return Ok(false);
        }
        *steps = 0;
        let has_more = self.copy_now()?;
        *steps = if has_more { STEPS_BETWEEN_COPIES } else { 0 };
        Ok(has_more)
    }

    /// Copies the first slots that the bucket lacks, and says whether there are more.
    pub(super) fn copy_now(&self) -> Result<bool> {
        if !self.copies_ahead() {
            return Ok(false);
        }
        self.packs.catalogue.reconcile()?;
        let len = self.len().0;
        let newest = self.copied_end().max(self.thinned_below()).0.min(len)..len;
        let mut uncopied = self.uncopied.lock();
        // These get their turn anyway, and an earlier one would leave a gap behind the bucket's end.
        uncopied.remove(newest.start..u64::MAX);
        let doubted = uncopied.first().cloned();
        drop(uncopied);
        let slots = doubted.clone().unwrap_or(newest);
        let Portion { archived, segment_starts, end, is_full } = self.local_slots(slots.clone())?;
        if !archived.is_empty() {
            self.put_tagged(&archived, &segment_starts, |upload| match doubted {
                Some(_) => self.packs.secure(upload),
                None => self.packs.put(upload),
            })?;
        }
        self.uncopied.lock().remove(slots.start..end);
        Ok(is_full || end == slots.end && doubted.is_some())
    }

    /// Copies these `slots` again, as far as the disk has them intact.
    pub(crate) fn copy_again(&self, mut slots: Range<u64>) -> Result<()> {
        while !slots.is_empty() {
            let Portion { archived, segment_starts, end, is_full } =
                self.local_slots(slots.clone())?;
            self.put_tagged(&archived, &segment_starts, |it| self.packs.secure(it))?;
            slots.start = if is_full { end } else { end + 1 };
        }
        Ok(())
    }

    /// The first of `slots`. They end before one that must first be repaired.
    fn local_slots(&self, slots: Range<u64>) -> Result<Portion> {
        let (sizes, mut bytes) = (self.losses.sizes(&self.settings), 0);
        let (mut portion, mut segment) = (Portion::default(), None);
        for slot in slots.clone().map(Slot) {
            portion.end = slot.0;
            if bytes >= BYTES_AT_ONCE {
                return Ok(Portion { is_full: true, ..portion });
            }
            let location = self.local_row(slot)?.map(|row| row.location);
            if location.is_some_and(|it| !self.is_local(&it)) {
                continue;
            }
            if location.is_some_and(|it| segment.replace(it.segment) != Some(it.segment)) {
                if portion.segment_starts.len() == SEGMENTS_AT_ONCE {
                    return Ok(Portion { is_full: true, ..portion });
                }
                portion.segment_starts.push(slot);
            }
            let entry = location.map(|it| it.read::<LogEntry>(&self.files, FOLDER)).transpose()?;
            let Some(entry) = entry.flatten().filter(|it| it.leaf.slot == slot) else {
                return self.read(slot).map(|_| portion);
            };
            bytes += location.map_or(0, |it| u64::from(it.size));
            portion.archived.insert(slot, Archived::of(entry, self.settings.me, true, &sizes));
        }
        Ok(Portion { end: slots.end.max(slots.start), ..portion })
    }

    /// Reads the bucket's copy of `slot` if the disk has that slot too. It says how many bytes that
    /// took, or `None` if the bucket lacks the slot.
    pub(crate) fn read_copy(&self, slot: Slot) -> Result<Option<u64>> {
        let row = if slot < self.copied_end() { self.local_row(slot)? } else { None };
        let Some(row) = row.filter(|it| self.is_local(&it.location)) else { return Ok(Some(0)) };
        let Some(copy) = self.vouched_copy(slot, Some(&row))? else { return Ok(None) };
        let lacks_batch = copy.is_bare() && row.repaired && !self.has_only_leaf(slot)?;
        Ok((!lacks_batch).then(|| Draft::size_of(&copy)))
    }

    /// Reads the copy of the last of the slots that are `left`, has it put again if it is lost, and
    /// says how many bytes that took.
    pub(crate) fn scrub_copy(&self, left: &mut Range<u64>) -> Result<u64> {
        if left.end == u64::MAX {
            self.packs.forget_contents();
        }
        left.end = left.end.min(self.copied_end().min(self.len()).0);
        let Some(slot) = left.next_back().filter(|it| *it >= self.thinned_below().0) else {
            left.end = 0;
            return Ok(0);
        };
        let bytes = self.read_copy(Slot(slot))?;
        if bytes.is_none() {
            self.doubt_copy(slot..slot + 1);
        }
        Ok(bytes.unwrap_or(0))
    }

    /// Has the slots copied again that this `folder` of the archive has lost, and the disk still has.
    pub(crate) fn survey_copies(&self, folder: u64) -> Result<()> {
        let (all, first) = (slots_of_folder(folder), self.thinned_below());
        let all = all.start.max(first.0)..all.end.min(self.copied_end().min(self.len()).0);
        if !all.is_empty() {
            let held = self.packs.strike_missing(Section::Log, folder, first)?;
            held.gaps(&all).for_each(|gap| self.doubt_copy(gap));
        }
        Ok(())
    }
}
