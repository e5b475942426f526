//! Runs the requests that [`Sources`] asks for, on real connections and tokio's clock.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tidelog_core::{NodeId, Slot};
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::connection::Stub;
use crate::members::numbered;
use crate::meter::Arrived;
use crate::sources::{Action, Plan, Role, Sources};
use crate::unserved::Causes;
use crate::validators::Validators;

/// A follower says what it waits for once no source has served it for this long.
const QUIET_WAIT: Duration = Duration::from_secs(10);
/// More than this has come only for a request that is being served.
const REFUSAL_BYTES: u64 = 1024;

/// The verified answers of one request.
pub(crate) type Answers<'a, T> = BoxStream<'a, Result<T, Error>>;

struct Open<'a, T> {
    source: NodeId,
    answers: Answers<'a, T>,
    arrived: Arrived,
    /// When it was asked, until it has given a slot.
    asked: Option<Duration>,
    has_answered: bool,
}

/// One read, with its open requests.
pub(crate) struct Race<'a, T> {
    validators: Validators,
    sources: Sources,
    /// Oldest first.
    open: Vec<Open<'a, T>>,
    /// Where to begin polling them, so that none is starved.
    turn: usize,
    causes: Causes,
    waited: Duration,
    follows: bool,
    /// When a follower says that, unless a source serves it before.
    warn_at: Duration,
    /// When it last had an open request for which anything had come.
    served_at: Duration,
}

/// The time of a read, which passes only while its caller waits. No source is blamed for a caller that pauses.
struct Stopwatch<'a> {
    waited: &'a mut Duration,
    resumed: Instant,
}

impl Stopwatch<'_> {
    fn now(&self) -> Duration {
        *self.waited + self.resumed.elapsed()
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        *self.waited = self.now();
    }
}

impl<'a, T> Race<'a, T> {
    pub fn new(validators: &Validators, plan: &Plan) -> Self {
        let (open, turn, causes, waited, served_at) = Default::default();
        let (validators, sources) = (validators.clone(), Sources::new(plan));
        let follows = plan.patience.is_none();
        Self {
            validators,
            sources,
            open,
            turn,
            causes,
            waited,
            follows,
            warn_at: QUIET_WAIT,
            served_at,
        }
    }

    /// The next answer of any source, or `None` at the end of the log. `ask` makes a request for what the caller
    /// still needs. Cancelling this loses nothing.
    pub async fn next(
        &mut self,
        mut ask: impl FnMut(NodeId, Stub) -> Answers<'a, T>,
    ) -> Result<Option<(NodeId, T)>, Error> {
        let Self { validators, sources, open, turn, causes, waited, follows, warn_at, served_at } =
            self;
        let (clock, ranking) = (Stopwatch { waited, resumed: Instant::now() }, &validators.ranking);
        loop {
            for silent in open.iter().filter(|it| it.arrived.pulse.is_silent()) {
                sources.handle_silence(clock.now(), silent.source);
            }
            let until = match sources.poll(clock.now()) {
                Action::Ask(source) => {
                    tracing::trace!(%source, "a read asks a source");
                    let ((stub, arrived), asked) = (validators.open(source), Some(clock.now()));
                    let answers = ask(source, stub);
                    open.push(Open { source, answers, arrived, asked, has_answered: false });
                    continue;
                }
                Action::Cancel(source) => {
                    tracing::trace!(%source, "a read gives a source up");
                    if open[0].source == source {
                        ranking.on_setback(source);
                    }
                    let cancelled = open.extract_if(.., |it| it.source == source);
                    cancelled.for_each(|it| causes.note_slow(source, &it.arrived));
                    continue;
                }
                Action::Wait(until) => until,
                Action::End => return Ok(None),
                Action::GiveUp => {
                    open.drain(..).for_each(|it| causes.note_slow(it.source, &it.arrived));
                    return Err(causes.summary(validators));
                }
            };
            let outcome = poll_fn(|context| poll_any(open, turn, context));
            let outcome = timeout(until.saturating_sub(clock.now()), outcome).await;
            let now = clock.now();
            open.iter().for_each(|it| sources.handle_bytes(now, it.source, it.arrived.bytes()));
            if open.iter().any(|it| it.has_answered || it.arrived.bytes() > REFUSAL_BYTES) {
                *served_at = now;
            }
            if open.iter().any(|it| it.has_answered) {
                *warn_at = now + QUIET_WAIT;
            } else if *follows && now >= *warn_at && open.is_empty() {
                tracing::warn!("waiting for the log: {}", causes.clone().summary(validators));
                *warn_at = Duration::MAX;
            }
            let Ok((rank, outcome)) = outcome else { continue };
            let source = open[rank].source;
            match outcome {
                Some(Ok(answer)) => {
                    if !std::mem::replace(&mut open[rank].has_answered, true) {
                        for silent in open[..rank].iter().filter(|it| !it.has_answered) {
                            ranking.on_setback(silent.source);
                            if validators.role(silent.source) == Role::Home {
                                ranking.replace_home_by(source);
                            }
                        }
                    }
                    return Ok(Some((source, answer)));
                }
                Some(Err(error)) => {
                    tracing::debug!(%error, "a request of a read has failed");
                    sources.handle_failure(now, source, error.failure());
                    ranking.on_setback(source);
                    causes.note(source, error);
                }
                None => sources.handle_end(now, source),
            }
            open.remove(rank);
        }
    }

