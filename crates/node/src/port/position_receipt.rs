//! The receipt of any position, made from this node's own copy of the batch. A node that will never have
//! that copy rebuilds the one batch from its peers' chunks (rule U7).
//!
//! That is a page receipt, which needs order acks and no other validator's download. Only a liar's
//! batch can have none, and then the receipt is compact if a checkpoint comes soon, and otherwise holds the
//! whole batch (rule P9).
//!
//! A validator cannot know that it is behind, so only a barrier shows that the log has no such slot (rule O8).

use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    Batch, Body, MAX_BATCH_BYTES, Meaning, Pages, Position, Proof, Receipt, Slot, SlotKind,
    SlotTime, WholeBatch, codec,
};
use tidelog_protocol::retrieval::Entry;
use tokio::time::timeout;

use super::Right;
use super::permit::Permit;
use super::read_stream::PAGE_BYTES;
use super::rejection::Rejection;
use super::shared::{Services, Shared};
use super::storage::{off_runtime, wait_until_retrieved};

/// How long the download may take, and then the proof.
const TIMEOUT: Duration = Duration::from_secs(10);
/// Another validator may have told the client of a slot that is about to reach this one. Waiting
/// this long for it saves a barrier.
const BEFORE_BARRIER: Duration = Duration::from_secs(1);
/// A checkpoint takes a few round trips if f + 1 validators have the slot, and may otherwise never come.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(1);
/// A batch with its chunks, or with the tree of its transactions unless those are tiny.
const WORKING_COPIES: usize = 4;

pub async fn receipt(
    shared: &Shared,
    permit: &Permit,
    position: Position,
) -> Result<Receipt, Rejection> {
    let (services, slot) = (shared.services()?, position.slot);
    services.order.require_kept(slot).await?;
    let find = async {
        tokio::select! {
            biased;
            reached = reach(&services, slot) => reached,
            Err(why) = require_ordered(shared, &services, slot) => Err(why),
        }
    };
    let behind =
        |_| Rejection::Unavailable(format!("this {} has not reached slot {slot}", services.role()));
    timeout(TIMEOUT, services.epochs.while_member(find)).await.map_err(behind)??;
    let over_rate = |longest| {
        let debt = Some(permit.bill().receipts_debt()).filter(|it| *it > longest)?;
        Some(Rejection::Busy(format!(
            "earlier receipts take this client's `read_bytes_per_s` for {} s more",
            debt.as_secs() + 1
        )))
    };
    over_rate(TIMEOUT).map_or(Ok(()), Err)?;
    let unproven = || Rejection::Unavailable(format!("slot {slot} could not be proven in time"));
    let late = |_| over_rate(Duration::ZERO).unwrap_or_else(unproven);
    timeout(TIMEOUT, prove(&services, permit, position)).await.map_err(late)?
}

/// Waits until `slot` is retrieved, or only until it is ordered if this node does not download it.
async fn reach(services: &Services, slot: Slot) -> Result<(), Rejection> {
    if services.downloads(slot) {
        return wait_until_retrieved(&services.log, slot).await.map(drop);
    }
    services
        .ordered
        .clone()
        .wait_for(|end| *end > slot)
        .await
        .map(drop)
        .map_err(|_| Rejection::away())
}

/// Succeeds once `slot` is known to be in the log.
async fn require_ordered(
    shared: &Shared,
    services: &Services,
    slot: Slot,
) -> Result<(), Rejection> {
    tokio::time::sleep(BEFORE_BARRIER).await;
    if slot.0 < (shared.status)().ordered || slot <= services.submissions.barrier(&[]).await?.slot {
        return Ok(());
    }
    Err(Rejection::NotFound(format!("the log does not reach slot {slot} yet")))
}

async fn prove(
    services: &Services,
    permit: &Permit,
    Position { slot, index }: Position,
) -> Result<Receipt, Rejection> {
    let mut bill = permit.bill();
    let mut charge = bill.room(permit.answers(), WORKING_COPIES * MAX_BATCH_BYTES).await;
    bill.begin(PAGE_BYTES);
    let entry = services.log.fetch(slot, permit.payer(Right::Read)).await?;
    let Entry { header, leaf, .. } = entry;
    charge.shrink_to(WORKING_COPIES * header.length as usize);
    // It is the disk and the coding that such a request costs, however little of the batch it gets.
    bill.add(header.length as usize);
    bill.pay().await;
    let batch = entry.batch.clone().unwrap_or_default();
    let transaction =
        counting_transaction(&batch, (leaf.kind, leaf.time), Position { slot, index })?;

    let thresholds = services.order.store.sizes().at(slot);
    // Work on another thread goes on if the client hangs up, and so takes the charge along.
    let code = move || {
        let pages = Pages::under(thresholds, &header, &batch).and_then(|it| it.prove([index]));
        (pages, batch, charge)
    };
    let (pages, batch, charge) = off_runtime(code).await?;
    let order = services.order.slot(slot, permit);
    let proof = match pages {
        Some(pages) => Proof::Pages { order: order.await?, pages },
        None => match smallest_body(services, permit, &entry).await? {
            Body::Batch(it) => Proof::Whole { order: order.await?, body: WholeBatch::Batch(it) },
            Body::Chunks(it) => Proof::Whole { order: order.await?, body: WholeBatch::Chunks(it) },
            Body::Checkpoint { log, .. } => {
                let path = move || (batch.tree().path(index as usize), charge).0;
                Proof::Compact { log, path: off_runtime(path).await? }
            }
        },
    };
    permit.charge_proof(Right::Read, codec::encode(&proof).len());
    Ok(Receipt { slot, index, transaction, proof, disclosure: None })
}

/// What proves `entry` to a reader, but a checkpoint if one comes soon: its receipt need not hold the batch.
async fn smallest_body(
    services: &Services,
    permit: &Permit,
    entry: &Entry,
) -> Result<Body, Rejection> {
    let batch = entry.batch.clone().unwrap_or_default().bytes().clone();
    Ok(match timeout(CHECKPOINT_PATIENCE, services.log.prove(entry.slot())).await {
        Ok(log) => Body::Checkpoint { log: log?, batch },
        Err(_) => services.log.body(entry, permit.payer(Right::Read)).await?,
    })
}

/// The transaction at `position`, whose slot has this `batch`, kind and time, if it can have a receipt.
pub(super) fn counting_transaction(
    batch: &Batch,
    (kind, time): (SlotKind, SlotTime),
    Position { slot, index }: Position,
) -> Result<Bytes, Rejection> {
    let transaction = transaction_at(batch, slot, index)?;
    if Meaning::of(kind, time, &transaction).is_none() {
        let why = tidelog_core::ProofError::Uncounted;
        return Err(Rejection::NotFound(format!("{slot}.{index} has no receipt, since {why}")));
    }
    Ok(transaction)
}

fn transaction_at(batch: &Batch, slot: Slot, index: u32) -> Result<Bytes, Rejection> {
    let found = batch.transactions().nth(index as usize).filter(|it| !it.is_empty());
    found.map(Bytes::copy_from_slice).ok_or_else(|| {
        let count = batch.transactions().filter(|it| !it.is_empty()).count();
        Rejection::NotFound(format!(
            "slot {slot} holds {count} transactions, and none at index {index}"
        ))
    })
}
