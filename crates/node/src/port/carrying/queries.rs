//! `GetChain` and `GetBatch`. Neither waits for a download of the log, here or elsewhere.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_api::{BatchRequest, OrderedBatch};
use tidelog_core::{Block, ChainPage, ChainQuery, Slot, SlotProof};
use tidelog_store::BlockSource;
use tokio::time::timeout;

use crate::ordering::{MissingBlock, list_chain};
use crate::port::permit::Permit;
use crate::port::receipt_room::ReceiptRoom;
use crate::port::rejection::Rejection;
use crate::port::shared::Services;

/// A page ends early once the disk has been read for this long.
const LISTING_TIME: Duration = Duration::from_millis(250);
/// How long a slot may take to be ordered here, and its acks to come.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a batch may take to be rebuilt. That goes on for a while, so the next request may find it.
const BODY_TIMEOUT: Duration = Duration::from_secs(15);
/// A batch, or the chunks of an unclean one, and the answer that is made of it.
const WORKING_COPIES: usize = 3;

pub async fn chain(
    services: &Arc<Services>,
    permit: &Permit,
    query: ChainQuery,
) -> Result<Option<ChainPage>, Rejection> {
    let verifier = services.epochs.verifier();
    let list = move |blocks: &dyn BlockSource| {
        let (mut batches, start) = (list_chain(blocks, &*verifier, query), Instant::now());
        let newest = batches.next().transpose()?;
        let earlier = batches.map_while(Result::ok).take_while(|_| start.elapsed() < LISTING_TIME);
        Ok(newest.map(|newest| (newest, Vec::from_iter(earlier))))
    };
    let (turn, at_hand) = (permit.turn_to_list().await, list.clone());
    let mut page = services.log.on_blocks(false, move |it| (at_hand(it), turn).0).await?;
    if page.is_err() && services.order.store.archived_below() > Slot(0) {
        // It has given up its turn, for which the client's other accounts may be waiting.
        let from_archive = timeout(ORDER_TIMEOUT, services.log.on_blocks(true, list)).await;
        page = from_archive.unwrap_or(Ok(Err(MissingBlock)))?;
    }
    let missing = |MissingBlock| {
        Rejection::Unavailable("this validator is still fetching a block of that chain".into())
    };
    let Some((newest, earlier)) = page.map_err(missing)? else { return Ok(None) };
    let newest = in_time(newest.slot, services.order.slot(newest.slot, permit)).await?;
    Ok(Some(ChainPage { newest, earlier }))
}

/// The answer, and the room that it takes if it has a body or blocks.
pub async fn batch(
    services: &Services,
    permit: &Permit,
    request: BatchRequest,
) -> Result<(OrderedBatch, Option<ReceiptRoom>), Rejection> {
    let slot = Slot(request.slot);
    services.order.require_kept(slot).await?;
    if request.descendants {
        let (blocks, acks) = in_time(slot, services.order.descendants(slot, permit)).await?;
        let answer = OrderedBatch::of_descendants(&blocks, &acks);
        return Ok((answer, Some(permit.answer_room(blocks.len() * size_of::<Block>()).await)));
    }
    let proof = if request.spare_acks {
        in_time(slot, services.order.slot_sparingly(slot, permit)).await?
    } else {
        in_time(slot, services.order.slot(slot, permit)).await?
    };
    let (header, order) = (proof.header, Some((&proof).into()));
    if !request.body {
        return Ok((OrderedBatch { order, ..OrderedBatch::default() }, None));
    }
    let room = permit.answer_room(WORKING_COPIES * header.length as usize).await;
    let rebuild = async {
        let entry = services.log.fetch(slot, permit.own_payer()).await?;
        services.log.body(&entry, permit.own_payer()).await
    };
    let late = |_| Rejection::Unavailable(format!("slot {slot} could not be rebuilt in time"));
    let body = timeout(BODY_TIMEOUT, rebuild).await.map_err(late)??;
    let body = Some((&SlotProof { chain: None, header, body }).into());
    Ok((OrderedBatch { order, body, ..OrderedBatch::default() }, Some(room)))
}

async fn in_time<T>(
    slot: Slot,
    proof: impl Future<Output = Result<T, Rejection>>,
) -> Result<T, Rejection> {
    let late = |_| Rejection::Unavailable(format!("this validator cannot prove slot {slot} yet"));
    timeout(ORDER_TIMEOUT, proof).await.map_err(late)?
}
