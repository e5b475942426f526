//! The listening socket, and who may use it.
//!
//! Whoever reaches the port can pay in the firm's name. So it is either on loopback, or has both TLS
//! and a token. It is the same listener as a validator's, with all applications as its one client.
//! That keeps out web pages, and gives strangers a share in which they push out only each other.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use tidelog_core::Digest;
use tidelog_listener::{
    Access, AccessList, Credential, Entry, PortMetrics, Role, Tls, connection_limit, grpc,
};

use crate::{Error, Refusal};

/// Open requests and streams. An application that pays over HTTP/1 has a connection for each.
const REQUESTS: usize = 4096;
/// A new connection can be pushed out by others until its first request is read, so with fewer a flood
/// would leave it too little time.
const CONNECTIONS: usize = 8192;
/// For the folder's files, and for the connections to validators.
const OWN_DESCRIPTORS: usize = 768;
/// The paths that need no token.
const PROBES: [&str; 3] = ["/livez", "/readyz", "/grpc.health.v1.Health/Check"];

/// The port's one client, who may do everything.
pub struct Applications;

impl Role for Applications {
    fn update(&self, _: &Self) -> bool {
        true
    }
}

/// Every request but a probe has one among its extensions.
pub type Permit = tidelog_listener::Permit<Applications>;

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
    socket: tidelog_listener::Listener<Applications>,
    access: Arc<AccessList<Applications>>,
}

impl Listener {
    /// This needs a tokio runtime.
    pub fn bind(listen: &Listen) -> Result<Self, Error> {
        let token = listen.token.as_ref().map(|token| Digest::of(token.as_bytes()));
        let credential = token.map_or(Credential::None, Credential::Token);
        let name = "applications".into();
        let clients = vec![Entry { name, credential, requests: REQUESTS, role: Applications }];
        let pem = listen.tls_pem.as_ref().map(String::as_bytes);
        let tls = pem.map(|pem| Tls::new(pem, pem, &clients)).transpose();
        let tls = tls.map_err(|error| Error::Tls(error.to_string()))?;
        let connections = connection_limit(OWN_DESCRIPTORS, CONNECTIONS)?;
        let access = AccessList::new(Access { tls, clients }, connections)?;
        Ok(Self {
            socket: tidelog_listener::Listener::open(listen.address, access.clone())?,
            access,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.socket.address
    }

    pub fn metrics(&self) -> PortMetrics<Applications> {
        self.socket.metrics()
    }

    pub async fn serve(self, routes: Router) -> Infallible {
        let report = |problem| match problem {
            Some(problem) => tracing::error!(
                "applications will reject the certificate of --listen-identity, which {problem}, \
                 and then restart the gateway"
            ),
            None => tracing::info!("applications can accept its certificate again"),
        };
        tokio::select! {
            never = self.access.watch_certificate(report) => never,
            never = self.socket.serve(routes.layer(map_request(admit))) => never,
        }
    }
}

async fn admit(mut request: Request) -> Result<Request, Response> {
    if PROBES.contains(&request.uri().path()) {
        return Ok(request);
    }
    let is_grpc = grpc::is_call(&request);
    let permit = match Permit::of(request.extensions()) {
        Ok(permit) => permit,
        Err(why) if is_grpc => return Err(tonic::Status::from(Refusal::from(why)).into_http()),
        Err(why) => return Err(Refusal::from(why).into_response()),
    };
    request.extensions_mut().insert(permit);
    Ok(request)
}
