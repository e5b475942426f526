//! The thread that runs retrieval's state machine against the real clock and the mesh.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Epoch, FullBlock, NodeId, Peer, Slot, Thresholds, ValidatorId, codec};
use tidelog_net::pacing::Upload;
use tidelog_net::{Channel, Event, Filter, Inbox, Mesh, Offence, Urgency, Who};
use tidelog_protocol::Retrieving;
use tidelog_protocol::retrieval::Event::Retrieved;
use tidelog_protocol::retrieval::{self, Input, Job, Storage, Transfer};
use tidelog_protocol::wire::dealing::Report;
use tidelog_protocol::wire::retrieval::{Message, PART_BYTES};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::threads::Threads;

/// How many inputs of each kind are taken before the state machine is polled.
const BURST: usize = 64;
/// How often it is told of the peers' links, at most.
const LINKS_EVERY: Duration = Duration::from_millis(100);
/// How long a part may wait for others. Waking this thread costs more than handling one.
const PARTS_WAIT: Duration = Duration::from_millis(1);

/// The stores, threads and readers behind a retriever: those of a whole log, or of a shard.
pub(super) trait Host: Send {
    fn storage(&self) -> &dyn Storage;
    fn give(&self, job: Job);
    fn publish(&self, event: retrieval::Event);
    fn set_progress(&self, _retrieved: Slot, _behind_since: Option<std::time::Instant>) {}
    fn set_has_shards(&self, _has_shards: bool) {}
}

pub(super) struct Driver {
    pub retriever: Box<dyn Retrieving>,
    /// `None` at a validator.
    pub me: Option<NodeId>,
    pub mesh: Mesh,
    /// How many the retriever knows of.
    pub seats: usize,
    pub inbox: Inbox,
    pub blocks: watch::Receiver<Option<Arc<FullBlock>>>,
    pub epochs: watch::Receiver<Option<Epoch>>,
    pub requests: mpsc::Receiver<Input>,
    /// Before `host`, so that its workers find it closed and leave their queued tasks undone.
    pub outcomes: mpsc::UnboundedReceiver<Input>,
    pub host: Box<dyn Host>,
}

/// Dropping this stops the thread, and waits until it and its workers have let go of the stores.
pub(super) struct Running {
    _stop: oneshot::Sender<()>,
    _thread: Threads,
}

impl Driver {
    pub fn spawn(mut self) -> io::Result<Running> {
        let (stop, stopped) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let run = move || runtime.block_on(self.run(stopped));
        let mut thread = Threads::new();
        thread.spawn("retrieval", run)?;
        Ok(Running { _stop: stop, _thread: thread })
    }

    async fn run(&mut self, mut stopped: oneshot::Receiver<()>) {
        let start = Instant::now();
        let (mut links_due, mut is_streaming) = (Duration::ZERO, false);
        let mut keys = self.mesh.seat_keys();
        let mut shards = Arc::default();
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
            if !Arc::ptr_eq(&std::mem::replace(&mut shards, self.mesh.shards()), &shards) {
                self.host.set_has_shards(shards.values().any(|it| Some(*it) == self.me));
                self.retriever.handle(now, Input::Shards(shards.clone()));
            }
            self.retriever.handle(now, Input::Budget(self.mesh.download_budget()));
            if now >= links_due {
                links_due = now + LINKS_EVERY;
                self.retriever.handle(now, Input::Links(self.mesh.bandwidth().downlinks));
                if self.me.is_some() {
                    self.retriever.handle(now, Input::RoundTrips(self.mesh.round_trips()));
                }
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
        let mut step = self.retriever.poll(start.elapsed(), self.host.storage());
        for (peer, envelope) in &mut step.sends {
            if let Message::Reports(reports) = &mut envelope.message {
                self.amend(*peer, reports);
            }
        }
        let mut outbox = self.mesh.outbox();
        for (peer, envelope) in step.sends {
            // Pacing would slow deals down just when a shard's link is full.
            let is_deal = matches!(envelope.message, Message::Deals(_) | Message::Reports(_));
            let channel = if is_deal { Channel::Control } else { Channel::Bulk };
            outbox.send(who(peer), channel, codec::encode(&envelope), Urgency::Prompt);
        }
        drop(outbox);
        step.transfers.into_iter().for_each(|transfer| self.transfer(transfer));
        step.jobs.into_iter().for_each(|job| self.host.give(job));
        for event in step.events {
            if let Retrieved(entries) = &event
                && let Some(last) = entries.last()
            {
                tracing::debug!(target: "steps", "retrieved {}", last.slot().next());
            }
            self.host.publish(event);
        }
        let behind_since = self.retriever.behind_since().map(|since| (start + since).into_std());
        self.host.set_progress(self.retriever.retrieved(), behind_since);
    }

    /// Brings a shard's `reports` in line with what only the mesh knows.
    fn amend(&self, coordinator: Peer, reports: &mut Vec<Report>) {
        let version = self.mesh.wire_version(who(coordinator));
        reports.retain(|it| it.is_in_version(version));
        for report in reports {
            if let Report::Standing(standing) = report {
                // Its pace does not fall while nothing comes, so it would keep its turn.
                let thresholds = Thresholds::of(self.seats);
                let is_connected =
                    |seat: &ValidatorId| self.mesh.is_connected(Who::Seat(*seat), Channel::Bulk);
                standing.is_ready &=
                    thresholds.validators().filter(is_connected).count() >= thresholds.k;
            }
        }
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

pub(super) fn who(peer: Peer) -> Who {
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
        Event::Message { peer: node, bytes, .. } => {
            let envelope = codec::decode(&bytes).inspect_err(|_| mesh.shun(node, Offence::Garbage));
            Some(Input::Message { from: peer, envelope: envelope.ok()? })
        }
    }
}
