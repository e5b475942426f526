//! The estimate of the downlink of a node without a seat (rule B3).
//!
//! Such a node has no votes to protect and lives by its downloads, so an estimate that is too low is
//! as bad as one that is too high. On a queue the estimate falls to the best that the link has
//! lately delivered. Without one it grows, and quickly only while the link delivers nearly all of it.
//! An estimate that runs ahead of the link lets the next burst overflow it, and the senders then take
//! a second to recover.
//!
//! A shallow queue that overflows delays packets by no more than busy processors can. Both count at
//! first. But a queue comes and goes as the estimate follows it, so a delay that lasts is not one.

use std::time::Duration;

use super::parameters::seatless::*;
use super::parameters::{CAPACITIES, FULL};

#[derive(Default)]
pub(super) struct Seatless {
    /// The delay that all paths share, with what [`TOLERATED`] takes off the queue.
    pub delay: Duration,
    /// What the link delivers, without the rushes that follow lost packets, and the most of that lately.
    mean: f64,
    best: f64,
    /// For how many seconds there has been such a delay.
    delayed_for: f64,
    /// For how many more seconds the estimate has been used up than not, since the last queue.
    used_for: f64,
    /// The estimate before that delay, unless the link has since proven to be full.
    before: f64,
}

impl Seatless {
    /// The estimate after `rate`, once so many `seconds` have passed with this `queue`. The link has
    /// lately delivered the rate `average`.
    pub fn learn(&mut self, rate: f64, seconds: f64, queue: Duration, average: f64) -> f64 {
        let (is_full, is_delayed) = (queue > FULL, self.delay > SLIGHT);
        // Loss is reported for seconds after its queue has gone, while the senders are still slow.
        let has_queue = is_delayed || (is_full && self.delay > FULL / 3);
        let memory = if has_queue { MEMORY.1 } else { MEMORY.0 };
        self.mean += (average - self.mean) * (seconds / SMOOTHING).min(1.0);
        self.best = self.mean.max(self.best * (-seconds / memory).exp());
        if is_full {
            (self.before, self.delayed_for) = (0.0, 0.0);
        } else if is_delayed {
            self.delayed_for += seconds;
        } else {
            (self.before, self.delayed_for) = (rate, 0.0);
        }
        let rate = if is_full || (is_delayed && self.delayed_for < LASTING) {
            self.used_for = 0.0;
            rate.clamp(LEAST * self.best, self.best)
        } else {
            let change = if average > USED_UP * rate { seconds } else { -seconds };
            self.used_for = (self.used_for + change).max(0.0);
            let rate = rate.max(self.before);
            let growth = (BOLDNESS * self.used_for).clamp(GROWTH.0, GROWTH.1);
            rate.max((rate * (seconds * growth).exp()).min(UNTESTED.max(2.0 * self.best)))
        };
        rate.clamp(CAPACITIES.0, CAPACITIES.1)
    }
}

#[cfg(test)]
mod tests {
    use super::super::parameters::TICK;
    use super::*;

    const LINK: f64 = 12.5e6;

    /// The estimate three seconds after an overflow, if the senders then deliver this `share` of it.
    fn after_an_overflow(share: f64) -> f64 {
        let (mut estimate, mut rate) = (Seatless::default(), UNTESTED);
        for tick in 0..120 {
            let (queue, average) =
                if tick < 60 { (4 * FULL, LINK) } else { (Duration::ZERO, share * rate) };
            rate = estimate.learn(rate, TICK.as_secs_f64(), queue, average);
        }
        rate / LINK
    }

    #[test]
    fn the_estimate_grows_quickly_only_while_it_is_used_up() {
        assert!(after_an_overflow(0.4) < 2.2, "{}", after_an_overflow(0.4));
        assert!(after_an_overflow(1.0) > 5.0, "{}", after_an_overflow(1.0));
    }
}
