//! One listening socket for all routes. The address that was dialled says who calls whom.
//!
//! Linux gives all of 127.0.0.0/8 to loopback, so there is room for a million routes in
//! 127.64.0.0/12, where a port for each pair of validators would run out.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::Context;
use mio::net::{TcpListener, TcpStream};
use serde::{Deserialize, Serialize};

use super::sockets::narrow_socket;
use crate::links::wire::{Dialer, Route};

const ROUTES: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 0);
/// The caller and the called each take ten bits. No node has one of the last two numbers.
const SPAN: u32 = 1 << 10;
const REMOTE_CLIENT: u32 = SPAN - 2;
const DIRECT_CLIENT: u32 = SPAN - 1;
const BACKLOG: i32 = 4096;

/// The way into a shaper.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Door {
    port: u16,
}

impl Door {
    pub(super) fn open() -> io::Result<(Self, TcpListener)> {
        let socket = narrow_socket()?;
        // Only a wildcard hears every address. Old kernels let only root tie it to loopback, but
        // there too a caller from outside names no route, and is turned away.
        socket.bind_device(Some(b"lo")).ok();
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)).into())?;
        socket.listen(BACKLOG)?;
        let listener = TcpListener::from_std(socket.into());
        Ok((Self { port: listener.local_addr()?.port() }, listener))
    }

    /// What to dial for a connection along `route`.
    pub fn address(self, route: Route) -> SocketAddr {
        let from = match route.from {
            Dialer::Peer(node) => node.into(),
            Dialer::RemoteClient => REMOTE_CLIENT,
            Dialer::DirectClient => DIRECT_CLIENT,
        };
        let address = ROUTES.to_bits() + from * SPAN + u32::from(route.to);
        (Ipv4Addr::from_bits(address), self.port).into()
    }
}

/// The next caller that names a route in a cluster of `nodes`.
pub fn accept(listener: &TcpListener, nodes: u16) -> anyhow::Result<Option<(TcpStream, Route)>> {
    loop {
        let stream = match listener.accept() {
            Ok((stream, _)) => stream,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
            Err(error) => return Err(error).context("cannot accept a connection"),
        };
        if let Some(route) = stream.local_addr().ok().and_then(|dialled| route(dialled, nodes)) {
            return Ok(Some((stream, route)));
        }
    }
}

fn route(dialled: SocketAddr, nodes: u16) -> Option<Route> {
    let IpAddr::V4(address) = dialled.ip() else { return None };
    let number = address.to_bits().checked_sub(ROUTES.to_bits())?;
    let node = |number: u32| u16::try_from(number).ok().filter(|node| *node < nodes);
    let from = match number / SPAN {
        REMOTE_CLIENT => Dialer::RemoteClient,
        DIRECT_CLIENT => Dialer::DirectClient,
        peer => Dialer::Peer(node(peer)?),
    };
    Some(Route { from, to: node(number % SPAN)? })
}
