//! The pending queue: submissions that wait for the next batch. They are in memory only, and so not yet accepted.
//!
//! Each client has its own part of the lane (rule D5). A batch is filled from the client that has had
//! least for its weight, and when the queue is full only those that hold more than their part are
//! refused. What a client leaves unused goes to the others, and is not saved up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, Digest, MAX_TRANSACTION_BYTES, Quota};

use crate::step::{Refusal, Session, Ticket};

/// The largest submission. Every quota allows a batch of this size.
const LARGEST_SUBMISSION: usize = 2 * MAX_TRANSACTION_BYTES;
/// The most barriers that wait. A batch takes one, and the client port shares it among readers.
const MOST_BARRIERS: usize = 16;

pub(crate) struct PendingQueue {
    quota: Quota,
    /// The clients that have something waiting, or have had more than those.
    clients: BTreeMap<u64, Client>,
    bytes: usize,
    barriers: VecDeque<Barrier>,
}

#[derive(Default)]
struct Client {
    submissions: VecDeque<Submission>,
    bytes: usize,
    weight: f64,
    /// How much more it has had than the waiting client that has had least: in seconds of the lane's
    /// quota, divided by its weight.
    lead: f64,
}

struct Submission {
    ticket: Ticket,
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
#[derive(Default)]
pub(super) struct Contents {
    pub batch: Batch,
    /// Each new submission, with the index of its first transaction.
    pub tickets: Vec<(Ticket, u32)>,
    pub barrier: Option<Barrier>,
}

impl PendingQueue {
    pub(super) fn new(quota: Quota) -> Self {
        Self { quota, clients: BTreeMap::new(), bytes: 0, barriers: VecDeque::new() }
    }

    /// Queues a submission, unless `room` bytes are waiting and its client has its part of them.
    pub fn submit(
        &mut self,
        now: Duration,
        ticket: Ticket,
        session: Session,
        transactions: Vec<Bytes>,
        room: usize,
    ) -> Result<(), Refusal> {
        let bytes = transactions.iter().map(|it| Batch::LENGTH_BYTES + it.len()).sum();
        let each_fits =
            transactions.iter().all(|it| (1..=MAX_TRANSACTION_BYTES).contains(&it.len()));
        if !each_fits || !(1..=LARGEST_SUBMISSION).contains(&bytes) {
            return Err(Refusal::Malformed);
        }
        let weight = f64::from(session.weight.get());
        if self.bytes >= room {
            let others = self.waiting().filter(|(id, _)| *id != session.client);
            let part = weight / (weight + others.map(|(_, it)| it.weight).sum::<f64>());
            let held = self.clients.get(&session.client).map_or(0, |it| it.bytes);
            if held as f64 >= part * room as f64 {
                return Err(Refusal::Overloaded);
            }
        }
        self.bytes += bytes;
        let client = self.clients.entry(session.client).or_default();
        (client.bytes, client.weight) = (client.bytes + bytes, weight);
        let submission = Submission { ticket, session: session.id, transactions, bytes, at: now };
        client.submissions.push_back(submission);
        Ok(())
    }

    /// Takes back the submissions that have waited since before `stale`. Beyond `room` bytes it also
    /// takes back the newest of the client that holds most for its weight. They are better off at
    /// another validator (rule D5).
    pub fn shed(&mut self, stale: Duration, room: usize) -> Option<Ticket> {
        let is_stale = |it: &Client| it.submissions.front().is_some_and(|oldest| oldest.at < stale);
        let (client, shed) = match self.clients.values_mut().find(|it| is_stale(it)) {
            Some(client) => client.submissions.pop_front().map(|shed| (client, shed))?,
            None => {
                let held = |it: &Client| it.bytes as f64 / it.weight;
                let client =
                    self.clients.values_mut().max_by(|a, b| held(a).total_cmp(&held(b)))?;
                let shed = client.submissions.pop_back_if(|it| self.bytes - it.bytes > room)?;
                (client, shed)
            }
        };
        client.bytes -= shed.bytes;
        self.bytes -= shed.bytes;
        self.level();
        Some(shed.ticket)
    }

    pub fn oldest(&self) -> Option<Duration> {
        self.waiting().map(|(_, client)| client.submissions[0].at).min()
    }

    pub fn add_barrier(&mut self, ticket: Ticket, nonce: Digest) -> Result<(), Refusal> {
        if self.barriers.len() >= MOST_BARRIERS {
            return Err(Refusal::Overloaded);
        }
        self.barriers.push_back(Barrier { ticket, nonce });
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes == 0 && self.barriers.is_empty()
    }

    /// The least that the next batch can hold, since a submission is never split.
    pub(super) fn least_bytes(&self) -> usize {
        self.next_client().map_or(0, |id| self.clients[&id].submissions[0].bytes)
    }

