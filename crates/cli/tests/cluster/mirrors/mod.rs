//! Mirrors as processes, beside validators that only vote (rules U1 to U8).

mod charters;
mod offline;
mod old_logs;
mod outages;
pub mod payees;
mod refusals;
mod restoring;
mod serving;
mod shards;

use serde_json::Value;

use crate::harness::Cluster;

/// The status and the JSON body of the answer of `node` to a GET of `path`.
fn json(cluster: &Cluster, node: usize, path: &str) -> (u16, Value) {
    let (status, body) = cluster.get(node, path);
    (status, serde_json::from_str(&body).unwrap_or_else(|_| panic!("{status}: {body}")))
}

/// The current log from slot `from` on, verified, as mirror `node` alone serves it.
pub fn log_at(cluster: &Cluster, node: usize, from: u64) -> Vec<String> {
    let (via, from) = (format!("mirror-{node}"), from.to_string());
    cluster
        .ok(&["read", "--current", "--via", &via, "--from", &from])
        .lines()
        .map(String::from)
        .collect()
}

/// The slot of a line that [`Cluster::submit`] has returned.
fn slot_of(line: &str) -> u64 {
    line.split('.').next().unwrap().parse().unwrap()
}
