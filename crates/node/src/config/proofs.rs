//! The copy of the handover proofs in a node's data folder (rule H5).
//!
//! It tells a start who the node and its peers are before any store is opened, and a command can read it beside the
//! running node. Each proof is checked whenever it is read, and what is lost comes back from the journal or from peers.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidelog_core::{Cluster, Handover, HandoverError, codec};
use tidelog_store::durable;

const FILE: &str = "handovers";

/// Takes `cluster` as far as the copy in the folder `data` goes.
pub fn read(data: &Path, cluster: &mut Cluster) {
    let bytes = std::fs::read(data.join(FILE)).unwrap_or_default();
    _ = follow(cluster, codec::decode(&bytes).unwrap_or_default());
}

pub(crate) fn write(data: &Path, cluster: &Cluster) -> io::Result<()> {
    let (path, bytes) = (data.join(FILE), codec::encode(&cluster.handovers()));
    match std::fs::read(&path).is_ok_and(|found| found == bytes) {
        true => Ok(()),
        false => durable::write_file(&path, &bytes, 0o666),
    }
}

/// Follows those of `handovers`, which begin with epoch 0, that `cluster` lacks.
pub(super) fn follow(cluster: &mut Cluster, handovers: Vec<Handover>) -> Result<(), HandoverError> {
    let mut later = handovers.into_iter().skip(cluster.handovers().len());
    later.try_for_each(|handover| cluster.follow(Arc::new(handover)))
}
