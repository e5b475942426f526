//! A batch's topic index without the batch: each topic with its hash, and where its payments lie.
//!
//! A validator stores this beside the batch. It can then serve a topic from that topic's bytes alone, and need
//! not read and hash the whole batch for each late reader. An outline is no part of consensus, and is never
//! believed: what is made from it is checked against the slot's leaf, as the reader will check it.
//!
//! ```text
//! | the places of the first topic's payments | … | of the last topic's | all topics with their hashes | the length of those |
//! ```

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::merkle::Tree;
use crate::topics::proven_leaves;
use crate::{Leaf, Listed, TopicContents, TopicIndex, TopicLeaf, TopicProof, TopicSlot, codec};

/// Payments with less than this between them are read together, since a disk reads no less at a time.
const NEAR_BYTES: usize = 4096;
/// The length of the topics, at the end of an outline.
const LENGTH_BYTES: usize = size_of::<u32>();

/// The topics of a stored outline. The default is that of a batch with no payments.
#[derive(Clone, Debug, Default)]
pub struct TopicOutline {
    /// Rising, each with the length of its encoded [`Step`]s.
    topics: Vec<(TopicLeaf, u32)>,
    /// Where the batch and the outline start in what is read.
    batch_start: usize,
    start: usize,
}

/// Where a payment is in its batch, counted from the topic's payment before, so that the numbers are short.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    indices: u32,
    gap: u32,
    length: u32,
}

/// A payment's index in its batch, and where its bytes are.
type Place = (u32, Range<usize>);

impl TopicOutline {
    /// The most that is stored for a batch of `length` bytes. A larger outline would save a reader
    /// little, and would let a liar fill disks beyond its quota.
    pub fn most_bytes(length: usize) -> usize {
        length / 4
    }

    /// The stored form of `index`. It has no bytes if the batch has no payments, or too many topics for its size.
    pub fn encode(index: &TopicIndex) -> Bytes {
        let most = Self::most_bytes(index.batch_bytes());
        let (mut bytes, mut topics, mut topic_bytes) = (Vec::new(), Vec::new(), 0);
        for (leaf, places) in index.places() {
            let steps = places.scan((0, 0), |last, (index, Range { start, end })| {
                let (last_index, last_end) = std::mem::replace(last, (index, end));
                let (gap, length) = ((start - last_end) as u32, (end - start) as u32);
                Some(Step { indices: index - last_index, gap, length })
            });
            let steps = codec::encode(&Vec::from_iter(steps));
            bytes.extend_from_slice(&steps);
            // A liar's batch can have a million topics, so this gives up early.
            topic_bytes += leaf.topic.len() + size_of_val(&leaf.list);
            if bytes.len() + topic_bytes > most {
                return Bytes::new();
            }
            topics.push((leaf, steps.len() as u32));
        }
        let listed = codec::encode(&topics);
        let all = [&bytes[..], &listed, &(listed.len() as u32).to_le_bytes()].concat();
        if topics.is_empty() || all.len() > most { Bytes::new() } else { all.into() }
    }

    /// Reads the topics of the outline that is `stored` there, and none of their places. `read` fetches a part of
    /// what holds both the outline and its batch, which begins at `batch_start`.
    pub fn read(
        batch_start: usize,
        stored: Range<usize>,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Self> {
        let end = stored.end.checked_sub(LENGTH_BYTES)?;
        let length = u32::from_le_bytes(*read(end..stored.end)?.first_chunk()?) as usize;
        let places_bytes = stored.len().checked_sub(LENGTH_BYTES + length)?;
        let topics: Vec<(_, u32)> = codec::decode(&read(end - length..end)?).ok()?;
        let fits = topics.iter().map(|(_, bytes)| *bytes as usize).sum::<usize>() == places_bytes;
        fits.then_some(Self { topics, batch_start, start: stored.start })
    }

    /// The slot of `leaf` as a reader of `topic` is sent it. `read` is as for [`Self::read`]. This is `None`
    /// if that fails, or if the outline or the payments are not the ones that the leaf commits to.
    pub fn slot(
        &self,
        leaf: &Leaf,
        topic: &[u8],
        read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<TopicSlot> {
        let Leaf { header, kind, time, .. } = *leaf;
        let Some(contents) = leaf.contents else {
            return Some(TopicSlot { header, contents: None, kind, time });
        };
        let found = self.topics.binary_search_by_key(&topic, |(it, _)| &it.topic);
        let leaves = proven_leaves(found, self.topics.len());
        // A shared slice would keep all the topics in memory.
        let neighbour = |(it, _): &(TopicLeaf, _)| TopicLeaf {
            topic: Bytes::copy_from_slice(&it.topic),
            list: it.list,
        };
        let (payments, neighbours) = match found {
            Ok(at) => (self.payments(at, read)?, Vec::new()),
            Err(_) => (Vec::new(), self.topics[leaves.clone()].iter().map(neighbour).collect()),
        };
        let tree = Tree::new(self.topics.iter().map(|(it, _)| it.hash()).collect());
        let (size, first) = (self.topics.len() as u32, leaves.start as u32);
        let proof = TopicProof { payments, neighbours, size, first, path: tree.range_path(leaves) };
        let holds = proof.root(topic).ok()? == contents.topics;
        let contents = TopicContents { count: contents.count, root: contents.root, topic: proof };
        holds.then_some(TopicSlot { header, contents: Some(contents), kind, time })
    }

    /// The payments of the topic at place `at`.
    fn payments(
        &self,
        at: usize,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Vec<Listed>> {
        let before: usize = self.topics[..at].iter().map(|(_, bytes)| *bytes as usize).sum();
        let start = self.start + before;
        let steps: Vec<Step> =
            codec::decode(&read(start..start + self.topics[at].1 as usize)?).ok()?;
        let places = steps.iter().scan((0, self.batch_start), |(index, end), step| {
            let start = *end + step.gap as usize;
            (*index, *end) = (step.indices.checked_add(*index)?, start + step.length as usize);
            Some((*index, start..*end))
        });
        let are_near = |(_, one): &Place, (_, next): &Place| next.start < one.end + NEAR_BYTES;
        let mut payments = Vec::new();
        for near in Vec::from_iter(places).chunk_by(are_near) {
            let start = near[0].1.start;
            let bytes = read(start..near.last()?.1.end)?;
            for (index, place) in near {
                let found = bytes.get(place.start - start..place.end - start)?;
                payments.push(Listed { index: *index, transaction: bytes.slice_ref(found) });
            }
        }
        Some(payments)
    }
}
