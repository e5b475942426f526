//! What the lab tells a shaper when it starts one.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::links::Ports;

/// One shaper's place among all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Which shaper this is.
    pub index: usize,
    /// Where it listens for trunks.
    pub listen: SocketAddr,
    /// Where each shaper of the run can be reached.
    pub shapers: Vec<SocketAddr>,
    /// The shaper of each node.
    pub homes: Vec<usize>,
    /// The same for all shapers of one run.
    pub run: u64,
    /// Where this machine's validators listen.
    pub ports: Ports,
}
