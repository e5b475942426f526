//! Whether the archive has a pack for each slot that was thinned.

use rangemap::RangeSet;
use tidelog_core::Slot;

use super::WholeLog;
use crate::{
    Result,
    archive::name::{FOLDER_SLOTS, Section},
};

impl WholeLog {
    /// Lists as lost the slots that were moved to this `folder` of the archive, and are not there now.
    pub(crate) fn survey(&self, folder: u64) -> Result<()> {
        let first = self.start().0.max(folder * FOLDER_SLOTS);
        let end = self.archived_end(Slot(first), Slot((folder + 1) * FOLDER_SLOTS))?.0;
        if end <= first {
            return Ok(());
        }
        let names = self.packs.list_afresh(Section::Log, folder)?;
        let named: RangeSet<_> =
            names.iter().filter(|it| it.has_no_gaps()).map(|it| it.slots()).collect();
        // The others may be in a pack of repairs, whose name does not say which slots it has.
        for slot in named.gaps(&(first..end)).flatten().map(Slot) {
            if !self.is_listed(slot) {
                self.scrub_archived(slot)?;
            }
        }
        Ok(())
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
