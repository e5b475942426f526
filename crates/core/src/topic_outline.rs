//! A batch's topic index without the batch: all its hashes, and where each payment lies.
//!
//! A node stores this beside the batch. It can then serve one topic from that topic's bytes alone, where
//! it would otherwise read, parse and hash the whole batch for each reader. An outline is no part of consensus,
//! and is never believed: what is made from it is held against the slot's leaf.
//!
//! ```text
//! | the places of the first topic's payments | … | of the last's | all topics with their hashes | the length of those |
//! ```

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::merkle::Tree;
use crate::{Leaf, Listed, TopicContents, TopicLeaf, TopicProof, TopicSlot, codec};

/// Payments with less than this between them are fetched together, since a disk reads no less at a time.
const NEAR_BYTES: usize = 4096;

/// The length of the topics, at the end of an outline.
const LENGTH_BYTES: usize = 4;

/// The topics of a batch, rising. The default is that of a batch with no payments.
#[derive(Clone, Debug, Default)]
pub struct TopicOutline {
    /// Each with the length of its encoded [`Step`]s.
    topics: Vec<(TopicLeaf, u32)>,
    /// Where the batch and the outline start in what is read.
    batch_start: usize,
    start: usize,
}

/// Where a payment is in its batch, counted from the topic's last one, so that the numbers are short.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    indices: u32,
    gap: u32,
    length: u32,
}

/// A payment's index in its batch, and where its bytes are.
type Place = (u32, Range<usize>);

impl TopicOutline {
    /// The stored form of `topics`, each with the places of its payments.
    pub(crate) fn encode(
        topics: impl Iterator<Item = (TopicLeaf, impl Iterator<Item = Place>)>,
    ) -> Bytes {
        let (mut bytes, mut leaves) = (Vec::new(), Vec::new());
        for (leaf, places) in topics {
            let steps = places.scan((0, 0), |last, (index, Range { start, end })| {
                let (last_index, last_end) = std::mem::replace(last, (index, end));
                let (gap, length) = ((start - last_end) as u32, (end - start) as u32);
                Some(Step { indices: index - last_index, gap, length })
            });
            let steps = codec::encode(&Vec::from_iter(steps));
            bytes.extend_from_slice(&steps);
            leaves.push((leaf, steps.len() as u32));
        }
        let leaves = codec::encode(&leaves);
        [&bytes[..], &leaves, &(leaves.len() as u32).to_le_bytes()].concat().into()
    }

    /// Reads the topics of the outline that is `stored` there, and none of their places. `read` fetches a part of
    /// what holds both it and its batch, which begins at `batch_start`.
    pub fn read(
        batch_start: usize,
        stored: Range<usize>,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Self> {
        let end = stored.end.checked_sub(LENGTH_BYTES)?;
        let length = u32::from_le_bytes(*read(end..stored.end)?.first_chunk()?);
        let topics = codec::decode(&read(end.checked_sub(length as usize)?..end)?).ok()?;
        Some(Self { topics, batch_start, start: stored.start })
    }

    /// The slot of `leaf` as a reader of `topic` is sent it. `read` is as for [`Self::read`]. This is `None`
    /// if that fails, or if the outline or those bytes are not the ones that the leaf commits to.
    pub fn slot(
        &self,
        leaf: &Leaf,
        topic: &[u8],
        read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<TopicSlot> {
        let Some(contents) = leaf.contents else {
            return Some(TopicSlot { header: leaf.header, contents: None });
        };
        let (leaves, payments, neighbours) =
            match self.topics.binary_search_by_key(&topic, |(it, _)| &it.topic) {
                Ok(at) => (at..at + 1, self.fetch(at, read)?, Vec::new()),
                Err(at) => {
                    let around = at.saturating_sub(1)..self.topics.len().min(at + 1);
                    let neighbours = self.topics[around.clone()].iter().map(|(it, _)| it.clone());
                    (around, Vec::new(), neighbours.collect())
                }
            };
        let tree = Tree::new(self.topics.iter().map(|(it, _)| it.hash()).collect());
        let (size, first) = (self.topics.len() as u32, leaves.start as u32);
        let proof = TopicProof { payments, neighbours, size, first, path: tree.range_path(leaves) };
        (proof.root(topic).ok()? == contents.topics).then_some(TopicSlot {
            header: leaf.header,
            contents: Some(TopicContents {
                count: contents.count,
                root: contents.root,
                topic: proof,
            }),
        })
    }

    /// The payments of the topic at place `at`.
    fn fetch(
        &self,
        at: usize,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Vec<Listed>> {
        let before: usize = self.topics[..at].iter().map(|(_, length)| *length as usize).sum();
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
