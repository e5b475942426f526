//! A local catalogue of the packs of spilled chunks.
//!
//! Votes promised those chunks, and a validator does not vote for every batch. So only this can tell
//! a pack that the archive has lost from one that it never had. Each folder of the archive has a note
//! here with the names of its packs, and an index says which notes must exist.
//!
//! An old copy of any of these files would be flawless by itself. So each addition makes a new
//! **edition**. The index knows the edition of each note. The chunk store's manifest knows that of the index as of the
//! last eviction, and the list of losses as of the last restored share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::name::{FOLDER_SLOTS, PackName};
use crate::{
    Result,
    disk::Files,
    format::{default_if_absent, note, without_flaws},
    losses::{Loss, Losses},
    mending::Seen,
};

pub(crate) const INDEX: &str = "spilled/index";
/// A restoration raises the edition to this multiple of its block, and so above all editions of an earlier disk.
const EDITIONS_PER_BLOCK: u64 = 1 << 24;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Index {
    /// An earlier program may have deleted the packs that end below this slot.
    released: Slot,
    edition: u64,
    /// The edition of each folder's note.
    folders: BTreeMap<u64, u64>,
    /// Whether the archive may hold packs that should be listed, and are not.
    is_partial: bool,
    /// Whether every pack that was ever put is listed, released or on the list of losses. No
    /// [earlier release](crate::unlisted) can say so.
    #[serde(deserialize_with = "default_if_absent")]
    accounts_for_all: bool,
}

impl Index {
    fn last_folder(&self) -> Option<u64> {
        self.folders.keys().next_back().copied()
    }
}

type Names = BTreeSet<PackName>;

pub(crate) struct Spills {
    files: Files,
    losses: Arc<Losses>,
    /// The lock is held while any of the files is read or written.
    index: Mutex<Index>,
    last_folder: Mutex<Option<u64>>,
}

fn path(folder: u64) -> String {
    format!("spilled/{folder:09}")
}

/// Like [`Spills::set_partial_in_place`], for a store that is not open. It says whether the index can be read.
pub(crate) fn set_partial_before_opening(files: &Files) -> Result<bool> {
    let Some(index) = note::read::<Index>(files, INDEX)? else { return Ok(false) };
    note::overwrite(files, INDEX, &Index { is_partial: true, ..index }).map(|()| true)
}

impl Spills {
    pub fn open(files: &Files, losses: Arc<Losses>) -> Result<Self> {
        let found: Option<Index> = note::read(files, INDEX)?;
        let is_lost = found.is_none() && files.has_damage(INDEX);
        if is_lost {
            losses.add(Loss::Chunks(INDEX.into()));
            losses.save()?;
        }
        let index = found.unwrap_or(Index {
            is_partial: is_lost,
            accounts_for_all: true,
            ..Index::default()
        });
        // Writing it anew mends a bad copy, and leaves nothing that only the page cache remembers.
        note::write(files, INDEX, &index)?;
        let last_folder = index.last_folder().into();
        let spills = Self { files: files.clone(), losses, last_folder, index: index.into() };
        spills.compare_edition(spills.losses.look(|lost| lost.edition))?;
        Ok(spills)
    }

    /// Has the list of losses insist on the present catalogue, since an earlier release restored shares without doing so.
    /// This may raise the edition, so [compare](Self::compare_edition) that first.
    pub fn note_edition(&self) -> Result<()> {
        let (mut index, least) = (self.index.lock(), self.least_edition());
        if index.edition < least && !index.folders.is_empty() {
            self.change(&mut index, |index| index.edition = least)?;
        }
        self.losses.strike(|lost| lost.edition = index.edition);
        self.losses.save()
    }

    fn least_edition(&self) -> u64 {
        self.losses.look(|lost| lost.restoration.0).0.saturating_mul(EDITIONS_PER_BLOCK)
    }

    /// Lists packs, once they are in the archive.
    pub fn add(&self, packs: &[PackName]) -> Result<()> {
        let mut index = self.index.lock();
        for group in packs.chunk_by(|this, next| this.folder() == next.folder()) {
            let folder = group[0].folder();
            let (noted, mut names) = self.load_note(&mut index, folder)?;
            let is_listed = |name: &PackName| names.contains(name) || name.last < index.released;
            // An addition that failed halfway has left a note which the index does not insist on.
            if noted == index.folders.get(&folder).copied() && group.iter().all(is_listed) {
                continue;
            }
            names.extend(group);
            let edition = index.edition.max(self.least_edition()).saturating_add(1);
            note::write(&self.files, &path(folder), &(edition, &names))?;
            self.change(&mut index, |index| {
                index.edition = edition;
                index.folders.insert(folder, edition);
            })?;
        }
        Ok(())
    }

    /// Writes the index anew if its file is damaged or old. A write that failed may have left a newer one.
    pub fn mend_index(&self) -> Result<()> {
        let mut index = self.index.lock();
        let is_current = |found: Index| {
            found.edition >= index.edition
                && found.released >= index.released
                && found.is_partial >= index.is_partial
        };
        let seen =
            Seen::by(|| Ok(note::read_flawless(&self.files, INDEX)?.is_some_and(is_current)))?;
        seen.mend((&self.files, &self.losses), INDEX, || self.change(&mut index, |_| ()))?
    }

