//! The state of the blocks' move to the archive.

use std::sync::atomic::{AtomicU32, AtomicU64};

use parking_lot::Mutex;
use tidelog_core::Slot;

use crate::archive::read_back::Secured;

/// What the block store knows of its budget.
#[derive(Default)]
pub(super) struct Overflow {
    /// The segments below are in the archive.
    pub first_segment: AtomicU32,
    /// The size of the others, once they have been measured.
    pub bytes: Mutex<Option<u64>>,
    /// A smaller budget would only have the newest blocks go round and round.
    pub least_bytes: AtomicU64,
    /// The segment that is in the archive, and that there was no room to delete.
    pub uploaded: Mutex<Secured<u32>>,
    /// Where the archived blocks ended at the last look, and the first slot of a block on the disk
    /// from there on.
    pub end: Mutex<(u64, Slot)>,
}
