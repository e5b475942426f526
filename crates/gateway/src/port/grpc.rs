//! The service of `proto/tidelog/gateway/v1/gateway.proto`, with standard health and reflection.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tidelog_client::Select;
use tidelog_core::Slot;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::service::Routes;
use tonic::{Request, Response, Result, Streaming};
use tonic_health::pb::health_server::HealthServer;

use super::health::Health;
use super::shared::Shared;
use crate::Refusal;
use crate::api::gateway_server::{Gateway, GatewayServer};
use crate::api::{self, DESCRIPTORS, State};
use crate::outbox::{Draft, Outcome};
use crate::payments::{Accepted, Payments, Status};
use crate::reads::{self, Cursor, Page};

/// The payments of one stream that can wait for their answers, and so the most in one request.
const UNANSWERED: u32 = 250_000;
/// The most requests of a stream that go to the outbox together.
const GATHERED: usize = 1024;
const GATHERED_BYTES: usize = 1 << 20;

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    let schemas = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(DESCRIPTORS)
    };
    Routes::new(HealthServer::new(Health(shared.clone())))
        .add_service(GatewayServer::new(Service(shared)))
        .add_service(schemas().build_v1().expect("the schemas were compiled"))
        .add_service(schemas().build_v1alpha().expect("the schemas were compiled"))
        .into_axum_router()
}

struct Service(Arc<Shared>);

/// Requests whose valid payments are in the outbox.
struct Group {
    /// For each payment of each request, why it is invalid if it is.
    requests: Vec<Vec<Option<Box<Refusal>>>>,
    accepted: Accepted,
    _room: OwnedSemaphorePermit,
}

#[tonic::async_trait]
impl Gateway for Service {
    type SubmitStream = BoxStream<'static, Result<api::SubmitResponse>>;
    type ReadStream = BoxStream<'static, Result<api::Page>>;

    async fn submit(
        &self,
        requests: Request<Streaming<api::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        let permit = self.0.streams.clone().try_acquire_owned().map_err(|_| Refusal::Busy)?;
        // Each group in it holds room for its payments.
        let (groups, mut waiting) = mpsc::unbounded_channel();
        let payments = self.0.payments.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = groups.closed() => {}
                ending = take(&payments, requests.into_inner(), &groups) => {
                    let _ = ending.map_err(|status| groups.send(Err(status)));
                }
            }
            drop(permit);
        });
        let payments = self.0.payments.clone();
        let groups = stream::poll_fn(move |context| waiting.poll_recv(context));
        let responses = groups.and_then(move |group| answer(payments.clone(), group));
        let responses = responses.map_ok(|responses| stream::iter(responses).map(Ok));
        Ok(Response::new(responses.try_flatten().boxed()))
    }

    async fn get_transaction(
        &self,
        request: Request<api::TransactionRequest>,
    ) -> Result<Response<api::Transaction>> {
        let (outcome, receipt) = match self.0.payments.status(request.into_inner().key).await? {
            Status::Pending => (without_position(State::Pending, String::new()), String::new()),
            Status::Expired => (Outcome::Expired.into(), String::new()),
            Status::Saved(receipt) => {
                let json = serde_json::to_string(&receipt).expect("a receipt can be JSON");
                (Outcome::Saved(receipt.position()).into(), json)
            }
        };
        Ok(Response::new(api::Transaction { outcome: Some(outcome), receipt }))
    }

    async fn read(&self, request: Request<api::ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let api::ReadRequest { from, limit, topic, follow, current } = request.into_inner();
        let topic = (!topic.is_empty()).then(|| topic.into());
        let select = Select { from: Slot(from), topic, follow, current, verify: true };
        // An application that stops reading then holds up no connection but this read's own.
        let cursor = Cursor::new(&self.0.reads.client.separate(), select)?;
        let read = Read {
            cursor,
            remaining: if limit == 0 { u64::MAX } else { limit },
            shared: self.0.clone(),
            _permit: self.0.reads.permit()?,
        };
        Ok(Response::new(stream::try_unfold(read, Read::next).boxed()))
    }
}

