//! Whose data folder it is.
//!
//! The file `owner` names the cluster and the validator. It is the first thing that is written to
//! a folder, at its founding or after a wipe, and its content never changes. The journal names them too, so
//! either file alone is enough to refuse another validator.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, NodeId};

pub(crate) const PATH: &str = "owner";

/// A validator or mirror of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's identity.
    pub cluster: Digest,
    /// The node's id in it.
    pub node: NodeId,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of cluster {}", self.node, self.cluster)
    }
}
