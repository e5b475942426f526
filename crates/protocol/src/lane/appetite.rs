//! How large a batch the quorum takes in time (rule D4).
//!
//! A late certificate lets more pile up for the next batch, whose larger chunks are later still.
//! This limit breaks that circle: it falls when votes are late, and rises when they are not.

use std::time::Duration;

use tidelog_core::Header;

use crate::context::Context;

pub(super) const LARGEST_BATCH: usize = 4_000_000;
/// Chunks of this size are small on any member's link, so the limit need not fall below them.
const SMALL_CHUNK: usize = 28_000;
/// How much longer than a round trip the votes may take, once the offers have left.
const LATE: Duration = Duration::from_millis(300);

pub(super) struct Appetite {
    pub bytes: usize,
    cut_at: Duration,
}

impl Default for Appetite {
    fn default() -> Self {
        Self { bytes: LARGEST_BATCH, cut_at: Duration::ZERO }
    }
}

impl Appetite {
    /// Learns from a batch that has just been certified.
    pub fn learn(
        &mut self,
        cx: &Context,
        header: &Header,
        launched_at: Duration,
        sent_at: Duration,
    ) {
        if cx.now <= sent_at + cx.links.reach() + LATE {
            // A limit that no batch has tested is not raised.
            let tested = header.length as usize * 5 / 4;
            self.bytes = self.bytes.max(tested.min(self.bytes + self.bytes / 12));
        } else if launched_at >= self.cut_at {
            self.bytes = self.bytes.min(header.length as usize * 5 / 4) * 2 / 3;
            self.cut_at = cx.now;
        }
        self.bytes = self.bytes.max(SMALL_CHUNK * cx.thresholds.k).min(LARGEST_BATCH);
    }
}
