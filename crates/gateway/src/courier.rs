//! Takes payments from the outbox to the log, and their outcomes back.
//!
//! The client library retries, fails over and verifies. What is left to decide is what a receipt means:
//!
//! | the copy that it proves | outcome |
//! | --- | --- |
//! | is valid, and was sent once | saved there |
//! | is valid, but an earlier sending may have been ordered too | saved, where the log shows the first copy |
//! | is past the expiry | saved if the log shows an earlier valid copy, and otherwise expired |
//!
//! The last two read the gateway's own topic, which waits until f + 1 validators have downloaded that
//! far. Until then the payment stays pending: an answer is final, so it must not be a guess.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tidelog_client::{Client, Outcome as Found, Saved, Saves, Sender};
use tidelog_core::{Payment, Position, Validity};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::Refusal;
use crate::metrics::Metrics;
use crate::outbox::{Handle, Outcome, Settlement, shifted};

const PAUSE: Duration = Duration::from_millis(250);
/// Receipts that are fetched at once.
const FETCHES: usize = 16;
/// Settlements that are handed to the outbox at once.
const GROUP: usize = 256;

/// How payments are sent.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For how many slots a payment is valid, from when it is first sent.
    pub lifetime: u16,
}

pub struct Courier {
    pub client: Client,
    /// With connections of its own, so that a search never holds up receipts.
    pub searcher: Client,
    pub outbox: Handle,
    pub settings: Settings,
    pub metrics: Metrics,
}

/// Some consecutive payments of a receipt, which are all valid where it puts them, or all not.
struct Copies {
    saved: Saved,
    offsets: Range<usize>,
    payments: Vec<Payment>,
}

/// Unbounded, but all that is in it is pending, and so within the outbox's limit.
type Queue = mpsc::UnboundedSender<Copies>;

impl Courier {
    /// After any failure it starts again from the outbox, as after a crash.
    pub async fn run(self) -> Infallible {
        let mut last_failure = None;
        loop {
            let Err(failure) = self.deliver().await;
            // The outbox reports its own failures.
            if matches!(failure, Refusal::Cluster(_)) && last_failure.as_ref() != Some(&failure) {
                tracing::error!(%failure, "payments stay pending");
            }
            last_failure = Some(failure);
            sleep(PAUSE).await;
        }
    }

    async fn deliver(&self) -> Result<Infallible, Refusal> {
        let earlier = self.outbox.call(|outbox, _| Ok(outbox.unsettled())).await?;
        let sent_before = earlier.len() as u64;
        let (sender, saves) = self.client.pipeline();
        let (doubtful, queue) = mpsc::unbounded_channel();
        tokio::select! {
            failure = self.send(sender, earlier) => failure,
            failure = self.receive(saves, sent_before, doubtful) => failure,
            failure = self.search(queue) => failure,
        }
    }

    async fn send(
        &self,
        mut sender: Sender,
        mut payments: Vec<Payment>,
    ) -> Result<Infallible, Refusal> {
        let mut condition = self.outbox.condition();
        loop {
            // A stopped pipeline tells `receive` why.
            let envelopes = payments.iter().map(|payment| payment.bytes().clone()).collect();
            if sender.send(envelopes).await.is_err() {
                return std::future::pending().await;
            }
            until_unstamped(&mut condition).await;
            let head = persist("find the head of the log", || self.client.head()).await;
            let validity = Validity::after(head, self.settings.lifetime);
            payments = self.outbox.call(move |outbox, _| outbox.stamp(validity)).await?;
        }
    }

    async fn receive(
        &self,
        mut saves: Saves,
        sent_before: u64,
        doubtful: Queue,
    ) -> Result<Infallible, Refusal> {
        loop {
            let first = saves.next().await.unwrap_or(Err(tidelog_client::Error::Stopped));
            let ready = std::iter::from_fn(|| saves.next().now_or_never().flatten());
            let mut settlements = Vec::new();
            for saved in [first].into_iter().chain(ready).take(GROUP) {
                let saved = saved?;
                let was_sent_once = !saved.resent && saved.numbers.start >= sent_before;
                for (is_valid, copies) in Copies::split(&saved) {
                    if is_valid && was_sent_once {
                        settlements.extend(copies.settlements());
                    } else {
                        drop(doubtful.send(copies));
                    }
                }
            }
            self.settle(settlements).await?;
        }
    }

