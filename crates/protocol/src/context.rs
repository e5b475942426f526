//! What the rules act through: the keys, and the step that is being built.
//!
//! Whatever is put here goes out to the world. No module leaves anything here for another.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    BlockNumber, Digest, Epoch, Lease, Rules, Signer, Thresholds, ValidatorId, ValidatorSet,
    Verifier, codec,
};

use crate::answer_budget::AnswerBudget;
use crate::charged_parking::ChargedParking;
use crate::check_budget::CheckBudget;
use crate::clock::Clock;
use crate::coverage::{Coverage, Wait};
use crate::env::Env;
use crate::rate_limiter::RateLimiter;
use crate::step::{Event, Outgoing, Step, Write};
use crate::wire::{Key, Message, Record, WitnessStamp};

/// What each peer may make this validator look up, sign or send again, in requests a second.
const REQUESTS_PER_S: f64 = 200.0;
/// An answer counts as this many requests, and as one more for every so many bytes.
const ANSWER_REQUESTS: usize = 4;
const REQUEST_BYTES: usize = 2000;

pub(crate) struct Context {
    pub env: Env,
    pub clock: Clock,
    pub verifier: Arc<dyn Verifier>,
    pub signer: Arc<dyn Signer>,
    /// The epoch's [origin](Epoch::origin).
    pub origin: Digest,
    pub coverage: Coverage,
    pub charged_parking: ChargedParking,
    step: Step,
    /// The step's messages whose wait is settled when it is closed.
    posted: Vec<Outgoing>,
    /// Whether `step` has a record that peers will rely on.
    promised: bool,
    /// Messages to itself, but for votes, which `coverage` holds back.
    loopback: VecDeque<Message>,
    request_budgets: Vec<RateLimiter>,
    answer_budget: AnswerBudget,
    check_budget: CheckBudget,
}

fn request_budgets(thresholds: Thresholds) -> Vec<RateLimiter> {
    vec![RateLimiter::new(REQUESTS_PER_S, Duration::from_secs(1)); thresholds.n]
}

impl Context {
    pub fn new(
        verifier: Arc<dyn Verifier>,
        signer: Arc<dyn Signer>,
        now: Duration,
        seed: u64,
    ) -> Self {
        let env = Env::new(signer.id(), verifier.thresholds(), verifier.rules().clone(), now, seed);
        Self {
            request_budgets: request_budgets(env.thresholds),
            answer_budget: AnswerBudget::new(env.thresholds),
            check_budget: CheckBudget::new(env.thresholds),
            env,
            clock: Clock::default(),
            verifier,
            signer,
            origin: Digest::ZERO,
            coverage: Coverage::default(),
            charged_parking: ChargedParking::default(),
            step: Step::default(),
            posted: Vec::new(),
            promised: false,
            loopback: VecDeque::new(),
        }
    }

    /// Whether a batch with this `nonce` is a leaver's piece whose lease ends before `block` (rule L5).
    pub fn has_expired(&self, nonce: &Digest, block: BlockNumber) -> bool {
        Lease::of(nonce).is_some_and(|it| it.last < block)
    }

    /// Whether it has expired in any of the instances that `head` opens.
    pub fn is_expiring(&self, nonce: &Digest, head: BlockNumber) -> bool {
        self.has_expired(nonce, head.plus(self.env.window()))
    }

    /// Takes up the keys and rules of `epoch`. The messages of the epoch before that have not left never do.
    pub fn enter(&mut self, epoch: &Epoch) {
        self.verifier = epoch.verifier.clone();
        self.signer = epoch.signer.clone().unwrap_or_else(|| self.signer.clone());
        self.origin = epoch.origin();
        self.env.rules = epoch.verifier.rules().clone();
        self.env.first_block = epoch.first_block.block.number;
        self.env.first_leader = epoch.charter.terms().first_leader;
        self.retain_messages(|_| false);
        self.coverage.raise_basis();
        self.clock.forget_peers();
        let thresholds = epoch.verifier.thresholds();
        if thresholds != self.env.thresholds {
            self.env.resize(thresholds);
            self.request_budgets = request_budgets(thresholds);
            self.answer_budget = AnswerBudget::new(thresholds);
            self.check_budget = CheckBudget::new(thresholds);
        }
        self.step.writes.extend(Write::sizes(epoch));
    }

