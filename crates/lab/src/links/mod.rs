//! The links between validators, shaped outside their processes.
//!
//! By default, validators dial each other through [`shaper`]s, which run the model in [`wire`] and
//! need no privilege. The kernel can do the shaping instead, to confirm a result on real TCP.
//! Either way a validator is an ordinary process that was given ordinary addresses.

mod kernel;
pub mod shaper;
mod shapers;
pub mod wire;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::children::Programs;
use crate::machines::Machine;
use crate::scenario::{Node, Scenario};
use kernel::Kernel;
use shapers::Shapers;
pub use shapers::shape;
use wire::{Dialer, Route};

/// A queue holds this much of its link's time, which is about one round trip of a WAN.
const QUEUE: Duration = Duration::from_millis(100);
/// However slow its link, a queue holds a few packets.
const LEAST_QUEUE_BYTES: usize = 8 * 1500;

/// How much waits at a link of this rate before more is refused.
fn queue_bytes(mbps: f64) -> usize {
    ((mbps * 1e6 / 8.0 * QUEUE.as_secs_f64()) as usize).max(LEAST_QUEUE_BYTES)
}

/// Who shapes the links.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// The lab's own processes; needs no privilege.
    User,
    /// Network namespaces and tc; needs root, and one machine.
    Kernel,
}

/// What the links of one machine are built from.
pub struct Setup<'a> {
    /// The scenario.
    pub scenario: &'a Arc<Scenario>,
    /// The file that it came from.
    pub file: &'a Path,
    /// This machine.
    pub machine: Machine,
    /// Every machine's address and first port.
    pub hosts: &'a [SocketAddr],
    /// The same on all machines of one run.
    pub run: u64,
    /// What starts the shapers.
    pub programs: &'a Programs,
}

/// The links of one machine's validators. Dropping them takes them down.
pub struct Links(Way);

enum Way {
    /// Nothing needs shaping, so nothing stands in between.
    Loopback,
    User(Shapers),
    Kernel(Kernel),
}

impl Links {
    /// Builds them as they are before the load.
    pub async fn build(kind: Kind, setup: &Setup<'_>) -> anyhow::Result<Self> {
        let is_alone = setup.machine.count == 1;
        Ok(Self(match kind {
            Kind::Kernel => {
                anyhow::ensure!(is_alone, "--links kernel works on one machine only");
                Way::Kernel(Kernel::build(setup.scenario.clone())?)
            }
            Kind::User if is_alone && !setup.scenario.shapes_links() => Way::Loopback,
            Kind::User => Way::User(Shapers::spawn(setup).await?),
        }))
    }

    /// How they are shaped, in words for the report.
    pub fn description(&self) -> &'static str {
        match &self.0 {
            Way::Loopback => "not shaped",
            Way::User(_) => "user space",
            Way::Kernel(kernel) if kernel.adds_delay() => "kernel",
            Way::Kernel(_) => "kernel, with no delays: it lacks netem",
        }
    }

    /// The network namespace in which `node` must run, if not the lab's.
    pub fn namespace(&self, node: Node) -> Option<PathBuf> {
        match &self.0 {
            Way::Kernel(kernel) => Some(kernel.namespace(node)),
            Way::Loopback | Way::User(_) => None,
        }
    }

    /// Where `node` must listen for its peers.
    pub fn peer_port(&self, node: Node) -> SocketAddr {
        match &self.0 {
            Way::Kernel(kernel) => kernel.peer_port(node),
            Way::Loopback | Way::User(_) => Ports::of_this_process().peers(node),
        }
    }

    /// What a caller on this machine dials to be connected along `route`.
    pub fn address(&self, route: Route) -> SocketAddr {
        match (&self.0, route.from) {
            (Way::User(shapers), _) => shapers.address(route),
            (Way::Kernel(kernel), _) => kernel.address(route),
            (Way::Loopback, Dialer::Peer(_)) => self.peer_port(route.to),
            (Way::Loopback, _) => Ports::of_this_process().clients(route.to),
        }
    }

    /// Says when the load starts, which must be in the future.
    pub async fn begin(&mut self, start: SystemTime) -> anyhow::Result<()> {
        match &mut self.0 {
            Way::Loopback => {}
            Way::User(shapers) => shapers.begin(start).await?,
            Way::Kernel(kernel) => kernel.begin(start),
        }
        Ok(())
    }

    /// Waits for the next second to end. Only while this is awaited do the links surely follow the
    /// scenario. Links that are not shaped have nothing to tell, ever.
    pub async fn next_tally(&mut self) -> anyhow::Result<Tally> {
        match &mut self.0 {
            Way::Loopback => std::future::pending().await,
            Way::User(shapers) => shapers.next_tally().await,
            Way::Kernel(kernel) => kernel.next_tally().await,
        }
    }
}

/// One second of some links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The longest that a packet was held beyond its time.
    pub late: Duration,
    /// What crossed each node's uplink and downlink.
    pub traffic: Vec<(Node, Traffic)>,
}

/// What crossed one node's link, headers included.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// What it sent.
    pub up_bytes: u64,
    /// What it received.
    pub down_bytes: u64,
    /// What found its downlink full. The kernel's links do not count this.
    pub dropped_bytes: u64,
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
