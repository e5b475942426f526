//! The threads that wait for disks and the archive, or hash, so that the state machine never does.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use tidelog_net::Mesh;
use tidelog_protocol::retrieval::{Input, Job, Task};
use tidelog_store::Maintenance;
use tokio::sync::mpsc::UnboundedSender;

use super::bucket_turns::BucketTurns;
use super::log_stores::LogStores;

/// At a validator, one may wait for a sync while two judge. A mirror has no votes to leave cores to, so it has
/// one for every two cores, up to the second number.
const KEEPING_THREADS: (usize, usize) = (3, 16);
/// They answer peers from the disk. A peer occupies one at most.
const SERVING_THREADS: usize = 4;
/// They take over the requests that wait for the archive, so that those stop nobody else.
const ARCHIVE_THREADS: usize = 4;
/// They look in the stores before retrieval downloads, and so may wait for the archive too.
const LOOKING_THREADS: usize = 2;
/// The pause after maintenance found nothing to do.
const IDLE_PAUSE: Duration = Duration::from_millis(100);

/// The queues are bounded by retrieval itself: by its download buffer, and by one task a peer.
pub(super) struct Workers {
    keeping: Sender<Job>,
    serving: Sender<Job>,
    looking: Sender<Job>,
    /// Nothing is sent on it. Closing it stops the maintenance threads.
    _maintenance: Sender<()>,
    /// Last, so that the queues are closed before the threads are waited for.
    _threads: Threads,
}

impl Workers {
    pub fn start(
        stores: &LogStores,
        mesh: &Mesh,
        done: &UnboundedSender<Input>,
    ) -> io::Result<Self> {
        let mut threads = Threads(Vec::new());
        let mut pool = |name: &str, size: usize, archive: Option<Sender<Job>>| {
            let (queue, jobs) = crossbeam_channel::unbounded();
            for _ in 0..size {
                let (jobs, stores, done) = (jobs.clone(), stores.clone(), done.clone());
                let archive = archive.clone();
                threads.spawn(name, move || work(&jobs, archive.as_ref(), &stores, &done))?;
            }
            io::Result::Ok(queue)
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let spare = if stores.store().me().is_mirror() { cores / 2 } else { 0 };
        let keeping = pool("keeping", spare.clamp(KEEPING_THREADS.0, KEEPING_THREADS.1), None)?;
        let archive = pool("serving-archive", ARCHIVE_THREADS, None)?;
        let serving = pool("serving", SERVING_THREADS, Some(archive))?;
        let looking = pool("looking-up", LOOKING_THREADS, None)?;
        let (maintenance, ended) = crossbeam_channel::bounded(0);
        for job in Maintenance::ALL {
            let (stores, ended) = (stores.clone(), ended.clone());
            let turns = BucketTurns::new(mesh.clone());
            threads.spawn("maintenance", move || maintain(job, &stores, turns, &ended))?;
        }
        Ok(Self { keeping, serving, looking, _maintenance: maintenance, _threads: threads })
    }

    pub fn give(&self, job: Job) {
        let queue = match job.task() {
            Task::Serve(..) => &self.serving,
            Task::LookUp(_) => &self.looking,
            Task::Judge(_)
            | Task::Append(_)
            | Task::Repair(_)
            | Task::KeepShares(_)
            | Task::Backfill(_) => &self.keeping,
        };
        // The workers outlive their queue.
        let _ = queue.send(job);
    }
}

/// Does `jobs`, but passes those that would wait for the archive on to its queue, if it is given one.
fn work(
    jobs: &Receiver<Job>,
    archive: Option<&Sender<Job>>,
    stores: &LogStores,
    done: &UnboundedSender<Input>,
) {
    for job in jobs {
        let is_stopped = match archive {
            Some(archive) if stores.waits_for_archive(job.task()) => archive.send(job).is_err(),
            _ => done.send(job.run(|task| stores.perform(task))).is_err(),
        };
        if is_stopped {
            break;
        }
    }
}

fn maintain(job: Maintenance, stores: &LogStores, mut turns: BucketTurns, ended: &Receiver<()>) {
    let (mut pause, mut was_failing) = (IDLE_PAUSE, false);
    while ended.recv_timeout(pause) != Err(RecvTimeoutError::Disconnected) {
        let result = stores.store().maintain_in_turns(job, &mut turns);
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
