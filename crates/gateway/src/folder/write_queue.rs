//! Changes to the disk that have been asked for, and that any thread can carry out.
//!
//! They reach the disk one at a time, in their order, and none follows one that has failed. So a crash leaves just
//! what it would have left if each had been made at once.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_store::Disk;

use crate::Error;

pub type Change = Box<dyn FnOnce(&dyn Disk, &str) -> io::Result<()> + Send>;

/// Its user bounds it, by waiting for old changes before it asks for more.
pub struct WriteQueue {
    disk: Arc<dyn Disk>,
    asked: Mutex<Asked>,
    /// Locked for as long as changes are being made.
    made: Mutex<Made>,
}

#[derive(Default)]
struct Asked {
    count: u64,
    /// Each with the path of its file.
    waiting: VecDeque<(String, Change)>,
}

#[derive(Default)]
struct Made {
    count: u64,
    failure: Option<(String, io::Error)>,
}

/// All changes that a folder had asked for at some moment.
pub struct Writes {
    queue: Arc<WriteQueue>,
    pub(super) count: u64,
}

impl WriteQueue {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { disk, asked: Mutex::default(), made: Mutex::default() })
    }

    pub fn push(&self, path: &str, change: Change) {
        let mut asked = self.asked.lock();
        asked.waiting.push_back((path.into(), change));
        asked.count += 1;
    }

    /// All so far.
    pub fn writes(self: &Arc<Self>) -> Writes {
        Writes { queue: self.clone(), count: self.asked.lock().count }
    }

    /// Drops the changes that wait. Once this returns, none is under way.
    pub fn abandon(&self) {
        self.asked.lock().waiting.clear();
        drop(self.made.lock());
    }
}

impl Writes {
    /// Makes those that are still to be made, which blocks.
    pub fn finish(self) -> Result<(), Error> {
        let WriteQueue { disk, asked, made } = &*self.queue;
        let mut made = made.lock();
        while made.count < self.count {
            if let Some((path, cause)) = &made.failure {
                let cause = io::Error::new(cause.kind(), cause.to_string());
                return Err(Error::Disk { path: path.clone(), cause });
            }
            let (path, change) = asked.lock().waiting.pop_front().ok_or(Error::Stopped)?;
            match change(&**disk, &path) {
                Ok(()) => made.count += 1,
                Err(cause) => made.failure = Some((path, cause)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidelog_store::MemoryDisk;

    use super::*;

    fn write(queue: &Arc<WriteQueue>, path: &str) -> Writes {
        queue.push(path, Box::new(|disk, path| disk.write(path, 0, b"1")));
        queue.writes()
    }

    #[test]
    fn no_change_follows_one_that_has_failed_or_was_abandoned() {
        let disk = Arc::new(MemoryDisk::new(1));
        let [failing, abandoned] = [(); 2].map(|()| WriteQueue::new(disk.clone()));
        let before = write(&failing, "before");
        failing.push("bad", Box::new(|_, _| Err(io::ErrorKind::StorageFull.into())));
        for _ in 0..2 {
            let outcome = write(&failing, "after").finish();
            assert!(matches!(outcome, Err(Error::Disk { path, .. }) if path == "bad"));
        }
        before.finish().unwrap();

        let late = write(&abandoned, "late");
        abandoned.abandon();
        assert!(late.finish().is_err());
        assert_eq!(
            ["before", "after", "late"].map(|it| disk.size(it).is_ok()),
            [true, false, false]
        );
    }
}
