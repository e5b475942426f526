//! Retrieval: turning ordered headers into a checked log, at this validator's own pace.
//!
//! [`Retriever`] is a state machine of its own, beside the one that orders, so that no download can
//! delay a vote. It implements rules R1 to R10 and C1 to C5 of `docs/protocol.md`:
//!
//! | part | does |
//! | --- | --- |
//! | `download`, `judge` | take each slot from its header to a durable entry |
//! | `calls`, `holder` | follow each request, and route around slow, silent and lying peers |
//! | `serving` | answers peers, each within its budget |
//! | `delay`, `witnesses`, `pace` | measure the network's queues, and keep them short in both directions |
//! | `backfill` | fetches the blocks that this validator jumped over or lost |
//! | `notary`, `checkpoints`, `proofs` | sign checkpoints, collect acks, and prove slots with them |
//!
//! Its driver calls [`Retrieving::handle`] for whatever happened, then [`Retrieving::poll`], and polls
//! again no later than [`Retrieving::deadline`]. Work that is slow leaves as a [`Task`] and comes back
//! as an [`Input::Done`]. Nothing here is needed after a restart: the stores say where to go on.

mod backfill;
mod backlog;
mod calls;
mod checkpoints;
mod delay;
mod download;
mod holder;
mod judge;
mod message;
mod notary;
mod pace;
mod proofs;
mod serving;
mod step;
mod timer;
mod witnesses;

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Signer, Slot, Thresholds, ValidatorId, Verifier};

use self::backfill::Backfill;
use self::backlog::Backlog;
use self::calls::{Calls, Report};
use self::checkpoints::Checkpoints;
use self::delay::Delays;
pub use self::delay::Stamp;
use self::download::Download;
pub use self::download::WINDOW_BYTES;
pub use self::judge::{Entry, Evidence, Gathered};
pub use self::message::{
    ANSWER_BYTES, Answer, Envelope, Form, Holding, Message, PART_BYTES, Part, Question,
    REQUEST_SLOTS, Request, RequestId,
};
use self::notary::Notary;
use self::proofs::Proofs;
use self::serving::Serving;
pub use self::step::{Certified, Event, Input, Outcome, Shelf, Step, Task};
use self::timer::Timer;

/// How often the shelf is asked for damage that some read has come across.
const INSPECTION: Duration = Duration::from_secs(1);
/// A validator that is less behind than this will soon have the newest block too.
const KEEPING_UP: Duration = Duration::from_secs(2);
/// How many [`Input::Recall`]s one poll takes. Readers repeat theirs.
const RECALLS: usize = 16;

/// What a driver needs of a [`Retriever`]. It is a trait so that tests can wrap one in a lie.
pub trait Retrieving: Send {
    /// Takes note of something that happened.
    fn handle(&mut self, now: Duration, input: Input);

    /// What to do now.
    fn poll(&mut self, now: Duration, shelf: &dyn Shelf) -> Step;

    /// When to poll if nothing happens before.
    fn deadline(&self) -> Duration;

    /// How many slots are checked and durable.
    fn retrieved(&self) -> Slot;

    /// When the oldest batch that is not retrieved was ordered, as far as this validator saw.
    fn behind_since(&self) -> Option<Duration>;
}

/// One validator's retrieval.
pub struct Retriever {
    me: ValidatorId,
    thresholds: Thresholds,
    backlog: Backlog,
    delays: Delays,
    calls: Calls,
    download: Download,
    backfill: Backfill,
    serving: Serving,
    notary: Notary,
    checkpoints: Checkpoints,
    proofs: Proofs,
    /// How much of the log somebody wants certified.
    certify: Slot,
    recalls: Vec<Slot>,
    inspect_at: Duration,
    step: Step,
    deadline: Duration,
}

