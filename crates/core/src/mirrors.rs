//! The nodes that judge every batch for readers, and have no seat (rules U2 and U5).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::signing::parse_key;
use crate::{Addresses, Node, NodeId};

/// One mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// Who runs it, and where.
    pub node: Node,
    /// Ed25519: for attestations and TLS.
    #[serde(with = "fixed")]
    pub signing_key: [u8; 32],
}

/// A checked list of mirrors, and how many of them a reader needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Vec<Mirror>, u8)")]
pub struct Mirrors(Vec<Mirror>, u8);

/// Why a list of mirrors is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MirrorsError {
    /// There are too many.
    #[error("a cluster has at most {most} mirrors, not {0}", most = Mirrors::MAX)]
    Count(usize),
    /// More would have to agree than there are.
    #[error("`agree` must not be above the number of mirrors, which is {0}")]
    Agree(usize),
    /// An id is repeated, or out of order.
    #[error("mirrors must be listed by rising node id")]
    Order,
    /// A key is malformed, or would let one mirror count twice.
    #[error("mirror {0} has a malformed key, or that of an earlier mirror")]
    Key(NodeId),
}

impl Mirrors {
    /// The most that a cluster has at a time.
    pub const MAX: usize = 8;

    /// Checks the ids and keys. An `agree` of 0 means that readers rely on no mirror.
    pub fn new(mirrors: Vec<Mirror>, agree: u8) -> Result<Self, MirrorsError> {
        if mirrors.len() > Self::MAX {
            return Err(MirrorsError::Count(mirrors.len()));
        }
        if usize::from(agree) > mirrors.len() {
            return Err(MirrorsError::Agree(mirrors.len()));
        }
        if !mirrors.is_sorted_by(|one, next| one.node.id < next.node.id) {
            return Err(MirrorsError::Order);
        }
        let mut seen = BTreeSet::new();
        for Mirror { node, signing_key } in &mirrors {
            if parse_key(signing_key).is_none() || !seen.insert(signing_key) {
                return Err(MirrorsError::Key(node.id));
            }
        }
        Ok(Self(mirrors, agree))
    }

    /// Every mirror, by rising id.
    pub fn iter(&self) -> impl Iterator<Item = &Mirror> + Clone {
        self.0.iter()
    }

    pub(crate) fn addresses_mut(&mut self, id: NodeId) -> Option<&mut Addresses> {
        self.0.iter_mut().find(|it| it.node.id == id).map(|it| &mut it.node.addresses)
    }

    pub(crate) fn map_nodes(&self, change: impl Fn(&Node) -> Node) -> Self {
        Self(self.iter().map(|it| Mirror { node: change(&it.node), ..*it }).collect(), self.1)
    }

    /// How many must attest to a block, if readers rely on mirrors at all.
    pub fn agree(&self) -> Option<usize> {
        (self.1 > 0).then_some(self.1.into())
    }
}

impl TryFrom<(Vec<Mirror>, u8)> for Mirrors {
    type Error = MirrorsError;

    fn try_from((mirrors, agree): (Vec<Mirror>, u8)) -> Result<Self, MirrorsError> {
        Self::new(mirrors, agree)
    }
}
