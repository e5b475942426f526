//! Deals the keys, and writes the folder of each validator of this machine.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use anyhow::Context;
use rand::RngExt;
use tidelog_core::{Addresses, Committee, Rules, ValidatorId};
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::Dealt;

use super::Validator;
use crate::links::wire::{Dialer, Route};
use crate::links::{Links, Ports};
use crate::scenario::{Node, Scenario};

/// Makes the validators `local` inside `folder`, with their logs in `logs`. The keys follow from
/// the scenario's seed, so every machine deals the same ones.
pub fn found(
    scenario: &Scenario,
    rules: Rules,
    local: &[Node],
    links: &Links,
    folder: &Path,
    logs: &Path,
) -> anyhow::Result<(Arc<Committee>, Vec<Validator>)> {
    let addresses = (0..scenario.nodes).map(|to| Addresses {
        peer: links.peer_port(to).to_string(),
        client: format!("http://{}", links.address(Route { from: Dialer::DirectClient, to })),
    });
    let dealt = Dealt::new(addresses.collect(), rules, scenario.rng("keys").random())?;
    dealt.write_cluster_file(&folder.join("cluster.toml"))?;
    fs::create_dir_all(logs).with_context(|| format!("cannot make {}", logs.display()))?;

    let validators = local.iter().map(|&node| {
        let (own, file) = (folder.join(format!("node-{node}")), node_file(scenario, node, links));
        let log = logs.join(format!("node-{node}.log"));
        File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
        Ok(Validator {
            node,
            config: dealt.create_node(ValidatorId(node), &own, &file)?,
            data: own.join(&file.data),
            log,
            namespace: links.namespace(node),
            pid: AtomicU32::new(0),
        })
    });
    Ok((dealt.cluster.committee.clone(), validators.collect::<anyhow::Result<_>>()?))
}

fn node_file(scenario: &Scenario, node: Node, links: &Links) -> NodeFile {
    let clients = Ports::of_this_process().clients(node);
    let mut file = NodeFile::new(Listen { peers: links.peer_port(node), clients });
    for to in (0..scenario.nodes).filter(|to| *to != node) {
        let address = links.address(Route { from: Dialer::Peer(node), to });
        file.dial.insert(to.to_string(), address.to_string());
    }
    let limits = scenario.limits;
    file.limits.chunk_store_mb = limits.chunk_store_mb.unwrap_or(file.limits.chunk_store_mb);
    file.limits.whole_log_mb = limits.whole_log_mb.or(file.limits.whole_log_mb);
    file
}
