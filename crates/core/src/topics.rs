//! The topic index of a batch (rules E5 and E6), which proves what a slot holds for one topic: these
//! payments, and no others.
//!
//! It is a Merkle tree with a leaf for each topic, in rising order, and each leaf commits to the list of
//! that topic's payments. So one path proves a whole list, and two neighbouring leaves prove that there
//! is none. Validators compute the index from the batch that they have judged, and its root is in the
//! slot's leaf under a checkpoint. An index by the batch's owner would be only a liar's word.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::merkle::{self, Branch, Tree};
use crate::topic_list::TopicList;
use crate::{
    Account, Batch, Digest, Envelope, ExactTime, Hasher, Payment, ProofError, SlotKind, SlotTime,
    Timestamp,
};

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

fn leaf_hash(list: &Digest, topic: &[u8]) -> Digest {
    merkle::leaf(&[&list.0[..], topic].concat())
}

/// `list` gives each payment's index, and its leaf hash in the tree of the batch's transactions.
fn list_hash(list: impl Iterator<Item = (u32, Digest)>) -> Digest {
    let mut bytes = Vec::with_capacity(list.size_hint().0 * size_of::<(u64, Digest)>());
    for (index, leaf) in list {
        bytes.extend_from_slice(&u64::from(index).to_be_bytes());
        bytes.extend_from_slice(&leaf.0);
    }
    Hasher::new(b"tidelog/list/").bytes(&bytes).finish()
}

/// Where some bytes are in a batch.
#[derive(Clone, Copy, Debug)]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    fn of(batch: &[u8], part: &[u8]) -> Self {
        let start = if part.is_empty() { 0 } else { part.as_ptr().addr() - batch.as_ptr().addr() };
        Self { start: start as u32, end: (start + part.len()) as u32 }
    }

    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// One payment under one of its topics.
#[derive(Clone, Copy, Debug)]
struct Listing {
    topic: Span,
    index: u32,
    transaction: Span,
}

/// The index of one batch, which shares that batch's bytes.
///
/// A liar's batch can have a million topics, so there is no allocation for each.
#[derive(Clone, Debug)]
pub struct TopicIndex {
    batch: Bytes,
    /// By topic, and then by index.
    listings: Vec<Listing>,
    /// For each topic, where its listings begin, and the hash of its list.
    topics: Vec<(u32, Digest)>,
    tree: Tree,
}

impl TopicIndex {
    /// Hashes every payment of `batch`. The `kind` of its slot and the form of its `time` say which
    /// transactions are listed. A payment is listed whether or not its deadline has passed.
    pub fn of(batch: &Batch, kind: SlotKind, time: SlotTime) -> Self {
        Self::with_leaves(batch, kind, time, &batch.leaves())
    }

    /// The index that `batch` has in any slot of protocol 5 in which it counts.
    pub fn signed(batch: &Batch) -> Self {
        let time = SlotTime::Exact(ExactTime { time: Timestamp::NONE, checked: false });
        Self::of(batch, SlotKind::Counted(Account(0)), time)
    }

    /// The same, given the leaf hash of each of the batch's transactions.
    pub(crate) fn with_leaves(
        batch: &Batch,
        kind: SlotKind,
        time: SlotTime,
        leaves: &[Digest],
    ) -> Self {
        let (bytes, mut listings) = (batch.bytes(), Vec::new());
        for (index, transaction) in (0..).zip(batch.transactions()) {
            let list = |topic: &[u8]| Listing {
                topic: Span::of(bytes, topic),
                index,
                transaction: Span::of(bytes, transaction),
            };
            match kind {
                SlotKind::Counted(_) => listings.extend(
                    Envelope::paid_topics(time, transaction)
                        .into_iter()
                        .flat_map(TopicList::or_empty)
                        .map(list),
                ),
                SlotKind::Legacy => {
                    let payment = Payment::parse(bytes.slice_ref(transaction));
                    listings.extend(payment.iter().flat_map(Payment::listed_under).map(list));
                }
                SlotKind::Plain | SlotKind::Stale => break,
            }
        }
        let topic = |listing: &Listing| &bytes[listing.topic.range()];
        listings.sort_by_key(topic);
        let (mut topics, mut hashes, mut start) = (Vec::new(), Vec::new(), 0);
        for same in listings.chunk_by(|one, other| topic(one) == topic(other)) {
            let list = list_hash(same.iter().map(|it| (it.index, leaves[it.index as usize])));
            hashes.push(leaf_hash(&list, topic(&same[0])));
            topics.push((start, list));
            start += same.len() as u32;
        }
        listings.shrink_to_fit();
        topics.shrink_to_fit();
        hashes.shrink_to_fit();
        Self { batch: bytes.clone(), listings, topics, tree: Tree::new(hashes) }
    }

