//! Threads that end with their owner.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use tidelog_core::Peer;

/// At a validator, one may wait for a sync while two judge. A mirror has no votes to leave cores to, so it has
/// one for every two cores, up to the second number.
const KEEPING_THREADS: (usize, usize) = (3, 16);
/// The pause after maintenance found nothing to do.
const IDLE_PAUSE: Duration = Duration::from_millis(100);

/// How many threads judge and write batches at `me`.
pub(super) fn keeping_threads(me: Peer) -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    (if me.is_mirror() { cores / 2 } else { 0 }).clamp(KEEPING_THREADS.0, KEEPING_THREADS.1)
}

/// Waits for its threads when it is dropped.
pub(super) struct Threads {
    handles: Vec<JoinHandle<()>>,
    /// Nothing is sent on it. Closing it stops maintenance.
    running: Option<Sender<()>>,
    ended: Receiver<()>,
}

impl Threads {
    pub fn new() -> Self {
        let (running, ended) = crossbeam_channel::bounded(0);
        Self { handles: Vec::new(), running: Some(running), ended }
    }

    pub fn spawn(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.handles.push(thread::Builder::new().name(name.into()).spawn(work)?);
        Ok(())
    }

    /// Has a thread repeat `piece`, which says whether there is more to do at once.
    pub fn maintain(
        &mut self,
        mut piece: impl FnMut() -> tidelog_store::Result<bool> + Send + 'static,
    ) -> io::Result<()> {
        let (ended, mut pause, mut was_failing) = (self.ended.clone(), IDLE_PAUSE, false);
        self.spawn("maintenance", move || {
            while ended.recv_timeout(pause) != Err(RecvTimeoutError::Disconnected) {
                let result = piece();
                match &result {
                    Err(error) if !was_failing => {
                        tracing::warn!("old data cannot be moved out: {error}")
                    }
                    Ok(_) if was_failing => tracing::info!("old data is being moved out again"),
                    _ => {}
                }
                was_failing = result.is_err();
                pause = if matches!(result, Ok(true)) { Duration::ZERO } else { IDLE_PAUSE };
            }
        })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.running = None;
        // A thread that panicked has said so already.
        self.handles.drain(..).for_each(|thread| _ = thread.join());
    }
}
