//! What all requests use.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, join3};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tidelog_client::{Chains, Client, Error, Right};
use tidelog_core::{Digest, Signers, Timestamp, ValidatorId};
use tokio::time::{Instant, sleep, timeout};

use super::listener::Permit;
use super::room::wait_for_room;
use crate::Refusal;
use crate::audit::AuditLog;
use crate::budget::Pool;
use crate::metrics::Metrics;
use crate::payments::Payments;
use crate::proofs::{Proofs, THREADS};
use crate::reads::Reads;
use crate::statements::{Budgets, statement};

/// How long a probe waits for the cluster to order something.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often it tries the right that it needs most, and how often while that fails.
const TRY_RIGHT_EVERY: Duration = Duration::from_secs(10);
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(1);
/// For how long after its applications' last read a gateway that pays tries whether it can read.
const READ_WANTED_FOR: Duration = Duration::from_secs(60);
/// How many validators beside its home it asks at once, until one has admitted it.
const SAMPLED: usize = 3;

pub struct Shared {
    payments: Option<Payments>,
    /// Why it has no `payments` yet, if it is meant to pay.
    pub awaited: Option<Box<dyn Fn() -> Refusal + Send + Sync>>,
    pub reads: Reads,
    /// Those that must attest to a statement, unless they are the listed mirrors.
    signers: Option<Signers>,
    verdict_threads: Arc<Pool>,
    pub metrics: Metrics,
    pub audit_log: Option<AuditLog>,
    /// For probes, which no reader must hold up.
    client: Client,
    /// Why no node let it submit at its last try, or read if it only reads.
    trouble: Mutex<Option<Error>>,
    /// For the probe of readiness, which the applications' reads must not hold up.
    chains: Chains,
    /// The validators that have let it submit since its start.
    admitted_by: Mutex<BTreeSet<ValidatorId>>,
}

impl Shared {
    /// Without `payments` the gateway only reads.
    pub fn new(
        payments: Option<Payments>,
        signers: Option<Signers>,
        audit_log: Option<AuditLog>,
        client: Client,
        metrics: Metrics,
    ) -> Self {
        Self {
            payments,
            awaited: None,
            reads: Reads::new(client.clone()),
            signers,
            verdict_threads: Pool::new(THREADS),
            metrics,
            audit_log,
            chains: client.chains(),
            client,
            trouble: Mutex::default(),
            admitted_by: Mutex::default(),
        }
    }

    pub fn payments(&self) -> Result<&Payments, Refusal> {
        let why_not = || self.awaited.as_ref().map_or(Refusal::OnlyReads, |why| why());
        self.payments.as_ref().ok_or_else(why_not)
    }

