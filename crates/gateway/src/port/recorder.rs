//! Sees every request and its answer, and records what the audit log must have of them.
//!
//! A handler that pays or cancels puts its [`Attempt`] and the [`Fate`] among its answer's extensions.

use std::pin::pin;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::counter::Counter;
use tidelog_listener::{Caller, grpc};
use tokio::sync::oneshot;

use crate::Refusal;
use crate::audit::{Attempt, AuditLog, Fate, Subject, Trail};

/// The paths that need no credential.
pub const PROBES: [&str; 3] = ["/livez", "/readyz", "/grpc.health.v1.Health/Check"];

pub struct Recorder {
    log: Option<AuditLog>,
    failed_logins: Counter,
}

impl Recorder {
    pub fn new(log: Option<AuditLog>, failed_logins: Counter) -> Arc<Self> {
        Arc::new(Self { log, failed_logins })
    }
}

pub async fn record(
    State(recorder): State<Arc<Recorder>>,
    mut request: Request,
    next: Next,
) -> Response {
    let caller = request.extensions_mut().remove::<Caller>().expect("the listener has added it");
    let (trail, is_grpc) = (Trail::new(recorder.log.clone(), caller), grpc::is_call(&request));
    request.extensions_mut().insert(trail.clone());
    if !(trail.is_recorded() && pays_or_cancels(&request)) {
        return answer(&recorder, &trail, request, next).await;
    }
    // A hang-up drops this handler, and must not leave a key undone that the log has as received.
    let (mut sender, response) = oneshot::channel();
    tokio::spawn(async move {
        let mut answer = pin!(answer(&recorder, &trail, request, next));
        tokio::select! {
            response = &mut answer => drop(sender.send(response)),
            () = sender.closed() => {
                let _counted = trail.orphan();
                answer.await;
            }
        }
    });
    let stopping = |_| refuse(Refusal::Interrupted("the gateway is stopping".into()), is_grpc);
    response.await.unwrap_or_else(stopping)
}

/// A stream of payments has a task of its own already.
fn pays_or_cancels(request: &Request) -> bool {
    let path = request.uri().path();
    (path.starts_with("/v1/transactions") && request.method() != Method::GET)
        || path.ends_with("/CancelTransaction")
}

async fn answer(recorder: &Recorder, trail: &Trail, request: Request, next: Next) -> Response {
    let (uri, is_grpc) = (request.uri().clone(), grpc::is_call(&request));
    let mut response = next.run(request).await;
    let (path, status) = (uri.path(), response.status());
    let refused = (status >= StatusCode::BAD_REQUEST).then(|| Fate::refused(status));
    let attempt = response.extensions_mut().remove::<Attempt>();
    let Some(fate) = response.extensions_mut().remove().or(refused) else { return response };
    let attempt = match attempt {
        Some(attempt) => attempt,
        None if PROBES.contains(&path) => return response,
        None if trail.caller.name.is_none() => {
            recorder.failed_logins.inc();
            trail.attempt([Subject::login(path)])
        }
        // That a key or a receipt is unknown is an answer, and no refusal.
        None if fate.status == Some(StatusCode::NOT_FOUND.as_u16()) => return response,
        None => trail.attempt([Subject::request(path)]),
    };
    match attempt.conclude([fate]).await {
        Err(unrecorded) if fate.status.is_none() => refuse(unrecorded, is_grpc),
        _ => response,
    }
}

/// The answer to a request that is refused as a whole.
pub fn refuse(refusal: Refusal, is_grpc: bool) -> Response {
    if !is_grpc {
        return refusal.into_response();
    }
    let fate = Fate::refused(refusal.status());
    let mut response = tonic::Status::from(refusal).into_http();
    response.extensions_mut().insert(fate);
    response
}
