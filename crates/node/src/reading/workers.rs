//! The threads that wait for disks and the archive, or hash, so that the state machine never does.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use tidelog_core::Slot;
use tidelog_net::Mesh;
use tidelog_protocol::retrieval::{Event, Input, Job, Outcome, Storage, Task};
use tidelog_protocol::wire::ABRIDGES_FROM;
use tidelog_protocol::wire::retrieval::Question;
use tidelog_store::Maintenance;
use tokio::sync::mpsc::UnboundedSender;

use super::bucket_turns::BucketTurns;
use super::driver::{Host, who};
use super::log_stores::LogStores;
use super::reader::Shared;
use super::threads::{Threads, keeping_threads};

/// They answer peers from the disk. A peer occupies one at most.
const SERVING_THREADS: usize = 4;
/// They take over the requests that wait for the archive, so that those stop nobody else.
const ARCHIVE_THREADS: usize = 4;
/// They look in the stores before retrieval downloads, and so may wait for the archive too.
const LOOKING_THREADS: usize = 2;

/// The queues are bounded by retrieval itself: by its download buffer, and by one task a peer.
pub(super) struct Workers {
    stores: LogStores,
    shared: Arc<Shared>,
    keeping: Sender<Job>,
    serving: Sender<Job>,
    looking: Sender<Job>,
    /// Last, so that the queues are closed before the threads are waited for.
    _threads: Threads,
}

impl Workers {
    pub fn start(
        stores: &LogStores,
        shared: Arc<Shared>,
        mesh: &Mesh,
        done: &UnboundedSender<Input>,
    ) -> io::Result<Self> {
        let mut threads = Threads::new();
        let mut pool = |name: &str, size: usize, archive: Option<Sender<Job>>| {
            let (queue, jobs) = crossbeam_channel::unbounded();
            for _ in 0..size {
                let (jobs, stores, done) = (jobs.clone(), stores.clone(), done.clone());
                let (archive, mesh) = (archive.clone(), mesh.clone());
                threads
                    .spawn(name, move || work(&jobs, archive.as_ref(), &stores, &mesh, &done))?;
            }
            io::Result::Ok(queue)
        };
        let keeping = pool("keeping", keeping_threads(stores.store().me()), None)?;
        let archive = pool("serving-archive", ARCHIVE_THREADS, None)?;
        let serving = pool("serving", SERVING_THREADS, Some(archive))?;
        let looking = pool("looking-up", LOOKING_THREADS, None)?;
        for job in Maintenance::ALL {
            let (stores, mut turns) = (stores.clone(), BucketTurns::new(mesh.clone()));
            threads.maintain(move || stores.store().maintain_in_turns(job, &mut turns))?;
        }
        if stores.refile_evidence(stores.at_hand()).is_err() {
            let (stores, mut is_done) = (stores.clone(), false);
            threads.maintain(move || {
                is_done = is_done || stores.refile_evidence(stores.store()).is_ok();
                Ok(false)
            })?;
        }
        Ok(Self { stores: stores.clone(), shared, keeping, serving, looking, _threads: threads })
    }
}

impl Host for Workers {
    fn give(&self, job: Job) {
        let queue = match job.task() {
            Task::Serve(..) => &self.serving,
            Task::LookUp(_) | Task::Survey(..) | Task::FindBare(_) => &self.looking,
            Task::Judge(_)
            | Task::Append(_)
            | Task::Repair(_)
            | Task::KeepShares(_)
            | Task::Backfill(_) => &self.keeping,
        };
        // The workers outlive their queue.
        let _ = queue.send(job);
    }

    fn storage(&self) -> &dyn Storage {
        &self.stores
    }

    fn publish(&self, event: Event) {
        self.shared.publish(event);
    }

    fn set_progress(&self, retrieved: Slot, behind_since: Option<Instant>) {
        self.shared.set_progress(retrieved, behind_since);
    }

    fn set_has_shards(&self, has_shards: bool) {
        self.stores.store().log().set_has_shards(has_shards);
    }
}

/// Does `jobs`, but passes those that would wait for the archive on to its queue, if it is given one.
fn work(
    jobs: &Receiver<Job>,
    archive: Option<&Sender<Job>>,
    stores: &LogStores,
    mesh: &Mesh,
    done: &UnboundedSender<Input>,
) {
    let perform = |task| match task {
        Task::Serve(peer, Question::Blocks { first, last }) => {
            let can_complete = mesh.wire_version(who(peer)) >= Some(ABRIDGES_FROM);
            Outcome::Served(peer, stores.blocks(first, last, can_complete))
        }
        task => stores.perform(task),
    };
    for job in jobs {
        let is_stopped = match archive {
            Some(archive) if stores.waits_for_archive(job.task()) => archive.send(job).is_err(),
            _ => done.send(job.run(perform)).is_err(),
        };
        if is_stopped {
            break;
        }
    }
}
