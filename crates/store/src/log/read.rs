//! Reading the whole log: a slot from its segment or else the archive, and proofs from the tree.

use std::{collections::BTreeSet, ops::Range, sync::atomic::Ordering::Relaxed};

use tidelog_core::{Chunk, Digest, Header, Leaf, Recoding, Slot};

use super::{Archived, FOLDER, Held, Judged, LogEntry, Row, WholeLog, list};
use crate::{
    Result,
    archive::name::{PackPath, Section},
    format::Draft,
};

/// No frame of a leaf and a header alone is larger.
const BARE_FRAME_BYTES: u64 = 2048;

const ROOTS_AT_ONCE: usize = 2;

impl WholeLog {
    /// What there is of `slot`, if the log is that long. An old slot is looked up in the archive.
    pub fn read(&self, slot: Slot) -> Result<Option<Held>> {
        if !self.has(slot) {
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

    /// Whether `slot` is known to be damaged, or reading it now shows damage or fails.
    pub fn needs_repair(&self, slot: Slot) -> bool {
        self.is_listed(slot)
            || self.is_wished(slot)
            || matches!(self.read(slot), Ok(Some(Held::Damaged)) | Err(_))
    }

    /// Whether [`Self::read`] would ask the archive for `slot`, which may take any time. This does not.
    pub fn needs_archive(&self, slot: Slot) -> bool {
        let is_local = |row: Row| self.is_local(&row.location);
        self.has(slot) && self.local_row(slot).is_ok_and(|row| !row.is_some_and(is_local))
    }

    fn find(&self, slot: Slot, row: Option<Row>) -> Result<Held> {
        if let Some(location) = row.as_ref().map(|row| row.location).filter(|at| self.is_local(at))
        {
            let entry = location.read::<LogEntry>(&self.files, FOLDER)?;
            if let Some(entry) = entry.filter(|entry| entry.leaf.slot == slot) {
                return Ok(self.held(entry));
            }
            // It is not damaged if another thread has thinned its segment meanwhile.
            if self.is_local(&location) {
                location.report_damage(&self.files, FOLDER);
                return Ok(self.damaged(slot));
            }
        }
        let archived = match (self.vouched_copy(slot, row.as_ref()), &row) {
            (Err(_), Some(row)) => return Ok(Held::Thinned(row.leaf)),
            (found, _) => found?,
        };
        let Some(archived) = archived else { return Ok(self.damaged(slot)) };
        let new_row = Row::archived(&archived);
        if row.is_none() && !self.is_local(&new_row.location) {
            // If the repair cannot be written, the next reader asks the archive again.
            self.rows.local.put(&[(slot.0, new_row)]).ok();
            self.tree.mend_over(slot, self.len()).ok();
        }
        Ok(match archived {
            Archived::Whole(entry) => self.held(entry),
            thinned => Held::Thinned(thinned.leaf()),
        })
    }

    /// A mirror that has no shards any more must get the batch of a bare entry again.
    fn held(&self, entry: LogEntry) -> Held {
        self.note_if_unprovable(&entry);
        match entry.is_bare() {
            false => Held::Whole(entry),
            true if self.lacks_shards.load(Relaxed) => self.damaged(entry.leaf.slot),
            true => Held::Thinned(entry.leaf),
        }
    }

    /// Whether it has only the leaf of `slot`, or only the verdict on an unclean batch. It reads no
    /// large clean batch to tell.
    pub fn has_only_leaf(&self, slot: Slot) -> Result<bool> {
        let is_large = |row: Row| !row.mended && u64::from(row.location.size) > BARE_FRAME_BYTES;
        Ok(!self.row(slot)?.is_some_and(is_large)
            && match self.read(slot)? {
                Some(Held::Whole(entry)) => entry.lacks_chunks(),
                held => matches!(held, Some(Held::Thinned(_))),
            })
    }

    /// The leaf of `slot`, if the log is that long and the leaf is not damaged.
    pub fn leaf(&self, slot: Slot) -> Result<Option<Leaf>> {
        if !self.has(slot) {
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

    /// How `slot` was judged, if the log is that long. If that is lost, the slot is listed for repair.
    pub fn judged(&self, slot: Slot) -> Result<Option<Judged>> {
        if !self.has(slot) {
            return Ok(None);
        }
        let row = match self.row(slot)? {
            None => self.vouched_copy(slot, None)?.as_ref().map(Row::archived),
            row => row,
        };
        if row.is_none() {
            self.damaged(slot);
        }
        Ok(row.map(|row| Judged::of(&row.leaf, row.mended)))
    }

    /// This validator's chunk of the mended batch at `slot`, coded afresh. Thinning keeps it.
    pub fn recoding(&self, slot: Slot) -> Result<Option<Box<Recoding>>> {
        Ok(match self.read(slot)? {
            Some(Held::Whole(entry)) => entry.recoding,
            Some(Held::Thinned(_)) => {
                let archived = self.archived_copy(slot)?;
                archived.and_then(|archived| archived.recoding().cloned()).map(Box::new)
            }
            Some(Held::Damaged) | None => None,
        })
    }

    fn has_prefix(&self, size: Slot) -> bool {
        self.start() == Slot(0) && size <= self.len()
    }

    /// The root of the tree over the first `size` slots, if the log is that long.
    pub fn root(&self, size: Slot) -> Result<Option<Digest>> {
        if self.has_prefix(size) { self.tree.root(size) } else { Ok(None) }
    }

    /// The same, but it never waits for the archive. An old root is fetched for the next call instead.
    pub fn root_at_hand(&self, size: Slot) -> Result<Option<Digest>> {
        if size >= self.indexed_from() {
            return self.root(size);
        }
        Ok(*self.old_roots.lock().get_or_insert(size, || None))
    }

    /// Fetches a few of the old roots that have been asked for, which bounds what peers can make it read.
    pub(crate) fn fetch_old_roots(&self) -> Result<()> {
        let wished = |(size, root): (&Slot, &Option<Digest>)| root.is_none().then_some(*size);
        let sizes = Vec::from_iter(self.old_roots.lock().iter().filter_map(wished));
        for size in sizes.into_iter().take(ROOTS_AT_ONCE) {
            // If this fails, whoever wants it asks again.
            self.old_roots.lock().pop(&size);
            if let Some(root) = self.root(size)? {
                self.old_roots.lock().put(size, Some(root));
            }
        }
        Ok(())
    }

    /// The path of `slot` in the tree over the first `size` slots, if the log is that long.
    pub fn path(&self, slot: Slot, size: Slot) -> Result<Option<Vec<Digest>>> {
        if slot < size && self.has_prefix(size) { self.tree.path(slot, size) } else { Ok(None) }
    }

    /// Reads what the disk has of the last of the slots that are `left`, only to detect damage, and
    /// says how many bytes that took. The archive has a slower pace, and so a pass of its own.
    pub(crate) fn scrub(&self, left: &mut Range<u64>) -> Result<u64> {
        let Some(slot) = left.next_back().map(Slot).filter(|it| self.has(*it)) else {
            return Ok(0);
        };
        let is_indexed = slot >= self.indexed_from();
        let held = match self.local_row(slot)? {
            Some(row) if !self.is_local(&row.location) => None,
            None if !is_indexed => {
                return self.rows.local_end(slot.0).map(|it| left.end = it).and(Ok(0));
            }
            _ => self.read(slot)?,
        };
        if is_indexed {
            self.tree.scrub(slot)?;
        }
        Ok(if let Some(Held::Whole(entry)) = held { entry.bytes.len() as u64 } else { 0 })
    }

    /// Like [`Self::scrub`], for a slot that has moved to the archive.
    pub(crate) fn scrub_archived(&self, slot: Slot) -> Result<u64> {
        if self.has(slot) && slot < self.indexed_from() {
            if self.row(slot)?.is_none() {
                // That writes the row again, or lists the slot as lost.
                self.read(slot)?;
            }
            self.tree.scrub(slot)?;
        }
        let archived = self.archived(slot)?;
        let bytes = archived.as_ref().map_or(0, Draft::size_of);
        if let Some(Archived::Whole(entry)) = archived {
            self.held(entry);
        }
        Ok(bytes)
    }

    /// This validator's chunk of the clean batch at `slot`, if the archive has it.
    pub(crate) fn archived_chunk(&self, header: &Header, slot: Slot) -> Result<Option<Chunk>> {
        // The header vouches for the chunk, so neither a row nor a tag is needed.
        let chunk = self.packs.find_map(Section::Log, slot, |archived: Archived| {
            (archived.header() == header).then(|| {
                archived.into_chunk(self.settings.me, self.losses.sizes(&self.settings).at(slot))
            })?
        })?;
        if chunk.is_none() {
            self.archived(slot)?;
        }
        Ok(chunk)
    }

    /// What the archive has of `slot`, if it was moved there. If that is nothing, the slot is lost.
    fn archived(&self, slot: Slot) -> Result<Option<Archived>> {
        let Some(row) = self.archived_row(slot)? else { return Ok(None) };
        let archived = self.vouched_copy(slot, Some(&row))?;
        if archived.is_none() {
            self.damaged(slot);
        }
        Ok(archived)
    }

    /// A bound on the slots that have moved to the archive. [`Self::thinned_below`] is none, since a
    /// lost manifest takes it back to zero.
    pub(crate) fn archived_below(&self) -> Slot {
        let has_old_rows = self.indexed_from() > self.start();
        let extent = self.extent.lock();
        if extent.first_segment > 0 || has_old_rows { extent.len } else { Slot(0) }
    }

    /// The row of `slot`, if it says that the slot has moved to the archive.
    fn archived_row(&self, slot: Slot) -> Result<Option<Row>> {
        let row = if slot < self.archived_below() { self.row(slot)? } else { None };
        Ok(row.filter(|row| !self.is_local(&row.location)))
    }

    /// Reports damage anywhere in the tree.
    pub(crate) fn verify_tree(&self) -> Result<()> {
        self.tree.verify(self.len())
    }

    /// Whether the log can give back this validator's chunk of `slot`. Never so for an unclean
    /// batch, since no bytes encode to its chunks.
    pub(crate) fn can_encode(&self, slot: Slot) -> Result<bool> {
        let extent = self.extent.lock();
        let is_held = slot < extent.len && !extent.unreadable.contains(&slot.0);
        drop(extent);
        let is_held = is_held && !self.is_listed(slot);
        let is_clean = |row: Row| Judged::of(&row.leaf, row.mended) == Judged::Clean;
        Ok(is_held && self.row(slot)?.is_some_and(is_clean))
    }

    /// The same, but it reads the batch or its chunk to be sure (rule S12). What cannot be read
    /// now does not count, and the cache answers only for the packs that are `fresh`.
    pub(crate) fn gives_back(&self, slot: Slot, fresh: &mut BTreeSet<PackPath>) -> Result<bool> {
        if !self.can_encode(slot)? {
            return Ok(false);
        }
        Ok(match self.needs_archive(slot) {
            true => {
                self.packs.refresh(slot, fresh).is_ok()
                    && matches!(self.archived(slot), Ok(Some(_)))
            }
            false => matches!(self.read(slot), Ok(Some(Held::Whole(_)))),
        })
    }
}
