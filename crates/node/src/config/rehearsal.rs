//! Whether a node is part of a rehearsal, which needs no witness off its disk and believes any
//! clock (rules X18 and T4).
//!
//! An address never makes a cluster one, since a local tunnel looks like a peer on this machine. But
//! one off loopback ends it, since people take the files of a rehearsal to real machines.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use tidelog_core::{Charter, Cluster, Node, NodeId, Verifier};

use super::key_file::KeyFile;

/// Whether `cluster` says that it is one, to the node whose `node.toml` is at `path`.
///
/// `tidelog dev` of 0.4.0 or earlier did not write that. Its folders have the secret keys of a
/// quorum side by side, so no guard could protect their log from that one disk.
pub(super) fn is_declared(cluster: &Cluster, path: &Path) -> bool {
    cluster.is_rehearsal || {
        let charters = cluster.charters();
        let seat = |folder: fs::DirEntry| {
            let keys = KeyFile::read(&folder.path().join("node.key")).ok()?;
            // Keys that a later charter has brought say whose they are.
            Some(keys.holder.or_else(|| charters.iter().find_map(|it| keys.holder_in(it)))?.seat)
        };
        let folders = fs::read_dir(path.with_file_name("..")).into_iter().flatten().flatten();
        BTreeSet::from_iter(folders.filter_map(seat)).len() >= charters[0].signers().thresholds().q
    }
}

/// Whether most validators are on loopback, and the node `me` too, if any known charter lists it.
pub(super) fn is_on_loopback(cluster: &Cluster, coming: Option<&Arc<Charter>>, me: NodeId) -> bool {
    let is_local = |Node { addresses, .. }: &Node| {
        addresses.peer.starts_with("localhost:")
            || addresses.peer.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
    };
    let (charters, validators) = (cluster.charters(), cluster.validators());
    let mut listed =
        coming.into_iter().chain(charters.iter().rev()).flat_map(|it| it.terms().nodes());
    listed.find(|it| it.0.id == me).is_none_or(|it| is_local(&cluster.locate(it.0)))
        && 2 * validators.iter().filter(|it| is_local(it)).count() > validators.len()
}
