//! How handlers wait for the log and the disk without holding up other connections.

use tidelog_core::Slot;
use tidelog_protocol::retrieval::Entry;
use tokio_util::task::AbortOnDropHandle;

use super::rejection::Rejection;
use crate::reading::{Payer, Reader};

/// What the log holds at `slot`, once that is retrieved.
pub async fn entry(log: &Reader, slot: Slot, payer: Payer<'_>) -> Result<Entry, Rejection> {
    require_log(log)?;
    Ok(log.entry(slot, payer).await?)
}

pub fn retrieved(log: &Reader) -> Slot {
    *log.retrieved().borrow()
}

/// Fails at a validator that only votes. What it has of the log is old, and would never grow.
pub fn require_log(log: &Reader) -> Result<(), Rejection> {
    if log.stores().is_vote_only() { Err(Rejection::VoteOnly) } else { Ok(()) }
}

pub async fn wait_until_retrieved(log: &Reader, slot: Slot) -> Result<Slot, Rejection> {
    require_log(log)?;
    let mut retrieved = log.retrieved();
    let reached = retrieved.wait_for(|retrieved| *retrieved > slot).await;
    reached.map(|retrieved| *retrieved).map_err(|_| Rejection::away())
}

/// Runs `work` where it cannot hold up other connections. If nobody waits for it any more when its
/// turn comes, it is skipped.
pub async fn off_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Rejection> {
    AbortOnDropHandle::new(tokio::task::spawn_blocking(work)).await.map_err(|_| Rejection::away())
}
