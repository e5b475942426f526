//! What links say of each second.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Repairs;
use crate::scenario::Node;

/// One second of some links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The longest that a packet, or a change of a cap, was held beyond its time.
    pub late: Duration,
    /// The packets that were lost because the lab could not keep up, and not as the file says.
    pub lost_packets: u64,
    /// What crossed each member's link.
    pub traffic: Vec<(Node, Traffic)>,
    /// What TCP repaired behind each member's link, where it is the kernel's.
    pub repairs: Vec<(Node, Repairs)>,
}

impl Tally {
    /// Adds the same second of other links.
    pub(super) fn add(&mut self, other: Self) {
        self.late = self.late.max(other.late);
        self.lost_packets += other.lost_packets;
        self.traffic.extend(other.traffic);
        self.repairs.extend(other.repairs);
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
