//! Blocks (rule F9): what agreement adds to the log, with no byte of any batch in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::merkle::{self, Tree};
use crate::{
    Ack, BlockNumber, Digest, Fences, Hasher, Header, ProofError, Slot, Statement, Thresholds, Tip,
    Verifier, verify_acks,
};

/// What an order ack signs the hash of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Block {
    /// Its place among the blocks.
    pub number: BlockNumber,
    /// The hash of the block before it.
    pub parent: Digest,
    /// The slot of its first batch.
    pub first_slot: Slot,
    /// How many batches it adds, which may be none.
    pub slot_count: u32,
    /// The Merkle root of their header digests.
    pub slots_root: Digest,
    /// The hash of every lane's ordered tip and every validator's fence after it.
    pub tips_root: Digest,
    /// The digest of the cut that was decided.
    pub cut: Digest,
}

impl Block {
    /// The hash of every field.
    pub fn hash(&self) -> Digest {
        Hasher::new(b"tidelog/block/")
            .number(self.number.0)
            .digest(&self.parent)
            .number(self.first_slot.0)
            .number(self.slot_count)
            .digest(&self.slots_root)
            .digest(&self.tips_root)
            .digest(&self.cut)
            .finish()
    }

    /// What its order acks sign.
    pub fn statement(&self) -> Statement {
        Statement::Order { block: self.hash() }
    }

    /// The slot after its last: the length of the log that ends with it.
    pub fn end_slot(&self) -> Slot {
        self.first_slot.plus(self.slot_count.into())
    }

    /// Whether `slot` is one of its own.
    pub fn contains(&self, slot: Slot) -> bool {
        (self.first_slot..self.end_slot()).contains(&slot)
    }
}

/// A block with all that its roots commit to, as validators keep and exchange it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullBlock {
    /// The part that is signed.
    pub block: Block,
    /// The header at each of its slots.
    pub headers: Vec<Header>,
    /// Every lane's ordered tip after it.
    pub tips: Vec<Tip>,
    /// Which lane votes count after it.
    pub fences: Fences,
    /// Agreement's proof of the decision, in agreement's own encoding. The hash does not cover it,
    /// and it is empty in a block that was learned from acks alone.
    pub decision: Bytes,
}

impl FullBlock {
    /// Block 0, which everybody has from the start.
    pub fn genesis(thresholds: Thresholds) -> Self {
        let tips: Vec<_> = thresholds.validators().map(Tip::none).collect();
        let fences = Fences::none(thresholds);
        let block = Block {
            number: BlockNumber(0),
            parent: Digest::ZERO,
            first_slot: Slot(0),
            slot_count: 0,
            slots_root: slots_tree(&[]).root(),
            tips_root: tips_root(&tips, &fences),
            cut: Digest::ZERO,
        };
        Self { block, headers: Vec::new(), tips, fences, decision: Bytes::new() }
    }

    /// The block after this one that gives `headers` the next slots and leaves the lanes at `tips`.
    pub fn child(
        &self,
        cut: Digest,
        headers: Vec<Header>,
        tips: Vec<Tip>,
        decision: Bytes,
    ) -> Self {
        let number = self.block.number.next();
        let fences = self.fences.after(number, &self.tips, &tips);
        let block = Block {
            number,
            parent: self.block.hash(),
            first_slot: self.block.end_slot(),
            slot_count: headers.len() as u32,
            slots_root: slots_tree(&headers).root(),
            tips_root: tips_root(&tips, &fences),
            cut,
        };
        Self { block, headers, tips, fences, decision }
    }

    /// Whether the headers, tips and fences are the ones that `block` commits to.
    pub fn is_consistent(&self) -> bool {
        self.headers.len() == self.block.slot_count as usize
            && slots_tree(&self.headers).root() == self.block.slots_root
            && tips_root(&self.tips, &self.fences) == self.block.tips_root
    }

    /// Its slots, each with its header.
    pub fn slots(&self) -> impl Iterator<Item = (Slot, &Header)> {
        (0..).map(|offset| self.block.first_slot.plus(offset)).zip(&self.headers)
    }

    /// The header at `slot`, if that is one of its own.
    pub fn header(&self, slot: Slot) -> Option<&Header> {
        self.headers.get(self.offset(slot)?)
    }

    /// The proof of what is at `slot`, given order acks on this block.
    pub fn prove(&self, slot: Slot, acks: Vec<Ack>) -> Option<OrderProof> {
        let header = *self.header(slot)?;
        let path = slots_tree(&self.headers).path(self.offset(slot)?);
        Some(OrderProof { block: self.block, acks, slot, header, path })
    }

    fn offset(&self, slot: Slot) -> Option<usize> {
        slot.0.checked_sub(self.block.first_slot.0)?.try_into().ok()
    }
}

fn slots_tree(headers: &[Header]) -> Tree {
    Tree::new(headers.iter().map(|header| merkle::leaf(&header.digest().0)).collect())
}

fn tips_root(tips: &[Tip], fences: &Fences) -> Digest {
    let hasher = Hasher::new(b"tidelog/tips/").number(tips.len() as u64);
    let hasher = tips.iter().fold(hasher, |hasher, tip| tip.hash_into(hasher));
    fences.iter().fold(hasher, |hasher, fence| hasher.number(fence.0)).finish()
}

/// That a header has a slot for good. It says nothing about any transaction, since the batch may
/// turn out invalid: that takes a [`PageProof`](crate::PageProof) as well.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderProof {
    /// The block that gave it the slot.
    pub block: Block,
    /// f + 1 order acks on that block.
    pub acks: Vec<Ack>,
    /// The slot.
    pub slot: Slot,
    /// The header.
    pub header: Header,
    /// The header's path to the block's `slots_root`.
    pub path: Vec<Digest>,
}

impl OrderProof {
    /// Checks the path and the acks.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        self.verify_path()?;
        verify_acks(verifier, &self.block.statement(), &self.acks)
    }

    /// Checks the path alone, for a caller that has already verified acks on this very block.
    pub fn verify_path(&self) -> Result<(), ProofError> {
        let leaf = merkle::leaf(&self.header.digest().0);
        let root = self.slot.0.checked_sub(self.block.first_slot.0).and_then(|index| {
            merkle::root_from_path(leaf, index, self.block.slot_count.into(), &self.path)
        });
        (root == Some(self.block.slots_root)).then_some(()).ok_or(ProofError::Path("header"))
    }
}