    /// Drops the messages that have not left, unless `keeps` picks them.
    pub fn retain_messages(&mut self, keeps: fn(&Message) -> bool) {
        for queue in self.step.queues().into_iter().chain([&mut self.posted]) {
            queue.retain(|it| keeps(&it.message));
        }
        self.coverage.retain_votes(keeps);
        self.loopback.retain(keeps);
    }

    pub fn epoch(&self) -> u64 {
        self.verifier.epoch()
    }

    pub fn me(&self) -> ValidatorId {
        self.env.me
    }

    pub fn thresholds(&self) -> Thresholds {
        self.env.thresholds
    }

    pub fn rules(&self) -> &Rules {
        &self.env.rules
    }

    pub fn now(&self) -> Duration {
        self.env.now
    }

    /// Sends as soon as rules K1 and K7 allow for that kind of message, as do the next three.
    pub fn send(&mut self, to: ValidatorId, message: impl Into<Message>) {
        self.send_to([to].into_iter().collect(), message);
    }

    pub fn broadcast(&mut self, message: impl Into<Message>) {
        self.send_to(self.env.everyone(), message);
    }

    pub fn send_to(&mut self, to: ValidatorSet, message: impl Into<Message>) {
        self.post(to, message.into(), false);
    }

    /// The message may wait a moment, to share a packet with the next one.
    pub fn send_lazily(&mut self, to: ValidatorSet, message: impl Into<Message>) {
        self.post(to, message.into(), true);
    }

    fn post(&mut self, mut to: ValidatorSet, message: Message, lazy: bool) {
        if to.contains(self.me()) {
            to.remove(self.me());
            match message.is_vote() {
                true => self.coverage.hold(message.clone()),
                false => self.loopback.push_back(message.clone()),
            }
        }
        if !to.is_empty() {
            self.posted.push(Outgoing { to, message, lazy });
        }
    }

    /// Sends to other validators without waiting for the disk, so it must promise nothing.
    pub fn send_now(
        &mut self,
        to: impl IntoIterator<Item = ValidatorId>,
        message: impl Into<Message>,
    ) {
        let (me, message) = (self.me(), message.into());
        assert!(!message.is_promise(), "a promise must wait for the disk (rule K1)");
        let to: ValidatorSet = to.into_iter().filter(|peer| *peer != me).collect();
        if !to.is_empty() {
            self.step.now.push(Outgoing { to, message, lazy: false });
        }
    }

    /// Whether `peer` has the budget for a request that costs as much as `requests` small ones.
    pub fn admits(&mut self, peer: ValidatorId, requests: usize) -> bool {
        let budget = &mut self.request_budgets[peer.index()];
        let admitted = budget.ready_at() <= self.env.now;
        if admitted {
            budget.spend(self.env.now, requests);
        }
        admitted
    }

    /// The same for a request that gets an [answer](Self::answer), which may be large.
    pub fn may_answer(&mut self, peer: ValidatorId, requests: usize) -> bool {
        self.answer_budget.allows(self.env.now, peer) && self.admits(peer, requests)
    }

    /// Whether `peer` has the budget to have aggregates verified that may bring nothing.
    pub fn may_verify_for(&self, peer: ValidatorId) -> bool {
        self.check_budget.allows(self.env.now, peer)
    }

    /// Charges `peer` for so many true aggregates that were verified in vain.
    pub fn verified_in_vain(&mut self, peer: ValidatorId, aggregates: usize) {
        self.check_budget.charge(self.env.now, peer, aggregates);
    }

