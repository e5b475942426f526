//! A view of a disk whose changes stay in memory, so that `fsck` can recover a store just as a
//! validator would, and yet leave the evidence as it found it.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

use super::{Disk, FileId, if_present};

const PAGE: u64 = 4096;

pub(crate) struct ScratchDisk {
    below: Arc<dyn Disk>,
    /// The files that were changed. `None` hides one that was removed.
    changed: Mutex<BTreeMap<String, Option<Shadow>>>,
}

#[derive(Default)]
struct Shadow {
    /// The file below, and how much of it still shows through.
    original: (String, u64),
    size: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

impl Shadow {
    fn page(&self, below: &dyn Disk, number: u64) -> io::Result<Vec<u8>> {
        let (path, showing) = &self.original;
        let mut page = match (self.pages.get(&number), showing.saturating_sub(number * PAGE)) {
            (Some(page), _) => page.clone(),
            (None, 0) => Vec::new(),
            (None, left) => below.read(path, number * PAGE, left.min(PAGE) as usize)?,
        };
        page.resize(PAGE as usize, 0);
        Ok(page)
    }
}

impl ScratchDisk {
    pub fn over(below: Arc<dyn Disk>) -> Self {
        Self { below, changed: Mutex::default() }
    }

    /// Takes the file out of view, to change it.
    fn take(&self, path: &str) -> io::Result<Shadow> {
        if let Some(shadow) = self.changed.lock().insert(path.to_owned(), None) {
            return Ok(shadow.unwrap_or_default());
        }
        let size = if_present(self.below.size(path))?.unwrap_or(0);
        Ok(Shadow { original: (path.to_owned(), size), size, pages: BTreeMap::new() })
    }

    fn place(&self, path: &str, shadow: Shadow) -> io::Result<()> {
        self.changed.lock().insert(path.to_owned(), Some(shadow));
        Ok(())
    }
}

impl Disk for ScratchDisk {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let changed = self.changed.lock();
        let Some(shadow) = changed.get(path) else { return self.below.read(path, offset, length) };
        let shadow = shadow.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let length = shadow.size.saturating_sub(offset).min(length as u64);
        let pages = offset / PAGE..(offset + length).div_ceil(PAGE);
        let pages = pages.map(|number| shadow.page(&*self.below, number));
        let bytes = pages.collect::<io::Result<Vec<_>>>()?.concat();
        Ok(bytes.into_iter().skip((offset % PAGE) as usize).take(length as usize).collect())
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        match self.changed.lock().get(path) {
            None => self.below.size(path),
            Some(shadow) => Ok(shadow.as_ref().ok_or(io::ErrorKind::NotFound)?.size),
        }
    }

    /// All files that were changed are alike, since nothing that is written here is read at a start.
    fn identity(&self, path: &str) -> io::Result<FileId> {
        if self.changed.lock().contains_key(path) {
            return self.size(path).map(|_| FileId { inode: 0, birth: None });
        }
        self.below.identity(path)
    }

    /// Changes do not show in listings, since `fsck` needs none after a change.
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.below.list(folder)
    }

    fn write(&self, path: &str, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        let mut shadow = self.take(path)?;
        while !bytes.is_empty() {
            let (mut page, at) =
                (shadow.page(&*self.below, offset / PAGE)?, (offset % PAGE) as usize);
            let (part, rest) = bytes.split_at(bytes.len().min(page.len() - at));
            page[at..at + part.len()].copy_from_slice(part);
            shadow.pages.insert(offset / PAGE, page);
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
        shadow.size = shadow.size.max(offset);
        self.place(path, shadow)
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        let mut shadow = self.take(path)?;
        (shadow.size, shadow.original.1) = (size, shadow.original.1.min(size));
        shadow.pages.iter_mut().for_each(|(number, page)| {
            page.truncate(size.saturating_sub(number * PAGE) as usize);
        });
        self.place(path, shadow)
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.place(to, self.take(from)?)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.take(path).map(drop)
    }

    fn sync_folder(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
}
