//! Takes the payments of one gRPC stream in, and answers its requests in their order.
//!
//! All requests that have arrived are accepted together, as one *group*, so that they share one
//! round of the driver. While the gateway is busy, or too much is unanswered, the stream is not read.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tidelog_listener::{Budget, Charge, Messages};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Refusal;
use crate::api::{self, State};
use crate::driver::Sequence;
use crate::payments::{Accepted, Outcome, Payments, Reply, Wait};
use crate::request::{self, REQUEST_BYTES, REQUEST_PAYMENTS};

/// The payments of one stream that can wait for their answers.
const UNANSWERED: u32 = 250_000;
/// A group ends with the request that takes it to this many requests or bytes, or to [`REQUEST_PAYMENTS`].
const GATHERED: usize = 1024;
const GATHERED_BYTES: usize = 1 << 20;
/// The details in one response. With the most outcomes, it then still keeps to the 4 MiB that gRPC's
/// libraries take by default.
const DETAIL_BYTES: usize = 2 << 20;

/// A request, with the charge that keeps the stream from being read further until it is accepted.
type Request = (Bytes, Charge);

/// A request whose payments have been checked.
struct Drafted {
    /// The valid ones.
    drafts: Vec<tidelog_chain::Request>,
    /// For each payment, why it has no draft if it has none.
    refusals: Vec<Option<Box<Refusal>>>,
}

impl Drafted {
    /// What it counts for among [`UNANSWERED`].
    fn places(&self) -> usize {
        self.refusals.len().max(1)
    }
}

/// Requests whose valid payments are accepted.
struct Group {
    /// For each payment of each request, why it had no draft if it had none.
    requests: Vec<Vec<Option<Box<Refusal>>>>,
    accepted: Accepted,
    room: OwnedSemaphorePermit,
}

/// The responses to the requests in `body`. The stream keeps its `place` among the open ones until the last.
pub fn respond_to(
    body: Body,
    payments: Payments,
    place: OwnedSemaphorePermit,
    sequence: Option<Sequence>,
) -> impl Stream<Item = Result<api::SubmitResponse, Refusal>> {
    // Each group in it holds room for its payments.
    let (groups, mut waiting) = mpsc::unbounded_channel();
    let taker = payments.clone();
    tokio::spawn(async move {
        let (sender, requests) = mpsc::channel(GATHERED);
        // What has arrived before a bad request is still paid.
        let received = async { Ok(receive(body, sender).await) };
        let taken = take(&taker, sequence.as_ref(), requests, &groups);
        tokio::select! {
            () = groups.closed() => {}
            both = futures::future::try_join(received, taken) => {
                let _ = both.and_then(|(received, ())| received).map_err(|why| groups.send(Err(why)));
            }
        }
    });
    let groups = stream::poll_fn(move |context| {
        let _held = &place;
        waiting.poll_recv(context)
    });
    groups.and_then(move |group| answer(payments.clone(), group)).try_flatten()
}

/// Reads requests, until the application closes its side.
async fn receive(body: Body, requests: mpsc::Sender<Request>) -> Result<(), Refusal> {
    // It is `unpaid` that bounds the messages, since that makes the stream wait and refuses nothing.
    let mut messages = Messages::new(body, Budget::new(usize::MAX), "applications".into());
    let unpaid = Budget::new(GATHERED_BYTES);
    loop {
        drop(unpaid.charge(0).await);
        let Some(message) = messages.next(REQUEST_BYTES).await? else { return Ok(()) };
        let charge = unpaid.overdraw(message.len());
        let _ = requests.send((message, charge)).await;
    }
}

