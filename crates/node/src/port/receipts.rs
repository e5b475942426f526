//! Turns an order proof into receipts, of the kind that is quickest and affordable.
//!
//! A batch receipt is ready at once, but costs the download of the other clients' transactions.
//! Where that crosses the validator's uplink it has a bandwidth budget: for each byte that the lane
//! gets ordered, all remote clients together may be sent one byte, beside as many as they submitted
//! themselves. Dispersal takes about three, so however many they are, they slow it by a quarter at
//! most. When this budget is spent, a client waits for it to refill or for a compact receipt,
//! whichever comes first.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tidelog_api::{ReceiptKind, ReceiptWish};
use tidelog_core::{Batch, CheckpointProof, Digest, MAX_BATCH_BYTES, PageProof, Pages};
use tidelog_store::Store;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::batch_cache::{BatchCache, CachedBatch};
use super::listener::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;
use super::submissions::{Place, Settled};
use crate::reading::Reader;

/// What a compact receipt is expected to take longer, on top of the time by which reading lags.
const CHECKPOINT_DELAY: Duration = Duration::from_millis(700);
/// About the size of a compact receipt, so sending this much instead costs nothing.
const FREE_BYTES: usize = 2048;
/// The most budget that can be saved up, in bytes.
const MOST_BUDGET: usize = 2 * MAX_BATCH_BYTES;
/// How long a batch is held back for a compact receipt, and how long it then waits for budget.
/// Beyond either the client waits only for the compact receipt, since the store may let the batch go.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);

/// Receipts that can be sent now. None holds a batch, so many may wait for a slow client.
pub enum ReadyReceipts {
    Batch(Settled),
    Pages(Settled),
    Compact { places: Vec<Place>, paths: Vec<Vec<Digest>>, log: CheckpointProof },
}

impl ReadyReceipts {
    /// The memory that their batch or their paths take.
    pub fn weight(&self) -> usize {
        match self {
            Self::Batch(settled) | Self::Pages(settled) => settled.order.header.length as usize,
            Self::Compact { paths, .. } => paths.iter().map(|path| size_of_val(&path[..])).sum(),
        }
    }
}

pub struct Receipts {
    batch_cache: BatchCache,
    log: Reader,
    /// In bytes. Its queue is first come, first served.
    budget: Semaphore,
}

impl Receipts {
    pub fn new(store: Arc<Store>, log: Reader) -> Self {
        Self { batch_cache: BatchCache::new(store, log.clone()), log, budget: Semaphore::new(0) }
    }

    /// The lane has sealed `batch`.
    pub fn sealed(&self, root: Digest, batch: Batch, pages: Arc<Pages>) {
        if batch.count() > 0 {
            self.batch_cache.put(root, batch, pages);
        }
    }

    /// A batch of `bytes` is ordered. The budget grows now, and not when the batch is sealed,
    /// because now is when its receipts spend it.
    pub fn ordered(&self, bytes: usize) {
        let room = MOST_BUDGET.saturating_sub(self.budget.available_permits());
        self.budget.add_permits(bytes.min(room));
    }

    /// Computes the Merkle paths while the batch is at hand, and returns a future for the receipts.
    pub async fn prepare(
        self: &Arc<Self>,
        settled: Settled,
        wish: ReceiptWish,
        permit: &Permit,
    ) -> Result<BoxFuture<'static, Result<ReadyReceipts, Rejection>>, Rejection> {
        if wish.kind() == ReceiptKind::Pages {
            return Ok(ready(Ok(ReadyReceipts::Pages(settled))).boxed());
        }
        let own: usize = settled.places.iter().map(|place| place.bytes).sum();
        let others = (settled.order.header.length as usize).saturating_sub(own);
        let cost = if wish.remote { others.saturating_sub(own + FREE_BYTES) as u32 } else { 0 };
        let head_start = self.head_start(wish, others);
        if head_start == Some(Duration::ZERO)
            && self.budget.try_acquire_many(cost).map(|turn| turn.forget()).is_ok()
        {
            return Ok(ready(Ok(ReadyReceipts::Batch(settled))).boxed());
        }

        let _charge = permit.answers().charge(settled.order.header.length as usize).await;
        let cached = self.batch_cache.get(&settled.order).await?;
        let ranges: Vec<_> = settled.places.iter().map(Place::indices).collect();
        let path = move |range| cached.tree().range_path(range);
        let paths = off_runtime(|| ranges.into_iter().map(path).collect()).await?;
        let receipts = self.clone();
        let wait = async move {
            let turn = async {
                sleep(head_start.filter(|wait| *wait <= LONGEST_QUEUE)?).await;
                timeout(LONGEST_QUEUE, receipts.budget.acquire_many(cost)).await.ok()?.ok()
            };
            tokio::select! {
                biased;
                log = receipts.log.prove(settled.order.slot) => {
                    Ok(ReadyReceipts::Compact { places: settled.places, paths, log: log? })
                }
                Some(turn) = turn => {
                    turn.forget();
                    Ok(ReadyReceipts::Batch(settled))
                }
            }
        };
        Ok(wait.boxed())
    }

    pub async fn batch(&self, settled: &Settled) -> Result<Arc<CachedBatch>, Rejection> {
        self.batch_cache.get(&settled.order).await
    }

    /// One proof of all the client's transactions in the batch.
    pub async fn pages(&self, settled: &Settled) -> Result<PageProof, Rejection> {
        let pages = self.batch_cache.get(&settled.order).await?.pages.clone();
        let ranges: Vec<_> = settled.places.iter().map(Place::indices).collect();
        let indices = ranges.into_iter().flatten().map(|index| index as u32);
        off_runtime(move || pages.prove(indices)).await?.ok_or_else(Rejection::away)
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

    /// How long to wait for a compact receipt before sending a batch of `bytes`, if ever.
    ///
    /// A compact receipt needs f + 1 validators to have downloaded the batch, and we do not know
    /// how far they are, so it may be much later than expected. If we wait for it only as long as
    /// sending the batch would take, a wrong guess at most doubles the delay.
    fn head_start(&self, wish: ReceiptWish, bytes: usize) -> Option<Duration> {
        match (wish.kind(), wish.link_bytes_per_s) {
            (ReceiptKind::Compact | ReceiptKind::Pages, _) => None,
            (ReceiptKind::Batch, _) | (ReceiptKind::Quickest, 0) => Some(Duration::ZERO),
            (ReceiptKind::Quickest, speed) => {
                let download = Duration::from_secs_f64(bytes as f64 / speed as f64);
                let compact_first = CHECKPOINT_DELAY + self.log.status().lag < download;
                Some(if compact_first { download } else { Duration::ZERO })
            }
        }
    }
}
