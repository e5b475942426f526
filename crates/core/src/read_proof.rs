//! What makes a read true (rule O7): order acks fix the header of each slot, and the reader judges
//! the batch against that header itself. So no validator but the one that serves it need have
//! downloaded anything.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::merkle::{self, Tree};
use crate::{Ack, Block, CheckpointProof, Digest, FullBlock, Header, ProofError, Slot, Statement};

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
    /// Bytes that pass the check.
    Batch(#[serde(with = "blob")] Bytes),
    /// A checkpoint whose leaf says that the batch is invalid.
    Invalid(CheckpointProof),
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
}

impl ChainLink {
    /// The link of `full`.
    pub fn of(full: &FullBlock) -> Self {
        Self { block: full.block, headers: full.headers.iter().map(Header::digest).collect() }
    }
}

impl ChainProof {
    /// Checks all but the acks, and returns the statement that they must sign.
    pub fn verify_links(&self) -> Result<Statement, ProofError> {
        for ChainLink { block, headers } in &self.links {
            let leaves = headers.iter().map(|header| merkle::leaf(&header.0));
            if Tree::new(leaves.collect()).root() != block.slots_root {
                return Err(ProofError::Path("header"));
            }
        }
        let chained = self.links.is_sorted_by(|a, b| a.block.hash() == b.block.parent);
        let last = self.links.last().filter(|_| chained).ok_or(ProofError::BrokenChain)?;
        Ok(last.block.statement())
    }

    /// The digest of the header that it lists at `slot`.
    pub fn header(&self, slot: Slot) -> Option<Digest> {
        let place = self.links.partition_point(|link| link.block.end_slot() <= slot);
        let ChainLink { block, headers } = self.links.get(place)?;
        headers.get(usize::try_from(slot.0.checked_sub(block.first_slot.0)?).ok()?).copied()
    }
}
