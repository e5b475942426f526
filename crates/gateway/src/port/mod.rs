//! The port that applications use: HTTP and gRPC on one socket.

mod access;
mod failed;
mod grpc;
mod grpc_reads;
mod health;
mod http;
mod http_reads;
mod intake;
mod key_state;
mod listener;
mod parameters;
mod recorder;
mod role;
mod room;
mod shared;
mod yielding;

use std::sync::Arc;

use axum::middleware::from_fn_with_state;

pub use self::access::Listen;
pub(crate) use self::listener::Listener;
pub(crate) use self::recorder::Recorder;
pub(crate) use self::shared::Shared;
use crate::Refusal;

pub(crate) fn routes(shared: Arc<Shared>) -> axum::Router {
    let routes = http::routes(shared.clone()).merge(grpc::routes(shared.clone()));
    let routes = routes.fallback(async || Refusal::UnknownPath);
    routes.layer(from_fn_with_state(shared, yielding::close_connection))
}
