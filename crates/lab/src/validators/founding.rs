//! Deals the keys, and writes the folder of each validator of this machine.

use std::path::{Path, PathBuf};

use rand::RngExt;
use tidelog_core::{Addresses, Cluster, NodeId, Rules, ValidatorId};
use tidelog_node::config::NodeFile;
use tidelog_node::found::Dealt;
use tidelog_protocol::Tuning;

use super::Authority;
use crate::links::{Dialer, Links, Route};
use crate::resident::Resident;
use crate::scenario::{Node, Scenario};

/// A validator that only votes must have a budget for its whole log.
const VOTE_ONLY_LOG_MB: u64 = 1024;

/// One validator or mirror, whether or not it runs just now.
pub struct Validator {
    /// Which of the two it is.
    pub is_mirror: bool,
    /// Its index, its data and its log.
    pub resident: Resident,
    /// Its `node.toml`.
    pub config: PathBuf,
}

/// Makes the validators `local` inside `folder`, with their logs in `logs`. The keys follow from
/// the scenario's seed, so every machine deals the same ones. Without an `authority`, their client
/// ports are open.
pub fn found(
    rules: Rules,
    tuning: Tuning,
    local: &[Node],
    links: &Links,
    authority: Option<&Authority>,
    folder: &Path,
    logs: &Path,
) -> anyhow::Result<(Cluster, Vec<Validator>)> {
    let scenario = links.sites().scenario();
    let scheme = if authority.is_some() { "https" } else { "http" };
    let addresses = |to| Addresses {
        peer: links.address(Route { from: Dialer::Peer(local[0]), to }).to_string(),
        client: format!("{scheme}://{}", links.address(Route { from: Dialer::DirectClient, to })),
    };
    let [validators, mirrors] = [0..scenario.validators, scenario.validators..scenario.nodes]
        .map(|nodes| nodes.map(addresses).collect());
    let dealt = Dealt::new(validators, rules, scenario.rng("keys").random())?;
    let dealt = dealt.with_mirrors(mirrors).map_err(|(problem, _)| anyhow::anyhow!(problem))?;
    dealt.write_cluster_file(&folder.join("cluster.toml"))?;

    let validators = local.iter().map(|&node| {
        let (own, mut file) =
            (folder.join(format!("node-{node}")), node_file(scenario, node, links));
        if let Some(authority) = authority {
            file.port = authority.port(&links.client_ips(node), &own)?;
        }
        let (data, namespace) = (own.join(&file.data), links.namespace(Dialer::Peer(node)));
        let is_mirror = scenario.is_mirror(node);
        let config = match is_mirror {
            true => dealt.create_mirror(NodeId(node), &own, &file)?,
            false => dealt.create_node(
                ValidatorId(node),
                &own,
                &NodeFile { ordering: tuning, ..file },
            )?,
        };
        Ok(Validator {
            is_mirror,
            config,
            resident: Resident::new(format!("node-{node}"), node, data, logs, namespace)?,
        })
    });
    Ok((dealt.cluster.clone(), validators.collect::<anyhow::Result<_>>()?))
}

fn node_file(scenario: &Scenario, node: Node, links: &Links) -> NodeFile {
    let mut file = NodeFile::new(links.listen(node));
    for to in (0..scenario.nodes).filter(|to| *to != node) {
        let address = links.address(Route { from: Dialer::Peer(node), to });
        file.dial.insert(to.to_string(), address.to_string());
    }
    if scenario.is_mirror(node) {
        return file;
    }
    let limits = scenario.limits;
    file.limits.chunk_store_mb = limits.chunk_store_mb.unwrap_or(file.limits.chunk_store_mb);
    file.limits.whole_log_mb = limits.whole_log_mb.or(file.limits.whole_log_mb);
    file.vote_only = Some(scenario.vote_only.contains(&node));
    if file.vote_only == Some(true) {
        file.limits.whole_log_mb.get_or_insert(VOTE_ONLY_LOG_MB);
    }
    file
}
