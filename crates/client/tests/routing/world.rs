//! Routers among make-believe validators, on a clock that moves in steps.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_client::routing::{Command, Router, Run};
use tidelog_core::ValidatorId;

use crate::validator::{Answer, Manner, STEP_MS, TRANSACTION_BYTES, Validator};

/// The home of the first gateway. Gateway `i` is at home at validator `i`.
pub const HOME: usize = 0;
static TRANSACTION: Bytes = Bytes::from_static(&[7; TRANSACTION_BYTES as usize]);

/// What became of one transaction.
#[derive(Clone, Default)]
pub struct Fate {
    due_ms: u64,
    gateway: usize,
    saved: Option<(u64, usize)>,
    /// Each of these may put it in the log once.
    accepted_by: Vec<usize>,
}

pub struct World {
    pub validators: Vec<Validator>,
    /// Nothing is saved anywhere.
    pub stalled: bool,
    pub gateways: Vec<Router>,
    fates: Vec<Fate>,
    start: Instant,
    ms: u64,
}

impl World {
    /// One gateway that may fail over, among `n` validators.
    pub fn roaming(n: u16) -> Self {
        Self::with_gateways(n, 1)
    }

    pub fn with_gateways(n: u16, gateways: u16) -> Self {
        Self::seeded(n, gateways, 1)
    }

    /// The `seed` decides in which order each gateway tries the spares.
    pub fn seeded(n: u16, gateways: u16, seed: u64) -> Self {
        let (rng, now) = (&mut ChaCha8Rng::seed_from_u64(seed), Instant::now());
        let router = |home| Router::roaming(now, ValidatorId(home), n, rng);
        Self::new(now, n, (0..gateways).map(router).collect())
    }

    pub fn pinned(n: u16) -> Self {
        let now = Instant::now();
        Self::new(now, n, vec![Router::pinned(now, ValidatorId(0))])
    }

    fn new(start: Instant, n: u16, gateways: Vec<Router>) -> Self {
        let validators = vec![Validator::new(); n.into()];
        Self { validators, stalled: false, gateways, fates: Vec::new(), start, ms: 0 }
    }

    pub fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.ms)
    }

    pub fn home(&mut self) -> &mut Validator {
        &mut self.validators[HOME]
    }

    pub fn change_all(&mut self, change: impl Fn(&mut Validator)) {
        self.validators.iter_mut().for_each(change);
    }

    /// Gives each gateway `count` transactions, and returns their numbers.
    pub fn submit(&mut self, count: u64) -> Range<u64> {
        let (first, now) = (self.fates.len() as u64, self.now());
        for (gateway, router) in self.gateways.iter_mut().enumerate().filter(|_| count > 0) {
            let run = Run::new(self.fates.len() as u64, vec![TRANSACTION.clone(); count as usize]);
            let fate = Fate { due_ms: self.ms, gateway, ..Fate::default() };
            self.fates.resize(run.numbers().end as usize, fate);
            router.submit(now, run);
        }
        first..self.fates.len() as u64
    }

    /// Offers each gateway `per_second` transactions for `seconds`, and returns their numbers.
    pub fn offer(&mut self, per_second: u64, seconds: u64) -> Range<u64> {
        let first = self.fates.len() as u64;
        let due = |step| per_second * step * STEP_MS / 1000;
        for step in 0..seconds * 1000 / STEP_MS {
            self.submit(due(step + 1) - due(step));
            self.step();
        }
        first..self.fates.len() as u64
    }

    pub fn settle(&mut self) {
        let limit = self.ms + 300_000;
        while !self.gateways.iter().all(Router::is_done) {
            assert!(self.ms < limit, "some transactions are never saved");
            self.step();
        }
    }

    pub fn step(&mut self) {
        self.ms += STEP_MS;
        let now = self.now();
        for index in 0..self.validators.len() {
            let validator = &mut self.validators[index];
            if validator.manner == Manner::Dead {
                for gateway in validator.streams.clone() {
                    validator.hang_up(gateway);
                    self.gateways[gateway].broken(now, ValidatorId(index as u16));
                }
            }
            for (gateway, answer) in validator.step(self.ms, self.stalled) {
                self.hear(gateway, index, answer);
            }
        }
        for gateway in 0..self.gateways.len() {
            for command in self.gateways[gateway].poll(now) {
                self.obey(gateway, command);
            }
        }
    }

    fn hear(&mut self, gateway: usize, index: usize, answer: Answer) {
        let (now, id) = (self.now(), ValidatorId(index as u16));
        let router = &mut self.gateways[gateway];
        match answer {
            Answer::Window(window) => router.window(now, id, window),
            Answer::Refused(numbers) => router.refused(id, numbers),
            Answer::Accepted(numbers) => {
                router.accepted(now, id, numbers.clone());
                for number in numbers {
                    let accepted_by = &mut self.fates[number as usize].accepted_by;
                    if !accepted_by.contains(&index) {
                        accepted_by.push(index);
                    }
                }
            }
            Answer::Saved(numbers) => {
                assert!(router.owed(id, numbers.clone()).is_some(), "the bytes must be at hand");
                for number in router.saved(now, id, [numbers]).iter().flat_map(Run::numbers) {
                    let earlier = self.fates[number as usize].saved.replace((self.ms, index));
                    assert_eq!(earlier, None, "{number} is reported saved twice");
                }
            }
        }
    }

    fn obey(&mut self, gateway: usize, command: Command) {
        let now = self.now();
        match command {
            Command::Open(id) if self.validators[id.index()].manner == Manner::Dead => {
                self.gateways[gateway].broken(now, id);
            }
            Command::Open(id) => {
                self.validators[id.index()].streams.insert(gateway);
                self.validators[id.index()].streams_opened += 1;
                self.gateways[gateway].opened(now, id);
            }
            Command::Close(id) => self.validators[id.index()].hang_up(gateway),
            Command::Send(id, run) => {
                self.validators[id.index()].receive(self.ms, gateway, run.numbers());
            }
        }
    }

    fn share(&self, numbers: &Range<u64>, of: impl Fn(&Fate) -> bool) -> f64 {
        let fates = &self.fates[numbers.start as usize..numbers.end as usize];
        fates.iter().filter(|fate| of(fate)).count() as f64 / fates.len() as f64
    }

    pub fn share_at_home(&self, numbers: &Range<u64>) -> f64 {
        self.share(numbers, |fate| fate.saved.is_some_and(|(_, by)| by == fate.gateway))
    }

    pub fn share_within(&self, numbers: &Range<u64>, ms: u64) -> f64 {
        self.share(numbers, |fate| fate.saved.is_some_and(|(at, _)| at - fate.due_ms <= ms))
    }

    pub fn longest_wait_ms(&self) -> u64 {
        let wait = |fate: &Fate| fate.saved.map_or(self.ms, |(at, _)| at) - fate.due_ms;
        self.fates.iter().map(wait).max().unwrap_or(0)
    }

    pub fn saved(&self) -> u64 {
        self.fates.iter().filter(|fate| fate.saved.is_some()).count() as u64
    }

    /// How many more copies have been accepted than there are transactions.
    pub fn repeats(&self) -> u64 {
        self.fates.iter().map(|fate| fate.accepted_by.len().saturating_sub(1) as u64).sum()
    }

    pub fn refused(&self) -> u64 {
        self.validators.iter().map(|validator| validator.refused).sum()
    }

    pub fn streams_opened(&self) -> usize {
        self.validators.iter().map(|validator| validator.streams_opened).sum()
    }
}