    /// Sends the answer to a request that was [admitted](Self::may_answer). Its cost is known only now,
    /// and is charged in full even if that overdraws the peer's budget.
    pub fn answer(&mut self, peer: ValidatorId, message: impl Into<Message>) {
        let message = message.into();
        let bytes = codec::encode(&message).len();
        self.answer_budget.charge(self.env.now, peer, bytes);
        let cost = ANSWER_REQUESTS + bytes / REQUEST_BYTES;
        self.request_budgets[peer.index()].spend(self.env.now, cost);
        self.send(peer, message);
    }

    /// Stores a record that peers will rely on, so that the counter rises with it (rule K2).
    pub fn promise(&mut self, record: &Record) {
        self.promised = true;
        self.store(record);
    }

    pub fn store(&mut self, record: &Record) {
        self.write(Write::record(record));
    }

    pub fn delete(&mut self, key: Key) {
        self.write(Write::Forget { key: codec::encode(&key).into() });
    }

    pub fn write(&mut self, write: Write) {
        self.step.writes.push(write);
    }

    pub fn emit(&mut self, event: Event) {
        self.step.events.push(event);
    }

    pub fn has_writes(&self) -> bool {
        !self.step.writes.is_empty()
    }

    /// Whether anything was [promised](Self::promise) since the last call.
    pub fn take_promised(&mut self) -> bool {
        mem::take(&mut self.promised)
    }

    /// Ends the step, which may have a new `stamp`, and settles what each message waits for.
    pub fn close_step(&mut self, stamp: Option<WitnessStamp>) {
        self.coverage.close_step(self.env.now, stamp);
        if self.coverage.has_covered_vote() {
            self.env.wake_at(self.env.now);
        }
        let step = &mut self.step;
        (step.stamp, step.awaits_cover) = (stamp, self.coverage.holds_votes());
        step.basis = self.coverage.basis().map_or(0, |it| it.counter);
        for outgoing in self.posted.drain(..) {
            match Wait::of(&outgoing.message, &self.env.rules) {
                Wait::Nothing if self.coverage.is_basis_covered() => step.now.push(outgoing),
                Wait::Nothing | Wait::Disk => step.after_sync.push(outgoing),
                Wait::Witness => step.after_witness.push(outgoing),
            }
        }
    }

    /// Lets the closed step's promises go only to `allowed` peers. Returns who gets an ack, and who
    /// gets a promise that waits for the witness.
    pub fn restrict_promises(&mut self, allowed: &ValidatorSet) -> [ValidatorSet; 2] {
        let [_, acked, promised] = self.step.queues().map(|queue| {
            let mut to = ValidatorSet::default();
            queue.retain_mut(|outgoing| {
                if outgoing.message.is_promise() {
                    outgoing.to.keep_only(allowed);
                    to.extend(outgoing.to.iter());
                }
                !outgoing.to.is_empty()
            });
            to
        });
        [acked, promised]
    }

    /// Puts `message` ahead of the closed step's messages that have the same `wait`.
    pub fn preface(&mut self, wait: Wait, to: ValidatorSet, message: Message) {
        let queue = match wait {
            Wait::Nothing => &mut self.step.now,
            Wait::Disk => &mut self.step.after_sync,
            Wait::Witness => &mut self.step.after_witness,
        };
        // Lazy, so that it shares a packet with the promise that follows it.
        queue.insert(0, Outgoing { to, message, lazy: true });
    }

    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn next_loopback(&mut self) -> Option<Message> {
        self.coverage.take_covered_vote().or_else(|| self.loopback.pop_front())
    }

    pub fn take_step(&mut self) -> Step {
        debug_assert!(self.posted.is_empty(), "a step is closed before it is taken");
        Step { epoch: self.epoch(), ..mem::take(&mut self.step) }
    }
}

impl Write {
    /// What the stores must know of `epoch`, if the number of seats has ever changed.
    pub(crate) fn sizes(epoch: &Epoch) -> Option<Self> {
        let sizes = epoch.verifier.sizes();
        (sizes.changes() > 0).then(|| Self::Sizes(sizes.clone()))
    }

    pub(crate) fn record(record: &Record) -> Self {
        Self::Record { key: codec::encode(&record.key()).into(), value: codec::encode(record) }
    }
}
