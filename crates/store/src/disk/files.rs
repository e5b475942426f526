//! A disk as the stores use it: errors name their file, and damage is noted.

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Disk, if_present, read_whole, replace};
use crate::{Error, Result};

/// A shared handle on the disk. A missing file reads as an empty one, since both are damage of the
/// same kind to whoever expected content.
#[derive(Clone)]
pub(crate) struct Files {
    disk: Arc<dyn Disk>,
    damaged: Arc<Mutex<BTreeSet<String>>>,
}

const NAMED_DAMAGED_FILES: usize = 100;

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, damaged: Arc::default() }
    }

    /// Notes that a file does not hold what was synced to it.
    pub fn report_damage(&self, path: &str) {
        let mut damaged = self.damaged.lock();
        if damaged.len() < NAMED_DAMAGED_FILES && damaged.insert(path.to_owned()) {
            tracing::warn!(path, "found damage on the disk; what it cost will not be served");
        }
    }

    /// The first files in which damage was met.
    pub fn damaged(&self) -> Vec<String> {
        self.damaged.lock().iter().cloned().collect()
    }

    pub fn read(&self, path: &str, offset: u64, length: usize) -> Result<Bytes> {
        let bytes = named("read", path, if_present(self.disk.read(path, offset, length)))?;
        Ok(bytes.unwrap_or_default().into())
    }

    pub fn read_whole(&self, path: &str) -> Result<Option<Bytes>> {
        Ok(named("read", path, read_whole(&*self.disk, path))?.map(Bytes::from))
    }

    pub fn size(&self, path: &str) -> Result<u64> {
        Ok(named("measure", path, if_present(self.disk.size(path)))?.unwrap_or(0))
    }

    pub fn list(&self, folder: &str) -> Result<Vec<String>> {
        named("list", folder, self.disk.list(folder))
    }

    pub fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        named("write", path, self.disk.write(path, offset, bytes))
    }

    pub fn truncate(&self, path: &str, size: u64) -> Result<()> {
        named("write", path, self.disk.truncate(path, size))
    }

    pub fn replace(&self, path: &str, bytes: &[u8]) -> Result<()> {
        named("write", path, replace(&*self.disk, path, bytes))
    }

    pub fn sync(&self, path: &str) -> Result<()> {
        named("sync", path, self.disk.sync(path))
    }

    pub fn sync_folder(&self, folder: &str) -> Result<()> {
        named("sync", folder, self.disk.sync_folder(folder))
    }

    pub fn remove(&self, path: &str) -> Result<()> {
        named("remove", path, if_present(self.disk.remove(path))).map(drop)
    }
}

fn named<T>(action: &'static str, path: &str, result: io::Result<T>) -> Result<T> {
    result.map_err(|cause| Error::Disk { action, path: path.to_owned(), cause })
}
