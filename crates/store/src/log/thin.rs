//! Keeping the whole log within its budget, by moving its oldest segment to the archive.
//!
//! The whole log's copy of a clean batch is the validator's share of it (rule H10), and a legacy slot
//! rests on its signers (rule H11). So the segment is deleted only once the archive has given back, for each slot, the batch or that
//! chunk. Of a mended batch, it is the chunk of the mended bytes (rule S3).

use std::{collections::BTreeMap, io};

use tidelog_core::Slot;

use super::{Appender, Archived, Closed, Extent, FOLDER, LogEntry, WholeLog, append::Replay};
use crate::{
    Error, Result,
    format::{Draft, Location, Manifest, segment_path},
    losses::Loss,
    reserve::Reserve,
};

fn is_full(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::StorageFull
}

impl WholeLog {
    /// Thinning starts at three quarters of the budget, so that retrieval seldom waits for it.
    pub(crate) fn is_crowded(&self) -> bool {
        let limit = |budget: u64| (budget / 4 * 3).max(Draft::EMPTY);
        self.settings.log_budget.is_some_and(|budget| self.bytes() > limit(budget))
    }

    /// Moves the oldest segment to the archive if the log is crowded, and says whether it did.
    pub(crate) fn thin(&self, reserve: &Reserve) -> Result<bool> {
        if !self.is_crowded() {
            self.thinning.lock().age();
            return Ok(false);
        }
        self.thin_oldest(reserve).map(|()| true)
    }

    pub(super) fn thin_oldest(&self, reserve: &Reserve) -> Result<()> {
        let mut uploaded = self.thinning.lock();
        uploaded.age();
        let segment = self.oldest_closed()?;
        let delete = |thinned_below| {
            self.losses.save()?;
            self.packs.catalogue.save()?;
            self.write(|appender| appender.delete_first(self, segment, thinned_below))
        };
        let thinned_below = match uploaded.get().filter(|(it, _)| *it == segment) {
            Some((_, thinned_below)) => *thinned_below,
            None => {
                let archived = self.as_archived(segment)?;
                let thinned_below = match self.upload(segment, &archived) {
                    // Only an archive in a folder fails like this, and that shares the disk.
                    Err(Error::Archive { cause, .. })
                        if is_full(&cause) && !self.settings.archives_whole() =>
                    {
                        return reserve.without(|| delete(self.upload(segment, &archived)?));
                    }
                    outcome => outcome?,
                };
                uploaded.note((segment, thinned_below));
                thinned_below
            }
        };
        let deleted = match reserve.lend_to(|| delete(thinned_below)) {
            Err(error) if error.is_for_want_of_room() && self.losses.are_durable() => {
                self.delete_in_place(segment, thinned_below)
            }
            deleted => deleted,
        };
        if !deleted.as_ref().is_err_and(Error::is_for_want_of_room) {
            uploaded.forget();
        }
        deleted
    }

    fn as_archived(&self, segment: u32) -> Result<BTreeMap<Slot, Archived>> {
        let sizes = self.losses.sizes(&self.settings);
        let (me, keeps_whole) = (self.settings.me, self.settings.archives_whole());
        Ok(Location::scan::<LogEntry>(&self.files, FOLDER, segment)?
            .map(|(_, entry)| (entry.leaf.slot, Archived::of(entry, me, keeps_whole, &sizes)))
            .collect())
    }

    /// Puts the slots of `segment` in the archive, and returns the first slot of the next.
    fn upload(&self, segment: u32, archived: &BTreeMap<Slot, Archived>) -> Result<Slot> {
        // A copy that fails has raised its alarm, and is tried again.
        let keep_copying = || drop(self.copy_now());
        if archived.last_key_value().is_some_and(|(last, _)| *last >= self.copied_end()) {
            // That takes the next segments along, for one listing and one write of the catalogue.
            keep_copying();
        }
        self.put_tagged(archived, &[], |it| self.packs.secure_in_turns(it, keep_copying))?;
        let thinned_below = self.audit(segment, archived)?;
        if self.files.has_damage(&segment_path(FOLDER, segment)) {
            // It may also have held the repairs of older slots, which the audit does not go back to.
            self.losses.add(Loss::ANY_PACK);
        }
        Ok(thinned_below)
    }

    /// The last resort on a full disk whose reserve is gone or too small.
    fn delete_in_place(&self, segment: u32, thinned_below: Slot) -> Result<()> {
        self.writer.reset(|| {
            let (mut manifest, is_found) = Manifest::<Closed>::read(&self.files, FOLDER)?;
            if is_found && manifest.first == segment && segment < manifest.last {
                manifest.note_thinning(&self.files, thinned_below)?;
                self.extent.lock().first_segment = segment + 1;
                manifest.delete_first_in_place(&self.files, FOLDER)?;
            }
            Appender::recover(self, Replay::Needed)
        })
    }

    /// The oldest segment, which is written no more. After a failed append the writer may need room to
    /// recover, but gets none of the reserve yet: while the archive is down, appends would use that up.
    fn oldest_closed(&self) -> Result<u32> {
        self.write(|appender| appender.close_first(self)).or_else(|error| {
            let Extent { first_segment, last_segment, .. } = *self.extent.lock();
            let is_closed = error.is_for_want_of_room() && first_segment < last_segment;
            is_closed.then_some(first_segment).ok_or(error)
        })
    }

    /// Lists for repair the slots that `segment` should have held and did not, and returns the
    /// first slot of the next one.
    fn audit(&self, segment: u32, archived: &BTreeMap<Slot, Archived>) -> Result<Slot> {
        let (mut slot, len) = (self.thinned_below(), self.len());
        while slot < len {
            match self.row(slot)? {
                Some(row) if row.location.segment > segment && !row.repaired => break,
                Some(row) if row.location.segment != segment || !self.is_local(&row.location) => {}
                _ if archived.contains_key(&slot) => {}
                _ => drop(self.damaged(slot)),
            }
            slot = slot.next();
        }
        Ok(slot)
    }
}