/// Accepts all requests that wait, again and again.
async fn take(
    payments: &Payments,
    sequence: Option<&Sequence>,
    mut waiting: mpsc::Receiver<Request>,
    groups: &mpsc::UnboundedSender<Result<Group, Refusal>>,
) -> Result<(), Refusal> {
    let room = Arc::new(Semaphore::new(UNANSWERED as usize));
    let mut drafter = Drafter { payments, is_in_order: sequence.is_some(), has_refused: false };
    while let Some(first) = waiting.recv().await {
        let (mut next, mut requests, mut count, mut charges) = (Some(first), vec![], 0, vec![]);
        let mut bad_request = None;
        while let Some((request, charge)) = next {
            let request = match drafter.draft_all(request) {
                Ok(request) => request,
                Err(why) => {
                    bad_request = Some(why);
                    break;
                }
            };
            count += request.places();
            requests.push(request);
            charges.push(charge);
            let has_room = requests.len() < GATHERED && count < REQUEST_PAYMENTS;
            next = if has_room { waiting.try_recv().ok() } else { None };
        }
        if !requests.is_empty() {
            let room = room.clone().acquire_many_owned(count as u32).await.expect("it stays open");
            let drafts = requests.iter_mut().flat_map(|request| request.drafts.drain(..));
            let accepted = payments.accept(drafts.collect(), Wait::ForRoom, sequence).await?;
            let requests = requests.into_iter().map(|request| request.refusals).collect();
            let _ = groups.send(Ok(Group { requests, accepted, room }));
        }
        bad_request.map_or(Ok(()), Err)?;
    }
    Ok(())
}

/// Checks the payments of one stream.
struct Drafter<'a> {
    payments: &'a Payments,
    is_in_order: bool,
    has_refused: bool,
}

impl Drafter<'_> {
    fn draft_all(&mut self, request: Bytes) -> Result<Drafted, Refusal> {
        let decoded = request::payments(request)?;
        let (mut drafts, mut refusals) = (Vec::new(), Vec::with_capacity(decoded.len()));
        for payment in decoded {
            let draft = payment.and_then(|it| self.draft(&it));
            self.has_refused |= draft.is_err();
            refusals.push(draft.map(|draft| drafts.push(draft)).err().map(Box::new));
        }
        Ok(Drafted { drafts, refusals })
    }

    fn draft(&self, payment: &api::Payment) -> Result<tidelog_chain::Request, Refusal> {
        let draft = self.payments.draft(&payment.key, &payment.topics, &payment.data)?;
        if self.is_in_order && self.has_refused {
            return Err(Refusal::Skipped);
        }
        Ok(draft.conditional(self.is_in_order))
    }
}

/// The responses of a group, each of which is made only when it can be sent.
async fn answer(
    payments: Payments,
    Group { requests, accepted, room }: Group,
) -> Result<impl Stream<Item = Result<api::SubmitResponse, Refusal>>, Refusal> {
    let mut replies = payments.outcomes(accepted).await?.into_iter();
    Ok(stream::iter(requests).map(move |request| {
        let _held = &room;
        let reply = |refusal: Option<_>| refusal.map(Err).or_else(|| replies.next());
        Ok(response(request.into_iter().filter_map(reply)))
    }))
}

fn response(replies: impl Iterator<Item = Reply>) -> api::SubmitResponse {
    let mut detail_bytes = 0;
    let outcome = |reply: Reply| {
        let mut outcome = reply.map_or_else(|refusal| refused(&refusal), api::Outcome::from);
        detail_bytes += outcome.detail.len();
        if detail_bytes > DETAIL_BYTES {
            outcome.detail = String::new();
        }
        outcome
    };
    api::SubmitResponse { outcomes: replies.map(outcome).collect() }
}

fn refused(refusal: &Refusal) -> api::Outcome {
    let state = match refusal {
        Refusal::Invalid(_) | Refusal::TooLarge => State::Invalid,
        Refusal::Conflict => State::Conflict,
        _ => State::Unavailable,
    };
    without_position(state, refusal.to_string())
}

pub fn without_position(state: State, detail: String) -> api::Outcome {
    api::Outcome { state: state.into(), detail, ..api::Outcome::default() }
}

impl From<Outcome> for api::Outcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Cancelled => {
                without_position(State::Cancelled, Refusal::Cancelled.to_string())
            }
            Outcome::Saved(position, _) => {
                let (slot, index) = (position.slot.0, position.index);
                Self { state: State::Saved.into(), slot, index, detail: String::new() }
            }
        }
    }
}
