//! Clients that can misbehave as no library would, and a port with no validator behind it.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use hyper::Request;
use tidelog_core::Digest;
use tidelog_node::port::{Admission, ClientEntry, Members, Port, PortConfig, PortError, Right};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::cluster::LONG;

/// A client with all rights, whose token is its name.
pub fn client(name: &str) -> ClientEntry {
    ClientEntry {
        name: name.into(),
        token_sha256: Some(Digest::of(name.as_bytes())),
        rights: vec![Right::Submit, Right::Read],
        ..ClientEntry::default()
    }
}

pub fn listing(clients: impl IntoIterator<Item = ClientEntry>) -> PortConfig {
    PortConfig { clients: Some(clients.into_iter().collect()), ..PortConfig::default() }
}

/// A port of 64 connections, which answers probes and `/v1/status`.
pub async fn small_port(config: &PortConfig) -> Result<Port, PortError> {
    let (status, overview) = (Arc::new(Default::default), Arc::new(Default::default));
    let access = Admission::new(config, tidelog_core::Quota::for_size(4), 64, Members::default())?;
    Port::bind(([127, 0, 0, 1], 0).into(), access, status, overview, None).await
}

/// An HTTP/2 connection, whose requests carry `token`.
pub struct Caller {
    pub token: &'static str,
    requests: SendRequest<Bytes>,
    driver: JoinHandle<()>,
}

impl Caller {
    pub async fn new(address: SocketAddr, token: &'static str) -> Self {
        Self::over(TcpStream::connect(address).await.unwrap(), token, 1 << 24).await
    }

    /// One that sees the head of each answer, and never takes a byte of its body.
    pub async fn stalled(address: SocketAddr, token: &'static str) -> Self {
        Self::over(TcpStream::connect(address).await.unwrap(), token, 0).await
    }

    pub async fn over(socket: TcpStream, token: &'static str, window: u32) -> Self {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window).initial_connection_window_size(1 << 24);
        // By default it hangs up on some 35,000 small frames that a starved test has yet to take.
        builder.data_frame_budget(1 << 30);
        let (requests, connection) = builder.handshake(socket).await.unwrap();
        Self { token, requests, driver: tokio::spawn(async { _ = connection.await }) }
    }

    /// Begins a request. That of a POST goes on until its sender is used to end it.
    pub async fn begin(&self, method: &str, path: &str) -> (ResponseFuture, SendStream<Bytes>) {
        let request = Request::builder().method(method).uri(format!("http://port{path}"));
        let request = request.header("authorization", format!("Bearer {}", self.token));
        let kind = if path.starts_with("/v1/") { "text/plain" } else { "application/grpc" };
        let request = request.header("content-type", kind);
        let mut requests = self.requests.clone().ready().await.unwrap();
        requests.send_request(request.body(()).unwrap(), method == "GET").unwrap()
    }

    /// A GET, whose stream stays open for as long as the answer is kept.
    pub async fn open(&self, path: &str) -> hyper::Response<h2::RecvStream> {
        soon(self.begin("GET", path).await.0).await.unwrap()
    }

    pub async fn get(&self, path: &str) -> u16 {
        let (head, mut body) = self.open(path).await.into_parts();
        while let Some(data) = soon(body.data()).await {
            data.unwrap();
        }
        head.status.as_u16()
    }

    pub async fn until_closed(&mut self) {
        soon(&mut self.driver).await.unwrap();
    }
}

pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(LONG, work).await.expect("it never happened")
}
