//! A delay that is held against a carrier for a while (rule X22).

use std::time::Duration;

use super::parameters::{FAILURE_PENALTY, LONGEST_MEMORY, MEMORY, PROBATION};

#[derive(Clone, Copy, Debug, Default)]
pub struct Penalty {
    delay: Duration,
    /// When it was last raised, and for how long it counts from then.
    since: Duration,
    memory: Duration,
}

impl Penalty {
    /// It fades evenly, so that a gateway which is short of lanes comes back sooner.
    pub fn get(&self, now: Duration) -> Duration {
        let left = (self.since + self.memory).saturating_sub(now);
        self.delay.mul_f64(left.div_duration_f64(self.memory.max(MEMORY)))
    }

    /// Whether it counts, or has only just ended.
    pub fn is_recent(&self, now: Duration) -> bool {
        !self.memory.is_zero() && now < self.since + self.memory + PROBATION.max(self.memory)
    }

    /// Makes it at least `delay`, for a failure.
    pub fn raise(&mut self, now: Duration, delay: Duration) {
        self.set(now, self.get(now).max(delay), 4);
    }

    /// Lets it begin to fade anew, unless it has faded.
    pub fn renew(&mut self, now: Duration) {
        if now < self.since + self.memory {
            self.since = now;
        }
    }

    /// Moves it a part of the way up to `delay`. Every lane loses a packet now and then.
    pub fn nudge(&mut self, now: Duration, delay: Duration) {
        let present = self.get(now);
        self.set(now, present + delay.saturating_sub(present) / 4, 2);
    }

    /// One that comes when the last has mostly faded counts `growth` times as long.
    fn set(&mut self, now: Duration, delay: Duration, growth: u32) {
        if self.since + self.memory / 2 <= now {
            let longer = if self.is_recent(now) { self.memory * growth } else { Duration::ZERO };
            self.memory = longer.clamp(MEMORY, LONGEST_MEMORY);
        }
        (self.delay, self.since) = (delay.min(FAILURE_PENALTY), now);
    }

    /// Halves it for a batch that has counted in good time, if that was sent afterwards.
    pub fn lower(&mut self, sent_at: Duration) {
        if sent_at > self.since {
            self.delay /= 2;
        }
    }
}
