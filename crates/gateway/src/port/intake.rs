//! Takes the payments of one gRPC stream in, and answers its requests in their order.
//!
//! All requests that have arrived are accepted together, as one *group*, so that they share few
//! rounds of the driver. The next group is checked and hashed meanwhile. While the gateway is busy, or
//! too much is unanswered, the stream is not read.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tidelog_chain::ContentHash;
use tidelog_core::{Position, Timestamp};
use tidelog_listener::{Budget, Charge, Messages};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Refusal;
use crate::api::{self, State};
use crate::audit::{Attempt, Fate, Subject, Trail};
use crate::budget::{self, Charged};
use crate::driver::Sequence;
use crate::payments::{Accepted, Outcome, Payments, Reason, Reply, SharedProof, Wait};
use crate::request::{self, Draft, REQUEST_BYTES, REQUEST_PAYMENTS};

/// The payments of one stream that can wait for their answers. That is two seconds of the smallest
/// usual payments on a link of 1 Gbps.
const UNANSWERED: usize = 500_000;
/// A group ends with the request that takes it to this many requests or bytes, or to [`REQUEST_PAYMENTS`].
const GATHERED: usize = 1024;
const GATHERED_BYTES: usize = 1 << 20;
/// A payment counts as at least so many of those, since a tiny one grows when it is checked.
const LEAST_PAYMENT_BYTES: usize = 64;
/// A request that waits is charged at least this, for what it takes beside its payments.
const LEAST_REQUEST_BYTES: usize = 1024;
/// The bytes with an audit log. A group then waits for a sync, so its size sets the stream's rate
/// on a slow disk (journal/decisions/gateway/an-audit-log.md).
const AUDITED_BYTES: usize = 4 << 20;
/// A group goes to the driver in parts of so many payments. Other applications wait while it looks a
/// part's keys up, and a part is taken whole however little room the queue has.
const OFFERED: usize = 2048;
/// A small group is followed by this pause, in which a busy stream's next one grows. Each group wakes
/// three threads and writes to the journal, which costs as much as dozens of payments.
const GATHER_TIME: Duration = Duration::from_millis(3);
const SMALL_GROUP_BYTES: usize = GATHERED_BYTES / 8;
/// The details in one response. With the most outcomes, it then still keeps to the 4 MiB that gRPC's
/// libraries take by default.
const DETAIL_BYTES: usize = 2 << 20;
/// How long a group may wait to be accepted. Its keys are not pending yet, so nothing keeps the history from
/// forgetting that another gateway has paid them meanwhile (rule T6).
const LONGEST_HOLD: Duration = Duration::from_secs(60);
/// How long a group that the audit log has received goes on after its application has hung up.
const AFTER_HANG_UP: Duration = Duration::from_secs(5);

/// What a payment asks for, or why it has no draft.
type Checked = Result<ContentHash, Box<Refusal>>;

/// A request, with the charge that keeps the stream from being read further until it is accepted.
type Request = (Drafted, Charge);

/// A request whose payments have been checked.
struct Drafted {
    /// The valid ones.
    drafts: Vec<Draft>,
    payments: Vec<Checked>,
    /// One for each payment, or none without an audit log.
    subjects: Vec<Subject>,
    /// What it counts for in a group.
    bytes: usize,
}

impl Drafted {
    /// What it counts for among [`UNANSWERED`].
    fn places(&self) -> usize {
        self.payments.len().max(1)
    }
}

/// Requests whose valid payments are accepted.
struct Group {
    requests: Vec<Vec<Checked>>,
    attempt: Attempt,
    accepted: Vec<Accepted>,
    /// Among the unanswered payments of its stream, and of its application.
    room: [Charge; 2],
}

impl Charged for Group {}

/// The responses to the requests in `body`. The stream keeps its `place` among the open ones until the last.
pub fn respond_to(
    body: Body,
    payments: Payments,
    trail: Trail,
    place: Charge,
    unanswered: Arc<Budget>,
    sequence: Option<Sequence>,
) -> impl Stream<Item = Result<api::SubmitResponse, Refusal>> {
    let (groups, mut waiting) = budget::channel();
    let (taker, takers_trail) = (payments.clone(), trail.clone());
    let place = Arc::new(place);
    let takers_place = place.clone();
    let task = tokio::spawn(async move {
        let _held = takers_place;
        let (sender, requests) = budget::channel();
        // What has arrived before a bad request is still paid.
        let bytes = if takers_trail.is_recorded() { AUDITED_BYTES } else { GATHERED_BYTES };
        let is_in_order = sequence.is_some();
        let drafter =
            Drafter { payments: &taker, trail: &takers_trail, is_in_order, has_refused: false };
        let received = async { Ok(receive(body, drafter, 2 * bytes, sender).await) };
        let taken =
            take(&taker, &takers_trail, sequence.as_ref(), (bytes, &unanswered), requests, &groups);
        let hang_up = async {
            groups.closed().await;
            if takers_trail.is_recorded() {
                sleep(AFTER_HANG_UP).await;
            }
        };
        let both = tokio::select! {
            () = hang_up => return None,
            both = futures::future::try_join(received, taken) => both,
        };
        match both.and_then(|(received, ())| Ok(received?)).err()? {
            Break::InTurn(why) => groups.send(Err(why)).ok().and(None),
            Break::AtOnce(why) => Some(why),
        }
    });
    let groups = stream::poll_fn(move |context| {
        let _held = &place;
        waiting.poll_recv(context)
    });
    let responses = groups.and_then(move |group| answer(payments.clone(), group));
    let break_at_once = stream::once(task).filter_map(async |why| why.ok()?.map(Err));
    stream::select(responses.try_flatten(), break_at_once)
        .or_else(move |why| record_end(trail.clone(), why))
}

