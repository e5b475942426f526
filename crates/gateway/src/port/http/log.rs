//! What a payee uses: the log, and the receipt of anything in it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, State};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tidelog_client::Select;
use tidelog_core::{Position, Receipt, Slot};
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use super::query::{Parameters, ReceiptKind};
use crate::Refusal;
use crate::port::caller::Caller;
use crate::port::shared::Shared;
use crate::reads::{self, Page};
use crate::refusal::Failure;

/// After this, a read that has found little so far is answered with that.
const SEARCH_TIME: Duration = Duration::from_secs(10);
const DEFAULT_LIMIT: u64 = 1000;

/// A payment that counts, or a plain transaction.
#[derive(Serialize, ToSchema)]
struct Entry {
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// The payer's key, if it is a payment and that is text. Two payers can use the same.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    key: Option<String>,
    /// As the application sent it, in base64.
    data: String,
    /// Those of a payment's topics that are text.
    topics: Vec<String>,
}

/// The entries of consecutive slots.
#[derive(Serialize, ToSchema)]
pub struct Entries {
    /// In the order of the log. There may be none.
    entries: Vec<Entry>,
    /// The slot after them: the `from` of the next request.
    next: u64,
    /// How long the serving validator says that its prefix is. The log may be longer.
    retrieved: u64,
    /// Whether that prefix holds all that was saved before the request.
    current: bool,
}

/// Reads a page of the verified log, with each payment once.
#[utoipa::path(
    get,
    path = "/v1/log",
    tag = "log",
    params(
        ("from" = Option<u64>, Query, nullable = false, description = "The first slot. The default is 0."),
        ("limit" = Option<u64>, Query, nullable = false, description = "About how many entries. The default is 1,000."),
        ("topic" = Option<String>, Query, nullable = false, description = "Only the payments with this topic."),
        ("current" = Option<bool>, Query, nullable = false, description = "Cover all that was saved before the request, or else fail."),
    ),
    responses((status = 200, description = "Whole batches.", body = Entries), Failure)
)]
pub async fn read_log(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<Json<Entries>, Refusal> {
    let query = Parameters::new(query, &["from", "limit", "topic", "current"])?;
    let limit = query.one("limit")?.unwrap_or(DEFAULT_LIMIT).max(1);
    let (from, topic) = (query.one("from")?.unwrap_or(0), query.one::<String>("topic")?);
    let current = query.one("current")?.unwrap_or(false);
    caller.may_read(from, topic.as_deref()).await?;
    let select =
        Select { from: Slot(from), topic: topic.map(Into::into), current, ..Select::default() };
    let _permit = shared.reads.permit()?;
    // It is kept also if the read fails or the application hangs up, or no retry would get further.
    let mut cursor = scopeguard::guard(shared.reads.resume(select)?, |it| shared.reads.keep(it));
    let (mut has_read, end) = (false, Instant::now() + SEARCH_TIME);
    while !cursor.overflows(limit) {
        let more = if has_read && cursor.has_advanced() {
            timeout_at(end, cursor.advance()).await.unwrap_or(Ok(false))?
        } else {
            cursor.advance().await?
        };
        has_read = true;
        if !more {
            break;
        }
    }
    caller.room_for_answer().await;
    let Page { entries, next, retrieved, current } = cursor.page(limit);
    shared.payments.metrics.entries_read.inc_by(entries.len() as u64);
    let entries = entries.iter().map(|entry| Entry {
        slot: entry.position.slot.0,
        index: entry.position.index,
        key: reads::key(entry),
        data: STANDARD.encode(entry.data()),
        topics: reads::topics(entry),
    });
    Ok(Json(Entries { entries: entries.collect(), next: next.0, retrieved: retrieved.0, current }))
}

/// The verified receipt of any position, such as that of a payment which was read.
#[utoipa::path(
    get,
    path = "/v1/receipts/{slot}/{index}",
    tag = "log",
    params(("slot" = u64, Path), ("index" = u32, Path), ("receipt" = Option<ReceiptKind>, Query, nullable = false)),
    responses((status = 200, description = "What `tidelog verify` reads.", body = Object), Failure)
)]
pub async fn get_receipt(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    position: Result<Path<(Slot, u32)>, PathRejection>,
) -> Result<Json<Receipt>, Refusal> {
    let Path((slot, index)) = position.map_err(|error| Refusal::Invalid(error.body_text()))?;
    let compact = Parameters::new(query, &["receipt"])?.wants_compact()?;
    Ok(Json(shared.receipt(&caller, Position { slot, index }, compact).await?))
}
