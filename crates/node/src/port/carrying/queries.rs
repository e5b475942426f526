//! `GetChain` and `GetBatch`. Neither waits for a download of the log, here or elsewhere.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_api::{BatchRequest, OrderedBatch};
use tidelog_core::{ChainPage, ChainQuery, Counting, OrderProof, Slot, SlotProof};
use tokio::time::timeout;

use crate::ordering::{MissingBlock, list_chain};
use crate::port::permit::Permit;
use crate::port::receipt_room::ReceiptRoom;
use crate::port::rejection::Rejection;
use crate::port::shared::Services;
use crate::port::storage::off_runtime;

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
    let (turn, shared) = (permit.turn_to_list().await, services.clone());
    let list = move || {
        let (_turn, counting, start) = (turn, Counting::of(&*shared.verifier), Instant::now());
        let mut batches = list_chain(&shared.order.store, &counting, query);
        let newest = batches.next().transpose()?;
        let earlier = batches.map_while(Result::ok).take_while(|_| start.elapsed() < LISTING_TIME);
        Ok(newest.map(|newest| (newest, Vec::from_iter(earlier))))
    };
    let missing = |MissingBlock| {
        Rejection::Unavailable("this validator is still fetching a block of that chain".into())
    };
    let Some((newest, earlier)) = off_runtime(list).await?.map_err(missing)? else {
        return Ok(None);
    };
    Ok(Some(ChainPage { newest: order(services, permit, newest.slot).await?, earlier }))
}

/// The answer, and the room that its body takes if it has one.
pub async fn batch(
    services: &Services,
    permit: &Permit,
    request: BatchRequest,
) -> Result<(OrderedBatch, Option<ReceiptRoom>), Rejection> {
    let proof = order(services, permit, Slot(request.slot)).await?;
    let (slot, header, order) = (proof.slot, proof.header, Some((&proof).into()));
    if !request.body {
        return Ok((OrderedBatch { order, body: None }, None));
    }
    let room = permit.answer_room(WORKING_COPIES * header.length as usize).await;
    let rebuild = async {
        let entry = services.log.fetch(slot, permit.own_payer()).await?;
        services.log.body(&entry, permit.own_payer()).await
    };
    let late = |_| Rejection::Unavailable(format!("slot {slot} could not be rebuilt in time"));
    let body = timeout(BODY_TIMEOUT, rebuild).await.map_err(late)??;
    let body = Some((&SlotProof { chain: None, header, body }).into());
    Ok((OrderedBatch { order, body }, Some(room)))
}

async fn order(services: &Services, permit: &Permit, slot: Slot) -> Result<OrderProof, Rejection> {
    let late = |_| Rejection::Unavailable(format!("this validator cannot prove slot {slot} yet"));
    timeout(ORDER_TIMEOUT, services.order.slot(slot, permit)).await.map_err(late)?
}
