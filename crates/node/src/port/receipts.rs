//! Turns an order proof into receipts, of the kind that the client asked for.
//!
//! Page receipts are ready at once, from what was computed to disperse the batch (rule P8). Compact
//! ones wait for a checkpoint, and so until f + 1 validators have downloaded it.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tidelog_api::ReceiptKind;
use tidelog_core::{Batch, CheckpointProof, Digest, PageProof, Pages};
use tidelog_store::AtHand;

use super::Right;
use super::batch_cache::BatchCache;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;
use super::submissions::{Place, Settled};
use crate::reading::Reader;

/// Receipts that can be sent now. None holds a batch or its pages, so many may wait for a slow client.
pub enum ReadyReceipts {
    Pages(Settled),
    Compact { places: Vec<Place>, paths: Vec<Vec<Digest>>, log: Box<CheckpointProof> },
}

impl ReadyReceipts {
    /// The memory that it takes to send them: the batch that pages are cut from, or the paths.
    pub fn weight(&self) -> usize {
        match self {
            Self::Pages(settled) => settled.order.header.length as usize,
            Self::Compact { paths, .. } => paths.iter().map(|path| size_of_val(&path[..])).sum(),
        }
    }
}

pub struct Receipts {
    batch_cache: BatchCache,
    log: Reader,
}

impl Receipts {
    pub fn new(store: AtHand, log: Reader) -> Self {
        Self { batch_cache: BatchCache::new(store, log.clone()), log }
    }

    pub fn log(&self) -> &Reader {
        &self.log
    }

    /// The lane has sealed `batch`.
    pub fn sealed(&self, root: Digest, batch: Batch, pages: Arc<Pages>) {
        if batch.count() > 0 {
            self.batch_cache.put(root, batch, pages);
        }
    }

    /// A future for the receipts. The paths of compact ones are computed now, while the batch is at hand.
    pub async fn prepare(
        &self,
        settled: Settled,
        kind: ReceiptKind,
        permit: &Permit,
    ) -> Result<BoxFuture<'static, Result<ReadyReceipts, Rejection>>, Rejection> {
        if kind == ReceiptKind::Pages {
            return Ok(ready(Ok(ReadyReceipts::Pages(settled))).boxed());
        }
        let _charge = permit.receipt_room(settled.order.header.length as usize).await;
        let cached = self.batch_cache.get(&settled.order, permit.payer(Right::Submit)).await?;
        let ranges: Vec<_> = settled.places.iter().map(Place::indices).collect();
        let path = move |range| cached.tree().range_path(range);
        let paths = off_runtime(|| ranges.into_iter().map(path).collect()).await?;
        let log = self.log.clone();
        let wait = async move {
            let log = Box::new(log.prove(settled.order.slot).await?);
            Ok(ReadyReceipts::Compact { places: settled.places, paths, log })
        };
        Ok(wait.boxed())
    }

    /// One proof of all the client's transactions in the batch.
    pub async fn pages(&self, settled: &Settled, permit: &Permit) -> Result<PageProof, Rejection> {
        let pages =
            self.batch_cache.get(&settled.order, permit.payer(Right::Submit)).await?.pages.clone();
        let ranges: Vec<_> = settled.places.iter().map(Place::indices).collect();
        let indices = ranges.into_iter().flatten().map(|index| index as u32);
        off_runtime(move || pages.prove(indices)).await?.ok_or_else(Rejection::away)
    }
}
