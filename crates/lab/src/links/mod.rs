//! The links between validators and to their clients, shaped outside their processes.
//!
//! [`Sites`] says who is behind which link. There are three [`Kind`]s of network between them. In
//! each, a validator or a client is ordinary code that was given ordinary addresses.

mod agenda;
mod iproute;
mod kernel;
mod ports;
mod queue;
mod real;
mod setup;
pub mod shaper;
mod shapers;
mod sites;
mod tally;
mod tcp;
pub mod wire;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use tidelog_node::config::Listen;

use crate::machines::Machine;
use crate::scenario::{Node, Scenario};
use kernel::Kernel;
pub use kernel::PacketLink;
pub use ports::Ports;
use real::Real;
pub use real::uncap;
pub use setup::Setup;
pub(crate) use setup::instant;
use shapers::Shapers;
pub use shapers::shape;
pub use sites::{Conditions, Dialer, Route, Site, Sites};
pub use tally::{Carried, Tally, Traffic};
pub use tcp::Repairs;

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
            Way::Kernel(kernel) => kernel.begin(instant(start))?,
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
