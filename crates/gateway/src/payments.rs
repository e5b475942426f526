//! Paying, and asking about a payment: what HTTP and gRPC have in common.

use std::slice;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_client::{MAX_KEY_BYTES, check_key};
use tidelog_core::{Receipt, Thresholds};

use crate::Refusal;
use crate::metrics::Metrics;
use crate::outbox::{Answer, Draft, Handle, Identity, Known, Outbox, Outcome};
use crate::read_access::ReadAccess;

/// How often a stream that waits for room asks again.
const ASK_AGAIN: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Payments {
    pub outbox: Handle,
    pub identity: Identity,
    pub thresholds: Thresholds,
    pub metrics: Metrics,
    pub read_access: ReadAccess,
}

/// What has become of a payment.
pub enum Status {
    Pending,
    Saved(Box<Receipt>),
    Expired,
}

/// The outcome of one payment, or why it gets none. A refusal is rare and large, and so is boxed.
pub type Reply = Result<Outcome, Box<Refusal>>;

/// Payments that are on the disk, or were refused.
pub struct Accepted {
    answers: Vec<Result<Answer, Box<Refusal>>>,
    since: Instant,
}

impl Payments {
    /// Checks what an application asks for, and puts it in an envelope. A key outside the alphabet
    /// passes only if an earlier version has taken it, so that its retry gets the same answer.
    pub async fn draft(&self, key: &str, topics: &[String], data: &[u8]) -> Result<Draft, Refusal> {
        if let Err(error) = check_key(key) {
            let could_be_known = (1..=MAX_KEY_BYTES).contains(&key.len());
            if !could_be_known || self.known(key.into()).await?.is_none() {
                return Err(Refusal::Invalid(error.to_string()));
            }
        }
        self.identity.draft(key, topics, data)
    }

    /// Returns once `drafts` are durable. While too much is pending it waits if it `may_wait`.
    pub async fn accept(&self, drafts: Vec<Draft>, may_wait: bool) -> Result<Accepted, Refusal> {
        let (since, drafts) = (Instant::now(), Arc::new(drafts));
        let answers = loop {
            let (group, read_access) = (drafts.clone(), self.read_access.check());
            let accepted =
                self.outbox.call(move |outbox, now| accept_each(outbox, &group, &read_access, now));
            match accepted.await {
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
                Ok(Answer::Pending { new: true, .. }) => self.metrics.accepted.inc(),
                Ok(Answer::Pending { .. } | Answer::Settled(_)) => self.metrics.recognised.inc(),
                Ok(Answer::Conflict) => self.metrics.conflicts.inc(),
                Err(_) => self.metrics.refused.inc(),
            };
        }
        Ok(Accepted { answers, since })
    }

    /// Waits for the outcome of each, or says why it gets none.
    pub async fn outcomes(&self, accepted: Accepted) -> Result<Vec<Reply>, Refusal> {
        let mut outcomes = Vec::with_capacity(accepted.answers.len());
        for answer in accepted.answers {
            outcomes.push(match answer {
                Ok(Answer::Pending { promise, .. }) => {
                    Ok(promise.outcome().await.ok_or_else(|| self.outbox.halted())?)
                }
                Ok(Answer::Settled(outcome)) => Ok(outcome),
                Ok(Answer::Conflict) => Err(Box::new(Refusal::Conflict)),
                Err(refusal) => Err(refusal),
            });
        }
        self.metrics.answer_seconds.observe(accepted.since.elapsed().as_secs_f64());
        Ok(outcomes)
    }

    async fn known(&self, key: String) -> Result<Option<Known>, Refusal> {
        self.outbox.call(move |outbox, _| outbox.status(&key)).await
    }

    pub async fn status(&self, key: String) -> Result<Status, Refusal> {
        // Text outside the alphabet is never called unknown, since HTTP may have paid it trimmed.
        let absent = check_key(&key)
            .map_or_else(|error| Refusal::Invalid(error.to_string()), |()| Refusal::UnknownKey);
        let Known::Settled(settlement, offset) = self.known(key).await?.ok_or(absent)? else {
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

/// The outbox takes a group whole or not at all. So if it refuses some key, each is put to it alone.
fn accept_each(
    outbox: &mut Outbox,
    drafts: &[Draft],
    read_access: &Result<(), Refusal>,
    now: u64,
) -> Result<Vec<Result<Answer, Box<Refusal>>>, Refusal> {
    let mut accept = |drafts: &[Draft]| {
        if read_access.is_err() && outbox.has_new_key(drafts)? {
            read_access.clone()?;
        }
        outbox.accept(drafts, now)
    };
    match accept(drafts) {
        Err(refusal) if refusal.spares_other_keys() => {}
        whole => return Ok(whole?.into_iter().map(Ok).collect()),
    }
    let alone = |draft| match accept(slice::from_ref(draft)) {
        Err(refusal) if refusal.spares_other_keys() => Ok(Err(Box::new(refusal))),
        answers => Ok(Ok(answers?.remove(0))),
    };
    drafts.iter().map(alone).collect()
}
