//! Time, and four validators in front of the log.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_chain::{Answer, CallId, Config, Question, Role};
use tidelog_core::{Advice, CarryEvent, DropReason, SignedBatch, Timestamp, ValidatorId};

use crate::copy::{Copy, today};
use crate::log::{Log, Ordered, counting};

pub const TICK: Duration = Duration::from_millis(50);

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub struct World {
    pub now: Duration,
    pub log: Log,
    /// How long a validator takes to order a batch.
    pub save: Duration,
    pub advice: [Advice; 4],
    /// Validators that take batches and give advice, and do nothing else.
    pub withholding: BTreeSet<ValidatorId>,
    /// Validators that claim to take batches at any rate.
    pub boasting: BTreeSet<ValidatorId>,
    /// Validators whose streams say nothing.
    pub silent: BTreeSet<ValidatorId>,
    /// How long each validator's advice takes.
    pub latency: [Duration; 4],
    /// Their wall clocks, which stand still.
    pub clocks: [Timestamp; 4],
    /// How long each keeps its proofs back.
    pub proof_delay: [Duration; 4],
    /// The rate of the link that all uploads share.
    pub link_bytes_per_s: f64,
    link_free_at: Duration,
    /// What a validator does to its answers.
    pub tamper: fn(ValidatorId, Question, &mut Answer),
    /// What is being ordered: when it will be, in which lane, and for which stream of which copy.
    lanes: Vec<(Duration, ValidatorId, usize, CallId, SignedBatch)>,
}

impl World {
    pub fn new() -> Self {
        let advice = Advice {
            interval: TICK,
            bytes: 100_000,
            count: 3,
            bytes_per_s: u64::MAX,
            is_crowded: false,
            largest_bytes: 8_000_000,
            block: Default::default(),
        };
        Self {
            now: seconds(1),
            log: Log::new(),
            save: 4 * TICK,
            advice: [advice; 4],
            withholding: BTreeSet::new(),
            boasting: BTreeSet::new(),
            silent: BTreeSet::new(),
            latency: [Duration::ZERO; 4],
            clocks: [today(); 4],
            proof_delay: [Duration::ZERO; 4],
            link_bytes_per_s: f64::INFINITY,
            link_free_at: Duration::ZERO,
            tamper: |_, _, _| (),
            lanes: Vec::new(),
        }
    }

    /// A copy on an empty folder that has read the chain.
    pub fn start(&mut self, config: Config) -> Copy {
        let mut copy = Copy::new(self.now, config);
        self.run_until(&mut copy, |it| it.payer.role() != Role::Starting);
        copy
    }

    /// Pays `key`, and waits for its outcome.
    pub fn pay(&mut self, copy: &mut Copy, key: &str) -> Duration {
        copy.pay(self.now, key, "data");
        self.run_until(copy, |it| it.outcome(key).is_some())
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, copy: &mut Copy, is_done: impl Fn(&Copy) -> bool) -> Duration {
        let began = self.now;
        while !is_done(copy) {
            assert!(self.now < began + seconds(3600), "it never happens");
            self.tick(&mut [copy]);
        }
        self.now - began
    }

    pub fn run_for(&mut self, copy: &mut Copy, time: Duration) {
        (0..time.div_duration_f64(TICK) as u32).for_each(|_| self.tick(&mut [copy]));
    }

    /// Lets the log run, while no copy does.
    pub fn idle(&mut self, time: Duration) {
        (0..time.div_duration_f64(TICK) as u32).for_each(|_| self.tick(&mut []));
    }

    /// Loses what validators have taken and not yet ordered.
    pub fn void_lanes(&mut self) {
        self.lanes.clear();
    }

    /// Serves these copies for a moment. A copy is told the time only if it has asked for that.
    pub fn tick(&mut self, copies: &mut [&mut Copy]) {
        self.now += TICK;
        let now = self.now;
        self.log.advance(now);
        for (_, lane, place, call, batch) in self.lanes.extract_if(.., |it| it.0 <= now) {
            let digest = batch.header.digest(&counting());
            let ordered = CarryEvent::Ordered(digest, self.log.order_in(lane, now, &batch).into());
            let stream = copies.get_mut(place).and_then(|it| it.streams.get_mut(&call));
            if let Some(stream) = stream {
                stream.news.push((now + self.proof_delay[lane.index()], ordered));
            }
        }
        for (place, copy) in copies.iter_mut().enumerate() {
            copy.follow(now, &self.log);
            self.carry(place, copy);
            for (call, (validator, question)) in std::mem::take(&mut copy.questions) {
                let mut answer = self.log.answer(question).unwrap();
                (self.tamper)(validator, question, &mut answer);
                copy.payer.handle_answer(now, call, answer);
            }
            if copy.payer.awaits_beats() {
                copy.payer.handle_beat(now, self.log.beat());
            }
            if copy.payer.poll_timeout().is_none_or(|at| at <= now) {
                copy.payer.handle_timeout(now);
            }
            copy.drain();
        }
    }

    fn carry(&mut self, place: usize, copy: &mut Copy) {
        let now = self.now;
        for (call, stream) in &mut copy.streams {
            let validator = stream.validator;
            if self.silent.contains(&validator) {
                continue;
            }
            let advice = self.advice[validator.index()];
            let arrives_at = now + self.latency[validator.index()];
            let told = match self.boasting.contains(&validator) {
                true => Advice { interval: Duration::ZERO, ..advice },
                false => advice,
            };
            stream.news.push((arrives_at, CarryEvent::Advice(told)));
            for batch in stream.batches.drain(..) {
                let (digest, bytes) = (batch.header.digest(&counting()), batch.bytes.len());
                let upload = Duration::from_secs_f64(bytes as f64 / self.link_bytes_per_s);
                self.link_free_at = self.link_free_at.max(now) + upload;
                stream.received += bytes as u64;
                stream.news.push((self.link_free_at, CarryEvent::Received(stream.received)));
                let signed_at = batch.header.part.context.map(|it| it.timestamp);
                let clock = self.clocks[validator.index()];
                if signed_at > Some(clock.plus(seconds(5))) {
                    stream.news.push((now, CarryEvent::Dropped(digest, DropReason::Ahead(clock))));
                    continue;
                }
                let is_it = |it: &&Ordered| it.proof.header.payer() == Some(batch.header);
                if let Some(counted) = self.log.chain().rev().take(64).find(is_it) {
                    let proof = CarryEvent::Ordered(digest, counted.proof.clone().into());
                    stream
                        .news
                        .push((self.link_free_at + self.proof_delay[validator.index()], proof));
                    continue;
                }
                let sealed_at = self.link_free_at.max(stream.next_turn);
                stream.next_turn = sealed_at + advice.interval;
                stream.news.push((sealed_at, CarryEvent::Dispersed(digest)));
                if !self.withholding.contains(&validator) {
                    self.lanes.push((sealed_at + self.save, validator, place, *call, batch));
                }
            }
            for (_, event) in stream.news.extract_if(.., |(at, _)| *at <= now) {
                copy.payer.handle_event(now, *call, event);
            }
        }
    }
}
