//! One direction of a link: a first-in-first-out queue that drains at a fixed rate.
//!
//! It holds no packets. The time at which it will be empty says when each newcomer leaves.

use std::time::Duration;

use super::packet::{HEADER_BYTES, PAYLOAD_BYTES};
use crate::links::queue_bytes;

/// A segment is about this much of its slower link's time. Real packets overlap on the two links
/// of their way and segments do not, so this is also the most by which one is late.
const SEGMENT: Duration = Duration::from_millis(2);
const MOST_SEGMENT_PACKETS: usize = 44;

#[derive(Default)]
pub struct Queue {
    /// Zero without a cap.
    seconds_per_byte: f64,
    /// How long it takes to drain when full.
    depth: Duration,
    empty_at: Duration,
    pub carried_bytes: u64,
    pub dropped_bytes: u64,
}

impl Queue {
    /// A link with a rate of zero is down, which the wire treats as a cut.
    pub fn set_rate(&mut self, mbps: Option<f64>) {
        let mbps = mbps.filter(|mbps| *mbps > 0.0);
        self.seconds_per_byte = mbps.map_or(0.0, |mbps| 8e-6 / mbps);
        self.depth = mbps.map_or(Duration::MAX, |mbps| self.time_for(queue_bytes(mbps)));
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos((bytes as f64 * self.seconds_per_byte * 1e9) as u64)
    }

    fn bytes_in(&self, time: Duration) -> usize {
        // Without a cap this divides by zero, and the cast saturates.
        (time.as_secs_f64() / self.seconds_per_byte) as usize
    }

    /// The bytes that would fill it.
    pub fn room(&self, now: Duration) -> usize {
        self.bytes_in(self.depth.saturating_sub(self.empty_at.saturating_sub(now)))
    }

    pub fn has_room(&self, now: Duration) -> bool {
        now >= self.has_room_at()
    }

    pub fn has_room_at(&self) -> Duration {
        self.empty_at.saturating_sub(self.depth)
    }

    pub fn empty_at(&self) -> Duration {
        self.empty_at
    }

    /// The payload of the largest segment that suits this link.
    pub fn segment_bytes(&self) -> usize {
        let packets = self.bytes_in(SEGMENT) / (PAYLOAD_BYTES + HEADER_BYTES);
        packets.clamp(1, MOST_SEGMENT_PACKETS) * PAYLOAD_BYTES
    }

    /// Queues `bytes`, full or not, and says when the last of them has left.
    pub fn push(&mut self, now: Duration, bytes: usize) -> Duration {
        self.carried_bytes += bytes as u64;
        self.empty_at = self.empty_at.max(now) + self.time_for(bytes);
        self.empty_at
    }
}
