//! How large a batch the way to a carrier takes in a fifth of a second (rule X7). What is signed cannot be
//! packed again, so keys wait unsigned while the link is slow.

use std::time::Duration;

use tidelog_core::MAX_BATCH_BYTES;

use super::parameters::{FIRST_UPLOAD_BYTES, LEAST_UPLOAD_BYTES, UPLOAD_TIME};

#[derive(Clone, Copy, Debug)]
pub struct UploadSize(usize);

impl Default for UploadSize {
    fn default() -> Self {
        Self(FIRST_UPLOAD_BYTES)
    }
}

impl UploadSize {
    pub fn bytes(self) -> usize {
        self.0
    }

    /// Notes that `bytes` took `time` longer than an empty batch would have.
    pub fn measure(&mut self, bytes: usize, time: Duration) {
        // A small batch shows little of the link, and much of the carrier's moods.
        if bytes >= self.0 / 2 || (bytes >= LEAST_UPLOAD_BYTES && time > 2 * UPLOAD_TIME) {
            let fitting = bytes as f64 * UPLOAD_TIME.div_duration_f64(time);
            self.0 =
                (fitting as usize).clamp(LEAST_UPLOAD_BYTES, (2 * self.0).min(MAX_BATCH_BYTES));
        }
    }
}