/// Records `why` a stream ends. Its application is told in any case.
async fn record_end<T>(trail: Trail, why: Refusal) -> Result<T, Refusal> {
    _ = trail.attempt([Subject::keyless_payment()]).conclude([Fate::refused(why.status())]).await;
    Err(why)
}

/// Why a stream takes no more requests, and when its application is told.
enum Break {
    /// After the answers to all earlier requests.
    InTurn(Refusal),
    /// Before them, since they may be stuck too.
    AtOnce(Refusal),
}

impl From<Refusal> for Break {
    fn from(why: Refusal) -> Self {
        Self::InTurn(why)
    }
}

/// Reads and checks requests, until the application closes its side. It pauses while `bytes` of them
/// are not accepted.
async fn receive(
    body: Body,
    mut drafter: Drafter<'_>,
    bytes: usize,
    requests: mpsc::UnboundedSender<Request>,
) -> Result<(), Refusal> {
    // It is `unpaid` that bounds the messages, since that makes the stream wait and refuses nothing.
    let mut messages = Messages::new(body, Budget::new(usize::MAX), "applications".into());
    let unpaid = Budget::new(bytes);
    loop {
        drop(unpaid.charge(0).await);
        let Some(message) = messages.next(REQUEST_BYTES).await? else { return Ok(()) };
        let request = drafter.draft_all(message)?;
        let charge = unpaid.overdraw(request.bytes.max(LEAST_REQUEST_BYTES));
        let _ = requests.send((request, charge));
    }
}

/// Accepts the requests that wait, again and again, in groups of about `most_bytes`.
async fn take(
    payments: &Payments,
    trail: &Trail,
    sequence: Option<&Sequence>,
    (most_bytes, unanswered): (usize, &Arc<Budget>),
    mut waiting: mpsc::UnboundedReceiver<Request>,
    groups: &mpsc::UnboundedSender<Result<Group, Refusal>>,
) -> Result<(), Break> {
    let room = Budget::new(UNANSWERED);
    while let Some(first) = waiting.recv().await.filter(|_| !groups.is_closed()) {
        let (mut next, mut requests, mut count, mut charges) = (Some(first), vec![], 0, vec![]);
        let (began, mut bytes) = (Instant::now(), 0);
        while let Some((request, charge)) = next {
            bytes += request.bytes;
            count += request.places();
            requests.push(request);
            charges.push(charge);
            let has_room =
                requests.len() < GATHERED && count < REQUEST_PAYMENTS && bytes < most_bytes;
            next = if has_room { waiting.try_recv().ok() } else { None };
        }
        let attempt = trail.attempt(requests.iter_mut().flat_map(|it| it.subjects.drain(..)));
        attempt.receive(requests.iter().flat_map(|it| &it.payments).map(Result::is_ok)).await?;
        let mut drafts = requests.iter_mut().flat_map(|it| std::mem::take(&mut it.drafts));
        let accept = async {
            let room = [room.charge(count).await, unanswered.charge(count).await];
            let (mut accepted, proof) = (Vec::new(), SharedProof::default());
            for left in (1..=count).rev().step_by(OFFERED) {
                let mut part = Vec::with_capacity(left.min(OFFERED));
                part.extend(drafts.by_ref().take(OFFERED));
                accepted.push(payments.accept(part, Wait::ForRoom, sequence, &proof).await?);
            }
            Ok::<_, Refusal>((room, accepted))
        };
        let (room, mut accepted) =
            timeout(LONGEST_HOLD, accept).await.map_err(|_| held(payments))??;
        drop(drafts);
        payments.compare(&mut accepted).await;
        let requests = requests.into_iter().map(|request| request.payments).collect();
        let _ = groups.send(Ok(Group { requests, attempt, accepted, room }));
        drop(charges);
        if bytes < SMALL_GROUP_BYTES && count < GATHERED {
            sleep_until(began + GATHER_TIME).await;
        }
    }
    Ok(())
}

fn held(payments: &Payments) -> Break {
    let what = format!("the gateway has been unable to take a request for {LONGEST_HOLD:?}");
    Break::AtOnce(payments.readiness().err().unwrap_or(Refusal::Interrupted(what)))
}

/// Checks the payments of one stream.
struct Drafter<'a> {
    payments: &'a Payments,
    trail: &'a Trail,
    is_in_order: bool,
    has_refused: bool,
}

