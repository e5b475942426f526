//! A delay that is held against a carrier for a while (rule X22).

use std::time::Duration;

use super::parameters::{LONGEST_MEMORY, LONGEST_PENALTY, MEMORY, PROBATION};

#[derive(Clone, Copy, Debug, Default)]
pub struct Penalty {
    delay: Duration,
    /// When it was last raised, and for how long it counts from then.
    since: Duration,
    memory: Duration,
}

impl Penalty {
    pub fn get(&self, now: Duration) -> Duration {
        if now < self.since + self.memory { self.delay } else { Duration::ZERO }
    }

    /// Whether it counts, or has only just ended.
    pub fn is_recent(&self, now: Duration) -> bool {
        !self.memory.is_zero() && now < self.since + self.memory + PROBATION.max(self.memory)
    }

    /// Makes it at least `delay`. One that comes soon after the last has ended counts four times as long.
    pub fn raise(&mut self, now: Duration, delay: Duration) {
        if self.since + self.memory <= now {
            let longer = if self.is_recent(now) { self.memory * 4 } else { Duration::ZERO };
            (self.delay, self.memory) = (Duration::ZERO, longer.clamp(MEMORY, LONGEST_MEMORY));
        }
        (self.delay, self.since) = (self.delay.max(delay.min(LONGEST_PENALTY)), now);
    }

    /// Halves it for a batch that has counted in good time, if that was sent afterwards.
    pub fn lower(&mut self, sent_at: Duration) {
        if sent_at > self.since {
            self.delay /= 2;
        }
    }
}
