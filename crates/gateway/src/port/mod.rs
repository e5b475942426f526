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

use std::sync::Arc;

pub use self::access::Listen;
pub(crate) use self::listener::Listener;
pub(crate) use self::recorder::Recorder;
pub(crate) use self::shared::Shared;
use crate::Refusal;

pub(crate) fn routes(shared: Arc<Shared>) -> axum::Router {
    http::routes(shared.clone()).merge(grpc::routes(shared)).fallback(async || Refusal::UnknownPath)
}
