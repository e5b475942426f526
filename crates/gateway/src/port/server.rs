//! Opens the port, and reads its files again at each SIGHUP.

use std::convert::{Infallible, identity};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Extension;
use axum::middleware::map_request_with_state;
use tidelog_listener::{Access, AccessList, Listener, ServerMetrics, Tls, connection_limit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_blocking;

use super::applications::{Application, Applications};
use super::audit::Audit;
use super::guard::{self, Guard};
use super::metrics::PortMetrics;
use super::shared::Shared;
use super::{grpc, http};
use crate::{Error, Refusal};

/// For the outbox's files, and for the connections to validators: three to each, and one for each read.
const OWN_DESCRIPTORS: usize = 768;
/// An application that pays over HTTP/1 has a connection for each payment in progress. With fewer, a flood
/// of strangers also leaves a new connection too little time for its first request.
const MOST_CONNECTIONS: usize = 16_384;

/// Where applications reach the gateway, and how they are known. SIGHUP opens all these files again.
pub struct Listen {
    /// The address. With port 0 the kernel chooses one.
    pub address: SocketAddr,
    /// A PEM file with the certificate chain and its key, for TLS.
    pub identity: Option<PathBuf>,
    /// Who may do what.
    pub applications: Applications,
    /// Where it writes down who did what.
    pub audit_log: Option<PathBuf>,
}

impl Listen {
    fn load(&self) -> Result<Access<Application>, Error> {
        let clients = self.applications.load(self.identity.is_some())?;
        let tls = self.identity.as_ref().map(|pem| Tls::load(pem, pem, &clients)).transpose()?;
        Ok(Access { tls, clients })
    }
}

/// A port whose files have been read and found good, and which has no socket yet.
pub struct Prepared {
    listen: Listen,
    access: Arc<AccessList<Application>>,
    audit: Option<Audit>,
    metrics: PortMetrics,
}

impl Prepared {
    /// Whoever reaches the port could pay in the firm's name. So it must be on loopback, or have both TLS
    /// and credentials.
    pub fn new(listen: Listen) -> Result<Self, Error> {
        let is_open = matches!(listen.applications, Applications::Anybody);
        if !listen.address.ip().is_loopback() && (listen.identity.is_none() || is_open) {
            return Err(Error::Exposed(listen.address));
        }
        let connections = connection_limit(OWN_DESCRIPTORS, MOST_CONNECTIONS)?;
        let access = AccessList::new(listen.load()?, connections)?;
        if let Some(problem) = access.tls().and_then(|tls| tls.certificate_problem()) {
            tracing::error!("applications will reject its certificate, which {problem}");
        }
        let metrics = PortMetrics::new(Box::new(ServerMetrics(access.clone())));
        let file = listen.audit_log.as_deref().map(Audit::open_file).transpose()?;
        let audit = file.map(|it| Audit::start(it, metrics.audit_failures.clone())).transpose()?;
        Ok(Self { listen, access, audit, metrics })
    }

    /// Opens the socket.
    pub fn bind(self) -> Result<Port, Error> {
        let listener = Listener::open(self.listen.address, self.access.clone())?;
        let hangups = signal(SignalKind::hangup()).expect("any process may handle SIGHUP");
        Ok(Port { listener, hangups, prepared: Arc::new(self) })
    }

    /// The audit log is rotated even if the other files are bad. Those change together, or not at all.
    fn reload(&self) -> Result<(), Error> {
        let rotate =
            |(audit, path): (&Audit, _)| Audit::open_file(path).map(|it| audit.turn_to(it));
        let rotated = self.audit.as_ref().zip(self.listen.audit_log.as_deref()).map(rotate);
        // Nor does a log that cannot be opened stand in the way of revoking an application.
        self.access.replace(self.listen.load()?)?;
        rotated.unwrap_or(Ok(()))
    }

    async fn reload_at(self: Arc<Self>, mut hangups: Signal) -> Infallible {
        while hangups.recv().await.is_some() {
            let prepared = self.clone();
            let reloaded =
                spawn_blocking(move || prepared.reload()).await.expect("it does not panic");
            self.metrics.reload_refused.set(reloaded.is_err().into());
            match reloaded {
                Ok(()) => tracing::info!("reloaded the applications and the certificate"),
                Err(error @ Error::AuditLog(..)) => {
                    tracing::error!(
                        "reloaded the applications, but keeps its old audit log: {error}"
                    );
                }
                Err(error) => {
                    tracing::error!("refused to reload, and keeps its old settings: {error}");
                }
            }
        }
        std::future::pending().await
    }
}

/// The open port.
pub struct Port {
    listener: Listener<Application>,
    hangups: Signal,
    prepared: Arc<Prepared>,
}

impl Port {
    pub fn address(&self) -> SocketAddr {
        self.listener.address
    }

    /// Serves until it is dropped.
    pub async fn serve(self, shared: Shared) -> Infallible {
        let (shared, Prepared { audit, metrics, .. }) = (Arc::new(shared), &*self.prepared);
        let guard = Guard::new(audit.clone(), metrics.strangers.clone());
        let routes = http::routes(shared.clone())
            .layer(Extension(metrics.clone()))
            .merge(grpc::routes(shared))
            .fallback(async || Refusal::UnknownPath)
            .layer(map_request_with_state(guard, guard::admit));
        tokio::select! {
            never = self.listener.serve(routes, identity) => never,
            never = self.prepared.reload_at(self.hangups) => never,
        }
    }
}
