//! Links that the kernel shapes: real TCP through real queues with real drops. Needs root.
//!
//! Every validator has a site of its own, and a hub routes between the sites. The machine's own
//! network is not touched: clients reach the validators through relays.

mod namespace;
mod relay;
mod site;

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::task::JoinSet;

use super::wire::{Dialer, Route};
use super::{Ports, Tally, Traffic};
use crate::scenario::{Node, Scenario};
use namespace::Namespace;
use relay::relay;
use site::Site;

pub struct Kernel {
    scenario: Arc<Scenario>,
    sites: Vec<Site>,
    /// Where remote clients call each node.
    remote_ports: Vec<SocketAddr>,
    has_netem: bool,
    start: SystemTime,
    changes: VecDeque<Duration>,
    /// The end of the second that is being tallied.
    second: Duration,
    _relays: JoinSet<std::io::Result<()>>,
}

impl Kernel {
    pub fn build(scenario: Arc<Scenario>) -> anyhow::Result<Self> {
        let has_netem = Namespace::new()?.run("tc", "qdisc add dev lo root netem\n").is_ok();
        let hub = Arc::new(Namespace::new()?);
        let (ports, weather) = (Ports::of_this_process(), scenario.weather(None));
        let (mut sites, mut remote_ports, mut relays) = (Vec::new(), Vec::new(), JoinSet::new());
        for node in 0..scenario.nodes {
            let mut site = Site::build(&scenario, node, &hub)?;
            site.set_weather(&scenario, &weather, has_netem)?;

            // A client port is on loopback, in here too. So a remote client takes two relays.
            let port = ports.clients(node);
            let outside = SocketAddr::from((site::address(&scenario, node), port.port()));
            let direct = TcpListener::bind(port)?;
            let remote = TcpListener::bind((ports.ip, 0))?;
            remote_ports.push(remote.local_addr()?);
            let arrived = site.host.enter(|| TcpListener::bind(outside))?;
            relays.spawn(relay(direct, site.host.clone(), port));
            relays.spawn(relay(remote, hub.clone(), outside));
            relays.spawn(relay(arrived, site.host.clone(), port));
            sites.push(site);
        }
        Ok(Self {
            changes: scenario.weather_changes().into(),
            scenario,
            sites,
            remote_ports,
            has_netem,
            start: SystemTime::now(),
            second: Duration::ZERO,
            _relays: relays,
        })
    }

    pub fn adds_delay(&self) -> bool {
        self.has_netem
    }

    pub fn namespace(&self, node: Node) -> PathBuf {
        self.sites[usize::from(node)].host.path()
    }

    pub fn peer_port(&self, node: Node) -> SocketAddr {
        (site::address(&self.scenario, node), Ports::of_this_process().peers(node).port()).into()
    }

    pub fn address(&self, route: Route) -> SocketAddr {
        match route.from {
            Dialer::Peer(_) => self.peer_port(route.to),
            Dialer::RemoteClient => self.remote_ports[usize::from(route.to)],
            Dialer::DirectClient => Ports::of_this_process().clients(route.to),
        }
    }

    pub fn begin(&mut self, start: SystemTime) {
        self.start = start;
    }

    /// Acts out the next second of the weather.
    pub async fn next_tally(&mut self) -> anyhow::Result<Tally> {
        if self.second.is_zero() {
            self.sleep_until(Duration::ZERO).await;
            self.tally()?;
        }
        self.second += Duration::from_secs(1);
        while let Some(time) = self.changes.pop_front_if(|time| *time < self.second) {
            self.sleep_until(time).await;
            let weather = self.scenario.weather(Some(time));
            for site in &mut self.sites {
                site.set_weather(&self.scenario, &weather, self.has_netem)?;
            }
        }
        self.sleep_until(self.second).await;
        self.tally()
    }

    fn tally(&mut self) -> anyhow::Result<Tally> {
        let traffic = (0..).zip(&mut self.sites).map(|(node, site)| {
            let (up_bytes, down_bytes) = site.take_bytes()?;
            Ok((node, Traffic { up_bytes, down_bytes, dropped_bytes: 0 }))
        });
        Ok(Tally { late: Duration::ZERO, traffic: traffic.collect::<anyhow::Result<_>>()? })
    }

    async fn sleep_until(&self, time: Duration) {
        let wait = (self.start + time).duration_since(SystemTime::now());
        tokio::time::sleep(wait.unwrap_or_default()).await;
    }
}
