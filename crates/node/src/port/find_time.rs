//! Finding the first slot of some time (rule T8). It takes only blocks, so a validator that only
//! votes can answer.

use std::time::Duration;

use tidelog_api::{FoundTime, TimeRequest};
use tidelog_core::{BlockNumber, Slot, TimeProof, Timestamp};
use tidelog_store::{BlockSource, Store};
use tokio::time::timeout;

use super::head::head;
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::storage::off_runtime;

const TIMEOUT: Duration = Duration::from_secs(10);

pub async fn find_time(
    services: &Services,
    permit: &Permit,
    request: TimeRequest,
) -> Result<FoundTime, Rejection> {
    let time =
        Timestamp::try_from(request.time).map_err(|why| Rejection::Invalid(why.to_string()))?;
    if let Some(proof) = prove(services, permit, time).await? {
        return Ok(proof.into());
    }
    // Only a barrier shows that this node does not just lag. Its block also brings the time of an
    // idle log up to date.
    let barrier = Some(head(services, permit, &request.challenge).await?);
    let proof = prove(services, permit, time).await?;
    Ok(proof.map_or(FoundTime { barrier, ..FoundTime::default() }, Into::into))
}

/// `None` if the newest slot here is earlier than `time`.
async fn prove(
    services: &Services,
    permit: &Permit,
    time: Timestamp,
) -> Result<Option<TimeProof>, Rejection> {
    let store = services.order.store.clone();
    let is_recent = move || {
        let oldest = store.block_of(store.archived_below());
        oldest.is_ok_and(|it| it.is_some_and(|it| it.block.time() < Some(time)))
    };
    let from = if off_runtime(is_recent).await? { Slot(u64::MAX) } else { Slot(0) };
    let search = services.log.on_index(from, move |stores| search(stores.store(), time));
    let lacking =
        || Rejection::Unavailable(format!("this {} lacks the blocks of {time}", services.role()));
    let Some((proof, newest)) = search.await?.ok_or_else(lacking)? else {
        return Ok(None);
    };
    let late =
        |_| Rejection::Unavailable(format!("too few validators answer this one to prove {time}"));
    let acks_on = |block| services.order.acks.on(block, newest, permit);
    let on_parent = async {
        if proof.needs_parent_acks() { acks_on(&proof.parent).await } else { Ok(Vec::new()) }
    };
    let both = async { tokio::try_join!(on_parent, acks_on(&proof.block)) };
    let (parent_acks, acks) = timeout(TIMEOUT, both).await.map_err(late)??;
    Ok(Some(TimeProof { parent_acks, acks, ..proof }))
}

/// The proof without its acks, and the number of the newest block. The outer `None` says that a
/// block is missing.
fn search(store: &Store, time: Timestamp) -> Option<Option<(TimeProof, BlockNumber)>> {
    let (blocks, newest) = (store.blocks(), store.blocks().newest().ok()?);
    let Some(newest) = newest.map(|it| it.block).filter(|it| it.time() >= Some(time)) else {
        return Some(None);
    };
    let [mut parent, mut block] = blocks.around(time).ok()??;
    let first = block.first_slot;
    if first >= newest.end_slot() {
        return Some(None);
    }
    let holding = |slot| Some(blocks.containing(slot).ok()??.block);
    if parent.slot_count == 0 && first > Slot(0) {
        parent = holding(first.minus(1))?;
    }
    if block.slot_count == 0 {
        block = holding(first)?;
    }
    let (parent_acks, acks) = Default::default();
    Some(Some((TimeProof { parent, parent_acks, block, acks }, newest.number)))
}
