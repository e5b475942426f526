//! The HTTP/JSON routes, and the OpenAPI description that is made from them.

mod log;
mod query;
mod transactions;

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use self::query::ReceiptKind;
use super::metrics::PortMetrics;
use super::shared::Shared;
use crate::Refusal;
use crate::outbox::Room;
use crate::payments::SHORT_OF_ROOM;
use crate::refusal::{Failure, Problem};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidelog gateway", description = "Pays exactly once, and reads a verified log."),
    paths(transactions::pay, transactions::get_transaction, log::read_log, log::get_receipt, livez, readyz, metrics),
    components(schemas(Problem, ReceiptKind)),
    security((), ("token" = [])),
)]
struct Description;

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    axum::Router::new()
        .route("/v1/transactions", post(transactions::pay))
        .route("/v1/transactions/{*key}", get(transactions::get_transaction))
        .route("/v1/log", get(log::read_log))
        .route("/v1/receipts/{slot}/{index}", get(log::get_receipt))
        .route("/livez", get(livez))
        .route("/readyz", get(readyz))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(description))
        .method_not_allowed_fallback(async || Refusal::Method)
        .with_state(shared)
}

async fn description() -> Json<utoipa::openapi::OpenApi> {
    let mut description = Description::openapi();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", token);
    Json(description)
}

/// Whether the process is alive. Needs no credentials.
#[utoipa::path(get, path = "/livez", tag = "operations", responses((status = 200, description = "It is.", body = String)))]
async fn livez() -> &'static str {
    "alive\n"
}

/// Whether it can take payments, and the log moves. Needs no credentials.
#[utoipa::path(get, path = "/readyz", tag = "operations", responses((status = 200, description = "Both are so.", body = String), Failure))]
async fn readyz(State(shared): State<Arc<Shared>>) -> Result<String, Refusal> {
    shared.readiness().await?;
    Ok(match shared.payments.room()? {
        Room::Enough => "ready\n".into(),
        Room::Short | Room::Full => format!("ready, but {SHORT_OF_ROOM}\n"),
    })
}

/// Metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "operations", responses((status = 200, description = "All are named `tidelog_gateway_*`.", body = String), Failure))]
async fn metrics(
    State(shared): State<Arc<Shared>>,
    Extension(port): Extension<PortMetrics>,
) -> impl IntoResponse {
    let condition = shared.payments.outbox.condition();
    let text = shared.payments.metrics.render(&condition) + &port.render();
    ([(header::CONTENT_TYPE, prometheus_client::encoding::prometheus_text::CONTENT_TYPE)], text)
}
