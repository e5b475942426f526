//! The listening socket: who may connect, and how much they can hold open.
//!
//! Whoever reaches the port can pay in the firm's name. So it is either on loopback, or has both TLS
//! and a token. A port without a token also refuses requests that name another host, which is how
//! a web page in a browser on the same machine would reach it (DNS rebinding).

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::http::{Request, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tidelog_core::Digest;
use tidelog_listener::browsers::{is_from_another_origin, may_be_rebound};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tower::ServiceExt;

use crate::{Error, Refusal};

/// More wait in the kernel's queue. An application that pays over HTTP/1 has one for each open payment.
const CONNECTIONS: usize = 4096;
/// Open requests of one HTTP/2 connection.
const STREAMS: u32 = 256;
/// What an HTTP/1 connection buffers, and so the largest head of a request.
const BUFFER_BYTES: usize = 16 << 10;
/// How long a connection to a port with a token may stay without presenting it.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(5);
const PING_EVERY: Duration = Duration::from_secs(30);
/// An error such as a lack of descriptors would otherwise come back at once, for ever.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// The paths that need no token.
const PROBES: [&str; 3] = ["/livez", "/readyz", "/grpc.health.v1.Health/Check"];

/// Where applications reach the gateway, and how they are known.
pub struct Listen {
    /// The address. With port 0 the kernel chooses one.
    pub address: SocketAddr,
    /// The certificate chain and its key, for TLS.
    pub tls_pem: Option<String>,
    /// What applications must present as `Authorization: Bearer TOKEN`.
    pub token: Option<String>,
}

impl Listen {
    pub(crate) fn check(&self) -> Result<(), Error> {
        if !self.address.ip().is_loopback() && (self.tls_pem.is_none() || self.token.is_none()) {
            return Err(Error::Exposed(self.address));
        }
        if self.token.as_ref().is_some_and(String::is_empty) {
            return Err(Error::EmptyToken);
        }
        Ok(())
    }
}

pub struct Listener {
    tcp: TcpListener,
    tls: Option<TlsAcceptor>,
    /// Hashes are compared, so the time of a comparison says nothing about the token.
    token: Option<Digest>,
    pub address: SocketAddr,
}

impl Listener {
    pub async fn bind(listen: &Listen) -> Result<Self, Error> {
        let Listen { address, tls_pem, token } = listen;
        let tls = tls_pem.as_ref().map(|pem| acceptor(pem.as_bytes())).transpose();
        let tls = tls.map_err(|error| Error::Tls(error.to_string()))?;
        let token = token.as_ref().map(|token| Digest::of(token.as_bytes()));
        let failed = |error| Error::Listen(*address, error);
        let tcp = TcpListener::bind(address).await.map_err(failed)?;
        Ok(Self { address: tcp.local_addr().map_err(failed)?, tcp, tls, token })
    }

    pub async fn serve(self, routes: Router) -> Infallible {
        let (listener, mut tasks) = (Arc::new(self), JoinSet::new());
        loop {
            while tasks.try_join_next().is_some() {}
            if tasks.len() >= CONNECTIONS {
                tasks.join_next().await;
            }
            match listener.tcp.accept().await {
                Ok((socket, _)) => _ = tasks.spawn(listener.clone().attend(socket, routes.clone())),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }

    async fn attend(self: Arc<Self>, socket: TcpStream, routes: Router) {
        let _ = socket.set_nodelay(true);
        let known = AtomicBool::new(self.token.is_none());
        let serve = async {
            let Some(tls) = &self.tls else { return self.speak(socket, &routes, &known).await };
            if let Ok(stream) = tls.accept(socket).await {
                self.speak(stream, &routes, &known).await;
            }
        };
        let stays_a_stranger = async {
            tokio::time::sleep(STRANGER_TIMEOUT).await;
            !known.load(Relaxed)
        };
        tokio::select! {
            () = serve => {}
            true = stays_a_stranger => {}
        }
    }

    async fn speak(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        routes: &Router,
        known: &AtomicBool,
    ) {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).max_buf_size(BUFFER_BYTES);
        let mut http2 = builder.http2();
        http2.timer(TokioTimer::new()).keep_alive_interval(PING_EVERY);
        http2.max_concurrent_streams(STREAMS);
        let service = service_fn(|request: Request<Incoming>| {
            let (verdict, routes) = (self.admit(&request), routes.clone());
            known.fetch_or(verdict.is_ok(), Relaxed);
            async move {
                match verdict {
                    Err(why) if !PROBES.contains(&request.uri().path()) => Ok(deny(&request, why)),
                    _ => routes.oneshot(request).await,
                }
            }
        });
        if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!(%error, "an application's connection failed");
        }
    }

    fn admit(&self, request: &Request<Incoming>) -> Result<(), Refusal> {
        let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        let Some(token) = self.token else {
            let is_foreign = is_from_another_origin(request) || may_be_rebound(request);
            return if is_foreign { Err(Refusal::Foreign) } else { Ok(()) };
        };
        let presented = text(header::AUTHORIZATION).and_then(|it| it.strip_prefix("Bearer "));
        let is_right = presented.is_some_and(|it| Digest::of(it.as_bytes()) == token);
        is_right.then_some(()).ok_or(Refusal::NoToken)
    }
}

fn deny(request: &Request<Incoming>, why: Refusal) -> Response {
    let kind = request.headers().get(header::CONTENT_TYPE);
    if kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        return tonic::Status::from(why).into_http();
    }
    why.into_response()
}

fn acceptor(pem: &[u8]) -> Result<TlsAcceptor, Box<dyn std::error::Error>> {
    let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem)?)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}
