//! A first-in-first-out queue that drains at a rate: one direction of a link, or a paced socket.

use std::collections::VecDeque;
use std::time::Duration;

/// What would wait for less than this passes at once. That spares a fast link an event for each packet.
const GRAIN: Duration = Duration::from_millis(1);

pub(crate) struct Queue<T> {
    pub bytes_per_s: f64,
    /// The bytes that wait.
    pub bytes: usize,
    waiting: VecDeque<(usize, T)>,
    /// When the first of those began to pass.
    since: Duration,
    /// The time that [`Self::next_due`] gave last.
    due: Duration,
}

impl<T> Queue<T> {
    pub fn new(bytes_per_s: f64) -> Self {
        let (waiting, since, due) = Default::default();
        Self { bytes_per_s, bytes: 0, waiting, since, due }
    }

    pub fn push(&mut self, now: Duration, bytes: usize, item: T) {
        if self.waiting.is_empty() {
            self.since = self.since.max(now);
        }
        self.bytes += bytes;
        self.waiting.push_back((bytes, item));
    }

    /// The first item, if it has passed.
    pub fn pop(&mut self, now: Duration) -> Option<T> {
        self.since = self.first_passes_at().filter(|at| *at <= now + GRAIN)?.max(now);
        let (bytes, item) = self.waiting.pop_front()?;
        self.bytes -= bytes;
        Some(item)
    }

    /// When the first item will have passed, unless the caller has been told that before.
    pub fn next_due(&mut self) -> Option<Duration> {
        self.first_passes_at().filter(|at| std::mem::replace(&mut self.due, *at) != *at)
    }

    fn first_passes_at(&self) -> Option<Duration> {
        let (bytes, _) = self.waiting.front()?;
        Some(self.since + Duration::from_secs_f64(*bytes as f64 / self.bytes_per_s))
    }
}
