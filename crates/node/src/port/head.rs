//! A fresh place in the log, which comes after all that was saved before it was asked for (rule O6).
//!
//! It is the slot of a barrier, as in a current read, but waits for no download. So a validator that
//! lags or only votes can answer too.

use std::time::Duration;

use tidelog_api::{Accounts, BarrierProof};
use tidelog_core::Slot;
use tidelog_store::BlockSource;
use tokio::time::timeout;

use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::storage::off_runtime;
use super::submissions::Barrier;

/// A payer waits for as long as it likes, since any limit would stop its payments on a slower log.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Orders a barrier that answers `challenge`, and proves it.
pub async fn head(
    services: &Services,
    permit: &Permit,
    challenge: &[u8],
) -> Result<BarrierProof, Rejection> {
    let order =
        async { prove(services, permit, &services.submissions.barrier(challenge).await?).await };
    let late = |_| Rejection::Unavailable("nothing can be ordered here just now".into());
    let limit = if permit.is_for_paying() { Duration::MAX } else { TIMEOUT };
    timeout(limit, services.epochs.while_member(order)).await.map_err(late)?
}

pub async fn prove(
    services: &Services,
    permit: &Permit,
    barrier: &Barrier,
) -> Result<BarrierProof, Rejection> {
    Ok(BarrierProof {
        order: Some((&services.order.slot(barrier.slot, permit).await?).into()),
        index: barrier.index,
        count: barrier.count,
        path: tidelog_api::path(&barrier.path),
        accounts: None,
    })
}

/// The table of accounts after the block that holds `slot`.
pub async fn accounts(services: &Services, slot: Slot) -> Result<Accounts, Rejection> {
    let store = services.order.store.clone();
    let block = off_runtime(move || store.block_of(slot)).await?;
    let missing =
        || Rejection::Unavailable("this validator cannot read that block just now".into());
    Ok((&block.ok().flatten().ok_or_else(missing)?.accounts).into())
}
