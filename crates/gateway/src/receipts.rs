//! Cuts a key's receipt from its batch and that batch's order proof (rule X12).
//!
//! What the folder lacks of those is fetched from the log, and gives the same receipt. Cutting takes the
//! batch's code, so the last few are kept for the other keys of their batches.
//!
//! Few batches are read or coded at once. Each application waits in a queue of its own for that, where
//! its requests for one batch count as one, and only the heads of those queues compete.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lru::LruCache;
use parking_lot::Mutex;
use tidelog_client::{Chains, Client, Reason};
use tidelog_core::{Batch, Meaning, OrderProof, Pages, Position, Proof, Receipt, Slot};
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

type Cell = OnceCell<Arc<Coded>>;
/// A batch on its way from the log. That goes on when its callers give up, or on a thin link no retry would get further.
type Download = Shared<BoxFuture<'static, Result<Arc<Coded>, Refusal>>>;
/// Room for one batch, from before it is read until it is coded. Blocking work shares it, since that goes on
/// when its caller hangs up.
type Turn = Arc<[OwnedSemaphorePermit; 2]>;

/// Takes a turn among an application's own requests, and then among all.
#[derive(Clone)]
struct Turns {
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
}

impl Turns {
    fn among(shared: Arc<Semaphore>) -> Self {
        Self { own: Arc::new(Semaphore::new(LOADING)), shared }
    }

    async fn next(&self) -> Turn {
        let own = self.own.clone().acquire_owned().await.expect("it stays open");
        Arc::new([own, self.shared.clone().acquire_owned().await.expect("it stays open")])
    }
}

/// Clones share what they keep.
#[derive(Clone)]
pub struct Receipts {
    evidence: Evidence,
    client: Client,
    chains: Chains,
    kept: Arc<Mutex<LruCache<Slot, Arc<Coded>>>>,
    downloads: Arc<Mutex<LruCache<Slot, Download>>>,
    /// The batches that requests with these turns wait for.
    wanted: Arc<Mutex<HashMap<Slot, Weak<Cell>>>>,
    reading: Turns,
    fetching: Turns,
}

impl Receipts {
    pub fn new(evidence: Evidence, client: Client) -> Self {
        let (chains, kept) = (client.chains(), Arc::new(Mutex::new(LruCache::new(KEPT))));
        let [reading, fetching] = [(); 2].map(|()| Turns::among(Arc::new(Semaphore::new(LOADING))));
        let downloads = Arc::new(Mutex::new(LruCache::new(KEPT)));
        Self {
            evidence,
            client,
            chains,
            kept,
            downloads,
            wanted: Arc::default(),
            reading,
            fetching,
        }
    }

    /// A clone whose requests do not wait behind all of this one's.
    pub fn with_own_turns(&self) -> Self {
        let [reading, fetching] =
            [&self.reading, &self.fetching].map(|it| Turns::among(it.shared.clone()));
        Self { wanted: Arc::default(), reading, fetching, ..self.clone() }
    }

    /// With its disclosure, unless it is in the clear or its sealing is broken.
    pub async fn of(&self, record: Record) -> Result<Receipt, Refusal> {
        let (mut receipt, cluster) = (self.cut(record).await?, self.client.cluster());
        if let Ok(Meaning::Sealed(account, sealed, _)) = receipt.meaning() {
            let mut opener = self.client.view_keys().opener(&cluster);
            receipt.disclosure = match opener.open(record.position, account, &sealed)? {
                Ok(opened) => Some(opened.disclosure),
                Err(Reason::Broken) => None,
                // Any view key of its own party would open the payment, or name the one that does.
                Err(Reason::Foreign) => {
                    let lack = "the view key of this gateway's own party is missing";
                    return Err(Refusal::LacksViewKey(lack.into()));
                }
            };
        }
        Ok(receipt)
    }

    async fn cut(&self, record: Record) -> Result<Receipt, Refusal> {
        let position = record.position;
        let coded = self.coded(record).await?;
        let Coded { order, batch, pages } = &*coded;
        // Under an earlier list of parties, a sound payment would pass for a broken one.
        if order.acks.iter().any(|it| it.epoch > self.client.cluster().epoch()) {
            let why = "the gateway has yet to learn of the charter under which this key was paid";
            return Err(Refusal::Interrupted(why.into()));
        }
        let transaction = batch.transactions().nth(position.index as usize);
        let pages = pages.as_ref().and_then(|it| it.prove([position.index]));
        let Some((transaction, pages)) = transaction.zip(pages) else {
            // It may hold the whole batch (rule P9), so only a few are fetched at once.
            drop(coded);
            let _turn = self.fetching.next().await;
            return Ok(self.client.receipt(position).await?);
        };
        // A slice would keep the whole batch in memory.
        let (transaction, proof) =
            (Bytes::copy_from_slice(transaction), Proof::Pages { order: order.clone(), pages });
        let Position { slot, index } = position;
        Ok(Receipt { slot, index, transaction, proof, disclosure: None })
    }

    async fn coded(&self, record: Record) -> Result<Arc<Coded>, Refusal> {
        let slot = record.position.slot;
        if let Some(coded) = self.kept.lock().get(&slot) {
            return Ok(coded.clone());
        }
        let cell = self.cell(slot);
        let load = async || {
            let coded = self.load(record).await?;
            self.kept.lock().put(slot, coded.clone());
            Ok(coded)
        };
        cell.get_or_try_init(load).await.cloned()
    }

    fn cell(&self, slot: Slot) -> Arc<Cell> {
        let mut wanted = self.wanted.lock();
        wanted.get(&slot).and_then(Weak::upgrade).unwrap_or_else(|| {
            wanted.retain(|_, it| it.strong_count() > 0);
            let cell = Arc::default();
            wanted.insert(slot, Arc::downgrade(&cell));
            cell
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
        let reading = self.reading.next().await;
        // Bytes that give no pages may be another batch's, which has taken the place of a lost one.
        if let (Some(order), Some(batch)) = self.read(record, reading.clone()).await?
            && let coded = self.code(order, batch, reading.clone()).await?
            && coded.pages.is_some()
        {
            return Ok(coded);
        }
        // A request that needs the log waits with no batch in hand, and holds up none that the folder can answer.
        drop(reading);
        let fetching = self.fetching.next().await;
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

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    joined(spawn_blocking(work)).await
}

async fn joined<T>(task: JoinHandle<T>) -> Result<T, Refusal> {
    task.await.map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn an_application_waits_for_one_turn_however_many_requests_another_has() {
        let shared = Arc::new(Semaphore::new(LOADING));
        let [busy, other] = [(); 2].map(|()| Turns::among(shared.clone()));
        let mut flood: FuturesUnordered<_> = (0..20).map(|_| busy.next()).collect();
        let mut held = Vec::from_iter(std::iter::from_fn(|| flood.next().now_or_never()?));
        assert_eq!(held.len(), LOADING);
        let mut turn = other.next().boxed();
        assert!((&mut turn).now_or_never().is_none());
        held.pop();
        assert!(flood.next().now_or_never().is_none() && turn.now_or_never().is_some());
    }
}
