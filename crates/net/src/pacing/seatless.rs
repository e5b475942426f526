//! The estimate of the downlink of a node without a seat (rule B3).
//!
//! Such a node has no votes to protect and lives by its downloads, so an estimate that is too low is
//! as bad as one that is too high. On a queue the estimate becomes the best that the
//! link has lately delivered, and without one it grows within a second or two.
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
    best: f64,
    /// For how many seconds there has been no such delay, or else there has been one.
    clear_for: f64,
    delayed_for: f64,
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
        self.best = average.max(self.best * (-seconds / memory).exp());
        if is_full {
            (self.before, self.delayed_for) = (0.0, 0.0);
        } else if is_delayed {
            self.delayed_for += seconds;
        } else {
            (self.before, self.delayed_for) = (rate, 0.0);
        }
        let rate = if is_full || (is_delayed && self.delayed_for < LASTING) {
            self.clear_for = 0.0;
            self.best
        } else {
            self.clear_for += seconds;
            let rate = rate.max(self.before);
            let growth = (GROWTH.0 + self.clear_for).min(GROWTH.1);
            rate.max((rate * (seconds * growth).exp()).min(UNTESTED.max(2.0 * self.best)))
        };
        rate.clamp(CAPACITIES.0, CAPACITIES.1)
    }
}
