//! The estimate of what one direction of the link carries (rule B3).
//!
//! While there is a queue the link is full, so what it delivers is its capacity, and the estimate
//! falls to a little under that: at once for a long queue, and slowly for a short one. While there is
//! none, the estimate grows: slowly at first, since the last limit is near, and then fast, since it
//! has evidently gone.

use std::time::Duration;

use super::parameters::*;

pub(super) struct Capacity {
    pub rate: f64,
    pub queue: Duration,
    /// For how many seconds there has been no queue.
    clear_for: f64,
    full: Option<Full>,
}

/// What the link has delivered since its queue appeared, or last grew by half.
struct Full {
    queue: Duration,
    /// The estimate before there was any queue.
    before: f64,
    seconds: f64,
    /// The mean over the last second at most. Lost packets hold up the bytes behind them, which then
    /// come in a rush, so a shorter mean would be far off.
    mean: f64,
    best: f64,
}

impl Capacity {
    pub fn new() -> Self {
        Self { rate: UNTESTED, queue: Duration::ZERO, clear_for: 0.0, full: None }
    }

    /// So many `seconds` have passed with this `queue`. The link delivered the rate `latest` in
    /// them, and the rate `average` lately.
    pub fn learn(&mut self, seconds: f64, queue: Duration, latest: f64, average: f64) {
        // The tick in which the queue has gone still belongs to it, and often has the rush.
        if queue > FULL || self.full.is_some() {
            self.follow_delivery(seconds, queue, latest);
        }
        self.queue = queue;
        if queue <= FULL {
            (self.full, self.clear_for) = (None, self.clear_for + seconds);
            let is_used_up = average > USED_UP * self.rate;
            if is_used_up || self.rate < UNTESTED {
                let is_bold = is_used_up && self.clear_for > CAUTION;
                self.rate *= (seconds * if is_bold { GROWTH.1 } else { GROWTH.0 }).exp();
            }
        }
        self.rate = self.rate.clamp(CAPACITIES.0, CAPACITIES.1);
    }

    fn follow_delivery(&mut self, seconds: f64, queue: Duration, latest: f64) {
        let before = self.full.as_ref().map_or(self.rate, |full| full.before);
        self.full.take_if(|full| queue > full.queue.mul_f64(1.5));
        let full =
            self.full.get_or_insert(Full { queue, before, seconds: 0.0, mean: 0.0, best: 0.0 });
        full.seconds += seconds;
        full.mean += (latest - full.mean) * seconds / full.seconds.min(1.0);
        if full.seconds > AVERAGE.as_secs_f64() {
            full.best = full.best.max(full.mean);
        }
        // A longer route looks like a queue until it is forgotten. Without a floor, each step down
        // would lower what is delivered, and so call for the next.
        let aim = (BACK_OFF * full.mean).max(FLOOR * full.best).min(before);
        let slowest = 1.0 - 2.0 * queue.saturating_sub(FULL).div_duration_f64(DRAIN);
        (self.rate, self.clear_for) = (aim.max(slowest * self.rate), 0.0);
    }

    /// The rate to spend now: the estimate, less what drains the queue.
    pub fn usable(&self) -> f64 {
        self.rate * (1.0 - self.queue.saturating_sub(FULL).div_duration_f64(DRAIN)).max(FLOOR)
    }
}
