//! How long to wait for a validator. There is no limit, since a log can be slow for any reason.
//!
//! It grows only when somebody was given up on. So a liar cannot stretch it by answering just in time.

use std::collections::VecDeque;
use std::time::Duration;

use super::parameters::SAMPLES;

#[derive(Clone, Debug)]
pub struct Patience {
    least: Duration,
    present: Duration,
    recent: VecDeque<Duration>,
}

impl Patience {
    pub fn new(least: Duration) -> Self {
        Self { least, present: least, recent: VecDeque::new() }
    }

    pub fn get(&self) -> Duration {
        self.present
    }

    pub fn grow(&mut self, by: Duration) {
        self.present = self.present.saturating_add(by);
    }

    /// Notes an answer that came after `wait`.
    pub fn answered(&mut self, wait: Duration) {
        self.recent.truncate(SAMPLES - 1);
        self.recent.push_front(wait);
        let longest = self.recent.iter().max().copied().unwrap_or_default();
        self.shorten(longest);
    }

    /// Notes that nobody needs to take much longer than `wait`.
    pub fn shorten(&mut self, wait: Duration) {
        self.present = self.present.min(wait.saturating_mul(2)).max(self.least);
    }

    /// The shortest of the recent waits.
    pub fn usual_wait(&self) -> Duration {
        self.recent.iter().min().copied().unwrap_or_default()
    }
}
