//! A local list of the packs of spilled chunks that are not yet released.
//!
//! Votes promised those chunks, and nothing else on the disk says that they exist. Only `fsck`
//! reads the list, to tell that one of the packs has gone.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use crate::{Result, disk::Files, format::note};

pub(crate) const PATH: &str = "spilled/packs";
/// About 16 GB of chunks. The list is written whole, so packs beyond these are left out of it.
const LISTED_PACKS: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
struct List {
    /// Packs that end below this slot may have been deleted.
    released: Slot,
    /// The last slot and the name of each pack.
    packs: BTreeSet<(Slot, String)>,
}

pub(super) struct Spills {
    files: Files,
    list: Mutex<List>,
}

impl Spills {
    pub fn open(files: &Files) -> Result<Self> {
        let found: Option<List> = note::read(files, PATH)?;
        let needs_writing = found.is_none() || files.has_damage(PATH);
        let list = found.unwrap_or_default();
        if needs_writing {
            note::write(files, PATH, &list)?;
        }
        Ok(Self { files: files.clone(), list: Mutex::new(list) })
    }

    /// Lists a pack, once it is in the archive.
    pub fn add(&self, last: Slot, name: String) -> Result<()> {
        self.change(|list| {
            if list.packs.len() < LISTED_PACKS {
                list.packs.insert((last, name));
            }
        })
    }

    /// Takes the packs below `released` off the list, before any of them is deleted.
    pub fn release(&self, released: Slot) -> Result<()> {
        self.change(|list| list.released = list.released.max(released))
    }

    pub fn has_any_below(&self, slot: Slot) -> bool {
        self.list.lock().packs.first().is_some_and(|(last, _)| *last < slot)
    }

    /// The packs that the archive must hold.
    pub fn names(&self) -> BTreeSet<String> {
        self.list.lock().packs.iter().map(|(_, name)| name.clone()).collect()
    }

    fn change(&self, edit: impl FnOnce(&mut List)) -> Result<()> {
        let mut list = self.list.lock();
        let mut changed = list.clone();
        edit(&mut changed);
        changed.packs.retain(|(last, _)| *last >= changed.released);
        note::write(&self.files, PATH, &changed)?;
        *list = changed;
        Ok(())
    }
}
