//! Runs a merge of the index on a thread of its own, since a large one takes long.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{Builder, JoinHandle};

use crate::Error;
use crate::folder::{Merge, Merged};

/// Dropping it stops the merge and waits for that, so that the folder can be opened again.
pub struct MergeThread {
    thread: Option<JoinHandle<Merged>>,
    is_stopped: Arc<AtomicBool>,
}

impl MergeThread {
    pub fn start(merge: Merge) -> Result<Self, Error> {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let stop = is_stopped.clone();
        let thread = Builder::new().name("merge".into()).spawn(move || merge.run(&stop));
        Ok(Self { thread: Some(thread.map_err(Error::Thread)?), is_stopped })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    pub fn join(mut self) -> Option<Merged> {
        self.thread.take()?.join().ok()
    }
}

impl Drop for MergeThread {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}
