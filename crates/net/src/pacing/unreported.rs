//! What a peer has been sent and has not reported yet, and whether that is overdue (rule B2).
//!
//! The socket for chunks keeps to the peer's estimate of its downlink. If that wait counted as a
//! queue, a low estimate would hold itself down. So bytes are timed only from when the socket's
//! limit has let them all go.

use std::time::Duration;

use super::parameters::{SMALLEST_TURN, SOCKET_SHARE};

#[derive(Clone, Default)]
pub(super) struct Unreported {
    /// The peer cannot report more than this.
    pub bytes: usize,
    oldest: Option<Timed>,
}

/// The first of those bytes, which are being timed.
#[derive(Clone, Copy)]
struct Timed {
    unreported: usize,
    /// Those that the socket's limit may still hold back, and when it last held any.
    held_back: f64,
    released_at: Duration,
}

impl Unreported {
    /// The peer says that it has `received` so many more bytes. Returns how many of them can be true.
    pub fn on_report(&mut self, received: usize) -> usize {
        let delivered = self.bytes.min(received);
        self.bytes -= delivered;
        let left = self.oldest.filter(|it| it.unreported > delivered);
        self.oldest = left.map(|it| Timed { unreported: it.unreported - delivered, ..it });
        delivered
    }

    /// Since the last tick, the socket's limit has allowed so many bytes.
    pub fn tick(&mut self, now: Duration, allowed: f64) {
        if let Some(oldest) = &mut self.oldest {
            oldest.held_back -= SOCKET_SHARE * allowed;
            if oldest.held_back > 0.0 {
                oldest.released_at = now;
            }
        }
        let is_chunk = self.bytes > SMALLEST_TURN / 4;
        let all = Timed { unreported: self.bytes, held_back: self.bytes as f64, released_at: now };
        self.oldest = self.oldest.or(is_chunk.then_some(all));
    }

    /// Forgets how long its bytes have waited.
    pub fn time_afresh(&mut self) {
        self.oldest = None;
    }

    /// For how long its first bytes have been free to go.
    pub fn age(&self, now: Duration) -> Duration {
        self.oldest.map_or(Duration::ZERO, |it| now - it.released_at)
    }
}
