//! Reads, one page at a time, for gRPC and HTTP alike.
//!
//! A read that neither follows nor names its end ends with the prefix that was retrieved when it began.
//! A current read begins only once a barrier of its own is ordered and retrieved. A validator that
//! has not caught up serves the slots that it has, and then fails where a plain read would end (rule O8).
//!
//! With proofs, each slot also waits for a chain of blocks that covers it (rule O7). That takes
//! order acks, and no other validator's download.
//!
//! Nothing is fetched before the client's budget for answers has room for it. So a client that does
//! not take its pages makes only its own reads wait.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tidelog_api::{BarrierProof, Page, ReadRequest, SlotContent};
use tidelog_core::{Batch, MAX_BATCH_BYTES, Slot, SlotProof};
use tidelog_listener::Charge;
use tidelog_protocol::retrieval::Entry;
use tokio::time::{Instant, sleep_until, timeout};

use super::attested_read::{ProvenBlocks, attestations};
use super::order_proofs::{Span, Wanted};
use super::permit::Permit;
use super::read_rate::Bill;
use super::rejection::Rejection;
use super::shared::{Services, Shared};
use super::storage::{retrieved, wait_until_retrieved};
use super::topic_read::Found;
use super::{Right, head};
use crate::reading::Portion;

/// A page ends with the batch that takes it past this size, or with this many slots.
pub const PAGE_BYTES: usize = 512 << 10;
const PAGE_SLOTS: u64 = 256;
/// The most that the batches of a page can weigh, which is not known before they are read.
const FETCH_BYTES: usize = PAGE_BYTES + MAX_BATCH_BYTES;
/// What a transaction takes beyond its bytes, a slot with its proof, and a slot of a chain with its
/// share of a block, while an answer is built.
const TRANSACTION_BYTES: usize = 128;
const SLOT_BYTES: usize = 2048;
const LISTED_BYTES: usize = 256;
/// A reader of a topic that has caught up gets no more than one page in this time, since each has acks and
/// a path, which can outweigh the payments of a few slots.
const TOPIC_PAGE_EVERY: Duration = Duration::from_millis(100);
/// With more lag than this, a current read is refused without sending a barrier.
const FAR_BEHIND: Duration = Duration::from_secs(8);
/// How long a request may wait for a barrier or a proof, unless it follows.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct ReadStream {
    services: Arc<Services>,
    permit: Permit,
    bill: Bill,
    /// Unless it does, it is also served by a node that the charter does not list.
    needs_peers: bool,
    proofs: bool,
    current: bool,
    next: Slot,
    /// `None` for a read that follows.
    end: Option<Slot>,
    /// Whether the reader named that end, so that it is waited for.
    named_end: bool,
    /// What is said on reaching that end, if the reader must not take it for the end of the log.
    false_end: Option<Rejection>,
    topic: Option<Bytes>,
    /// Only if its pages are to rest on attestations.
    attested: Option<ProvenBlocks>,
    /// Whether its reader fetches the proofs in those from shards itself.
    unjoined: bool,
    /// Whether the read is of attestations alone.
    attestations: bool,
    /// When the next page of the topic may be made.
    due: Instant,
    remaining: u64,
    first: bool,
    barrier: Option<BarrierProof>,
    /// The end of the last chain.
    chained: Slot,
    /// That chain, until it is sent.
    unsent: Option<Span>,
    /// Tells whether the validator is ready, if the read is to end rather than wait for one that is not.
    impatient: Option<Arc<Shared>>,
}

impl ReadStream {
    pub async fn open(
        shared: &Shared,
        permit: Permit,
        request: &ReadRequest,
    ) -> Result<Self, Rejection> {
        let services = shared.services()?;
        shared.require_log(&services, Slot(request.from))?;
        // Asked before the prefix is measured, since it could catch up in between.
        let behind = shared.why_not_caught_up(&services);
        let is_plain = !request.current && !request.follow && request.until == 0;
        let needs_peers = !is_plain || request.proofs || request.attestations;
        if needs_peers {
            services.epochs.require_member()?;
        }
        let (prefix, barrier) = match request.current {
            true => services.epochs.while_member(catch_up(&services, &permit, request)).await?,
            false => (retrieved(&services.log), None),
        };
        let ordered = *services.ordered.borrow();
        Ok(Self {
            needs_peers,
            proofs: request.proofs,
            current: request.current,
            next: Slot(request.from),
            end: match request.until {
                0 => (!request.follow).then_some(prefix),
                until => Some(Slot(until)),
            },
            named_end: request.until > 0,
            false_end: behind
                .filter(|_| is_plain)
                .map(|why| not_caught_up(services.role(), why, prefix, ordered)),
            topic: request.topic.clone(),
            attested: (request.attested && request.proofs).then(ProvenBlocks::default),
            unjoined: request.unjoined && request.limit == 0,
            attestations: request.attestations,
            due: Instant::now(),
            remaining: if request.limit == 0 { u64::MAX } else { request.limit },
            first: true,
            barrier,
            chained: Slot(0),
            unsent: None,
            impatient: None,
            bill: permit.bill(),
            services,
            permit,
        })
    }

