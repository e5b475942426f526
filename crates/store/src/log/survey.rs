//! Whether the archive has a pack for each slot that was thinned.

use tidelog_core::Slot;

use super::WholeLog;
use crate::{
    Result,
    archive::{
        catalogue::Entry,
        name::{Section, slots_of_folder},
    },
};

impl WholeLog {
    /// Lists as lost the slots that were moved to this `folder` of the archive, and are not there now.
    pub(crate) fn survey(&self, folder: u64) -> Result<()> {
        let all = slots_of_folder(folder);
        let first = self.start().0.max(all.start);
        let end = self.archived_end(Slot(first), Slot(all.end))?.0;
        if end <= first {
            return Ok(());
        }
        let inventory = self.packs.take_inventory(Section::Log, folder)?;
        let (held, missing) = (inventory.held(), inventory.missing);
        for slot in held.gaps(&(first..end)).flatten().map(Slot) {
            if !self.is_listed(slot) {
                self.scrub_archived(slot)?;
            }
        }
        let is_made_up = |entry: &&Entry| !entry.slots.iter().any(|slot| self.is_listed(slot));
        let needless = Vec::from_iter(missing.iter().filter(is_made_up).map(|it| it.path));
        self.packs.catalogue.strike(&needless)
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
}
