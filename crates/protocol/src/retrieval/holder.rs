//! What this validator has learned about one peer as a source (rule R4).
//!
//! A peer is *suspect* from when it lies or is late until it next gives a good answer in time.
//! Suspects are asked only when nobody else is left, and now and then for something that another is
//! asked for too. The wait for that second chance doubles each time that the trust was misplaced.

use std::ops::Range;
use std::time::Duration;

use tidelog_core::Slot;

use super::RequestId;

/// What is assumed of a peer that has not answered yet: little, so that each gets tried.
const FIRST_GUESS: f64 = 0.05;
/// A slow answer is half forgotten after this long, since links recover.
const HALF_LIFE: f64 = 4.0;
/// What a missing chunk costs: another round trip, to a worse peer.
const MISS_COST: f64 = 0.6;
const SUSPECT_COST: f64 = 1000.0;
/// A tenth of a second of the slowest link.
const MUCH: usize = 125_000;
/// How long a busy peer is left alone.
const REST: Duration = Duration::from_millis(200);
/// One strike is forgotten after this long without another.
const PARDON: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub(super) struct Holder {
    /// In seconds: the time to an answer, on average lately and at its best.
    latency: Option<(f64, f64)>,
    /// The share of chunks that it lacked lately.
    misses: f64,
    measured: Duration,
    resting_until: Duration,
    /// For a suspect, when it gets its next chance.
    next_chance: Option<Duration>,
    strikes: u32,
    struck: Duration,
    /// The slots that it says it has whole.
    pub whole: Range<Slot>,
    /// The requests that it has not finished, oldest first, each with its size and ideal end.
    open: Vec<(RequestId, usize, Duration)>,
}

impl Holder {
    /// In seconds, how long one more request would probably take.
    pub fn cost(&self, now: Duration, rate: f64) -> f64 {
        let (usual, best) = self.latency.unwrap_or((FIRST_GUESS, FIRST_GUESS));
        let trouble = (usual - best + self.misses * MISS_COST) * memory(now, self.measured);
        let suspicion = if self.is_suspect() { SUSPECT_COST } else { 0.0 };

        // A peer whose link has just collapsed shows nothing else, and must not be given more.
        let waited = self.open.first().map(|(.., ideal)| now.saturating_sub(*ideal).as_secs_f64());
        let overdue = (waited.unwrap_or(0.0) - best).max(0.0);
        best + trouble.max(2.0 * overdue) + 2.0 * self.owed() as f64 / rate + suspicion
    }

    /// Whether its answers, if they are stuck in a link that has collapsed, would block that link for
    /// long. Only hanging up takes them out. A suspect is spared that, or it might never finish.
    pub fn owes_much(&self) -> bool {
        !self.is_suspect() && self.owed() > MUCH
    }

    fn owed(&self) -> usize {
        self.open.iter().map(|(_, bytes, _)| bytes).sum()
    }

    pub fn asked(&mut self, id: RequestId, bytes: usize, ideal: Duration) {
        self.open.push((id, bytes, ideal));
    }

    pub fn ended(&mut self, id: RequestId) {
        self.open.retain(|(open, ..)| *open != id);
    }

    /// Its quickest answer, which is about a round trip.
    pub fn round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.latency.map_or(0.3, |(_, best)| best))
    }

    pub fn is_available(&self, now: Duration) -> bool {
        now >= self.resting_until && self.open.len() < super::message::OPEN_REQUESTS
    }

    pub fn is_suspect(&self) -> bool {
        self.next_chance.is_some()
    }

    /// Whether it is a suspect that should be tried now. It then waits for the chance after.
    pub fn take_chance(&mut self, now: Duration) -> bool {
        let due = self.next_chance.is_some_and(|at| now >= at) && self.is_available(now);
        if due {
            self.next_chance = Some(now + self.probation());
        }
        due
    }

    /// It gave a good answer after `took`, in which it lacked the share `misses`.
    pub fn answered(&mut self, now: Duration, took: Duration, misses: f64, in_time: bool) {
        let (took, memory) = (took.as_secs_f64().min(1.5), memory(now, self.measured));
        let (usual, best) = self.latency.unwrap_or((took, took));
        let usual = best + (usual - best) * memory;
        self.latency = Some((0.7 * usual + 0.3 * took, best.min(took)));
        self.misses = 0.7 * self.misses * memory + 0.3 * misses;
        self.measured = now;
        if in_time {
            self.next_chance = None;
        }
    }

    /// It declined, which is honest, but makes it as poor a choice as one that lacks the chunks.
    pub fn was_busy(&mut self, now: Duration) {
        self.misses = 0.5 * self.misses * memory(now, self.measured) + 0.5;
        self.measured = now;
        self.resting_until = now + REST;
    }

    /// It lied, or was late.
    pub fn failed(&mut self, now: Duration) {
        if !self.is_suspect() {
            let pardons = now.saturating_sub(self.struck).as_secs() / PARDON.as_secs();
            self.strikes = u64::from(self.strikes).saturating_sub(pardons).min(4) as u32 + 1;
            self.struck = now;
            self.next_chance = Some(now + self.probation());
        }
    }

    fn probation(&self) -> Duration {
        Duration::from_secs(1 << self.strikes)
    }
}

/// How much is left by `now` of what was learned `then`.
fn memory(now: Duration, then: Duration) -> f64 {
    let age = now.saturating_sub(then).as_secs_f64() / HALF_LIFE;
    1.0 / (1.0 + age * age)
}
