//! The network that really lies between the machines, with one validator on each. Needs root.
//!
//! Validators dial each other directly, and the lab only [`caps`] each machine's link. Distance and
//! loss are the real network's, so the round trips are measured instead of taken from the file.
//!
//! The port that is called says which caps a connection crosses. From the base port on:
//!
//! | port | called by | at the caller | at the validator |
//! | --- | --- | --- | --- |
//! | +1 | validators | the member's link | the member's link |
//! | +2 | `member` clients | the member's link | the member's link |
//! | +3 | direct clients and readers | | |
//! | +4 | `remote` clients | | the member's link |
//! | +5 + k | the k-th `outside` client of a machine | that client's link | the member's link |
//!
//! The first two are the validator's own, and a [`relay()`] hands the others on to the second.
//! Loopback is never capped. So a client that must cross its first validator's link runs on another
//! machine: the next one of the same region.

mod caps;
mod relay;

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::agenda::{Agenda, Item};
use super::tcp::TcpCounters;
use super::{Dialer, Route, Setup, Site, Sites, Tally};
use crate::machines::Machine;
use crate::scenario::{Fault, Node, Scenario};
pub use caps::uncap;
use caps::{Cap, Caps};
use relay::relay;

const PEERS: u16 = 1;
const CLIENTS: u16 = 2;
const DIRECT: u16 = 3;
const REMOTE: u16 = 4;
const FIRST_OUTSIDE: u16 = 5;
/// A round trip is the quickest of this many handshakes, each of which may take this long.
const HANDSHAKES: usize = 5;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Real {
    sites: Arc<Sites>,
    node: Node,
    hosts: Vec<SocketAddr>,
    /// The sites whose links are capped here: the member's, and then those of outside clients.
    capped: Vec<Site>,
    caps: Caps,
    tcp: TcpCounters,
    round_trips: Vec<(Node, Duration)>,
    epoch: Instant,
    agenda: Option<Agenda>,
    relays: JoinSet<std::io::Result<()>>,
}

/// Refuses what caps alone cannot do.
pub fn check(scenario: &Scenario, machine: Machine) -> anyhow::Result<()> {
    let (nodes, machines) = (scenario.nodes, machine.count);
    ensure!(
        usize::from(nodes) == machines,
        "--links real runs one node a machine: give {nodes} --hosts, not {machines}"
    );
    for episode in &scenario.episodes {
        if matches!(episode.fault, Fault::Delay(_) | Fault::Cut { .. }) {
            bail!(
                "--links real only caps links, so it cannot do the `{}` at {} s: use other \
                 --links, or do that to the real network and leave it out of the file",
                episode.fault.name(),
                episode.from.as_secs_f64()
            );
        }
    }
    Ok(())
}

/// The machine for clients that must cross the link of `home`.
pub fn neighbour(scenario: &Scenario, home: Node) -> Node {
    let region = |node| scenario.network.as_ref().map(|network| network.region_of(node));
    // A payee on a shard's machine would reach that shard past both links.
    let nodes = scenario.membership.all_shards().start;
    let mut others = (1..nodes).map(|step| (home + step) % nodes);
    others.find(|other| region(*other) == region(home)).unwrap_or((home + 1) % nodes)
}

impl Real {
    pub async fn build(setup: &Setup<'_>, sites: Arc<Sites>) -> anyhow::Result<Self> {
        let (node, hosts) = (setup.machine.index as Node, setup.hosts.to_vec());
        let base = hosts[0].port();
        ensure!(
            hosts.iter().all(|host| host.port() == base),
            "--links real needs the same port on all --hosts"
        );
        let mut outside_sites = vec![Vec::new(); hosts.len()];
        for (site, home) in sites.outside().filter_map(|site| Some((site, sites.home(site)?))) {
            outside_sites[usize::from(neighbour(sites.scenario(), home))].push(site);
        }
        let most = outside_sites.iter().map(Vec::len).max().unwrap_or(0);
        let end = u16::try_from(usize::from(base + FIRST_OUTSIDE) + most)
            .context("too few ports are left for the outside clients: lower --base-port")?;
        let outside_sites = outside_sites.swap_remove(node.into());

        let mut relays = JoinSet::new();
        for port in base + DIRECT..end {
            let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await;
            let listener = listener
                .with_context(|| format!("cannot listen on {port}: choose another --base-port"))?;
            relays.spawn(relay(listener, (Ipv4Addr::LOCALHOST, base + CLIENTS).into()));
        }

        let member = Cap {
            dialled: vec![base + PEERS, base + CLIENTS],
            listening: (base + PEERS..end).filter(|port| *port != base + DIRECT).collect(),
            queue: sites.queue(node.into()),
        };
        let outside = outside_sites.iter().zip(base + FIRST_OUTSIDE..).map(|(site, port)| Cap {
            dialled: vec![port],
            listening: Vec::new(),
            queue: sites.queue(*site),
        });
        let others = (0..).zip(&hosts).filter(|(other, _)| *other != node);
        let addresses: Vec<_> = others.clone().map(|(_, host)| host.ip()).collect();
        let caps = [member].into_iter().chain(outside).collect();
        let caps = Caps::install(caps, &addresses, setup.programs)?;

        let round_trips = others.map(|(other, host)| async move {
            Ok((other, round_trip((host.ip(), base + DIRECT).into()).await?))
        });
        let round_trips = join_all(round_trips).await.into_iter().collect::<anyhow::Result<_>>()?;
        let capped = [node.into()].into_iter().chain(outside_sites).collect();
        let (epoch, agenda, tcp) = (Instant::now(), None, TcpCounters::open()?);
        let mut real =
            Self { sites, node, hosts, capped, caps, tcp, round_trips, epoch, agenda, relays };
        real.set_rates(None)?;
        Ok(real)
    }

