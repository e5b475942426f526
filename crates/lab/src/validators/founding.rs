//! Deals the keys, and writes the folder of each validator of this machine.

use std::path::{Path, PathBuf};

use rand::RngExt;
use tidelog_core::{Addresses, Cluster, Rules, ValidatorId};
use tidelog_node::config::{KeyFile, NodeFile};
use tidelog_node::found::{Dealt, create_newcomer_with, write_file};
use tidelog_protocol::Tuning;
use tokio::sync::watch;

use super::{Authority, Charters};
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
    /// Where the charter that it waits for will be, if it is a newcomer.
    pub charter: Option<PathBuf>,
    pub(super) tenure: watch::Sender<Tenure>,
}

/// Whether a node's operator wants it to run.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tenure {
    /// It is a spare, and no charter lists it yet.
    Awaited,
    Running,
    /// It has left, and has said that it may be switched off.
    Over,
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
) -> anyhow::Result<(Cluster, Charters, Vec<Validator>)> {
    let scenario = links.sites().scenario();
    let scheme = if authority.is_some() { "https" } else { "http" };
    let addresses = |to| Addresses {
        peer: links.address(Route { from: Dialer::Peer(local[0]), to }).to_string(),
        client: format!("{scheme}://{}", links.address(Route { from: Dialer::DirectClient, to })),
    };
    let members = &scenario.membership;
    let [validators, mirrors] = [0..members.seats, members.seats + members.spares..scenario.nodes]
        .map(|nodes| nodes.map(addresses).collect());
    let dealt = Dealt::new(validators, rules, scenario.rng("keys").random())?;
    let dealt = dealt.with_sharded_mirrors(mirrors, members.shards.into());
    let dealt = dealt.map_err(|(problem, _)| anyhow::anyhow!(problem))?;
    let (charters, mut cluster) = (Charters::new(scenario, &dealt, folder), dealt.cluster.clone());
    for (spare, id) in members.ids().filter(|(node, _)| members.is_spare(*node)) {
        cluster.set_addresses(id, addresses(spare));
    }
    write_file(&folder.join("cluster.toml"), cluster.to_toml())?;

    let validators = local.iter().map(|&node| {
        let (own, mut file) =
            (folder.join(format!("node-{node}")), node_file(scenario, node, links));
        if let Some(authority) = authority {
            file.port = authority.port(&links.client_ips(node), &own)?;
        }
        let (data, namespace) = (own.join(&file.data), links.namespace(Dialer::Peer(node)));
        let (is_mirror, secrets) = (members.is_mirror(node), charters.secrets_of(node));
        let joins = members.changes.iter().position(|it| it.join.contains(&node));
        let tuned = NodeFile { ordering: tuning, ..file.clone() };
        let config = match members.id(node) {
            // A spare that never joins is never started.
            None => PathBuf::new(),
            Some(id) if is_mirror => dealt.create_mirror(id, &own, &file)?,
            Some(_) if joins.is_some() => create_newcomer_with(&own, &tuned, secrets[0])?.0,
            Some(_) => dealt.create_node(ValidatorId(node), &own, &tuned)?,
        };
        for later in secrets.into_iter().skip(1) {
            KeyFile::add_keys(&own.join(&file.key), later.clone())?;
        }
        Ok(Validator {
            is_mirror,
            config,
            charter: joins.map(|index| charters.path(index + 1)),
            tenure: watch::Sender::new(if members.is_spare(node) {
                Tenure::Awaited
            } else {
                Tenure::Running
            }),
            resident: Resident::new(format!("node-{node}"), node, data, logs, namespace)?,
        })
    });
    let validators = validators.collect::<anyhow::Result<_>>()?;
    Ok((cluster, charters, validators))
}

fn node_file(scenario: &Scenario, node: Node, links: &Links) -> NodeFile {
    let mut file = NodeFile::new(links.listen(node));
    for (to, id) in scenario.membership.ids().filter(|(to, _)| *to != node) {
        let address = links.address(Route { from: Dialer::Peer(node), to });
        file.dial.insert(id.0.to_string(), address.to_string());
    }
    if scenario.membership.is_mirror(node) {
        return file;
    }
    file.witness.same_disk = (!file.listen.peers.ip().is_loopback()).then_some(true);
    let limits = scenario.limits;
    file.limits.chunk_store_mb = limits.chunk_store_mb.unwrap_or(file.limits.chunk_store_mb);
    file.limits.whole_log_mb = limits.whole_log_mb.or(file.limits.whole_log_mb);
    file.vote_only = Some(scenario.vote_only.contains(&node));
    if file.vote_only == Some(true) {
        file.limits.whole_log_mb.get_or_insert(VOTE_ONLY_LOG_MB);
    }
    file
}
