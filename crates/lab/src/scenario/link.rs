//! Distances between validators, and the rates of one link.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;

/// Where the validators are, and what lies between them.
#[derive(Clone, Debug)]
pub struct Network {
    /// The regions. Validators are dealt round them in turn.
    pub regions: Vec<String>,
    /// Half of the round trip from each region to each.
    pub one_way: Vec<Vec<Duration>>,
    /// The most that chance adds to each way.
    pub jitter: Duration,
    /// How much of its rate a link's queue holds, unless a `[[link]]` entry says otherwise.
    pub queue: Duration,
    /// The share of packets that are lost between any two links, each way: from 0 to 1.
    pub loss: f64,
    /// The coordinator of each shard, in whose region that is.
    pub coordinators: BTreeMap<Node, Node>,
}

impl Network {
    /// The index of the region that `node` is in.
    pub fn region_of(&self, node: Node) -> usize {
        usize::from(*self.coordinators.get(&node).unwrap_or(&node)) % self.regions.len()
    }

    /// How long the way from one node to another takes at least.
    pub fn delay(&self, from: Node, to: Node) -> Duration {
        self.one_way[self.region_of(from)][self.region_of(to)]
    }
}

/// One node's link at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Link {
    /// The cap on what it sends.
    pub up_mbps: Option<f64>,
    /// The cap on what it receives.
    pub down_mbps: Option<f64>,
    /// What is added to all that it sends.
    pub extra_delay: Duration,
}

impl Link {
    pub(super) fn up_and_running(self) -> Self {
        let [up_mbps, down_mbps] =
            [self.up_mbps, self.down_mbps].map(|cap| cap.filter(|mbps| *mbps > 0.0));
        Self { up_mbps, down_mbps, ..self }
    }
}