    /// Takes submissions in their turns up to `limit` bytes, and the first in any case. Each session's
    /// go together (rule P8), in the place of its first.
    pub(super) fn take(&mut self, limit: usize) -> Contents {
        let mut room = limit.max(self.least_bytes());
        let (mut taken, mut firsts) = (Vec::new(), BTreeMap::new());
        while let Some(next) = self.take_next(room) {
            room -= next.bytes;
            firsts.entry(next.session).or_insert(taken.len());
            taken.push(next);
        }
        self.level();
        taken.sort_by_key(|submission| firsts[&submission.session]);
        let (mut transactions, mut tickets) = (Vec::new(), Vec::new());
        for submission in taken {
            tickets.push((submission.ticket, transactions.len() as u32));
            transactions.extend(submission.transactions);
        }
        let batch = Batch::of(transactions).expect("sizes were checked on submission");
        Contents { batch, tickets, barrier: self.barriers.pop_front() }
    }

    /// The submission whose turn it is, if it fits `room`. Its client pays in whichever of the lane's
    /// rates it uses more of.
    fn take_next(&mut self, room: usize) -> Option<Submission> {
        let id = self.next_client()?;
        let client = self.clients.get_mut(&id)?;
        let next = client.submissions.pop_front_if(|next| next.bytes <= room)?;
        let by_bytes = next.bytes as f64 / self.quota.bytes_per_s as f64;
        let by_count = next.transactions.len() as f64 / self.quota.transactions_per_s as f64;
        client.lead += by_bytes.max(by_count) / client.weight;
        client.bytes -= next.bytes;
        self.bytes -= next.bytes;
        Some(next)
    }

    fn waiting(&self) -> impl Iterator<Item = (u64, &Client)> {
        self.clients.iter().map(|(id, client)| (*id, client)).filter(|(_, it)| it.bytes > 0)
    }

    /// Of those that have had least, the one that has waited longest.
    fn next_client(&self) -> Option<u64> {
        let since = |client: &Client| client.submissions[0].at;
        let order =
            |a: &Client, b: &Client| a.lead.total_cmp(&b.lead).then(since(a).cmp(&since(b)));
        self.waiting().min_by(|a, b| order(a.1, b.1)).map(|(id, _)| id)
    }

    /// Measures all leads from the least again. A client that comes later then starts level with that.
    fn level(&mut self) {
        let least = self.next_client().map_or(f64::INFINITY, |id| self.clients[&id].lead);
        self.clients.retain(|_, client| {
            client.lead -= least;
            client.bytes > 0 || client.lead > 0.0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: usize = 10_000;
    const ROOM: usize = 2 * BATCH;

    /// What a client offers before each batch: so many submissions, of so many transactions of a size.
    struct Offers {
        weight: u32,
        submissions: usize,
        count: usize,
        bytes: usize,
    }

    const RUDE: Offers = Offers { weight: 1, submissions: 100, count: 1, bytes: 497 };

    /// How many submissions of each client are in a hundred batches. The last client always comes last.
    fn taken(clients: &[Offers]) -> Vec<usize> {
        let mut queue = PendingQueue::new(Quota::for_size(4));
        let mut taken = vec![0; clients.len()];
        for now in (0..100).map(Duration::from_millis) {
            for (client, offers) in (0..).zip(clients) {
                let session =
                    Session { id: client, client, weight: offers.weight.try_into().unwrap() };
                let transactions = vec![Bytes::from(vec![7; offers.bytes]); offers.count];
                for _ in 0..offers.submissions {
                    _ = queue.submit(now, Ticket(client), session, transactions.clone(), ROOM);
                }
            }
            while queue.shed(Duration::ZERO, 2 * ROOM).is_some() {}
            queue.take(BATCH).tickets.iter().for_each(|(it, _)| taken[it.0 as usize] += 1);
        }
        taken
    }

    #[test]
    fn a_client_within_its_part_loses_nothing_to_those_that_fill_the_queue() {
        let taken = taken(&[RUDE, RUDE, RUDE, Offers { submissions: 4, ..RUDE }]);
        assert_eq!((taken[3], taken.iter().sum()), (400, 2000));
    }

    #[test]
    fn clients_that_all_want_more_share_the_lane_by_their_weights() {
        let taken = taken(&[RUDE, RUDE, Offers { weight: 3, ..RUDE }]);
        assert!(taken.iter().zip([400, 400, 1200]).all(|(a, b)| a.abs_diff(b) < 5), "{taken:?}");
    }

    #[test]
    fn tiny_transactions_are_paid_for_by_their_number() {
        let taken = taken(&[Offers { count: 125, bytes: 1, ..RUDE }, RUDE]);
        assert!(taken[1] > 30 * taken[0], "{taken:?}");
    }

    #[test]
    fn a_submission_that_is_larger_than_a_batch_gets_its_turn_beside_a_steady_trickle() {
        let (trickle, large) =
            (Offers { submissions: 1, ..RUDE }, Offers { bytes: 3 * BATCH, ..RUDE });
        let taken = taken(&[trickle, large]);
        assert!(taken[0] >= 98 && taken[1] >= 45, "{taken:?}");
    }
}
