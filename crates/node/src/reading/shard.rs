//! The threads of a shard, which has no blocks, no follower and no whole log (rule U8).

use std::io;
use std::sync::Arc;

use crossbeam_channel::Sender;
use tidelog_core::{Epoch, NodeId, Peer, Slot};
use tidelog_net::{Inbox, Mesh};
use tidelog_protocol::Retriever;
use tidelog_protocol::retrieval::{Event, Job, Storage, Task};
use tidelog_store::ShardStore;
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use super::bucket_turns::BucketTurns;
use super::driver::{Driver, Host, Running};
use super::relay;
use super::shard_stores::ShardStores;
use super::threads::{Threads, keeping_threads};

/// They list slots for the coordinator, and so may wait for the archive.
const SURVEYING_THREADS: usize = 2;
/// They code the chunks that validators have lost, and may wait for the archive too.
const SERVING_THREADS: usize = 2;

/// A running shard. Dropping this stops it, and waits until it has let go of its store.
pub(crate) struct Shard {
    pub stores: Arc<ShardStores>,
    epoch: watch::Sender<Option<Epoch>>,
    _answering: AbortOnDropHandle<()>,
    _driver: Running,
}

impl Shard {
    /// Starts shard `me` in `epoch`. It answers its coordinator's readers on the current runtime.
    pub fn start(
        (me, epoch): (NodeId, Epoch),
        store: ShardStore,
        mesh: Mesh,
        [inbox, relayed]: [Inbox; 2],
    ) -> io::Result<Self> {
        let stores = Arc::new(ShardStores::new(store, Peer::Mirror(me)));
        let ((done, outcomes), mut threads) = (mpsc::unbounded_channel(), Threads::new());
        let mut pool = |name, size| {
            let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
            for _ in 0..size {
                let (jobs, stores, done) = (jobs.clone(), stores.clone(), done.clone());
                let work = move |job: Job| done.send(job.run(|task| stores.perform(task))).ok();
                threads.spawn(name, move || _ = jobs.iter().try_for_each(work))?;
            }
            io::Result::Ok(queue)
        };
        let keeping = pool("keeping", keeping_threads(Peer::Mirror(me)))?;
        let surveying = pool("surveying", SURVEYING_THREADS)?;
        let serving = pool("serving", SERVING_THREADS)?;
        let maintained = stores.clone();
        threads.maintain(move || maintained.store.maintain())?;
        let watched = stores.clone();
        threads.maintain(move || watched.store.note_overdue_copies().map(|()| false))?;
        let surveyed = stores.clone();
        threads.maintain(move || surveyed.store.survey())?;
        let (scrubbed, mut turns) = (stores.clone(), BucketTurns::new(mesh.clone()));
        threads.maintain(move || {
            scrubbed.store.scrub(&mut turns);
            Ok(false)
        })?;

        let (entered, epochs) = watch::channel(None);
        let driver = Driver {
            retriever: Box::new(Retriever::at_mirror(epoch.verifier.clone(), me, Slot(0))),
            me: Some(me),
            mesh: mesh.clone(),
            seats: epoch.verifier.thresholds().n,
            inbox,
            blocks: watch::channel(None).1,
            epochs,
            requests: mpsc::channel(1).1,
            outcomes,
            host: Box::new(Workers {
                stores: stores.clone(),
                keeping,
                surveying,
                serving,
                _threads: threads,
            }),
        };
        let answering = tokio::spawn(relay::answer(stores.clone(), mesh, relayed));
        let _answering = AbortOnDropHandle::new(answering);
        let shard = Self { stores, epoch: entered, _answering, _driver: driver.spawn()? };
        shard.enter(epoch);
        Ok(shard)
    }

    /// From now on it takes the batches of `epoch` too.
    pub fn enter(&self, epoch: Epoch) {
        self.stores.enter(&epoch);
        self.epoch.send_replace(Some(epoch));
    }
}

struct Workers {
    stores: Arc<ShardStores>,
    keeping: Sender<Job>,
    surveying: Sender<Job>,
    serving: Sender<Job>,
    /// Last, so that the queues are closed before the threads are waited for.
    _threads: Threads,
}

impl Host for Workers {
    fn storage(&self) -> &dyn Storage {
        &*self.stores
    }

    fn give(&self, job: Job) {
        let queue = match job.task() {
            Task::Survey(..) => &self.surveying,
            Task::Serve(..) => &self.serving,
            _ => &self.keeping,
        };
        // The workers outlive their queue.
        _ = queue.send(job);
    }

    fn publish(&self, event: Event) {
        self.stores.note(&event);
    }
}
