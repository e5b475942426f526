//! How much an outbox may hold, and how much it does.

use std::time::Duration;

/// What a key takes of the disk once its receipt is no longer kept, at the most and with the index.
pub const KEY_BYTES: u64 = 100;

/// How much an outbox may hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Memory for pending payments. It can be passed by one request.
    pub pending_bytes: u64,
    /// Disk for all records. It can be passed by the settlements of what is pending.
    pub disk_bytes: u64,
    /// How long a key is remembered at the least, from when its payment was settled.
    pub keep: Duration,
}

/// How much it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Pending payments.
    pub pending: usize,
    /// Their memory.
    pub pending_bytes: u64,
    /// How long ago the oldest of them was accepted.
    pub oldest_pending: Duration,
    /// The records on the disk.
    pub disk_bytes: u64,
    /// The part of that which may not be deleted yet. Most of it is keys younger than [`Limits::keep`].
    pub needed_bytes: u64,
}

/// An outbox's usage, or why it cannot be used.
pub type Condition = Result<Usage, String>;

/// Whether there is disk for new keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// At least a quarter of the budget is left.
    Enough,
    /// Less than that is.
    Short,
    /// New payments are refused.
    Full,
}

impl Usage {
    /// What is left within `limits`.
    pub fn room(&self, limits: Limits) -> Room {
        match limits.disk_bytes.saturating_sub(self.needed_bytes) {
            0 => Room::Full,
            left if left < limits.disk_bytes / 4 => Room::Short,
            _ => Room::Enough,
        }
    }
}
