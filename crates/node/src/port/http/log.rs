//! `GET /v1/log` and `GET /v1/receipts`.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use prost::Message;
use serde::{Deserialize, Serialize};
use tidelog_api::ReadRequest;
use tidelog_core::{Position, Receipt, Slot, SlotProof};
use utoipa::{IntoParams, ToSchema};

use super::failure::Failure;
use crate::port::Right;
use crate::port::listener::Permit;
use crate::port::position_receipt;
use crate::port::read_stream::ReadStream;
use crate::port::rejection::Rejection;
use crate::port::shared::Shared;

const DEFAULT_LIMIT: u64 = 1000;
/// An answer is built in memory, so it ends with the page that takes it past any of these.
const MOST_ENTRIES: u64 = 100_000;
const MOST_BYTES: usize = 8 << 20;
const MOST_SLOTS: u64 = 100_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Range {
    /// The first slot. The default is 0.
    #[param(nullable = false)]
    from: Option<u64>,
    /// About how many entries, since batches are not split. The default is 1,000.
    #[param(nullable = false)]
    limit: Option<u64>,
    /// Whether to retrieve all that was saved before this request first, or else answer 503.
    #[param(nullable = false)]
    current: Option<bool>,
    /// Whether to send `proofs` instead of `entries`.
    #[param(nullable = false)]
    proofs: Option<bool>,
}

/// A transaction in the log.
#[derive(Serialize, ToSchema)]
struct Entry {
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// Its bytes, in base64.
    data: String,
}

/// Whole batches, in order.
#[derive(Serialize, ToSchema)]
pub struct Entries {
    /// Their transactions, unless they are in `proofs`.
    entries: Vec<Entry>,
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
) -> Result<Json<Entries>, Rejection> {
    let permit = Permit::of(&request.extensions)?.require(Right::Read)?;
    let range = range.map_err(|error| Rejection::Invalid(error.body_text()))?;
    let (from, current) = (range.from.unwrap_or(0), range.current.unwrap_or(false));
    let limit = range.limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MOST_ENTRIES);
    let proofs = range.proofs.unwrap_or(false);
    let request = ReadRequest { from, limit, current, proofs, ..ReadRequest::default() };
    let mut read_stream = ReadStream::open(shared.services()?, permit, &request).await?;

    let proofs = proofs.then(Vec::new);
    let mut answer = Entries { entries: Vec::new(), next: from, retrieved: 0, current, proofs };
    let (mut bytes, mut charges) = (0, Vec::new());
    let mut next = read_stream.next().await?;
    while let Some((page, charge)) = next {
        charges.push(charge);
        answer.retrieved = page.retrieved;
        for content in page.slots {
            answer.next = content.slot + 1;
            if let Some((proofs, proof)) = answer.proofs.as_mut().zip(content.proof) {
                bytes += proof.encoded_len();
                proofs.push(proof.try_into().map_err(|_| Rejection::away())?);
            }
            // A liar's batch can have empty indices, which hold no transaction (rule P1).
            let indices = (0..).zip(content.transactions);
            for (index, transaction) in indices.filter(|(_, bytes)| !bytes.is_empty()) {
                bytes += transaction.len();
                let data = STANDARD.encode(transaction);
                answer.entries.push(Entry { slot: content.slot, index, data });
            }
        }
        let full = bytes >= MOST_BYTES || answer.next - from >= MOST_SLOTS;
        next = if full { None } else { read_stream.next_if_room().await? };
    }
    Ok(Json(answer))
}

/// The receipt of any position.
#[utoipa::path(
    get,
    path = "/v1/receipts/{slot}/{index}",
    params(("slot" = u64, Path), ("index" = u32, Path)),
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
