//! The task, and the handle through which sessions reach it.

use super::barriers::{Barrier, Barriers};
use super::notice::Mailbox;
use super::retry_cache::{self, Doubted, Id, RetryCache};
use super::tracker::{ACKS_OVERDUE, Group, Tracker};
use super::window::WINDOW_EVERY;
use crate::port::metrics::{Metrics, StatusSource};
use crate::port::receipts::Receipts;
use crate::port::rejection::Rejection;
use crate::port::storage::off_runtime;
use bytes::Bytes;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidelog_api::Window;
use tidelog_core::{Batch, Digest, Slot};
use tidelog_protocol::wire::SharedBarrier;
use tidelog_protocol::{Event, Input, Refusal, Ticket};
use tidelog_store::Store;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;

/// Requests that may wait for the task. Beyond that, sessions stop reading from their clients.
const INBOX: usize = 64;
/// How long the retry cache may take to load before that is reported.
const LOAD_PATIENCE: Duration = Duration::from_secs(5);
/// These have none of the words by which a status says that the validator is restoring, since the cue does not depend on it.
const HELD_UP: &str =
    "all submissions wait until it has its recent batches, from own/ or from peers";
const RETRIES_HELD_UP: &str =
    "retries of a batch that is damaged in own/ wait until it has that from peers";

enum Request {
    Submit(Group),
    Barrier(Digest, oneshot::Sender<Result<Barrier, Rejection>>),
    Order(Batch, Digest, oneshot::Sender<Slot>),
    /// The batches that the retry cache has lacked, by their roots.
    Fill(Vec<(Digest, Batch)>),
}

/// A handle on the task.
pub struct Submissions {
    requests: mpsc::Sender<Request>,
    windows: watch::Receiver<Window>,
    started: Instant,
    doubted: watch::Receiver<Doubted>,
}

impl Submissions {
    /// Starts the task, which works until `events` closes.
    pub fn start(
        inputs: mpsc::Sender<Input>,
        events: mpsc::UnboundedReceiver<Event>,
        store: Arc<Store>,
        receipts: Arc<Receipts>,
        metrics: Arc<Metrics>,
        status: StatusSource,
    ) -> Self {
        let (submissions, requests) = mpsc::channel(INBOX);
        let (window, windows) = watch::channel(Window::default());
        let (doubt, doubted) = watch::channel(Doubted::All);
        let handle =
            Self { requests: submissions.clone(), windows, started: Instant::now(), doubted };
        tokio::spawn(async move {
            let stored = store.clone();
            let load = move || {
                let (cache, lacking) = RetryCache::load(&stored);
                doubt.send_replace(Doubted::of(&stored, &lacking));
                (cache, lacking, stored, doubt)
            };
            let (cache, lacking, stored, doubt) = off_runtime(load).await.ok()?;
            let log = receipts.log().clone();
            tokio::spawn(async move {
                let batches =
                    retry_cache::fetch(&stored, &log, lacking, || submissions.is_closed()).await?;
                // What has waited is queued behind these.
                submissions.send(Request::Fill(batches)).await.ok()?;
                doubt.send(Doubted::None).ok()
            });
            let (tracker, barriers) = (Tracker::new(cache, metrics), Barriers::default());
            let batches = HashMap::new();
            let task = Task {
                tracker,
                barriers,
                batches,
                receipts,
                store,
                inputs,
                status,
                window,
                tickets: 0,
            };
            task.run(requests, events).await
        });
        handle
    }

    /// Why some submissions are not taken up, once that has lasted for some seconds.
    pub fn why_held_up(&self) -> Option<&'static str> {
        match *self.doubted.borrow() {
            _ if self.started.elapsed() < LOAD_PATIENCE => None,
            Doubted::All => Some(HELD_UP),
            Doubted::Some(_) => Some(RETRIES_HELD_UP),
            Doubted::None => None,
        }
    }

    /// The same, if none is.
    pub fn why_all_are_held_up(&self) -> Option<&'static str> {
        self.why_held_up().filter(|why| *why == HELD_UP)
    }

    /// Yields the present window at once, and then each new one.
    pub fn windows(&self) -> watch::Receiver<Window> {
        let mut windows = self.windows.clone();
        windows.mark_changed();
        windows
    }

    /// Hands in transactions of legal sizes, with one permit of `room` for each.
    pub async fn submit(
        &self,
        mailbox: &Mailbox,
        first: u64,
        transactions: Vec<Bytes>,
        room: OwnedSemaphorePermit,
    ) -> Result<(), Rejection> {
        let is_clear = |doubted: &Doubted| !transactions.iter().any(|it| doubted.has(it));
        self.doubted.clone().wait_for(is_clear).await.map(drop).map_err(|_| Rejection::away())?;
        // Hashed here, so that sessions share the work.
        let transactions = transactions.into_iter().map(|bytes| (Id::of(&bytes), bytes)).collect();
        let group = Group { mailbox: mailbox.clone(), first, transactions, room };
        self.requests.send(Request::Submit(group)).await.map_err(|_| Rejection::away())
    }

    /// Waits until a batch that is made after this call, from `challenge`, has been ordered.
    pub async fn barrier(&self, challenge: &[u8]) -> Result<Barrier, Rejection> {
        let (reply, barrier) = oneshot::channel();
        let request = Request::Barrier(tidelog_core::merkle::leaf(challenge), reply);
        self.requests.send(request).await.map_err(|_| Rejection::away())?;
        barrier.await.map_err(|_| Rejection::away())?
    }

    /// Waits until `batch` has been ordered as it is, in a header with this `nonce`. The retry cache plays no part.
    pub async fn order(&self, batch: Batch, nonce: Digest) -> Option<Slot> {
        let (reply, slot) = oneshot::channel();
        self.requests.send(Request::Order(batch, nonce, reply)).await.ok()?;
        slot.await.ok()
    }

    /// Completes when the task has stopped.
    pub async fn closed(&self) {
        self.requests.closed().await;
    }

    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }
}

