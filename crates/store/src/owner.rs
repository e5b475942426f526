//! Whose data folder it is.
//!
//! The file `owner` names the cluster and the validator. It is the first thing that is written to
//! a folder, at its founding or after a wipe, and its content never changes. The journal names them too, so
//! either file alone is enough to refuse another validator.

use std::{fmt, fs, path::Path};

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, NodeId};

use crate::format::note;

pub(crate) const PATH: &str = "owner";

/// A validator or mirror of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's identity.
    pub cluster: Digest,
    /// The node's id in it.
    pub node: NodeId,
}

impl Owner {
    /// Whom the data `folder` names, if that can be read. The folder may be in use.
    pub fn peek(folder: &Path) -> Option<Self> {
        note::decode(PATH, &fs::read(folder.join(PATH)).ok()?.into()).ok()?.0
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of cluster {}", self.node, self.cluster)
    }
}
