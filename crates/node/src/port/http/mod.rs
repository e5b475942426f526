//! The HTTP/JSON routes, and the OpenAPI document that is made from them.

mod entry;
mod failure;
mod handovers;
mod log;
mod page;
mod transactions;

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::middleware::map_request;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use tidelog_api::{Overview, Status};
use tidelog_daemon::DiskWatch;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use self::failure::{Failure, Problem};
use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Shared;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidelog", description = "The HTTP side of a validator's client port."),
    paths(transactions::submit, log::head, log::read, log::receipt, handovers::list, handovers::propose, status, cluster, livez, readyz, metrics),
    components(schemas(Problem)),
    security((), ("token" = [])),
)]
struct Document;

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    let without_parameters = axum::Router::new()
        .route("/v1/receipts/{slot}/{index}", get(log::receipt))
        .route("/v1/status", get(status))
        .route("/v1/cluster", get(cluster))
        .route("/livez", get(livez))
        .route("/readyz", get(readyz))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(document))
        .route_layer(map_request(refuse_parameters));
    axum::Router::new()
        .route("/v1/transactions", post(transactions::submit))
        .route("/v1/head", get(log::head))
        .route("/v1/log", get(log::read))
        .route("/v1/handovers", get(handovers::list))
        .route("/v1/charters", post(handovers::propose))
        .merge(without_parameters)
        .merge(page::routes())
        .method_not_allowed_fallback(async || Rejection::Method)
        .with_state(shared)
}

/// Whoever gives a parameter counts on it, so none is ever ignored.
async fn refuse_parameters(request: Request) -> Result<Request, Rejection> {
    match request.uri().query() {
        None | Some("") => Ok(request),
        Some(_) => Err(Rejection::Invalid("this path takes no query parameters".into())),
    }
}

pub async fn no_such_route() -> Rejection {
    Rejection::NotFound("there is no such path; /openapi.json lists them".into())
}

async fn document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = Document::openapi();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token);
    Json(document)
}

/// How this validator is doing: the `Status` message of the gRPC service.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "Its own account.", body = Object), Failure))]
async fn status(
    State(shared): State<Arc<Shared>>,
    request: Parts,
) -> Result<Json<Status>, Rejection> {
    Permit::of(&request.extensions)?;
    Ok(Json((shared.status)()))
}

/// Every validator's status, as this one last heard it. The page at `/` shows it.
#[utoipa::path(get, path = "/v1/cluster", responses((status = 200, description = "Their own accounts, by id.", body = Object), Failure))]
async fn cluster(
    State(shared): State<Arc<Shared>>,
    request: Parts,
) -> Result<Json<Overview>, Rejection> {
    // In a large cluster this is a large answer.
    drop(Permit::of(&request.extensions)?.answers().charge(0).await);
    Ok(Json((shared.overview)()))
}

/// Whether the process is alive. Needs no credentials.
#[utoipa::path(get, path = "/livez", responses((status = 200, description = "It is.", body = String)))]
async fn livez() -> &'static str {
    "alive\n"
}

/// Whether this validator is voting, making progress and taking submissions, or this mirror keeps up
/// with the log. Needs no credentials, but says only to a client why it is not.
#[utoipa::path(get, path = "/readyz", responses((status = 200, description = "It is.", body = String), Failure))]
async fn readyz(
    State(shared): State<Arc<Shared>>,
    request: Parts,
) -> Result<&'static str, Rejection> {
    shared.readiness().map(|()| "ready\n").map_err(|why| match Permit::of(&request.extensions) {
        Ok(_) => why,
        Err(_) => {
            Rejection::Unavailable("this node is not ready, and tells its clients why".into())
        }
    })
}

/// Metrics for Prometheus.
#[utoipa::path(
    get,
    path = "/metrics",
    responses(
        (status = 200, description = "All are named `tidelog_*`.", body = String, content_type = "text/plain"),
        Failure,
    )
)]
async fn metrics(
    State(shared): State<Arc<Shared>>,
    request: Parts,
) -> Result<impl IntoResponse, Rejection> {
    Permit::of(&request.extensions)?;
    let kind = prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
    let disk_wait = shared.disk.get().map(DiskWatch::longest_wait).unwrap_or_default();
    Ok(([(header::CONTENT_TYPE, kind)], shared.metrics.render(disk_wait)))
}
