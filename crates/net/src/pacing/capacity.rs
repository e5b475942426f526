//! The estimate of what one direction of the link carries (rule B3).
//!
//! While there is a queue the link is full, so what it delivers is its capacity, and the estimate
//! falls to a little under that: at once for a long queue, and slowly for a short one. While there is
//! none, the estimate grows: slowly at first, since the last limit is near, and then ever faster, since
//! it has evidently gone. The news of a queue takes a while, and a sudden spurt would overflow it.
//!
//! Many peers may happen to have a queue at once, and that looks like one here. But it soon passes,
//! while a link that has fallen far below its estimate stays full for seconds. So after a brief queue
//! the estimate returns to what the link had shown, unless another came just before.
//!
//! A flood of all peers begins with seconds of such queues, one after the other. The peers then say that they are
//! full too, so for that long the estimate returns after each queue that nearly all of them share.

use std::time::Duration;

use super::parameters::*;
use super::seatless::Seatless;

pub(super) struct Capacity {
    pub rate: f64,
    /// At the downlink of a node without a seat, this decides on the rate.
    pub seatless: Option<Seatless>,
    /// Up to this or [`UNTESTED`], the estimate grows without being tested.
    pub needed: f64,
    /// Whether it holds back the sockets of over f peers, whose lost packets then keep it from being used up.
    pub holds_sockets_back: bool,
    pub queue: Duration,
    /// How long ago there last was a queue. It is very long if there never was one.
    pub since_full: Duration,
    /// Whether all but f peers say that they are full.
    pub are_peers_full: bool,
    /// What the link had shown before the present run of queues, and for how many more seconds that counts.
    before_run: (f64, f64),
    /// The same for the estimate before soundings lowered it.
    before_correction: (f64, f64),
    /// For how many more seconds it grows only by what the link shows, since soundings have found its limit.
    tested_for: f64,
    /// For how many seconds there has been no queue.
    clear_for: f64,
    full: Option<Full>,
}

/// A time in which there is a queue.
struct Full {
    seconds: f64,
    /// The estimate before it, and the least that is left of that if the queue is brief.
    before: f64,
    kept: f64,
    /// For how long the peers were not full too.
    alone: f64,
    delivery: Delivery,
}

/// What the link has delivered since its queue appeared, or last grew by half.
#[derive(Default)]
struct Delivery {
    queue: Duration,
    seconds: f64,
    /// The mean over the last second at most. Lost packets hold up the bytes behind them, which then
    /// come in a rush, so a shorter mean would be far off.
    mean: f64,
    best: f64,
}