impl Retrieving for Retriever {
    fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Message { from, envelope } if self.is_peer(from) => {
                self.handle_envelope(now, from, envelope);
            }
            Input::Connected(peer) if self.is_peer(peer) => {
                self.delays.handle_connected(peer);
                // The quickest journey is best learned from a small message, before any load.
                self.step.send(peer, Message::Blank);
                self.calls.handle_connected(peer);
                self.serving.handle_connected(peer);
                self.checkpoints.handle_connected(peer, &mut self.step);
            }
            Input::Message { .. } | Input::Connected(_) => {}
            Input::Block(full) => {
                if full.block.first_slot > self.backlog.ordered() {
                    self.backfill.look();
                }
                self.backlog.handle_block(now, &full.block);
            }
            Input::Certify(slot) => self.certify = self.certify.max(slot.next()),
            Input::Prove(slot) => self.proofs.want(slot),
            Input::Recall(slot) if self.recalls.len() < RECALLS => self.recalls.push(slot),
            Input::Recall(_) => {}
            Input::Done(outcome) => self.handle_outcome(now, outcome),
        }
    }

    fn poll(&mut self, now: Duration, shelf: &dyn Shelf) -> Step {
        let timer = &mut Timer { now, next: None };
        self.calls.pace.advance(now, || self.delays.downlink(now));
        self.serving.pace.advance(now, || self.delays.uplink(now));
        for report in self.calls.reports(now, &mut self.step) {
            self.handle_report(now, report);
        }
        if !self.step.hang_ups.is_empty() && self.calls.pace.is_congested() {
            self.serving.pace.follow_down(self.calls.pace.rate());
        }
        self.poll_downloads(shelf, timer);
        self.poll_checkpoints(shelf, timer);
        self.serving.poll(self.backlog.ordered(), timer, &mut self.step);

        if let Some(peer) = self.delays.next_witness(now) {
            self.step.send(peer, Message::Ping);
        }

        let whole = shelf.first_whole()..self.retrieved();
        for (to, envelope) in &mut self.step.sends {
            envelope.whole = whole.clone();
            envelope.stamp = Some(self.delays.stamp(now, *to, &self.calls.pace));
        }

        let deadlines = timer.next.into_iter().chain(self.calls.deadline());
        self.deadline = deadlines.fold(self.inspect_at, Duration::min);
        mem::take(&mut self.step)
    }

    fn retrieved(&self) -> Slot {
        self.download.window.retrieved()
    }

    fn behind_since(&self) -> Option<Duration> {
        self.backlog.waiting_since(self.retrieved())
    }

    fn deadline(&self) -> Duration {
        self.deadline
    }
}

impl Retriever {
    /// Goes on from a whole log of `retrieved` slots. Give it the newest stored block first.
    pub fn new(verifier: Arc<dyn Verifier>, signer: Arc<dyn Signer>, retrieved: Slot) -> Self {
        let (me, thresholds) = (signer.id(), verifier.thresholds());
        let largest_block = thresholds.n * (verifier.rules().quota.unordered_batches() + 1) * 512;
        Self {
            me,
            thresholds,
            backlog: Backlog::default(),
            delays: Delays::new(me, thresholds),
            calls: Calls::new(me, thresholds, largest_block),
            download: Download::new(me, thresholds, retrieved),
            backfill: Backfill::new(thresholds),
            serving: Serving::new(thresholds),
            notary: Notary::new(signer),
            checkpoints: Checkpoints::new(verifier),
            proofs: Proofs::default(),
            certify: Slot(0),
            recalls: Vec::new(),
            inspect_at: Duration::ZERO,
            step: Step::default(),
            deadline: Duration::ZERO,
        }
    }

    fn is_peer(&self, id: ValidatorId) -> bool {
        id != self.me && self.thresholds.contains(id)
    }

    fn handle_envelope(&mut self, now: Duration, from: ValidatorId, envelope: Envelope) {
        let Envelope { stamp, whole, message } = envelope;
        let downlink = self.calls.pace.queue();
        let was_slow =
            stamp.is_some_and(|stamp| self.delays.handle_stamp(now, from, stamp, downlink));
        let wants_stamp =
            message == Message::Ping || was_slow && matches!(message, Message::Part(_));
        if wants_stamp && self.delays.may_tell(now, from) {
            self.step.send(from, Message::Blank);
        }
        self.download.handle_progress(now, from, whole.end);
        self.calls.handle_progress(from, whole);
        self.handle_message(now, from, message);
    }

