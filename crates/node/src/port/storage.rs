//! How handlers wait for the log and the disk without holding up other connections.

use tidelog_core::Slot;
use tokio_util::task::AbortOnDropHandle;

use super::rejection::Rejection;
use crate::reading::Reader;

pub fn retrieved(log: &Reader) -> Slot {
    *log.retrieved().borrow()
}

pub async fn wait_until_retrieved(log: &Reader, slot: Slot) -> Result<Slot, Rejection> {
    let stopped = || Rejection::VoteOnly("a mirror".into());
    Some(log.wait_for_download(slot).await?).filter(|end| *end > slot).ok_or_else(stopped)
}

/// Runs `work` where it cannot hold up other connections. If nobody waits for it any more when its
/// turn comes, it is skipped.
pub async fn off_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Rejection> {
    AbortOnDropHandle::new(tokio::task::spawn_blocking(work)).await.map_err(|_| Rejection::away())
}