impl Delivery {
    /// Takes one tick, and returns the estimate to aim for.
    fn add(&mut self, seconds: f64, queue: Duration, latest: f64, estimate: f64) -> f64 {
        if queue > self.queue.mul_f64(1.5) {
            *self = Self { queue, ..Self::default() };
        }
        self.seconds += seconds;
        self.mean += (latest - self.mean) * seconds / self.seconds.min(1.0);
        // Reports from before a collapse come late, and must not hold the estimate up.
        let keeps_up = self.seconds > AVERAGE.as_secs_f64() && 1.5 * self.mean > FLOOR * estimate;
        // More than the estimate is a rush. A floor under that could lie above what the link carries,
        // and the queue would then never go.
        self.best = if keeps_up { self.best.max(self.mean.min(estimate)) } else { 0.0 };
        // A longer route looks like a queue until it is forgotten. Without a floor, each step down
        // would lower what is delivered, and so call for the next.
        (BACK_OFF * self.mean).max(FLOOR * self.best)
    }
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            rate: UNTESTED,
            seatless: None,
            needed: 0.0,
            holds_sockets_back: false,
            queue: Duration::ZERO,
            since_full: Duration::MAX,
            are_peers_full: false,
            before_run: (0.0, 0.0),
            before_correction: (0.0, 0.0),
            tested_for: 0.0,
            clear_for: 0.0,
            full: None,
        }
    }

    /// So many `seconds` have passed with this `queue`. The link delivered the rate `latest` in
    /// them, and the rate `average` lately.
    pub fn learn(&mut self, seconds: f64, queue: Duration, latest: f64, average: f64) {
        let is_used_up = average > USED_UP * self.rate;
        self.queue = queue;
        self.before_run.1 -= seconds;
        self.tested_for -= seconds;
        self.before_correction.1 -= seconds;
        self.since_full = match queue > FULL {
            true => Duration::ZERO,
            false => self.since_full.saturating_add(Duration::from_secs_f64(seconds)),
        };
        if let Some(seatless) = &mut self.seatless {
            self.rate = seatless.learn(self.rate, seconds, queue, average);
            return;
        }
        if queue > FULL && self.full.is_none() {
            self.tested_for = 0.0;
            let shown = if is_used_up { self.rate.min(BACK_OFF * average) } else { self.rate };
            let kept = if self.clear_for > BRIEF { shown } else { 0.0 };
            if self.clear_for > RUN.0 {
                self.before_run = (shown, RUN.1);
            }
            let (before, delivery) = (self.highest_of_late(), Delivery::default());
            self.full = Some(Full { seconds: 0.0, before, kept, alone: 0.0, delivery });
        }
        // The tick in which the queue has gone still belongs to it, and often has the rush.
        if let Some(full) = &mut self.full {
            full.seconds += seconds;
            full.alone += if self.are_peers_full { 0.0 } else { seconds };
            let aim = full.delivery.add(seconds, queue, latest, self.rate).min(full.before);
            let slowest = 1.0 - 2.0 * queue.saturating_sub(FULL).div_duration_f64(DRAIN);
            self.rate = aim.max(slowest * self.rate);
        }
        if queue <= FULL {
            match self.full.take() {
                Some(full) => {
                    if full.seconds < BRIEF {
                        self.rate = self.rate.max(full.kept);
                    }
                    if full.alone >= BRIEF {
                        self.before_run.1 = 0.0;
                    } else if full.alone < full.seconds && self.before_run.1 > 0.0 {
                        self.rate = self.rate.max(self.before_run.0);
                    }
                    self.clear_for = 0.0;
                }
                None => {
                    let is_held_low = self.holds_sockets_back && self.rate < UNTESTED;
                    self.grow(seconds, is_used_up || is_held_low)
                }
            }
        }
        self.rate = self.rate.clamp(CAPACITIES.0, CAPACITIES.1);
    }

    fn grow(&mut self, seconds: f64, is_used_up: bool) {
        self.clear_for += seconds;
        // A queue that never quite empties would slowly be taken for distance.
        if self.clear_for < DREGS.1 && self.queue > DREGS.0 {
            return;
        }
        if is_used_up || (self.rate < UNTESTED.max(self.needed) && self.tested_for <= 0.0) {
            let boldness =
                if is_used_up { (self.clear_for / CAUTION - 0.5).clamp(0.0, 1.0) } else { 0.0 };
            self.rate *= (seconds * (GROWTH.0 + (GROWTH.1 - GROWTH.0) * boldness * boldness)).exp();
        }
    }

    /// Soundings have found the estimate no lower than the link's rate.
    pub fn on_tight(&mut self) {
        self.tested_for = soundings::TESTED_FOR;
    }

    /// Soundings have shown a new `rate`.
    pub fn correct(&mut self, rate: f64) {
        if rate < self.rate {
            self.on_tight();
            self.clear_for = 0.0;
            self.before_run.1 = 0.0;
            self.before_correction = (self.highest_of_late(), RUN.0);
        }
        self.rate = rate.clamp(CAPACITIES.0, CAPACITIES.1);
    }

    /// The queue for which it has fallen from this `rate` was none, unless stamps show one by now.
    pub fn undo_correction(&mut self, rate: f64) {
        if self.full.is_none() {
            (self.rate, self.tested_for) = (self.rate.max(rate), 0.0);
        }
    }

    /// Soundings take all of a queue for what was just sent, though sockets may be repeating what
    /// they have lost. If the queue lasts, what the link delivers shows better how far it has fallen.
    fn highest_of_late(&self) -> f64 {
        let (before, seconds_left) = self.before_correction;
        if seconds_left > 0.0 { before.max(self.rate) } else { self.rate }
    }

    /// Whether the present queue has outlasted what the estimate's fall takes to drain one.
    pub fn has_standing_queue(&self) -> bool {
        self.full.as_ref().is_some_and(|it| it.seconds > BRIEF)
    }

    /// What the link has delivered behind the present queue, once that is more than one tick.
    pub fn delivery_when_full(&self) -> Option<f64> {
        let delivery = &self.full.as_ref()?.delivery;
        (delivery.seconds > 1.5 * TICK.as_secs_f64()).then_some(delivery.mean)
    }

    /// The rate to spend now: the estimate, less what drains the queue.
    pub fn usable(&self) -> f64 {
        self.rate * (1.0 - self.queue.saturating_sub(FULL).div_duration_f64(DRAIN)).max(FLOOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_knows_how_long_ago_the_link_was_full() {
        let mut capacity = Capacity::new();
        let mut after_a_second_with = |queue| {
            capacity.learn(1.0, queue, 0.0, 0.0);
            capacity.since_full.as_secs()
        };
        let seconds = [FULL, 2 * FULL, FULL, FULL].map(&mut after_a_second_with);
        assert_eq!(seconds, [u64::MAX, 0, 1, 2]);
    }

    #[test]
    fn a_rush_of_late_reports_does_not_hold_the_estimate_above_a_full_link() {
        const LINK: f64 = 1_250_000.0;
        let mut capacity = Capacity { rate: 1.15 * LINK, ..Capacity::new() };
        for tick in 0..100 {
            let delivered = if tick < 10 { 2.0 * LINK } else { LINK };
            capacity.learn(TICK.as_secs_f64(), 4 * FULL, delivered, delivered);
        }
        assert!(capacity.rate < LINK, "{}", capacity.rate / LINK);
    }
}
