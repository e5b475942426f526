//! Cuts a key's receipt from its batch and that batch's order proof (rule X12).
//!
//! What the folder lacks of those is fetched from the log, and gives the same receipt. Cutting takes the
//! batch's code, so the last few are kept for the other keys of their batches.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tidelog_client::{Chains, Client};
use tidelog_core::{Batch, OrderProof, Pages, Proof, Receipt, Slot};
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::spawn_blocking;

use crate::Refusal;
use crate::folder::{Evidence, Record};

/// Coded batches that are kept, and that are being made at once.
const KEPT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
const LOADING: usize = 4;

struct Coded {
    order: OrderProof,
    batch: Batch,
    /// `None` for a thief's mended batch, from whose bytes no page proof can be made.
    pages: Option<Pages>,
}

type Cell = Arc<OnceCell<Arc<Coded>>>;

/// Clones share what they keep.
#[derive(Clone)]
pub struct Receipts {
    evidence: Evidence,
    client: Client,
    chains: Chains,
    kept: Arc<Mutex<LruCache<Slot, Cell>>>,
    reading: Arc<Semaphore>,
    fetching: Arc<Semaphore>,
}

impl Receipts {
    pub fn new(evidence: Evidence, client: Client) -> Self {
        let (chains, kept) = (client.chains(), Arc::new(Mutex::new(LruCache::new(KEPT))));
        let [reading, fetching] = [(); 2].map(|()| Arc::new(Semaphore::new(LOADING)));
        Self { evidence, client, chains, kept, reading, fetching }
    }

    pub async fn of(&self, record: Record) -> Result<Receipt, Refusal> {
        let position = record.position;
        let cell = self.kept.lock().get_or_insert(position.slot, Cell::default).clone();
        let Coded { order, batch, pages } = &**cell.get_or_try_init(|| self.load(record)).await?;
        let transaction = batch.transactions().nth(position.index as usize);
        let pages = pages.as_ref().and_then(|it| it.prove([position.index]));
        let Some((transaction, pages)) = transaction.zip(pages) else {
            // It may hold the whole batch (rule P9), so only a few are fetched at once.
            return self.fetch(self.client.receipt(position)).await;
        };
        let (transaction, proof) =
            (batch.bytes().slice_ref(transaction), Proof::Pages { order: order.clone(), pages });
        Ok(Receipt { slot: position.slot, index: position.index, transaction, proof })
    }

    async fn load(&self, record: Record) -> Result<Arc<Coded>, Refusal> {
        let (evidence, slot) = (self.evidence.clone(), record.position.slot);
        let turn = self.reading.clone().acquire_owned().await;
        let read = blocking(move || (evidence.read(&record), turn).0).await?;
        let (stored, bytes) = read.map_err(|error| Refusal::ReadFailed(error.to_string()))?;
        let batch = stored
            .as_ref()
            .zip(bytes)
            .and_then(|(it, bytes)| Batch::framed(&it.header, bytes).ok());
        // The stored proof has the acks of the first answer.
        let (order, batch) = match (stored, batch) {
            (Some(order), Some(batch)) if !order.acks.is_empty() => (order, batch),
            (_, Some(batch)) => {
                let order = self.fetch(self.chains.fetch_order(slot)).await?;
                (self.with_kept_acks(record, order).await?, batch)
            }
            (stored, None) => {
                let fetched = self.fetch(self.chains.fetch_batch(slot)).await?;
                let order = match stored.filter(|it| !it.acks.is_empty()) {
                    Some(order) => order,
                    None => self.with_kept_acks(record, fetched.order).await?,
                };
                (order, fetched.batch.unwrap_or_default())
            }
        };
        let (thresholds, _turn) =
            (self.client.cluster().sizes().at(slot), self.reading.acquire().await);
        let code =
            move || Coded { pages: Pages::under(thresholds, &order.header, &batch), order, batch };
        blocking(code).await.map(Arc::new)
    }

    async fn with_kept_acks(
        &self,
        record: Record,
        order: OrderProof,
    ) -> Result<OrderProof, Refusal> {
        let (evidence, acks) = (self.evidence.clone(), order.acks.clone());
        let kept = blocking(move || evidence.keep_acks(&record, acks)).await?;
        Ok(OrderProof { acks: kept.map_err(|error| Refusal::Halted(error.to_string()))?, ..order })
    }

    async fn fetch<T>(
        &self,
        call: impl Future<Output = Result<T, tidelog_client::Error>>,
    ) -> Result<T, Refusal> {
        let _turn = self.fetching.acquire().await;
        Ok(call.await?)
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    spawn_blocking(work).await.map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))
}
