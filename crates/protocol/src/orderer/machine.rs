//! Hands each input to its part, and lets the parts move on in the order in which a transaction
//! passes through them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    BlockNumber, DropReason, Epoch, FullBlock, Header, Keychain, Room, Signer, ValidatorId,
    ValidatorSet, Verifier, codec,
};

use super::catch_up::{ask_for_lost_head, catch_up};
use super::clog::Clog;
use super::own_lane::OwnLane;
use super::views::Views;
use crate::agreement::Agreement;
use crate::backoff::Backoff;
use crate::carry::{CarryNews, CheckedBatch, StreamId};
use crate::context::Context;
use crate::dispersal::{Lanes, Owner};
use crate::handover::{Ending, Epochs};
use crate::ledger::Ledger;
use crate::policy::{Policy, Tuning};
use crate::recovery::{Change, Recovery};
use crate::step::{
    Event, Input, Ordering, Refusal, Step, Storage, Summary, Ticket, Unreadable, VotingState, Write,
};
use crate::wire::{
    Decision, DispersalMessage, Fits, LedgerMessage, LinkMessage, Message, Record, RecoveryMessage,
    Restoration,
};

/// A validator repeats its newest ack after this long without a block, and its certificates after
/// this long without a block that orders any of its batches.
const RESEND_AFTER: Duration = Duration::from_secs(2);
/// An idle validator with no timer set is still polled this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);
/// One poll passes over the parts again while they have work for each other. Far fewer passes than
/// this are ever needed, so a test fails here instead of hanging.
const MOST_PASSES: usize = 10_000;

/// What an [`Orderer`] is started with.
#[derive(Clone)]
pub struct Setup {
    /// The founders.
    pub verifier: Arc<dyn Verifier>,
    /// This validator's keys.
    pub signer: Arc<dyn Signer>,
    /// Its keys in every epoch, which take the place of those two, so that `signer` only names its seat. Without
    /// this it stays in epoch 0, and votes for no charter.
    pub keychain: Option<Arc<dyn Keychain>>,
    /// Its own choices about speed.
    pub tuning: Tuning,
    /// For nonces and for whom to ask. It must differ at every start.
    pub seed: u64,
    /// Whether it stamps transactions with a clock that the log has not borne out since its
    /// start (rule T4). That spares a test a block, but a fast clock then holds up its lane.
    pub is_hasty: bool,
}

impl Setup {
    /// Takes up the keys of `epoch`, for a caller that signs or verifies beside the orderer.
    pub fn enter(&mut self, epoch: &Epoch) {
        self.verifier = epoch.verifier.clone();
        self.signer = epoch.signer.clone().unwrap_or_else(|| self.signer.clone());
    }
}

/// Dispersal, agreement, the ledger and recovery, as one state machine. See [`Ordering`].
pub struct Orderer {
    pub(super) cx: Context,
    pub(super) policy: Policy,
    pub(super) recovery: Recovery,
    pub(super) owner: Owner,
    pub(super) lanes: Lanes,
    pub(super) agreement: Agreement,
    pub(super) ledger: Ledger,
    pub(super) epochs: Option<Epochs>,
    pub(super) ending: Ending,
    /// The records of a start that has lost its head, to take up agreement from once that is back.
    pub(super) records: Vec<Record>,
    resend_ack: Backoff,
    resend_certificates: Backoff,
    /// When it last applied a block or had nothing to order.
    unstalled_at: Duration,
    clog: Clog,
}

impl Orderer {
    /// What a new validator's disk must hold, so that its first start is not taken for a lost disk.
    pub fn genesis() -> Vec<Write> {
        vec![Write::record(&Record::Horizon(Some(BlockNumber(0))))]
    }

