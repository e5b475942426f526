//! The task that owns the session. It gathers the calls that are waiting, so that they share statements.
//! While the database is away it refuses every call, and connects again.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Payment, Validity};
use tidelog_database::Database;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::lease::BEAT;
use super::session::{STEP_BYTES, Session};
use super::{intake, setup};
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::{Draft, Identity, Seal};
use crate::outbox::interface::{Answer, Known};
use crate::outbox::settlement::Settlement;
use crate::outbox::usage::{Condition, Limits};
use crate::{Error, Refusal};

/// Calls that can wait in the channel.
pub const CALLS: usize = 1024;
pub const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
/// How often the outcomes of other gateways' payments are looked for, while a request waits for one.
const WATCH_EVERY: Duration = Duration::from_millis(25);
/// The most keys that are asked about at once. Each may bring a settlement of up to a megabyte.
const QUESTIONS: usize = 128;

/// Dropping one tells the caller that the outbox is halted.
pub type Reply<T> = oneshot::Sender<Result<T, Refusal>>;

type Offer = (Arc<[Draft]>, Reply<Vec<Answer>>);

pub enum Call {
    Accept(Arc<[Draft]>, Reply<Vec<Answer>>),
    Status(KeyHash, Reply<Option<Known>>),
    Unsettled(Reply<Vec<Payment>>),
    Stamp(Validity, Reply<Vec<Payment>>),
    Settle(Vec<Settlement>, Reply<()>),
    Owns(Seal, Reply<bool>),
}

/// How the outbox was after the last statement.
pub struct Report {
    pub condition: Condition,
    /// Whether the courier should call, if only to learn that it must begin again.
    pub has_work: bool,
}

pub struct Worker {
    pub database: Database,
    pub cluster: Digest,
    pub identity: Identity,
    pub limits: Limits,
    pub calls: mpsc::Receiver<Call>,
    pub reporter: watch::Sender<Report>,
    /// Set while the courier is still sending for a session that has ended.
    pub is_courier_behind: bool,
}

/// The calls of requests that have not had their turn. The port's limits bound them.
#[derive(Default)]
struct Queues {
    offers: VecDeque<Offer>,
    questions: VecDeque<(KeyHash, Reply<Option<Known>>)>,
}

impl Worker {
    pub async fn run(mut self, mut session: Session) -> Infallible {
        loop {
            let mut queues = Queues::default();
            let Err(error) = self.serve(&mut session, &mut queues).await;
            // The reason must be there before those who wait are dropped.
            self.halt(&error);
            let written = session.tables.written();
            drop((session, queues));
            self.is_courier_behind = true;
            session = self.reconnect(written).await;
            tracing::info!("the outbox's database is back");
        }
    }

    async fn serve(
        &mut self,
        session: &mut Session,
        queues: &mut Queues,
    ) -> Result<Infallible, Error> {
        let (mut beat_at, mut watch_at, mut may_adopt) = (Instant::now(), Instant::now(), false);
        let mut calls = Vec::new();
        loop {
            if Instant::now() >= beat_at {
                session.beat().await?;
                (beat_at, may_adopt) = (Instant::now() + BEAT, true);
            }
            may_adopt = may_adopt && session.adopt().await?;
            if Instant::now() >= watch_at {
                session.watch().await?;
                watch_at = Instant::now() + WATCH_EVERY;
            }
            self.report(session);

            if !may_adopt && queues.offers.is_empty() && queues.questions.is_empty() {
                let wake_at =
                    if session.held.is_watching() { beat_at.min(watch_at) } else { beat_at };
                tokio::select! {
                    Some(call) = self.calls.recv() => calls.push(call),
                    () = sleep_until(wake_at) => {}
                }
            }
            calls.extend(std::iter::from_fn(|| self.calls.try_recv().ok()).take(CALLS));
            for call in calls.drain(..) {
                self.handle(call, session, queues).await?;
            }
            answer_questions(session, &mut queues.questions).await?;
            answer_offers(session, &mut queues.offers).await?;
        }
    }