    /// Those of the application that has this `permit`.
    pub fn payments_of<'a>(&self, permit: &'a Permit) -> Result<&'a Payments, Refusal> {
        let all = self.payments()?;
        Ok(permit.role().payments.get_or_init(|| all.for_another_application()))
    }

    /// Likewise its reads.
    pub fn reads_of<'a>(&self, permit: &'a Permit) -> &'a Reads {
        permit.role().reads.get_or_init(|| self.reads.for_another_application())
    }

    /// The parts of a statement for it.
    pub async fn statement(
        &self,
        permit: &Permit,
        topic: String,
        period: Range<Timestamp>,
    ) -> Result<impl Stream<Item = Result<Bytes, Refusal>> + use<>, Refusal> {
        wait_for_room(permit).await?;
        let (_place, making) = (permit.role().begin_read()?, permit.role().statements.clone());
        let budgets = Budgets { _place, making, answers: permit.answers().clone() };
        statement(&self.reads_of(permit).upstream, topic, period, budgets).await
    }

    /// Its receipts and verdicts.
    pub fn proofs_of(&self, permit: &Permit) -> Proofs {
        let upstream = self.reads_of(permit).upstream.clone();
        Proofs { upstream, threads: self.verdict_threads.clone(), signers: self.signers.clone() }
    }

    /// Succeeds if there is proof that the log has moved in the last seconds, and a gateway that pays takes new keys.
    pub async fn readiness(&self) -> Result<(), Refusal> {
        self.awaited.iter().try_for_each(|why| Err(why()))?;
        self.payments.as_ref().map_or_else(|| self.reads.forks.readiness(), Payments::readiness)?;
        self.denial().map_or(Ok(()), Err)?;
        self.audit_readiness()?;
        let head = timeout(PROBE_TIMEOUT, self.chains.head()).await;
        head.map_err(|_| Refusal::Cluster("no validator shows that the log moves".into()))??;
        Ok(())
    }

    fn audit_readiness(&self) -> Result<(), Refusal> {
        self.audit_log.as_ref().map_or(Ok(()), AuditLog::readiness)
    }

    /// Lets an idle gateway notice that it has lost its right, or its way to the nodes. This adds nothing to the log.
    pub async fn watch_rights(&self) -> Infallible {
        join3(self.keep_trying_right(), self.learn_who_admits(), self.watch_reads()).await.0
    }

    /// A follower that no node serves only waits, so no failed request would show that. A gateway
    /// that pays may have no right to read, and so tries that only once its applications do.
    async fn watch_reads(&self) {
        let (cannot_read, mut mark, mut read_at) = (&self.metrics.cannot_read, 0, Instant::now());
        while self.payments.is_some() {
            sleep(TRY_RIGHT_EVERY).await;
            if self.reads.upstream.was_used_since(&mut mark) {
                read_at = Instant::now();
            } else if cannot_read.get() == 0 || read_at.elapsed() >= READ_WANTED_FOR {
                cannot_read.set(0);
                continue;
            }
            _ = self.try_to_read().await;
        }
    }

    async fn try_to_read(&self) -> Result<(), Error> {
        let outcome = self.reads.prefix().await.map(drop);
        self.metrics.cannot_read.set(outcome.is_err().into());
        outcome
    }

    /// Finds out whether it is listed beyond its home, while that can still be seen.
    async fn learn_who_admits(&self) {
        let is_known = || self.admitted_by.lock().iter().any(|it| *it != self.client.home());
        while self.payments.is_some() && !is_known() {
            let others = self.client.chains().candidates().into_iter().skip(1).take(SAMPLED);
            join_all(others.map(|it| self.try_to_submit(it))).await;
            sleep(TRY_RIGHT_EVERY).await;
        }
    }

    async fn keep_trying_right(&self) -> Infallible {
        let mut pause = TRY_RIGHT_EVERY;
        loop {
            sleep(pause).await;
            let (before, trouble) = (self.denial(), self.try_right().await.err());
            pause = if trouble.is_some() { TRY_AGAIN_EVERY } else { TRY_RIGHT_EVERY };
            // Only a node that admits it ends a denial, and not one that has gone down since.
            if before.is_none() || matches!(trouble, None | Some(Error::Denied { .. })) {
                *self.trouble.lock() = trouble;
            }
            match (&self.payments, self.denial()) {
                (Some(payments), denial) => drop(payments.denial.send_replace(denial)),
                (None, Some(denial)) if before.is_none() => tracing::warn!("{denial}"),
                (None, _) => {}
            }
        }
    }

    async fn try_right(&self) -> Result<(), Error> {
        if self.payments.is_none() {
            return self.try_to_read().await;
        }
        let Err(mut trouble) = self.try_to_submit(self.client.home()).await else { return Ok(()) };
        let candidates = self.client.chains().candidates().into_iter();
        let mut tries: FuturesUnordered<_> = candidates.map(|it| self.try_to_submit(it)).collect();
        while let Some(tried) = tries.next().await {
            let Err(error) = tried else { return Ok(()) };
            // Others also deny a gateway that is listed only at its home, so that counts only if it is a change.
            if let Error::Denied { validator, .. } = &error
                && self.admitted_by.lock().contains(validator)
                && !matches!(trouble, Error::Denied { .. })
            {
                trouble = error;
            }
        }
        Err(trouble)
    }

    async fn try_to_submit(&self, validator: ValidatorId) -> Result<(), Error> {
        self.client.try_right(validator, Right::Submit).await?;
        self.admitted_by.lock().insert(validator);
        Ok(())
    }

    fn denial(&self) -> Option<Refusal> {
        let denial = self.trouble.lock().clone().filter(|it| matches!(it, Error::Denied { .. }));
        denial.map(|it| Refusal::Denied(it.to_string()))
    }

    /// The identity of the cluster in which it pays.
    pub fn cluster_id(&self) -> Digest {
        self.client.cluster().committee.id()
    }

    /// The newest epoch, and the tables that take a cluster file there from the epoch `after`.
    pub fn handovers(&self, after: u64) -> (u64, String) {
        let cluster = self.client.cluster();
        (cluster.epoch(), cluster.handover_tables(after))
    }

    pub fn render_metrics(&self) -> String {
        self.payments.iter().for_each(Payments::measure);
        if self.trouble.lock().is_some() || self.audit_readiness().is_err() {
            self.metrics.gauges.can_pay.set(0);
        }
        self.metrics.render()
    }
}
