//! When to send something again.

use std::time::Duration;

use crate::env::Env;

/// Exponential back-off: says when to repeat something, waiting twice as long each time up to a
/// ceiling.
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

    pub fn due(&mut self, env: &mut Env) -> bool {
        let due = env.now >= self.at;
        if due {
            self.wait = (self.wait * 2).min(Self::LONGEST.max(self.wait));
            self.at = env.now + self.wait;
            self.attempts += 1;
        }
        env.wake_at(self.at);
        due
    }
}
