//! What the lab saw of the processes, the links and the machine, without asking a validator.
//!
//! A series holds one value for each second of the run, settling included: element `s` covers the
//! time from `s` to `s + 1`. Values are whole numbers in coarse units, which keeps records small.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::scenario::Node;

/// One machine, and the validators that ran on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outside {
    /// The machine itself.
    pub machine: Machine,
    /// Its validators, by index.
    pub nodes: BTreeMap<Node, Process>,
    /// Its gateways.
    #[serde(default)]
    pub gateways: Vec<GatewayProcess>,
    /// The second at which this machine had verified the proof of each handover, if it looked.
    #[serde(default)]
    pub handovers: Vec<f64>,
    /// What went wrong that no event asked for, such as a validator that exited by itself.
    /// Any entry fails the run.
    pub accidents: Vec<String>,
    /// What a reader of the report should know, such as a repeat that was skipped.
    pub remarks: Vec<String>,
}

impl Outside {
    /// Notes an accident, and tells whoever watches. The run goes on, since what the other
    /// processes then do is worth seeing.
    pub fn note_accident(&mut self, accident: String) {
        eprintln!("{accident}");
        self.accidents.push(accident);
    }
}

/// The machine on which a record was made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    /// The cores that the run was allowed to use.
    pub cores: u32,
    /// Its memory.
    pub memory_mb: u64,
    /// The file system under the validators' disks, such as `ext4` or `tmpfs`.
    pub file_system: String,
    /// How links were shaped, such as `user space` or `kernel`.
    pub links: String,
    /// With real links, the round trip from here to each other validator before the load.
    pub round_trips_us: BTreeMap<Node, u32>,
    /// How busy those cores were, with anyone's work.
    pub busy_percent: Vec<u32>,
    /// The part of that which was stolen: a hypervisor ran something else while they had work.
    #[serde(default)]
    pub steal_percent: Vec<u32>,
    /// The share of their time that those cores spent idle, waiting for a disk.
    pub io_wait_percent: Vec<u32>,
    /// What the lab's own process used, in hundredths of a core.
    pub lab_cpu_percent: Vec<u32>,
    /// The longest that a link held bytes beyond their time, because the lab was too busy.
    pub links_late_ms: Vec<u32>,
    /// The packets that were lost for that reason, and not as the scenario says.
    pub links_lost_packets: Vec<u32>,
}

/// One validator's process, disk and link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Process {
    /// Resident memory; zero while it is not running.
    pub rss_kb: Vec<u64>,
    /// Processor time, in hundredths of a core.
    pub cpu_percent: Vec<u64>,
    /// The size of its chunk store.
    pub chunk_store_kb: Vec<u64>,
    /// The size of all its data, with the archive.
    pub disk_kb: Vec<u64>,
    /// What crossed its uplink.
    pub up_kbps: Vec<u64>,
    /// What crossed its downlink.
    pub down_kbps: Vec<u64>,
    /// What found its downlink full, and was sent again.
    pub dropped_kbps: Vec<u64>,
    /// What found its uplink full. The model's uplinks make senders wait instead.
    pub up_dropped_kbps: Vec<u64>,
    /// The TCP segments that were sent again from behind its link. The model counts none.
    #[serde(default)]
    pub retransmissions: Vec<u64>,
    /// How often that was because a timer ran out.
    #[serde(default)]
    pub tcp_timeouts: Vec<u64>,
    /// What its downlink could carry; `None` without a cap.
    pub down_cap_kbps: Vec<Option<u64>>,
    /// For each lie that the scenario asks of it, how often it was told. Zero fails the run.
    pub lies: BTreeMap<String, u64>,
    /// The second at which it last told each of them.
    #[serde(default)]
    pub last_lies: BTreeMap<String, f64>,
    /// The second at which it was deleted, if it is a leaver and said that it may be.
    #[serde(default)]
    pub gone: Option<f64>,
}

/// One gateway's process and outbox.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayProcess {
    /// Its first validator.
    pub node: Node,
    /// Resident memory; zero while it is not running.
    pub rss_kb: Vec<u64>,
    /// Processor time, in hundredths of a core.
    pub cpu_percent: Vec<u64>,
    /// The size of its outbox.
    pub disk_kb: Vec<u64>,
}
