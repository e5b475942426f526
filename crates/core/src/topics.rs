//! The topic index of a batch (rules E5 and E6), which proves what a slot holds for one topic: these
//! payments, and no others.
//!
//! It is a Merkle tree with a leaf for each topic, in rising order, and each leaf commits to the list of
//! that topic's payments. So one path proves a whole list, and two neighbouring leaves prove that there
//! is none. Validators compute the index from the batch that they have judged, and its root is in the
//! slot's leaf under a checkpoint. An index by the batch's owner would be only a liar's word.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::merkle::{self, Branch, Tree};
use crate::{Batch, Digest, Hasher, Payment, ProofError};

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
    /// `list` gives each payment's index, and its leaf hash in the tree of the batch's transactions.
    fn new(topic: &[u8], list: impl Iterator<Item = (u32, Digest)>) -> Self {
        let add = |hasher: Hasher, (index, leaf)| hasher.number(index).digest(&leaf);
        let list = list.fold(Hasher::new(b"tidelog/list/"), add).finish();
        Self { topic: Bytes::copy_from_slice(topic), list }
    }

    fn hash(&self) -> Digest {
        merkle::leaf(&[&self.list.0[..], &self.topic].concat())
    }
}

/// The index of one batch, which shares that batch's bytes.
#[derive(Clone, Debug)]
pub struct TopicIndex {
    topics: Vec<(TopicLeaf, Vec<Listed>)>,
    tree: Tree,
}

impl TopicIndex {
    /// Hashes every payment of `batch`.
    pub fn of(batch: &Batch) -> Self {
        Self::with_leaves(batch, &batch.leaves())
    }

    /// The same, given the leaf hash of each of the batch's transactions.
    pub(crate) fn with_leaves(batch: &Batch, leaves: &[Digest]) -> Self {
        let parse = |(index, bytes)| Some((index, Payment::parse(batch.bytes().slice_ref(bytes))?));
        let payments: Vec<(u32, _)> = (0..).zip(batch.transactions()).filter_map(parse).collect();
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (index, payment) in &payments {
            for topic in payment.listed_under() {
                let transaction = payment.bytes().clone();
                lists.entry(topic).or_default().push(Listed { index: *index, transaction });
            }
        }
        let with_leaf = |(topic, list): (&[u8], Vec<Listed>)| {
            let hashes = list.iter().map(|it| (it.index, leaves[it.index as usize]));
            (TopicLeaf::new(topic, hashes), list)
        };
        let topics: Vec<_> = lists.into_iter().map(with_leaf).collect();
        Self { tree: Tree::new(topics.iter().map(|(leaf, _)| leaf.hash()).collect()), topics }
    }

    /// What the slot's leaf has as its `topics`.
    pub fn root(&self) -> Digest {
        root(self.topics.len(), &self.tree.root())
    }

    /// About how much memory it takes, apart from the batch.
    pub fn bytes(&self) -> usize {
        let each = size_of::<(TopicLeaf, Vec<Listed>)>() + 2 * size_of::<Digest>();
        let weigh = |(leaf, list): &(TopicLeaf, Vec<Listed>)| {
            each + leaf.topic.len() + list.capacity() * size_of::<Listed>()
        };
        self.topics.iter().map(weigh).sum()
    }

    /// All that the batch lists under `topic`, with the proof that it is all.
    pub fn prove(&self, topic: &[u8]) -> TopicProof {
        let found = self.topics.binary_search_by(|(leaf, _)| leaf.topic[..].cmp(topic));
        let (leaves, payments, neighbours) = match found {
            Ok(at) => (at..at + 1, self.topics[at].1.clone(), Vec::new()),
            Err(at) => {
                let around = at.saturating_sub(1)..self.topics.len().min(at + 1);
                let neighbours = self.topics[around.clone()].iter().map(|(leaf, _)| leaf.clone());
                (around, Vec::new(), neighbours.collect())
            }
        };
        let (size, first) = (self.topics.len() as u32, leaves.start as u32);
        TopicProof { payments, neighbours, size, first, path: self.tree.range_path(leaves) }
    }
}

/// The size is part of the root, since a path alone does not show which leaf is the last.
fn root(size: usize, tree: &Digest) -> Digest {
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
        let own = (!self.payments.is_empty()).then(|| TopicLeaf::new(topic, list));
        let leaves = own.iter().chain(&self.neighbours).map(TopicLeaf::hash).collect();
        let branch = Branch::new(first, leaves, size, &self.path).filter(|_| spans_the_topic);
        Ok(root(size, &branch.ok_or(ProofError::Path("topic"))?.root()))
    }
}
