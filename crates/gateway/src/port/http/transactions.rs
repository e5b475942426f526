//! Paying, and asking about a payment.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, State};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use futures::TryStreamExt;
use serde::Serialize;
use tidelog_client::Key;
use tidelog_core::Receipt;
use tokio::time::timeout;
use utoipa::ToSchema;

use super::query::{Parameters, ReceiptKind};
use crate::Refusal;
use crate::payments::Status;
use crate::port::caller::Caller;
use crate::port::shared::Shared;
use crate::refusal::Failure;

/// How long a payment's request waits for its outcome.
const TIMEOUT: Duration = Duration::from_secs(15);

/// A payment that counts.
#[derive(Serialize, ToSchema)]
pub struct Saved {
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// Written to a file, this is what `tidelog verify` reads.
    #[schema(value_type = Object)]
    receipt: Box<Receipt>,
}

/// What has become of a payment. It has a position and a receipt once it is saved.
#[derive(Serialize, ToSchema)]
pub struct Transaction {
    state: PaymentState,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    slot: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    index: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>, nullable = false)]
    receipt: Option<Box<Receipt>>,
}

/// `saved` and `expired` are final.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum PaymentState {
    Pending,
    Saved,
    Expired,
}

/// A payment's data: at least one byte, and with its key and topics at most 1,000,000.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only its description is used")]
struct Data(Vec<u8>);

/// Pays, and waits until the payment is saved.
///
/// A retry with the same key is always safe, and gets the same position.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    tag = "payments",
    params(
        ("Idempotency-Key" = String, Header, description = "1 to 255 printable ASCII characters, with no space at either end, and not `.` or `..`."),
        ("topic" = Option<Vec<String>>, Query, nullable = false, description = "By which payees find it: 1 to 64 bytes each."),
        ("receipt" = Option<ReceiptKind>, Query, nullable = false),
    ),
    request_body(content = inline(Data), content_type = "application/octet-stream"),
    responses((status = 200, description = "It is saved.", body = Saved), Failure)
)]
pub async fn pay(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Saved>, Refusal> {
    // The body is read even if the request is wrong, or its sender might not see the answer. It stays
    // charged to the end, and so stands for its copy in the receipt.
    let data = caller.permit.messages(body).transaction().await?;
    let (key, query) = (idempotency_key(headers)?, Parameters::new(query, &["topic", "receipt"])?);
    caller.require_key(&key).await?;
    let (payments, compact) = (&shared.payments, query.wants_compact()?);
    let draft = payments.identity.draft(&key, &query.all("topic"), &data)?;

    let pay = async {
        let accepted = caller.pay(payments, (vec![key.clone()], vec![draft]), false).await?;
        let outcome = payments.outcomes(accepted).try_next().await?;
        outcome.and_then(|(_, outcome)| outcome).ok_or(Refusal::Conflict)?;
        // The first answer too is made from the outbox, so that all later ones are the same.
        match shared.status(&caller, key, compact).await? {
            Status::Saved(receipt) => {
                Ok(Json(Saved { slot: receipt.slot.0, index: receipt.index, receipt }))
            }
            Status::Expired => Err(Refusal::Expired),
            Status::Pending => Err(Refusal::Timeout),
        }
    };
    timeout(TIMEOUT, pay).await.map_err(|_| Refusal::Timeout)?
}

fn idempotency_key(headers: HeaderMap) -> Result<Key, Refusal> {
    let mut values = headers.get_all("idempotency-key").iter();
    let only = values.next().filter(|_| values.next().is_none());
    let missing = || Refusal::Invalid("a payment needs one header `Idempotency-Key`".into());
    Ok(String::from_utf8_lossy(only.ok_or_else(missing)?.as_bytes()).parse()?)
}

/// What has become of the payment with a key.
#[utoipa::path(
    get,
    path = "/v1/transactions/{key}",
    tag = "payments",
    params(("key" = String, Path), ("receipt" = Option<ReceiptKind>, Query, nullable = false)),
    responses((status = 200, description = "The key is known.", body = Transaction), Failure)
)]
pub async fn get_transaction(
    State(shared): State<Arc<Shared>>,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    key: Result<Path<String>, PathRejection>,
) -> Result<Json<Transaction>, Refusal> {
    let Path(key) = key.map_err(|error| Refusal::Invalid(error.body_text()))?;
    let compact = Parameters::new(query, &["receipt"])?.wants_compact()?;
    let (state, receipt) = match shared.ask(&caller, key.parse()?, compact).await? {
        Status::Pending => (PaymentState::Pending, None),
        Status::Saved(receipt) => (PaymentState::Saved, Some(receipt)),
        Status::Expired => (PaymentState::Expired, None),
    };
    let (slot, index) = receipt.as_ref().map(|it| (it.slot.0, it.index)).unzip();
    Ok(Json(Transaction { state, slot, index, receipt }))
}
