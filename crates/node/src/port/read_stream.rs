//! Reads, one page at a time, for gRPC and HTTP alike.
//!
//! A read that does not follow ends with the prefix that was retrieved when it began. A current
//! read begins only once a barrier of its own is ordered and retrieved.
//!
//! Nothing is fetched before the client's budget for answers has room for it. So a client that does
//! not take its pages makes only its own reads wait.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_api::{BarrierProof, Page, ReadRequest, SlotContent};
use tidelog_core::{Checkpoint, CheckpointProof, Digest, MAX_BATCH_BYTES, Position, Slot};
use tidelog_protocol::retrieval::Entry;
use tokio::time::timeout;

use super::budget::Charge;
use super::listener::Permit;
use super::rejection::Rejection;
use super::shared::{Services, Shared};
use super::storage::{entry, off_runtime, retrieved, wait_until_retrieved};

/// A page ends with the batch that takes it past this size, or with this many slots.
const PAGE_BYTES: usize = 512 << 10;
const PAGE_SLOTS: usize = 256;
/// The most that the batches of a page can weigh, which is not known before they are read.
const FETCH_BYTES: usize = PAGE_BYTES + MAX_BATCH_BYTES;
/// What a transaction takes beyond its bytes, and a slot with its proof, while an answer is built.
const TRANSACTION_BYTES: usize = 128;
const SLOT_BYTES: usize = 2048;
/// With more lag than this, a current read is refused without sending a barrier.
const FAR_BEHIND: Duration = Duration::from_secs(8);
/// How long a current read or a request for a receipt may wait.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long a read that does not follow waits for a checkpoint, before it ends short.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ReadStream {
    services: Arc<Services>,
    permit: Permit,
    proofs: bool,
    current: bool,
    next: Slot,
    /// `None` for a read that follows.
    end: Option<Slot>,
    remaining: u64,
    first: bool,
    barrier: Option<BarrierProof>,
    /// The checkpoint whose acks were sent last.
    sent: Option<Checkpoint>,
}

impl ReadStream {
    pub async fn open(
        services: Arc<Services>,
        permit: Permit,
        request: &ReadRequest,
    ) -> Result<Self, Rejection> {
        let barrier =
            if request.current { catch_up(&services, &permit, request).await? } else { None };
        Ok(Self {
            proofs: request.proofs,
            current: request.current,
            next: Slot(request.from),
            end: (!request.follow).then(|| retrieved(&services.log)),
            remaining: if request.limit == 0 { u64::MAX } else { request.limit },
            first: true,
            barrier,
            sent: None,
            services,
            permit,
        })
    }

    /// The next page, with the charge for building an answer from it. Only the first may be empty.
    pub async fn next(&mut self) -> Result<Option<(Page, Charge)>, Rejection> {
        self.page(true).await
    }

    /// The same, but the read ends if the budget has no room. This is for a caller that still holds
    /// the charges of earlier pages, and might otherwise wait for itself.
    pub async fn next_if_room(&mut self) -> Result<Option<(Page, Charge)>, Rejection> {
        self.page(false).await
    }

    async fn page(&mut self, wait: bool) -> Result<Option<(Page, Charge)>, Rejection> {
        let first = std::mem::take(&mut self.first);
        let ahead = self.next >= self.end.unwrap_or_else(|| retrieved(&self.services.log));
        let over = self.remaining == 0 || (ahead && (first || self.end.is_some()));
        let fetched = if over { None } else { self.fetch(wait).await? };
        let (entries, charge) =
            fetched.unwrap_or_else(|| (Vec::new(), self.permit.answers().overdraw(0)));
        let slots = self.slots(entries).await?;
        if slots.is_empty() && !over {
            self.remaining = 0;
        }
        if slots.is_empty() && !first {
            return Ok(None);
        }
        let retrieved = self.end.unwrap_or_else(|| retrieved(&self.services.log)).0;
        let barrier = self.barrier.take();
        Ok(Some((Page { slots, retrieved, current: self.current, barrier }, charge)))
    }

    /// The entries of the next page. If there are none, the read is over.
    async fn fetch(&mut self, wait: bool) -> Result<Option<(Vec<Entry>, Charge)>, Rejection> {
        let until = self.servable().await?.min(self.end.unwrap_or(Slot(u64::MAX)));
        if self.next >= until {
            return Ok(None);
        }
        let (budget, mut allowed) = (self.permit.answers(), FETCH_BYTES);
        loop {
            let charge =
                if wait { Some(budget.charge(allowed).await) } else { budget.try_charge(allowed) };
            let Some(mut charge) = charge else { return Ok(None) };
            let mut entries = self.services.log.read(self.next, PAGE_BYTES).await?;
            entries.truncate(PAGE_SLOTS);
            entries.retain(|entry| entry.slot() < until);
            let needed = entries.iter().map(weight).sum();
            if charge.try_resize(needed) {
                return Ok(Some((entries, charge)));
            }
            // To wait for more while holding this much could deadlock with another read.
            allowed = needed;
        }
    }

