//! The time of one poll, and the earliest time for which anything in it waits.

use std::time::Duration;

/// Every comparison with the time goes through here, so whatever waits is sure to be polled again.
pub struct Timer {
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
}