    /// What the slot's leaf has as its `topics`.
    pub fn root(&self) -> Digest {
        root(self.topics.len(), &self.tree.root())
    }

    /// The root of a batch that lists nothing.
    pub fn empty_root() -> Digest {
        root(0, &Tree::new(Vec::new()).root())
    }

    /// About how much memory it takes, apart from the batch.
    pub fn bytes(&self) -> usize {
        let tree = 2 * size_of::<Digest>() * self.topics.len();
        size_of_val(&self.listings[..]) + size_of_val(&self.topics[..]) + tree
    }

    /// All that the batch lists under `topic`, with the proof that it is all.
    pub fn prove(&self, topic: &[u8]) -> TopicProof {
        let name = |start: u32| self.listings[start as usize].topic.range();
        let found =
            self.topics.binary_search_by_key(&topic, |(start, _)| &self.batch[name(*start)]);
        let leaves = proven_leaves(found, self.topics.len());
        let (payments, neighbours) = match found {
            Ok(at) => (self.listed(at), Vec::new()),
            Err(_) => (Vec::new(), leaves.clone().map(|at| self.leaf(at)).collect()),
        };
        let (size, first) = (self.topics.len() as u32, leaves.start as u32);
        TopicProof { payments, neighbours, size, first, path: self.tree.range_path(leaves) }
    }

    /// The length of the batch.
    pub(crate) fn batch_bytes(&self) -> usize {
        self.batch.len()
    }

    /// The topics, rising. Each comes with the index of each of its payments, and where that is in the batch.
    pub(crate) fn places(
        &self,
    ) -> impl Iterator<Item = (TopicLeaf, impl Iterator<Item = (u32, Range<usize>)>)> {
        let place = |it: &Listing| (it.index, it.transaction.range());
        (0..self.topics.len())
            .map(move |at| (self.leaf(at), self.listings_of(at).iter().map(place)))
    }

    /// The leaf of the topic at place `at`.
    fn leaf(&self, at: usize) -> TopicLeaf {
        let (start, list) = self.topics[at];
        // A shared slice would keep the whole batch in memory.
        let topic = &self.batch[self.listings[start as usize].topic.range()];
        TopicLeaf { topic: Bytes::copy_from_slice(topic), list }
    }

    fn listings_of(&self, at: usize) -> &[Listing] {
        let end = self.topics.get(at + 1).map_or(self.listings.len(), |(end, _)| *end as usize);
        &self.listings[self.topics[at].0 as usize..end]
    }

    /// The payments of the topic at place `at`.
    fn listed(&self, at: usize) -> Vec<Listed> {
        let listed = |it: &Listing| Listed {
            index: it.index,
            transaction: self.batch.slice(it.transaction.range()),
        };
        self.listings_of(at).iter().map(listed).collect()
    }
}

/// The leaves that a proof shows, of `size` in all: the topic's own if it was `found`, or else those around its place.
pub(crate) fn proven_leaves(found: Result<usize, usize>, size: usize) -> Range<usize> {
    match found {
        Ok(at) => at..at + 1,
        Err(at) => at.saturating_sub(1)..size.min(at + 1),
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
            ([], []) => return Ok(TopicIndex::empty_root()),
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
