//! Which slots have had their chunks spilled to the archive, and are not yet in the whole log.
//!
//! Votes promised those chunks, and a validator does not vote for every batch. So only this can tell
//! a chunk that the archive has lost from one that it never had. Each folder of the archive has a
//! note here with its slots, and an index says which notes must exist.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::packs::FOLDER_SLOTS;
use crate::{
    Result,
    disk::Files,
    format::{Runs, note},
    losses::{Loss, Losses},
};

pub(crate) const INDEX: &str = "spilled/index";

#[derive(Clone, Default, Serialize, Deserialize)]
struct Index {
    folders: Runs,
    /// The size of the packs.
    bytes: u64,
}

/// What one folder of the archive must hold.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Folder {
    slots: Runs,
    /// The size of each pack, by its last slot.
    packs: BTreeMap<Slot, u64>,
}

impl Folder {
    fn bytes(&self) -> u64 {
        self.packs.values().fold(0, |sum, size| sum.saturating_add(*size))
    }
}

pub(crate) struct Catalogue {
    files: Files,
    losses: Arc<Losses>,
    index: Mutex<Index>,
    /// The note that was used last. The lock is held while any file is read or written.
    recent: Mutex<Option<(u64, Folder)>>,
}

fn path(folder: u64) -> String {
    format!("spilled/{folder:09}")
}

impl Catalogue {
    pub fn open(files: &Files, losses: Arc<Losses>) -> Result<Self> {
        let found: Option<Index> = note::read(files, INDEX)?;
        if found.is_none() && files.has_damage(INDEX) {
            losses.record(Loss::Chunks(INDEX.into()))?;
        }
        let index = found.unwrap_or_default();
        // Writing it anew mends a bad copy, and leaves nothing that only the page cache remembers.
        note::write(files, INDEX, &index)?;
        Ok(Self { files: files.clone(), losses, index: index.into(), recent: Mutex::default() })
    }

    /// Lists `slots`, which rise, once their chunks are in the archive, in `packs` of these sizes.
    pub fn add(&self, slots: &[Slot], packs: &BTreeMap<Slot, u64>) -> Result<()> {
        let mut recent = self.recent.lock();
        for group in slots.chunk_by(|this, next| this.0 / FOLDER_SLOTS == next.0 / FOLDER_SLOTS) {
            let folder = group[0].0 / FOLDER_SLOTS;
            let mut listed = self.load(&mut recent, folder)?.clone();
            let before = listed.bytes();
            group.iter().for_each(|slot| listed.slots.insert(slot.0..slot.next().0));
            listed.packs.extend(packs.range(group[0]..=group[group.len() - 1]));
            note::write(&self.files, &path(folder), &listed)?;
            self.change_index(|index| {
                index.folders.insert(folder..folder + 1);
                index.bytes = index.bytes.saturating_add(listed.bytes()).saturating_sub(before);
            })?;
            *recent = Some((folder, listed));
        }
        Ok(())
    }

    /// Takes the slots below `end` off the list, if that ends a pack or a folder.
    pub fn remove_below(&self, end: Slot) -> Result<()> {
        let mut recent = self.recent.lock();
        let folders = self.index.lock().folders.clone();
        let last = end.0 / FOLDER_SLOTS;
        for folder in folders.iter().cloned().flatten().take_while(|folder| *folder <= last) {
            let mut listed = self.load(&mut recent, folder)?.clone();
            let before = listed.bytes();
            listed.slots.remove(0..end.0);
            listed.packs = listed.packs.split_off(&end);
            let (freed, is_empty) = (before - listed.bytes(), listed.slots.is_empty());
            if is_empty {
                self.change_index(|index| {
                    index.folders.remove(folder..folder + 1);
                    index.bytes = index.bytes.saturating_sub(before);
                })?;
                *recent = None;
                self.files.remove(&path(folder))?;
            } else if freed > 0 {
                note::write(&self.files, &path(folder), &listed)?;
                *recent = Some((folder, listed));
                self.change_index(|index| index.bytes = index.bytes.saturating_sub(freed))?;
            }
        }
        Ok(())
    }

    /// The size of the chunks that the archive must hold.
    pub fn bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    pub fn is_empty(&self) -> bool {
        self.index.lock().folders.is_empty()
    }

    /// The highest slot within `among` whose chunk the archive must hold.
    pub fn last_within(&self, among: Range<u64>) -> Result<Option<Slot>> {
        let mut folders = among.start / FOLDER_SLOTS..among.end.div_ceil(FOLDER_SLOTS);
        loop {
            let last = self.index.lock().folders.last_within(folders.clone());
            let Some(folder) = last.filter(|_| !among.is_empty()) else { return Ok(None) };
            if let Some(slot) =
                self.load(&mut self.recent.lock(), folder)?.slots.last_within(among.clone())
            {
                return Ok(Some(Slot(slot)));
            }
            folders.end = folder;
        }
    }

    /// The slots of `folder`. If its note is lost, nothing says any more which chunks were there.
    fn load<'a>(&self, recent: &'a mut Option<(u64, Folder)>, folder: u64) -> Result<&'a Folder> {
        if let Some(kept) = recent.take().filter(|(kept, _)| *kept == folder) {
            return Ok(&recent.insert(kept).1);
        }
        let (path, mut listed) = (path(folder), Folder::default());
        if self.index.lock().folders.contains(&folder) {
            let file = self.files.read_whole(&path)?.unwrap_or_default();
            let (found, is_intact) = note::decode(&path, &file)?;
            if !is_intact || found.is_none() {
                self.files.report_damage(&path);
                if found.is_none() {
                    self.losses.record(Loss::Chunks(path.clone()))?;
                }
                note::write(&self.files, &path, &found.clone().unwrap_or_default())?;
            }
            listed = found.unwrap_or(listed);
        }
        Ok(&recent.insert((folder, listed)).1)
    }

    fn change_index(&self, edit: impl FnOnce(&mut Index)) -> Result<()> {
        let mut index = self.index.lock().clone();
        edit(&mut index);
        note::write(&self.files, INDEX, &index)?;
        *self.index.lock() = index;
        Ok(())
    }
}