    /// Settles the payments from `queue` by what the log shows of them.
    async fn search(
        &self,
        mut queue: mpsc::UnboundedReceiver<Copies>,
    ) -> Result<Infallible, Refusal> {
        loop {
            let mut all = Vec::new();
            queue.recv_many(&mut all, usize::MAX).await;
            let payments: Vec<_> = all.iter().flat_map(|it| it.payments.clone()).collect();
            self.metrics.searched.inc_by(payments.len() as u64);
            let search = persist("look for earlier copies", || self.first_copies(&payments));
            let mut firsts = search.await.into_iter();

            let (mut settlements, mut elsewhere) = (Vec::new(), Vec::new());
            for copies in &all {
                let first_at = |offset| match firsts.next().expect("each payment has an outcome") {
                    Some(first) if first == copies.position(offset) => First::Here,
                    Some(first) => First::At(first),
                    None => First::Nowhere,
                };
                let places: Vec<_> = copies.offsets.clone().map(first_at).collect();
                for (place, part) in copies.parts(&places) {
                    match place {
                        First::Here => settlements.extend(part.settlements()),
                        First::At(position) => elsewhere.push(position),
                        First::Nowhere => settlements.push(Settlement::expired(
                            part.saved.transactions()[part.offsets].to_vec(),
                        )),
                    }
                }
            }
            self.settle(settlements).await?;

            let fetch = async |position: Position| {
                let fetch = persist("get a receipt", || self.searcher.receipt(position));
                Settlement::of_receipt(fetch.await)
            };
            let fetched = stream::iter(elsewhere).map(fetch).buffer_unordered(FETCHES);
            let mut fetched = fetched.ready_chunks(GROUP);
            while let Some(settlements) = fetched.next().await {
                self.settle(settlements).await?;
            }
        }
    }

    /// Where each of `payments` counts, or `None` if it never will. A copy of each has been ordered.
    async fn first_copies(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<Option<Position>>, tidelog_client::Error> {
        loop {
            let decide = |found| match found {
                Found::Counted(position) => Some(Some(position)),
                Found::Never => Some(None),
                Found::Open => None,
            };
            let found = self.searcher.outcomes(payments).await?;
            match found.into_iter().map(decide).collect() {
                Some(firsts) => return Ok(firsts),
                None => sleep(PAUSE).await,
            }
        }
    }

    async fn settle(&self, settlements: Vec<Settlement>) -> Result<(), Refusal> {
        for settlement in &settlements {
            let counter = match settlement.outcome(0) {
                Outcome::Saved(_) => &self.metrics.saved,
                Outcome::Expired => &self.metrics.expired,
            };
            counter.inc_by(settlement.count() as u64);
        }
        let settle = move |outbox: &mut crate::outbox::Outbox, now| {
            settlements.into_iter().try_for_each(|settlement| outbox.settle(settlement, now))
        };
        self.outbox.call(settle).await
    }
}

/// Where the copy that counts is, seen from the copy of a receipt.
#[derive(Clone, Copy, PartialEq)]
enum First {
    Here,
    At(Position),
    Nowhere,
}

impl Copies {
    /// The payments of `saved`, in parts that are valid there or not.
    fn split(saved: &Saved) -> Vec<(bool, Self)> {
        let payments = saved.transactions().iter().cloned().map_while(Payment::parse).collect();
        let all = Self { saved: saved.clone(), offsets: 0..saved.transactions().len(), payments };
        let is_valid = |payment: &Payment| payment.validity().contains(saved.position.slot);
        all.parts(&Vec::from_iter(all.payments.iter().map(is_valid)))
    }

    /// Splits where `labels`, of which each payment has one, change.
    fn parts<T: Copy + PartialEq>(&self, labels: &[T]) -> Vec<(T, Self)> {
        let mut end = 0;
        let part = |same: &[T]| {
            let start = end;
            end += same.len();
            let offsets = self.offsets.start + start..self.offsets.start + end;
            let payments = self.payments[start..end].to_vec();
            (same[0], Self { saved: self.saved.clone(), offsets, payments })
        };
        labels.chunk_by(T::eq).map(part).collect()
    }

    fn position(&self, offset: usize) -> Position {
        shifted(self.saved.position, offset)
    }

    fn settlements(&self) -> Vec<Settlement> {
        Settlement::of_saved(&self.saved, self.offsets.clone())
    }
}

async fn until_unstamped(condition: &mut watch::Receiver<crate::outbox::Condition>) {
    let _ = condition.wait_for(|it| it.as_ref().is_ok_and(|usage| usage.has_unstamped)).await;
}

/// Tries until it works. The first failure is logged.
async fn persist<T, F>(what: &str, attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, tidelog_client::Error>>,
{
    let mut logged = false;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(_) if logged => {}
            Err(error) => tracing::warn!(%error, "cannot {what}; trying again"),
        }
        logged = true;
        sleep(PAUSE).await;
    }
}
