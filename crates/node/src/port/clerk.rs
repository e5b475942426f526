//! Turns an order proof into receipts, of the kind that is quickest and affordable.
//!
//! A batch receipt is ready at once, but costs the download of the other clients' transactions.
//! Where that crosses the validator's uplink it is rationed: for each byte that the lane seals,
//! all remote clients together may be sent one byte, beside as many as they submitted themselves.
//! Dispersal takes about three, so however many they are, they slow it by a quarter at most. A
//! client that finds the ration used up gets whichever comes first, its turn or a compact receipt.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tidelog_api::{ReceiptKind, ReceiptWish};
use tidelog_core::{Batch, CheckpointProof, Digest, MAX_BATCH_BYTES};
use tidelog_store::Store;
use tokio::sync::Semaphore;

use super::desk::{Place, Settled};
use super::rejection::Rejection;
use super::shelf::{Shelf, Shelved, off_runtime};
use crate::reading::Reader;

/// What a compact receipt is expected to take longer, on top of the time by which reading lags.
const CHECKPOINT_DELAY: Duration = Duration::from_millis(700);
/// About the size of a compact receipt, so sending this much instead costs nothing.
const FREE_BYTES: usize = 2048;
/// How much ration may be saved up.
const MOST_RATION: usize = MAX_BATCH_BYTES;
/// After this long in line, a client waits only for its compact receipt.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);

/// Receipts that can be sent now. None holds a batch, so many may wait for a slow client.
pub enum Due {
    Batch(Settled),
    Compact { places: Vec<Place>, paths: Vec<Vec<Digest>>, log: CheckpointProof },
}

pub struct Clerk {
    shelf: Shelf,
    log: Reader,
    /// In bytes. Its queue is first come, first served.
    ration: Semaphore,
}

impl Clerk {
    pub fn new(store: Arc<Store>, log: Reader) -> Self {
        Self { shelf: Shelf::new(store, log.clone()), log, ration: Semaphore::new(0) }
    }

    /// The lane has sealed `batch`.
    pub fn sealed(&self, root: Digest, batch: Batch) {
        if batch.count() > 0 {
            let room = MOST_RATION.saturating_sub(self.ration.available_permits());
            self.ration.add_permits(batch.bytes().len().min(room));
            self.shelf.put(root, batch);
        }
    }

    /// Does the part that needs the batch, and returns the wait for the rest.
    pub async fn prepare(
        self: &Arc<Self>,
        settled: Settled,
        wish: ReceiptWish,
    ) -> Result<BoxFuture<'static, Result<Due, Rejection>>, Rejection> {
        let own: usize = settled.places.iter().map(|place| place.bytes).sum();
        let others = (settled.order.header.length as usize).saturating_sub(own);
        let cost = if wish.remote { others.saturating_sub(own + FREE_BYTES) as u32 } else { 0 };
        let wants_batch = self.wants_batch(wish, others);
        if wants_batch && self.ration.try_acquire_many(cost).map(|turn| turn.forget()).is_ok() {
            return Ok(ready(Ok(Due::Batch(settled))).boxed());
        }

        let shelved = self.shelf.get(&settled.order).await?;
        let ranges: Vec<_> = settled.places.iter().map(Place::indices).collect();
        let path = move |range| shelved.tree().range_path(range);
        let paths = off_runtime(|| ranges.into_iter().map(path).collect()).await?;
        let clerk = self.clone();
        let wait = async move {
            let turn = tokio::time::timeout(LONGEST_QUEUE, clerk.ration.acquire_many(cost));
            tokio::select! {
                Ok(Ok(turn)) = turn, if wants_batch => {
                    turn.forget();
                    Ok(Due::Batch(settled))
                }
                log = clerk.log.prove(settled.order.slot) => {
                    Ok(Due::Compact { places: settled.places, paths, log: log? })
                }
            }
        };
        Ok(wait.boxed())
    }

    pub async fn batch(&self, settled: &Settled) -> Result<Arc<Shelved>, Rejection> {
        self.shelf.get(&settled.order).await
    }

    /// The batch without the client's own transactions.
    pub async fn others(&self, settled: &Settled) -> Result<Bytes, Rejection> {
        let batch = &self.batch(settled).await?.batch;
        let mut own = vec![false; batch.count() as usize];
        for place in &settled.places {
            own.get_mut(place.indices()).unwrap_or_default().fill(true);
        }
        let others = batch.transactions().zip(own).filter(|(_, own)| !own);
        Ok(Batch::of(others.map(|(bytes, _)| bytes)).unwrap_or_default().bytes().clone())
    }

    fn wants_batch(&self, wish: ReceiptWish, bytes: usize) -> bool {
        match wish.kind() {
            ReceiptKind::Compact => false,
            ReceiptKind::Batch => true,
            ReceiptKind::Quickest => {
                let wait = CHECKPOINT_DELAY + self.log.status().lag;
                let affordable = wish.link_bytes_per_s as f64 * wait.as_secs_f64();
                wish.link_bytes_per_s == 0 || bytes as f64 <= affordable
            }
        }
    }
}
