//! The proof of what a batch lists under one topic (rule E6), and the hashes of the index that it leads
//! through (rule E5).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::merkle::{self, Branch, Tree};
use crate::{Digest, Hasher, ProofError};

/// A transaction that is listed under a topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// Its place in its batch.
    pub index: u32,
    /// Its bytes: a whole envelope.
    #[serde(with = "blob")]
    pub transaction: Bytes,
}

/// What one leaf of an index holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopicLeaf {
    /// The topic.
    #[serde(with = "blob")]
    pub topic: Bytes,
    /// The hash of the list of its payments.
    pub list: Digest,
}

impl TopicLeaf {
    pub(crate) fn hash(&self) -> Digest {
        leaf_hash(&self.list, &self.topic)
    }
}

pub(crate) fn leaf_hash(list: &Digest, topic: &[u8]) -> Digest {
    merkle::leaf(&[&list.0[..], topic].concat())
}

/// `list` gives each payment's index, and its leaf hash in the tree of the batch's transactions.
pub(crate) fn list_hash(list: impl Iterator<Item = (u32, Digest)>) -> Digest {
    let add = |hasher: Hasher, (index, leaf)| hasher.number(index).digest(&leaf);
    list.fold(Hasher::new(b"tidelog/list/"), add).finish()
}

/// The size is part of the root, since a path alone does not show which leaf is the last.
pub(crate) fn root(size: usize, tree: &Digest) -> Digest {
    Hasher::new(b"tidelog/topics/").number(size as u64).digest(tree).finish()
}

/// That a batch lists exactly these payments under some topic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopicProof {
    /// The payments, by rising index.
    pub payments: Vec<Listed>,
    /// If there are none: the leaves before and after the topic's place, as far as there are any.
    pub neighbours: Vec<TopicLeaf>,
    /// How many topics the batch has.
    pub size: u32,
    /// The place among them of the topic's leaf, or of the first neighbour.
    pub first: u32,
    /// The joint path of that leaf, or of the neighbours.
    pub path: Vec<Digest>,
}

impl TopicProof {
    /// The root of an index that lists just these payments under `topic`. The proof holds if the slot's
    /// leaf has that root, which the caller must check.
    pub fn root(&self, topic: &[u8]) -> Result<Digest, ProofError> {
        let (first, size) = (self.first as usize, self.size as usize);
        let spans_the_topic = match (&self.payments[..], &self.neighbours[..]) {
            ([], []) => return Ok(root(0, &Tree::new(Vec::new()).root())),
            ([], [only]) if *only.topic > *topic => first == 0,
            ([], [only]) => *only.topic < *topic && first + 1 == size,
            ([], [before, after]) => *before.topic < *topic && *topic < *after.topic,
            (_, neighbours) => neighbours.is_empty(),
        };
        let list = self.payments.iter().map(|it| (it.index, merkle::leaf(&it.transaction)));
        let own = (!self.payments.is_empty()).then(|| leaf_hash(&list_hash(list), topic));
        let leaves = own.into_iter().chain(self.neighbours.iter().map(TopicLeaf::hash)).collect();
        let branch = Branch::new(first, leaves, size, &self.path).filter(|_| spans_the_topic);
        Ok(root(size, &branch.ok_or(ProofError::Path("topic"))?.root()))
    }
}
