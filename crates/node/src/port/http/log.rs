//! `GET /v1/log`, `GET /v1/head` and `GET /v1/receipts`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_LENGTH;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use percent_encoding::percent_decode_str;
use prost::Message;
use serde::{Deserialize, Serialize};
use tidelog_api::{Match, ReadRequest, digests};
use tidelog_core::{Digest, OrderProof, Position, Receipt, Slot, SlotProof, TopicPage};
use utoipa::{IntoParams, ToSchema};

use super::entry::Listing;
use super::failure::Failure;
use crate::port::Right;
use crate::port::permit::Permit;
use crate::port::position_receipt;
use crate::port::read_stream::ReadStream;
use crate::port::rejection::Rejection;
use crate::port::shared::Shared;

const DEFAULT_LIMIT: u64 = 1000;
/// An answer is built in memory, so it ends with the page that takes it past any of these.
const MOST_ENTRIES: u64 = 100_000;
const MOST_BYTES: usize = 8 << 20;
const MOST_SLOTS: u64 = 100_000;
/// A rare topic could fill none of those for minutes.
const LONGEST_SEARCH: Duration = Duration::from_secs(2);
const BEFORE_SIGNING: &str = "the read begins before the first signed payment; add \
    `unsigned=true` to get the unsigned payments there too, which name no payer";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Range {
    /// The first slot. The default is 0.
    #[param(nullable = false)]
    from: Option<u64>,
    /// About how many entries, since batches are not split. The default is 1,000.
    #[param(nullable = false)]
    limit: Option<u64>,
    /// Whether to retrieve all that was saved before this request first, or else answer 503.
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See
    // journal/decisions/reading/read-barriers.md.
    #[param(nullable = false)]
    current: Option<bool>,
    /// Whether to send `proofs` instead of `entries`.
    // Gains a read that needs no trust in this validator. Off because the reader must run the verifier, and f
    // peers must answer: on loopback old slots came at 2.5 to 2.6 Gbps verified, and 5.7 to 6.7 raw. Turn it
    // on unless the validator is your own; the client libraries do. See
    // journal/decisions/reading/reads-by-order-acks.md.
    #[param(nullable = false)]
    proofs: Option<bool>,
    /// Sends only the payments of this topic. With `proofs` they come as `topic_pages`. It may be any bytes,
    /// percent-encoded. The empty topic stands for payments that have none.
    #[param(nullable = false)]
    topic: Option<String>,
    /// Whether `entries` of a topic may come from before the start of signing, where they are every copy of its
    /// unsigned payments. Without this, such a read gets 400.
    // Gains the history of a cluster that an earlier release founded. Off because any member can make such an
    // entry in another's name. Turn it on to read unsigned payments. See
    // journal/decisions/reading/reading-signed-payments.md.
    #[param(nullable = false)]
    unsigned: Option<bool>,
}

/// Whole batches, in order.
#[derive(Serialize, ToSchema)]
pub struct Entries {
    #[serde(flatten)]
    listing: Listing,
    /// The next `from`. It equals `retrieved` at the end of this validator's prefix.
    next: u64,
    /// The length of that prefix in slots. The log may be longer.
    retrieved: u64,
    /// Whether that prefix holds all that was saved before the request.
    current: bool,
    /// If asked for, a proof of each slot from `from` up to `next`, empty and invalid ones too. It
    /// holds the batch, and is verified by rule O7.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>, nullable = false)]
    proofs: Option<Vec<SlotProof>>,
    /// Instead of those in a read by topic. Each begins where the one before it ends, and is verified
    /// by rule E7.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>, nullable = false)]
    topic_pages: Option<Vec<TopicPage>>,
}