    /// What of the file is left to the real network.
    pub fn remark(&self) -> String {
        let tcp = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control");
        format!(
            "distance, jitter, loss and traces' delays were the real network's, not the file's; \
             TCP's default was {}",
            tcp.as_deref().map_or("unknown", str::trim)
        )
    }

    pub fn round_trips(&self) -> &[(Node, Duration)] {
        &self.round_trips
    }

    /// Where `node` listens for peers, and for clients.
    pub fn listeners(&self, node: Node) -> [SocketAddr; 2] {
        let host = self.hosts[usize::from(node)];
        let ip = if node == self.node { Ipv4Addr::UNSPECIFIED.into() } else { host.ip() };
        [PEERS, CLIENTS].map(|offset| (ip, host.port() + offset).into())
    }

    /// The addresses by which clients call the validator of this machine.
    pub fn client_ips(&self) -> Vec<IpAddr> {
        vec![Ipv4Addr::LOCALHOST.into(), self.hosts[usize::from(self.node)].ip()]
    }

    pub fn address(&self, Route { from, to }: Route) -> SocketAddr {
        let host = self.hosts[usize::from(to)];
        let offset = match from {
            Dialer::Peer(_) => PEERS,
            // So a client that has moved to the validator of the machine it runs on has it for
            // free.
            _ if to == self.node => return (Ipv4Addr::LOCALHOST, host.port() + CLIENTS).into(),
            Dialer::MemberClient(_) => CLIENTS,
            Dialer::DirectClient => DIRECT,
            Dialer::RemoteClient => REMOTE,
            Dialer::OutsideClient(site) => {
                let nth = self.capped[1..].iter().position(|capped| *capped == site);
                FIRST_OUTSIDE + nth.expect("only clients that run here dial from here") as u16
            }
        };
        (host.ip(), host.port() + offset).into()
    }

    pub fn begin(&mut self, start: Instant) {
        self.agenda = Some(Agenda::new(self.sites.scenario(), start - self.epoch));
    }

    /// Acts out the next second of the scenario.
    pub async fn next_tally(&mut self) -> anyhow::Result<Tally> {
        let mut late = Duration::ZERO;
        loop {
            if let Some(ended) = self.relays.try_join_next() {
                ended?.context("a relay for clients has failed")?;
            }
            let agenda = self.agenda.as_mut().context("the load has no start yet")?;
            let due = agenda.deadline();
            sleep(due.saturating_sub(self.epoch.elapsed())).await;
            match agenda.pop(due) {
                Some(Item::Change(time)) => {
                    self.set_rates(Some(time))?;
                    late = late.max(self.epoch.elapsed().saturating_sub(due));
                }
                Some(Item::Tally) => {
                    let traffic = vec![(self.node, self.caps.take_traffic()?)];
                    let repairs = vec![(self.node, self.tcp.take()?)];
                    return Ok(Tally { late, traffic, repairs, lost_packets: 0 });
                }
                Some(Item::Start) | None => drop((self.caps.take_traffic()?, self.tcp.take()?)),
            }
        }
    }

    fn set_rates(&mut self, time: Option<Duration>) -> anyhow::Result<()> {
        let conditions = self.sites.conditions(time);
        self.caps.set(self.capped.iter().map(|site| conditions.link(*site)))
    }
}

/// A refusal takes one round trip too, so the other machine need not be listening yet.
async fn round_trip(address: SocketAddr) -> anyhow::Result<Duration> {
    let mut times = Vec::new();
    for _ in 0..HANDSHAKES {
        let start = Instant::now();
        match timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Err(error)) if error.kind() != ErrorKind::ConnectionRefused => {}
            Ok(_) => times.push(start.elapsed()),
            Err(_) => {}
        }
    }
    let quickest = times.into_iter().min();
    quickest.with_context(|| format!("{address} does not answer: open the ports after --base-port"))
}
