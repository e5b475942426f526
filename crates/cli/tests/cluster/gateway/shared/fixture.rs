//! Outboxes of both kinds, and short ways to call them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Payment, Position, Slot, Validity};
use tidelog_database::Database;
use tidelog_gateway::outbox::folder::Folder;
use tidelog_gateway::outbox::{
    self, Answer, KeyHash, Known, Limits, Outbox, Outcome, Promise, Settlement,
};
use tidelog_gateway::{Error, Refusal};
use tokio::time::timeout;

use crate::harness::{Cluster, TIMEOUT};
use crate::postgres::Postgres;

pub const LIMITS: Limits =
    Limits { pending_bytes: 64 << 20, disk_bytes: 1 << 30, keep: Duration::from_hours(1) };

/// Where an outbox is kept: in a database if there is one, and otherwise in a folder.
pub struct Place {
    pub postgres: Option<Postgres>,
    /// It has no validators, and only lends its folder and its ports.
    pub cluster: Cluster,
}

impl Place {
    pub fn folder() -> Self {
        Self { postgres: None, cluster: Cluster::empty(4) }
    }

    pub fn database() -> Self {
        let cluster = Cluster::empty(4);
        Self { postgres: Some(Postgres::running(cluster.spare_port())), cluster }
    }

    pub fn server(&self) -> &Postgres {
        self.postgres.as_ref().unwrap()
    }

    pub async fn try_open(
        &self,
        new: bool,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Arc<dyn Outbox>, Error> {
        let Some(postgres) = &self.postgres else {
            let folder = Folder::open(&self.cluster.path("outbox"), new, cluster, limits).await?;
            return Ok(Arc::new(folder));
        };
        let database = Database {
            address: postgres.address(),
            is_private: false,
            password_file: None,
            ca: None,
            identity: None,
            flag: "--outbox",
            application: "outbox",
        };
        Ok(Arc::new(outbox::postgres::Postgres::open(database, new, cluster, limits).await?))
    }

    pub async fn open_with(&self, limits: Limits) -> Arc<dyn Outbox> {
        self.try_open(true, Digest::ZERO, limits).await.unwrap()
    }

    pub async fn open(&self) -> Arc<dyn Outbox> {
        self.open_with(LIMITS).await
    }
}

/// Offers the payments whose keys are `numbers`.
pub async fn offer(
    outbox: &dyn Outbox,
    numbers: impl IntoIterator<Item = u64>,
) -> Result<Vec<Answer>, Refusal> {
    let draft = |number: u64| {
        let data = format!("{number:0100}");
        outbox.identity().draft(&number.to_string().parse().unwrap(), &[], data.as_bytes()).unwrap()
    };
    outbox.accept(numbers.into_iter().map(draft).collect()).await
}

pub fn word(answer: &Answer) -> &'static str {
    match answer {
        Answer::Pending { new: true, .. } => "new",
        Answer::Pending { .. } => "pending",
        Answer::Settled(_) => "settled",
        Answer::Conflict => "conflict",
    }
}

pub fn promises(answers: Result<Vec<Answer>, Refusal>) -> Vec<Promise> {
    let promise = |answer| match answer {
        Answer::Pending { promise, .. } => promise,
        other => panic!("{other:?}"),
    };
    answers.unwrap().into_iter().map(promise).collect()
}

pub async fn kept(promises: &[Promise]) -> Vec<Outcome> {
    let all = futures::future::join_all(promises.iter().map(Promise::outcome));
    timeout(TIMEOUT, all).await.unwrap().into_iter().map(Option::unwrap).collect()
}

pub fn validity(head: u64) -> Validity {
    Validity::after(Slot(head), 100)
}

/// What a courier that starts now gets to send, until that is `count` payments.
pub async fn to_send(outbox: &dyn Outbox, head: u64, count: usize) -> Vec<Payment> {
    let mut payments = outbox.unsettled().await.unwrap();
    while payments.len() < count {
        timeout(TIMEOUT, outbox.until_work()).await.unwrap();
        payments.extend(outbox.stamp(validity(head)).await.unwrap());
    }
    payments
}

pub fn at(slot: u64, index: u32) -> Outcome {
    Outcome::Saved(Position { slot: Slot(slot), index })
}

pub fn settlement(payments: &[Payment], first: Outcome) -> Settlement {
    Settlement::found(payments.iter().map(|it| it.bytes().clone()).collect(), first)
}

/// Takes the payments `numbers` all the way. They are saved side by side, at the slot of the first number.
pub async fn pay(outbox: &dyn Outbox, numbers: Range<u64>) -> Result<(), Refusal> {
    let count = offer(outbox, numbers.clone()).await?.len();
    let payments = to_send(outbox, numbers.start, count).await;
    outbox.settle(vec![settlement(&payments, at(numbers.start, 0))]).await
}

pub async fn status(outbox: &dyn Outbox, number: u64) -> Result<Option<Known>, Refusal> {
    outbox.status(KeyHash::of(number.to_string().as_bytes())).await
}

/// The outcome of a key that is settled or unknown.
pub async fn outcome(outbox: &dyn Outbox, number: u64) -> Option<Outcome> {
    status(outbox, number).await.unwrap().map(|known| match known {
        Known::Settled(settled) => settled.outcome,
        Known::Pending => panic!("{number} is pending"),
    })
}
