//! Smaller batches for a way that breaks under large ones (rule X8).
//!
//! A proxy may end every stream after so many bytes. A batch that is longer would be sent again for ever.

use std::time::Duration;

use tidelog_core::Digest;

use super::parameters::{LEAST_UPLOAD_BYTES, MOST_BROKEN_UPLOADS, SMALL_BATCHES_FOR};

#[derive(Clone, Debug, Default)]
pub struct BrokenUploads {
    /// The batch whose upload has broken last, and how often in a row.
    batch: Option<Digest>,
    breaks: u32,
    /// The most that a batch should have, and until when.
    limit: Option<(usize, Duration)>,
}

impl BrokenUploads {
    /// Notes that the upload of a `batch` of so many `bytes` has broken, and says whether to pack it afresh.
    pub fn note(&mut self, now: Duration, batch: Digest, bytes: usize) -> bool {
        if bytes <= LEAST_UPLOAD_BYTES {
            return false;
        }
        let is_repeated = self.batch.replace(batch) == Some(batch);
        self.breaks = if is_repeated { self.breaks.saturating_add(1) } else { 1 };
        // One payment that is over the limit by itself would get no smaller.
        let half = (bytes / 2).max(LEAST_UPLOAD_BYTES);
        let helps = self.keeps_breaking(batch) && half < self.most_bytes(now);
        if helps {
            self.limit = Some((half, now + SMALL_BATCHES_FOR));
        }
        helps
    }

    pub fn keeps_breaking(&self, batch: Digest) -> bool {
        self.batch == Some(batch) && self.breaks >= MOST_BROKEN_UPLOADS
    }

    pub fn most_bytes(&self, now: Duration) -> usize {
        self.limit.filter(|(_, until)| now < *until).map_or(usize::MAX, |(bytes, _)| bytes)
    }
}
