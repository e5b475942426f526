//! The present, and the next time at which anything will be different.

use std::time::Duration;

/// Every test of the time goes through here, so no part can wait for one and not be woken.
pub(super) struct Timer {
    pub now: Duration,
    pub next: Option<Duration>,
}

impl Timer {
    /// Whether it is `time` yet. If not, there will be a poll then.
    pub fn reached(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.next = Some(self.next.map_or(time, |next| next.min(time)));
        }
        time <= self.now
    }

    /// Whether a hold, if there is one, is over.
    pub fn passes(&mut self, held_until: Option<Duration>) -> bool {
        held_until.is_none_or(|time| self.reached(time))
    }
}
