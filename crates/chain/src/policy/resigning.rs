//! When payments that have had no meaning in an unchecked block are signed again (rule T7).
//!
//! A stall leaves one or two such blocks, so the first retry comes at once. While leaders keep
//! failing, each retry only takes room from other payments, so the pause doubles. Any checked block
//! ends it. A payment whose deadline has passed needs no such block, and does not wait.

use std::time::Duration;

use super::parameters::{LONGEST_RESIGN_PAUSE, RESIGN_PAUSE};

/// Which of the resting payments are signed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    All,
    /// Those that get a verdict in any block.
    Late,
}

#[derive(Clone, Debug, Default)]
pub struct Resigning {
    /// How long the next payments that come to rest will wait.
    pause: Duration,
    /// While some rest: when all are due, and when the late ones are next looked for.
    due_at: Option<(Duration, Duration)>,
}

impl Resigning {
    /// Notes that a batch of the account has counted in a checked block.
    pub fn on_checked(&mut self, now: Duration) {
        *self = Self { pause: Duration::ZERO, due_at: self.due_at.map(|_| (now, now)) };
    }

    /// What is due `now`, if payments `are_resting`.
    pub fn poll(&mut self, now: Duration, are_resting: bool) -> Option<Due> {
        if !are_resting {
            self.due_at = None;
            return None;
        }
        let (all_at, late_at) = self.due_at.get_or_insert((now + self.pause, now));
        if *all_at <= now {
            let pause = (self.pause * 2).clamp(RESIGN_PAUSE, LONGEST_RESIGN_PAUSE);
            *self = Self { pause, due_at: None };
            return Some(Due::All);
        }
        (*late_at <= now).then(|| {
            *late_at = now + RESIGN_PAUSE;
            Due::Late
        })
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.due_at.map(|(all_at, late_at)| all_at.min(late_at))
    }
}