    /// Starts from the values of the safety records on disk. With none, it recovers from its peers.
    /// If a read fails, there is no orderer and no write, and the caller tries again later.
    pub fn new(
        setup: &Setup,
        now: Duration,
        records: impl IntoIterator<Item = Bytes>,
        storage: Box<dyn Storage>,
    ) -> Result<Self, Unreadable> {
        let mut cx = Context::new(setup.verifier.clone(), setup.signer.clone(), now, setup.seed);
        cx.clock.is_hasty = setup.is_hasty;
        let decode = |value: Bytes| codec::decode::<Record>(&value).ok();
        let decoded: Vec<_> = records.into_iter().map(decode).collect();
        let mut records_intact = decoded.iter().all(Option::is_some);
        let mut records: Vec<_> = decoded.into_iter().flatten().collect();
        let epochs = setup.keychain.clone().map(|keys| {
            let (epochs, is_intact) = Epochs::new(&mut cx, keys, &records);
            records_intact &= is_intact;
            epochs
        });
        // Only the handovers among the records tell how many seats there are.
        let thresholds = cx.thresholds();
        for misfit in records.extract_if(.., |it| !it.fits(thresholds)) {
            cx.delete(misfit.key());
            records_intact = false;
        }
        let genesis = || Arc::new(FullBlock::genesis(thresholds));
        let first = epochs.as_ref().map_or_else(genesis, |it| it.present().first_block.clone());
        let (ledger, lost_head) = Ledger::new(&cx, &records, first, storage)?;
        // It is made from the records, and so the block store may have lost it unnoticed.
        if ledger.head().follows_handover() {
            ledger.publish_head(&mut cx);
        }
        let (recent, is_copy) = (ledger.recent(), ledger.storage().is_copy());
        let mut orderer = Self {
            policy: Policy::new(&cx.env, setup.tuning),
            owner: Owner::new(&mut cx, &records, ledger.head(), ledger.storage())?,
            recovery: Recovery::new(&mut cx, &records, records_intact, lost_head, is_copy),
            lanes: Lanes::new(&cx, &records, &recent),
            agreement: Agreement::new(&cx, &records, &recent),
            ending: Ending::new(&cx, &recent),
            epochs,
            ledger,
            records: if lost_head.is_some() { records } else { Vec::new() },
            resend_ack: Backoff::new(now, RESEND_AFTER),
            resend_certificates: Backoff::new(now, RESEND_AFTER),
            unstalled_at: now,
            clog: Clog::default(),
            cx,
        };
        orderer.look_at_clock();
        Ok(orderer)
    }

    fn head(&self) -> BlockNumber {
        self.ledger.head().block.number
    }

