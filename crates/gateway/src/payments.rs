//! Paying, and asking about a payment: what HTTP and gRPC have in common.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_core::{Receipt, Thresholds};

use crate::Refusal;
use crate::metrics::Metrics;
use crate::outbox::{Answer, Draft, Handle, Identity, Known, Outcome};

/// How often a stream that waits for room asks again.
const ASK_AGAIN: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Payments {
    pub outbox: Handle,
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

impl Payments {
    /// Returns once `drafts` are durable. While too much is pending it waits if it `may_wait`.
    pub async fn accept(&self, drafts: Vec<Draft>, may_wait: bool) -> Result<Accepted, Refusal> {
        let (since, drafts) = (Instant::now(), Arc::new(drafts));
        let answers = loop {
            let group = drafts.clone();
            match self.outbox.call(move |outbox, now| outbox.accept(&group, now)).await {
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

    /// Waits for the outcome of each. It is `None` if the key belongs to another payment.
    pub async fn outcomes(&self, accepted: Accepted) -> Result<Vec<Option<Outcome>>, Refusal> {
        let mut outcomes = Vec::with_capacity(accepted.answers.len());
        for answer in accepted.answers {
            outcomes.push(match answer {
                Answer::Pending { promise, .. } => {
                    Some(promise.outcome().await.ok_or_else(|| self.outbox.halted())?)
                }
                Answer::Settled(outcome) => Some(outcome),
                Answer::Conflict => None,
            });
        }
        self.metrics.answer_seconds.observe(accepted.since.elapsed().as_secs_f64());
        Ok(outcomes)
    }

    pub async fn status(&self, key: String) -> Result<Status, Refusal> {
        let known = self.outbox.call(move |outbox, _| outbox.status(&key)).await?;
        let Known::Settled(settlement, offset) = known.ok_or(Refusal::UnknownKey)? else {
            return Ok(Status::Pending);
        };
        if settlement.outcome(offset) == Outcome::Expired {
            return Ok(Status::Expired);
        }
        let receipt = settlement.receipt(self.thresholds, offset);
        let receipt = receipt.ok_or_else(|| Refusal::Unreadable("its proof is false".into()))?;
        Ok(Status::Saved(Box::new(receipt)))
    }
}
