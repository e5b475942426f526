//! The pending queue: submissions that wait for the next batch. They are in memory only, and so not yet accepted.
//!
//! When it is full, each client that has something waiting is due an equal share of it (rule D5). So a
//! client that sends too much gets only its own submissions refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, Digest, MAX_TRANSACTION_BYTES};

use crate::step::{Refusal, Ticket};

/// The largest submission. Every quota allows a batch of this size.
const LARGEST_SUBMISSION: usize = 2 * MAX_TRANSACTION_BYTES;
/// The most barriers that wait. A batch takes one, and the client port shares it among readers.
const MOST_BARRIERS: usize = 16;

#[derive(Default)]
pub(crate) struct PendingQueue {
    submissions: VecDeque<Submission>,
    bytes: usize,
    /// The part of `bytes` of each client that has any.
    by_client: BTreeMap<u64, usize>,
    barriers: VecDeque<Barrier>,
    /// A leaver's batch, which is sealed next and as it is (rule H14).
    whole: Option<(Batch, Barrier)>,
}

struct Submission {
    ticket: Ticket,
    client: u64,
    session: u64,
    transactions: Vec<Bytes>,
    bytes: usize,
    at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Barrier {
    pub ticket: Ticket,
    pub nonce: Digest,
}

/// What goes into one batch.
pub(super) struct Contents {
    pub batch: Batch,
    /// Each new submission, with the index of its first transaction.
    pub tickets: Vec<(Ticket, u32)>,
    pub barrier: Option<Barrier>,
}

impl PendingQueue {
    /// Queues a submission unless `room` bytes are waiting already, and its `client` has its share of those.
    pub fn submit(
        &mut self,
        now: Duration,
        ticket: Ticket,
        client: u64,
        session: u64,
        transactions: Vec<Bytes>,
        room: usize,
    ) -> Result<(), Refusal> {
        let bytes = transactions.iter().map(|it| Batch::LENGTH_BYTES + it.len()).sum();
        let each_fits =
            transactions.iter().all(|it| (1..=MAX_TRANSACTION_BYTES).contains(&it.len()));
        if !each_fits || !(1..=LARGEST_SUBMISSION).contains(&bytes) {
            return Err(Refusal::Malformed);
        }
        let has_its_share = |own: &usize| own * self.by_client.len() >= room;
        if self.bytes >= room && self.by_client.get(&client).is_some_and(has_its_share) {
            return Err(Refusal::Overloaded);
        }
        self.bytes += bytes;
        *self.by_client.entry(client).or_default() += bytes;
        self.submissions.push_back(Submission {
            ticket,
            client,
            session,
            transactions,
            bytes,
            at: now,
        });
        Ok(())
    }

    /// Takes back the submissions that have waited since before `stale`, and beyond `room` bytes the newest
    /// of the client that has most. They are better off at another validator (rule D5).
    pub fn shed(&mut self, stale: Duration, room: usize) -> Option<Ticket> {
        let index = if self.oldest()? < stale { 0 } else { self.surplus(room)? };
        self.remove(index).map(|shed| shed.ticket)
    }

    /// The newest submission of the client that has most, if more than `room` bytes wait without it.
    fn surplus(&self, room: usize) -> Option<usize> {
        if self.bytes <= room {
            return None;
        }
        let (heaviest, _) = self.by_client.iter().max_by_key(|(_, bytes)| **bytes)?;
        let newest = self.submissions.iter().rposition(|it| it.client == *heaviest)?;
        (self.bytes - self.submissions[newest].bytes > room).then_some(newest)
    }

    fn remove(&mut self, index: usize) -> Option<Submission> {
        let removed = self.submissions.remove(index)?;
        self.bytes -= removed.bytes;
        match self.by_client[&removed.client] - removed.bytes {
            0 => self.by_client.remove(&removed.client),
            left => self.by_client.insert(removed.client, left),
        };
        Some(removed)
    }

    pub fn oldest(&self) -> Option<Duration> {
        self.submissions.front().map(|submission| submission.at)
    }

    pub fn add_barrier(&mut self, ticket: Ticket, nonce: Digest) -> Result<(), Refusal> {
        if self.barriers.len() >= MOST_BARRIERS {
            return Err(Refusal::Overloaded);
        }
        self.barriers.push_back(Barrier { ticket, nonce });
        Ok(())
    }

    pub fn add_whole(
        &mut self,
        ticket: Ticket,
        batch: Batch,
        nonce: Digest,
    ) -> Result<(), Refusal> {
        if batch.bytes().len() > LARGEST_SUBMISSION {
            return Err(Refusal::Malformed);
        }
        if self.whole.is_some() {
            return Err(Refusal::Overloaded);
        }
        self.whole = Some((batch, Barrier { ticket, nonce }));
        Ok(())
    }

    /// Takes out all but the barriers.
    pub(super) fn split_off_transactions(&mut self) -> Self {
        let barriers = std::mem::take(&mut self.barriers);
        std::mem::replace(self, Self { barriers, ..Self::default() })
    }

    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        let barriers = self.barriers.iter().chain(self.whole.iter().map(|it| &it.1));
        self.submissions.iter().map(|it| it.ticket).chain(barriers.map(|it| it.ticket))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.submissions.is_empty() && self.barriers.is_empty() && self.whole.is_none()
    }

    /// The least that the next batch can hold, since a submission is never split.
    pub(super) fn least_bytes(&self) -> usize {
        let whole = self.whole.as_ref().map(|(batch, _)| batch.bytes().len());
        whole.or(self.submissions.front().map(|first| first.bytes)).unwrap_or(0)
    }

    /// Takes a leaver's batch, which goes before all submissions.
    pub(super) fn take_whole(&mut self) -> Option<(Batch, Barrier)> {
        self.whole.take()
    }

    /// Takes the oldest submissions up to `limit` bytes, and the oldest one in any case. Each session's
    /// go together (rule P8), in the place of its first.
    pub(super) fn take(&mut self, limit: usize) -> Contents {
        let mut room = limit.max(self.least_bytes());
        let (mut taken, mut firsts) = (Vec::new(), BTreeMap::new());
        while self.least_bytes() <= room
            && let Some(next) = self.remove(0)
        {
            room -= next.bytes;
            firsts.entry(next.session).or_insert(taken.len());
            taken.push(next);
        }
        taken.sort_by_key(|submission| firsts[&submission.session]);
        let (mut transactions, mut tickets) = (Vec::new(), Vec::new());
        for submission in taken {
            tickets.push((submission.ticket, transactions.len() as u32));
            transactions.extend(submission.transactions);
        }
        let batch = Batch::of(transactions).expect("sizes were checked on submission");
        Contents { batch, tickets, barrier: self.barriers.pop_front() }
    }
}