impl Drafter<'_> {
    fn draft_all(&mut self, request: Bytes) -> Result<Drafted, Refusal> {
        let (length, decoded) = (request.len(), request::payments(request)?);
        let bytes = length.max(decoded.len() * LEAST_PAYMENT_BYTES);
        let (mut drafts, mut payments) = (Vec::new(), Vec::with_capacity(decoded.len()));
        let mut subjects = Vec::new();
        for payment in decoded {
            subjects.extend(self.trail.subject(|| match &payment {
                Ok(it) => Subject::payment(&it.key, &it.data),
                Err(_) => Subject::keyless_payment(),
            }));
            let draft = payment.and_then(|it| self.draft(&it));
            self.has_refused |= draft.is_err();
            payments.push(
                draft.map_err(Box::new).map(|draft| drafts.push_mut(draft).request.content()),
            );
        }
        Ok(Drafted { drafts, payments, subjects, bytes })
    }

    fn draft(&self, payment: &api::Payment) -> Result<Draft, Refusal> {
        let api::Payment { key, data, topics, not_after_ms, to } = payment;
        let not_after = Timestamp::try_from(*not_after_ms)
            .map_err(|why| Refusal::Invalid(format!("`not_after_ms`: {why}")))?
            .known();
        if self.is_in_order && not_after.is_some() {
            let problem = "a payment in a list can have no deadline; send it with Submit";
            return Err(Refusal::Invalid(problem.into()));
        }
        let draft = self.payments.draft(key, (to, topics), data, not_after)?;
        if self.is_in_order && self.has_refused {
            return Err(Refusal::Skipped);
        }
        Ok(draft)
    }
}

/// The responses of a group, each of which is made only when it can be sent.
async fn answer(
    payments: Payments,
    Group { requests, attempt, accepted, room }: Group,
) -> Result<impl Stream<Item = Result<api::SubmitResponse, Refusal>>, Refusal> {
    let mut replies = Vec::with_capacity(accepted.len());
    for part in accepted {
        replies.push(payments.outcomes(part).await?);
    }
    attempt.conclude(fates(&requests, &replies)).await?;
    let mut replies = replies.into_iter().flatten();
    Ok(stream::iter(requests).map(move |request| {
        let _held = &room;
        let reply = |payment: Checked| match payment {
            Ok(content) => replies.next().map(|reply| outcome(&payments, content, reply)),
            Err(refusal) => Some(refused(&refusal)),
        };
        Ok(response(request.into_iter().filter_map(reply)))
    }))
}

/// One for each payment of `requests`, whose valid ones have got these `replies`.
fn fates(requests: &[Vec<Checked>], replies: &[Vec<Reply>]) -> impl Iterator<Item = Fate> {
    let mut replies = replies.iter().flatten();
    requests.iter().flatten().filter_map(move |payment| match payment {
        Ok(_) => replies.next().map(Fate::of_reply),
        Err(refusal) => Some(Fate::refused(refusal.status())),
    })
}

/// That of a payment that has asked for `content`.
fn outcome(payments: &Payments, content: ContentHash, reply: Reply) -> api::Outcome {
    match reply {
        Ok(Outcome::Recorded(record)) => {
            let outcome = match Reason::of(record.verdict) {
                None => saved(record.position, record.verdict.content() != Some(content)),
                Some(reason) => cancelled(reason),
            };
            api::Outcome { exposed: payments.exposure.has(record.position), ..outcome }
        }
        Ok(Outcome::SavedEarlier(position)) => saved(position, true),
        Ok(Outcome::CancelledEarlier) => cancelled(Reason::Cancellation),
        Err(refusal) => refused(&refusal),
    }
}

fn response(outcomes: impl Iterator<Item = api::Outcome>) -> api::SubmitResponse {
    let mut detail_bytes = 0;
    let shorten = |mut outcome: api::Outcome| {
        detail_bytes += outcome.detail.len();
        if detail_bytes > DETAIL_BYTES {
            outcome.detail = String::new();
        }
        outcome
    };
    api::SubmitResponse { outcomes: outcomes.map(shorten).collect() }
}

fn refused(refusal: &Refusal) -> api::Outcome {
    let state = match refusal {
        Refusal::Invalid(_)
        | Refusal::TooLarge
        | Refusal::TooLargeToSeal
        | Refusal::NoDeadlines => State::Invalid,
        Refusal::Conflict => State::Conflict,
        _ => State::Unavailable,
    };
    without_position(state, refusal.to_string())
}

pub fn without_position(state: State, detail: String) -> api::Outcome {
    api::Outcome { state: state.into(), detail, ..api::Outcome::default() }
}

pub fn saved(Position { slot, index }: Position, differs: bool) -> api::Outcome {
    api::Outcome { slot: slot.0, index, differs, ..without_position(State::Saved, String::new()) }
}

pub fn cancelled(reason: Reason) -> api::Outcome {
    let outcome = without_position(State::Cancelled, reason.detail().into());
    let reason = match reason {
        Reason::Late => api::Reason::Late,
        Reason::Cancellation => api::Reason::Cancellation,
    };
    api::Outcome { reason: reason.into(), ..outcome }
}
