//! Takes the payments of one gRPC stream into the outbox, and gives their outcomes as they come.
//!
//! ```text
//! receive ──requests──▶ accept ──groups──▶ answers, in any order or in that of the requests
//! ```
//!
//! All requests that have arrived are accepted together, as one *group*, so that they share a sync of
//! the disk. From then on each payment goes its own way, and no outcome waits for another.
//!
//! Memory is charged to the application before it is taken. A request counts by its bytes until it is in
//! the outbox, and each of its payments has a *place* until its answer is sent. With no room for either,
//! the stream is not read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use futures::{FutureExt, future};
use tidelog_listener::{Budget, Charge, Messages};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::caller::Caller;
use super::request::{self, REQUEST_BYTES};
use crate::Refusal;
use crate::api::{self, State};
use crate::outbox::Outcome;
use crate::payments::{Accepted, Payments};

/// The most requests of a stream that go to the outbox together, and their bytes.
const GATHERED: usize = 1024;
const GATHERED_BYTES: usize = 1 << 20;
/// The least time between two groups of a stream. Each costs a sync and a message, however small it is.
const GROUP_EVERY: Duration = Duration::from_millis(20);
/// The most answers in one response of `Pay`.
const ANSWERS: usize = 1024;

type Places = OwnedSemaphorePermit;

/// A request that waits for the group before it.
struct Request {
    bytes: Bytes,
    /// One for each of its payments, and one for itself.
    places: Places,
    _gathered: Charge,
}

/// Requests whose valid payments are in the outbox.
struct Group {
    /// The number that its first payment has in the stream.
    first: u64,
    /// How many payments each request has.
    lengths: Vec<usize>,
    /// The numbers of the payments in `accepted`.
    valid: Vec<u64>,
    invalid: Vec<(u64, Refusal)>,
    accepted: Accepted,
    places: Places,
}

/// One stream of payments.
#[derive(Clone)]
pub struct Intake {
    pub payments: Payments,
    pub caller: Caller,
}

impl Intake {
    /// The responses of `Pay`: each answer as soon as it is known.
    pub fn answer_at_once(
        self,
        body: Messages,
    ) -> impl Stream<Item = Result<api::PayResponse, Refusal>> {
        let (groups, failure) = self.clone().start(body);
        let Self { payments, caller } = self;
        let answers =
            groups.flat_map_unordered(None, move |group| group.answers(&payments).boxed());
        let responses =
            answers.try_ready_chunks(ANSWERS).map_err(|error| error.1).map_ok(|chunk| {
                let (answers, places): (_, Vec<_>) = chunk.into_iter().unzip();
                (api::PayResponse { answers }, places)
            });
        as_room_allows(caller, responses).chain(failure.map(Err))
    }

    /// The responses of `Submit`: one for each request, in their order.
    pub fn answer_in_order(
        self,
        body: Messages,
    ) -> impl Stream<Item = Result<api::SubmitResponse, Refusal>> {
        let (groups, failure) = self.clone().start(body);
        let Self { payments, caller } = self;
        let responses = groups.then(move |group| group.responses(payments.clone()));
        let responses = responses.map_ok(|it| stream::iter(it).map(Ok)).try_flatten();
        as_room_allows(caller, responses).chain(failure.map(Err))
    }

    /// Takes the requests in a task of its own. It returns their groups, and the error that ended them, if
    /// one did. That is told last, so that an application learns all that it can before it sends again.
    fn start(self, body: Messages) -> (impl Stream<Item = Group>, impl Stream<Item = Refusal>) {
        // The places bound this.
        let (groups, mut waiting) = mpsc::unbounded_channel();
        let (fail, failure) = oneshot::channel();
        tokio::spawn(async move {
            let (sender, requests) = mpsc::channel(GATHERED);
            // What has arrived before a bad request is still paid.
            let receive = self.receive(body, sender).map(Ok);
            let ending = tokio::select! {
                () = groups.closed() => Ok(()),
                both = future::try_join(receive, self.accept(requests, &groups)) => {
                    both.and_then(|(received, ())| received)
                }
            };
            let _ = ending.map_err(|why| fail.send(why));
        });
        let failure = failure.into_stream().filter_map(|sent| future::ready(sent.ok()));
        (stream::poll_fn(move |context| waiting.poll_recv(context)), failure)
    }

    /// Reads requests, until the application closes its side.
    async fn receive(
        &self,
        mut body: Messages,
        requests: mpsc::Sender<Request>,
    ) -> Result<(), Refusal> {
        let (unanswered, gathered) =
            (&self.caller.permit.role().unanswered, Budget::new(GATHERED_BYTES));
        while let Some(bytes) = body.next_when_room(REQUEST_BYTES).await? {
            let _gathered = gathered.charge(bytes.len()).await;
            let places =
                Arc::clone(unanswered).acquire_many_owned(request::count(&bytes)? as u32 + 1);
            let places = places.await.expect("it stays open");
            let _ = requests.send(Request { bytes, places, _gathered }).await;
        }
        Ok(())
    }

