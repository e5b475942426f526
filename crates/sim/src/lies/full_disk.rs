//! A disk that can be told to be full.

use std::io;
use std::sync::Arc;

use tidelog_store::Disk;

use super::Misbehaviour;

pub(super) struct FillableDisk {
    pub disk: Arc<dyn Disk>,
    pub misbehaviour: Misbehaviour,
}

impl Disk for FillableDisk {
    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.misbehaviour.is_disk_full() {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "no space left on device"));
        }
        self.disk.write(path, offset, bytes)
    }

    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read(path, offset, length)
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        self.disk.size(path)
    }

    fn identity(&self, path: &str) -> io::Result<tidelog_store::FileId> {
        self.disk.identity(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.list(folder)
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        self.disk.truncate(path, size)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        self.disk.sync(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.disk.sync_folder(folder)
    }
}
