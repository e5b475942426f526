//! Takes the payments of one gRPC stream into the outbox, and answers its requests in their order.
//!
//! All requests that have arrived are accepted together, as one *group*, so that they share a sync of
//! the disk. While the outbox is busy, or too much is unanswered, the stream is not read.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tidelog_listener::{Budget, Charge, Messages};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Refusal;
use crate::api::{self, State};
use crate::outbox::{Draft, Outcome};
use crate::payments::{Accepted, Payments};
use crate::request::{self, REQUEST_BYTES, REQUEST_PAYMENTS};

/// The payments of one stream that can wait for their answers.
const UNANSWERED: u32 = 250_000;
/// A group ends with the request that takes it to this many requests or bytes, or to [`REQUEST_PAYMENTS`].
const GATHERED: usize = 1024;
const GATHERED_BYTES: usize = 1 << 20;

/// A request, with the charge that keeps the stream from being read further until it is in the outbox.
type Request = (Bytes, Charge);

/// A request whose payments have been checked.
struct Drafted {
    /// The valid ones.
    drafts: Vec<Draft>,
    /// For each payment, why it is invalid if it is.
    refusals: Vec<Option<Box<Refusal>>>,
}

impl Drafted {
    /// What it counts for among [`UNANSWERED`].
    fn places(&self) -> usize {
        self.refusals.len().max(1)
    }
}

/// Requests whose valid payments are in the outbox.
struct Group {
    /// For each payment of each request, why it is invalid if it is.
    requests: Vec<Vec<Option<Box<Refusal>>>>,
    accepted: Accepted,
    room: OwnedSemaphorePermit,
}

/// The responses to the requests in `body`. The stream keeps its `place` among the open ones until the last.
pub fn respond_to(
    body: Body,
    payments: Payments,
    place: OwnedSemaphorePermit,
) -> impl Stream<Item = Result<api::SubmitResponse, Refusal>> {
    // Each group in it holds room for its payments.
    let (groups, mut waiting) = mpsc::unbounded_channel();
    let taker = payments.clone();
    tokio::spawn(async move {
        let (sender, requests) = mpsc::channel(GATHERED);
        // What has arrived before a bad request is still paid.
        let received = async { Ok(receive(body, sender).await) };
        tokio::select! {
            () = groups.closed() => {}
            both = futures::future::try_join(received, take(&taker, requests, &groups)) => {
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

/// Puts all requests that wait in the outbox, again and again.
async fn take(
    payments: &Payments,
    mut waiting: mpsc::Receiver<Request>,
    groups: &mpsc::UnboundedSender<Result<Group, Refusal>>,
) -> Result<(), Refusal> {
    let room = Arc::new(Semaphore::new(UNANSWERED as usize));
    while let Some(first) = waiting.recv().await {
        let (mut next, mut requests, mut count, mut charges) = (Some(first), vec![], 0, vec![]);
        let mut bad_request = None;
        while let Some((request, charge)) = next {
            let request = match draft_all(payments, request).await {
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
            accept(payments, requests, room, groups).await?;
        }
        bad_request.map_or(Ok(()), Err)?;
    }
    Ok(())
}

/// Puts `requests` in the outbox, up to the first that is refused.
async fn accept(
    payments: &Payments,
    requests: Vec<Drafted>,
    mut room: OwnedSemaphorePermit,
    groups: &mpsc::UnboundedSender<Result<Group, Refusal>>,
) -> Result<(), Refusal> {
    let drafts = requests.iter().flat_map(|request| request.drafts.iter().cloned());
    match payments.accept(drafts.collect(), true).await {
        Ok(accepted) => {
            let requests = requests.into_iter().map(|request| request.refusals).collect();
            let _ = groups.send(Ok(Group { requests, accepted, room }));
        }
        Err(why) if requests.len() == 1 => return Err(why),
        // A new key in a full outbox, say, must not fail the requests that merely came just before.
        Err(_) => {
            for request in requests {
                let room = room.split(request.places()).expect("it has the places of all");
                let accepted = payments.accept(request.drafts, true).await?;
                let _ = groups.send(Ok(Group { requests: vec![request.refusals], accepted, room }));
            }
        }
    }
    Ok(())
}

async fn draft_all(payments: &Payments, request: Bytes) -> Result<Drafted, Refusal> {
    let decoded = request::payments(request)?;
    let (mut drafts, mut refusals) = (Vec::new(), Vec::with_capacity(decoded.len()));
    for payment in decoded {
        let draft = match payment {
            Ok(api::Payment { key, data, topics }) => payments.draft(&key, &topics, &data).await,
            Err(refusal) => Err(refusal),
        };
        refusals.push(match draft.map(|draft| drafts.push(draft)) {
            Ok(()) => None,
            Err(refusal @ (Refusal::Invalid(_) | Refusal::TooLarge)) => Some(Box::new(refusal)),
            Err(refusal) => return Err(refusal),
        });
    }
    Ok(Drafted { drafts, refusals })
}

/// The responses of a group, each of which is made only when it can be sent.
async fn answer(
    payments: Payments,
    Group { requests, accepted, room }: Group,
) -> Result<impl Stream<Item = Result<api::SubmitResponse, Refusal>>, Refusal> {
    let mut outcomes = payments.outcomes(accepted).await?.into_iter();
    let mut outcome = move |invalid: Option<Box<Refusal>>| match invalid {
        Some(refusal) => without_position(State::Invalid, refusal.to_string()),
        None => outcomes.next().flatten().map_or_else(
            || without_position(State::Conflict, Refusal::Conflict.to_string()),
            api::Outcome::from,
        ),
    };
    Ok(stream::iter(requests).map(move |request| {
        let _held = &room;
        Ok(api::SubmitResponse { outcomes: request.into_iter().map(&mut outcome).collect() })
    }))
}

pub fn without_position(state: State, detail: String) -> api::Outcome {
    api::Outcome { state: state.into(), detail, ..api::Outcome::default() }
}

impl From<Outcome> for api::Outcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Expired => without_position(State::Expired, Refusal::Expired.to_string()),
            Outcome::Saved(position) => {
                let (slot, index) = (position.slot.0, position.index);
                Self { state: State::Saved.into(), slot, index, detail: String::new() }
            }
        }
    }
}
