//! The task of one connection: its TLS handshake, and then HTTP/1 or HTTP/2 until it is closed.

use crate::access_list::AccessList;
use crate::client::{Proven, Role};
use crate::connection::Connection;
use crate::exchange;
use crate::frames::FrameReader;
use crate::input::NEW_REQUESTS;
use crate::key_proof::{binding, receive_key_proof};
use axum::Router;
use futures::FutureExt;
use futures::future::select;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tidelog_core::Digest;
use tidelog_net::FlushFirst;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::server::TlsStream;

const CHECK_EVERY: Duration = Duration::from_secs(1);
const PING_EVERY: Duration = Duration::from_secs(30);
const STREAMS: u32 = 256;
/// The usual limit of gRPC servers. Split into tiny fields, it takes six times as much memory.
const HEADER_LIST_BYTES: u32 = 8 << 10;
/// `h2` ends a connection once it has an unread small frame for each 512 bytes of this. Each client's budgets
/// bound the memory instead (journal/bugs/testing/test-client-and-small-frames.md).
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
/// What an HTTP/1 connection buffers each way, and so the largest head of a request.
const BUFFER_BYTES: usize = 64 << 10;

/// Serves until the connection ends or is closed.
pub async fn run<R: Role>(
    connection: Arc<Connection>,
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    access: Arc<AccessList<R>>,
    routes: Router,
) {
    let serve = async {
        let Some(tls) = access.tls() else {
            return serve_http(&connection, socket, Proven::default(), &access, &routes).await;
        };
        let Ok(mut stream) = tls.acceptor.accept(socket).await else { return };
        match take_proofs(&mut stream, &access).await {
            Ok(proven) => serve_http(&connection, stream, proven, &access, &routes).await,
            Err(error) => tracing::debug!(%error, "a client's connection failed"),
        }
    };
    let time_out = async {
        while !connection.has_timed_out() {
            tokio::time::sleep(CHECK_EVERY).await;
        }
        tracing::debug!(source = %connection.source, "a client's connection timed out");
    };
    tokio::select! {
        biased;
        () = connection.closed() => {}
        () = time_out => {}
        () = serve => {}
    }
    access.forget(&connection);
}

async fn take_proofs<R: Role>(
    stream: &mut TlsStream<impl AsyncRead + AsyncWrite + Unpin>,
    access: &AccessList<R>,
) -> std::io::Result<Proven> {
    let (_, tls) = stream.get_ref();
    let certificate = tls.peer_certificates().and_then(<[_]>::first).map(|leaf| Digest::of(leaf));
    let keys = match binding(tls)? {
        Some(binding) => receive_key_proof(stream, &binding, |key| access.lists(key)).await?,
        None => Vec::new(),
    };
    Ok(Proven { certificate, keys })
}

async fn serve_http<R: Role>(
    connection: &Arc<Connection>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    proven: Proven,
    access: &AccessList<R>,
    routes: &Router,
) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).max_buf_size(BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_EVERY)
        .keep_alive_timeout(PING_EVERY)
        .max_concurrent_streams(STREAMS)
        // With fewer, a client that cancels many requests before they are read would lose its connection.
        .max_pending_accept_reset_streams(NEW_REQUESTS)
        .max_header_list_size(HEADER_LIST_BYTES)
        .initial_stream_window_size(R::STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let service = service_fn(|request: hyper::Request<_>| {
        // This comes first, or another connection of its client could evict this one as idle.
        let open = connection.begin_request();
        let client = access.recognise(connection, &proven, &request);
        exchange::start(open, client, request, routes)
    });
    let (reader, writer) = tokio::io::split(stream);
    let stream =
        tokio::io::join(FrameReader::new(reader, connection.input.clone()), FlushFirst(writer));
    let mut serving = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let (last_bytes, retired) =
        (pin!(connection.input.running_out()), pin!(connection.retired.notified()));
    let mut running_out = pin!(select(last_bytes, retired).fuse());
    let ending = poll_fn(|context| {
        connection.input.settle(context);
        let ending = serving.as_mut().poll(context);
        connection.input.settle(context);
        // A probe that keeps its connection is asked to make a new one before it is cut off.
        if ending.is_pending() && running_out.as_mut().poll(context).is_ready() {
            serving.as_mut().graceful_shutdown();
            context.waker().wake_by_ref();
        }
        ending
    });
    if let Err(error) = ending.await {
        tracing::debug!(%error, "a client's connection failed");
    }
}
