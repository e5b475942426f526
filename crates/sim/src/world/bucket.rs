//! A mirror's bucket. It lies on the mirror's disk, so that it shares that disk's faults.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_store::{Archive, FolderArchive, MemoryDisk};

pub struct Bucket(FolderArchive);

impl Bucket {
    pub fn on(disk: Arc<MemoryDisk>) -> Arc<Self> {
        Self(FolderArchive::new(disk)).into()
    }
}

impl Archive for Bucket {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put_if_absent(name, bytes)
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.0.get(name)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.sizes(folder)
    }

    fn is_remote(&self) -> bool {
        true
    }
}
