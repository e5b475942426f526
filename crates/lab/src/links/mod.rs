//! The links between validators and to their clients, shaped outside their processes.
//!
//! [`Sites`] says who is behind which link. There are three [`Kind`]s of network between them. In
//! each, a validator or a client is ordinary code that was given ordinary addresses.

mod agenda;
mod iproute;
mod kernel;
mod queue;
mod real;
pub mod shaper;
mod shapers;
mod sites;
pub mod wire;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tidelog_node::config::Listen;

use crate::children::Programs;
use crate::machines::Machine;
use crate::scenario::{Node, Scenario};
use kernel::Kernel;
pub use kernel::PacketLink;
use real::Real;
pub use real::uncap;
use shapers::Shapers;
pub use shapers::shape;
pub use sites::{Conditions, Dialer, Route, Site, Sites};

/// What lies between the links.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// A model of TCP in the lab's own processes; needs no privilege.
    User,
    /// The kernel's transport between network namespaces; needs root, and one machine.
    Kernel,
    /// The network between --hosts, with a cap on each; needs root, and a machine for each
    /// validator.
    Real,
}

impl Kind {
    /// To be called before any other thread is started. For kernel links it moves the lab out of
    /// the machine's network.
    pub fn prepare(self) -> anyhow::Result<()> {
        if self == Self::Kernel { kernel::isolate() } else { Ok(()) }
    }

    /// Refuses a run that such links cannot give what its file asks for.
    pub fn check(self, scenario: &Scenario, machine: Machine) -> anyhow::Result<()> {
        match self {
            Self::User => {}
            Self::Kernel => ensure!(machine.count == 1, "--links kernel works on one machine only"),
            Self::Real => real::check(scenario, machine)?,
        }
        Ok(())
    }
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

/// The links of one machine's validators and clients. Dropping them takes them down.
pub struct Links {
    sites: Arc<Sites>,
    machine: Machine,
    way: Way,
}

enum Way {
    /// Nothing needs shaping, so nothing stands in between.
    Loopback,
    User(Shapers),
    Kernel(Kernel),
    Real(Box<Real>),
}

impl Links {
    /// Builds them as they are before the load. `kind` must have been prepared and checked.
    pub async fn build(kind: Kind, setup: &Setup<'_>) -> anyhow::Result<Self> {
        let (sites, machine) = (Sites::new(setup.scenario.clone()), setup.machine);
        let is_shaped = setup.scenario.shapes_links() || !sites.outside().is_empty();
        let way = match kind {
            Kind::User if machine.count == 1 && !is_shaped => Way::Loopback,
            Kind::User => Way::User(Shapers::spawn(setup).await?),
            Kind::Kernel => Way::Kernel(Kernel::build(&sites)?),
            Kind::Real => Way::Real(Box::new(Real::build(setup, sites.clone()).await?)),
        };
        Ok(Self { sites, machine, way })
    }

    /// Who is behind which of them.
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// How they are shaped, in words for the report.
    pub fn description(&self) -> &'static str {
        match &self.way {
            Way::Loopback => "not shaped",
            Way::User(_) => "user space",
            Way::Kernel(_) => "kernel",
            Way::Real(_) => "real",
        }
    }

    /// What else a reader of the report must know about them.
    pub fn remark(&self) -> Option<String> {
        match &self.way {
            Way::Loopback | Way::User(_) => None,
            Way::Kernel(kernel) => kernel.remark(),
            Way::Real(real) => Some(real.remark()),
        }
    }

    /// The round trips from this machine to the other validators, where the file does not fix them.
    pub fn round_trips(&self) -> &[(Node, Duration)] {
        if let Way::Real(real) = &self.way { real.round_trips() } else { &[] }
    }

    /// The network namespace in which `dialer` must open its sockets, if not the lab's.
    pub fn namespace(&self, dialer: Dialer) -> Option<PathBuf> {
        let Way::Kernel(kernel) = &self.way else { return None };
        Some(kernel.namespace(self.sites.of(dialer)?))
    }

