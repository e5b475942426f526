//! Takes payments from the outbox to the log, and their outcomes back.
//!
//! The client library retries, fails over and verifies. What is left to decide is what a receipt means:
//!
//! | the copy that it proves | outcome |
//! | --- | --- |
//! | is valid | saved there, at once. Readers may see it at an earlier copy, and count it once all the same. |
//! | is past the expiry | saved if the log shows an earlier valid copy, and otherwise expired |
//!
//! The second reads the gateway's own topic, which waits until f + 1 validators have downloaded that
//! far. It runs beside the rest, so only those payments wait.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidelog_client::{Client, Outcome as Found, Saved, Saves, Sender};
use tidelog_core::{Payment, Validity};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::Refusal;
use crate::metrics::Metrics;
use crate::outbox::{Outbox, Outcome, Settlement};

const PAUSE: Duration = Duration::from_millis(250);
/// The most receipts, or payments without one, that are handed to the outbox at once.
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
    pub outbox: Arc<dyn Outbox>,
    pub settings: Settings,
    pub metrics: Metrics,
}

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
        let earlier = self.outbox.unsettled().await?;
        let (sender, saves) = self.client.pipeline();
        // Unbounded, but all that is in it is pending, and so within the outbox's limit.
        let (late, queue) = mpsc::unbounded_channel();
        tokio::select! {
            failure = self.send(sender, earlier) => failure,
            failure = self.receive(saves, late) => failure,
            failure = self.search(queue) => failure,
        }
    }

    async fn send(
        &self,
        mut sender: Sender,
        mut payments: Vec<Payment>,
    ) -> Result<Infallible, Refusal> {
        loop {
            let was_idle = payments.is_empty();
            // A stopped pipeline tells `receive` why.
            let envelopes = payments.into_iter().map(|payment| payment.bytes().clone()).collect();
            if sender.send(envelopes).await.is_err() {
                return std::future::pending().await;
            }
            if was_idle {
                self.outbox.until_work().await;
            }
            self.outbox.condition().map_err(Refusal::Halted)?;
            let head = persist("find the head of the log", || self.client.head()).await;
            payments = self.outbox.stamp(Validity::after(head, self.settings.lifetime)).await?;
        }
    }

    async fn receive(
        &self,
        mut saves: Saves,
        late: mpsc::UnboundedSender<Payment>,
    ) -> Result<Infallible, Refusal> {
        loop {
            let first = saves.next().await.unwrap_or(Err(tidelog_client::Error::Stopped));
            let ready = std::iter::from_fn(|| saves.next().now_or_never().flatten());
            let mut settlements = Vec::new();
            for saved in [first].into_iter().chain(ready).take(GROUP) {
                settlements.extend(valid_copies(&saved?, |payment| drop(late.send(payment))));
            }
            self.settle(settlements).await?;
        }
    }

    /// Settles the payments from `queue`, which are past their expiry, by what the log shows of them.
    async fn search(
        &self,
        mut queue: mpsc::UnboundedReceiver<Payment>,
    ) -> Result<Infallible, Refusal> {
        loop {
            let mut payments = Vec::new();
            queue.recv_many(&mut payments, usize::MAX).await;
            self.metrics.searched.inc_by(payments.len() as u64);
            let outcomes = persist("look for earlier copies", || self.outcomes(&payments)).await;
            let found: Vec<_> = payments.into_iter().zip(outcomes).collect();
            for found in found.chunks(GROUP) {
                let neighbours = found.chunk_by(|a, b| a.1.shifted(1) == b.1);
                let settlements = neighbours.map(|run| {
                    let envelopes = run.iter().map(|(payment, _)| payment.bytes().clone());
                    Settlement::found(envelopes.collect(), run[0].1)
                });
                self.settle(settlements.collect()).await?;
            }
        }
    }

    async fn outcomes(&self, payments: &[Payment]) -> Result<Vec<Outcome>, tidelog_client::Error> {
        let decide = |found| match found {
            Found::Counted(position) => Some(Outcome::Saved(position)),
            Found::Never => Some(Outcome::Expired),
            Found::Open => None,
        };
        loop {
            match self.searcher.outcomes(payments).await?.into_iter().map(decide).collect() {
                Some(outcomes) => return Ok(outcomes),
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
        self.outbox.settle(settlements).await
    }
}

/// The settlements of those payments in `saved` that are valid where they are. The others go to `late`.
fn valid_copies(saved: &Saved, mut late: impl FnMut(Payment)) -> Vec<Settlement> {
    let payments: Vec<_> = saved.transactions().iter().cloned().map_while(Payment::parse).collect();
    let is_valid = |payment: &Payment| payment.validity().contains(saved.position.slot);
    let (mut settlements, mut start) = (Vec::new(), 0);
    for run in payments.chunk_by(|a, b| is_valid(a) == is_valid(b)) {
        if is_valid(&run[0]) {
            settlements.extend(Settlement::of_saved(saved, start..start + run.len()));
        } else {
            run.iter().cloned().for_each(&mut late);
        }
        start += run.len();
    }
    settlements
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
