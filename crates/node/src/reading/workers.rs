//! The threads that wait for disks and the archive, or hash, so that the state machine never does.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use parking_lot::Mutex;
use tidelog_core::ValidatorId;
use tidelog_net::Turns;
use tidelog_protocol::retrieval::{Input, Job, Task};
use tidelog_store::Maintenance;
use tokio::sync::mpsc::UnboundedSender;

use super::log_stores::LogStores;

/// One may wait for a sync while two judge.
const KEEPING_THREADS: usize = 3;
/// A peer occupies one at most, so a few laggards that reach into a slow archive stop nobody else.
const SERVING_THREADS: usize = 4;
/// The pause after maintenance found nothing to do.
const IDLE_PAUSE: Duration = Duration::from_millis(100);

/// The queues are bounded by retrieval itself: by its download buffer, and by one task a peer.
pub(super) struct Workers {
    keeping: Pool,
    serving: Pool,
    /// Nothing is sent on it. Closing it stops the maintenance threads.
    _maintenance: Sender<()>,
    /// Last, so that the queues are closed before the threads are waited for.
    _threads: Threads,
}

/// The jobs for some threads, by the peer for which each is done. One answer can cost a thousand
/// times as much as another, so peers take turns by the time that theirs have taken.
type Jobs = Mutex<Turns<Option<ValidatorId>, Job>>;

struct Pool {
    jobs: Arc<Jobs>,
    /// Wakes one thread for each job.
    bell: Sender<()>,
}

impl Workers {
    pub fn start(stores: &LogStores, done: &UnboundedSender<Input>) -> io::Result<Self> {
        let mut threads = Threads(Vec::new());
        let mut pool = |name: &str, size: usize| {
            let (jobs, (bell, rung)) = (Arc::<Jobs>::default(), crossbeam_channel::unbounded());
            for _ in 0..size {
                let (jobs, rung, stores, done) =
                    (jobs.clone(), rung.clone(), stores.clone(), done.clone());
                threads.spawn(name, move || work(&jobs, &rung, &stores, &done))?;
            }
            io::Result::Ok(Pool { jobs, bell })
        };
        let (keeping, serving) =
            (pool("keeping", KEEPING_THREADS)?, pool("serving", SERVING_THREADS)?);
        let (maintenance, ended) = crossbeam_channel::bounded(0);
        for job in [Maintenance::Chunks, Maintenance::Archive] {
            let (stores, ended) = (stores.clone(), ended.clone());
            threads.spawn("maintenance", move || maintain(job, &stores, &ended))?;
        }
        Ok(Self { keeping, serving, _maintenance: maintenance, _threads: threads })
    }

    pub fn give(&self, job: Job) {
        let (pool, peer) = match job.task() {
            Task::Serve(peer, _) => (&self.serving, Some(*peer)),
            Task::LookUp(_) => (&self.serving, None),
            Task::Judge(_)
            | Task::Append(_)
            | Task::Repair(_)
            | Task::Keep(_)
            | Task::Backfill(_) => (&self.keeping, None),
        };
        pool.jobs.lock().push(peer, job);
        // The workers outlive their queue.
        let _ = pool.bell.send(());
    }
}

fn work(jobs: &Jobs, rung: &Receiver<()>, stores: &LogStores, done: &UnboundedSender<Input>) {
    for () in rung {
        let (peer, job) = jobs.lock().pop().expect("the bell rings once for each job");
        let began = Instant::now();
        let outcome = job.run(|task| stores.perform(task));
        // The validator's own jobs are free, and so go ahead of those of any peer that has had some time.
        if peer.is_some() {
            jobs.lock().charge(peer, began.elapsed());
        }
        if done.send(outcome).is_err() {
            break;
        }
    }
}

fn maintain(job: Maintenance, stores: &LogStores, ended: &Receiver<()>) {
    let (mut pause, mut was_failing) = (IDLE_PAUSE, false);
    while ended.recv_timeout(pause) != Err(RecvTimeoutError::Disconnected) {
        let result = stores.store().maintain(job);
        match &result {
            Err(error) if !was_failing => tracing::warn!("old data cannot be moved out: {error}"),
            Ok(_) if was_failing => tracing::info!("old data is being moved out again"),
            _ => {}
        }
        was_failing = result.is_err();
        pause = if matches!(result, Ok(true)) { Duration::ZERO } else { IDLE_PAUSE };
    }
}

/// Waits for its threads when it is dropped.
struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    fn spawn(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.0.push(thread::Builder::new().name(name.into()).spawn(work)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A thread that panicked has said so already.
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}
