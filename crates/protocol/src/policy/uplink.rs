//! Spending the uplink on offers, at the rate that the mesh has estimated (rules D1 and D2).
//!
//! Offers to everybody cost three times a lane's load, and those to a quorum only twice. A link that
//! is nearly full carries either, but each batch then waits behind the last, and any dip loses
//! packets. So a *crowded* lane offers to few more than a quorum.

use std::time::Duration;

use super::parameters::ordering::batch_limit::BATCH_TIME;
use super::parameters::ordering::uplink::*;
use crate::rate_limiter::RateLimiter;

pub(super) struct Uplink {
    pub pace: RateLimiter,
    /// In bytes a second: what offers to everybody would have taken of late, as of `counted_at`.
    need: f64,
    counted_at: Duration,
}

impl Default for Uplink {
    fn default() -> Self {
        Self { pace: RateLimiter::new(FIRST_RATE, BURST), need: 0.0, counted_at: Duration::ZERO }
    }
}

impl Uplink {
    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        self.pace.amount_in(Duration::from_secs(1)) as f64
    }

    /// Takes a batch whose offers to everybody have so many `bytes`. Says whether the link is too
    /// slow for them, or for the lane's load.
    pub fn is_crowded_by(&mut self, now: Duration, bytes: usize) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let added = bytes as f64 / MEMORY.as_secs_f64();
        self.need = self.need * (-passed.div_duration_f64(MEMORY)).exp() + added;
        // The need is highest just after a batch, and half a batch lower on average.
        bytes > self.pace.amount_in(BATCH_TIME)
            || self.need - added / 2.0 > CROWDED_SHARE * self.rate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_is_crowded_while_its_load_is_near_its_links_rate() {
        for (rate, expected) in [(16e6, &[false][..]), (12e6, &[false, true, false])] {
            let mut uplink = Uplink::default();
            uplink.pace.set_rate(rate);
            let times = (1..=60).chain([80]).map(|step| step * Duration::from_millis(100));
            let mut states = Vec::from_iter(times.map(|now| uplink.is_crowded_by(now, 1_000_000)));
            states.dedup();
            assert_eq!(states, expected);
        }
    }
}
