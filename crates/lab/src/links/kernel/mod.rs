//! The kernel's own transport between network namespaces on one machine. Needs root.
//!
//! ```text
//! the lab ── veth ── a member: validator, clients ── TUN ── delay line ── TUN ── another site
//! ```
//!
//! Every [site](super::sites) is a namespace, and all that lies between two sites is the
//! [`delay_line`], which works on IP packets and needs no `netem`. The lab itself runs in one more
//! namespace, with an unshaped way to each member for its readers and direct clients. So the
//! machine's own network is not touched, and nothing is left of all this when the lab has ended.

mod delay_line;
mod device;
mod link;
mod namespace;

use std::fmt::Write;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;

use super::tcp::TcpCounters;
use super::{Ports, Site, Sites, Tally, iproute};
use crate::scenario::Node;
use delay_line::DelayLine;
use device::Overflow;
pub use link::PacketLink;
use namespace::Namespace;
pub use namespace::isolate;

const LAB_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 1);
/// The lab's own way to a member is as cheap as loopback.
const LAB_MTU: usize = 65_535;

pub struct Kernel {
    namespaces: Vec<Namespace>,
    overflows: Vec<Overflow>,
    /// Those of the members, in order.
    tcp: Vec<TcpCounters>,
    delay_line: DelayLine,
    /// Whether CUBIC is chosen by the routes, because it could not be the namespaces' default.
    is_cubic_routed: bool,
}

impl Kernel {
    /// The calling thread must have been [`isolate`]d.
    pub fn build(sites: &Arc<Sites>) -> anyhow::Result<Self> {
        let routes = iproute::run("ip", "route show\n")?;
        ensure!(routes.trim_ascii() == b"[]", "the lab is not in a network namespace of its own");
        let (lab, is_cubic_routed) = (Namespace::current()?, !namespace::default_to_cubic());
        let options = if is_cubic_routed { "congctl cubic" } else { "" };

        let (mut namespaces, mut devices, mut overflows) = (Vec::new(), Vec::new(), Vec::new());
        let (mut lab_commands, mut tcp) = (String::new(), Vec::new());
        for site in 0..sites.count() {
            let (own, lab) = (device::address(site), lab.path());
            let (namespace, (device, overflow)) = Namespace::new(|| {
                namespace::default_to_cubic();
                if sites.member(site).is_some() {
                    let commands = format!(
                        "link add lab up mtu {LAB_MTU} type veth peer name node{site} netns {}
                        address add {own}/32 dev lab
                        route add {LAB_ADDRESS}/32 dev lab {options}\n",
                        lab.display()
                    );
                    iproute::run("ip", &commands)?;
                    tcp.push(TcpCounters::open()?);
                    writeln!(
                        lab_commands,
                        "link set node{site} up mtu {LAB_MTU}
                        address add {LAB_ADDRESS}/32 dev node{site}
                        route add {own}/32 dev node{site} {options}"
                    )?;
                }
                device::open(site, options)
            })?;
            namespaces.push(namespace);
            devices.push(device);
            overflows.push(overflow);
        }
        iproute::run("ip", &lab_commands)?;
        let delay_line = DelayLine::spawn(sites, devices)?;
        Ok(Self { namespaces, overflows, tcp, delay_line, is_cubic_routed })
    }

    pub fn remark(&self) -> Option<String> {
        let remark = "CUBIC is set on the routes, as this machine's default is another: only a \
                      socket that is already connected can choose its own congestion control";
        self.is_cubic_routed.then(|| remark.into())
    }

    pub fn namespace(&self, site: Site) -> PathBuf {
        self.namespaces[site].path()
    }

    /// Where `node` listens, for callers from any site and from the lab.
    pub fn ports(node: Node) -> Ports {
        Ports { ip: device::address(node.into()) }
    }

    pub fn begin(&mut self, start: Instant) -> anyhow::Result<()> {
        self.delay_line.begin(start);
        self.tcp.iter_mut().try_for_each(|counters| counters.take().map(drop))
    }

    pub async fn next_tally(&mut self) -> anyhow::Result<Tally> {
        let mut tally = self.delay_line.next_tally().await?;
        for overflow in &mut self.overflows {
            tally.lost_packets += overflow.take()?;
        }
        for (node, counters) in (0..).zip(&mut self.tcp) {
            tally.repairs.push((node, counters.take()?));
        }
        Ok(tally)
    }
}
