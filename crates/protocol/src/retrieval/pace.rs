//! How fast retrieval may use one direction of this validator's link (rule R5).
//!
//! The rate follows the queue in the network. It rises while the queue is below a target and the
//! rate is what holds retrieval back, and the longer that lasts the faster. It falls while the queue
//! is above, and the further above the faster. Dispersal puts up with a queue several times as long,
//! so where the two compete retrieval gives way, down to a trickle.

use std::fmt;
use std::time::Duration;

/// A request or a part takes about this long on the link, so that none is a burst by itself.
const PIECE: f64 = 0.012;
const SMALLEST_PIECE: usize = 4 << 10;
/// In bytes a second. The first rate suits the slowest link that a member usually has.
const FIRST_RATE: f64 = 2e6;
const RATES: std::ops::RangeInclusive<f64> = 20e3..=2e9;
/// The rate is adjusted no more often than this.
const TURN: Duration = Duration::from_millis(20);

/// The queues that are aimed for, in seconds. A piece's own time on the link is part of them. The
/// uplink's is the shorter because a queue on all of a reader's sources looks to it like its own.
pub(super) const DOWNLINK_TARGET: f64 = 0.035;
pub(super) const UPLINK_TARGET: f64 = 0.018;
/// The rate changes by this share a second for each second that the queue is off target.
const GAIN: f64 = 1.3;
/// The most by which the rate's logarithm rises in a second. Any faster, and a tenth of a second
/// would be in the queue before a far peer has told of it.
const FASTEST_RISE: f64 = 1.2;
/// The most by which it falls in one round trip, queue included. What comes out of a long queue was
/// sent long ago, and to fall for all of it would leave nothing of the rate.
const FASTEST_FALL: f64 = 0.7;
const ROUND_TRIP: f64 = 0.3;
/// No peer can make a queue count for more than this.
const LONGEST_QUEUE: f64 = 3.0;
/// A queue that stands at this for a while means overload, perhaps twentyfold: a link that drops
/// packets never shows much more.
const CONGESTED: f64 = 0.060;
/// Below this rate the link is so slow that votes are waiting for it. The gaps between dispersal's
/// bursts are then not worth using, so the rate rises only after a while without any.
const SCARCE: f64 = 500e3;
const QUIET: f64 = 2.0;
/// In bytes a second: rising is as if the rate were this much higher, or it would take long to get
/// off the floor.
const HEAD_START: f64 = 300e3;
/// How far back averages look, in seconds.
const MEMORY: f64 = 0.5;
/// The rate does not rise beyond this many times what is used. That much is on its way when a link
/// collapses, and all of it must get through before a vote does.
const HEADROOM: f64 = 1.6;

/// A token bucket with a rate that adapts. One piece may overdraw it.
pub(super) struct Pace {
    /// Bytes a second, before damping.
    level: f64,
    target: f64,
    /// In seconds: the last queue, and how long the rate has been the limit with hardly any.
    queue: f64,
    calm: f64,
    /// The queue on average over the last second or so.
    standing: f64,
    /// For how long it has not been [`CONGESTED`] even for a moment.
    quiet: f64,
    /// Bytes a second that were really used lately, and the bytes since the last adjustment.
    used: f64,
    spent: f64,
    credit: f64,
    counted: Duration,
    adjusted: Duration,
    /// Whether the rate has held something back since it was adjusted.
    limited: bool,
}

impl Pace {
    pub fn new(target: f64) -> Self {
        Self {
            target,
            level: FIRST_RATE,
            queue: 0.0,
            calm: FASTEST_RISE,
            standing: 0.0,
            quiet: QUIET,
            used: 0.0,
            spent: 0.0,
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

    /// Whether the queue has been long for a while, which no burst explains.
    pub fn is_congested(&self) -> bool {
        self.standing > CONGESTED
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
            (self.adjusted, self.limited, self.spent) = (now, false, 0.0);
        }
    }

    fn adjust(&mut self, passed: f64, queue: Option<f64>) {
        self.used = ((MEMORY * self.used + self.spent) / (MEMORY + passed)).max(0.0);
        let Some(queue) = queue else {
            self.queue /= 1.0 + passed;
            self.standing /= 1.0 + passed;
            return;
        };
        self.queue = queue.min(LONGEST_QUEUE);
        self.quiet = if queue > CONGESTED { 0.0 } else { self.quiet + passed };
        // One sample after a long pause, or of a long hiccup, is not worth more than any other.
        let passed = passed.min(0.15);
        self.standing = (MEMORY * self.standing + passed * queue.min(0.15)) / (MEMORY + passed);

        if self.is_congested() {
            self.level = self.level.min(self.used.max(self.level / (1.0 + 4.0 * passed)));
        }
        let is_scarce = self.level < SCARCE && self.quiet < QUIET;
        if self.queue > self.target {
            self.fall(passed);
        } else if self.limited && !is_scarce && self.level < HEADROOM * self.used + FIRST_RATE {
            self.rise(passed);
        }
        self.level = self.level.clamp(*RATES.start(), *RATES.end());
    }

    fn fall(&mut self, passed: f64) {
        let excess = self.queue - self.target;
        let fall = GAIN * excess * (1.0 + (excess / 0.025).powi(2));
        self.level /= 1.0 + passed * fall.min(FASTEST_FALL / (ROUND_TRIP + self.queue));
        self.calm = 0.0;
    }

    fn rise(&mut self, passed: f64) {
        let emptiness = (1.0 - self.queue.max(self.standing) / (0.7 * self.target)).max(0.0);
        let calm =
            if emptiness > 0.0 { self.calm + passed } else { self.calm / (1.0 + 8.0 * passed) };
        self.calm = calm.min(FASTEST_RISE);
        let steering = self.level * GAIN * (self.target - self.queue);
        let probing = (self.level + HEAD_START) * self.calm * emptiness;
        self.level += passed * (steering + probing);
    }

    /// `None` if a piece may go now, and otherwise when to look again.
    pub fn held_until(&mut self) -> Option<Duration> {
        let wait = (-self.credit / self.rate()).clamp(0.001, 0.1);
        self.limited |= self.credit < 0.0;
        (self.credit < 0.0).then(|| self.counted + Duration::from_secs_f64(wait))
    }

    /// The other direction has just collapsed to `rate`, and this one has probably gone with it.
    pub fn follow_down(&mut self, rate: f64) {
        self.level = self.level.min(rate.max(SCARCE));
    }

    /// Something was turned down because the rate is too low for it.
    pub fn turned_down(&mut self) {
        self.limited = true;
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as f64;
        self.spent += bytes as f64;
    }

    /// Takes back what was spent on bytes that will not come.
    pub fn refund(&mut self, bytes: usize) {
        self.credit += bytes as f64;
        self.spent -= bytes as f64;
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1}Mbps/{:.0}ms", self.rate() / 125e3, self.queue * 1e3)
    }
}

/// The size of a piece at `rate` bytes a second.
pub(super) fn piece_at(rate: f64) -> usize {
    ((rate * PIECE) as usize).clamp(SMALLEST_PIECE, super::ANSWER_BYTES)
}
