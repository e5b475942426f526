//! Cuts a key's receipt from its batch and that batch's order proof (rule X12).
//!
//! What the folder lacks of those is fetched from the log, and gives the same receipt. Cutting takes the
//! batch's code, so the last few are kept for the other keys of their batches.
//!
//! Few batches are read or coded at once, in turns that the applications share. One application's
//! requests for one batch count as one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidelog_client::{Chains, Client, Reason};
use tidelog_core::{Batch, Meaning, OrderProof, Pages, Position, Proof, Receipt, Slot};
use tokio::sync::OnceCell;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::Refusal;
use crate::budget::{Application, Cache, Pool, Share};
use crate::folder::{Evidence, Record};

/// The batches that are kept with their codes.
const KEPT_BYTES: usize = 32 << 20;
/// Those that are being made at once from the folder, and as many with the help of the log.
const LOADING: usize = 4;

pub struct Coded {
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
type Turn = Arc<Share>;

/// Clones share what they keep.
#[derive(Clone)]
pub struct Receipts {
    evidence: Evidence,
    client: Client,
    chains: Chains,
    application: Application,
    kept: Arc<Mutex<Cache<Arc<Coded>>>>,
    /// Each holds a turn, and takes itself out when it ends.
    downloads: Arc<Mutex<HashMap<Slot, Download>>>,
    /// The batches that this application waits for.
    wanted: Arc<Mutex<HashMap<Slot, Weak<Cell>>>>,
    reading: Arc<Pool>,
    fetching: Arc<Pool>,
}

impl Receipts {
    pub fn new(evidence: Evidence, client: Client) -> Self {
        Self {
            evidence,
            chains: client.chains(),
            client,
            application: Application::unique(),
            kept: Arc::new(Mutex::new(Cache::new(KEPT_BYTES))),
            downloads: Arc::default(),
            wanted: Arc::default(),
            reading: Pool::new(LOADING),
            fetching: Pool::new(LOADING),
        }
    }

    /// A clone whose requests do not wait behind all of this one's.
    pub fn for_another_application(&self) -> Self {
        Self { application: Application::unique(), wanted: Arc::default(), ..self.clone() }
    }

    /// With its disclosure, unless it is in the clear or its sealing is broken.
    pub async fn of(&self, record: Record) -> Result<Receipt, Refusal> {
        self.next(record, &mut None).await
    }

    /// The same for one of many keys in the log's order. The `last` one's batch is at hand for it.
    pub async fn next(
        &self,
        record: Record,
        last: &mut Option<Arc<Coded>>,
    ) -> Result<Receipt, Refusal> {
        let (mut receipt, cluster) = (self.cut(record, last).await?, self.client.cluster());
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

    async fn cut(&self, record: Record, last: &mut Option<Arc<Coded>>) -> Result<Receipt, Refusal> {
        let position = record.position;
        let Coded { order, batch, pages } =
            &**match last.take().filter(|it| it.order.slot == position.slot) {
                Some(coded) => last.insert(coded),
                None => last.insert(self.coded(record).await?),
            };
        // Under an earlier list of parties, a sound payment would pass for a broken one.
        if order.acks.iter().any(|it| it.epoch > self.client.cluster().epoch()) {
            let why = "the gateway has yet to learn of the charter under which this key was paid";
            return Err(Refusal::Interrupted(why.into()));
        }
        let transaction = batch.transactions().nth(position.index as usize);
        let pages = pages.as_ref().and_then(|it| it.prove([position.index]));
        let Some((transaction, pages)) = transaction.zip(pages) else {
            // It may hold the whole batch (rule P9), so only a few are fetched at once.
            *last = None;
            let _turn = self.turn(&self.fetching).await;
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
        if let Some(coded) = self.kept.lock().get(|it| it.order.slot == slot) {
            return Ok(coded.clone());
        }
        let load = async || self.load(record).await.inspect(|it| self.keep(it));
        self.cell(slot).get_or_try_init(load).await.cloned()
    }

    fn keep(&self, coded: &Arc<Coded>) {
        let mut kept = self.kept.lock();
        kept.retain(|it| it.order.slot != coded.order.slot);
        kept.put(self.application, coded.order.header.length as usize, coded.clone());
    }

    async fn turn(&self, among: &Arc<Pool>) -> Turn {
        Arc::new(among.take(self.application, 1).await)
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
        if let Some(download) = begun
            && let Ok(coded) = download.await
        {
            return Ok(coded);
        }
        let reading = self.turn(&self.reading).await;
        // Bytes that give no pages may be another batch's, which has taken the place of a lost one.
        if let (Some(order), Some(batch)) = self.read(record, reading.clone()).await?
            && let coded = self.code(order, batch, reading.clone()).await?
            && coded.pages.is_some()
        {
            return Ok(coded);
        }
        // A request that needs the log waits with no batch in hand, and holds up none that the folder can answer.
        drop(reading);
        let fetching = self.turn(&self.fetching).await;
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
        let download = async move {
            let _listed = scopeguard::guard((), |()| drop(this.downloads.lock().remove(&slot)));
            let fetched = this.chains.fetch_batch(slot).await?;
            let coded = this.code(order, fetched.batch.unwrap_or_default(), fetching).await;
            coded.inspect(|it| this.keep(it))
        };
        let begin = || joined(tokio::spawn(download)).map(Result::flatten).boxed().shared();
        let download = self.downloads.lock().entry(slot).or_insert_with(begin).clone();
        download.await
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
