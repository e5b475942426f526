//! Copying a mirror's slots to its bucket while they are still on the disk (rule U9).
//!
//! So the bucket is only seconds behind the log, whatever the budget. Thinning later leaves out what
//! the bucket gives back. A [gap](crate::gaps) in the bucket is filled from the disk, or else from peers.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use tidelog_core::Slot;

use super::{Archived, FOLDER, LogEntry, WholeLog};
use crate::{
    Gap, Result,
    archive::{
        name::Section,
        upload::{STEPS_BETWEEN_COPIES, STEPS_BETWEEN_LOOKS},
    },
    retry::Retry,
};

/// About the most that one piece of maintenance holds in memory.
const BYTES_AT_ONCE: u64 = 16_000_000;
/// The most segments that it copies, each of which takes a put.
const SEGMENTS_AT_ONCE: usize = 8;
/// The most slots of a gap that it looks at.
const SLOTS_AT_ONCE: u64 = 4096;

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

    /// The slots before `end` that come after all which the bucket has been given.
    fn uncopied_below(&self, end: Slot) -> Range<u64> {
        self.copied_end().max(self.thinned_below()).min(end).0..end.0
    }

    /// Opens a gap behind a bucket that is slow or hangs. Call it at each step of a kind of
    /// maintenance that never waits for the archive.
    pub(crate) fn note_overdue_copies(&self) {
        let (steps, len) = &mut *self.last_look.lock();
        *steps = (*steps + 1) % STEPS_BETWEEN_LOOKS;
        if *steps == 0 {
            self.doubt_copy(self.uncopied_below(std::mem::replace(len, self.len())));
        }
    }

    /// Copies the new slots and fills some gaps if that is due, and says whether to call again at once.
    pub(crate) fn copy_ahead(&self) -> Result<bool> {
        let mut copying = self.copying.lock();
        copying.steps += 1;
        if copying.steps < STEPS_BETWEEN_COPIES || !self.copies_ahead() {
            return Ok(false);
        }
        copying.steps = 0;
        let mut has_more = self.copy_now()?;
        let count = || self.losses.look(|lost| lost.gaps[Gap::Batch].count());
        if self.has_repairs.swap(false, Relaxed) || count() != copying.gaps_left {
            copying.retry = Retry::default();
        }
        if copying.retry.step() {
            // A gap that fails must not keep the later ones from their turn.
            let from = copying.filled_below;
            copying.filled_below = from.saturating_add(SLOTS_AT_ONCE);
            let next = self.fill_gap(from)?;
            (has_more, copying.filled_below) = (has_more || next.is_some(), next.unwrap_or(0));
            if next.is_none() {
                copying.gaps_left = count();
                copying.retry.fail();
            }
        }
        copying.steps = if has_more { STEPS_BETWEEN_COPIES } else { 0 };
        Ok(has_more)
    }

    /// Copies the first slots behind the bucket's end, and says whether there are more.
    pub(super) fn copy_now(&self) -> Result<bool> {
        let copy = || {
            self.packs.catalogue.reconcile()?;
            let portion = self.local_slots(self.uncopied_below(self.len()))?;
            if !portion.archived.is_empty() {
                self.put_tagged(&portion.archived, &portion.segment_starts, |it| {
                    self.packs.put(it)
                })?;
            }
            self.note_copies(&portion);
            Ok(portion.is_full)
        };
        match self.copies_ahead() {
            true => copy().inspect_err(|_| self.doubt_copy(self.uncopied_below(self.len()))),
            false => Ok(false),
        }
    }

    /// Notes that the bucket has been given `portion`, in which some entries may be too little.
    fn note_copies(&self, portion: &Portion) {
        let owes_batches = self.owes_batches();
        for (slot, archived) in &portion.archived {
            match archived.proves_itself() || !owes_batches {
                true => self.losses.close_gap(Gap::Batch, slot.0..slot.next().0),
                false => self.doubt_copy(slot.0..slot.next().0),
            }
        }
    }

    /// Fills the start of the first gap `from` a slot on, or asks peers for what that takes. It says
    /// where to go on, unless there is no such gap.
    pub(crate) fn fill_gap(&self, from: u64) -> Result<Option<u64>> {
        let Some(gap) = self.losses.look(|lost| lost.gaps.first_from(Gap::Batch, from)) else {
            return Ok(None);
        };
        // Later slots get their turn anyway.
        let end = gap.end.min(self.uncopied_below(self.len()).start);
        let slots = gap.start..end.min(gap.start + SLOTS_AT_ONCE);
        if slots.is_empty() {
            return Ok(None);
        }
        let portion = self.local_slots(slots.clone())?;
        self.put_tagged(&portion.archived, &portion.segment_starts, |it| self.packs.secure(it))?;
        self.note_copies(&portion);
        let end = if portion.is_full { portion.end } else { slots.end.min(portion.end + 1) };
        let is_open = |slot: Slot| self.losses.look(|it| it.gaps[Gap::Batch].contains(&slot.0));
        for slot in (slots.start..end).map(Slot).filter(|it| is_open(*it) && !self.is_listed(*it)) {
            self.check_copy(slot)?;
            if is_open(slot) {
                self.ask_peers_for(slot)?;
            }
        }
        Ok(Some(end))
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
}
