//! The topic index of a batch (rules E5 and E6), which proves what a slot holds for one topic: these
//! payments, and no others.
//!
//! It is a Merkle tree with a leaf for each topic, in rising order, and each leaf commits to the list of
//! that topic's payments. So one path proves a whole list, and two neighbouring leaves prove that there
//! is none. Validators compute the index from the batch that they have judged, and its root is in the
//! slot's leaf under a checkpoint. An index by the batch's owner would be only a liar's word.

use std::ops::Range;

use bytes::Bytes;

use crate::merkle::Tree;
use crate::topic_proof::{leaf_hash, list_hash, root};
use crate::{Batch, Digest, Listed, Payment, TopicLeaf, TopicOutline, TopicProof};

/// An outline takes at most a quarter of its batch's length, and this. A liar's batch of tiny payments with many
/// topics would need more, and gets none.
const OUTLINE_SLACK: usize = 256;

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
    /// Hashes every payment of `batch`.
    pub fn of(batch: &Batch) -> Self {
        Self::with_leaves(batch, &batch.leaves())
    }

    /// The same, given the leaf hash of each of the batch's transactions.
    pub(crate) fn with_leaves(batch: &Batch, leaves: &[Digest]) -> Self {
        let (bytes, mut listings) = (batch.bytes(), Vec::new());
        for (index, transaction) in (0..).zip(batch.transactions()) {
            let Some(payment) = Payment::parse(bytes.slice_ref(transaction)) else { continue };
            let transaction = Span::of(bytes, transaction);
            let list = |topic| Listing { topic: Span::of(bytes, topic), index, transaction };
            let others = payment.listed_under().filter(|topic| *topic != payment.cohort());
            listings.extend(others.chain([payment.cohort()]).map(list));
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
        let (leaves, payments, neighbours) = match found {
            Ok(at) => (at..at + 1, self.listed(at), Vec::new()),
            Err(at) => {
                let around = at.saturating_sub(1)..self.topics.len().min(at + 1);
                // A shared slice would keep the whole batch in memory.
                let leaf = |&(start, list): &(u32, Digest)| TopicLeaf {
                    topic: Bytes::copy_from_slice(&self.batch[name(start)]),
                    list,
                };
                (around.clone(), Vec::new(), self.topics[around].iter().map(leaf).collect())
            }
        };
        let (size, first) = (self.topics.len() as u32, leaves.start as u32);
        TopicProof { payments, neighbours, size, first, path: self.tree.range_path(leaves) }
    }

    /// The encoding of its [`TopicOutline`]. That has no bytes if the batch has no payments, or if it would
    /// be too large.
    pub fn outline(&self) -> Bytes {
        let most = self.batch.len() / 4 + OUTLINE_SLACK;
        if self.topics.is_empty() || self.topics.len() * size_of::<Digest>() > most {
            return Bytes::new();
        }
        let outlined = |(at, &(start, list)): (usize, &(u32, Digest))| {
            let topic = self.batch.slice(self.listings[start as usize].topic.range());
            let place = |it: &Listing| (it.index, it.transaction.range());
            (TopicLeaf { topic, list }, self.listings_of(at).iter().map(place))
        };
        let outline = TopicOutline::encode(self.topics.iter().enumerate().map(outlined));
        Some(outline).filter(|it| it.len() <= most).unwrap_or_default()
    }

    /// The listings of the topic at place `at`.
    fn listings_of(&self, at: usize) -> &[Listing] {
        let end = self.topics.get(at + 1).map_or(self.listings.len(), |(end, _)| *end as usize);
        &self.listings[self.topics[at].0 as usize..end]
    }

    /// Its payments.
    fn listed(&self, at: usize) -> Vec<Listed> {
        let listed = |it: &Listing| Listed {
            index: it.index,
            transaction: self.batch.slice(it.transaction.range()),
        };
        self.listings_of(at).iter().map(listed).collect()
    }
}
