//! The whole interface of retrieval's policy. Another policy needs these methods and no more.

use std::mem;
use std::time::Duration;

use tidelog_core::{BlockNumber, Header, Slot, Thresholds, ValidatorId, ValidatorSet};

use super::delay::Delays;
use super::downloads::Downloads;
use super::fetches::{BlockFetch, LeafFetches};
use super::in_flight::{InFlight, News, Report};
use super::interface::{Action, Grade, Reply};
use super::uploads::Uploads;
use crate::policy::parameters::retrieval::search::HASH_TIMEOUT;
use crate::timer::Timer;
use crate::wire::retrieval::{Envelope, Message, Question, Request, RequestId, Timestamp};

/// Decides whom to ask for what and when, and how fast to answer.
pub struct RetrievalPolicy {
    delays: Delays,
    in_flight: InFlight,
    downloads: Downloads,
    blocks: BlockFetch,
    leaves: LeafFetches,
    uploads: Uploads,
}

/// Links and time.
impl RetrievalPolicy {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        Self {
            delays: Delays::new(me, thresholds),
            in_flight: InFlight::new(me, thresholds),
            downloads: Downloads::new(me, thresholds),
            blocks: BlockFetch::default(),
            leaves: LeafFetches::default(),
            uploads: Uploads::new(),
        }
    }

    /// What it has decided since the last call, in order.
    pub fn take_actions(&mut self) -> Vec<Action> {
        mem::take(&mut self.in_flight.actions)
    }

    /// A new connection to `peer` is up, and all that was under way on the old one is lost.
    pub fn handle_connected(&mut self, peer: ValidatorId) {
        self.delays.handle_connected(peer);
        // The base delay is best measured with a small message, before there is any load.
        self.in_flight.actions.push(Action::SendBlank(peer));
        self.in_flight.handle_connected(peer);
        self.uploads.finish(peer);
    }

    /// Learns from the timestamp and the progress on a message.
    pub fn handle_envelope(&mut self, now: Duration, from: ValidatorId, envelope: &Envelope) {
        let Envelope { timestamp, whole, message } = envelope;
        let downlink = self.in_flight.pacer.queue();
        let was_slow =
            timestamp.is_some_and(|it| self.delays.handle_timestamp(now, from, it, downlink));
        let wants_echo =
            *message == Message::Ping || was_slow && matches!(message, Message::Part(_));
        if wants_echo && self.delays.may_send_blank(now, from) {
            self.in_flight.actions.push(Action::SendBlank(from));
        }
        self.downloads.handle_progress(now, from, whole.end);
        self.in_flight.handle_progress(from, whole.clone());
    }

    /// Begins a poll: adjusts both rates, and times requests out.
    pub fn advance(&mut self, now: Duration) {
        self.in_flight.pacer.advance(now, || self.delays.downlink(now));
        self.uploads.pacer.advance(now, || self.delays.uplink(now));
        if self.in_flight.time_out(now) && self.in_flight.pacer.is_congested() {
            self.uploads.pacer.follow_down(self.in_flight.pacer.rate());
        }
    }

    /// Ends a poll: asks for a sample of the delay if one is needed, and sets the next timeout.
    pub fn finish(&mut self, timer: &mut Timer) {
        self.in_flight.actions.extend(self.delays.next_to_ping(timer.now).map(Action::Ping));
        timer.next = timer.next.into_iter().chain(self.in_flight.deadline()).min();
    }

    /// The timestamp for a message that leaves now.
    pub fn timestamp(&mut self, now: Duration, to: ValidatorId) -> Timestamp {
        self.delays.timestamp(now, to, &self.in_flight.pacer)
    }

    /// Logs the rate and the queue of each direction.
    pub fn trace(&self) {
        let (down, up) = (&self.in_flight.pacer, &self.uploads.pacer);
        tracing::debug!(%down, %up, "the pace of retrieval");
    }
}

/// What is wanted.
impl RetrievalPolicy {
    /// Whether newly ordered slots should enter the download buffer now, or collect for longer.
    pub fn may_admit(&self, timer: &mut Timer) -> bool {
        self.downloads.may_admit(timer)
    }

    /// These newly ordered batches are wanted.
    pub fn want_new(&mut self, now: Duration, batches: &[(Slot, Header)]) {
        self.downloads.admit(now, batches);
    }

    /// These batches were retrieved before, and are wanted again.
    pub fn want_recalled(&mut self, now: Duration, batches: &[(Slot, Header)]) {
        self.downloads.start(now, batches);
    }

    /// This batch is still wanted, because the bytes from `source`, or the own disk, were false.
    pub fn want_again(
        &mut self,
        now: Duration,
        slot: Slot,
        header: Header,
        source: Option<ValidatorId>,
    ) {
        self.downloads.restart(slot, header);
        if let Some(peer) = source {
            self.in_flight.lied(now, peer);
        }
    }

    /// This batch is unclean. The search starts again, in the own stores and for `Form::Unclean`.
    pub fn want_unclean(&mut self, now: Duration, slot: Slot, header: Header) {
        self.downloads.start(now, &[(slot, header)]);
        self.downloads.searches.entry(slot).and_modify(|search| search.unclean());
    }