    async fn slots(&mut self, entries: Vec<Entry>) -> Result<Vec<SlotContent>, Rejection> {
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for entry in entries {
            if self.remaining == 0 {
                break;
            }
            let mut content = content(&entry);
            if self.proofs {
                let mut proof = self.services.log.prove(entry.slot()).await?;
                if self.sent.replace(proof.checkpoint) == Some(proof.checkpoint) {
                    proof.acks.clear();
                }
                content.proof = Some((&proof).into());
            }
            bytes += entry.header.length as usize;
            self.next = entry.slot().next();
            self.remaining = self.remaining.saturating_sub(content.transactions.len() as u64);
            slots.push(content);
        }
        if !slots.is_empty() {
            self.permit.pace_read(bytes).await;
        }
        Ok(slots)
    }

    /// Waits until the next slot can be served, and returns the first that cannot.
    async fn servable(&self) -> Result<Slot, Rejection> {
        let log = &self.services.log;
        let retrieved = wait_until_retrieved(log, self.next).await?;
        if !self.proofs {
            return Ok(retrieved);
        }
        let longest_wait = if self.end.is_some() { CHECKPOINT_TIMEOUT } else { Duration::MAX };
        if let Ok(certified) = timeout(longest_wait, log.certified(self.next)).await {
            certified?;
        }
        Ok(log.progress().borrow().certified)
    }
}

/// The memory that an entry takes as a part of a page: itself, its base64, and its encoded form.
fn weight(entry: &Entry) -> usize {
    let count = entry.batch.as_ref().map_or(0, |batch| batch.count() as usize);
    4 * entry.header.length as usize + TRANSACTION_BYTES * count + SLOT_BYTES
}

fn content(entry: &Entry) -> SlotContent {
    let transactions = entry.batch.iter().flat_map(|batch| {
        batch.transactions().map(|transaction| batch.bytes().slice_ref(transaction))
    });
    SlotContent {
        slot: entry.slot().0,
        header: entry.leaf.header.0.to_vec().into(),
        valid: entry.batch.is_some(),
        transactions: transactions.collect(),
        proof: None,
    }
}

/// Waits until the prefix holds all that was saved before now, and proves that if asked to.
async fn catch_up(
    services: &Services,
    permit: &Permit,
    request: &ReadRequest,
) -> Result<Option<BarrierProof>, Rejection> {
    let lag = services.log.status().lag;
    if lag > FAR_BEHIND {
        let why = format!("this validator is {} s behind the log", lag.as_secs());
        return Err(Rejection::Unavailable(why));
    }
    let await_barrier = async {
        let barrier = services.submissions.barrier(&request.challenge).await?;
        wait_until_retrieved(&services.log, barrier.slot).await?;
        if !request.proofs {
            return Ok(None);
        }
        services.log.certified(barrier.slot).await?;
        let _charge = permit.answers().charge(MAX_BATCH_BYTES).await;
        Ok(Some(BarrierProof {
            header: Some((&entry(&services.log, barrier.slot).await?.header).into()),
            log: Some((&services.log.prove(barrier.slot).await?).into()),
            index: barrier.index,
            count: barrier.count,
            path: tidelog_api::path(&barrier.path),
        }))
    };
    let late = |_| Rejection::Unavailable("this validator cannot show that it is current".into());
    timeout(TIMEOUT, await_barrier).await.map_err(late)?
}

/// The parts of the compact receipt of any position: the transaction, the proof of its slot, and
/// its path in that slot.
pub async fn receipt(
    shared: &Shared,
    permit: &Permit,
    position: Position,
) -> Result<(Bytes, CheckpointProof, Vec<Digest>), Rejection> {
    let (services, ordered) = (shared.services()?, Slot((shared.status)().ordered));
    let Position { slot, index } = position;
    // Another validator may have told the client of a slot that is about to reach this one.
    let longest_wait = if slot < ordered { TIMEOUT } else { CHECKPOINT_TIMEOUT };
    let find = async {
        wait_until_retrieved(&services.log, slot).await?;
        Ok::<_, Rejection>(services.log.prove(slot).await?)
    };
    let log = timeout(longest_wait, find).await.map_err(|_| match slot < ordered {
        true => Rejection::Unavailable(format!("no checkpoint here covers slot {slot} yet")),
        false => Rejection::NotFound(format!("the log is not known to reach slot {slot}")),
    })??;
    let fetch = async {
        let charge = permit.answers().charge(MAX_BATCH_BYTES).await;
        Ok::<_, Rejection>((entry(&services.log, slot).await?, charge))
    };
    let late = |_| Rejection::Unavailable(format!("slot {slot} could not be fetched in time"));
    let (entry, mut charge) = timeout(TIMEOUT, fetch).await.map_err(late)??;
    charge.shrink_to(weight(&entry));
    // It is the disk that such a request costs, and the answer is small.
    permit.pace_read(entry.header.length as usize).await;
    let batch = entry.batch.unwrap_or_default();
    let Some(transaction) = batch.transactions().nth(index as usize).filter(|it| !it.is_empty())
    else {
        let count = batch.transactions().filter(|it| !it.is_empty()).count();
        let why = format!("slot {slot} holds {count} transactions, and none at index {index}");
        return Err(Rejection::NotFound(why));
    };
    let transaction = Bytes::copy_from_slice(transaction);
    let (path, _charge) = off_runtime(move || (batch.tree().path(index as usize), charge)).await?;
    Ok((transaction, log, path))
}
