//! Making an archive count that has outlived the disk, or the whole log (rule S9).
//!
//! The archive holds each thinned slot with its leaf, so the log can grow over those slots without
//! downloading or uploading them. Each is read and verified first. What is missing or fails is left to
//! retrieval, and adopting goes on behind it.

use tidelog_core::Slot;

use super::{Archived, WholeLog};
use crate::{Result, archive::packs::Section, blocks::Blocks, format::Draft};

/// The most slots, and about the most bytes, that one piece of maintenance reads.
const SLOTS_AT_ONCE: u64 = 4096;
const BYTES_AT_ONCE: u64 = 16_000_000;

/// How far the archive is ahead of the log.
#[derive(Clone, Copy, Default)]
pub(super) struct Adoption {
    /// The end of the archive's last pack, once it has been asked.
    end: Option<Slot>,
    /// The archive has nothing of use from the log's end up to this slot.
    next: Slot,
}

impl WholeLog {
    /// The slot at which retrieval should stop, because the archive may give it for nothing. With no
    /// slot on the disk, as after a wipe, that goes until the archive has first answered or failed.
    pub fn download_limit(&self) -> Option<Slot> {
        let is_unasked = self.settings.log_budget.is_some()
            && self.adoption.lock().end.is_none()
            && self.packs.alarm().is_none();
        let len = self.len();
        if is_unasked && len == self.thinned_below() { Some(len) } else { self.adopts_from() }
    }

    /// The next slot that it means to adopt. An archive that has failed is not waited for.
    pub fn adopts_from(&self) -> Option<Slot> {
        let Adoption { end, next } = *self.adoption.lock();
        let next = next.max(self.len());
        (next < end? && self.packs.alarm().is_none()).then_some(next)
    }

    /// Adopts the next slots, if the archive has them. Says whether to call again at once.
    pub(crate) fn adopt(&self, blocks: &Blocks) -> Result<bool> {
        // Without a budget, the operator wants every batch on the disk.
        if self.settings.log_budget.is_none() {
            return Ok(false);
        }
        if self.adoption.lock().end.is_none() {
            let end = self.packs.end(Section::Log)?;
            self.adoption.lock().end = Some(end);
        }
        let Some(first) = self.adopts_from() else { return Ok(false) };
        if first > self.len() {
            return self.skip_useless(first, blocks);
        }
        let found = self.verified_from(first, blocks)?;
        if found.is_empty() {
            return self.skip_useless(first, blocks);
        }
        // The slots on the disk must all come after those in the archive.
        if self.thinned_below() < first {
            return self.thin_oldest().map(|()| true);
        }
        self.write(|appender| appender.adopt(self, &found))?;
        Ok(true)
    }

    /// The slots from `first` on that the archive has and that verify, as far as the blocks are held.
    fn verified_from(&self, first: Slot, blocks: &Blocks) -> Result<Vec<Archived>> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for slot in (first.0..first.0 + SLOTS_AT_ONCE).map(Slot) {
            let Some(Some(archived)) = self.verified(slot, blocks)? else { break };
            bytes += Draft::size_of(&archived);
            found.push(archived);
            if bytes >= BYTES_AT_ONCE {
                break;
            }
        }
        Ok(found)
    }

    /// Leaves to retrieval the slots from `first` up to the next that can be adopted.
    fn skip_useless(&self, first: Slot, blocks: &Blocks) -> Result<bool> {
        let end = self.adoption.lock().end.unwrap_or_default().min(first.plus(SLOTS_AT_ONCE));
        let mut next = first;
        while next < end && matches!(self.verified(next, blocks)?, Some(None)) {
            next = next.next();
        }
        self.adoption.lock().next = next;
        Ok(next > first)
    }

    /// What the archive has of `slot`, if that is sound and is of the batch that was ordered there.
    /// The outer `None` says that the slot's block is not held yet.
    fn verified(&self, slot: Slot, blocks: &Blocks) -> Result<Option<Option<Archived>>> {
        let Some(block) = blocks.containing(slot)? else { return Ok(None) };
        let archived = self.packs.find::<Archived>(Section::Log, slot)?;
        Ok(Some(archived.filter(|archived| {
            archived.leaf().slot == slot
                && block.header(slot) == Some(archived.header())
                && archived.is_sound(&self.settings)
        })))
    }
}
