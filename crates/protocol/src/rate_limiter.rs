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

    /// From `now` on it earns at another rate. What it owes and what it may save up stay the same amounts, or liars
    /// could gain by passing the spare batches around.
    pub fn earn_at(&mut self, now: Duration, per_second: f64) {
        if per_second != self.per_second {
            let stretch = std::mem::replace(&mut self.per_second, per_second) / per_second;
            self.paid_until = now + self.paid_until.saturating_sub(now).mul_f64(stretch);
            self.burst = self.burst.mul_f64(stretch);
        }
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

/// Nobody who votes knows whether a batch is clean, so a lane's rate of bytes must cover what readers would pay
/// for tiny unclean ones. This is how many it covers.
pub(crate) fn covered_batches_per_s(quota: Quota, thresholds: Thresholds) -> u64 {
    quota.bytes_per_s / unclean_overhead(thresholds) as u64
}

/// How many batches a second a lane with this `quota` may always have (rule L7).
pub(crate) fn batches_per_s(quota: Quota, thresholds: Thresholds) -> u64 {
    covered_batches_per_s(quota, thresholds).max(1).min(quota.batches_per_s.into())
}

/// The batches, transactions and bytes that a lane with this `quota` may always have in a second.
pub(crate) fn rates(quota: Quota, thresholds: Thresholds) -> [f64; 3] {
    [batches_per_s(quota, thresholds), quota.transactions_per_s, quota.bytes_per_s]
        .map(|it| it as f64)
}

/// What a batch uses of each of those [`rates`].
pub(crate) fn amounts(header: &Header) -> [usize; 3] {
    [1, header.count as usize, header.length as usize]
}

/// Holds an owner to all three rates of its quota (rule L7).
#[derive(Clone, Copy, Debug)]
pub(crate) struct QuotaLimiter([RateLimiter; 3]);

impl QuotaLimiter {
    /// Allows this `share` of each rate.
    pub fn new(quota: Quota, thresholds: Thresholds, share: f64, burst: Duration) -> Self {
        Self(rates(quota, thresholds).map(|rate| RateLimiter::new(share * rate, burst)))
    }

    /// The lane's part of the spare batches has changed.
    pub fn set_batches_per_s(&mut self, now: Duration, rate: f64) {
        let [batches, ..] = &mut self.0;
        batches.earn_at(now, rate);
    }

    /// The earliest time at which another batch may pass.
    pub fn ready_at(&self) -> Duration {
        self.0.iter().map(RateLimiter::ready_at).max().unwrap_or_default()
    }

    pub fn spend(&mut self, now: Duration, header: &Header) {
        self.0.iter_mut().zip(amounts(header)).for_each(|(it, amount)| it.spend(now, amount));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_that_is_high_for_short_moments_allows_no_more_than_its_average() {
        let (mut limiter, mut spent) = (RateLimiter::new(5.0, Duration::from_secs(2)), 0);
        for tick in 0..1000 {
            let now = Duration::from_millis(100 * tick);
            limiter.earn_at(now, if tick % 10 == 0 { 15.0 } else { 5.0 });
            while tick % 10 == 0 && limiter.ready_at() <= now {
                limiter.spend(now, 1);
                spent += 1;
            }
        }
        assert!((99 * 6 + 10..=99 * 6 + 11).contains(&spent), "{spent}");
    }
}
