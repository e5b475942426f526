//! Whether a node is part of a rehearsal, which needs no witness off its disk and believes any
//! clock (rules X18 and T4).
//!
//! An address never makes a cluster one, since a local tunnel looks like a peer on this machine.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use tidelog_core::{Charter, Cluster, Node, NodeId, Verifier};

use super::key_file::KeyFile;

/// A node keeps its guards if it or half of the validators are off loopback, even if its files come
/// from a rehearsal. Its `node.toml` is at `path`.
pub(super) fn holds(
    path: &Path,
    cluster: &Cluster,
    coming: Option<&Arc<Charter>>,
    me: NodeId,
) -> bool {
    let charters = cluster.charters();
    let mut listed =
        coming.into_iter().chain(charters.iter().rev()).flat_map(|it| it.terms().nodes());
    let validators = cluster.validators();
    listed.find(|it| it.0.id == me).is_some_and(|it| is_local(&cluster.locate(it.0)))
        && 2 * validators.iter().filter(|it| is_local(it)).count() > validators.len()
        && (cluster.is_rehearsal || is_beside_a_quorum(path, &charters))
}

fn is_local(node: &Node) -> bool {
    let peer = &node.addresses.peer;
    peer.starts_with("localhost:") || peer.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}

/// Whether the secret keys of a quorum lie beside the node's folder, so that no guard could protect
/// the log from this disk. `tidelog dev` of 0.4.0 or earlier wrote no `rehearsal` into its file.
fn is_beside_a_quorum(path: &Path, charters: &[Arc<Charter>]) -> bool {
    let founders = charters[0].signers().thresholds();
    let has_keys = |id: &usize| {
        let keys = KeyFile::read(&path.with_file_name(format!("../node-{id}/node.key")));
        keys.is_ok_and(|keys| charters.iter().any(|it| keys.holder_in(it).is_some()))
    };
    (0..founders.n).filter(has_keys).count() >= founders.q
}
