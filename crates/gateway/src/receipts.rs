//! Cuts a key's receipt from its batch and that batch's order proof (rule X12).
//!
//! What the folder lacks of those is fetched from the log, and gives the same receipt. Cutting takes the
//! batch's code, so the last few are kept for the other keys of their batches.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lru::LruCache;
use parking_lot::Mutex;
use tidelog_client::{Chains, Client};
use tidelog_core::{Batch, OrderProof, Pages, Proof, Receipt, Slot};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::Refusal;
use crate::folder::{Evidence, Record};

/// Coded batches that are kept.
const KEPT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
/// Those that are being made at once from the folder, and as many with the help of the log.
const LOADING: usize = 4;

struct Coded {
    order: OrderProof,
    batch: Batch,
    /// `None` for a thief's mended batch, from whose bytes no page proof can be made.
    pages: Option<Pages>,
}

type Cell = Arc<OnceCell<Arc<Coded>>>;
/// A batch on its way from the log. That goes on when its callers give up, or on a thin link no retry would get further.
type Download = Shared<BoxFuture<'static, Result<Arc<Coded>, Refusal>>>;
/// Room for one batch, from before it is read until it is coded. Blocking work shares it, since that goes on
/// when its caller hangs up.
type Turn = Arc<OwnedSemaphorePermit>;

/// Clones share what they keep.
#[derive(Clone)]
pub struct Receipts {
    evidence: Evidence,
    client: Client,
    chains: Chains,
    kept: Arc<Mutex<LruCache<Slot, Cell>>>,
    downloads: Arc<Mutex<LruCache<Slot, Download>>>,
    reading: Arc<Semaphore>,
    fetching: Arc<Semaphore>,
}

impl Receipts {
    pub fn new(evidence: Evidence, client: Client) -> Self {
        let (chains, kept) = (client.chains(), Arc::new(Mutex::new(LruCache::new(KEPT))));
        let [reading, fetching] = [(); 2].map(|()| Arc::new(Semaphore::new(LOADING)));
        let downloads = Arc::new(Mutex::new(LruCache::new(KEPT)));
        Self { evidence, client, chains, kept, downloads, reading, fetching }
    }

    pub async fn of(&self, record: Record) -> Result<Receipt, Refusal> {
        let position = record.position;
        let cell = self.kept.lock().get_or_insert(position.slot, Cell::default).clone();
        let Coded { order, batch, pages } = &**cell.get_or_try_init(|| self.load(record)).await?;
        let transaction = batch.transactions().nth(position.index as usize);
        let pages = pages.as_ref().and_then(|it| it.prove([position.index]));
        let Some((transaction, pages)) = transaction.zip(pages) else {
            // It may hold the whole batch (rule P9), so only a few are fetched at once.
            let _turn = turn(&self.fetching).await;
            return Ok(self.client.receipt(position).await?);
        };
        // A slice would keep the whole batch in memory.
        let (transaction, proof) =
            (Bytes::copy_from_slice(transaction), Proof::Pages { order: order.clone(), pages });
        Ok(Receipt {
            slot: position.slot,
            index: position.index,
            transaction,
            proof,
            disclosure: None,
        })
    }

    async fn load(&self, record: Record) -> Result<Arc<Coded>, Refusal> {
        let slot = record.position.slot;
        let begun = self.downloads.lock().get(&slot).cloned();
        // The failure of an earlier request's download may be long past.
        if let Some(download) = begun
            && let Ok(coded) = self.finish(slot, download).await
        {
            return Ok(coded);
        }
        let reading = turn(&self.reading).await;
        // Bytes that give no pages may be another batch's, which has taken the place of a lost one.
        if let (Some(order), Some(batch)) = self.read(record, reading.clone()).await?
            && let coded = self.code(order, batch, reading.clone()).await?
            && coded.pages.is_some()
        {
            return Ok(coded);
        }
        // A request that needs the log waits with no batch in hand, and holds up none that the folder can answer.
        drop(reading);
        let fetching = turn(&self.fetching).await;
        let (stored, batch) = self.read(record, fetching.clone()).await?;
        let order = match stored {
            Some(order) => order,
            None => self.with_kept_acks(record, self.chains.fetch_order(slot).await?).await?,
        };
        if let Some(batch) = batch
            && let coded = self.code(order.clone(), batch, fetching.clone()).await?
            && coded.pages.is_some()
        {
            return Ok(coded);
        }
        let this = self.clone();
        let task = tokio::spawn(async move {
            let fetched = this.chains.fetch_batch(slot).await?;
            this.code(order, fetched.batch.unwrap_or_default(), fetching).await
        });
        let download = async { joined(task).await? }.boxed().shared();
        self.downloads.lock().put(slot, download.clone());
        self.finish(slot, download).await
    }

    async fn finish(&self, slot: Slot, download: Download) -> Result<Arc<Coded>, Refusal> {
        let coded = download.await;
        self.downloads.lock().pop(&slot);
        coded
    }

    /// What the folder has of a key: its order proof with the acks of the first answer, and its batch.
    async fn read(
        &self,
        record: Record,
        turn: Turn,
    ) -> Result<(Option<OrderProof>, Option<Batch>), Refusal> {
        let evidence = self.evidence.clone();
        let read = blocking(move || (evidence.read(&record), turn).0).await?;
        let (order, bytes) = read.map_err(|error| Refusal::ReadFailed(error.to_string()))?;
        let batch =
            order.as_ref().zip(bytes).and_then(|(it, bytes)| Batch::framed(&it.header, bytes).ok());
        Ok((order.filter(|it| !it.acks.is_empty()), batch))
    }

    async fn code(
        &self,
        order: OrderProof,
        batch: Batch,
        turn: Turn,
    ) -> Result<Arc<Coded>, Refusal> {
        let thresholds = self.client.cluster().sizes().at(order.slot);
        let code = move || {
            let _held = turn;
            Arc::new(Coded { pages: Pages::under(thresholds, &order.header, &batch), order, batch })
        };
        blocking(code).await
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
}

async fn turn(turns: &Arc<Semaphore>) -> Turn {
    turns.clone().acquire_owned().await.expect("it stays open").into()
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    joined(spawn_blocking(work)).await
}

async fn joined<T>(task: JoinHandle<T>) -> Result<T, Refusal> {
    task.await.map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))
}
