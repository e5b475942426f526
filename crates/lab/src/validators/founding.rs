//! Deals the keys, and writes the folder of each validator of this machine.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use anyhow::Context;
use rand::RngExt;
use tidelog_core::{Addresses, Committee, Rules, ValidatorId};
use tidelog_node::config::NodeFile;
use tidelog_node::found::Dealt;

use super::{Authority, Validator};
use crate::links::{Dialer, Links, Route};
use crate::scenario::{Node, Scenario};

/// A validator that only votes must have a budget for its whole log.
const VOTE_ONLY_LOG_MB: u64 = 1024;

/// Makes the validators `local` inside `folder`, with their logs in `logs`. The keys follow from
/// the scenario's seed, so every machine deals the same ones. Without an `authority`, their client
/// ports are open.
pub fn found(
    rules: Rules,
    local: &[Node],
    links: &Links,
    authority: Option<&Authority>,
    folder: &Path,
    logs: &Path,
) -> anyhow::Result<(Arc<Committee>, Vec<Validator>)> {
    let scenario = links.sites().scenario();
    let scheme = if authority.is_some() { "https" } else { "http" };
    let addresses = (0..scenario.nodes).map(|to| Addresses {
        peer: links.address(Route { from: Dialer::Peer(local[0]), to }).to_string(),
        client: format!("{scheme}://{}", links.address(Route { from: Dialer::DirectClient, to })),
    });
    let dealt = Dealt::new(addresses.collect(), rules, scenario.rng("keys").random())?;
    dealt.write_cluster_file(&folder.join("cluster.toml"))?;
    fs::create_dir_all(logs).with_context(|| format!("cannot make {}", logs.display()))?;

    let validators = local.iter().map(|&node| {
        let (own, mut file) =
            (folder.join(format!("node-{node}")), node_file(scenario, node, links));
        if let Some(authority) = authority {
            file.port = authority.port(&links.client_ips(node), &own)?;
        }
        let log = logs.join(format!("node-{node}.log"));
        File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
        Ok(Validator {
            node,
            config: dealt.create_node(ValidatorId(node), &own, &file)?,
            data: own.join(&file.data),
            log,
            namespace: links.namespace(Dialer::Peer(node)),
            pid: AtomicU32::new(0),
        })
    });
    Ok((dealt.cluster.committee.clone(), validators.collect::<anyhow::Result<_>>()?))
}

fn node_file(scenario: &Scenario, node: Node, links: &Links) -> NodeFile {
    let mut file = NodeFile::new(links.listen(node));
    for to in (0..scenario.nodes).filter(|to| *to != node) {
        let address = links.address(Route { from: Dialer::Peer(node), to });
        file.dial.insert(to.to_string(), address.to_string());
    }
    let limits = scenario.limits;
    file.limits.chunk_store_mb = limits.chunk_store_mb.unwrap_or(file.limits.chunk_store_mb);
    file.limits.whole_log_mb = limits.whole_log_mb.or(file.limits.whole_log_mb);
    if scenario.vote_only.contains(&node) {
        file.vote_only = true;
        file.limits.whole_log_mb.get_or_insert(VOTE_ONLY_LOG_MB);
    }
    file
}