    /// Has the read fail if it waits long for a slot while the validator is not ready. Then the peers that
    /// a thinned slot needs may be gone for good. The rebuilding goes on for a while, so a retry can still get it.
    pub fn impatient(self, shared: Arc<Shared>) -> Self {
        Self { impatient: Some(shared), ..self }
    }

    /// The next page, with the charge for building an answer from it. Only the first may be empty.
    pub async fn next(&mut self) -> Result<Option<(Page, Charge)>, Rejection> {
        let epochs = self.services.epochs.clone();
        if self.needs_peers {
            epochs.while_member(self.page(true)).await
        } else {
            self.page(true).await
        }
    }

    /// The same, but the read ends if the budget has no room, or the bill is full. This is for a caller that still holds
    /// the charges of earlier pages, and might otherwise wait for itself.
    pub async fn next_if_room(&mut self) -> Result<Option<(Page, Charge)>, Rejection> {
        if self.bill.is_full() { Ok(None) } else { self.page(false).await }
    }

    /// The bill for the pages since the last call. Whoever sends them must have it pace them.
    pub fn take_bill(&mut self) -> Bill {
        std::mem::replace(&mut self.bill, self.permit.bill())
    }

    /// Fails if the read has reached an end that its reader must not take for that of the log. A caller that
    /// stops before [`Self::next`] has ended must ask this.
    pub fn refuse_false_end(&mut self) -> Result<(), Rejection> {
        let is_reached = self.end.is_some_and(|end| self.next >= end) && self.remaining > 0;
        self.false_end.take_if(|_| is_reached).map_or(Ok(()), Err)
    }

    async fn page(&mut self, wait: bool) -> Result<Option<(Page, Charge)>, Rejection> {
        let first = std::mem::take(&mut self.first);
        let ahead = self.next >= self.end.unwrap_or_else(|| retrieved(&self.services.log));
        self.refuse_false_end()?;
        let over = self.remaining == 0 || (ahead && (first || self.end.is_some()));
        let from = self.next;
        let filled = match self.topic.clone() {
            _ if over => None,
            _ if self.attestations => self.attestations_page().await?,
            Some(topic) => self.topic_page(topic, wait).await?,
            None => self.whole_page(wait).await?,
        };
        if self.next == from && !over {
            if wait {
                return Err(Rejection::Unavailable(format!(
                    "slot {from} is being retrieved again"
                )));
            }
            self.remaining = 0;
        }
        if self.next == from && !first {
            return Ok(None);
        }
        let (page, charge) =
            filled.unwrap_or_else(|| (Page::default(), self.permit.answers().overdraw(0)));
        let prefix = self.end.filter(|_| !self.named_end);
        let retrieved = prefix.unwrap_or_else(|| retrieved(&self.services.log)).0;
        let (next, current, barrier) = (self.next.0, self.current, self.barrier.take());
        let payers = (first && !self.proofs)
            .then(|| self.services.epochs.verifier().rules().payers_fingerprint());
        let payers = payers.iter().flat_map(|it| it.0).collect();
        let epoch =
            if page.attestations.is_empty() { self.services.epochs.number() } else { page.epoch };
        Ok(Some((Page { next, retrieved, current, barrier, payers, epoch, ..page }, charge)))
    }

    async fn whole_page(&mut self, wait: bool) -> Result<Option<(Page, Charge)>, Rejection> {
        let Some((entries, charge)) = self.fetch(wait).await? else { return Ok(None) };
        Ok(Some((Page { slots: self.slots(entries).await?, ..Page::default() }, charge)))
    }

    async fn attestations_page(&mut self) -> Result<Option<(Page, Charge)>, Rejection> {
        self.bill.admit().await;
        let (made, epoch) = attestations(&self.services, self.next, self.remaining).await?;
        self.remaining -= made.len() as u64;
        self.next = made.last().map_or(self.next, |it| it.end);
        let page = Page {
            attestations: made.into_iter().map(Into::into).collect(),
            epoch,
            ..Page::default()
        };
        self.bill.add(page.encoded_len());
        // It must not wait for room: pages that fill the client's budget may be waiting for these very attestations.
        let charge = self.permit.answers().overdraw(3 * page.encoded_len());
        Ok(Some((page, charge)))
    }

