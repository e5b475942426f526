//! Opens the outbox in a database, and offers it as an [`Outbox`].

use std::sync::Arc;

use tidelog_core::{Digest, Payment, Slot, Validity};
use tidelog_database::{Database, is_passing};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::session::Session;
use super::worker::{CALLS, Call, RECONNECT_PAUSE, Reply, Report, Worker};
use super::{janitor, setup};
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::{Draft, Identity, Seal};
use crate::outbox::interface::{Answer, Known, Outbox, Sealing};
use crate::outbox::settlement::Settlement;
use crate::outbox::usage::{Condition, Limits};
use crate::{Error, Refusal};

/// One gateway's way to an outbox in PostgreSQL. It takes two connections.
pub struct Postgres {
    calls: mpsc::Sender<Call>,
    report: watch::Receiver<Report>,
    identity: Identity,
    sealing: Sealing,
    /// They end when this is dropped.
    _tasks: JoinSet<std::convert::Infallible>,
}

impl Postgres {
    /// Opens the outbox of `cluster` in `database`, and waits for as long as that is away. If there is
    /// none, it is made if it is to be `new`. One that goes missing later is never made again.
    pub async fn open(
        database: Database,
        new: bool,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        let mut last_failure = String::new();
        let (session, sealing) = loop {
            match first_session(&database, new, cluster, limits).await {
                Err(Error::Database(error)) if is_passing(&error) => {
                    let failure = format!("{error:#}");
                    if failure != last_failure {
                        tracing::warn!(failure, "waiting for the outbox's database");
                    }
                    last_failure = failure;
                }
                other => break other?,
            }
            sleep(RECONNECT_PAUSE).await;
        };
        let (identity, (sender, calls)) = (session.identity, mpsc::channel(CALLS));
        let (reporter, report) =
            watch::channel(Report { condition: Ok(session.usage()), has_work: false });
        let mut tasks = JoinSet::new();
        tasks.spawn(janitor::run(database.clone(), limits, report.clone()));
        let worker = Worker {
            database,
            cluster,
            identity,
            limits,
            calls,
            reporter,
            is_courier_behind: false,
        };
        tasks.spawn(worker.run(session));
        Ok(Self { calls: sender, report, identity, sealing, _tasks: tasks })
    }

    async fn call<T>(&self, call: impl FnOnce(Reply<T>) -> Call) -> Result<T, Refusal> {
        let ((reply, result), halted) = (oneshot::channel(), || Refusal::halted(self.condition()));
        self.calls.send(call(reply)).await.map_err(|_| halted())?;
        result.await.map_err(|_| halted())?
    }
}

async fn first_session(
    database: &Database,
    new: bool,
    cluster: Digest,
    limits: Limits,
) -> Result<(Session, Sealing), Error> {
    let mut client = setup::connect(database).await?;
    let is_made = new && setup::create(&mut client, cluster).await?;
    if new && !is_made {
        tracing::warn!("the outbox exists; leave out --new, so that its loss would be noticed");
    }
    let label = setup::label(&client, cluster).await?;
    setup::warn_of_risks(&client).await?;
    let mut session = Session::begin(client, label.identity, limits, None).await?;
    session.beat().await?;
    Ok((session, if is_made { Sealing::New } else { Sealing::Since(label.slot) }))
}

#[tonic::async_trait]
impl Outbox for Postgres {
    fn identity(&self) -> Identity {
        self.identity
    }

    fn condition(&self) -> Condition {
        self.report.borrow().condition.clone()
    }

    async fn accept(&self, drafts: Arc<[Draft]>) -> Result<Vec<Answer>, Refusal> {
        self.call(|reply| Call::Accept(drafts, reply)).await
    }

    async fn status(&self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        self.call(|reply| Call::Status(key, reply)).await
    }

    async fn unsettled(&self) -> Result<Vec<Payment>, Refusal> {
        self.call(Call::Unsettled).await
    }

    async fn until_work(&self) {
        let _ = self.report.clone().wait_for(|it| it.has_work).await;
    }

    async fn stamp(&self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        self.call(|reply| Call::Stamp(validity, reply)).await
    }

    async fn settle(&self, settlements: Vec<Settlement>) -> Result<(), Refusal> {
        self.call(|reply| Call::Settle(settlements, reply)).await
    }

    fn sealing(&self) -> Sealing {
        self.sealing
    }

    async fn owns(&self, seal: Seal, _slot: Slot) -> Result<bool, Refusal> {
        self.call(|reply| Call::Owns(seal, reply)).await
    }
}
