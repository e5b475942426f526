//! How much an outbox may hold, and how it is doing.

use std::time::Duration;

use super::index::BYTES_PER_KEY;
use super::standing::Standing;
use crate::Refusal;

/// How much an outbox may hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Memory for pending payments. It can be passed by one request.
    pub pending_bytes: u64,
    /// Disk for [`Usage::disk_bytes`]. It can be passed by one request, and by the settlements of what
    /// is pending as far as the disk has room to spare.
    pub disk_bytes: u64,
    /// How long a key is remembered at the least, from when its payment was settled. Only the
    /// time for which a gateway runs counts.
    pub keep: Duration,
}

impl Limits {
    /// What the index of `keys`, and records of `coming` bytes, take from the budget on a `disk` of this size.
    ///
    /// A disk has a quarter more than the budget. The index has half of that, and all that the disk has
    /// beyond. The other half is for forgotten keys that it still holds, one request, and room to move pending payments.
    /// Keys are counted and not files, since forgetting does not shrink those at once.
    pub(super) fn excess(&self, keys: u64, coming: u64, disk: u64) -> u64 {
        let beyond = disk.saturating_sub(self.disk_bytes).saturating_sub(self.disk_bytes / 4);
        let index = (keys * BYTES_PER_KEY).saturating_sub(self.disk_bytes / 8);
        (index + coming).saturating_sub(beyond)
    }
}

/// How much it holds, and what it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// Pending payments.
    pub pending: usize,
    /// Their memory.
    pub pending_bytes: u64,
    /// Whether some of them wait to be stamped, and may be.
    pub has_unstamped: bool,
    /// Whether some wait to be stamped, and its standing forbids that.
    pub has_held: bool,
    /// The records on the disk, and what their index needs beyond the room that it has.
    pub disk_bytes: u64,
    /// The room on that disk.
    pub disk_free_bytes: u64,
    /// For how long the keys that will be forgotten next have been settled.
    pub oldest_age: Option<Duration>,
    /// Whether the records have reached their limit, and no key is old enough to forget.
    pub is_full: bool,
    /// Whether it is trusted to know every key.
    pub standing: Standing,
}

impl Usage {
    /// Why new payments are refused, if that is for more than a moment.
    pub fn obstacle(&self) -> Option<Refusal> {
        self.standing.doubt().or(self.is_full.then_some(Refusal::Full))
    }
}
