//! Paying, and asking about a payment: what HTTP and gRPC have in common.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use prometheus_client::metrics::gauge::Gauge;
use tidelog_chain::{KeyHash, Request, Role};
use tidelog_client::check_key;
use tidelog_core::{Envelope, Position, Receipt};
use tidelog_daemon::DiskWatch;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Refusal;
use crate::driver::{Handle, Known, Offered, Settled, State};
use crate::folder::Record;
use crate::metrics::Metrics;
use crate::receipts::Receipts;
use crate::request::repeats;

/// How long a single request waits for an empty folder to read the chain.
const START_WAIT: Duration = Duration::from_secs(5);
/// A gateway is not ready once it has been reading another's batches for this long without catching up.
const LONGEST_BEHIND: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Payments {
    pub driver: Handle,
    pub receipts: Receipts,
    pub disk: DiskWatch,
    pub metrics: Metrics,
}

/// What has become of a key, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved(Position),
    Cancelled,
}

/// What has become of a key so far.
pub enum Status {
    Pending,
    Saved(Box<Receipt>),
    Cancelled,
}

/// The outcome of one payment, or why it gets none. A refusal is rare and large, and so is boxed.
pub type Reply = Result<Outcome, Box<Refusal>>;

/// For how long new keys wait to be taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// For as long as the gateway is starting, or too much is pending.
    ForRoom,
    /// Only for a start that ends soon.
    Briefly,
}

/// Payments that are pending, settled or refused.
pub struct Accepted {
    /// `None` for those that are pending.
    replies: Vec<Option<Reply>>,
    settled: oneshot::Receiver<Vec<Settled>>,
    since: Instant,
}

impl Payments {
    /// Takes the new keys among `requests`, and answers the settled ones.
    pub async fn accept(&self, requests: Vec<Request>, wait: Wait) -> Result<Accepted, Refusal> {
        let (since, requests) = (Instant::now(), Arc::new(requests));
        let offered = self.patiently(wait, || self.driver.offer(requests.clone())).await;
        let refuse_all = |_: &Refusal| _ = self.metrics.refused.inc_by(requests.len() as u64);
        let Offered { answers, taken, settled } = offered.inspect_err(refuse_all)?;
        let (mut replies, mut failure) = (Vec::with_capacity(answers.len()), None);
        for (answer, request) in answers.into_iter().zip(&*requests) {
            replies.push(match answer {
                Ok(Known::Pending) => None,
                Ok(Known::Settled(record)) => {
                    Some(self.compare(record, request, &mut failure).await)
                }
                Err(refusal) => Some(Err(refusal)),
            });
        }
        let refusals = replies.iter().flatten().filter_map(|reply| reply.as_ref().err());
        let conflicts = refusals.clone().filter(|it| ***it == Refusal::Conflict).count();
        let refused = refusals.count();
        self.metrics.accepted.inc_by(taken as u64);
        self.metrics.recognised.inc_by((replies.len() - taken - refused) as u64);
        self.metrics.conflicts.inc_by(conflicts as u64);
        self.metrics.refused.inc_by((refused - conflicts) as u64);
        Ok(Accepted { replies, settled, since })
    }

    /// Waits for the outcome of each, or says why it gets none.
    pub async fn outcomes(&self, accepted: Accepted) -> Result<Vec<Reply>, Refusal> {
        let (Accepted { mut replies, settled, since }, mut failure) = (accepted, None);
        for Settled { place, record, other } in settled.await.map_err(|_| self.driver.halted())? {
            replies[place] = Some(match other {
                Some(request) => self.compare(record, &request, &mut failure).await,
                None => Ok(record.into()),
            });
        }
        self.metrics.answer_seconds.observe(since.elapsed().as_secs_f64());
        Ok(replies.into_iter().map(|reply| reply.expect("all are settled")).collect())
    }

