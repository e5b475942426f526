//! Nodes that offer different ranges of wire versions, as during a rolling upgrade (rule J3).

use std::ops::RangeInclusive;

use tidelog_net::WIRE_VERSIONS;
use tidelog_node::Hooks;
use tokio::sync::oneshot;

use crate::gateway::harness::run_hooked;
use crate::harness::{Cluster, until};
use crate::mirrors::log_at;

const TODAY: u16 = *WIRE_VERSIONS.end();
const MIRROR: usize = 4;

/// Puts a node that offers `versions` in the place of today's program, for as long as the result is kept.
fn upgrade(
    cluster: &mut Cluster,
    node: usize,
    versions: RangeInclusive<u16>,
) -> oneshot::Sender<()> {
    assert!(cluster.terminate(node).success());
    run_hooked(cluster, node, Hooks { wire_versions: Some(versions), ..Hooks::default() })
}

#[test]
fn a_later_release_is_rolled_through_a_cluster_whose_every_quorum_needs_both() {
    let (mut cluster, mut log, mut upgraded) = (Cluster::mirrored(1), Vec::new(), Vec::new());
    cluster.kill(3);
    // Validator 1 both dials today's program and is dialed by it.
    for (node, newest) in [(1, TODAY + 1), (0, TODAY + 2), (2, TODAY + 1)] {
        upgraded.push(upgrade(&mut cluster, node, TODAY..=newest));
        cluster.until_voting(node);
        log.push(cluster.submit(node, &format!("after {node}")));
        assert_eq!(log_at(&cluster, MIRROR, 0), log);
    }
    let _mirror = upgrade(&mut cluster, MIRROR, TODAY + 1..=TODAY + 3);
    cluster.until_ready(MIRROR);
    log.push(cluster.submit(0, "without today's version"));
    assert_eq!(log_at(&cluster, MIRROR, 0), log);
}

#[test]
fn a_validator_with_no_version_in_common_says_so_and_joins_once_it_is_upgraded() {
    let mut cluster = Cluster::running(4);
    let _later = [0, 2, 3].map(|node| upgrade(&mut cluster, node, TODAY + 1..=TODAY + 2));
    cluster.until_voting(0);
    let mut log = vec![cluster.submit(0, "without it")];
    until("it names the remedy", || cluster.logged(1).contains("upgrade this node"));
    until("it has no peer", || cluster.status(1)["peers"] == 0);

    let _upgraded = upgrade(&mut cluster, 1, TODAY..=TODAY + 1);
    cluster.until_voting(1);
    log.push(cluster.submit(1, "with it"));
    assert_eq!(cluster.log(1), log);
}