    async fn topic_page(
        &mut self,
        topic: Bytes,
        wait: bool,
    ) -> Result<Option<(Page, Charge)>, Rejection> {
        sleep_until(self.due).await;
        let mut range = self.next..self.retrieved_until().await?;
        let wanted = Wanted { transactions: u64::MAX, ..self.wanted(range.end) };
        if let Some(blocks) = &mut self.attested {
            in_time(wanted, blocks.cover(&self.services, &self.permit, wanted)).await??;
            range.end = blocks.retrieved_until(&self.services, self.next).await?.min(range.end);
            if self.unjoined && self.services.log.has_shards() {
                let charge = self.bill.room(self.permit.answers(), PAGE_BYTES).await;
                let (page, end) =
                    blocks.unjoined_page(&self.services, topic, range.clone()).await?;
                let page = Page { attested: Some(page), ..Page::default() };
                self.bill.add(page.encoded_len());
                let pause = if end == range.end { TOPIC_PAGE_EVERY } else { Duration::ZERO };
                (self.next, self.due) = (end, Instant::now() + pause);
                return Ok(Some((page, charge)));
            }
        }
        let Some(mut charge) = self.charge(FETCH_BYTES, wait).await else { return Ok(None) };
        self.bill.begin(PAGE_BYTES);
        let (services, permit) = (&self.services, &self.permit);
        let gather = Found::gather(services, permit, &topic, range.clone(), self.remaining);
        let found = self.unless_deserted(gather).await??;
        charge.shrink_to(3 * found.bytes);
        let (end, payments) = (found.end(), found.payments);
        if end == range.end {
            self.due = Instant::now() + TOPIC_PAGE_EVERY;
        }
        let page = if let Some(blocks) = &mut self.attested {
            let page = blocks.page(services, topic, found.into_proofs()).await?;
            Page { attested: Some(page.into()), ..Page::default() }
        } else if self.proofs {
            let proven = in_time(wanted, found.prove(services)).await??;
            Page { topic: Some(proven.into()), ..Page::default() }
        } else {
            Page {
                matches: found.matches(),
                before_cut_over: found.has_legacy(),
                ..Page::default()
            }
        };
        self.bill.add(page.encoded_len());
        (self.next, self.remaining) = (end, self.remaining.saturating_sub(payments));
        Ok(Some((page, charge)))
    }

    async fn charge(&self, bytes: usize, wait: bool) -> Option<Charge> {
        let budget = self.permit.answers();
        if wait {
            return Some(self.bill.room(budget, bytes).await);
        }
        self.bill.admit().await;
        budget.try_charge(bytes)
    }

    /// The entries of the next page. There are none if the log was cut back meanwhile.
    async fn fetch(&mut self, wait: bool) -> Result<Option<(Vec<Entry>, Charge)>, Rejection> {
        let until = self.servable().await?;
        let listed = self.unsent.as_ref().map_or(0, |span| span.end().minus(self.next.0).0);
        // What is read beyond the page would be charged to nobody.
        let slots = until.minus(self.next.0).0.min(PAGE_SLOTS);
        let portion = Portion { bytes: PAGE_BYTES, transactions: self.remaining, slots };
        let mut allowed = FETCH_BYTES;
        loop {
            let Some(mut charge) = self.charge(allowed, wait).await else { return Ok(None) };
            self.bill.begin(PAGE_BYTES);
            let read = self.services.log.read(self.next, portion, self.permit.payer(Right::Read));
            let mut entries = self.unless_deserted(read).await??;
            entries.retain(|entry| entry.slot() < until);
            self.bill.begin(entries.iter().map(|it| it.header.length as usize).sum());
            let needed = entries.iter().map(weight).sum::<usize>() + LISTED_BYTES * listed as usize;
            if charge.try_resize(needed) {
                return Ok(Some((entries, charge)));
            }
            // To wait for more while holding this much could deadlock with another read.
            allowed = needed;
            self.bill.discard();
        }
    }

    async fn slots(&mut self, entries: Vec<Entry>) -> Result<Vec<SlotContent>, Rejection> {
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for entry in entries {
            if self.remaining == 0 {
                break;
            }
            let content = if self.proofs { self.proven(&entry).await? } else { content(&entry) };
            // The chunks and paths of a liar's tiny batch can be thousands of times its size.
            bytes += content.encoded_len().max(entry.header.length as usize);
            self.next = entry.slot().next();
            let indices = entry.batch.iter().flat_map(Batch::transactions);
            let transactions = indices.filter(|it| !it.is_empty()).count();
            self.remaining = self.remaining.saturating_sub(transactions as u64);
            slots.push(content);
        }
        self.bill.add(bytes);
        Ok(slots)
    }

    async fn proven(&mut self, entry: &Entry) -> Result<SlotContent, Rejection> {
        let chain = match self.unsent.take() {
            Some(span) => Some(self.services.order.chain(span).await?),
            None => None,
        };
        let body = self.services.log.body(entry, self.permit.payer(Right::Read));
        let body = in_time(self.wanted(entry.slot().next()), body).await??;
        let proof = Some((&SlotProof { chain, header: entry.header, body }).into());
        Ok(SlotContent { slot: entry.slot().0, proof, ..SlotContent::default() })
    }

