//! Holding something to a rate.

use std::time::Duration;

use tidelog_core::{Header, Quota, Thresholds};

use crate::wire::retrieval::unclean_overhead;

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

/// How many batches a second a lane with this `quota` may have (rule L7). Nobody who votes knows whether a batch
/// is clean, so the lane's rate of bytes must cover what readers would pay for tiny unclean ones.
pub(crate) fn batches_per_s(quota: Quota, thresholds: Thresholds) -> u64 {
    let covered = quota.bytes_per_s / unclean_overhead(thresholds) as u64;
    covered.max(1).min(quota.batches_per_s.into())
}

/// Holds a lane to all three rates of its quota (rule L7).
#[derive(Clone, Copy, Debug)]
pub(crate) struct QuotaLimiter {
    batches: RateLimiter,
    transactions: RateLimiter,
    bytes: RateLimiter,
}

impl QuotaLimiter {
    /// Allows this `share` of each rate.
    pub fn new(quota: Quota, thresholds: Thresholds, share: f64, burst: Duration) -> Self {
        let limiter = |per_second: u64| RateLimiter::new(share * per_second as f64, burst);
        Self {
            batches: limiter(batches_per_s(quota, thresholds)),
            transactions: limiter(quota.transactions_per_s),
            bytes: limiter(quota.bytes_per_s),
        }
    }

    /// The earliest time at which another batch may pass.
    pub fn ready_at(&self) -> Duration {
        self.batches.ready_at().max(self.transactions.ready_at()).max(self.bytes.ready_at())
    }

    pub fn spend(&mut self, now: Duration, header: &Header) {
        self.batches.spend(now, 1);
        self.transactions.spend(now, header.count as usize);
        self.bytes.spend(now, header.length as usize);
    }
}
