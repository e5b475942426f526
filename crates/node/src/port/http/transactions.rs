//! `POST /v1/transactions`: a session of one transaction.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_api::ReceiptKind;
use tidelog_core::{Digest, Proof, Receipt, codec};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::failure::Failure;
use crate::port::Right;
use crate::port::permit::Permit;
use crate::port::receipt_room::ReceiptRoom;
use crate::port::receipts::ReadyReceipts;
use crate::port::rejection::Rejection;
use crate::port::shared::{Services, Shared};
use crate::port::submissions::{Mailbox, Notice, Settled};

const RECEIPT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Pages,
    Compact,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wish {
    /// The kind of receipt. The default is `pages`, which waits for no download.
    // `compact` gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off because it
    // waits for f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were saved. Turn it on
    // for receipts that are archived or shown to outsiders, while validators keep up. See
    // journal/decisions/reading/receipts.md and journal/decisions/reading/page-receipts.md.
    #[param(inline, nullable = false)]
    receipt: Option<Kind>,
}

/// A saved transaction.
#[derive(Serialize, ToSchema)]
pub struct Saved {
    /// The SHA-256 of its bytes, in hex.
    #[schema(value_type = String)]
    id: Digest,
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// Written to a file, this is what `tidelog verify` reads.
    #[schema(value_type = Object)]
    receipt: Receipt,
}

/// Submits a transaction, and waits until it is saved.
///
/// The same bytes get the same position from the same validator within its retry cache: its newest
/// 64 MB, 400,000 transactions or 8,192 batches, which can pass in seconds. Later, or at another
/// validator, they can be saved twice. A request with an `Idempotency-Key` is meant for a gateway, and is refused.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    params(Wish),
    request_body(content = String, content_type = "application/octet-stream", description = "The transaction: 1 to 1,000,000 bytes."),
    responses((status = 200, description = "It is saved.", body = Saved), Failure)
)]
pub async fn submit(
    State(shared): State<Arc<Shared>>,
    wish: Result<Query<Wish>, QueryRejection>,
    request: Parts,
    body: Body,
) -> Result<impl IntoResponse, Rejection> {
    let permit = Permit::of(&request.extensions)?.require(Right::Submit)?;
    let kind = match wish.map_err(|error| Rejection::Invalid(error.body_text()))?.receipt {
        Some(Kind::Compact) => ReceiptKind::Compact,
        Some(Kind::Pages) | None => ReceiptKind::Pages,
    };
    let transaction = permit.messages(body).transaction().await?;
    if request.headers.contains_key("idempotency-key") {
        let problem = "this is a validator's port, which makes no payment and knows no `Idempotency-Key`; \
                       send a payment to your gateway, or plain bytes without that header";
        return Err(Rejection::Invalid(problem.into()));
    }
    Rejection::check_size(&transaction)?;
    let id = Digest::of(&transaction);
    let receipt = timeout(RECEIPT_TIMEOUT, save(&shared, &permit, transaction, kind)).await;
    let (receipt, room) = receipt.map_err(|_| Rejection::Timeout)??;
    let saved = Saved { id, slot: receipt.slot.0, index: receipt.index, receipt };
    let json = serde_json::to_vec(&saved).expect("a receipt has no map, and so can be JSON");
    Ok(([(header::CONTENT_TYPE, "application/json")], room.hand_over(json.into())))
}

async fn save(
    shared: &Shared,
    permit: &Permit,
    transaction: Bytes,
    kind: ReceiptKind,
) -> Result<(Receipt, ReceiptRoom), Rejection> {
    let services = shared.services_with_lane()?;
    shared.require_receipts(kind)?;
    let settled = settle(shared, &services, permit, transaction.clone()).await?;
    let (slot, index) = (settled.order.slot, settled.places[0].index);
    let prove = async {
        let due = services.receipts.prepare(settled, kind, permit).await?.await?;
        // Base64, and then the JSON around it, are two more copies.
        let room = permit.receipt_room(4 * (due.weight() + transaction.len())).await;
        let proof = match due {
            ReadyReceipts::Pages(settled) => {
                let pages = services.receipts.pages(&settled, permit).await?;
                shared.metrics.page_receipts.inc();
                shared.metrics.time_stages(&settled.places);
                Proof::Pages { order: (*settled.order).clone(), pages }
            }
            ReadyReceipts::Compact { places, paths, log } => {
                shared.metrics.compact_receipts.inc();
                shared.metrics.time_stages(&places);
                Proof::Compact { log: *log, path: paths.concat() }
            }
        };
        Ok((proof, room))
    };
    // The transaction is in the log by now, so no failure may say that nothing was done.
    let (proof, room) =
        services.epochs.while_member(prove).await.map_err(|_| Rejection::Timeout)?;
    permit.charge_proof(Right::Submit, codec::encode(&proof).len());
    Ok((Receipt { slot, index, transaction, proof, disclosure: None }, room))
}

async fn settle(
    shared: &Shared,
    services: &Services,
    permit: &Permit,
    transaction: Bytes,
) -> Result<Settled, Rejection> {
    let (mailbox, mut notices) = Mailbox::new(permit.client_id());
    Rejection::check_plain(&transaction)?;
    let room = permit.room(1, transaction.len())?;
    services.submissions.submit(&mailbox, 0, vec![transaction], room).await?;
    drop(mailbox);
    // Even a leaver's orderer accepts or refuses it, and only a refusal lets it go to another validator.
    let mut notice = notices.recv().await;
    loop {
        match notice.ok_or(Rejection::Timeout)? {
            Notice::Refused(_, why) => return Err(why),
            Notice::Accepted { .. } => {
                // A validator that loses its seat may have it ordered first, or hands it on.
                let next = services.epochs.while_member(async { Ok(notices.recv().await) });
                notice = next.await.ok().flatten();
            }
            Notice::Settled(settled) => return Ok(settled),
            Notice::Ordered(slot, places) => {
                // It is in the log, so a failure must not say that nothing was done.
                let order =
                    services.order.slot(slot, permit).await.map_err(|_| Rejection::Timeout)?;
                return Ok(Settled::new(order.into(), places, &shared.metrics.save_seconds));
            }
        }
    }
}
