//! Which slots the archive [owes](crate::owed), and whether it gives them back.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use tidelog_core::Slot;

use super::{Archived, Held, LogEntry, WholeLog, list};
use crate::{Gap, Result, format::Draft};

impl WholeLog {
    /// The slots among `within` that have moved to the archive, or were copied there.
    pub(crate) fn owed(&self, within: Range<u64>) -> Result<Range<u64>> {
        let (first, end) = (self.start().max(Slot(within.start)), Slot(within.end));
        let copied_end = self.copied_end().min(self.len()).min(end);
        Ok(first.0..self.archived_end(first, end)?.max(copied_end).0)
    }

    /// Where the slots of `first..end` begin that are all still on the disk. That is at
    /// [`Self::thinned_below`], unless the manifest was lost.
    fn archived_end(&self, first: Slot, end: Slot) -> Result<Slot> {
        let end = end.min(self.archived_below());
        let mut slot = first.max(self.thinned_below()).min(end);
        while slot < end
            && self.row(slot)?.is_none_or(|row| row.repaired || !self.is_local(&row.location))
        {
            slot = slot.next();
        }
        Ok(slot)
    }

    /// Reads what the archive owes of `slot`, lists what is lacking, and says how many bytes that took.
    pub(crate) fn check(&self, slot: Slot) -> Result<u64> {
        Ok(self.scrub_archived(slot)?.max(self.check_copy(slot)?))
    }

    /// Opens or closes the gap at `slot`, by what the bucket gives an offline reader.
    pub(crate) fn check_copy(&self, slot: Slot) -> Result<u64> {
        if !self.has(slot) || slot >= self.copied_end() {
            return Ok(0);
        }
        let row = self.row(slot)?;
        let copy = self.vouched_copy(slot, row.as_ref())?;
        let is_enough = match &copy {
            Some(Archived::Whole(entry)) if entry.proves_itself() => true,
            None => false,
            Some(_) if self.owes_batches() => false,
            // A shard keeps the batch, unless the mirror has since fetched it itself.
            Some(copy) if copy.is_bare() && row.is_some_and(|it| it.repaired) => {
                self.has_only_leaf(slot)?
            }
            Some(_) => true,
        };
        self.losses.note_reading(Gap::Batch, slot.0..slot.next().0, is_enough);
        Ok(copy.as_ref().map_or(0, Draft::size_of))
    }

    /// Says whether the mirror has shards, which keep the batches of its bare entries (rule U8).
    /// Once the last has left, its own bucket owes every batch.
    pub fn set_has_shards(&self, has_shards: bool) {
        self.lacks_shards.store(!has_shards, Relaxed);
        let mut had_shards = None;
        if self.copies_ahead() {
            self.losses.strike(|lost| had_shards = lost.gaps.has_shards.replace(has_shards));
        }
        if had_shards == Some(true) && !has_shards {
            self.losses.open_gap(Gap::Batch, self.start().0..self.len().0);
        }
    }

    /// Whether the bucket must prove every slot without the help of a shard's.
    pub(super) fn owes_batches(&self) -> bool {
        self.copies_ahead() && self.losses.look(|lost| lost.gaps.has_shards == Some(false))
    }

    /// Opens a gap if `entry`, as the disk or the bucket has it, would stop an offline reader.
    pub(super) fn note_if_unprovable(&self, entry: &LogEntry) {
        if !entry.proves_itself() && self.owes_batches() {
            self.losses.open_gap(Gap::Batch, entry.leaf.slot.0..entry.leaf.slot.next().0);
        }
    }

    /// Has peers asked for what the mirror itself lacks of `slot`. Reading lists a batch as lost.
    /// The chunks of an unclean one may be gone for good, so those are only wished for.
    pub(super) fn ask_peers_for(&self, slot: Slot) -> Result<()> {
        if matches!(self.read(slot)?, Some(Held::Whole(entry)) if entry.lacks_chunks()) {
            list(&mut self.extent.lock().wished, slot);
        }
        Ok(())
    }

    /// Whether the chunks of the unclean batch at `slot` are wished for.
    pub(super) fn is_wished(&self, slot: Slot) -> bool {
        self.extent.lock().wished.contains(&slot.0)
    }
}