    /// Queues the calls of requests, and runs the others at once, so that no backlog delays an outcome.
    async fn handle(
        &mut self,
        call: Call,
        session: &mut Session,
        queues: &mut Queues,
    ) -> Result<(), Error> {
        match call {
            Call::Accept(drafts, reply) => queues.offers.push_back((drafts, reply)),
            Call::Status(key, reply) => queues.questions.push_back((key, reply)),
            Call::Unsettled(reply) => {
                self.is_courier_behind = false;
                self.tell(session, reply, session.held.stamped());
            }
            Call::Stamp(..) | Call::Settle(..) if self.is_courier_behind => {}
            Call::Stamp(validity, reply) => {
                let payments = session.stamp(validity).await?;
                self.tell(session, reply, payments);
            }
            Call::Settle(settlements, reply) => {
                session.settle(&settlements).await?;
                self.tell(session, reply, ());
            }
            Call::Owns(seal, reply) => {
                let owns = session.tables.vouch_for(seal).await?;
                self.tell(session, reply, owns);
                if !owns {
                    return Err(Error::OldDatabase);
                }
            }
        }
        Ok(())
    }

    /// Replies after the report, so that the courier does not come back for work that it has taken.
    fn tell<T>(&self, session: &Session, reply: Reply<T>, value: T) {
        self.report(session);
        let _ = reply.send(Ok(value));
    }

    fn report(&self, session: &Session) {
        let has_work = session.held.has_unstamped() || self.is_courier_behind;
        self.reporter.send_replace(Report { condition: Ok(session.usage()), has_work });
    }

    fn halt(&self, error: &Error) {
        let reason = match error {
            Error::Database(error) => format!("its database is away: {error:#}"),
            error => error.to_string(),
        };
        let condition = Err(reason.clone());
        if self.reporter.borrow().condition != condition {
            tracing::error!(reason, "the outbox is halted, and is opened again when it can be");
        }
        self.reporter.send_replace(Report { condition, has_work: true });
    }

    /// A session on the very outbox that this gateway had, with all that was `written` to it.
    async fn reconnect(&mut self, written: Seal) -> Session {
        loop {
            let attempt = async {
                sleep(RECONNECT_PAUSE).await;
                let client = setup::connect(&self.database).await?;
                // Another outbox at the same address must be left as it is.
                if setup::label(&client, self.cluster).await?.identity.name != self.identity.name {
                    return Err(Error::NoOutbox);
                }
                setup::warn_of_risks(&client).await?;
                Session::begin(client, self.identity, self.limits, Some(written)).await
            };
            let refuse = async {
                while self.calls.recv().await.is_some() {}
                std::future::pending().await
            };
            let attempt = tokio::select! {
                attempt = attempt => attempt,
                never = refuse => never,
            };
            match attempt {
                Ok(session) => return session,
                Err(error) => self.halt(&error),
            }
        }
    }
}

async fn answer_questions(
    session: &mut Session,
    queue: &mut VecDeque<(KeyHash, Reply<Option<Known>>)>,
) -> Result<(), Error> {
    let keys = Vec::from_iter(queue.iter().take(QUESTIONS).map(|(key, _)| *key));
    if !keys.is_empty() {
        let known = intake::status(session, &keys).await?;
        queue.drain(..keys.len()).zip(known).for_each(|((_, reply), it)| drop(reply.send(it)));
    }
    Ok(())
}

async fn answer_offers(session: &mut Session, queue: &mut VecDeque<Offer>) -> Result<(), Error> {
    let (mut requests, mut bytes) = (Vec::new(), 0);
    while bytes < STEP_BYTES
        && let Some((drafts, _)) = queue.get(requests.len())
    {
        bytes += drafts.iter().map(|it| it.payment.bytes().len()).sum::<usize>();
        requests.push(drafts.clone());
    }
    if !requests.is_empty() {
        let answers = intake::accept(session, &requests).await?;
        queue
            .drain(..requests.len())
            .zip(answers)
            .for_each(|((_, reply), it)| drop(reply.send(it)));
    }
    Ok(())
}
