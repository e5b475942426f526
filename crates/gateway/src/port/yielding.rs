//! Lets a balancer choose anew for the applications of a gateway that has lost the chain (rule X8).
//!
//! A balancer of TCP chooses only when a connection is made. So a connection that brings a payment
//! while the gateway yields is closed once its requests are answered.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use tidelog_chain::Role;

use super::shared::Shared;

pub async fn close_connection(
    State(shared): State<Arc<Shared>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let pays = request.method() == Method::POST
        && ["/v1/transactions", "/Submit", "/SubmitInOrder"].iter().any(|it| path.ends_with(it));
    let mut response = next.run(request).await;
    let role = || Some(shared.payments().ok()?.driver.condition().ok()?.role);
    if pays && role() == Some(Role::Yielding) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