    /// Waits until the next slot is retrieved, and returns the first that is not, or is beyond the read.
    async fn retrieved_until(&self) -> Result<Slot, Rejection> {
        let retrieved = wait_until_retrieved(&self.services.log, self.next).await?;
        Ok(self.end.map_or(retrieved, |end| end.min(retrieved)))
    }

    /// Waits until the next slot can be served, and returns the first that cannot.
    async fn servable(&mut self) -> Result<Slot, Rejection> {
        let until = self.retrieved_until().await?;
        if !self.proofs {
            return Ok(until);
        }
        if self.next >= self.chained {
            let wanted = self.wanted(until);
            let span = in_time(wanted, self.services.order.span(wanted, &self.permit)).await??;
            (self.chained, self.unsent) = (span.end(), Some(span));
        }
        Ok(until.min(self.chained))
    }

    fn wanted(&self, until: Slot) -> Wanted {
        Wanted { from: self.next, until, transactions: self.remaining, follow: self.end.is_none() }
    }

    /// Waits for slots that may have to come from peers.
    async fn unless_deserted<T>(&self, read: impl Future<Output = T>) -> Result<T, Rejection> {
        let Some(shared) = &self.impatient else { return Ok(read.await) };
        let mut read = pin!(read);
        loop {
            if let Ok(slots) = timeout(TIMEOUT, &mut read).await {
                return Ok(slots);
            }
            if shared.progress().is_err() {
                let why = "is not at hand, and too few validators may be left to rebuild it";
                return Err(Rejection::Unavailable(format!("slot {} {why}", self.next)));
            }
        }
    }
}

/// Waits for a proof that other validators must sign.
async fn in_time<T>(wanted: Wanted, proof: impl Future<Output = T>) -> Result<T, Rejection> {
    let longest_wait = if wanted.follow { Duration::MAX } else { TIMEOUT };
    let why = || format!("too few validators answer this one to prove slot {}", wanted.from);
    timeout(longest_wait, proof).await.map_err(|_| Rejection::Unavailable(why()))
}

fn count(entry: &Entry) -> usize {
    entry.batch.as_ref().map_or(0, |batch| batch.count() as usize)
}

/// The memory that an entry takes as a part of a page: itself, its base64, and its encoded form.
fn weight(entry: &Entry) -> usize {
    3 * entry.header.length as usize + entry.bytes() + TRANSACTION_BYTES * count(entry) + SLOT_BYTES
}

fn content(entry: &Entry) -> SlotContent {
    let transactions = entry.batch.iter().flat_map(|batch| {
        batch.transactions().map(|transaction| batch.bytes().slice_ref(transaction))
    });
    let (minute, exact) = tidelog_api::time_fields(entry.leaf.time);
    SlotContent {
        slot: entry.slot().0,
        header: entry.leaf.header.0.to_vec().into(),
        valid: entry.batch.is_some(),
        kind: entry.leaf.kind.number(),
        minute,
        exact,
        transactions: transactions.collect(),
        proof: None,
    }
}

/// The runbook for more than f lost disks takes "cannot tell how far the log goes" for the sign that an
/// export is complete. So a validator that knows of more slots than it has must not say that.
fn not_caught_up(role: &str, why: &str, prefix: Slot, ordered: Slot) -> Rejection {
    let shortfall = match prefix < ordered {
        true => format!("has yet to download slots {prefix} to {}", ordered.minus(1)),
        false => "cannot tell how far the log goes".into(),
    };
    Rejection::Unavailable(format!(
        "this {role} is {why}, and {shortfall}: it has the first {prefix} slots, and completes \
         only a read whose limit is reached within them"
    ))
}

/// Waits until the prefix holds all that was saved before now. Returns its length, and the proof if asked to.
async fn catch_up(
    services: &Services,
    permit: &Permit,
    request: &ReadRequest,
) -> Result<(Slot, Option<BarrierProof>), Rejection> {
    let lag = services.log.status().lag;
    if lag > FAR_BEHIND {
        let why = format!("this {} is {} s behind the log", services.role(), lag.as_secs());
        return Err(Rejection::Unavailable(why));
    }
    let await_barrier = async {
        let barrier = services.submissions.barrier(&request.challenge).await?;
        let prefix = wait_until_retrieved(&services.log, barrier.slot).await?;
        if !request.proofs {
            return Ok((prefix, None));
        }
        Ok((prefix, Some(head::prove(services, permit, &barrier).await?)))
    };
    let late = |_| {
        Rejection::Unavailable(format!("this {} cannot show that it is current", services.role()))
    };
    timeout(TIMEOUT, await_barrier).await.map_err(late)?
}
