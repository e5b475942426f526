//! How many bytes may be on their way to a carrier (rule X7). What is signed cannot be packed again, so keys
//! wait unsigned while the link is slow.
//!
//! It goes by when the carrier has received a batch. The time until it is dispersed would include the carrier's
//! queue, which does not shorten when batches shrink.

use std::time::Duration;

use tidelog_core::MAX_BATCH_BYTES;

use super::parameters::{
    FIRST_UPLOAD_BYTES, LEAST_UPLOAD_BYTES, UPLOAD_GROWTH, UPLOAD_TIME, UPLOADS,
};

#[derive(Clone, Copy, Debug)]
pub struct UploadWindow {
    batch_bytes: usize,
    /// The shortest time that an upload has taken, which stands for the round trip.
    round_trip: Option<Duration>,
    /// What would have suited the last upload, if that was late.
    suited: Option<usize>,
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self { batch_bytes: FIRST_UPLOAD_BYTES, round_trip: None, suited: None }
    }
}

impl UploadWindow {
    /// The most that one batch should have.
    pub fn batch_bytes(self) -> usize {
        self.batch_bytes
    }

    /// Takes the size that the way to another carrier has shown, since both begin with the own link.
    pub fn begin_like(&mut self, other: Self) {
        self.batch_bytes = other.batch_bytes;
    }

    /// Whether another batch fits behind the bytes that are `on_the_way`.
    pub fn has_room(self, on_the_way: usize) -> bool {
        on_the_way <= (UPLOADS - 1) * self.batch_bytes
    }

    /// The time that the way there and back takes at most, or zero if that is not known.
    pub fn round_trip(self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Notes that the way there and back takes no longer than `time`.
    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trip = Some(self.round_trip.map_or(time, |it| it.min(time)));
    }

    /// Notes that a batch was received after `time`, and that `bytes` were on their way once it was sent.
    /// A batch may take the link for the whole `interval` between two turns, or a backlog would never shrink.
    pub fn measure(&mut self, bytes: usize, time: Duration, interval: Duration) {
        self.note_round_trip(time);
        let allowed = self.round_trip() + UPLOAD_TIME.max(interval) * UPLOADS as u32;
        let fitting = (bytes as f64 * allowed.div_duration_f64(time)) as usize / UPLOADS;
        // One late upload may have met a stall of either machine, which smaller batches would meet too.
        let before = std::mem::replace(&mut self.suited, (time > allowed).then_some(fitting));
        let (is_slow, fitting) = match before.filter(|_| time > allowed) {
            Some(before) => (true, fitting.max(before)),
            None => (false, fitting),
        };
        // A few bytes that were on time do not show what the link takes.
        if is_slow || (bytes >= self.batch_bytes / 2 && fitting > self.batch_bytes) {
            let most = (UPLOAD_GROWTH * self.batch_bytes).min(MAX_BATCH_BYTES);
            self.batch_bytes = fitting.clamp(LEAST_UPLOAD_BYTES, most);
        }
    }
}
