//! The listening socket, and the loop that starts a task for each connection.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::map_request;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::access_list::AccessList;
use crate::client::Role;
use crate::connection::Connection;
use crate::encodings::refuse_encoded;
use crate::error::Error;
use crate::metrics::PortMetrics;
use crate::serve;
use crate::socket::{Socket, Traffic};

/// Connections that the kernel holds until they are accepted. If a burst of strangers fills that queue,
/// a client's attempt is dropped, and repeated only a second later.
const BACKLOG: u32 = 16_384;
/// An error such as a lack of descriptors would otherwise come back at once, for ever.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// An open port.
pub struct Listener<R> {
    tcp: TcpListener,
    /// Where it listens.
    pub address: SocketAddr,
    access: Arc<AccessList<R>>,
    traffic: Traffic,
}

impl<R: Role> Listener<R> {
    /// Listens at `address` for the clients of `access`. This needs a tokio runtime.
    pub fn open(address: SocketAddr, access: Arc<AccessList<R>>) -> Result<Self, Error> {
        let failed = |error| Error::Listen(address, error);
        let tcp = bind(address).map_err(failed)?;
        let address = tcp.local_addr().map_err(failed)?;
        Ok(Self { address, tcp, access, traffic: Traffic::default() })
    }

    /// What the server should show about this port.
    pub fn metrics(&self) -> PortMetrics<R> {
        PortMetrics { access: self.access.clone(), traffic: self.traffic.clone() }
    }

    /// Serves `routes` until it is dropped, which closes every connection.
    pub async fn serve(self, routes: Router) -> Infallible {
        let routes = routes.layer(map_request(refuse_encoded::<R>));
        let (descriptors, mut tasks) = (Semaphore::new(self.access.connections), JoinSet::new());
        let (descriptors, mut accepted) = (Arc::new(descriptors), 0);
        loop {
            // The shares add up to one less than the limit, so this waits only for connections that
            // are being closed.
            let descriptor = descriptors.clone().acquire_owned().await.expect("it stays open");
            let (stream, from) = self.accept().await;
            while tasks.try_join_next().is_some() {}
            accepted += 1;
            let connection = Connection::new(accepted, from.ip().to_canonical());
            let socket =
                Socket::new(stream, connection.input.clone(), self.traffic.clone(), descriptor);
            self.access.add_newcomer(connection.clone());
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

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