/// Puts the payments of `requests` in the outbox, until the application closes its side.
async fn take(
    payments: &Payments,
    mut stream: Streaming<api::SubmitRequest>,
    groups: &mpsc::UnboundedSender<Result<Group>>,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(UNANSWERED as usize));
    while let Some(first) = stream.message().await? {
        // All that has arrived shares one sync, however small the application's requests are.
        let (mut next, mut requests, mut drafts, mut bytes) = (Some(first), vec![], vec![], 0);
        while let Some(request) = next {
            bytes += prost::Message::encoded_len(&request);
            requests.push(draft_all(payments, request, &mut drafts).await?);
            let has_room = requests.len() < GATHERED && bytes < GATHERED_BYTES;
            next = if has_room {
                stream.message().now_or_never().transpose()?.flatten()
            } else {
                None
            };
        }
        let count: usize = requests.iter().map(|request| request.len().max(1)).sum();
        let room = room.clone().acquire_many_owned((count as u32).min(UNANSWERED)).await;
        let accepted = payments.accept(drafts, true).await?;
        let _ = groups.send(Ok(Group { requests, accepted, _room: room.expect("it stays open") }));
    }
    Ok(())
}

/// Adds the valid payments of `request` to `drafts`, and says of each why it is invalid if it is.
async fn draft_all(
    payments: &Payments,
    request: api::SubmitRequest,
    drafts: &mut Vec<Draft>,
) -> Result<Vec<Option<Box<Refusal>>>, Refusal> {
    let mut refusals = Vec::with_capacity(request.payments.len());
    for api::Payment { key, data, topics } in request.payments {
        let draft = payments.draft(&key, &topics, &data).await;
        refusals.push(match draft.map(|draft| drafts.push(draft)) {
            Ok(()) => None,
            Err(refusal @ (Refusal::Invalid(_) | Refusal::TooLarge)) => Some(Box::new(refusal)),
            Err(refusal) => return Err(refusal),
        });
    }
    Ok(refusals)
}

async fn answer(payments: Payments, group: Group) -> Result<Vec<api::SubmitResponse>> {
    let mut outcomes = payments.outcomes(group.accepted).await?.into_iter();
    let mut outcome = |invalid: Option<Box<Refusal>>| match invalid {
        Some(refusal) => without_position(State::Invalid, refusal.to_string()),
        None => outcomes.next().flatten().map_or_else(
            || without_position(State::Conflict, Refusal::Conflict.to_string()),
            api::Outcome::from,
        ),
    };
    let response = |request: Vec<_>| api::SubmitResponse {
        outcomes: request.into_iter().map(&mut outcome).collect(),
    };
    Ok(group.requests.into_iter().map(response).collect())
}

fn without_position(state: State, detail: String) -> api::Outcome {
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

struct Read {
    cursor: Cursor,
    remaining: u64,
    shared: Arc<Shared>,
    _permit: OwnedSemaphorePermit,
}

impl Read {
    async fn next(mut self) -> Result<Option<(api::Page, Self)>> {
        if self.remaining == 0 || !(self.cursor.has_advanced() || self.cursor.advance().await?) {
            return Ok(None);
        }
        let Page { entries, next, retrieved, current } = self.cursor.page(self.remaining);
        self.remaining = self.remaining.saturating_sub(entries.len() as u64);
        self.shared.payments.metrics.entries_read.inc_by(entries.len() as u64);
        let entries = entries.iter().map(|entry| api::Entry {
            slot: entry.position.slot.0,
            index: entry.position.index,
            data: entry.data(),
            topics: reads::topics(entry),
        });
        let page =
            api::Page { entries: entries.collect(), next: next.0, retrieved: retrieved.0, current };
        Ok(Some((page, self)))
    }
}
