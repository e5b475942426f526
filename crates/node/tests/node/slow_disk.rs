//! A real disk whose reads and syncs a test can hold up, or fail.

use std::io;
use std::sync::Arc;

use tidelog_node::Hooks;
use tidelog_store::Disk;

#[derive(PartialEq)]
pub enum Access {
    Read,
    Sync,
}

/// Has a validator call `wait` with the path of each read and sync.
pub fn before_each(wait: impl Fn(Access, &str) + Send + Sync + 'static) -> Hooks {
    unless_refused(move |access, path| {
        wait(access, path);
        Ok(())
    })
}

/// The same, but the read or sync fails if `ask` does.
pub fn unless_refused(
    ask: impl Fn(Access, &str) -> io::Result<()> + Send + Sync + 'static,
) -> Hooks {
    Hooks { disk: Some(Box::new(|disk| Arc::new(SlowDisk(disk, ask)))), ..Hooks::default() }
}

struct SlowDisk<W>(Arc<dyn Disk>, W);

impl<W: Fn(Access, &str) -> io::Result<()> + Send + Sync> Disk for SlowDisk<W> {
    fn sync(&self, path: &str) -> io::Result<()> {
        self.1(Access::Sync, path)?;
        self.0.sync(path)
    }

    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.1(Access::Read, path)?;
        self.0.read(path, offset, length)
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        self.0.size(path)
    }

    fn identity(&self, path: &str) -> io::Result<tidelog_store::FileId> {
        self.0.identity(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(path, offset, bytes)
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        self.0.truncate(path, size)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.0.sync_folder(folder)
    }
}
