//! A count of bytes in which each fades over about a second. At a steady rate it is a second's worth.

use std::time::Instant;

pub(super) struct Recent {
    bytes: f64,
    at: Instant,
}

impl Recent {
    pub fn new(now: Instant) -> Self {
        Self { bytes: 0.0, at: now }
    }

    pub fn add(&mut self, now: Instant, bytes: usize) {
        *self = Self { bytes: self.faded(now) + bytes as f64, at: now };
    }

    pub fn bytes(&self, now: Instant) -> usize {
        self.faded(now) as usize
    }

    fn faded(&self, now: Instant) -> f64 {
        self.bytes * (-(now - self.at).as_secs_f64()).exp()
    }
}