    /// Puts all requests that wait in the outbox, again and again.
    async fn accept(
        &self,
        mut requests: mpsc::Receiver<Request>,
        groups: &mpsc::UnboundedSender<Group>,
    ) -> Result<(), Refusal> {
        let (Self { payments, caller }, mut number, mut gathered) = (self, 0, Vec::new());
        while requests.recv_many(&mut gathered, GATHERED).await > 0 {
            let next_group = Instant::now() + GROUP_EVERY;
            let (first, mut places) =
                (number, gathered[0].places.split(0).expect("it has none or more"));
            let (mut lengths, mut valid, mut invalid) = (vec![], vec![], vec![]);
            let (mut offered, mut foreign, mut charged) = ((vec![], vec![]), vec![], vec![]);
            for request in std::mem::take(&mut gathered) {
                lengths.push(request.places.num_permits() - 1);
                places.merge(request.places);
                for draft in request::drafts(payments, request.bytes.clone())? {
                    match draft {
                        Ok((key, draft)) if caller.owns(&key) => {
                            valid.push(number);
                            offered.extend([(key, draft)]);
                        }
                        Ok((key, _)) => {
                            invalid.push((number, caller.foreign_key()));
                            foreign.push(key);
                        }
                        Err(why) => invalid.push((number, why)),
                    }
                    number += 1;
                }
                charged.push(request.bytes);
            }
            if !foreign.is_empty() {
                caller.refuse(caller.foreign_key(), &foreign).await;
            }
            let accepted = caller.pay(payments, offered, true).await?;
            let _ = groups.send(Group { first, lengths, valid, invalid, accepted, places });
            sleep_until(next_group).await;
        }
        Ok(())
    }
}

/// Hands on each response once there is room for its bytes, and only then frees its places.
fn as_room_allows<T, P>(
    caller: Caller,
    responses: impl Stream<Item = Result<(T, P), Refusal>>,
) -> impl Stream<Item = Result<T, Refusal>> {
    responses.and_then(move |(response, places)| {
        let caller = caller.clone();
        async move {
            caller.room_for_answer().await;
            drop(places);
            Ok(response)
        }
    })
}

impl Group {
    /// An answer for each payment, with its place, in the order in which they become known.
    fn answers(
        self,
        payments: &Payments,
    ) -> impl Stream<Item = Result<(api::Answer, Places), Refusal>> + use<> {
        let Self { valid, invalid, accepted, mut places, .. } = self;
        outcomes(payments, accepted, valid, invalid).map_ok(move |(number, outcome)| {
            let place = places.split(1).expect("each payment has a place");
            (api::Answer { number, outcome: Some(outcome) }, place)
        })
    }

    /// A response for each request, with its places, once all payments have their outcomes.
    async fn responses(
        self,
        payments: Payments,
    ) -> Result<Vec<(api::SubmitResponse, Places)>, Refusal> {
        let Self { first, lengths, valid, invalid, accepted, mut places } = self;
        let mut in_order = vec![api::Outcome::default(); lengths.iter().sum()];
        let mut known = outcomes(&payments, accepted, valid, invalid).boxed();
        while let Some((number, outcome)) = known.try_next().await? {
            in_order[(number - first) as usize] = outcome;
        }
        let mut in_order = in_order.into_iter();
        let response = |length| {
            let outcomes = in_order.by_ref().take(length).collect();
            (api::SubmitResponse { outcomes }, places.split(length + 1).expect("it came with them"))
        };
        Ok(lengths.into_iter().map(response).collect())
    }
}

/// The outcomes of a group's payments, by their numbers.
fn outcomes(
    payments: &Payments,
    accepted: Accepted,
    valid: Vec<u64>,
    invalid: Vec<(u64, Refusal)>,
) -> impl Stream<Item = Result<(u64, api::Outcome), Refusal>> + use<> {
    let invalid = invalid.into_iter().map(|(number, why)| Ok((number, not_saved(&why))));
    stream::iter(invalid).chain(payments.outcomes(accepted).map_ok(move |(offset, outcome)| {
        (valid[offset], outcome.map_or_else(|| not_saved(&Refusal::Conflict), Into::into))
    }))
}

fn not_saved(why: &Refusal) -> api::Outcome {
    let state = match why {
        Refusal::Expired => State::Expired,
        Refusal::Conflict => State::Conflict,
        _ => State::Invalid,
    };
    api::Outcome { state: state.into(), detail: why.to_string(), ..api::Outcome::default() }
}

impl From<Outcome> for api::Outcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Expired => not_saved(&Refusal::Expired),
            Outcome::Saved(position) => {
                let (slot, index) = (position.slot.0, position.index);
                Self { state: State::Saved.into(), slot, index, detail: String::new() }
            }
        }
    }
}
