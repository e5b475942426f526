//! A router among make-believe validators, on a clock that moves in steps.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_client::routing::{Command, Roaming, Router, Run};
use tidelog_core::ValidatorId;

const STEP_MS: u64 = 10;
/// A validator refuses when it has this much work queued.
const QUEUE_MS: f64 = 300.0;
pub const HOME: usize = 0;
static TRANSACTION: Bytes = Bytes::from_static(&[7; 250]);

#[derive(Clone)]
pub struct Validator {
    pub delay_ms: u64,
    pub per_second: u64,
    /// It opens streams, takes transactions, and does nothing with them.
    pub drops: bool,
    pub down: bool,
    pub streams_opened: usize,
    pub refused: u64,
    open: bool,
    busy_until: f64,
    /// When it will accept what, and when it will have saved what.
    queue: VecDeque<(u64, Range<u64>)>,
    answers: VecDeque<(u64, Range<u64>)>,
}

impl Validator {
    fn hang_up(&mut self) {
        self.open = false;
        self.queue.clear();
        self.answers.clear();
    }
}

/// What became of one transaction.
#[derive(Clone, Default)]
pub struct Fate {
    pub due_ms: u64,
    pub saved: Option<(u64, usize)>,
    /// Each of these puts it in the log once.
    pub taken_by: Vec<usize>,
}

pub struct World {
    pub validators: Vec<Validator>,
    /// No validator answers anything.
    pub stalled: bool,
    pub fates: BTreeMap<u64, Fate>,
    pub router: Router,
    start: Instant,
    ms: u64,
}

impl World {
    pub fn roaming(n: u16) -> Self {
        Self::roaming_as(Roaming::NEARBY, n)
    }

    pub fn roaming_as(roaming: Roaming, n: u16) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        Self::new(n, |now| Router::roaming(now, ValidatorId(0), n, roaming, rng))
    }

    pub fn pinned(n: u16) -> Self {
        Self::new(n, |now| Router::pinned(now, ValidatorId(0)))
    }

    fn new(n: u16, router: impl FnOnce(Instant) -> Router) -> Self {
        let validator = Validator {
            delay_ms: 800,
            per_second: 100_000,
            drops: false,
            down: false,
            streams_opened: 0,
            refused: 0,
            open: false,
            busy_until: 0.0,
            queue: VecDeque::new(),
            answers: VecDeque::new(),
        };
        let (start, validators) = (Instant::now(), vec![validator; n.into()]);
        Self {
            validators,
            stalled: false,
            fates: BTreeMap::new(),
            router: router(start),
            start,
            ms: 0,
        }
    }

    pub fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.ms)
    }

    pub fn submit(&mut self, count: u64) -> Range<u64> {
        let run = Run::new(self.fates.len() as u64, vec![TRANSACTION.clone(); count as usize]);
        let (numbers, fate) = (run.numbers(), Fate { due_ms: self.ms, ..Fate::default() });
        self.fates.extend(numbers.clone().map(|number| (number, fate.clone())));
        self.router.submit(self.now(), run);
        numbers
    }

    /// Offers `per_second` transactions for `seconds`, and returns their numbers.
    pub fn offer(&mut self, per_second: u64, seconds: u64) -> Range<u64> {
        let first = self.fates.len() as u64;
        for _ in 0..seconds * 1000 / STEP_MS {
            self.submit(per_second * STEP_MS / 1000);
            self.step();
        }
        first..self.fates.len() as u64
    }

    pub fn settle(&mut self) {
        let limit = self.ms + 300_000;
        while !self.router.is_done() {
            assert!(self.ms < limit, "some transactions are never saved");
            self.step();
        }
    }

    pub fn step(&mut self) {
        self.ms += STEP_MS;
        for index in 0..self.validators.len() {
            self.answer(index);
        }
        for command in self.router.poll(self.now()) {
            self.obey(command);
        }
    }

    fn answer(&mut self, index: usize) {
        let (now, id) = (self.now(), ValidatorId(index as u16));
        let validator = &mut self.validators[index];
        if validator.down && validator.open {
            validator.hang_up();
            self.router.broken(now, id);
        }
        let due = |(at, _): &mut (u64, _)| !self.stalled && *at <= self.ms;
        while let Some((_, numbers)) = validator.queue.pop_front_if(due) {
            self.router.accepted(now, id, numbers);
        }
        while let Some((_, numbers)) = validator.answers.pop_front_if(due) {
            assert!(self.router.owed(id, numbers.clone()).is_some(), "the bytes must be at hand");
            for number in self.router.saved(now, id, [numbers]).iter().flat_map(Run::numbers) {
                let earlier = self.fates.get_mut(&number).unwrap().saved.replace((self.ms, index));
                assert_eq!(earlier, None, "{number} is reported saved twice");
            }
        }
    }

    fn obey(&mut self, command: Command) {
        let now = self.now();
        match command {
            Command::Open(id) if self.validators[id.index()].down => self.router.broken(now, id),
            Command::Open(id) => {
                self.validators[id.index()].open = true;
                self.validators[id.index()].streams_opened += 1;
                self.router.opened(now, id);
            }
            Command::Close(id) => self.validators[id.index()].hang_up(),
            Command::Send(id, run) => {
                let (validator, count) = (&mut self.validators[id.index()], run.numbers().count());
                if validator.drops || !validator.open {
                    return;
                }
                if validator.busy_until > self.ms as f64 + QUEUE_MS {
                    validator.refused += count as u64;
                    return self.router.refused(now, id, run.numbers());
                }
                let work = 1000.0 * count as f64 / validator.per_second as f64;
                validator.busy_until = validator.busy_until.max(self.ms as f64) + work;
                let done = validator.busy_until as u64 + validator.delay_ms;
                validator.answers.push_back((done, run.numbers()));
                validator.queue.push_back((validator.busy_until as u64, run.numbers()));
                for (_, fate) in self.fates.range_mut(run.numbers()) {
                    if !fate.taken_by.contains(&id.index()) {
                        fate.taken_by.push(id.index());
                    }
                }
            }
        }
    }

    pub fn share(&self, numbers: &Range<u64>, of: impl Fn(&Fate) -> bool) -> f64 {
        let matching = self.fates.range(numbers.clone()).filter(|(_, fate)| of(fate)).count();
        matching as f64 / (numbers.end - numbers.start) as f64
    }

    pub fn share_saved_by(&self, numbers: &Range<u64>, validator: usize) -> f64 {
        self.share(numbers, |fate| fate.saved.is_some_and(|(_, by)| by == validator))
    }

    pub fn share_within(&self, numbers: &Range<u64>, ms: u64) -> f64 {
        self.share(numbers, |fate| fate.saved.is_some_and(|(at, _)| at - fate.due_ms <= ms))
    }

    pub fn repeats(&self) -> usize {
        self.fates.values().filter(|fate| fate.taken_by.len() > 1).count()
    }

    pub fn validators_used(&self) -> usize {
        self.validators.iter().filter(|validator| validator.streams_opened > 0).count()
    }
}
