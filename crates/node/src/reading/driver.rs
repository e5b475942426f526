//! The thread that runs retrieval's state machine against the real clock and the mesh.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidelog_core::{Epoch, FullBlock, Peer, ValidatorId, codec};
use tidelog_net::pacing::Upload;
use tidelog_net::{Channel, Event, Filter, Inbox, Mesh, Urgency, Who};
use tidelog_protocol::Retrieving;
use tidelog_protocol::retrieval::Event::Retrieved;
use tidelog_protocol::retrieval::{Input, Transfer};
use tidelog_protocol::wire::retrieval::PART_BYTES;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::log_stores::LogStores;
use super::reader::Shared;
use super::workers::Workers;

/// How many inputs of each kind are taken before the state machine is polled.
const BURST: usize = 64;
/// How often it is told of the peers' links, at most.
const LINKS_EVERY: Duration = Duration::from_millis(100);
/// How long a part may wait for others. Waking this thread costs more than handling one.
const PARTS_WAIT: Duration = Duration::from_millis(1);

pub(super) struct Driver {
    pub retriever: Box<dyn Retrieving>,
    pub stores: LogStores,
    pub shared: Arc<Shared>,
    pub mesh: Mesh,
    /// How many the retriever knows of.
    pub seats: usize,
    pub inbox: Inbox,
    pub blocks: watch::Receiver<Option<Arc<FullBlock>>>,
    pub epochs: watch::Receiver<Option<Epoch>>,
    pub requests: mpsc::Receiver<Input>,
    /// Before `workers`, so that they find it closed and leave their queued tasks undone.
    pub outcomes: mpsc::UnboundedReceiver<Input>,
    pub workers: Workers,
}

impl Driver {
    /// Runs until the sender of `stopped` is dropped.
    pub fn spawn(mut self, stopped: oneshot::Receiver<()>) -> io::Result<JoinHandle<()>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let run = move || runtime.block_on(self.run(stopped));
        thread::Builder::new().name("retrieval".into()).spawn(run)
    }

    async fn run(&mut self, mut stopped: oneshot::Receiver<()>) {
        let start = Instant::now();
        let (mut links_due, mut is_streaming) = (Duration::ZERO, false);
        let mut keys = self.mesh.seat_keys();
        self.blocks.mark_changed();
        loop {
            // While an answer streams in, its full parts are taken many at a time. A shorter one ends it, and cannot wait.
            let can_wait = is_streaming.then(|| Box::new(is_full_part) as Filter);
            let mut wake = start + self.retriever.deadline();
            if std::mem::take(&mut is_streaming) {
                wake = wake.min(Instant::now() + PARTS_WAIT);
            }
            let mut input = |event| {
                is_streaming |= is_full_part(&event);
                input(&self.mesh, event)
            };
            let first = tokio::select! {
                biased;
                _ = &mut stopped => return,
                Ok(()) = self.epochs.changed() => {
                    let epoch = self.epochs.borrow_and_update().clone();
                    epoch.inspect(|it| self.seats = it.verifier.thresholds().n).map(Input::Epoch)
                }
                Ok(()) = self.blocks.changed() => {
                    self.blocks.borrow_and_update().clone().map(Input::Block)
                }
                Some(outcome) = self.outcomes.recv() => Some(outcome),
                event = self.inbox.recv_urgent(can_wait) => input(event),
                Some(request) = self.requests.recv() => Some(request),
                () = sleep_until(wake) => None,
            };
            let messages = std::iter::from_fn(|| self.inbox.try_recv()).take(BURST);
            let outcomes = std::iter::from_fn(|| self.outcomes.try_recv().ok()).take(BURST);
            let requests = std::iter::from_fn(|| self.requests.try_recv().ok()).take(BURST);
            let now = start.elapsed();
            self.retriever.handle(now, Input::Budget(self.mesh.download_budget()));
            if now >= links_due {
                links_due = now + LINKS_EVERY;
                self.retriever.handle(now, Input::Links(self.mesh.bandwidth().downlinks));
            }
            for input in first.into_iter().chain(messages.filter_map(input)) {
                let former = std::mem::replace(&mut keys, self.mesh.seat_keys());
                let has_changed =
                    |seat: &ValidatorId| former.get(seat.index()) != keys.get(seat.index());
                if !Arc::ptr_eq(&former, &keys) {
                    let seats = (0..former.len() as u16).map(ValidatorId).filter(has_changed);
                    self.retriever.handle(now, Input::NewHolders(seats.collect()));
                }
                // The mesh is first to know of more seats, among which more may lie than retrieval allows for. A
                // message that was taken just as its seat changed may be the former key's.
                let is_in_doubt = matches!(&input, Input::Message { from, .. }
                    if keys.len() > self.seats || from.seat().as_ref().is_some_and(has_changed));
                if !is_in_doubt {
                    self.retriever.handle(now, input);
                }
            }
            outcomes.chain(requests).for_each(|input| self.retriever.handle(now, input));
            self.step(start);
        }
    }

    fn step(&mut self, start: Instant) {
        let step = self.retriever.poll(start.elapsed(), &self.stores);
        let mut outbox = self.mesh.outbox();
        for (peer, envelope) in &step.sends {
            outbox.send(who(*peer), Channel::Bulk, codec::encode(envelope), Urgency::Prompt);
        }
        drop(outbox);
        step.transfers.into_iter().for_each(|transfer| self.transfer(transfer));
        step.jobs.into_iter().for_each(|job| self.workers.give(job));
        for event in step.events {
            if let Retrieved(entries) = &event
                && let Some(last) = entries.last()
            {
                tracing::debug!(target: "steps", "retrieved {}", last.slot().next());
            }
            self.stores.note(&event);
            self.shared.publish(event);
        }
        let behind_since = self.retriever.behind_since().map(|since| (start + since).into_std());
        self.shared.set_progress(self.retriever.retrieved(), behind_since);
    }

    fn transfer(&self, transfer: Transfer) {
        match transfer {
            Transfer::Upload { to, tag, is_urgent, parts } => {
                let parts = parts.iter().map(codec::encode).collect();
                self.mesh.upload(who(to), Upload { tag, is_urgent, parts });
            }
            Transfer::Withdraw { to, tag } => self.mesh.withdraw(who(to), tag),
            Transfer::Expect { from, bytes } => self.mesh.expect(who(from), bytes),
        }
    }
}

fn who(peer: Peer) -> Who {
    match peer {
        Peer::Validator(seat) => Who::Seat(seat),
        Peer::Mirror(id) => Who::Node(id),
    }
}

fn is_full_part(event: &Event) -> bool {
    matches!(event, Event::Message { bytes, .. } if bytes.len() > PART_BYTES)
}

fn input(mesh: &Mesh, event: Event) -> Option<Input> {
    let peer = mesh.seat_of(event.peer()).map_or(Peer::Mirror(event.peer()), Peer::Validator);
    match event {
        Event::Connected { .. } => Some(Input::Connected(peer)),
        Event::Uploaded { tag, .. } => Some(Input::Uploaded(peer, tag)),
        Event::Message { bytes, .. } => {
            let envelope = codec::decode(&bytes)
                .inspect_err(|error| tracing::debug!(%peer, %error, "dropped a bulk message"));
            Some(Input::Message { from: peer, envelope: envelope.ok()? })
        }
    }
}
