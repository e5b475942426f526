//! What a validator that only votes must download all the same (rule S8).
//!
//! That is nothing, until it loses chunks. Then it downloads the log as far as the loss reaches,
//! like any validator (rule S7). It may stop early if q validators sign a checkpoint that reaches as
//! far. They signed after the loss, so none of the promises that were lost is needed any more.

use tidelog_core::Slot;
use tidelog_protocol::Summary;
use tidelog_store::Store;

/// The first slot that it has no reason to download, if it may have lost chunks below `restore_to`.
pub(super) fn download_end(restore_to: Slot, store: &Store) -> Slot {
    let restore_to = Some(restore_to).filter(|end| store.released() < *end);
    restore_to.unwrap_or_default().max(store.lost_up_to())
}

/// Whether a release has made up for all the chunks that it has lost.
pub(super) fn is_released(summary: &Summary, store: &Store) -> bool {
    summary.unrestored(store.released()) == 0
}
