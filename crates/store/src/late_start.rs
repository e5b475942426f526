//! A mirror's log that begins at a later block than the first (rule U3).
//!
//! The operator names a slot. Blocks are fetched backwards from the newest until the one with that slot
//! is there, and the whole log then begins with that block's first slot. Earlier blocks are never missed.

use std::ops::Range;

use tidelog_core::{BlockNumber, Slot};

use crate::{Result, Store, format::note};

/// How many blocks are fetched at a time on the way back, and so the most that are fetched in vain.
const BLOCKS_AT_ONCE: u64 = 32;

/// The note with the slot that the operator has named.
pub(crate) const NAMED_SLOT: &str = "first-slot";

impl Store {
    /// Writes down the slot that the operator names, or else takes up the one of an earlier start. That is needed
    /// until its block is found, and again if the list of losses, which has that block, is damaged.
    pub(crate) fn keep_first_slot(&mut self) -> Result<()> {
        let noted = note::read(&self.files, NAMED_SLOT)?.unwrap_or_default();
        let slot = match self.settings.first_slot {
            _ if self.log().start() > Slot(0) => self.log().start(),
            Some(named) if self.log().len() == Slot(0) => named,
            _ => noted,
        };
        if slot != noted || self.files.has_damage(NAMED_SLOT) {
            note::write(&self.files, NAMED_SLOT, &slot)?;
        }
        self.settings.first_slot = Some(slot);
        Ok(())
    }

    fn named_slot(&self) -> Slot {
        self.settings.first_slot.unwrap_or_default()
    }

    /// Whether the whole log has yet to learn where it begins, and must not be appended to.
    pub fn awaits_log_start(&self) -> bool {
        self.settings.me.is_mirror()
            && self.named_slot() > Slot(0)
            && self.log().len() == Slot(0)
            // The log takes up a later start a moment after the list has it.
            && self.losses.look(|lost| matches!(lost.log_start, (BlockNumber(0), _) | (_, Slot(1..))))
    }

    /// The first slot that the whole log has, or will have. It waits for no disk.
    pub fn first_slot(&self) -> Slot {
        if self.awaits_log_start() { self.named_slot() } else { self.log().start() }
    }

    /// The run of blocks that should be fetched from peers next.
    pub fn wanted_blocks(&self) -> Result<Option<Range<BlockNumber>>> {
        if !self.blocks().has_room() {
            return Ok(None);
        }
        if !self.awaits_log_start() {
            return Ok(self.blocks().first_gap());
        }
        // The slot is in the first gap that ends after it, or else in a block that is here or is yet to come.
        for gap in self.blocks().gaps() {
            let after = self.blocks().at_hand(gap.end)?;
            if after.is_some_and(|it| it.block.first_slot > self.named_slot()) {
                return Ok(Some(gap.start.max(gap.end.minus(BLOCKS_AT_ONCE))..gap.end));
            }
        }
        Ok(None)
    }

    /// That run, and all that may be fetched beside it.
    pub fn wanted_runs_of_blocks(&self) -> Result<Vec<Range<BlockNumber>>> {
        match self.wanted_blocks()? {
            Some(_) if !self.awaits_log_start() => Ok(self.blocks().gaps()),
            first => Ok(Vec::from_iter(first)),
        }
    }

    /// Begins the whole log, once the block is there that says where.
    pub(crate) fn find_log_start(&self) -> Result<()> {
        if !self.awaits_log_start() {
            return Ok(());
        }
        let slot = self.named_slot();
        let own = self.blocks().containing(slot)?.map(|it| (it.block.number, it.block.first_slot));
        // The slot after the newest block begins the next one, which an idle log may not have for long.
        let before = self.blocks().newest()?.filter(|it| it.block.end_slot() == slot);
        match own.or(before.map(|it| (it.block.number, slot))) {
            Some((block, start)) => self.log().begin_at(block, start),
            None => Ok(()),
        }
    }
}
