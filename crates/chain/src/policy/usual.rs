//! How long a step has lately taken.

use std::collections::VecDeque;
use std::time::Duration;

use super::parameters::USUAL_SAMPLES;

#[derive(Clone, Debug)]
pub struct Usual {
    recent: VecDeque<Duration>,
    median: Duration,
}

impl Usual {
    /// It is `guess` until a time is noted.
    pub fn new(guess: Duration) -> Self {
        Self { recent: VecDeque::new(), median: guess }
    }

    pub fn note(&mut self, time: Duration) {
        self.recent.truncate(USUAL_SAMPLES - 1);
        self.recent.push_front(time);
        let mut sorted = Vec::from(self.recent.clone());
        sorted.sort_unstable();
        self.median = sorted[(sorted.len() - 1) / 2];
    }

    pub fn get(&self) -> Duration {
        self.median
    }
}
