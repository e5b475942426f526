//! The listening socket, which is the same as a validator's, with each application as a client.
//!
//! That keeps out web pages, and gives strangers a share in which they push out only each other.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::middleware::{from_fn_with_state, map_request};
use axum::response::Response;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tidelog_core::Cluster;
use tidelog_listener::{Access, AccessList, connection_limit, grpc};
use tokio::signal::unix::Signal;
use tokio::task::spawn_blocking;

use super::access::Listen;
use super::recorder::{PROBES, Recorder, record, refuse};
use super::role::Rights;
use crate::rights::Right;
use crate::{Error, Refusal};

/// A new connection can be pushed out by others until its first request is read, so with fewer a flood
/// would leave it too little time.
const CONNECTIONS: usize = 8192;
/// For the folder's files, for paying, and for the three sources that a read can ask in its turn.
const OWN_DESCRIPTORS: usize = 768;
/// Beside those: the connections for paying, for probes and for handovers, and at a mirror one for
/// each set of the readers'.
const VALIDATOR_DESCRIPTORS: usize = 3;
const MIRROR_DESCRIPTORS: usize = 16;

/// Every request but a probe has one among its extensions.
pub type Permit = tidelog_listener::Permit<Rights>;

/// Each handler that pays, reads or monitors begins with this.
pub fn require(permit: &Permit, right: Right) -> Result<(), Refusal> {
    permit.role().has(right).then_some(()).ok_or(Refusal::NoRight(right))
}

pub struct Listener {
    socket: tidelog_listener::Listener<Rights>,
    reloader: Reloader,
}

impl Listener {
    /// Opens the port with the `access` that was loaded from `listen`. This needs a tokio runtime.
    pub fn bind(listen: Listen, access: Access<Rights>, cluster: &Cluster) -> Result<Self, Error> {
        let mirrors = cluster.present_mirrors();
        let reserved = OWN_DESCRIPTORS
            + cluster.thresholds().n * VALIDATOR_DESCRIPTORS
            + mirrors.iter().map(|it| MIRROR_DESCRIPTORS + it.shards.len()).sum::<usize>();
        let access = AccessList::new(access, connection_limit(reserved, CONNECTIONS)?)?;
        Ok(Self {
            socket: tidelog_listener::Listener::open(listen.address, access.clone())?,
            reloader: Reloader { listen: Arc::new(listen), access, refused: Gauge::default() },
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.socket.address
    }

    pub fn register(&self, registry: &mut Registry) {
        self.socket.metrics().register(registry);
        let help = "1 if it has refused its last reload, and keeps the earlier credentials";
        registry.register("reload_refused", help, self.reloader.refused.clone());
    }

    pub async fn serve(
        self,
        routes: Router,
        recorder: Arc<Recorder>,
        reloads: Signal,
    ) -> Infallible {
        let routes = routes.layer(map_request(admit)).layer(from_fn_with_state(recorder, record));
        let report = |problem| match problem {
            Some(problem) => tracing::error!(
                "applications will reject the certificate of --listen-identity, which {problem}, \
                 and then reload the gateway"
            ),
            None => tracing::info!("applications can accept its certificate again"),
        };
        tokio::select! {
            never = self.reloader.access.watch_certificate(report) => never,
            never = self.reloader.run(reloads) => never,
            never = self.socket.serve(routes) => never,
        }
    }
}

struct Reloader {
    listen: Arc<Listen>,
    access: Arc<AccessList<Rights>>,
    refused: Gauge,
}

impl Reloader {
    /// Takes on all of the files at each of `requests`, or none.
    async fn run(&self, mut requests: Signal) -> Infallible {
        while requests.recv().await.is_some() {
            let (listen, access) = (self.listen.clone(), self.access.clone());
            let reload = spawn_blocking(move || Ok(access.replace(listen.load()?)?));
            let outcome = reload.await.unwrap_or(Err(Error::Stopped));
            self.refused.set(outcome.is_err().into());
            match outcome {
                Ok(()) => tracing::info!("reloaded the applications and the certificate"),
                Err(error) => {
                    tracing::error!("refused to reload, and keeps its old settings: {error}")
                }
            }
        }
        std::future::pending().await
    }
}

async fn admit(mut request: Request) -> Result<Request, Response> {
    if PROBES.contains(&request.uri().path()) {
        return Ok(request);
    }
    let permit = Permit::of(request.extensions());
    let permit = permit.map_err(|why| refuse(why.into(), grpc::is_call(&request)))?;
    request.extensions_mut().insert(permit);
    Ok(request)
}
