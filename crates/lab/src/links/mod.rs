//! The links between validators, shaped outside their processes.

pub mod shaper;
pub mod wire;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::scenario::Node;
use wire::Traffic;

/// A queue holds this much of its link's time, which is about one round trip of a WAN.
const QUEUE: Duration = Duration::from_millis(100);
/// However slow its link, a queue holds a few packets.
const LEAST_QUEUE_BYTES: usize = 8 * 1500;

/// How much waits at a link of this rate before more is refused.
fn queue_bytes(mbps: f64) -> usize {
    ((mbps * 1e6 / 8.0 * QUEUE.as_secs_f64()) as usize).max(LEAST_QUEUE_BYTES)
}

/// One second of some links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The longest that a packet was held beyond its time.
    pub late: Duration,
    /// What crossed each node's uplink and downlink.
    pub traffic: Vec<(Node, (Traffic, Traffic))>,
}

/// Where the validators of one machine listen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ports {
    /// A loopback address that no other run uses, so that the ports can be the same in every run.
    pub ip: Ipv4Addr,
}

impl Ports {
    /// Both ranges are below those that the system hands out, so that nothing takes the ports of
    /// a validator while it is down.
    const FIRST_PEER_PORT: u16 = 13_000;
    const FIRST_CLIENT_PORT: u16 = 14_000;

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
}
