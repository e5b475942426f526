//! `GET /v1/handovers` and `POST /v1/charters`.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tidelog_core::{Handover, MAX_TRANSACTION_BYTES};
use utoipa::{IntoParams, ToSchema};

use super::failure::Failure;
use crate::port::permit::Permit;
use crate::port::rejection::Rejection;
use crate::port::shared::Shared;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Since {
    /// The newest epoch that the client knows. The default is 0.
    #[param(nullable = false)]
    from_epoch: Option<u64>,
}

/// Consecutive handovers.
#[derive(Serialize, ToSchema)]
pub struct Handovers {
    /// Oldest first, from the one that ends `from_epoch`. Each is verified by rule H5.
    #[schema(value_type = Vec<Object>)]
    handovers: Vec<Handover>,
    /// This node's newest epoch. A long list is cut short, so ask again until this is reached.
    epoch: u64,
}

/// A charter that was not refused.
#[derive(Serialize, ToSchema)]
pub struct Proposed {
    /// Whether it has already taken effect. If not, it is being ordered.
    in_force: bool,
}

/// The proofs that lead from one epoch to this node's newest.
#[utoipa::path(
    get,
    path = "/v1/handovers",
    params(Since),
    responses((status = 200, description = "Those proofs.", body = Handovers), Failure)
)]
pub async fn list(
    State(shared): State<Arc<Shared>>,
    since: Result<Query<Since>, QueryRejection>,
    request: Parts,
) -> Result<impl IntoResponse, Rejection> {
    let permit = Permit::of(&request.extensions)?;
    let since = since.map_err(|error| Rejection::Invalid(error.body_text()))?;
    let (page, room) = shared.handovers(&permit, since.from_epoch.unwrap_or(0)).await?;
    let handovers = page.handovers.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
    let json = serde_json::to_vec(&Handovers { handovers, epoch: page.epoch })
        .expect("its maps have numbers as keys");
    Ok(([(header::CONTENT_TYPE, "application/json")], room.hand_over(json.into())))
}

/// Has an approved charter ordered. It is safe to send it again, to any validator.
#[utoipa::path(
    post,
    path = "/v1/charters",
    request_body(content = Object, description = "`charter`, its bytes in base64, and `approvals`, as acks."),
    responses((status = 200, description = "It is sound.", body = Proposed), Failure)
)]
pub async fn propose(
    State(shared): State<Arc<Shared>>,
    request: Parts,
    body: Body,
) -> Result<Json<Proposed>, Rejection> {
    let permit = Permit::of(&request.extensions)?;
    let body = permit.messages(body).transaction().await?;
    if body.len() > MAX_TRANSACTION_BYTES {
        let why = format!(
            "this body may have at most {MAX_TRANSACTION_BYTES} bytes; propose a larger charter over gRPC"
        );
        return Err(Rejection::Invalid(why));
    }
    let approved = serde_json::from_slice(
        body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body),
    )
    .map_err(|why| {
        Rejection::Invalid(format!("the body must be JSON with `charter` and `approvals`: {why}"))
    })?;
    Ok(Json(Proposed { in_force: shared.propose(&permit, approved).await?.in_force }))
}
