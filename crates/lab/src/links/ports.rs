//! The addresses at which the processes of a run listen.

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::scenario::Node;

/// Where the validators at one address listen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ports {
    /// An address that no other run uses, so that the ports can be the same in every run.
    pub ip: Ipv4Addr,
}

impl Ports {
    /// All ranges are below those that the system hands out, so that nothing takes the ports of
    /// a validator while it is down.
    const FIRST_PEER_PORT: u16 = 13_000;
    const FIRST_CLIENT_PORT: u16 = 14_000;
    const GATEWAY_PORTS: std::ops::Range<u16> = 24_000..32_000;

    /// The ports at an address made from the id of this process, which has at most 22 bits.
    pub fn of_this_process() -> Self {
        Self {
            ip: Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() + std::process::id()),
        }
    }

    /// Where `node` listens for its peers.
    pub fn peers(self, node: Node) -> SocketAddr {
        (self.ip, Self::FIRST_PEER_PORT + node).into()
    }

    /// Where `node` listens for clients.
    pub fn clients(self, node: Node) -> SocketAddr {
        (self.ip, Self::FIRST_CLIENT_PORT + node).into()
    }

    /// Where gateways can listen for their applications.
    pub fn gateways(self) -> impl Iterator<Item = SocketAddr> {
        Self::GATEWAY_PORTS.map(move |port| (self.ip, port).into())
    }

    pub(super) fn both(self, node: Node) -> [SocketAddr; 2] {
        [self.peers(node), self.clients(node)]
    }
}
