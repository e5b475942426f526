//! The two ends of a stream of submissions.
//!
//! A pipeline holds at most `Options::pipeline_bytes`. A transaction counts from when it is sent
//! until its [`Saved`] has been taken, so a slow cluster and a slow consumer both make `send` wait.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Envelope, MAX_TRANSACTION_BYTES};
use tokio::sync::{Semaphore, mpsc};

use crate::driver::Driver;
use crate::routing::Run;
use crate::validators::Validators;
use crate::{Error, Saved};

/// Counted for each transaction beside its bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = size_of::<Bytes>();

pub(crate) fn start(mut validators: Validators) -> (Sender, Saves) {
    validators.leaves_copies = true;
    let (runs, submitted) = mpsc::unbounded_channel();
    let (report, saved) = mpsc::unbounded_channel();
    let capacity = (validators.options.pipeline_bytes as usize).max(4 * MAX_TRANSACTION_BYTES);
    let room = Arc::new(Semaphore::new(capacity));
    let trouble = Arc::new(Mutex::new(None));
    let driver = Driver::new(validators, report, trouble.clone());
    let (dead_end, uploaded_at) = (driver.dead_end.clone(), driver.uploaded_at.clone());
    tokio::spawn(driver.run(submitted));
    (
        Sender { runs, room: room.clone(), next: 0 },
        Saves { saved, room, trouble, dead_end, uploaded_at },
    )
}

fn weight(run: &Run) -> usize {
    run.bytes() + OVERHEAD_BYTES * run.transactions().len()
}

/// Where transactions go in. Drop it when there are no more.
pub struct Sender {
    runs: mpsc::UnboundedSender<Run>,
    room: Arc<Semaphore>,
    next: u64,
}

impl Sender {
    /// Hands over a group of transactions and returns their numbers, which count from 0. It waits
    /// only while the pipeline is full. Each call costs a message, so gather a few milliseconds'
    /// worth. The log may order them in any way.
    ///
    /// If this is cancelled while it waits, a part of the group may have been sent.
    pub async fn send(&mut self, transactions: Vec<Bytes>) -> Result<Range<u64>, Error> {
        let mut lengths = transactions.iter().map(Bytes::len);
        if let Some(length) = lengths.find(|length| !(1..=MAX_TRANSACTION_BYTES).contains(length)) {
            return Err(Error::Size(length));
        }
        if transactions.iter().any(|it| Envelope::is_one(it)) {
            return Err(Error::Envelope);
        }
        let group = Run::new(self.next, transactions);
        let numbers = group.numbers();
        self.next = numbers.end;
        for run in group.messages() {
            let room = self.room.acquire_many(weight(&run) as u32).await;
            room.map_err(|_| Error::Stopped)?.forget();
            self.runs.send(run).map_err(|_| Error::Stopped)?;
        }
        Ok(numbers)
    }
}

/// Where transactions come out, saved. Dropping it stops the pipeline.
pub struct Saves {
    saved: mpsc::UnboundedReceiver<Result<Saved, Error>>,
    room: Arc<Semaphore>,
    trouble: Arc<Mutex<Option<Error>>>,
    dead_end: Arc<OnceLock<Error>>,
    uploaded_at: Arc<Mutex<Option<Instant>>>,
}

impl Saves {
    /// The next saved transactions. Each number comes exactly once, in any order. `None` follows
    /// when the [`Sender`] is gone and all are saved, or after an error, which means that no retry
    /// can help. That is [`Error::Timeout`] if any that have not come may be saved all the same.
    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<Saved, Error>> {
        let next = self.saved.recv().await;
        match &next {
            Some(Ok(saved)) => self.room.add_permits(weight(&saved.run)),
            _ => self.room.close(),
        }
        next
    }

    /// The part of a caller's `wait` that counts towards its timeout: the time since an upload was
    /// last seen to move, if that is less.
    pub fn stalled_for(&self, wait: Duration) -> Duration {
        self.uploaded_at.lock().map_or(wait, |at| wait.min(at.elapsed()))
    }

    /// What has gone wrong since anything was last saved, for telling a user why it takes so long.
    pub fn trouble(&self) -> Option<Error> {
        self.trouble.lock().clone()
    }

    /// The last lie, once every validator that the pipeline may use has told one. It goes on trying them.
    pub fn dead_end(&self) -> Option<Error> {
        self.dead_end.get().cloned()
    }
}

impl Drop for Saves {
    fn drop(&mut self) {
        self.room.close();
    }
}