    pub(super) fn own_lane(&mut self) -> OwnLane<'_> {
        let Self { cx, policy, owner, ledger, epochs, .. } = self;
        OwnLane { cx, policy, owner, ledger, epochs: epochs.as_ref() }
    }

    /// Whether it is within W blocks of the newest that an honest validator is known to have.
    fn keeps_up(&self, head: BlockNumber) -> bool {
        self.ledger.cluster_block(&self.cx) <= head.plus(self.cx.env.window())
    }

    /// Whether no block has come for a while, and no honest validator is known to have a newer one.
    fn waits_in_vain_for_blocks(&self) -> bool {
        self.resend_ack.attempts > 0 && self.ledger.cluster_block(&self.cx) <= self.head()
    }

    /// No vote and no timestamp may go by an earlier look (rule T4).
    fn look_at_clock(&mut self) {
        let is_known = self.has_seat() && self.recovery.lost_head().is_none() && self.trusts_head();
        self.cx.clock.look(&self.cx.env, &self.ledger.head().block, is_known);
    }

    /// No vote and no sealing may go by an earlier head's parked batches (rule S2).
    fn charge_parking(&mut self) {
        let (thresholds, rules) = (self.cx.thresholds(), self.cx.rules());
        let rooms = Room::of_all(thresholds, rules.payers.iter().count());
        let fits =
            self.ledger.storage().has_room_for_parking(thresholds, rules.largest_quota(), rooms);
        self.cx.charged_parking.0 = (!fits).then(|| self.ledger.head().clone());
    }

    /// Whether it knows the order, or has no sign yet that it does not.
    fn trusts_head(&self) -> bool {
        self.recovery.knows_the_order(&self.cx, self.head())
            || self.recovery.state(self.head()) == VotingState::Checking
    }

    fn receive(&mut self, from: ValidatorId, message: Message) {
        if let Some(epochs) = self.epochs.as_mut().filter(|_| !message.spans_epochs()) {
            epochs.on_heard(from);
        }
        let has_seat = self.has_seat();
        let Self { cx, policy, recovery, lanes, agreement, ledger, .. } = self;
        match message {
            Message::Handover(message) => self.on_handover_message(from, message),
            _ if !has_seat => {}
            Message::Recovery(message) => self.on_recovery_message(from, message),
            Message::Link(message) => self.on_link_message(from, message),
            Message::Ledger(it @ (LedgerMessage::Newest(..) | LedgerMessage::RecentBlock(_)))
                if recovery.lost_head().is_some() =>
            {
                ledger.handle(cx, lanes, agreement, from, it)
            }
            // Until it knows its horizon, it takes no part in anything else (rule K4). An ack on a
            // stored block is true on any disk, and the survivors of a halted log need it (rule O3).
            _ if recovery.horizon().is_none() && !message.is_about_an_old_ack() => {}
            Message::Dispersal(message) => self.on_dispersal_message(from, message),
            Message::Agreement(message) => {
                policy.on_agreement_message(&cx.env, from, &message);
                agreement.handle(cx, lanes, from, message)
            }
            Message::Ledger(message) => {
                if matches!(message, LedgerMessage::WantAck(_)) {
                    policy.on_ack_wanted(&cx.env, from);
                }
                ledger.handle(cx, lanes, agreement, from, message)
            }
        }
    }

    fn on_recovery_message(&mut self, from: ValidatorId, message: RecoveryMessage) {
        let Self { cx, recovery, owner, lanes, agreement, ledger, .. } = self;
        match recovery.handle(cx, lanes, ledger.head(), from, message) {
            Some(Change::Recovered { horizon, generation }) => {
                // It may have been voting until a moment ago, and must not repeat those votes.
                agreement.open(cx, horizon, self.ending.last_block());
                owner.leave_generation(cx, generation);
                self.resend_ack = Backoff::new(cx.now(), RESEND_AFTER);
            }
            Some(Change::Missed) => self.resend_to(from),
            None => {}
        }
    }

    fn on_link_message(&mut self, from: ValidatorId, message: LinkMessage) {
        match message {
            LinkMessage::Ping(nonce, report) => {
                self.policy.on_report(from, report);
                if self.cx.admits(from, 1) {
                    let clock = self.cx.clock.report(self.cx.now());
                    self.cx.send_now([from], LinkMessage::Pong { nonce, clock })
                }
            }
            LinkMessage::Pong { nonce, clock } => {
                let round_trip = self.policy.on_pong(&mut self.cx.env, from, nonce);
                self.cx.clock.on_named(from, clock.time, round_trip);
                self.policy.ticker.on_report(from, clock.beat);
                if self.policy.has_caught_up(&mut self.cx.env, from) {
                    self.repeat(ValidatorSet::from_iter([from]));
                }
            }
            LinkMessage::Overloaded => self.policy.on_overloaded(&mut self.cx.env, from),
            LinkMessage::Complaint(it) => self.policy.on_complaint(&self.cx.env, from, it),
        }
    }

    fn on_dispersal_message(&mut self, from: ValidatorId, message: DispersalMessage) {
        let Self { cx, policy, owner, lanes, ledger, epochs, .. } = self;
        let header = message.header().filter(|it| it.lane != cx.me());
        header.and_then(Header::beat).into_iter().for_each(|beat| policy.ticker.on_tick(beat));
        let has_charter = |hash: &_| epochs.as_ref().is_some_and(|it| it.charter(hash).is_some());
        match message {
            DispersalMessage::Offer(offer) => lanes.on_offer(cx, from, *offer, has_charter),
            DispersalMessage::WantVote(id, as_of) => lanes.on_want_vote(cx, from, id, as_of),
            DispersalMessage::Vote(id, as_of, vote, mark) => {
                if !owner.disperser.has_other_header(id, mark) {
                    self.own_lane().on_vote(from, id, as_of, vote)
                }
            }
            DispersalMessage::TooLate(id) => {
                policy.on_too_late(&cx.env, &owner.disperser, from, id)
            }
            DispersalMessage::Conflict(shown) => owner.on_conflict(cx, from, &shown, ledger.head()),
            DispersalMessage::Certified(certificate) => lanes.on_certificate(cx, from, certificate),
        }
    }

    /// Sends `peer` all that it may have missed and still needs (rule A10).
    pub(super) fn resend_to(&mut self, peer: ValidatorId) {
        let (cx, to) = (&mut self.cx, ValidatorSet::from_iter([peer]));
        self.recovery.ask(cx, &to);
        if self.recovery.horizon().is_some() && cx.thresholds().contains(cx.me()) {
            // A validator that has just begun asks this of itself, and then tells everybody.
            let to = if peer == cx.me() { cx.env.everyone() } else { to };
            self.ledger.ask(cx, peer);
            self.policy.on_offers_lost(&cx.env, &self.owner.disperser, peer);
            self.repeat(to);
        }
    }

    /// Sends what the timers would repeat.
    fn repeat(&mut self, to: ValidatorSet) {
        if self.recovery.horizon().is_some() {
            let cx = &mut self.cx;
            self.ledger.send_newest(cx, to.clone());
            self.lanes.resend(cx, to.clone());
            self.agreement.resend(cx, &to);
            self.ending.resend(cx, to);
        }
    }

    /// Whether this validator takes anything for its lane.
    fn is_taking(&self) -> bool {
        // Checking usually takes one round trip, and what is queued meanwhile is not lost by it.
        self.keeps_seat() && self.trusts_head()
    }

    /// Has `queue` take a submission or barrier, if this validator takes any.
    fn admit(&mut self, ticket: Ticket, queue: impl FnOnce(&mut Self) -> Result<(), Refusal>) {
        let refusal = if self.keeps_seat() { Refusal::Recovering } else { Refusal::Unseated };
        if let Err(why) = if self.is_taking() { queue(self) } else { Err(refusal) } {
            self.cx.emit(Event::Refused { ticket, why });
        }
    }

    fn carry(&mut self, stream: StreamId, checked: CheckedBatch) {
        let digest = checked.digest;
        if self.epochs.as_ref().is_some_and(|it| it.is_unsteady(self.cx.now())) {
            self.own_lane().advise(stream);
        }
        if let Some(copy) = self.ledger.parked_copy(&checked.header).filter(|_| self.is_taking()) {
            return self.owner.parked.add(&mut self.cx, stream, digest, &copy);
        }
        let queued = match self.is_taking() {
            true => self.owner.carried.add(&self.cx, stream, checked),
            false => Err(DropReason::Unavailable),
        };
        if let Err(why) = queued {
            self.cx.emit(Event::Carried(stream, CarryNews::Dropped(digest, why)));
        }
    }

    /// Goes on fetching the recent blocks that end with a lost head (rule K2).
    fn fetch_lost_head(&mut self) {
        let Self { cx, policy, recovery, lanes, agreement, ledger, .. } = self;
        let Some(head) = recovery.lost_head() else { return };
        let blocks = ledger.advance(cx, lanes, agreement, |_, _| None);
        if blocks.is_empty() {
            return ask_for_lost_head(cx, policy, ledger, recovery, head);
        }
        blocks.iter().for_each(|block| self.on_block(block));
        // The leaders of the instances that it has voted in are named by those blocks.
        let records = std::mem::take(&mut self.records);
        self.agreement = Agreement::new(&self.cx, &records, &self.ledger.recent());
        self.recovery.on_head_fetched(&mut self.cx);
    }

    fn drive(&mut self) {
        self.follow_epochs();
        if !self.keeps_seat() {
            self.owner.refuse_waiting(&mut self.cx);
        }
        if !self.has_seat() {
            // A leaver gets no blocks in which to search for the copies of its batches (rule H14).
            if self.recovery.is_disk_old() {
                let roots = Vec::from_iter(self.owner.accepted().map(|(it, _)| it.root));
                roots.into_iter().for_each(|root| self.owner.forget(&mut self.cx, root));
            }
            return;
        }
        self.fetch_lost_head();
        self.recovery.drive(&mut self.cx, &mut self.lanes, &self.ledger);
        let Some(horizon) = self.recovery.horizon() else { return self.ledger.drive(&mut self.cx) };
        self.apply_blocks();
        self.end_epoch();
        self.look_at_clock();
        self.charge_parking();
        let (head, restoration) = (self.head(), self.recovery.restoration());
        self.owner.await_copies(matches!(restoration, Restoration::Unfenced(_)), head);
        let is_in_doubt = self.cx.clock.believed().is_none();
        if self.cx.clock.refuses_transactions() {
            self.owner.refuse_transactions(&mut self.cx, Refusal::ClockInDoubt);
        }
        let knows_the_order = self.recovery.knows_the_order(&self.cx, head);
        // The horizon may count from a block that only a liar has, and that takes traffic to make.
        if knows_the_order || self.waits_in_vain_for_blocks() {
            if restoration.needs_fence(head) {
                self.owner.fence(&mut self.cx, self.ledger.head());
            }
            // An idle cluster would leave a recovery or an epoch unfinished for good (rules K4, K6 and H4).
            let is_ending = self.ending.last_block().is_some_and(|last| head < last);
            let stays = self.keeps_seat() && self.ending.last_block().is_none();
            self.own_lane().tick(knows_the_order && stays);
            let is_restoring = restoration.settled_block(self.ledger.head()).is_none();
            let Self { cx, clog, ledger, .. } = self;
            let has_room = || ledger.storage().has_room_for_chunks();
            match clog.is_clearing(&mut cx.env, ledger.head(), self.unstalled_at, has_room) {
                true => self.own_lane().drive_without_chunks(),
                false => self.own_lane().drive(is_restoring || is_ending),
            }
        }
        if knows_the_order {
            self.lanes.drive(&mut self.cx, || self.ledger.storage().has_room_for_chunks());
        }
        let fit_to_lead =
            !is_in_doubt && self.keeps_up(head) && self.recovery.state(head) == VotingState::Voting;
        let Self { cx, policy, owner, lanes, agreement, ledger, .. } = self;
        ledger.drive(cx);
        catch_up(cx, policy, ledger);
        Views { cx, policy, lanes, agreement, ledger, last: self.ending.last_block() }
            .drive(horizon);

        let busy = owner.has_unordered() || lanes.claimed().next().is_some();
        if let Some((to, ping)) = policy.ping(&mut cx.env, busy || is_in_doubt, fit_to_lead) {
            // A complaint that was lost is repeated with the pings.
            let complaint = policy.complaint(&mut cx.env, head, true).map(LinkMessage::Complaint);
            for message in complaint.into_iter().chain(ping) {
                cx.send_now(to.iter(), message);
            }
        }
        if !busy {
            self.unstalled_at = cx.now();
        }
        if self.resend_ack.due(&mut cx.env) {
            let to = cx.env.repeat_to();
            ledger.send_newest(cx, to.clone());
            self.ending.resend(cx, to);
        }
        if !owner.has_unordered() {
            self.resend_certificates = Backoff::new(cx.now(), RESEND_AFTER);
        } else if self.resend_certificates.due(&mut cx.env) {
            let to = cx.env.repeat_to();
            lanes.resend(cx, to);
        }
    }

    fn apply_blocks(&mut self) {
        loop {
            let Self { cx, policy, lanes, agreement, ledger, .. } = self;
            let sources = |env: &mut _, has_cut| policy.sources_of_block(env, has_cut);
            let blocks = ledger.advance(cx, lanes, agreement, sources);
            blocks.iter().for_each(|block| self.on_block(block));
            let due = self.policy.acks_due(&mut self.cx.env);
            self.ledger.send_newest(&mut self.cx, due);
            if blocks.is_empty() {
                return;
            }
            self.resend_ack = Backoff::new(self.cx.now(), RESEND_AFTER);
            self.unstalled_at = self.cx.now();
        }
    }

    pub(super) fn on_block(&mut self, block: &Arc<FullBlock>) {
        let (number, decision) = (block.block.number, Decision::of(block));
        if block.kept_headers().any(|header| header.lane == self.cx.me()) {
            self.resend_certificates = Backoff::new(self.cx.now(), RESEND_AFTER);
        }
        self.recovery.on_block(&mut self.cx, block);
        self.ending.on_block(&self.cx, block);
        self.own_lane().on_block(block);
        self.lanes.on_block(&mut self.cx, block);
        self.agreement.on_block(&mut self.cx, number, decision.as_ref());
        let proposer = decision.map(|it| it.proof.ballot().proposer.0);
        tracing::debug!(block = %number, proposer, slots = block.headers.len(), "ordered");
        self.policy.on_block(&self.cx.env, block);
    }
}

