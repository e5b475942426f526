//! What a validator that only votes must download all the same (rule S8).
//!
//! That is nothing, until it loses chunks. Then it downloads the log as far as the loss reaches,
//! like any validator (rule S7). It may stop early if q validators sign a checkpoint that reaches as
//! far. They signed after the loss, so none of the promises that were lost is needed any more.

use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::Slot;
use tidelog_protocol::Summary;
use tidelog_store::Store;

/// Clones share what they know.
#[derive(Clone, Default)]
pub(super) struct VoteOnly {
    restore_to: Arc<Mutex<Slot>>,
}

impl VoteOnly {
    pub fn note(&self, summary: &Summary) {
        *self.restore_to.lock() = summary.restore_to;
    }

    /// The first slot that it has no reason to download.
    pub fn download_end(&self, store: &Store) -> Slot {
        let restore_to = Some(*self.restore_to.lock()).filter(|end| store.released() < *end);
        restore_to.unwrap_or_default().max(store.lost_up_to())
    }

    /// Whether a release has made up for all the chunks that it has lost.
    pub fn is_released(summary: &Summary, store: &Store) -> bool {
        summary.unrestored(store.released()) == 0
    }
}
