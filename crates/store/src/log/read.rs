//! Reading the whole log: a slot from its segment or else the archive, and proofs from the tree.

use tidelog_core::{Digest, Leaf, Slot};

use super::{Archived, FOLDER, Held, Judged, LogEntry, Row, WholeLog, list};
use crate::{Result, archive::packs::Section, format::Draft};

impl WholeLog {
    /// What there is of `slot`, if the log is that long. An old slot is looked up in the archive.
    pub fn read(&self, slot: Slot) -> Result<Option<Held>> {
        if slot >= self.len() {
            return Ok(None);
        }
        let held = self.find(slot, self.row(slot)?);
        let unreadable = &mut self.extent.lock().unreadable;
        match held {
            Ok(_) => unreadable.remove(slot.0..slot.next().0),
            Err(_) => list(unreadable, slot),
        }
        held.map(Some)
    }

    fn find(&self, slot: Slot, row: Option<Row>) -> Result<Held> {
        if let Some(location) = row.as_ref().map(|row| row.location).filter(|at| self.is_local(at))
        {
            let entry = location.read::<LogEntry>(&self.files, FOLDER)?;
            if let Some(entry) = entry.filter(|entry| entry.leaf.slot == slot) {
                return Ok(Held::Whole(entry));
            }
            // It is not damaged if another thread has thinned its segment meanwhile.
            if self.is_local(&location) {
                location.report_damage(&self.files, FOLDER);
                return Ok(self.damaged(slot));
            }
        }
        let archived = match (self.packs.find::<Archived>(Section::Log, slot), &row) {
            (Err(_), Some(row)) => return Ok(Held::Thinned(row.leaf)),
            (found, _) => found?,
        };
        let Some(archived) = archived else { return Ok(self.damaged(slot)) };
        if row.is_none() {
            // If the repair cannot be written, the next reader asks the archive again.
            self.rows.put(&[(slot.0, Row::archived(&archived))]).ok();
        }
        Ok(match archived {
            Archived::Whole(entry) => Held::Whole(entry),
            thinned => Held::Thinned(thinned.leaf()),
        })
    }

    /// The leaf of `slot`, if the log is that long and the leaf is not damaged.
    pub fn leaf(&self, slot: Slot) -> Result<Option<Leaf>> {
        if slot >= self.len() {
            return Ok(None);
        }
        if let Some(row) = self.row(slot)? {
            return Ok(Some(row.leaf));
        }
        Ok(match self.read(slot)? {
            Some(Held::Whole(LogEntry { leaf, .. }) | Held::Thinned(leaf)) => Some(leaf),
            Some(Held::Damaged) | None => None,
        })
    }

    /// How `slot` was judged, if the log is that long and that is not lost to damage.
    pub fn judged(&self, slot: Slot) -> Result<Option<Judged>> {
        if slot >= self.len() {
            return Ok(None);
        }
        let row = match self.row(slot)? {
            None => self.packs.find(Section::Log, slot)?.as_ref().map(Row::archived),
            row => row,
        };
        if row.is_none() {
            self.damaged(slot);
        }
        Ok(row.map(|row| Judged::of(&row.leaf, row.mended)))
    }

    /// The root of the tree over the first `size` slots, if the log is that long.
    pub fn root(&self, size: Slot) -> Result<Option<Digest>> {
        if size <= self.len() { self.tree.root(size) } else { Ok(None) }
    }

    /// The path of `slot` in the tree over the first `size` slots, if the log is that long.
    pub fn path(&self, slot: Slot, size: Slot) -> Result<Option<Vec<Digest>>> {
        if slot < size && size <= self.len() { self.tree.path(slot, size) } else { Ok(None) }
    }

    /// Reads a slot, its row and its nodes only to detect damage, and says how many bytes that
    /// took. It leaves out the archive, which is read at a slower pace.
    pub(crate) fn scrub(&self, slot: Slot) -> Result<u64> {
        if slot >= self.len() {
            return Ok(0);
        }
        let is_archived = slot < self.thinned_below()
            && self.row(slot)?.is_some_and(|row| !self.is_local(&row.location));
        let held = if is_archived { None } else { self.read(slot)? };
        self.tree.scrub(slot)?;
        Ok(if let Some(Held::Whole(entry)) = held { entry.bytes.len() as u64 } else { 0 })
    }

    /// The same for a slot that has moved to the archive.
    pub(crate) fn scrub_archived(&self, slot: Slot) -> Result<u64> {
        Ok(self.archived(slot)?.as_ref().map_or(0, Draft::size_of))
    }

    /// What the archive has of `slot`. If it has nothing and should, the slot is listed for repair.
    pub(crate) fn archived(&self, slot: Slot) -> Result<Option<Archived>> {
        let archived = self.packs.find(Section::Log, slot)?;
        if archived.is_none() && slot < self.thinned_below() {
            self.read(slot)?;
        }
        Ok(archived)
    }

    /// Reports damage anywhere in the tree.
    pub(crate) fn verify_tree(&self) -> Result<()> {
        self.tree.verify(self.len())
    }

    /// Whether the log can give this validator's [share](crate::Share) of `slot`.
    pub(crate) fn keeps(&self, slot: Slot) -> Result<bool> {
        let is_unreadable = self.extent.lock().unreadable.contains(&slot.0);
        let is_held = slot < self.len() && !is_unreadable && !self.is_lost(slot);
        Ok(is_held && self.row(slot)?.is_some())
    }
}
