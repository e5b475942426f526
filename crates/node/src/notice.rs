//! What the ordering thread promises to payers through the client port (rule Y8).

use std::time::{Duration, Instant};

use tidelog_core::Parties;

/// A time at which a voting validator lacked the last block of its epoch. The promise counts from
/// then, so it stays true however late it is read.
#[derive(Clone, Copy)]
pub struct Notice {
    /// That epoch.
    pub epoch: u64,
    /// That time.
    pub at: Instant,
}

impl Notice {
    /// For how much longer the validator signs no handover to other parties in `epoch`.
    pub fn left_in(self, epoch: u64) -> Duration {
        let left = Parties::NOTICE.saturating_sub(self.at.elapsed());
        if epoch == self.epoch { left } else { Duration::ZERO }
    }
}
