//! What makes a read by topic true and complete (rule E7).
//!
//! The reader is sent every slot of a range, each with a [`TopicProof`]. From those it computes the slots'
//! leaves, and one joint path leads from them all to a checkpoint. So a payment that is changed, moved,
//! added or left out gives another root, for which there are no acks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::merkle::Branch;
use crate::{
    Ack, Checkpoint, Contents, Digest, Leaf, Position, ProofError, Slot, SlotKind, SlotTime,
    TopicIndex, TopicProof,
};

/// All that some consecutive slots list under one topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopicPage {
    /// The slots, of which there is at least one.
    pub slots: Vec<TopicSlot>,
    /// The joint path of their leaves.
    pub path: Vec<Digest>,
    /// A checkpoint that covers them.
    pub checkpoint: Checkpoint,
    /// f + 1 checkpoint acks on it.
    pub acks: Vec<Ack>,
}

/// A slot's leaf, with the proof of one topic in place of the root of them all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicSlot {
    /// The digest of the header there.
    pub header: Digest,
    /// `None` if the batch is invalid.
    pub contents: Option<TopicContents>,
    /// What the slot's block says of the batch, and so who pays in it.
    pub kind: SlotKind,
    /// The time of that block.
    pub time: SlotTime,
}

/// What a valid batch holds of one topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopicContents {
    /// How many transactions it has in all.
    pub count: u32,
    /// Their Merkle root.
    pub root: Digest,
    /// Those of the topic.
    pub topic: TopicProof,
}

impl TopicSlot {
    /// The slot of `leaf`, whose batch has `index`, as a reader of `topic` is sent it.
    pub fn new(leaf: &Leaf, index: &TopicIndex, topic: &[u8]) -> Self {
        let narrow =
            |Contents { count, root, .. }| TopicContents { count, root, topic: index.prove(topic) };
        Self {
            header: leaf.header,
            contents: leaf.contents.map(narrow),
            kind: leaf.kind,
            time: leaf.time,
        }
    }

    /// Its payments with their positions, if it is at `slot`.
    pub fn payments(&self, slot: Slot) -> impl Iterator<Item = (Position, &Bytes)> {
        let listed = self.contents.iter().flat_map(|it| &it.topic.payments);
        listed.map(move |it| (Position { slot, index: it.index }, &it.transaction))
    }

    fn leaf(&self, slot: Slot, topic: &[u8]) -> Result<Leaf, ProofError> {
        let widen = |of: &TopicContents| {
            of.topic.root(topic).map(|topics| Contents { count: of.count, root: of.root, topics })
        };
        let contents = self.contents.as_ref().map(widen).transpose()?;
        Ok(Leaf { slot, header: self.header, contents, kind: self.kind, time: self.time })
    }
}

impl TopicPage {
    /// Checks that these are the slots from `first` on, and all that they list under `topic`. The caller
    /// must verify the acks.
    pub fn verify_paths(&self, first: Slot, topic: &[u8]) -> Result<(), ProofError> {
        self.root_before(Slot(u64::MAX), first, topic).map(drop)
    }

    /// The same, and returns the checkpoint of the log before `end`, or else before the nearest slot that follows one of these.
    pub fn root_before(
        &self,
        end: Slot,
        first: Slot,
        topic: &[u8],
    ) -> Result<Checkpoint, ProofError> {
        let leaves = (0..).zip(&self.slots).map(|(offset, it)| it.leaf(first.plus(offset), topic));
        let leaves = leaves.map(|leaf| Ok(leaf?.hash())).collect::<Result<Vec<_>, ProofError>>()?;
        let place = usize::try_from(first.0).ok().zip(self.checkpoint.slots.0.try_into().ok());
        let branch =
            place.and_then(|(first, size)| Branch::new(first, leaves.clone(), size, &self.path));
        let branch = branch
            .filter(|it| it.root() == self.checkpoint.root)
            .ok_or(ProofError::Path("slots"))?;
        let last = end.minus(1).clamp(first, first.plus(leaves.len() as u64 - 1));
        let root = branch.root_up_to(last.0 as usize, leaves[(last.0 - first.0) as usize]);
        Ok(Checkpoint { slots: last.next(), root })
    }

    /// Its payments with their positions, if it starts at `first`.
    pub fn payments(&self, first: Slot) -> impl Iterator<Item = (Position, &Bytes)> {
        (0..).zip(&self.slots).flat_map(move |(offset, it)| it.payments(first.plus(offset)))
    }
}
