//! The limit that a socket's owner has set with `SO_MAX_PACING_RATE`.
//!
//! The kernel applies it to all that it sends, also to what it took long ago or sends again. On the
//! way to a shaper it has done so once already, which is enough while the connection keeps up. So
//! the limit is asked for, and applied again, only from when a connection falls behind until it has
//! sent all that it has.

use std::time::Duration;

use super::packet::PAYLOAD_BYTES;

/// Asking takes two system calls, so an answer is used for this long.
const ASK_EVERY: Duration = Duration::from_millis(50);
/// This much of the rate leaves at once, and is made up for if a turn comes late.
const BURST: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pace {
    /// Whether bytes have had to wait, or were lost, since the connection last had nothing to send.
    pub is_behind: bool,
    bytes_per_s: Option<f64>,
    ask_at: Duration,
    send_at: Duration,
}

impl Pace {
    /// How many bytes may leave `now`, or else when some may.
    pub fn allowance(
        &mut self,
        now: Duration,
        ask: impl FnOnce() -> Option<u64>,
    ) -> Result<usize, Duration> {
        if !self.is_behind {
            return Ok(usize::MAX);
        }
        if now < self.send_at {
            return Err(self.send_at);
        }
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            // Linux takes a rate of zero for no limit.
            self.bytes_per_s = ask().filter(|rate| *rate > 0).map(|rate| rate as f64);
        }
        Ok(self.bytes_per_s.map_or(usize::MAX, |rate| {
            ((rate * BURST.as_secs_f64()) as usize / PAYLOAD_BYTES).max(1) * PAYLOAD_BYTES
        }))
    }

    pub fn on_sent(&mut self, now: Duration, bytes: usize) {
        if let Some(rate) = self.bytes_per_s.filter(|_| self.is_behind) {
            let start = self.send_at.max(now.saturating_sub(BURST));
            self.send_at = start + Duration::from_secs_f64(bytes as f64 / rate);
        }
    }
}
