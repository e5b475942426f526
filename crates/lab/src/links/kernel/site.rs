//! One validator's corner of the network: its host, and the router that is its link.
//!
//! ```text
//! host: eth0 ── lan :router: wan ── hub
//!       netem   tbf (down)   tbf (up), black holes
//! ```
//!
//! The queues are a hop away from the sender. On its own device TCP would see them and hold back,
//! and they would never fill or drop as those of a real network do.

use std::fmt::Write;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use procfs::FromRead;
use procfs::net::InterfaceDeviceStatus;

use super::namespace::Namespace;
use crate::links::queue_bytes;
use crate::scenario::{Link, Node, Scenario, Weather};

/// The hub's address is also the one from which remote clients call.
const HUB: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 1);
const ROUTER: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 2);
/// Stands for no cap, so that the queues and their counters are always there.
const UNCAPPED_MBPS: f64 = 40_000.0;
/// A token bucket needs some slack for late timers.
const BURST: Duration = Duration::from_millis(2);
/// The most frames that a sender hands over as one packet. Every bucket has room for that: a queued
/// packet that is larger than a newly lowered burst would never leave, and wedge the link for good.
const PACKET_FRAMES: usize = 4;
const LEAST_BURST_BYTES: usize = (PACKET_FRAMES + 1) * 1514;

pub struct Site {
    node: Node,
    pub host: Arc<Namespace>,
    router: Namespace,
    /// What is in force, so that only changes cost a command.
    link: Option<Link>,
    unreachable: Vec<Ipv4Addr>,
    counted: (u64, u64),
}

/// Each region is a /16, so that one filter finds all its nodes.
pub fn address(scenario: &Scenario, node: Node) -> Ipv4Addr {
    let region = scenario.network.as_ref().map_or(0, |network| network.region_of(node));
    let [high, low] = (node + 1).to_be_bytes();
    Ipv4Addr::new(10, region as u8, high, low)
}

impl Site {
    pub fn build(scenario: &Scenario, node: Node, hub: &Namespace) -> anyhow::Result<Self> {
        let (host, router) = (Namespace::new()?, Namespace::new()?);
        let (own, host_path, hub_path) = (address(scenario, node), host.path(), hub.path());
        let (host_path, hub_path) = (host_path.display(), hub_path.display());
        let commands = format!(
            "link add name lan up type veth peer name eth0 netns {host_path}
            link add name wan up type veth peer name site{node} netns {hub_path}
            address add {ROUTER}/32 dev lan
            address add {ROUTER}/32 dev wan
            route add {own}/32 dev lan
            route add default via {HUB} dev wan onlink\n"
        );
        router.run("ip", &commands)?;
        let commands = format!(
            "link set eth0 up gso_max_segs {PACKET_FRAMES}
            address add {own}/32 dev eth0
            route add default via {ROUTER} dev eth0 onlink\n"
        );
        host.run("ip", &commands)?;
        let commands = format!(
            "link set site{node} up gso_max_segs {PACKET_FRAMES}
            address add {HUB}/32 dev site{node}
            route add {own}/32 via {ROUTER} dev site{node} onlink\n"
        );
        hub.run("ip", &commands)?;
        let host = Arc::new(host);
        Ok(Self { node, host, router, link: None, unreachable: Vec::new(), counted: (0, 0) })
    }

    pub fn set_weather(
        &mut self,
        scenario: &Scenario,
        weather: &Weather,
        has_netem: bool,
    ) -> anyhow::Result<()> {
        let link = weather.link(self.node);
        let before = self.link.replace(link);
        if before != Some(link) {
            self.router
                .run("tc", &(bucket("wan", link.up_mbps) + &bucket("lan", link.down_mbps)))?;
        }
        if has_netem && before.map(|link| link.extra_delay) != Some(link.extra_delay) {
            self.host.run("tc", &self.delays(scenario, link.extra_delay, before.is_none())?)?;
        }

        let others = (0..scenario.nodes).filter(|node| *node != self.node).map(Some).chain([None]);
        let unreachable: Vec<_> = others
            .filter(|other| !weather.reaches(Some(self.node), *other))
            .map(|other| other.map_or(HUB, |node| address(scenario, node)))
            .collect();
        if unreachable != self.unreachable {
            let mut commands = String::new();
            for healed in self.unreachable.iter().filter(|old| !unreachable.contains(old)) {
                writeln!(commands, "route delete blackhole {healed}/32")?;
            }
            for cut in &unreachable {
                writeln!(commands, "route replace blackhole {cut}/32")?;
            }
            self.router.run("ip", &commands)?;
            self.unreachable = unreachable;
        }
        Ok(())
    }

    /// A class for each region that delays what is sent there. Clients are in the node's own.
    fn delays(&self, scenario: &Scenario, extra: Duration, is_new: bool) -> anyhow::Result<String> {
        let (own, one_way, jitter) = match &scenario.network {
            Some(network) => {
                let own = network.region_of(self.node);
                (own, network.one_way[own].as_slice(), network.jitter)
            }
            None => (0, [Duration::ZERO].as_slice(), Duration::ZERO),
        };
        let mut commands = String::new();
        if is_new {
            writeln!(commands, "qdisc add dev eth0 root handle 1: htb default {:x}", own + 1)?;
        }
        for (region, delay) in one_way.iter().enumerate() {
            let (class, rate) =
                (format!("1:{:x}", region + 1), format!("rate {UNCAPPED_MBPS}mbit"));
            if is_new {
                writeln!(commands, "class add dev eth0 parent 1: classid {class} htb {rate}")?;
                let filter = format!("u32 match ip dst 10.{region}.0.0/16 flowid {class}");
                writeln!(commands, "filter add dev eth0 parent 1: protocol ip {filter}")?;
            }
            // Netem's jitter goes both ways, and reorders packets unless it is given a rate.
            let (mean, spread) =
                ((*delay + extra + jitter / 2).as_micros(), jitter.as_micros() / 2);
            let netem = format!("netem limit 1000000 delay {mean}us {spread}us {rate}");
            writeln!(commands, "qdisc replace dev eth0 parent {class} {netem}")?;
        }
        Ok(commands)
    }

    /// The bytes that went up and down since this was last asked.
    pub fn take_bytes(&mut self) -> anyhow::Result<(u64, u64)> {
        let table = self.router.enter(|| std::fs::read("/proc/thread-self/net/dev"))?;
        let devices = InterfaceDeviceStatus::from_read(table.as_slice())?.0;
        let sent = |name| devices.get(name).map_or(0, |device| device.sent_bytes);
        let (up, down) = std::mem::replace(&mut self.counted, (sent("wan"), sent("lan")));
        Ok((self.counted.0 - up, self.counted.1 - down))
    }
}

/// A link with a cap of zero is down, which the black holes see to.
fn bucket(device: &str, mbps: Option<f64>) -> String {
    let mbps = mbps.filter(|mbps| *mbps > 0.0).unwrap_or(UNCAPPED_MBPS).min(UNCAPPED_MBPS);
    let burst = ((mbps * 1e6 / 8.0 * BURST.as_secs_f64()) as usize).max(LEAST_BURST_BYTES);
    let limit = queue_bytes(mbps);
    format!(
        "qdisc replace dev {device} root handle 1: tbf rate {mbps}mbit burst {burst} limit {limit}\n"
    )
}
