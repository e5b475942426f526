//! Holding something to a rate.

use std::time::Duration;

/// A token bucket that may be overdrawn, so that an amount above the burst passes too, and one that
/// is known only afterwards can still be charged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RateLimiter {
    per_second: f64,
    burst: Duration,
    /// When all that was spent so far will have been earned.
    paid_until: Duration,
}

impl RateLimiter {
    pub fn new(per_second: f64, burst: Duration) -> Self {
        Self { per_second, burst, paid_until: Duration::ZERO }
    }

    pub fn set_rate(&mut self, per_second: f64) {
        self.per_second = per_second;
    }

    /// How much it allows in `time`.
    pub fn amount_in(&self, time: Duration) -> usize {
        (self.per_second * time.as_secs_f64()) as usize
    }

    /// The earliest time at which more may be spent.
    pub fn ready_at(&self) -> Duration {
        self.paid_until.saturating_sub(self.burst)
    }

    pub fn spend(&mut self, now: Duration, amount: usize) {
        let cost = Duration::from_secs_f64(amount as f64 / self.per_second);
        self.paid_until = self.paid_until.max(now) + cost;
    }
}
