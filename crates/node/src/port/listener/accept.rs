//! The listening socket, and the loop that starts a task for each connection.

use super::access_list::AccessList;
use super::connection::Connection;
use super::serve;
use super::socket::Socket;
use crate::port::metrics::Metrics;
use crate::port::{PortConfig, PortError};
use axum::Router;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tidelog_core::Quota;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// An error such as a lack of descriptors would otherwise come back at once, for ever.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Listener {
    tcp: TcpListener,
    pub address: SocketAddr,
    pub access: Arc<AccessList>,
    descriptors: Arc<Semaphore>,
}

impl Listener {
    pub async fn open(
        address: SocketAddr,
        config: &PortConfig,
        connections: usize,
        quota: Quota,
    ) -> Result<Self, PortError> {
        let access = Arc::new(AccessList::new(config, connections, quota)?);
        let failed = |error| PortError::Listen(address, error);
        let tcp = TcpListener::bind(address).await.map_err(failed)?;
        let descriptors = Arc::new(Semaphore::new(connections));
        Ok(Self { address: tcp.local_addr().map_err(failed)?, tcp, access, descriptors })
    }

    pub async fn serve(self, routes: Router, metrics: Arc<Metrics>) {
        let mut tasks = JoinSet::new();
        // The shares add up to one less than the limit, so this waits only for connections that are
        // being closed.
        while let Ok(descriptor) = self.descriptors.clone().acquire_owned().await {
            let (stream, from) = self.accept().await;
            while tasks.try_join_next().is_some() {}
            let connection = Connection::new(source(from));
            let socket = Socket::new(stream, connection.input.clone(), descriptor);
            let socket = metrics.count_bytes(socket);
            self.access.add_stranger(connection.clone());
            tasks.spawn(serve::run(connection, socket, self.access.clone(), routes.clone()));
        }
    }

    async fn accept(&self) -> (TcpStream, SocketAddr) {
        let mut warned = false;
        loop {
            match self.tcp.accept().await {
                Ok(accepted) => return accepted,
                Err(_) if warned => {}
                Err(error) => tracing::warn!(%error, "cannot accept clients; trying again"),
            }
            warned = true;
            tokio::time::sleep(PAUSE_AFTER_ERROR).await;
        }
    }
}

/// What counts as one address. Whoever has one IPv6 address has its whole /64.
fn source(from: SocketAddr) -> IpAddr {
    match from.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
