//! How fast one direction of this validator's link may be used for retrieval.

use std::time::Duration;

/// A request or a part takes about this much of the link, so that none is a burst by itself.
const PIECE: f64 = 0.015;
const SMALLEST_PIECE: usize = 16 << 10;
const RATE: f64 = 125e6;

/// A token bucket. One piece may overdraw it, and the next waits until that is repaid.
pub(super) struct Pace {
    /// Bytes a second.
    rate: f64,
    credit: f64,
    counted: Duration,
}

impl Pace {
    pub fn new() -> Self {
        Self { rate: RATE, credit: 0.0, counted: Duration::ZERO }
    }

    /// Bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// How many bytes to ask for, or to send, at once.
    pub fn piece(&self) -> usize {
        piece_at(self.rate)
    }

    /// How many bytes may be asked for and not have come.
    pub fn window(&self) -> usize {
        8 << 20
    }

    /// Adds the credit earned until `now`.
    pub fn advance(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.counted).as_secs_f64();
        self.counted = self.counted.max(now);
        self.credit = (self.credit + self.rate * passed).min(self.piece() as f64);
    }

    /// `None` if a piece may go now, and otherwise when to look again.
    pub fn held_until(&mut self) -> Option<Duration> {
        let wait = Duration::from_secs_f64(-self.credit.min(0.0) / self.rate);
        (self.credit < 0.0).then(|| self.counted + wait + Duration::from_millis(1))
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as f64;
    }

    /// Takes back what was spent on bytes that will not come.
    pub fn refund(&mut self, bytes: usize) {
        self.credit += bytes as f64;
    }
}

/// The size of a piece at `rate` bytes a second.
pub(super) fn piece_at(rate: f64) -> usize {
    ((rate * PIECE) as usize).clamp(SMALLEST_PIECE, super::ANSWER_BYTES)
}
