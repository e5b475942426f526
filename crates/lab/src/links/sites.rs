//! Who is behind which link, and what lies between two links. Every kind of links builds on this.
//!
//! A *site* is whatever has one uplink and one downlink. Sites are numbered in this order:
//!
//! | site | holds | its link | its region |
//! | --- | --- | --- | --- |
//! | one for each member | a validator and its `member` clients | the file's | the validator's |
//! | one for each `outside` client | that client | its load's `mbps` | its first validator's |
//! | one for each payee with `mbps` | that reader | its `mbps` | its validator's |
//! | the last | all `remote` clients | no cap | that of whomever they call |
//!
//! Only members are ever inside a cut. When the load ends, the caps of outside clients lift too.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::scenario::{Link, Node, Place, Scenario, Weather};

/// The number of a site. That of a member is its validator's index.
pub type Site = usize;

/// Who calls whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The caller.
    pub from: Dialer,
    /// The validator that is called.
    pub to: Node,
}

/// The caller of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dialer {
    /// Another validator. Both links are crossed.
    Peer(Node),
    /// A client in this member's building. Both links are crossed, unless it calls that member.
    MemberClient(Node),
    /// The client that has this site to itself. Its link and the validator's are crossed.
    OutsideClient(Site),
    /// A client in the validator's region. Only the validator's link is crossed.
    RemoteClient,
    /// A client that no link, distance or cut holds up.
    DirectClient,
}

impl Route {
    /// Whether it crosses no link.
    pub fn is_free(self) -> bool {
        self.from == Dialer::DirectClient || self.from == Dialer::MemberClient(self.to)
    }
}

/// All the sites of a scenario.
#[derive(Debug)]
pub struct Sites {
    scenario: Arc<Scenario>,
    /// By table, and then by first validator.
    outside: Vec<OutsideClient>,
}

#[derive(Debug)]
struct OutsideClient {
    /// The place of its load, or of its reader counted on from the last load.
    table: usize,
    home: Node,
    mbps: f64,
}

/// The links of all sites at one time.
pub struct Conditions {
    weather: Weather,
    members: Node,
    links: Vec<Link>,
}

impl Sites {
    /// The sites of `scenario`.
    pub fn new(scenario: Arc<Scenario>) -> Arc<Self> {
        let mut outside = Vec::new();
        for (index, load) in scenario.loads.iter().enumerate() {
            let Place::Outside { mbps } = load.place else { continue };
            for &home in &load.nodes {
                let client = |_| OutsideClient { table: index, home, mbps };
                outside.extend((0..load.clients_per_node).map(client));
            }
        }
        for (index, terms, nodes) in scenario.payees() {
            let (table, Some(mbps)) = (scenario.loads.len() + index, terms.mbps) else { continue };
            outside.extend(nodes.iter().map(|&home| OutsideClient { table, home, mbps }));
        }
        Arc::new(Self { scenario, outside })
    }

    /// What they were made from.
    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.members() + self.outside.len() + 1
    }

    /// How many of them are members.
    pub fn members(&self) -> usize {
        self.scenario.nodes.into()
    }

    /// The sites of outside clients.
    pub fn outside(&self) -> std::ops::Range<Site> {
        self.members()..self.count() - 1
    }

    /// The validator at `site`, if it has one.
    pub fn member(&self, site: Site) -> Option<Node> {
        (site < self.members()).then_some(site as Node)
    }

    /// The validator in whose region `site` is. Remote clients have none.
    pub fn home(&self, site: Site) -> Option<Node> {
        self.member(site).or_else(|| Some(self.outside.get(site - self.members())?.home))
    }

    /// How a client of `load` calls, which is the `nth` of those whose first validator is `home`.
    pub fn client(&self, load: usize, home: Node, nth: u32) -> Dialer {
        match &self.scenario.loads[load] {
            it if it.remote => Dialer::RemoteClient,
            it if it.place == Place::Anywhere => Dialer::DirectClient,
            it if it.place == Place::Member => Dialer::MemberClient(home),
            _ => {
                let first = self.outside.partition_point(|it| (it.table, it.home) < (load, home));
                Dialer::OutsideClient(self.members() + first + nth as usize)
            }
        }
    }

    /// How the scenario's `reader` calls `home`.
    pub fn reader(&self, reader: usize, home: Node) -> Dialer {
        let table = self.scenario.loads.len() + reader;
        let found = self.outside.iter().position(|it| (it.table, it.home) == (table, home));
        found.map_or(Dialer::DirectClient, |at| Dialer::OutsideClient(self.members() + at))
    }

    /// Where `dialer` is. A direct client is behind no link.
    pub fn of(&self, dialer: Dialer) -> Option<Site> {
        match dialer {
            Dialer::Peer(node) | Dialer::MemberClient(node) => Some(node.into()),
            Dialer::OutsideClient(site) => Some(site),
            Dialer::RemoteClient => Some(self.count() - 1),
            Dialer::DirectClient => None,
        }
    }

    /// How much of its rate the link of `site` queues.
    pub fn queue(&self, site: Site) -> Duration {
        let own = self.member(site).map(|node| self.scenario.queue_of(node));
        own.unwrap_or_else(|| self.scenario.default_queue())
    }

    /// Draws the time from one link to another, with its jitter.
    pub fn distance(&self, from: Site, to: Site, rng: &mut impl Rng) -> Duration {
        let (from, to) = (self.home(from), self.home(to));
        match (&self.scenario.network, from.or(to), to.or(from)) {
            (Some(network), Some(from), Some(to)) => {
                let jitter = rng.random_range(0..=network.jitter.as_nanos() as u64);
                network.delay(from, to) + Duration::from_nanos(jitter)
            }
            _ => Duration::ZERO,
        }
    }

    /// The links at `time`, as in [`Scenario::weather`].
    pub fn conditions(&self, time: Option<Duration>) -> Conditions {
        let (weather, members) = (self.scenario.weather(time), self.scenario.nodes);
        let is_capped = time.is_none_or(|time| time < self.scenario.length);
        let outside = self.outside.iter().map(|client| {
            let mbps = is_capped.then_some(client.mbps);
            Link { up_mbps: mbps, down_mbps: mbps, ..Link::default() }
        });
        let links = (0..members).map(|node| weather.link(node)).chain(outside);
        Conditions { links: links.chain([Link::default()]).collect(), weather, members }
    }
}

impl Conditions {
    /// The link of `site`.
    pub fn link(&self, site: Site) -> Link {
        self.links[site]
    }

    /// Whether what `from` sends gets to `to`.
    pub fn reaches(&self, from: Site, to: Site) -> bool {
        let member = |site| Node::try_from(site).ok().filter(|node| *node < self.members);
        self.weather.reaches(member(from), member(to))
    }
}
