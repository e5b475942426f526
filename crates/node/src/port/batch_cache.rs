//! This validator's own batches, for making receipts. The newest are in memory, where all sessions
//! share them with their pages and Merkle trees. Older ones come from the store, and at last from the log.

use std::hash::RandomState;
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use clru::{CLruCache, WeightScale};
use parking_lot::Mutex;
use tidelog_core::merkle::Tree;
use tidelog_core::{Batch, Digest, OrderProof, Pages};
use tidelog_store::AtHand;

use super::rejection::Rejection;
use super::storage::off_runtime;
use crate::reading::{Payer, Reader};

/// More than the default quota lets a lane have unordered, so that a busy lane's batches are still here
/// when they are ordered. Until then the orderer holds the same bytes anyway.
const BYTES: NonZeroUsize = NonZeroUsize::new(32 << 20).unwrap();
/// Keeps the cache to 64 batches, however small.
const LEAST_WEIGHT: usize = BYTES.get() / 64;

pub struct CachedBatch {
    pub batch: Batch,
    pub pages: Arc<Pages>,
    tree: OnceLock<Tree>,
}

impl CachedBatch {
    /// The first call hashes the whole batch.
    pub fn tree(&self) -> &Tree {
        self.tree.get_or_init(|| self.batch.tree())
    }
}

/// Weighs a batch by its memory, tree included.
struct ByMemory;

impl WeightScale<Digest, Arc<CachedBatch>> for ByMemory {
    fn weight(&self, _: &Digest, cached: &Arc<CachedBatch>) -> usize {
        let tree = 2 * size_of::<Digest>() * cached.batch.count() as usize;
        (cached.batch.bytes().len() + tree).max(LEAST_WEIGHT)
    }
}

pub struct BatchCache {
    /// Read with `peek`, so that the oldest batch is the first to go.
    newest: Mutex<CLruCache<Digest, Arc<CachedBatch>, RandomState, ByMemory>>,
    store: AtHand,
    log: Reader,
}

impl BatchCache {
    pub fn new(store: AtHand, log: Reader) -> Self {
        Self { newest: Mutex::new(CLruCache::with_scale(BYTES, ByMemory)), store, log }
    }

    pub fn put(&self, root: Digest, batch: Batch, pages: Arc<Pages>) -> Arc<CachedBatch> {
        let cached = Arc::new(CachedBatch { batch, pages, tree: OnceLock::new() });
        // One that outweighs the whole cache is read from the store instead.
        let _ = self.newest.lock().put_with_weight(root, cached.clone());
        cached
    }

    /// The own batch that `order` is about.
    pub async fn get(
        &self,
        order: &OrderProof,
        payer: Payer<'_>,
    ) -> Result<Arc<CachedBatch>, Rejection> {
        let root = order.header.root;
        if let Some(cached) = self.newest.lock().peek(&root) {
            return Ok(cached.clone());
        }
        let store = self.store.clone();
        // If the store cannot read it, the log may, or the peers.
        let stored = off_runtime(move || Batch::parse(store.own_batch(&root).ok()??)).await?;
        let batch = match stored {
            Some(batch) => batch,
            None => self.log.entry(order.slot, payer).await?.batch.ok_or_else(Rejection::away)?,
        };
        // It is kept, because a client that has reconnected retries one batch in many groups.
        let (thresholds, coded) = (self.store.sizes().at(order.slot), batch.clone());
        let pages = off_runtime(move || Pages::of(thresholds, &coded)).await?;
        Ok(self.put(root, batch, Arc::new(pages)))
    }
}
