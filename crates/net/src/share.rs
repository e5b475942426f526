//! A peer's share of the downlink on one channel, to which all bytes that nobody asked for are charged.
//!
//! A peer that is beyond its share is not read from. TCP then stops it as soon as the window is full,
//! so the window is also narrowed for as long as that lasts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::RateLimiter;
use crate::tcp::Throttle;

/// A peer that has been quiet may send this much time's worth of its rates at once.
const BURST: Duration = Duration::from_secs(2);
/// A narrowed window holds the share's bytes for the longest round trip, in seconds, and some packets.
const WINDOW: (f64, f64) = (0.4, 16_000.0);
/// What a frame may take besides its body: its prefix, and the head and tag of a TLS record.
pub(crate) const FRAMING: usize = 32;
/// What may be read ahead of the frames that have been paid for.
const READ_AHEAD: u64 = 128 << 10;

pub(crate) struct Share {
    bytes_per_second: f64,
    rate: RateLimiter,
    is_narrowed: AtomicBool,
}

impl Share {
    pub fn new(bytes_per_second: u64) -> Self {
        let (rate, is_narrowed) = (RateLimiter::new(BURST), AtomicBool::new(false));
        Self { bytes_per_second: bytes_per_second as f64, rate, is_narrowed }
    }

    /// Charges `cost`, and waits until the share allows that.
    pub async fn spend(&self, cost: Duration, socket: &Mutex<Throttle>) {
        let ahead = self.rate.overdraw(cost);
        if ahead > BURST {
            self.is_narrowed.store(true, Relaxed);
            let window = (WINDOW.0 * self.bytes_per_second).max(WINDOW.1);
            socket.lock().clamp_window(Some(window as u32));
            tokio::time::sleep(ahead - BURST).await;
        } else if ahead < BURST / 2 && self.is_narrowed.swap(false, Relaxed) {
            socket.lock().clamp_window(None);
        }
    }
}

/// Finds the bytes on one connection that are in no frame. TLS lets a sender pad each byte to 16 KB.
pub(crate) struct Padding {
    /// How far the count of bytes from the socket may rise before there are any.
    explained: u64,
}

impl Padding {
    /// For a link on which so many bytes have been `received`.
    pub fn new(received: u64) -> Self {
        Self { explained: received + READ_AHEAD }
    }

    /// A frame of `length` begins. It explains that, and what an honest sender's TLS adds.
    pub fn on_frame(&mut self, received: u64, length: usize) {
        let framed = length + length / 64 + FRAMING;
        self.explained = self.explained.min(received + READ_AHEAD) + framed as u64;
    }

    /// How many bytes have come since the last call that no frame explains.
    pub fn take(&mut self, received: u64) -> usize {
        let padding = received.saturating_sub(self.explained);
        self.explained += padding;
        padding as usize
    }
}
