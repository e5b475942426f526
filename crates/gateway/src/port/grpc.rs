//! The service of `proto/tidelog/gateway/v1/gateway.proto`, with standard health and reflection.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::future::ready;
use futures::stream;
use prost::Message;
use tidelog_client::Select;
use tidelog_core::{Position, Receipt, Slot};
use tidelog_listener::grpc::{SMALL_REQUEST_BYTES, only_message, respond};
use tokio::sync::OwnedSemaphorePermit;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use super::applications::Right;
use super::caller::Caller;
use super::health::Health;
use super::intake::Intake;
use super::shared::Shared;
use crate::Refusal;
use crate::api::gateway_server::SERVICE_NAME;
use crate::api::{self, DESCRIPTORS};
use crate::outbox::Outcome;
use crate::payments::Status;
use crate::reads::{self, Cursor, Page};

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    let schemas = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(DESCRIPTORS)
    };
    let (method, built) = (|name| format!("/{SERVICE_NAME}/{name}"), "the schemas were compiled");
    let methods = axum::Router::new()
        .route(&method("Pay"), post(pay))
        .route(&method("Submit"), post(submit))
        .route(&method("GetTransaction"), post(get_transaction))
        .route(&method("Read"), post(read))
        .route(&method("GetReceipt"), post(get_receipt))
        .route(&method("{*other}"), post(async || Failed(Refusal::Method)))
        .with_state(shared.clone());
    let limit = SMALL_REQUEST_BYTES;
    Routes::from(methods)
        .add_service(HealthServer::new(Health(shared)).max_decoding_message_size(limit))
        .add_service(schemas().build_v1().expect(built).max_decoding_message_size(limit))
        .add_service(schemas().build_v1alpha().expect(built).max_decoding_message_size(limit))
        .into_axum_router()
}

async fn pay(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failed> {
    caller.require(Right::Pay).await?;
    let (body, payments) = (caller.permit.messages(body), shared.payments.clone());
    Ok(respond(Intake { payments, caller }.answer_at_once(body)))
}

async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failed> {
    caller.require(Right::Pay).await?;
    let (body, payments) = (caller.permit.messages(body), shared.payments.clone());
    Ok(respond(Intake { payments, caller }.answer_in_order(body)))
}

async fn get_transaction(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failed> {
    let api::TransactionRequest { key, compact } =
        only_message(caller.permit.messages(body)).await?;
    let (outcome, receipt) = match shared.ask(&caller, key.parse()?, compact).await? {
        Status::Pending => (
            api::Outcome { state: api::State::Pending.into(), ..Default::default() },
            String::new(),
        ),
        Status::Expired => (Outcome::Expired.into(), String::new()),
        Status::Saved(receipt) => (Outcome::Saved(receipt.position()).into(), in_json(&receipt)),
    };
    Ok(respond_with(api::Transaction { outcome: Some(outcome), receipt }))
}

async fn get_receipt(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failed> {
    let api::ReceiptRequest { slot, index, compact } =
        only_message(caller.permit.messages(body)).await?;
    let receipt = shared.receipt(&caller, Position { slot: Slot(slot), index }, compact).await?;
    Ok(respond_with(api::Receipt { json: in_json(&receipt) }))
}

fn in_json(receipt: &Receipt) -> String {
    serde_json::to_string(receipt).expect("a receipt can be JSON")
}

async fn read(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failed> {
    let api::ReadRequest { from, limit, topic, follow, current } =
        only_message(caller.permit.messages(body)).await?;
    let topic = Some(topic).filter(|topic| !topic.is_empty());
    caller.may_read(from, topic.as_deref()).await?;
    let select =
        Select { from: Slot(from), topic: topic.map(Into::into), follow, current, verify: true };
    let read = Read {
        // An application that stops reading then holds up no connection but this read's own.
        cursor: Cursor::new(&shared.reads.client.separate(), select)?,
        remaining: if limit == 0 { u64::MAX } else { limit },
        _permit: shared.reads.permit()?,
        shared,
        caller,
    };
    Ok(respond(stream::try_unfold(read, Read::next)))
}

struct Read {
    cursor: Cursor,
    remaining: u64,
    shared: Arc<Shared>,
    caller: Caller,
    _permit: OwnedSemaphorePermit,
}

impl Read {
    async fn next(mut self) -> Result<Option<(api::Page, Self)>, Refusal> {
        if self.remaining == 0 || !(self.cursor.has_advanced() || self.cursor.advance().await?) {
            return Ok(None);
        }
        self.caller.room_for_answer().await;
        let Page { entries, next, retrieved, current } = self.cursor.page(self.remaining);
        self.remaining = self.remaining.saturating_sub(entries.len() as u64);
        self.shared.payments.metrics.entries_read.inc_by(entries.len() as u64);
        let entries = entries.iter().map(|entry| api::Entry {
            slot: entry.position.slot.0,
            index: entry.position.index,
            data: entry.data(),
            topics: reads::topics(entry),
            key: reads::key(entry).unwrap_or_default(),
        });
        let page =
            api::Page { entries: entries.collect(), next: next.0, retrieved: retrieved.0, current };
        Ok(Some((page, self)))
    }
}

fn respond_with(message: impl Message + 'static) -> Response {
    respond(stream::once(ready(Ok::<_, Refusal>(message))))
}

/// A refusal before the first message.
struct Failed(Refusal);

impl<T: Into<Refusal>> From<T> for Failed {
    fn from(why: T) -> Self {
        Self(why.into())
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        tonic::Status::from(self.0).into_http::<Body>()
    }
}