    fn handle_message(&mut self, now: Duration, from: ValidatorId, message: Message) {
        let step = &mut self.step;
        match message {
            Message::Request(request) => self.serving.handle_request(now, from, request, step),
            Message::Part(part) => self.calls.handle_part(now, from, part),
            Message::Busy(id) => self.calls.handle_busy(now, from, id),
            Message::Blank | Message::Ping => {}
            Message::WantAck { slots, oldest } => self.notary.handle_wish(from, slots, oldest),
            Message::Ack(checkpoint, signature) => {
                self.checkpoints.handle_ack(from, checkpoint, signature, step);
            }
        }
    }

    fn handle_outcome(&mut self, now: Duration, outcome: Outcome) {
        match outcome {
            Outcome::Served(peer, answer) => self.serving.served(peer, &answer),
            Outcome::LookedUp(holdings) => self.download.looked_up(holdings),
            Outcome::Judged(verdicts) => {
                self.download.judged(now, verdicts, &mut self.calls, &mut self.step)
            }
            Outcome::Appended(durable) => {
                self.download.window.appended(now, durable, &mut self.step);
                self.backlog.forget_before(self.retrieved());
            }
            Outcome::Repaired(slots) => self.download.window.repaired(&slots),
            Outcome::Backfilled(stored) => self.backfill.stored(now, stored),
        }
    }

    fn handle_report(&mut self, now: Duration, Report { peer, question, news }: Report) {
        let (calls, step) = (&mut self.calls, &mut self.step);
        match question {
            Question::Batches { form, slots, .. } => {
                self.download.report(now, (peer, form), &slots, news, calls)
            }
            Question::Blocks { last, .. } => {
                self.backfill.report_blocks(now, (peer, last), news, calls, step);
            }
            Question::BlockHash(number) => self.backfill.report_hash(peer, number, news),
            Question::Leaf { slot, .. } => {
                if let Some(proof) = self.proofs.report(now, peer, slot, news, calls) {
                    self.download.proved(&proof.leaf);
                    step.events.push(Event::Proved(proof));
                }
            }
        }
    }

    fn poll_downloads(&mut self, shelf: &dyn Shelf, timer: &mut Timer) {
        let now = timer.now;
        if now >= self.inspect_at {
            self.inspect_at = now + INSPECTION;
            let (down, up) = (&self.calls.pace, &self.serving.pace);
            tracing::debug!(%down, %up, "the pace of retrieval");
            self.backfill.look();
            if let Some(damaged) = shelf.first_damaged() {
                self.download.recall(now, damaged, shelf);
            }
        }
        for slot in mem::take(&mut self.recalls) {
            self.download.recall(now, slot..self.retrieved(), shelf);
        }
        self.backfill.poll(shelf, &mut self.calls, timer, &mut self.step);
        self.download.admit(self.backlog.ordered(), shelf, timer);
        self.download.poll(&mut self.calls, timer, &mut self.step);
        self.download.rumours.drain(..).for_each(|slot| self.proofs.want(slot));
    }

    fn poll_checkpoints(&mut self, shelf: &dyn Shelf, timer: &mut Timer) {
        let (ordered, retrieved) = (self.backlog.ordered(), self.retrieved());
        for (asker, checkpoint, signature) in self.notary.poll(retrieved, shelf, timer) {
            self.step.send(asker, Message::Ack(checkpoint, signature));
        }
        self.checkpoints.poll(ordered, retrieved, timer, &mut self.step);
        if self.certify > self.checkpoints.announced() {
            // The checkpoint should be one that this validator reaches soon, but has not passed.
            let behind = self.behind_since().is_some_and(|since| timer.now > since + KEEPING_UP);
            let block = behind.then(|| shelf.block_of(retrieved)).flatten();
            let boundary = block.map_or(ordered, |full| full.block.end_slot());
            self.checkpoints.collect(boundary, timer, &mut self.step);
        }
        let parts = (&mut self.checkpoints, &mut self.calls);
        self.proofs.poll(ordered, shelf, parts, timer, &mut self.step);

        // This validator asks itself for acks like any other, but needs no network for it.
        let own: Vec<_> = self.step.sends.extract_if(.., |(to, _)| *to == self.me).collect();
        if !own.is_empty() {
            timer.next = Some(timer.now);
        }
        for (_, envelope) in own {
            self.handle_message(timer.now, self.me, envelope.message);
        }
    }
}
