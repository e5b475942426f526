//! The nodes that judge every batch for readers, and have no seat (rules U2, U5 and U8).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::signature::parse_key;
use crate::{Addresses, Node, NodeId};

/// One mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// Who runs it, and where.
    pub node: Node,
    /// Ed25519: for attestations and TLS.
    #[serde(with = "fixed")]
    pub signing_key: [u8; 32],
    /// The nodes that fetch and keep its batches, by rising id. If it has any, `node` is their
    /// coordinator. A charter's bytes have them in the extension, since no field may be added here.
    #[serde(skip)]
    pub shards: Vec<Shard>,
}

/// A node that fetches and keeps a part of one mirror's batches (rule U8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Who runs it, and where.
    pub node: Node,
    /// Ed25519: for TLS only, since a shard attests to nothing.
    #[serde(with = "fixed")]
    pub signing_key: [u8; 32],
}

impl Mirror {
    /// The most shards that it has.
    pub const MAX_SHARDS: usize = 32;

    /// A mirror that is one process.
    pub fn new(node: Node, signing_key: [u8; 32]) -> Self {
        Self { node, signing_key, shards: Vec::new() }
    }

    /// Its own node and key, and then those of its shards.
    pub fn nodes(&self) -> impl Iterator<Item = (&Node, &[u8; 32])> + Clone {
        let shards = self.shards.iter().map(|it| (&it.node, &it.signing_key));
        [(&self.node, &self.signing_key)].into_iter().chain(shards)
    }

    /// The same nodes, to be edited.
    pub fn nodes_mut(&mut self) -> impl Iterator<Item = &mut Node> {
        [&mut self.node].into_iter().chain(self.shards.iter_mut().map(|it| &mut it.node))
    }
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
    /// A mirror has too many shards, or they are out of order.
    #[error("mirror {0} may have at most {most} shards, by rising node id", most = Mirror::MAX_SHARDS)]
    Shards(NodeId),
    /// A shard has the id of another shard or of a mirror.
    #[error("the id {0} is listed twice")]
    Id(NodeId),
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
        for Mirror { node, shards, .. } in &mirrors {
            if shards.len() > Mirror::MAX_SHARDS || !shards.is_sorted_by_key(|it| it.node.id) {
                return Err(MirrorsError::Shards(node.id));
            }
        }
        let (mut ids, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for (node, signing_key) in mirrors.iter().flat_map(Mirror::nodes) {
            if parse_key(signing_key).is_none() || !keys.insert(signing_key) {
                return Err(MirrorsError::Key(node.id));
            }
            if !ids.insert(node.id) {
                return Err(MirrorsError::Id(node.id));
            }
        }
        Ok(Self(mirrors, agree))
    }

    /// Every mirror, by rising id.
    pub fn iter(&self) -> impl Iterator<Item = &Mirror> + Clone {
        self.0.iter()
    }

    /// The node and the key of every mirror and shard.
    pub fn nodes(&self) -> impl Iterator<Item = (&Node, &[u8; 32])> + Clone {
        self.iter().flat_map(Mirror::nodes)
    }

    /// The mirror that the node `id` is, or is a shard of.
    pub fn of_node(&self, id: NodeId) -> Option<&Mirror> {
        self.iter().find(|it| it.nodes().any(|(node, _)| node.id == id))
    }

    /// The shards of each mirror that has any.
    pub(crate) fn shards(&self) -> BTreeMap<NodeId, Vec<Shard>> {
        let sharded = self.iter().filter(|it| !it.shards.is_empty());
        sharded.map(|it| (it.node.id, it.shards.clone())).collect()
    }

    /// The same mirrors with these `shards`. Those of a mirror that is not listed are dropped.
    pub(crate) fn with_shards(
        mut self,
        mut shards: BTreeMap<NodeId, Vec<Shard>>,
    ) -> Result<Self, MirrorsError> {
        self.0.iter_mut().for_each(|it| it.shards = shards.remove(&it.node.id).unwrap_or_default());
        Self::new(self.0, self.1)
    }

    pub(crate) fn addresses_mut(&mut self, id: NodeId) -> Option<&mut Addresses> {
        let mut nodes = self.0.iter_mut().flat_map(Mirror::nodes_mut);
        nodes.find(|it| it.id == id).map(|it| &mut it.addresses)
    }

    pub(crate) fn map_nodes(&self, change: impl Fn(&Node) -> Node) -> Self {
        let mut changed = self.clone();
        changed.0.iter_mut().flat_map(Mirror::nodes_mut).for_each(|node| *node = change(node));
        changed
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
