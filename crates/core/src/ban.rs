//! Doing without a peer that has failed, for longer each time. Validators and clients both need this.

use std::ops::Add;
use std::time::Duration;

/// The longest ban is this many times the first. As long again without a ban forgives all earlier ones.
const LONGEST: u32 = 64;

/// A ban that is `GROWTH` times as long as the one before it. `Time` is the caller's clock.
#[derive(Clone, Copy)]
pub struct Ban<Time = Duration, const GROWTH: u32 = 4> {
    until: Option<Time>,
    length: Duration,
}

impl<Time, const GROWTH: u32> Default for Ban<Time, GROWTH> {
    fn default() -> Self {
        Self { until: None, length: Duration::ZERO }
    }
}

impl<Time: Copy + Ord + Add<Duration, Output = Time>, const GROWTH: u32> Ban<Time, GROWTH> {
    /// The longest ban of those that begin with `first`.
    pub fn longest(now: Time, first: Duration) -> Self {
        Self { until: Some(now + LONGEST * first), length: LONGEST * first }
    }

    /// Whether it has yet to end.
    pub fn holds(&self, now: Time) -> bool {
        Some(now) < self.until
    }

    /// Begins a ban unless one holds, and then returns its length, which is `first` the first time.
    pub fn impose(&mut self, now: Time, first: Duration) -> Option<Duration> {
        (!self.holds(now)).then(|| {
            let longest = LONGEST * first;
            let is_forgiven = self.until.is_none_or(|until| now > until + longest);
            self.length = if is_forgiven { first } else { longest.min(GROWTH * self.length) };
            self.restart(now);
            self.length
        })
    }

    /// Has the latest ban begin again, and returns when it now ends.
    pub fn restart(&mut self, now: Time) -> Time {
        *self.until.insert(now + self.length)
    }
}