impl Ordering for Orderer {
    fn handle(&mut self, now: Duration, input: Input) {
        self.cx.env.now = now;
        if let Input::Clock(reading) = input {
            self.cx.clock.on_reading(now, reading);
        }
        self.look_at_clock();
        let cx = &mut self.cx;
        match input {
            Input::Message { from, message } if from != cx.me() && cx.env.listens_to(from) => {
                self.policy.on_heard(&cx.env, from);
                match message.fits(cx.thresholds()) {
                    true => self.receive(from, message),
                    false => cx.env.ignore(from, "a malformed message"),
                }
            }
            Input::Connected(peer) if peer != cx.me() && cx.thresholds().contains(peer) => {
                self.epochs.iter_mut().for_each(|it| it.on_connected(cx, peer));
                self.policy.on_connected(&mut cx.env, peer);
                self.resend_to(peer)
            }
            Input::Message { .. } | Input::Connected(_) | Input::Clock(_) => {}
            Input::ClockMemory(memory) => cx.clock.memory = Some(memory),
            Input::Witness(testimony) => {
                self.recovery.on_witness(cx, self.ledger.head().block.number, testimony)
            }
            Input::Covered(stamp, took) => {
                cx.coverage.on_covered(stamp);
                self.policy.on_witness_write(took);
            }
            Input::Busy(time) => self.policy.on_busy(&mut cx.env, time),
            Input::Bandwidth { uplink, downlink, downlinks } => {
                self.policy.on_bandwidth(&cx.env, [uplink, downlink], &downlinks)
            }
            Input::Submit { ticket, client, session, transactions } => self.admit(ticket, |it| {
                it.policy.on_submitted(&transactions);
                let room = it.policy.queue_bytes(&it.cx.env);
                it.owner.pending.submit(now, ticket, client, session, transactions, room)
            }),
            Input::Carry(stream, checked) => self.carry(stream, *checked),
            Input::Advise(stream) => self.own_lane().advise(stream),
            Input::HangUp(stream) => {
                self.owner.carried.hang_up(stream);
                self.owner.parked.hang_up(stream);
            }
            Input::Barrier { ticket, nonce } => {
                self.admit(ticket, |it| it.owner.pending.add_barrier(ticket, nonce))
            }
            Input::FromMirror { .. } | Input::FromFeed { .. } => {}
            Input::Propose(approved) => self.propose_charter(approved),
            Input::Handover(handover) => self.take_handover(handover),
            Input::HandedOn(root) => self.owner.forget(cx, root),
            Input::TakeOn { ticket, batch, nonce } => {
                self.admit(ticket, |it| it.owner.pending.add_whole(ticket, batch, nonce))
            }
            Input::Prove { slot, block } => {
                if let Some(block) = self.ledger.block(block).filter(|it| it.block.contains(slot)) {
                    self.ledger.prove(cx, &block, slot);
                }
            }
        }
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.cx.env.now = now;
        let entered = self.enter_next_epoch();
        self.look_at_clock();
        for pass in 1.. {
            debug_assert!(pass <= MOST_PASSES, "the orderer never finishes this poll");
            while let Some(message) = self.cx.next_loopback() {
                self.receive(self.cx.me(), message);
            }
            self.cx.env.deadline = now + LONGEST_SLEEP;
            self.drive();
            if !self.cx.has_loopback() && self.cx.env.deadline > now {
                break;
            }
        }
        self.ledger.rewrite_lost_blocks(&mut self.cx);
        // A vote to itself may be the one that completes a certificate.
        let is_pressing = self.agreement.lacks_a_tip() || self.cx.coverage.has_new_votes();
        self.recovery.close_step(&mut self.cx, self.ledger.head().block.number);
        if !self.has_seat() {
            self.cx.retain_messages(Message::spans_epochs);
        }
        // A step has messages of one epoch only, so the next is entered by a poll of its own.
        if self.epochs.as_ref().is_some_and(Epochs::has_ended) {
            self.cx.env.wake_at(now);
        }
        let vote_delay = if is_pressing { Duration::ZERO } else { self.policy.vote_delay() };
        let shown_uplink = self.policy.shown_uplink(&self.cx.env);
        Step { entered, vote_delay, shown_uplink, ..self.cx.take_step() }
    }

