//! Who is waiting for which transactions.
//!
//! A transaction is first *queued* in the orderer under a ticket, then in a batch of the retry
//! cache. Wherever it is, a second submission of the same bytes waits for the same place.
//!
//! Acks on a new batch come by themselves. The tracker never asks for any: it hands what is older to
//! its session, which asks in its client's turn and stops when that client has gone.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidelog_core::{Batch, Digest, OrderProof, Slot};
use tidelog_protocol::{Input, Ticket};
use tokio::sync::OwnedSemaphorePermit;

use super::notice::{Mailbox, Notice, Place, Settled};
use super::retry_cache::{Id, RetryCache};
use super::window::Demand;
use crate::port::metrics::Metrics;
use crate::port::rejection::Rejection;
use crate::port::timing::Timing;

/// Each run of transactions at consecutive positions counts as this many more against its client's
/// limit, because it has notices and a Merkle path of its own. Scattered retries are one run each.
const RUN_COST: u32 = 8;
/// Acks that have not come this long after their batch was ordered may have been lost.
pub const ACKS_OVERDUE: Duration = Duration::from_secs(1);

/// Transactions of one session, numbered from `first`.
pub struct Group {
    pub mailbox: Mailbox,
    pub first: u64,
    pub transactions: Vec<(Id, Bytes)>,
    pub room: OwnedSemaphorePermit,
}

#[derive(Clone, Copy, PartialEq)]
enum Location {
    Queued(Ticket),
    Batch(Digest, Option<Slot>),
}

/// While it is queued, the place's index counts from the start of the ticket's transactions.
struct Claim {
    mailbox: Mailbox,
    place: Place,
    timing: Timing,
}

impl Claim {
    /// Tells its session that it is accepted.
    fn announce(&self) {
        let Place { first, count, .. } = self.place;
        self.mailbox.post(Notice::Accepted { first, count });
    }
}

#[derive(Default)]
struct Queued {
    ids: Vec<Id>,
    bytes: usize,
    claims: Vec<Claim>,
}

/// A batch whose order proof is waited for.
#[derive(Default)]
struct Awaited {
    /// Its slot, and since when it has that.
    ordered: Option<(Slot, Instant)>,
    claims: Vec<Claim>,
}

pub struct Tracker {
    queued_ids: HashMap<Id, (Ticket, u32)>,
    queued: HashMap<Ticket, Queued>,
    queued_bytes: usize,
    pub demand: Demand,
    pub retry_cache: RetryCache,
    /// By their roots.
    awaited: HashMap<Digest, Awaited>,
    metrics: Arc<Metrics>,
}

impl Tracker {
    pub fn new(retry_cache: RetryCache, metrics: Arc<Metrics>) -> Self {
        let (queued_ids, queued, awaited) = Default::default();
        Self {
            queued_ids,
            queued,
            queued_bytes: 0,
            demand: Demand::new(),
            retry_cache,
            awaited,
            metrics,
        }
    }

    /// Takes in a group. Returns the submission of what is new in it.
    pub fn submit(&mut self, ticket: Ticket, group: Group) -> Option<Input> {
        let Group { mailbox, first, transactions: offered, mut room } = group;
        let (mut new, mut transactions) = (Queued::default(), Vec::new());
        let mut runs: Vec<(Location, Place)> = Vec::new();
        for (offset, (id, transaction)) in offered.into_iter().enumerate() {
            let bytes = size(&transaction);
            let (at, index) = self.find(&id).unwrap_or_else(|| {
                let index = new.ids.len() as u32;
                self.queued_ids.insert(id, (ticket, index));
                new.ids.push(id);
                new.bytes += bytes;
                transactions.push(transaction);
                (Location::Queued(ticket), index)
            });
            match runs.last_mut() {
                Some((last, place)) if *last == at && place.index + place.count == index => {
                    place.count += 1;
                    place.bytes += bytes;
                }
                _ => {
                    let first = first.wrapping_add(offset as u64);
                    let (timings, room) = (Vec::new(), None);
                    runs.push((at, Place { first, count: 1, index, bytes, timings, room }));
                }
            }
        }
        let count = room.num_permits() as u32;
        match room.semaphore().clone().try_acquire_many_owned(RUN_COST * runs.len() as u32) {
            Ok(more) => room.merge(more),
            Err(_) => {
                new.ids.iter().for_each(|id| _ = self.queued_ids.remove(id));
                let (timings, room) = (Vec::new(), Some(room));
                let place = Place { first, count, index: 0, bytes: 0, timings, room };
                let why = Rejection::Busy("this client has too many transactions waiting".into());
                mailbox.post(Notice::Refused(place, why));
                return None;
            }
        }
        self.metrics.recognised.inc_by(u64::from(count) - transactions.len() as u64);
        if !transactions.is_empty() {
            self.queued_bytes += new.bytes;
            self.demand.on_queued(self.queued_bytes);
            self.queued.insert(ticket, new);
        }

        let arrived = Instant::now();
        for (at, mut place) in runs {
            place.room = room.split((place.count + RUN_COST) as usize);
            let timing = Timing::new(place.count, arrived);
            let claim = Claim { mailbox: mailbox.clone(), place, timing };
            match at {
                Location::Queued(ticket) => {
                    self.queued.entry(ticket).or_default().claims.push(claim);
                }
                Location::Batch(root, Some(slot)) if !self.awaited.contains_key(&root) => {
                    claim.announce();
                    hand_over(slot, vec![claim]);
                }
                Location::Batch(root, _) => self.await_proof(root, claim),
            }
        }
        (!transactions.is_empty()).then_some(Input::Submit {
            ticket,
            client: mailbox.client,
            session: mailbox.id,
            transactions,
        })
    }