    /// The answer that `source` has just given has at least one slot, and ends before `reach`. It says that it
    /// has the slots before `claim`.
    pub fn advance(&mut self, source: NodeId, reach: Slot, claim: Slot) {
        let request = self.open.iter_mut().find(|it| it.source == source);
        if let Some(asked) = request.and_then(|it| it.asked.take()) {
            self.validators.ranking.on_first_slot(source, self.waited - asked);
        }
        if self.sources.handle_answer(self.waited, source, reach, claim) {
            self.causes = Causes::default();
        }
    }

    /// The log is known to go on beyond all answers so far.
    pub fn note_overdue(&mut self) {
        self.sources.handle_overdue(self.waited);
    }

    /// `source` is known to have more than the one that is serving.
    pub fn note_quicker(&mut self, source: NodeId) {
        self.sources.handle_quicker(self.waited, source);
    }

    /// What has gone wrong, if no source has served it for this `time`. A follower would go on trying.
    pub fn unserved_for(&self, time: Duration) -> Option<Error> {
        (self.waited >= self.served_at + time)
            .then(|| self.causes.clone().summary(&self.validators))
    }

    /// Whether no open request is older than that to `source`.
    pub fn is_oldest(&self, source: NodeId) -> bool {
        self.open.first().is_some_and(|it| it.source == source)
    }
}

type Outcome<T> = Option<Result<T, Error>>;

fn poll_any<T>(
    open: &mut [Open<T>],
    turn: &mut usize,
    context: &mut Context,
) -> Poll<(usize, Outcome<T>)> {
    for _ in 0..open.len() {
        *turn = (*turn + 1) % open.len();
        if let Poll::Ready(outcome) = open[*turn].answers.poll_next_unpin(context) {
            return Poll::Ready((*turn, outcome));
        }
    }
    Poll::Pending
}

/// The first success of `call`, which asks one source and verifies its answer. Each epoch has its own `plan`.
pub(crate) async fn first_answer<T, F>(
    validators: &Validators,
    plan: impl Fn() -> Plan,
    call: impl Fn(NodeId, Stub) -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>> + Send,
{
    let mut ask = move |source, stub| stream::once(call(source, stub)).boxed();
    loop {
        let (epoch, plan) = (validators.epochs.newest(), plan());
        let mut race = Race::new(validators, &plan);
        match validators.within(epoch, race.next(&mut ask)).await {
            Some(Ok(Some((_, answer)))) => return Ok(answer),
            Some(Ok(None)) => {
                return Err(Error::unavailable(numbered(plan.sources[0].0), "it gave no answer"));
            }
            Some(Err(error)) if !validators.is_due_to_handover(epoch, &error).await => {
                return Err(error);
            }
            Some(Err(_)) | None => {}
        }
    }
}