    pub async fn status(&self, key: &str) -> Result<Status, Refusal> {
        // Text outside the alphabet is never called unknown, since HTTP may have paid it trimmed.
        check_key(key).map_err(|error| Refusal::Invalid(error.to_string()))?;
        let known =
            self.patiently(Wait::Briefly, || self.driver.status(KeyHash::of(key.as_bytes())));
        Ok(match known.await?.ok_or(Refusal::UnknownKey)? {
            Known::Pending => Status::Pending,
            Known::Settled(Record { content: None, .. }) => Status::Cancelled,
            Known::Settled(record) => Status::Saved(Box::new(self.receipts.of(record).await?)),
        })
    }

    /// Succeeds if a new key would be taken and paid now. This never waits for the disk.
    pub fn readiness(&self) -> Result<(), Refusal> {
        self.disk.check().map_err(|hang| Refusal::Halted(hang.to_string()))?;
        let state = self.driver.condition().map_err(Refusal::Halted)?;
        let behind = (state.behind >= LONGEST_BEHIND).then_some(Refusal::Behind(state.next_slot));
        state.obstacle().or(behind).map_or(Ok(()), |why| Err(Refusal::NotReady(why.into())))
    }

    /// Brings the gauges up to date.
    pub fn measure(&self) {
        let (gauges, condition) = (&self.metrics.gauges, self.driver.condition());
        let set = |gauge: &Gauge, value: u64| _ = gauge.set(value.try_into().unwrap_or(i64::MAX));
        set(&gauges.disk_wait_seconds, self.disk.longest_wait().as_secs());
        set(&gauges.halted, condition.is_err().into());
        let Ok(state) = condition else { return };
        set(&gauges.full, state.usage.is_full.into());
        set(&gauges.writer, (state.role == Role::Writer).into());
        set(&gauges.cut_off, (state.role == Role::CutOff).into());
        set(&gauges.behind_seconds, state.behind.as_secs());
        gauges.carrier.set(state.carrier.map_or(-1, |it| it.0.into()));
        set(&gauges.unanswered, state.unanswered as u64);
        set(&gauges.pending, state.pending as u64);
        set(&gauges.pending_bytes, state.pending_bytes);
        set(&gauges.pending_limit_bytes, state.pending_limit);
        set(&gauges.disk_bytes, state.usage.bytes);
        set(&gauges.disk_batch_bytes, state.usage.batch_bytes);
        set(&gauges.disk_limit_bytes, state.usage.budget);
        set(&gauges.disk_free_bytes, state.usage.free_bytes);
        let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let oldest_time = state.usage.oldest_age.map(|age| today.saturating_sub(age).as_secs());
        set(&gauges.oldest_time, oldest_time.unwrap_or(0));
    }

    async fn patiently<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        wait: Wait,
        call: impl Fn() -> F,
    ) -> Result<T, Refusal> {
        loop {
            match (call().await, wait) {
                (Err(Refusal::Busy | Refusal::Starting(_)), Wait::ForRoom) => {
                    let takes_keys = |it: &State| it.role != Role::Starting && !it.is_busy();
                    self.driver.wait_for(|it| takes_keys(it) || it.role == Role::CutOff).await?;
                }
                (Err(starting @ Refusal::Starting(_)), Wait::Briefly) => {
                    let started = self.driver.wait_for(|it| it.role != Role::Starting);
                    timeout(START_WAIT, started).await.map_err(|_| starting)??;
                }
                (result, _) => return result,
            }
        }
    }

    /// The reply to `request`, whose key is settled. Unless it is an exact retry, that takes the payment
    /// itself. After one `failure` to get that, no other is waited for.
    async fn compare(
        &self,
        record: Record,
        request: &Request,
        failure: &mut Option<Refusal>,
    ) -> Reply {
        if record.content.is_none_or(|paid| paid == request.content()) {
            return Ok(record.into());
        }
        failure.clone().map_or(Ok(()), Err)?;
        let receipt =
            self.receipts.of(record).await.inspect_err(|it| *failure = Some(it.clone()))?;
        let paid = Envelope::parse(receipt.transaction);
        let is_retry = paid.is_some_and(|paid| repeats(request.envelope(), &paid));
        if is_retry { Ok(record.into()) } else { Err(Box::new(Refusal::Conflict)) }
    }
}

impl From<Record> for Outcome {
    fn from(record: Record) -> Self {
        record.content.map_or(Self::Cancelled, |_| Self::Saved(record.position))
    }
}