    fn deadline(&self) -> Duration {
        self.cx.env.deadline
    }

    fn summary(&self) -> Summary {
        let (env, head) = (&self.cx.env, self.ledger.head());
        Summary {
            epoch: self.cx.epoch(),
            origin: self.cx.origin,
            has_ended: self.ending.last_block().is_some_and(|last| last <= self.head()),
            left_over: self.left_over(),
            state: match self.has_seat() {
                true => self.recovery.state(self.head()),
                false => VotingState::Checking,
            },
            disk_was_old: self.recovery.disk_was_old,
            awaits_witness: self.recovery.awaits_witness(),
            is_only_a_copy: self.recovery.is_unvouched(env),
            awaited_peers: self.recovery.awaited_peers(env),
            block: self.head(),
            first_needed_block: self.head().minus(env.window()).max(env.first_block).next(),
            ordered: head.block.end_slot(),
            time: head.block.time(),
            beat: head.block.beat(),
            clock_doubt: self.cx.clock.doubt(),
            clock_ahead_ms: self.cx.clock.ahead_ms(env),
            clock_memory: self.cx.clock.memory,
            restore_block: self.recovery.restore_block(head),
            restore_to: self.recovery.restore_to(&self.ledger),
            chunk_losses: self.recovery.chunk_losses(),
            cluster_block: self.ledger.cluster_block(&self.cx),
            generation: self.owner.generation(),
            height: head.tip(env.me).height,
            queued_bytes: self.owner.pending.bytes(),
            queue_limit_bytes: self.policy.queue_bytes(env),
            unordered_chunk_bytes: self.lanes.chunk_bytes(&self.cx),
            stalled: env.now.saturating_sub(self.unstalled_at),
            accused: self.lanes.accused(),
            ignored: env.thresholds.validators().filter(|id| !env.listens_to(*id)).collect(),
        }
    }
}
