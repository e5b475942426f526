//! Notices a disk that does not answer, as a stalled network volume does.
//!
//! Such a disk returns no error, and the thread that has called it can say nothing. So each call is noted
//! while it lasts, and other threads look at the oldest. A disk that is not being used is not probed.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_store::{Disk, FileId};

/// A disk hangs once a call has lasted this long. That is before a request that waits for it times out.
const HANGS_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A call to the disk has not returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its disk hangs, and has left a call unanswered for {} s", .0.as_secs())]
pub struct DiskHangs(Duration);

/// The calls to one disk that are under way. Clones share them.
#[derive(Clone)]
pub struct DiskWatch(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    /// When each began, by its number, and so oldest first.
    began: BTreeMap<u64, Instant>,
    count: u64,
}

impl DiskWatch {
    /// A watch that logs when its disk begins to hang, and when that ends. It has a thread for that, since
    /// any other may be the one that hangs.
    pub fn start() -> Self {
        let calls = Arc::default();
        let watched = Arc::downgrade(&calls);
        std::thread::spawn(move || log_changes(&watched));
        Self(calls)
    }

    /// The same disk, with every call watched.
    pub fn wrap(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(WatchedDisk { disk, watch: self.clone() })
    }

    /// Watches one `call` that uses the disk in some other way.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let calls = &mut *self.0.lock();
            calls.count += 1;
            calls.began.insert(calls.count, Instant::now());
            calls.count
        };
        let outcome = call();
        self.0.lock().began.remove(&number);
        outcome
    }

    /// How long the oldest call that is under way has lasted.
    pub fn longest_wait(&self) -> Duration {
        self.0.lock().began.values().next().map(Instant::elapsed).unwrap_or_default()
    }

    /// Fails while the disk hangs. This never waits for it.
    pub fn check(&self) -> Result<(), DiskHangs> {
        let wait = self.longest_wait();
        if wait < HANGS_AFTER { Ok(()) } else { Err(DiskHangs(wait)) }
    }
}

fn log_changes(calls: &Weak<Mutex<Calls>>) {
    let mut bad_looks = 0_u32;
    while let Some(verdict) = calls.upgrade().map(|calls| DiskWatch(calls).check()) {
        // At one look alone, it may be the whole process that has been paused.
        match (verdict, bad_looks) {
            (Err(hang), 1) => {
                tracing::error!("{hang}; see to the volume, since a restart will not help")
            }
            (Ok(()), 2..) => tracing::warn!("its disk answers again"),
            _ => {}
        }
        bad_looks = if verdict.is_ok() { 0 } else { bad_looks.saturating_add(1) };
        std::thread::sleep(LOOK_EVERY);
    }
}

struct WatchedDisk {
    disk: Arc<dyn Disk>,
    watch: DiskWatch,
}

/// A method that is left out here would get its default, and never reach the disk.
#[deny(clippy::missing_trait_methods)]
impl Disk for WatchedDisk {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.watch.during(|| self.disk.read(path, offset, length))
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        self.watch.during(|| self.disk.size(path))
    }

    fn identity(&self, path: &str) -> io::Result<FileId> {
        self.watch.during(|| self.disk.identity(path))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.watch.during(|| self.disk.list(folder))
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.watch.during(|| self.disk.write(path, offset, bytes))
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        self.watch.during(|| self.disk.truncate(path, size))
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.sync(path))
    }

    fn sync_together(&self, paths: &[&str]) -> io::Result<()> {
        self.watch.during(|| self.disk.sync_together(paths))
    }

    fn drop_cache(&self, path: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.drop_cache(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.rename(from, to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.remove(path))
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.watch.during(|| self.disk.sync_folder(folder))
    }

    fn reserve(&self, bytes: u64) -> io::Result<()> {
        self.watch.during(|| self.disk.reserve(bytes))
    }

    fn free_reserve(&self) -> io::Result<u64> {
        self.watch.during(|| self.disk.free_reserve())
    }

    fn room(&self) -> io::Result<u64> {
        self.watch.during(|| self.disk.room())
    }
}
