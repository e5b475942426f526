//! Paying, and asking about a payment: what HTTP and gRPC have in common.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, Stream, StreamExt};
use tidelog_client::{Client, Key};
use tidelog_core::{Payment, Receipt, Thresholds};

use crate::Refusal;
use crate::metrics::Metrics;
use crate::outbox::{
    Answer, Draft, Fingerprint, Identity, KeyHash, Known, Limits, Outbox, Outcome, Room, Settled,
};

/// How often a stream that waits for room asks again.
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// How often the outbox's room is looked at for the log.
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub const SHORT_OF_ROOM: &str = "the outbox will soon be full, since keys that are too young to forget \
    take over three quarters of it; restart the gateway with a higher --disk-mb or a lower --keep-hours";

#[derive(Clone)]
pub struct Payments {
    pub outbox: Arc<dyn Outbox>,
    pub limits: Limits,
    /// Fetches the receipts that the outbox no longer has.
    pub client: Client,
    pub identity: Identity,
    pub thresholds: Thresholds,
    pub metrics: Metrics,
}

/// What has become of a payment.
pub enum Status {
    Pending,
    Saved(Box<Receipt>),
    Expired,
}

/// Payments that are on the disk.
pub struct Accepted {
    answers: Vec<Answer>,
    since: Instant,
}

impl Accepted {
    /// The offsets of those whose keys belong to other payments.
    pub fn conflicts(&self) -> impl Iterator<Item = usize> {
        (0..self.answers.len()).filter(|offset| matches!(self.answers[*offset], Answer::Conflict))
    }
}

impl Payments {
    /// Returns once `drafts` are durable. While too much is pending it waits if it `may_wait`.
    pub async fn accept(&self, drafts: Vec<Draft>, may_wait: bool) -> Result<Accepted, Refusal> {
        let (since, drafts) = (Instant::now(), Arc::<[Draft]>::from(drafts));
        let answers = loop {
            match self.outbox.accept(drafts.clone()).await {
                Ok(answers) => break answers,
                Err(Refusal::Busy) if may_wait => tokio::time::sleep(ASK_AGAIN).await,
                Err(refusal) => {
                    self.metrics.refused.inc_by(drafts.len() as u64);
                    return Err(refusal);
                }
            }
        };
        for answer in &answers {
            match answer {
                Answer::Pending { new: true, .. } => self.metrics.accepted.inc(),
                Answer::Pending { .. } | Answer::Settled(_) => self.metrics.recognised.inc(),
                Answer::Conflict => self.metrics.conflicts.inc(),
            };
        }
        Ok(Accepted { answers, since })
    }

    /// The outcome of each, with its offset among them, as soon as it has one. It is `None` if the key
    /// belongs to another payment.
    pub fn outcomes(
        &self,
        accepted: Accepted,
    ) -> impl Stream<Item = Result<(usize, Option<Outcome>), Refusal>> + use<> {
        let (Accepted { answers, since }, payments) = (accepted, self.clone());
        let mut open = answers.len();
        let outcomes = answers.into_iter().enumerate().map(|(offset, answer)| async move {
            let outcome = match answer {
                Answer::Pending { promise, .. } => Some(promise.outcome().await?),
                Answer::Settled(outcome) => Some(outcome),
                Answer::Conflict => None,
            };
            Some((offset, outcome))
        });
        FuturesUnordered::from_iter(outcomes).map(move |outcome| {
            let outcome = outcome.ok_or_else(|| Refusal::halted(payments.outbox.condition()))?;
            open -= 1;
            if open == 0 {
                payments.metrics.answer_seconds.observe(since.elapsed().as_secs_f64());
            }
            Ok(outcome)
        })
    }

    pub async fn status(&self, key: Key) -> Result<Status, Refusal> {
        let key = key.as_str().as_bytes();
        let known = self.outbox.status(KeyHash::of(key)).await?.ok_or(Refusal::UnknownKey)?;
        let Known::Settled(Settled { outcome, fingerprint, settlement }) = known else {
            return Ok(Status::Pending);
        };
        let Outcome::Saved(position) = outcome else { return Ok(Status::Expired) };
        let receipt = match settlement.and_then(|it| it.receipt(self.thresholds, position)) {
            Some(receipt) => receipt,
            None => self.client.receipt(position).await.map_err(|error| {
                Refusal::Cluster(format!(
                    "it is saved at {position}, but has no receipt yet: {error}"
                ))
            })?,
        };
        let is_its_own = |it: Payment| it.key() == key && Fingerprint::of(&it) == fingerprint;
        if !Payment::parse(receipt.transaction.clone()).is_some_and(is_its_own) {
            return Err(Refusal::Unreadable(format!("the log has another payment at {position}")));
        }
        Ok(Status::Saved(Box::new(receipt)))
    }

    /// Whether the outbox has room for new keys, if it works at all.
    pub fn room(&self) -> Result<Room, Refusal> {
        Ok(self.outbox.condition().map_err(Refusal::Halted)?.room(self.limits))
    }

    /// Says in the log when the outbox gets full or nearly so, and when that is over.
    pub async fn report_room(self) -> Infallible {
        let mut last = Room::Enough;
        loop {
            match self.room().map(|room| (std::mem::replace(&mut last, room), room)) {
                Ok((before, now)) if before == now => {}
                Ok((_, Room::Full)) => {
                    tracing::error!("new payments are refused: {}", Refusal::Full)
                }
                Ok((_, Room::Short)) => tracing::warn!("{SHORT_OF_ROOM}"),
                Ok((_, Room::Enough)) => tracing::info!("the outbox has enough room again"),
                Err(_) => {}
            }
            tokio::time::sleep(REPORT_EVERY).await;
        }
    }
}
