//! What is listed of every validator and mirror, besides its keys.

use serde::{Deserialize, Serialize};

use crate::{Addresses, NodeId, Operator};

/// Who runs a node, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its number, which outlasts its keys (rule J2).
    pub id: NodeId,
    /// Who runs it.
    pub operator: Operator,
    /// Where it is, unless a cluster file says otherwise.
    pub addresses: Addresses,
}

impl Node {
    /// Names the key that is malformed, and what it should look like.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        self.operator.check().and(self.addresses.check())
    }
}
