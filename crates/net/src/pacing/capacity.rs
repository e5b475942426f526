//! How much one direction of the link may be given (rule B3): a good deal less than it carries.
//!
//! While there is a queue the link is full, so what it delivers is its capacity. The rate then falls
//! to a share of that, at once for a long queue and slowly for a short one. The rest is slack, which
//! takes up bursts and small falls of the link before they can become a queue.
//!
//! Only a queue shows the capacity, so the rate creeps up again until it meets one. The news of a queue
//! takes almost half a second, and the slower the rate creeps, the less has piled up by then. Once it
//! has passed the old capacity with no queue, the link has evidently grown, and it speeds up.
//!
//! Bursts, busy processors and the peers' queues all look like a full link for a moment. If each cost
//! a share of the rate, that would soon be gone. So a brief queue on a link that was little used is
//! forgotten, and the rate soon comes back near the higher of the last two at which it met a lasting one.
//!
//! Those two are its own figures. What an uplink delivers is the word of its peers, who may hide bytes,
//! and is too low after losses even if they are honest. So it decides only how far the rate falls at first.

use std::time::Duration;

use super::parameters::*;
use super::queue::Congestion;

pub(super) struct Capacity {
    pub rate: f64,
    pub queue: Duration,
    /// The rates at which the last two lasting queues began, and what the link delivered in the last.
    /// Before any queue there is no capacity to be careful of, and the rate grows as fast as it may.
    met: [f64; 2],
    delivered: f64,
    /// The seconds since the link last overflowed.
    since_overflow: f64,
    /// In a collapse nearly every packet waits for a lost one, and next to nothing is delivered. So
    /// the rate does not fall below this, which itself falls slowly.
    least: f64,
    full: Option<Full>,
}

/// What passes the link, in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    /// What it has delivered in the last tick, and lately.
    pub latest: f64,
    pub average: f64,
    /// Lately, the votes and chunks alone.
    pub unasked: f64,
}

/// A time in which there is a queue.
#[derive(Default)]
struct Full {
    seconds: f64,
    /// The rate before it, and what the link was delivering of that.
    before: f64,
    delivered_before: f64,
    /// What the link has delivered, over the last second at most. Lost packets hold up the bytes
    /// behind them, which then come in a rush, so a shorter mean would be far off.
    mean: f64,
    /// The highest such mean, for as long as the link goes on delivering what it is given.
    best: f64,
    /// Whether it has delivered nothing for a second, which says nothing about its capacity.
    was_cut_off: bool,
}

