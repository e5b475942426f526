//! Adds up the sizes of an archive's packs. It has no catalogue, so that takes a listing of every folder.

use std::{io, sync::Arc};

use super::{
    Archive,
    name::{Section, belongs_in},
};

/// A walk over an archive from old to new, one folder at a time, so that its caller can pace it or give it up.
pub struct Census {
    archive: Arc<dyn Archive>,
    /// The folders that are left, with the next one last.
    folders: Vec<String>,
    bytes: u64,
}

impl Census {
    /// The archive is not contacted yet.
    pub fn new(archive: Arc<dyn Archive>) -> Self {
        let folders = [Section::Spilled, Section::Log].map(|it| it.name().to_owned()).into();
        Self { archive, folders, bytes: 0 }
    }

    /// Lists one folder, and says how many entries it has. After a failure, the next step tries the same one.
    pub fn step(&mut self) -> io::Result<usize> {
        let Some(folder) = self.folders.last().cloned() else { return Ok(0) };
        if folder.matches('/').count() == 2 {
            let sizes = self.archive.sizes(&folder)?;
            self.folders.pop();
            let packs = sizes.iter().filter(|(name, _)| belongs_in(&folder, name));
            self.bytes = packs.fold(self.bytes, |sum, (_, bytes)| sum.saturating_add(*bytes));
            return Ok(sizes.len());
        }
        let names = self.archive.list(&folder)?;
        self.folders.pop();
        let inside = names.iter().rev().filter(|name| belongs_in(&folder, name));
        self.folders.extend(inside.map(|name| format!("{folder}/{name}")));
        Ok(names.len())
    }

    /// The size of all packs, once the walk has ended.
    pub fn bytes(&self) -> Option<u64> {
        self.folders.is_empty().then_some(self.bytes)
    }
}