/// Reads a part of the log, which cannot be verified unless proofs are asked for.
#[utoipa::path(
    get,
    path = "/v1/log",
    params(Range),
    responses((status = 200, description = "That part.", body = Entries), Failure)
)]
pub async fn read(
    State(shared): State<Arc<Shared>>,
    range: Result<Query<Range>, QueryRejection>,
    request: Parts,
) -> Result<Response, Rejection> {
    let permit = Permit::of(&request.extensions)?.require(Right::Read)?;
    let range = range.map_err(|error| Rejection::Invalid(error.body_text()))?;
    let (from, current) = (range.from.unwrap_or(0), range.current.unwrap_or(false));
    let limit = range.limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MOST_ENTRIES);
    let proofs = range.proofs.unwrap_or(false);
    let unsigned = range.unsigned.unwrap_or(false);
    let topic = range.0.topic.and(request.uri.query().and_then(topic_in));
    let request = ReadRequest { from, limit, current, proofs, topic, ..ReadRequest::default() };
    let (budget, services) = (permit.answers().clone(), shared.services()?);
    let mut read_stream = ReadStream::open(&shared, permit, &request).await?.impatient(shared);

    let mut answer = Entries {
        listing: Listing::default(),
        next: from,
        retrieved: 0,
        current,
        proofs: (proofs && request.topic.is_none()).then(Vec::new),
        topic_pages: (proofs && request.topic.is_some()).then(Vec::new),
    };
    let deadline = Instant::now() + LONGEST_SEARCH;
    let (mut bytes, mut charges) = (0, Vec::new());
    let mut next = read_stream.next().await?;
    while let Some((page, charge)) = next {
        if page.before_cut_over && !unsigned {
            return Err(Rejection::Invalid(BEFORE_SIGNING.into()));
        }
        charges.push(charge);
        let verifier = services.epochs.verifier();
        (answer.next, answer.retrieved) = (page.next, page.retrieved);
        if let Some((pages, page)) = answer.topic_pages.as_mut().zip(page.topic) {
            bytes += page.encoded_len();
            pages.push(page.try_into().map_err(|_| Rejection::away())?);
        }
        for Match { slot, index, transaction, kind, minute, exact } in page.matches {
            bytes += transaction.len();
            answer.listing.add(
                &verifier.rules().payers,
                slot,
                index,
                (kind, tidelog_api::slot_time(minute, exact)?),
                &transaction,
            )?;
        }
        for content in page.slots {
            if let Some((proofs, proof)) = answer.proofs.as_mut().zip(content.proof) {
                bytes += proof.encoded_len();
                proofs.push(proof.try_into().map_err(|_| Rejection::away())?);
            }
            // A liar's batch can have empty indices, which hold no transaction (rule P1).
            let indices = (0..).zip(content.transactions);
            for (index, transaction) in indices.filter(|(_, bytes)| !bytes.is_empty()) {
                bytes += transaction.len();
                let time = tidelog_api::slot_time(content.minute, content.exact)?;
                let (slot, kind) = (content.slot, (content.kind, time));
                answer.listing.add(&verifier.rules().payers, slot, index, kind, &transaction)?;
            }
        }
        let searched = request.topic.is_some() && Instant::now() >= deadline;
        let full = searched || bytes >= MOST_BYTES || answer.next - from >= MOST_SLOTS;
        next = if full { None } else { read_stream.next_if_room().await? };
    }
    read_stream.refuse_false_end()?;
    let (mut head, json) = Json(answer).into_response().into_parts();
    let json = to_bytes(json, usize::MAX).await.map_err(|_| Rejection::away())?;
    head.headers.insert(CONTENT_LENGTH, json.len().into());
    let paced = read_stream.take_bill().pace(json, &budget);
    Ok(Response::from_parts(head, Body::from_stream(paced.map(Ok::<_, Infallible>))))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Challenge {
    /// 32 fresh random bytes in hex. Without them, that the answer is fresh is the validator's word.
    #[param(value_type = Option<String>, nullable = false)]
    challenge: Option<Digest>,
}

/// A barrier: a batch that was made after the request, and is ordered.
#[derive(Serialize, ToSchema)]
pub struct Head {
    /// The proof of its `slot` and its `header`, as in a page receipt.
    #[schema(value_type = Object)]
    order: OrderProof,
    /// The challenge's place in the tree whose root is the header's `nonce`.
    index: u32,
    /// The size of that tree.
    count: u32,
    /// The challenge's path in it.
    #[schema(value_type = Vec<String>)]
    path: Vec<Digest>,
}

/// A slot that was ordered just now, and so comes after all that was saved before.
#[utoipa::path(
    get,
    path = "/v1/head",
    params(Challenge),
    responses((status = 200, description = "That slot, with its proof.", body = Head), Failure)
)]
pub async fn head(
    State(shared): State<Arc<Shared>>,
    query: Result<Query<Challenge>, QueryRejection>,
    request: Parts,
) -> Result<Json<Head>, Rejection> {
    let permit = Permit::of(&request.extensions)?;
    let query = query.map_err(|error| Rejection::Invalid(error.body_text()))?;
    let challenge = query.challenge.unwrap_or(Digest::ZERO);
    let barrier = crate::port::head::head(&*shared.services()?, &permit, &challenge.0).await?;
    let order = barrier.order.and_then(|order| order.try_into().ok());
    let (order, path) = order.zip(digests(&barrier.path).ok()).ok_or_else(Rejection::away)?;
    Ok(Json(Head { order, index: barrier.index, count: barrier.count, path }))
}

/// The receipt of any position.
#[utoipa::path(
    get,
    path = "/v1/receipts/{slot}/{index}",
    params(
        ("slot" = u64, Path, description = "The slot of its batch."),
        ("index" = u32, Path, description = "Its place in that batch."),
    ),
    responses((status = 200, description = "What `tidelog verify` reads.", body = Object), Failure)
)]
pub async fn receipt(
    State(shared): State<Arc<Shared>>,
    position: Result<Path<(Slot, u32)>, PathRejection>,
    request: Parts,
) -> Result<Json<Receipt>, Rejection> {
    let permit = Permit::of(&request.extensions)?.require(Right::Read)?;
    let Path((slot, index)) = position.map_err(|error| Rejection::Invalid(error.body_text()))?;
    Ok(Json(position_receipt::receipt(&shared, &permit, Position { slot, index }).await?))
}

/// The topic of a query, byte for byte. Taken as text, it would become another unless it is UTF-8.
fn topic_in(query: &str) -> Option<Bytes> {
    let decode = |text: &str| Vec::from_iter(percent_decode_str(&text.replace('+', " ")));
    let mut pairs = query.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    pairs.find(|(name, _)| decode(name) == b"topic").map(|(_, value)| decode(value).into())
}