    /// Whether this machine runs a client that calls as `dialer`, and starts at `home`.
    pub fn runs_client(&self, dialer: Dialer, home: Node) -> bool {
        self.machine.hosts(match self.way {
            Way::Real(_) if !(Route { from: dialer, to: home }).is_free() => {
                real::neighbour(self.sites.scenario(), home)
            }
            _ => home,
        })
    }

    /// Where `node` must listen.
    pub fn listen(&self, node: Node) -> Listen {
        let [peers, clients] = match &self.way {
            Way::Loopback | Way::User(_) => Ports::of_this_process().both(node),
            Way::Kernel(_) => Kernel::ports(node).both(node),
            Way::Real(real) => real.listeners(node),
        };
        Listen { peers, clients }
    }

    /// Every address that a client on any machine dials for `node`, which runs on this one.
    pub fn client_ips(&self, node: Node) -> Vec<IpAddr> {
        match &self.way {
            Way::Loopback | Way::Kernel(_) => vec![self.listen(node).clients.ip()],
            Way::User(_) => vec![self.listen(node).clients.ip(), shaper::listener_ip(node).into()],
            Way::Real(real) => real.client_ips(),
        }
    }

    /// What a caller on this machine dials to be connected along `route`.
    pub fn address(&self, route: Route) -> SocketAddr {
        match (&self.way, route.from) {
            (Way::User(shapers), _) => shapers.address(route),
            (Way::Real(real), _) => real.address(route),
            (Way::Loopback | Way::Kernel(_), Dialer::Peer(_)) => self.listen(route.to).peers,
            (Way::Loopback | Way::Kernel(_), _) => self.listen(route.to).clients,
        }
    }

    /// Says when the load starts, which must be in the future.
    pub async fn begin(&mut self, start: SystemTime) -> anyhow::Result<()> {
        match &mut self.way {
            Way::Loopback => {}
            Way::User(shapers) => shapers.begin(start).await?,
            Way::Kernel(kernel) => kernel.begin(instant(start)),
            Way::Real(real) => real.begin(instant(start)),
        }
        Ok(())
    }

    /// Waits for the next second to end. Only while this is awaited do the links surely follow the
    /// scenario. Links that are not shaped have nothing to tell, ever.
    pub async fn next_tally(&mut self) -> anyhow::Result<Tally> {
        match &mut self.way {
            Way::Loopback => std::future::pending().await,
            Way::User(shapers) => shapers.next_tally().await,
            Way::Kernel(kernel) => kernel.next_tally().await,
            Way::Real(real) => real.next_tally().await,
        }
    }
}

/// The wall clock's `time`, on the clock that never jumps. A time that is past becomes now.
pub(crate) fn instant(time: SystemTime) -> Instant {
    Instant::now() + time.duration_since(SystemTime::now()).unwrap_or_default()
}

/// One second of some links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The longest that a packet, or a change of a cap, was held beyond its time.
    pub late: Duration,
    /// The packets that were lost because the lab could not keep up, and not as the file says.
    pub lost_packets: u64,
    /// What crossed each member's link.
    pub traffic: Vec<(Node, Traffic)>,
}

impl Tally {
    /// Adds the same second of other links.
    fn add(&mut self, other: Self) {
        self.late = self.late.max(other.late);
        self.lost_packets += other.lost_packets;
        self.traffic.extend(other.traffic);
    }
}

/// What crossed one link, headers included.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// What was sent from behind it.
    pub up: Carried,
    /// What was received.
    pub down: Carried,
}

/// What came to one direction of a link.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Carried {
    /// What it took.
    pub bytes: u64,
    /// What found its queue full.
    pub dropped_bytes: u64,
}

/// Where the validators at one address listen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ports {
    /// An address that no other run uses, so that the ports can be the same in every run.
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

    fn both(self, node: Node) -> [SocketAddr; 2] {
        [self.peers(node), self.clients(node)]
    }
}
