//! How fast to send to a validator that has lately refused something.
//!
//! A refusal means that its queue is full, so sending pauses briefly. Then it goes on at twice the
//! rate at which the validator has been taking transactions: enough to keep its queue full and to
//! find new room within a second, while a client with a large backlog wastes no more of the link
//! on refused bytes than it uses for accepted ones.

use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(40);
/// Pacing ends this long after the last refusal.
const MEMORY: Duration = Duration::from_secs(2);
/// The time over which the rate is averaged, in seconds.
const AVERAGING: f64 = 0.5;
/// The least rate, in bytes a second.
const FLOOR: f64 = 100_000.0;
/// How many seconds of unused allowance may be saved up.
const BURST: f64 = 0.05;

pub(super) struct Pace {
    refused_at: Option<Instant>,
    /// Bytes sent less bytes refused, fading with time.
    taken: f64,
    allowance: f64,
    updated: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { refused_at: None, taken: 0.0, allowance: 0.0, updated: now }
    }

    /// How many bytes may be sent now.
    pub fn allowance(&mut self, now: Instant) -> usize {
        let elapsed = (now - self.updated).as_secs_f64();
        self.updated = now;
        self.taken *= (-elapsed / AVERAGING).exp();
        let rate = FLOOR.max(2.0 * self.taken / AVERAGING);
        self.allowance = (self.allowance + rate * elapsed).min(rate * BURST);
        match self.refused_at.map(|at| now - at) {
            Some(since) if since < PAUSE => 0,
            Some(since) if since < MEMORY => self.allowance as usize,
            _ => usize::MAX,
        }
    }

    pub fn sent(&mut self, bytes: usize) {
        self.taken += bytes as f64;
        self.allowance -= bytes as f64;
    }

    pub fn refused(&mut self, now: Instant, bytes: usize) {
        if self.refused_at.is_none_or(|at| now - at >= MEMORY) {
            self.allowance = 0.0;
        }
        self.refused_at = Some(now);
        self.taken = (self.taken - bytes as f64).max(0.0);
    }
}