    /// The buffer has the chunk of `owner` at `slot`, which `from` gave.
    pub fn handle_chunk(&mut self, slot: Slot, from: ValidatorId, owner: ValidatorId) {
        if let Some(search) = self.downloads.searches.get_mut(&slot) {
            search.got_chunk(from, owner);
        }
    }

    /// An [`Action::LookUp`] of these slots is done.
    pub fn handle_looked_up(&mut self, slots: &[Slot]) {
        self.downloads.looked_up(slots);
    }

    /// Nothing more is wanted for the batch at `slot`.
    pub fn cancel(&mut self, slot: Slot) {
        self.downloads.searches.remove(&slot);
    }

    /// Nothing more is wanted for any batch so far.
    pub fn cancel_all(&mut self) {
        self.downloads.searches.clear();
    }

    /// Asks for the wanted batches, as far as it is time to. `retrieved` slots are durable here.
    pub fn fetch_batches(&mut self, retrieved: Slot, timer: &mut Timer) {
        self.downloads.wake(timer);
        self.downloads.ask(retrieved, &mut self.in_flight, timer);
        self.downloads.look_up(&mut self.in_flight.actions);
        self.downloads.relay.poll(retrieved, timer, &mut self.in_flight.actions);
    }

    /// Asks every peer for the hash of a block.
    pub fn fetch_hash(&mut self, now: Duration, number: BlockNumber) {
        for peer in self.in_flight.available(now).collect::<Vec<_>>() {
            self.in_flight.ask(now, peer, Question::BlockHash(number), HASH_TIMEOUT);
        }
    }

    /// Goes on asking for the blocks from a first to a last. `false` once it has asked everybody.
    pub fn fetch_blocks(&mut self, blocks: (BlockNumber, BlockNumber), timer: &mut Timer) -> bool {
        self.blocks.poll(blocks, &mut self.in_flight, timer)
    }

    /// Goes on asking for leaves, each given as its slot and its checkpoint's length and signers.
    pub fn fetch_leaves<'a>(
        &mut self,
        leaves: impl Iterator<Item = (Slot, Slot, &'a ValidatorSet)>,
        timer: &mut Timer,
    ) {
        self.leaves.poll(leaves, &mut self.in_flight, timer);
    }
}

/// A complete answer that waits to be checked. It goes back to [`RetrievalPolicy::grade`].
pub struct Ungraded(Report);

impl Ungraded {
    pub fn id(&self) -> RequestId {
        self.0.id
    }
}

/// How requests fared.
impl RetrievalPolicy {
    pub fn handle_reply(&mut self, now: Duration, id: RequestId, reply: Reply) {
        self.in_flight.handle_reply(now, id, reply);
    }

    /// Works through the requests that became late or ended, up to the next that has an answer.
    pub fn next_answer(&mut self) -> Option<Ungraded> {
        loop {
            let report = self.in_flight.reports.pop_front()?;
            match &report.question {
                Question::Batches { form, slots, .. } => {
                    self.downloads.report(report.peer, *form, slots, report.news);
                }
                Question::Blocks { last, .. } => self.blocks.report(report.peer, *last),
                Question::Leaf { slot, .. } => self.leaves.report(report.peer, *slot),
                Question::BlockHash(_) => {}
            }
            if matches!(report.news, News::Answered(_)) {
                return Some(Ungraded(report));
            }
        }
    }

    /// Scores the sender of an answer by how the answer turned out.
    pub fn grade(&mut self, now: Duration, Ungraded(report): Ungraded, grade: Grade) {
        let Report { peer, question, news: News::Answered(timing), .. } = report else { return };
        match (grade, question) {
            (Grade::False, _) => self.in_flight.lied(now, peer),
            (Grade::True { missing }, Question::Batches { slots, .. }) => {
                self.in_flight.was_good(now, peer, timing, missing as f64 / slots.len() as f64);
            }
            (Grade::True { missing }, Question::Blocks { .. }) => {
                self.in_flight.was_good(now, peer, timing, missing as f64);
                if missing == 0 {
                    self.blocks = BlockFetch::default();
                }
            }
            (Grade::True { .. }, Question::Leaf { slot, .. }) => self.leaves.finish(slot),
            (Grade::True { .. }, Question::BlockHash(_)) | (Grade::Unknown, _) => {}
        }
    }
}

/// Answering peers.
impl RetrievalPolicy {
    /// Whether `request` can be answered in time, given the bytes that each peer is `owed` already.
    pub fn accept(
        &mut self,
        from: ValidatorId,
        request: &Request,
        owed: impl Fn(ValidatorId) -> usize,
    ) -> bool {
        self.uploads.accept(from, request, owed)
    }

    /// To whom a part should go now, and of how many bytes, given the bytes `ready` for each peer.
    pub fn next_part(
        &mut self,
        timer: &mut Timer,
        ready: impl Fn(ValidatorId) -> Option<usize>,
    ) -> Option<(ValidatorId, usize)> {
        self.uploads.next_part(timer, ready)
    }

    /// All requests of `peer` are answered.
    pub fn handle_served(&mut self, peer: ValidatorId) {
        self.uploads.finish(peer);
    }
}
