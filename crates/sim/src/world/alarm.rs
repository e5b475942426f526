//! The next wake-up of one machine.

use std::time::Duration;

/// When a state machine is next polled.
#[derive(Default)]
pub(super) struct Alarm {
    pub(super) woken: bool,
    pub(super) timer: Duration,
    /// How many polls in a row have asked for another at the same instant.
    pub(super) spins: u32,
}

impl Alarm {
    /// Notes that input has come, and says whether that calls for a poll.
    pub(super) fn wake(&mut self) -> bool {
        !std::mem::replace(&mut self.woken, true)
    }

    /// Notes a poll, and says when to poll for the new deadline unless that is seen to.
    pub(super) fn set(&mut self, now: Duration, deadline: Duration) -> Option<Duration> {
        self.woken = false;
        self.spins = if deadline <= now { self.spins + 1 } else { 0 };
        assert!(self.spins < 1000, "a state machine spins without time passing");
        (self.timer <= now || deadline < self.timer).then(|| {
            self.timer = deadline.max(now);
            self.timer
        })
    }
}