    pub fn edition(&self) -> u64 {
        self.index.lock().edition
    }

    /// Lists a loss if the index is older than an `edition` that it is known to have had.
    pub fn compare_edition(&self, edition: u64) -> Result<()> {
        let mut index = self.index.lock();
        if index.edition >= edition {
            return Ok(());
        }
        self.files.report_damage(INDEX);
        self.losses.add(Loss::Chunks(INDEX.into()));
        self.losses.save()?;
        self.change(&mut index, |index| (index.edition, index.is_partial) = (edition, true))
    }

    /// Takes the packs below `released` off the list, since an earlier program may have deleted them.
    pub fn set_released(&self, released: Slot) -> Result<()> {
        self.change(&mut self.index.lock(), |index| index.released = index.released.max(released))
    }

    pub fn is_partial(&self) -> bool {
        self.index.lock().is_partial
    }

    pub fn set_partial(&self, is_partial: bool) -> Result<()> {
        self.change(&mut self.index.lock(), |index| index.is_partial = is_partial)
    }

    /// Stands in for [`Self::add`] on a full disk, and leaves the listing to the scrub.
    pub fn set_partial_in_place(&self) -> Result<()> {
        let mut index = self.index.lock();
        note::overwrite(&self.files, INDEX, &Index { is_partial: true, ..index.clone() })?;
        index.is_partial = true;
        Ok(())
    }

    pub fn accounts_for_all(&self) -> bool {
        self.index.lock().accounts_for_all
    }

    pub fn set_accounts_for_all(&self, it_does: bool) -> Result<()> {
        self.change(&mut self.index.lock(), |index| index.accounts_for_all = it_does)
    }

    /// Packs that end below this slot may have been deleted.
    pub fn released(&self) -> Slot {
        self.index.lock().released
    }

    /// The number of the newest folder that must hold packs. It waits for no disk.
    pub fn last_folder(&self) -> Option<u64> {
        *self.last_folder.lock()
    }

    /// The packs that the archive must hold in `folder`.
    pub fn in_folder(&self, folder: u64) -> Result<Names> {
        self.load(&mut self.index.lock(), folder)
    }

    /// The packs that the archive must hold, and that may have the chunk of `slot`.
    pub fn covering(&self, slot: Slot) -> Result<Vec<PackName>> {
        let names = self.load(&mut self.index.lock(), slot.0 / FOLDER_SLOTS)?;
        Ok(names.into_iter().filter(|name| name.slots().contains(&slot.0)).collect())
    }

    /// Of the packs that the archive must hold, those with the highest last slot below `end`.
    pub fn last_below(&self, end: Slot) -> Result<Vec<PackName>> {
        let mut index = self.index.lock();
        let mut folders = ..=end.0 / FOLDER_SLOTS;
        while let Some((&folder, _)) = index.folders.range(folders).next_back() {
            let mut names = self.load(&mut index, folder)?;
            let last = names.iter().map(|name| name.last).filter(|last| *last < end).max();
            names.retain(|name| Some(name.last) == last);
            match folder.checked_sub(1) {
                Some(before) if names.is_empty() => folders = ..=before,
                _ => return Ok(Vec::from_iter(names)),
            }
        }
        Ok(Vec::new())
    }

    fn load(&self, index: &mut Index, folder: u64) -> Result<Names> {
        Ok(self.load_note(index, folder)?.1)
    }

    /// The edition of the note of `folder`, if it must have one, and its packs. If that note is lost or
    /// old, nothing says any more which chunks were there.
    fn load_note(&self, index: &mut Index, folder: u64) -> Result<(Option<u64>, Names)> {
        let Some(&edition) = index.folders.get(&folder) else { return Ok((None, Names::new())) };
        let path = path(folder);
        let file = self.files.read_whole(&path)?.unwrap_or_default();
        let (found, is_intact) = note::decode::<(u64, Names)>(&path, &file)?;
        let found = found.filter(|(found, _)| *found >= edition);
        if found.is_none() {
            self.losses.add(Loss::Chunks(path.clone()));
            self.losses.save()?;
            self.change(index, |index| index.is_partial = true)?;
        }
        let needs_writing = !is_intact || found.is_none() || without_flaws(&path, &file).is_some();
        let (edition, mut names) = found.unwrap_or((edition, Names::new()));
        if needs_writing {
            self.files.report_damage(&path);
            note::write(&self.files, &path, &(edition, &names))?;
        }
        names.retain(|name| name.last >= index.released);
        Ok((Some(edition), names))
    }

    fn change(&self, index: &mut Index, edit: impl FnOnce(&mut Index)) -> Result<()> {
        let mut changed = index.clone();
        edit(&mut changed);
        note::write(&self.files, INDEX, &changed)?;
        *self.last_folder.lock() = changed.last_folder();
        *index = changed;
        Ok(())
    }
}
