//! The only uses of time. They decide when something is sent again or sent at all, and never
//! whether it is true.

use std::time::Duration;

use crate::context::Context;

/// Says when to repeat something, waiting twice as long each time up to a ceiling.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    at: Duration,
    wait: Duration,
    /// How often it has come due.
    pub attempts: usize,
}

impl Backoff {
    const LONGEST: Duration = Duration::from_secs(4);

    pub fn new(now: Duration, wait: Duration) -> Self {
        Self { at: now + wait, wait, attempts: 0 }
    }

    /// The same, and due at once the first time.
    pub fn at_once(now: Duration, wait: Duration) -> Self {
        Self { at: now, wait: wait / 2, attempts: 0 }
    }

    pub fn due(&mut self, cx: &mut Context) -> bool {
        let due = cx.now >= self.at;
        if due {
            self.wait = (self.wait * 2).min(Self::LONGEST.max(self.wait));
            self.at = cx.now + self.wait;
            self.attempts += 1;
        }
        cx.wake_at(self.at);
        due
    }
}

/// Lets a rate through, with a burst. One spending may overdraw it, so any amount passes in time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    per_second: f64,
    burst: Duration,
    /// When all that was spent so far will have been earned.
    paid_until: Duration,
}

impl Allowance {
    pub fn new(per_second: f64, burst: Duration) -> Self {
        Self { per_second, burst, paid_until: Duration::ZERO }
    }

    pub fn set_rate(&mut self, per_second: f64) {
        self.per_second = per_second;
    }

    /// The earliest time at which more may be spent.
    pub fn open_at(&self) -> Duration {
        self.paid_until.saturating_sub(self.burst)
    }

    pub fn spend(&mut self, now: Duration, amount: usize) {
        let cost = Duration::from_secs_f64(amount as f64 / self.per_second);
        self.paid_until = self.paid_until.max(now) + cost;
    }
}