struct Task {
    tracker: Tracker,
    barriers: Barriers,
    /// Who waits for the slot of a whole batch. Each leaver has at most one here.
    batches: HashMap<Ticket, oneshot::Sender<Slot>>,
    receipts: Arc<Receipts>,
    store: Arc<Store>,
    inputs: mpsc::Sender<Input>,
    status: StatusSource,
    window: watch::Sender<Window>,
    tickets: u64,
}

impl Task {
    /// Ends when the orderer or the port has gone.
    async fn run(
        mut self,
        mut requests: mpsc::Receiver<Request>,
        mut events: mpsc::UnboundedReceiver<Event>,
    ) -> Option<()> {
        let mut sweeps = tokio::time::interval(ACKS_OVERDUE / 2);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut windows = tokio::time::interval(WINDOW_EVERY);
        windows.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                // Events first: they free memory, and nothing else bounds their queue.
                biased;
                event = events.recv() => self.handle_event(event?),
                _ = sweeps.tick() => self.tracker.sweep(),
                _ = windows.tick() => {
                    self.window.send_replace(self.tracker.demand.window(&(self.status)()));
                }
                request = requests.recv() => match request? {
                    Request::Submit(group) => {
                        let ticket = self.ticket();
                        if let Some(submission) = self.tracker.submit(ticket, group) {
                            self.inputs.send(submission).await.ok()?;
                        }
                    }
                    Request::Barrier(challenge, reply) => self.barriers.join(challenge, reply),
                    Request::Fill(batches) => {
                        batches.iter().for_each(|(root, it)| self.tracker.retry_cache.fill(*root, it));
                    }
                    Request::Order(batch, nonce, reply) => {
                        let ticket = self.ticket();
                        self.batches.insert(ticket, reply);
                        self.inputs.send(Input::TakeOn { ticket, batch, nonce }).await.ok()?;
                    }
                },
            }
            if self.barriers.is_due() {
                let ticket = self.ticket();
                self.inputs.send(self.barriers.issue(ticket)).await.ok()?;
            }
        }
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Refused { ticket, why } => {
                let rejection = match why {
                    Refusal::Overloaded => Rejection::Busy(why.to_string()),
                    _ => Rejection::Unavailable(why.to_string()),
                };
                self.tracker.refused(ticket, &rejection);
                self.barriers.refused(ticket, &rejection);
                self.batches.remove(&ticket);
            }
            Event::Accepted { ticket, root, first_index } => {
                self.tracker.accepted(ticket, root, first_index);
            }
            Event::Sealed(header, batch, pages) => {
                self.barriers.sealed(header.nonce);
                self.receipts.sealed(header.root, batch, pages);
            }
            Event::Recoded { former, root, batch } => self.tracker.recoded(former, root, &batch),
            Event::Certified { root } => self.tracker.certified(root),
            Event::Ordered { root, slot } => self.tracker.ordered(root, slot),
            Event::Saved(order) => {
                // Readers ask about any lane, and a liar can copy the root of an own batch.
                if self.store.me() == order.header.lane.into() {
                    self.tracker.saved(Arc::new(order));
                }
            }
            Event::BarrierShared { ticket, barrier } => self.barriers.passed(ticket, barrier),
            Event::BarrierPassed { ticket, slot } => {
                if let Some(reply) = self.batches.remove(&ticket) {
                    _ = reply.send(slot);
                }
                self.barriers.passed(ticket, SharedBarrier { slot, index: 0, path: Vec::new() })
            }
            Event::Block(_) | Event::Carried(..) => {}
        }
    }
}
