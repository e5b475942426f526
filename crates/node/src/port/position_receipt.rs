//! The receipt of any position, made from the one batch that holds it.
//!
//! That is a page receipt. Only a liar's batch can have none, and then the receipt holds the whole batch
//! (rule P9). Both need order acks, and nobody's download of the log: a node that lacks the batch rebuilds
//! it from its peers (rule P10). Only a client that asks for a `compact` receipt waits for a checkpoint.

use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, Header, Pages, Position, Proof, Receipt, Slot, codec};
use tidelog_protocol::retrieval::Entry;
use tokio::time::{sleep, timeout};

use super::Right;
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::{Services, Shared};
use super::storage::{off_runtime, wait_until_retrieved};
use crate::reading::Reader;

/// How long the batch and the proof may take together.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Another validator may have told the client of a slot that is about to reach this one.
const UNORDERED_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node that downloads is given to get to the slot by itself, at no cost to the client.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a client that is ahead of its rate of rebuilding looks again.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// A batch with its chunks, or with the tree of its transactions unless those are tiny.
const WORKING_COPIES: usize = 4;

pub async fn receipt(
    shared: &Shared,
    permit: &Permit,
    position: Position,
    compact: bool,
) -> Result<Receipt, Rejection> {
    let (services, slot) = (shared.services()?, position.slot);
    let late = || Rejection::Unavailable(format!("slot {slot} could not be proven in time"));
    let no_block = |_| match slot < Slot((shared.status)().ordered) {
        true => late(),
        false => Rejection::NotFound(format!("the log is not known to reach slot {slot}")),
    };
    let header =
        timeout(UNORDERED_TIMEOUT, services.order.header(slot)).await.map_err(no_block)??;
    let receipt = prove(shared, &services, permit, (position, header), compact);
    timeout(TIMEOUT, receipt).await.map_err(|_| late())?
}

async fn prove(
    shared: &Shared,
    services: &Services,
    permit: &Permit,
    (Position { slot, index }, header): (Position, Header),
    compact: bool,
) -> Result<Receipt, Rejection> {
    let length = header.length as usize;
    let charge = permit.answers().charge(WORKING_COPIES * length).await;
    // It is the disk and the coding that such a request can cost, however little of the batch it gets.
    permit.pace_read(length).await;
    let entry = entry(&services.log, permit, slot, length).await?;
    let batch = entry.batch.clone().unwrap_or_default();
    let transaction = transaction_at(&batch, slot, index)?;

    // The work on another thread goes on if the client gives up, and so takes the charge along.
    let proof = if compact {
        drop(entry);
        let work = move || {
            let _charge = charge;
            batch.tree().path(index as usize)
        };
        Proof::Compact { path: off_runtime(work).await?, log: services.log.prove(slot).await? }
    } else {
        let (thresholds, coded) = (services.order.store.thresholds(), services.coded.clone());
        let coded_bytes = shared.metrics.receipt_coded_bytes.clone();
        let work = move || {
            let code = || {
                coded_bytes.inc_by(length as u64);
                Pages::under(thresholds, &header, &batch)
            };
            let pages = coded.pages(slot, code).and_then(|it| it.prove([index]));
            pages.ok_or_else(|| (entry.body(), charge))
        };
        let (pages, order) = (off_runtime(work).await?, services.order.slot(slot, permit).await?);
        match pages {
            Ok(pages) => Proof::Pages { order, pages },
            Err((body, _charge)) => Proof::Whole { order, body },
        }
    };
    permit.charge_proof(Right::Read, codec::encode(&proof).len());
    Ok(Receipt { slot, index, transaction, proof })
}

/// The entry at the ordered `slot`, whose batch has `length`. If it must be rebuilt, the client pays for that.
async fn entry(
    log: &Reader,
    permit: &Permit,
    slot: Slot,
    length: usize,
) -> Result<Entry, Rejection> {
    let _ = timeout(DOWNLOAD_TIMEOUT, wait_until_retrieved(log, slot)).await;
    if let Some(entry) = log.held(slot).await? {
        return Ok(entry);
    }
    let rebuilding = permit.rebuilding().await;
    loop {
        // The request before it may have been for the same batch.
        match log.held(slot).await? {
            Some(entry) => return Ok(entry),
            None if rebuilding.try_spend(length) => return Ok(log.rebuild(slot).await?),
            None => sleep(LOOK_AGAIN).await,
        }
    }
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
