//! How fast retrieval may use one direction of this validator's link (rule R5).
//!
//! The rate follows the queue in the network. It rises while the queue is below a target and the
//! rate is what holds retrieval back, and the longer that lasts the faster. It falls while the queue
//! is above, and the further above the faster. Dispersal puts up with a queue several times as long,
//! so where the two compete retrieval gives way, down to a trickle.

use std::time::Duration;

/// A request or a part takes about this long on the link, so that none is a burst by itself.
const PIECE: f64 = 0.012;
const SMALLEST_PIECE: usize = 8 << 10;
/// In bytes a second. The first rate suits the slowest link that a member usually has.
const FIRST_RATE: f64 = 2e6;
const RATES: std::ops::RangeInclusive<f64> = 50e3..=2e9;
/// The rate is adjusted no more often than this.
const TURN: Duration = Duration::from_millis(20);

/// The queue that is aimed for, in seconds. A piece's own time on the link is part of it.
const TARGET: f64 = 0.035;
/// The rate changes by this share a second for each second that the queue is off target.
const GAIN: f64 = 1.3;
/// The most by which the rate's logarithm rises in a second. Any faster, and a tenth of a second
/// would be in the queue before a far peer has told of it.
const FASTEST_RISE: f64 = 1.2;
/// The most by which it falls in one round trip, queue included. What comes out of a long queue was
/// sent long ago, and to fall for all of it would leave nothing of the rate.
const FASTEST_FALL: f64 = 0.7;
const ROUND_TRIP: f64 = 0.3;
const LONGEST_QUEUE: f64 = 3.0;

/// A token bucket with a rate that adapts. One piece may overdraw it.
pub(super) struct Pace {
    /// Bytes a second, before damping.
    level: f64,
    /// In seconds: the last queue, and how long the rate has been the limit with hardly any.
    queue: f64,
    calm: f64,
    credit: f64,
    counted: Duration,
    adjusted: Duration,
    /// Whether the rate has held something back since it was adjusted.
    limited: bool,
}

impl Pace {
    pub fn new() -> Self {
        Self {
            level: FIRST_RATE,
            queue: 0.0,
            calm: FASTEST_RISE,
            credit: 0.0,
            counted: Duration::ZERO,
            adjusted: Duration::ZERO,
            limited: false,
        }
    }

    /// Bytes a second. The queue itself holds it down, by 7% at the target, a quarter at 120 ms and
    /// nine tenths at a second. Without that it would swing, as a change shows a round trip late.
    pub fn rate(&self) -> f64 {
        (self.level / (1.0 + 2.0 * self.queue + 8.0 * self.queue * self.queue)).max(*RATES.start())
    }

    /// The queue in seconds, as last measured.
    pub fn queue(&self) -> f64 {
        self.queue
    }

    /// How many bytes to ask for, or to send, at once.
    pub fn piece(&self) -> usize {
        piece_at(self.rate())
    }

    /// Adds the credit earned until `now`, and adjusts the rate to the `queue` if that is due.
    pub fn advance(&mut self, now: Duration, queue: impl FnOnce() -> Option<f64>) {
        let passed = now.saturating_sub(self.counted).as_secs_f64();
        self.counted = self.counted.max(now);
        self.credit = (self.credit + self.rate() * passed).min(self.piece() as f64);
        if now >= self.adjusted + TURN {
            self.adjust((now - self.adjusted).as_secs_f64(), queue());
            (self.adjusted, self.limited) = (now, false);
        }
    }

    fn adjust(&mut self, passed: f64, queue: Option<f64>) {
        let Some(queue) = queue else {
            self.queue /= 1.0 + passed;
            return;
        };
        self.queue = queue.min(LONGEST_QUEUE);
        // One sample after a long pause is not worth more than any other.
        let (passed, excess) = (passed.min(0.15), self.queue - TARGET);
        let emptiness = (1.0 - self.queue / (0.7 * TARGET)).max(0.0);
        if excess > 0.0 {
            self.calm = 0.0;
            // A rate that is not even used has further to fall before it matters.
            let haste = if self.limited { 1.0 } else { 3.0 };
            let fall = haste * GAIN * excess * (1.0 + excess / TARGET);
            self.level /= 1.0 + passed * fall.min(FASTEST_FALL / (ROUND_TRIP + self.queue));
        } else if self.limited {
            self.calm =
                if emptiness > 0.0 { self.calm + passed } else { self.calm / (1.0 + 8.0 * passed) };
            self.calm = self.calm.min(FASTEST_RISE);
            self.level *= 1.0 + passed * (GAIN * -excess + self.calm * emptiness);
        }
        self.level = self.level.clamp(*RATES.start(), *RATES.end());
    }

    /// `None` if a piece may go now, and otherwise when to look again.
    pub fn held_until(&mut self) -> Option<Duration> {
        let wait = (-self.credit / self.rate()).clamp(0.001, 0.1);
        self.limited |= self.credit < 0.0;
        (self.credit < 0.0).then(|| self.counted + Duration::from_secs_f64(wait))
    }

    /// Something was turned down because the rate is too low for it.
    pub fn turned_down(&mut self) {
        self.limited = true;
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as f64;
    }

    /// Takes back what was spent on bytes that will not come.
    pub fn refund(&mut self, bytes: usize) {
        self.credit += bytes as f64;
    }
}

/// The size of a piece at `rate` bytes a second.
pub(super) fn piece_at(rate: f64) -> usize {
    ((rate * PIECE) as usize).clamp(SMALLEST_PIECE, super::ANSWER_BYTES)
}