    /// Hands over the claims whose acks are overdue, and drops those of sessions that have ended.
    pub fn sweep(&mut self) {
        self.awaited.retain(|_, Awaited { ordered, claims }| {
            claims.retain(|claim| !claim.mailbox.is_closed());
            if let Some((slot, _)) = ordered.filter(|(_, since)| since.elapsed() >= ACKS_OVERDUE) {
                hand_over(slot, std::mem::take(claims));
            }
            !claims.is_empty()
        });
    }

    pub fn refused(&mut self, ticket: Ticket, why: &Rejection) {
        let Some(queued) = self.dequeue(ticket) else { return };
        self.metrics.refused.inc_by(queued.ids.len() as u64);
        for Claim { mailbox, place, .. } in queued.claims {
            mailbox.post(Notice::Refused(place, why.clone()));
        }
    }

    pub fn accepted(&mut self, ticket: Ticket, root: Digest, first_index: u32) {
        let Some(Queued { ids, bytes, claims }) = self.dequeue(ticket) else { return };
        self.metrics.accepted.inc_by(ids.len() as u64);
        self.retry_cache.add(root, first_index, ids, bytes);
        let now = Instant::now();
        for mut claim in claims {
            self.demand.on_accepted(claim.mailbox.id, claim.place.bytes);
            claim.timing.accepted = Some(now);
            claim.place.index += first_index;
            self.await_proof(root, claim);
        }
    }

    /// The accepted `batch` has this `root` in place of the `former`.
    pub fn recoded(&mut self, former: Digest, root: Digest, batch: &Batch) {
        self.retry_cache.rename(former, root, batch);
        if let Some(Awaited { claims, .. }) = self.awaited.remove(&former) {
            self.awaited.entry(root).or_default().claims.extend(claims);
        }
    }

    pub fn certified(&mut self, root: Digest) {
        self.end_stage(root, |timing| &mut timing.certified);
    }

    pub fn ordered(&mut self, root: Digest, slot: Slot) {
        self.end_stage(root, |timing| &mut timing.ordered);
        self.awaited.entry(root).and_modify(|it| it.ordered = Some((slot, Instant::now())));
        self.retry_cache.ordered(root, slot);
    }

    /// Sends each session one notice for all that it has in the batch.
    pub fn saved(&mut self, order: Arc<OrderProof>) {
        let Entry::Occupied(awaited) = self.awaited.entry(order.header.root) else { return };
        // A leaver's piece in this lane can have the same root.
        if awaited.get().ordered.is_none_or(|(slot, _)| slot != order.slot) {
            return;
        }
        for (mailbox, places) in by_session(awaited.remove().claims) {
            let settled = Settled::new(order.clone(), places, &self.metrics.save_seconds);
            mailbox.post(Notice::Settled(settled));
        }
    }

    fn end_stage(&mut self, root: Digest, end: fn(&mut Timing) -> &mut Option<Instant>) {
        let now = Instant::now();
        for claim in self.awaited.get_mut(&root).into_iter().flat_map(|it| &mut it.claims) {
            end(&mut claim.timing).get_or_insert(now);
        }
    }

    fn find(&self, id: &Id) -> Option<(Location, u32)> {
        if let Some((ticket, index)) = self.queued_ids.get(id) {
            return Some((Location::Queued(*ticket), *index));
        }
        let (entry, index) = self.retry_cache.find(id)?;
        Some((Location::Batch(entry.root, entry.slot), index))
    }

    fn dequeue(&mut self, ticket: Ticket) -> Option<Queued> {
        let queued = self.queued.remove(&ticket)?;
        self.queued_bytes -= queued.bytes;
        for id in &queued.ids {
            self.queued_ids.remove(id);
        }
        Some(queued)
    }

    fn await_proof(&mut self, root: Digest, claim: Claim) {
        claim.announce();
        self.awaited.entry(root).or_default().claims.push(claim);
    }
}

/// The places of `claims`, for each session that has any.
fn by_session(claims: Vec<Claim>) -> impl Iterator<Item = (Mailbox, Vec<Place>)> {
    let mut sessions = BTreeMap::new();
    for Claim { mailbox, mut place, timing } in claims {
        place.timings.push(timing);
        sessions.entry(mailbox.id).or_insert((mailbox, Vec::new())).1.push(place);
    }
    sessions.into_values()
}

/// Leaves it to the sessions of `claims` to get the acks on `slot`.
fn hand_over(slot: Slot, claims: Vec<Claim>) {
    by_session(claims).for_each(|(mailbox, places)| mailbox.post(Notice::Ordered(slot, places)));
}

/// What a transaction takes up in a batch.
fn size(transaction: &[u8]) -> usize {
    Batch::LENGTH_BYTES + transaction.len()
}
