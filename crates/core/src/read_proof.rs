//! What makes a read true (rule O7): order acks fix the header of each slot, and the reader judges
//! the batch against that header itself. So no validator but the one that serves it need have
//! downloaded anything.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::mark::slot_leaf;
use crate::merkle::Tree;
use crate::{
    Ack, Batch, Block, CheckpointProof, Chunk, Contents, Digest, FullBlock, Header, Mark,
    ProofError, Slot, SlotKind, SlotTime, Statement, Thresholds, ValidatorId, check, mend, rebuild,
};

/// What one slot of a read holds, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotProof {
    /// The order of this slot and of later ones, unless the read's last chain covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain: Option<ChainProof>,
    /// The header at the slot.
    pub header: Header,
    /// What the reader judges.
    pub body: Body,
}

/// What decides the contents of a slot, given its header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Body {
    /// A clean batch: bytes that pass the check.
    Batch(#[serde(with = "blob")] Bytes),
    /// An unclean batch: k of its chunks with both paths, each with its holder.
    Chunks(Vec<(ValidatorId, Chunk)>),
    /// An unclean batch whose chunks are gone, because enough validators have judged it.
    Checkpoint {
        /// Their verdict.
        log: CheckpointProof,
        /// The batch if it is mended, and otherwise no bytes.
        #[serde(with = "blob")]
        batch: Bytes,
    },
}

impl Body {
    /// The batch that is at `slot`, or `None` if that is invalid. The caller must check that `header`
    /// has the slot, and must verify the acks of a checkpoint.
    pub fn judge(
        self,
        thresholds: Thresholds,
        slot: Slot,
        header: &Header,
    ) -> Result<Option<Batch>, ProofError> {
        match self {
            Self::Batch(bytes) => Ok(Some(check(thresholds, header, bytes)?)),
            Self::Chunks(chunks) => judge_chunks(thresholds, header, chunks),
            Self::Checkpoint { log, batch } => {
                log.verify_path()?;
                let batch = log.leaf.contents.map(|_| Batch::framed(header, batch)).transpose()?;
                let contents =
                    batch.as_ref().map(|batch| Contents::of(batch, log.leaf.kind, log.leaf.time));
                let holds = log.leaf.slot == slot && log.leaf.contents == contents;
                holds.then_some(batch).ok_or(ProofError::Elsewhere)
            }
        }
    }
}

fn judge_chunks(
    thresholds: Thresholds,
    header: &Header,
    chunks: Vec<(ValidatorId, Chunk)>,
) -> Result<Option<Batch>, ProofError> {
    let verify = |(holder, chunk): (ValidatorId, Chunk)| {
        chunk.verify(thresholds, header, holder)?.verify_row(thresholds, header)
    };
    let chunks: Option<Vec<_>> = chunks.into_iter().map(verify).collect();
    let chunks = chunks.ok_or(ProofError::Path("chunk"))?;
    // A clean batch is valid whatever its `prints` says. Mending alone would call it invalid.
    let verdict = match rebuild(thresholds, header, chunks.iter().map(|it| it.verified())) {
        Some(Err(_)) => mend(thresholds, header, &chunks),
        clean_or_too_few => clean_or_too_few,
    };
    Ok(verdict.ok_or(ProofError::Size("chunks"))?.ok())
}

/// That consecutive blocks gave their slots to these headers, for good. Each block names the hash of
/// the one before, so acks on the last prove them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainProof {
    /// The blocks, oldest first.
    pub links: Vec<ChainLink>,
    /// f + 1 order acks on the last.
    pub acks: Vec<Ack>,
}

/// A block with all the leaves of its `slots_root`, so that no slot needs a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainLink {
    /// The block.
    pub block: Block,
    /// The digest of the header at each of its slots.
    pub headers: Vec<Digest>,
    /// The marks of the signed batches that count, by their place in `headers`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub marks: BTreeMap<u32, Mark>,
}

impl ChainLink {
    /// The link of `full`.
    pub fn of(full: &FullBlock) -> Self {
        let mark = |at: &u32| Some((*at, full.mark(full.block.first_slot.plus((*at).into()))?));
        let marks = full.counted.keys().filter_map(mark).collect();
        Self {
            block: full.block,
            headers: full.headers.iter().map(Header::digest).collect(),
            marks,
        }
    }

    /// The tree whose root must be the block's `slots_root`.
    pub(crate) fn tree(&self) -> Tree {
        let leaf = |(at, header)| slot_leaf(header, self.marks.get(&at).copied());
        Tree::new((0..).zip(&self.headers).map(leaf).collect())
    }
}

impl Block {
    /// The last of `blocks` if each is the parent of the next, so that acks on it prove them all.
    pub fn last_of_chain(blocks: &[Self]) -> Result<&Self, ProofError> {
        let is_chain = blocks.is_sorted_by(|one, next| one.hash() == next.parent);
        blocks.last().filter(|_| is_chain).ok_or(ProofError::BrokenChain)
    }
}

impl ChainProof {
    /// Checks all but the acks, and returns the statement that they must sign.
    pub fn verify_links(&self) -> Result<Statement, ProofError> {
        for link @ ChainLink { block, headers, marks } in &self.links {
            let has_stray_mark = marks.keys().any(|at| *at as usize >= headers.len());
            if has_stray_mark || link.tree().root() != block.slots_root {
                return Err(ProofError::Path("header"));
            }
        }
        let blocks = Vec::from_iter(self.links.iter().map(|link| link.block));
        Ok(Block::last_of_chain(&blocks)?.statement())
    }

    /// The digest of the header that it lists at `slot`.
    pub fn header(&self, slot: Slot) -> Option<Digest> {
        let (link, at) = self.locate(slot)?;
        link.headers.get(at as usize).copied()
    }

    /// What it says of the batch at `slot`, or `None` unless it lists `header` there.
    pub fn kind(&self, slot: Slot, header: &Header) -> Option<SlotKind> {
        let (link, at) =
            self.locate(slot).filter(|_| self.header(slot) == Some(header.digest()))?;
        Some(SlotKind::of(&link.block, header, link.marks.contains_key(&at)))
    }

    /// The time of `slot`, which it must list.
    pub fn time(&self, slot: Slot) -> SlotTime {
        self.locate(slot).map(|(link, _)| link.block.slot_time()).unwrap_or_default()
    }

    /// The link that would hold `slot`, and the slot's place in it.
    fn locate(&self, slot: Slot) -> Option<(&ChainLink, u32)> {
        let link = self.links.get(self.links.partition_point(|it| it.block.end_slot() <= slot))?;
        Some((link, slot.0.checked_sub(link.block.first_slot.0)?.try_into().ok()?))
    }
}
