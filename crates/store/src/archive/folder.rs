//! The default archive: the folder `archive` of a disk.

use std::{io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Archive, ownership::has_packs};
use crate::disk::{Disk, folder_of, if_present, read_whole, replace};

/// An [`Archive`] in a folder. It goes through [`Disk`], so that its objects are synced before the
/// originals are deleted, and so that the simulator can cut its power too.
pub struct FolderArchive {
    disk: Arc<dyn Disk>,
    /// Held throughout a put, since all objects of a folder are written through one draft. It has
    /// the path of a put that failed: that object may be there to read, and yet not outlast a power cut.
    putting: Mutex<Option<String>>,
}

impl FolderArchive {
    /// The archive in the folder `archive` of `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, putting: Mutex::default() }
    }

    /// Whether it holds any chunk or batch.
    pub fn has_packs(&self) -> io::Result<bool> {
        has_packs(self)
    }
}

fn path(name: &str) -> String {
    format!("archive/{name}")
}

impl Archive for FolderArchive {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let mut failed = self.putting.lock();
        if let Some(path) = &*failed {
            if_present(self.disk.sync_folder(folder_of(path)))?;
        }
        replace(&*self.disk, failed.insert(path(name)), &bytes)?;
        *failed = None;
        Ok(())
    }

    /// Nobody can come between the look and the put, since one process holds the disk.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.get(name)?.is_some() { Ok(()) } else { self.put(name, bytes) }
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(read_whole(&*self.disk, &path(name))?.map(Bytes::from))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.list(&path(folder))
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let sized = |name| {
            // A draft may have been renamed since the listing, and a stray may be a broken link.
            let size = self.disk.size(&path(&format!("{folder}/{name}"))).unwrap_or(0);
            (name, size)
        };
        Ok(self.list(folder)?.into_iter().map(sized).collect())
    }
}
