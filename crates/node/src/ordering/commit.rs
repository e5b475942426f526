//! The `commit` thread: makes steps durable in groups, and hands each group on to be released.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use tidelog_protocol::{Step, Write};
use tidelog_store::{Commit, Error, Store};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::cover::{Cover, Covered};
use super::{Outlet, stage};
use crate::status::StatusBoard;
use crate::witnessing::Keeper;

/// The most that may wait for the disk or the witness. Beyond it ordering stops taking input, so
/// that a slow disk slows peers and clients down and does not fill the memory.
const WAITING_BYTES: u32 = 32 << 20;
/// What a step counts for besides its chunks and batches.
const STEP_BYTES: usize = 16 << 10;
/// How often to see whether a full chunk store has made room.
const RETRY: Duration = Duration::from_millis(50);
/// How many times to try before the commit fails. Waiting for ever could deadlock: room may come
/// only when agreement orders older chunks, and agreement's writes queue behind this one. After the
/// failure, the next incarnation of ordering takes no chunks until there is room.
const RETRIES: usize = 40;

/// Some steps, with their share of [`WAITING_BYTES`].
type Waiting = (Vec<Step>, OwnedSemaphorePermit);

/// The ordering thread's end of the commit thread.
pub(super) struct Committer {
    steps: mpsc::UnboundedSender<Waiting>,
    room: Arc<Semaphore>,
    /// The steps that wait for others to share their sync, and until when.
    held: Vec<Step>,
    held_until: Option<Duration>,
    outlet: Outlet,
    cover: Cover,
    threads: [JoinHandle<Result<(), Error>>; 2],
}

/// A commit has failed, and none will follow.
pub(super) struct Failed;

impl Committer {
    pub fn start(
        store: Arc<Store>,
        witness: Option<Arc<Keeper>>,
        outlet: Outlet,
        board: Arc<StatusBoard>,
        covered: watch::Sender<Option<Covered>>,
    ) -> io::Result<Self> {
        let (steps, waiting) = mpsc::unbounded_channel();
        let (cover, covering) =
            Cover::start(store.clone(), witness, outlet.clone(), board.clone(), covered)?;
        let writer = Writer { store, cover: cover.clone(), outlet: outlet.clone(), board, waiting };
        let writing = thread::Builder::new().name("commit".into()).spawn(move || writer.run())?;
        let (room, threads) =
            (Arc::new(Semaphore::new(WAITING_BYTES as usize)), [writing, covering]);
        Ok(Self { steps, room, held: Vec::new(), held_until: None, outlet, cover, threads })
    }

    /// Carries out `step`, or holds it and says by when it must be given the next. This waits only while too much is
    /// waiting for the disk.
    pub async fn carry_out(
        &mut self,
        now: Duration,
        mut step: Step,
    ) -> Result<Option<Duration>, Failed> {
        self.outlet.send(&mut step);
        if !step.is_empty() {
            let due = now + step.allowed_delay();
            self.held_until = Some(self.held_until.map_or(due, |it| it.min(due)));
            self.held.push(step);
        }
        if self.held_until.take_if(|it| *it <= now).is_some() {
            let steps = mem::take(&mut self.held);
            self.hand_over(steps).await?;
        }
        Ok(self.held_until)
    }

    async fn hand_over(&self, steps: Vec<Step>) -> Result<(), Failed> {
        // A failure closes a channel before it gives back any room, so the order of these tests
        // matters.
        let all_covered = self.room.available_permits() == WAITING_BYTES as usize
            && !self.steps.is_closed()
            && !self.cover.has_failed();
        if all_covered && steps.iter().all(|step| step.writes.is_empty()) {
            self.outlet.release(steps);
            return Ok(());
        }
        let room = self.room.clone().acquire_many_owned(weight(&steps)).await;
        self.steps.send((steps, room.map_err(|_| Failed)?)).map_err(|_| Failed)
    }

    pub async fn failed(&self) -> Result<Infallible, Failed> {
        tokio::select! {
            () = self.steps.closed() => {}
            () = self.cover.failed() => {}
        }
        Err(Failed)
    }

    /// Lets the steps that are waiting become durable and covered, or says why they did not.
    pub fn finish(self) -> Result<(), Error> {
        drop((self.steps, self.cover));
        let [written, covered] =
            self.threads.map(|it| it.join().unwrap_or_else(|it| std::panic::resume_unwind(it)));
        written.and(covered)
    }
}

fn weight(steps: &[Step]) -> u32 {
    let bytes = |write: &Write| match write {
        Write::Chunk(_, chunk) => chunk.data.len(),
        Write::OwnBatch(_, bytes) | Write::Record { value: bytes, .. } => bytes.len(),
        Write::Block(_)
        | Write::Forget { .. }
        | Write::Retire { .. }
        | Write::Bind
        | Write::ForgetOwnBatch(_)
        | Write::Sizes(_)
        | Write::TakeOverLosses(_) => 0,
    };
    let writes = steps.iter().flat_map(|step| &step.writes);
    let total = STEP_BYTES * steps.len() + writes.map(bytes).sum::<usize>();
    total.min(WAITING_BYTES as usize) as u32
}

struct Writer {
    store: Arc<Store>,
    cover: Cover,
    outlet: Outlet,
    board: Arc<StatusBoard>,
    waiting: mpsc::UnboundedReceiver<Waiting>,
}

impl Writer {
    fn run(mut self) -> Result<(), Error> {
        let mut group = Vec::new();
        while self.waiting.blocking_recv_many(&mut group, usize::MAX) > 0 {
            let (steps, room): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let mut steps = Vec::from_iter(steps.into_iter().flatten());
            let mut commit = Commit::default();
            let chunks = Vec::from_iter(steps.iter().flat_map(Step::stored_chunks));
            let writes = steps.iter_mut().flat_map(|step| mem::take(&mut step.writes));
            writes.for_each(|write| stage(&mut commit, write));
            commit.stamp = steps.iter().rev().find_map(|it| Some(it.stamp?.counter));
            self.cover.stage(&mut commit);
            if let Err(error) = self.commit(&commit) {
                self.waiting.close();
                return Err(error);
            }
            self.cover.on_durable(steps, room);
            chunks.into_iter().for_each(|header| self.outlet.reading.stored(header));
        }
        Ok(())
    }

    fn commit(&self, commit: &Commit) -> Result<(), Error> {
        if commit.is_empty() {
            return Ok(());
        }
        let _timed = self.board.time_commit();
        let mut outcome = self.store.commit(commit);
        if let Err(full @ Error::ChunksFull { .. }) = &outcome {
            self.board.halt(full);
            for _ in 0..RETRIES {
                thread::sleep(RETRY);
                outcome = self.store.commit(commit);
                if !matches!(outcome, Err(Error::ChunksFull { .. })) || self.waiting.is_closed() {
                    break;
                }
            }
            if outcome.is_ok() {
                self.board.resume();
            }
        }
        outcome
    }
}