impl Full {
    /// Takes one tick in which the link was `given` one rate and delivered the `latest`, and returns
    /// the rate to aim for. Around an overflow, what it delivers `is_uneven`.
    fn add(&mut self, seconds: f64, latest: f64, given: f64, is_uneven: bool) -> f64 {
        self.seconds += seconds;
        self.mean += (latest - self.mean) * seconds / self.seconds.min(1.0);
        self.was_cut_off |= self.seconds > 1.0 && self.mean < CAPACITIES.0 / 2.0;
        // Reports from before a collapse come late or in a rush, and must not hold the rate up.
        let keeps_up = !is_uneven && self.seconds > BRIEF && self.mean > USED_UP * given;
        self.best = if keeps_up { self.best.max(self.mean.min(self.before)) } else { 0.0 };
        // A longer route looks like a queue until it is forgotten. Without a floor, each step down
        // would lower what is delivered, and so call for the next.
        (SHARE * self.mean.min(self.before)).max(FLOOR * self.best)
    }
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            rate: FIRST_RATE,
            queue: Duration::ZERO,
            met: [0.0; 2],
            delivered: 0.0,
            since_overflow: RUSH,
            least: 0.0,
            full: None,
        }
    }

    /// So many `seconds` have passed with this `congestion`.
    pub fn learn(&mut self, seconds: f64, congestion: Congestion, traffic: Traffic) {
        let Traffic { latest, average, .. } = traffic;
        let (given, queue) = (self.usable(), congestion.queue());
        self.since_overflow =
            if congestion.overflows { 0.0 } else { self.since_overflow + seconds };
        self.queue = queue;
        self.least = (self.least * SHARE.powf(seconds)).max(self.rate / COLLAPSE);
        if queue > FULL && self.full.is_none() {
            self.full =
                Some(Full { before: self.rate, delivered_before: average, ..Full::default() });
        }
        // The tick in which the queue has gone still belongs to it, and often has the rush.
        self.rate = match &mut self.full {
            Some(full) => {
                let aim = full.add(seconds, latest, given, self.since_overflow < RUSH);
                aim.max(self.rate * (1.0 - 2.0 * excess(queue)))
            }
            None => self.rate * (seconds * self.growth(traffic)).exp(),
        };
        if let Some(full) = self.full.take_if(|_| queue <= FULL) {
            self.recover(full);
        }
        self.rate = self.rate.max(self.least).clamp(CAPACITIES.0, CAPACITIES.1);
    }

    /// A queue has gone.
    fn recover(&mut self, full: Full) {
        let is_brief = full.seconds <= BRIEF;
        let was_little_used = full.delivered_before < FLOOR * full.before;
        if full.was_cut_off || (is_brief && was_little_used) {
            self.rate = full.before;
            return;
        }
        let capacity = if is_brief { full.delivered_before } else { full.best.max(full.mean) };
        if was_little_used && capacity < FLOOR * self.rate {
            // The rate had not yet held anything back, so the queue was somebody else's.
            return;
        }
        if is_brief {
            // Busy processors make these at any rate, so they say nothing against a higher capacity.
            self.met[0] = self.met[0].max(capacity.min(full.before));
        } else {
            // Unless the rate had come up to what was delivered last time, this is the same queue again.
            if full.before >= self.delivered {
                self.met = [full.before, self.met[0]];
            }
            self.delivered = capacity.max(self.least / SHARE);
        }
        self.rate = (SHARE * capacity).min(full.before);
    }

    /// By what share a second the rate grows while there is no queue.
    fn growth(&self, Traffic { average: delivered, unasked, .. }: Traffic) -> f64 {
        let capacity = self.met[0].max(self.met[1]);
        if delivered < FLOOR * self.rate {
            if self.rate < UNTESTED { IDLE_GROWTH } else { 0.0 }
        } else if self.rate < unasked.max(RETURN * capacity) {
            // A rate that holds up chunks is not worth its slack.
            GROWTH.1
        } else if delivered < USED_UP * self.rate {
            0.0
        } else {
            (GROWTH.0 + (self.rate / capacity - 1.0).max(0.0)).min(GROWTH.1)
        }
    }

    /// The rate to spend now, less what drains a long queue.
    pub fn usable(&self) -> f64 {
        self.rate * (1.0 - excess(self.queue)).max(FLOOR)
    }
}

/// The share of the link that would drain `queue` in good time.
fn excess(queue: Duration) -> f64 {
    queue.saturating_sub(FULL).div_duration_f64(DRAIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Liars can flood some peers for a second, and report a queue on their own paths.
    #[test]
    fn a_short_queue_that_goes_by_itself_leaves_a_little_used_link_most_of_its_rate() {
        let (mut link, delivered) = (Capacity::new(), FIRST_RATE / 10.0);
        for tick in 0..20 {
            let delay = if tick < 15 { FULL * 4 / 3 } else { Duration::ZERO };
            let traffic = Traffic { latest: delivered, average: delivered, unasked: delivered };
            link.learn(TICK.as_secs_f64(), Congestion { delay, overflows: false }, traffic);
        }
        assert!(link.rate > FIRST_RATE / 2.0, "{}", link.rate);
    }

    #[test]
    fn a_busy_processor_does_not_wear_the_rate_down() {
        let mut link = Capacity::new();
        for tick in 0..2000 {
            let delay = if tick % 40 == 39 { FULL * 4 / 3 } else { Duration::ZERO };
            let delivered = 0.9 * link.rate.min(FIRST_RATE);
            let traffic = Traffic { latest: delivered, average: delivered, unasked: 0.0 };
            link.learn(TICK.as_secs_f64(), Congestion { delay, overflows: false }, traffic);
            assert!(link.rate > FIRST_RATE / 2.0, "{} after {tick} ticks", link.rate);
        }
    }

    /// A mirror starts on a fast link, with the whole log to fetch.
    #[test]
    fn a_link_that_has_never_been_full_is_not_crept_up_on() {
        let mut link = Capacity::new();
        for _ in 0..60 {
            let traffic = Traffic { latest: link.rate, average: link.rate, unasked: 0.0 };
            link.learn(
                TICK.as_secs_f64(),
                Congestion { delay: Duration::ZERO, overflows: false },
                traffic,
            );
        }
        assert!(link.rate > 4.0 * FIRST_RATE, "{} after three seconds", link.rate);
    }
}
