//! What validators send each other about blocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{
    BatchId, BlockNumber, Digest, FullBlock, Header, OrderProof, Signature, Thresholds, Tip, codec,
};

use super::agreement::ElectedCertificate;
use super::cut::{Cut, UntimedCut};
use super::fits::Fits;

/// An order ack, or a step of catching up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerMessage {
    /// My order ack on my newest block.
    Newest(BlockNumber, Signature),
    /// Send me your order ack on this block, and on each new one for a [while](Self::SUBSCRIPTION).
    WantAck(BlockNumber),
    /// My order ack on a block that you asked about.
    Ack(BlockNumber, Signature),
    /// Send me the decisions from this instance on, up to [`Self::DECISIONS`] of them.
    WantDecisions(BlockNumber),
    /// An instance is decided, and these are the headers that its block keeps.
    Decided(Box<Decision>, #[serde(deserialize_with = "codec::of_large_items")] Vec<Header>),
    /// Send me the cut with this digest, which was decided in this instance.
    WantCut(BlockNumber, Digest),
    /// A cut that you asked for.
    Cut(BlockNumber, Cut),
    /// Send me the headers of these tips and of those before them, which this block takes.
    WantHeaders(BlockNumber, Vec<Tip>),
    /// Headers that you asked for.
    Headers(BlockNumber, #[serde(deserialize_with = "codec::of_large_items")] Vec<Header>),
    /// Send me the W blocks that end with this one, so that I can fast-forward to it.
    WantRecentBlocks(BlockNumber),
    /// One of those blocks.
    RecentBlock(Box<FullBlock>),
    /// Send me only the proofs of the decisions from this instance on, up to 2W of them.
    WantProofs(BlockNumber),
    /// Those proofs.
    Proofs(Vec<ElectedCertificate>),
    /// Which slot has this batch of my lane? It is in no block up to this one.
    WantSlot(BatchId, BlockNumber),
    /// This one. The proof has my ack alone.
    Slot(Box<OrderProof>),
}

impl LedgerMessage {
    /// The most decisions that one request brings.
    pub const DECISIONS: u64 = 16;
    /// For how long after a request for an ack the asker is sent the acks on all new blocks.
    pub const SUBSCRIPTION: Duration = Duration::from_secs(10);
}

/// A decided cut with the proof of it, as every block keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// The winner's commit certificate.
    pub proof: ElectedCertificate,
    /// The cut that it names.
    pub cut: Cut,
}

impl Decision {
    /// What a block keeps, unless it is the genesis or was backfilled.
    pub fn of(block: &FullBlock) -> Option<Self> {
        let untimed = |(proof, cut): (_, UntimedCut)| Self { proof, cut: cut.into() };
        codec::decode(&block.decision).or_else(|_| codec::decode(&block.decision).map(untimed)).ok()
    }

    /// The same, if the block is consistent and this is its decision. No signature is verified.
    pub(crate) fn of_consistent(block: &FullBlock, thresholds: Thresholds) -> Option<Self> {
        Self::of(block).filter(|decision| {
            let ballot = decision.proof.ballot();
            decision.fits(thresholds)
                && (ballot.instance, ballot.cut) == (block.block.number, block.block.cut)
                && decision.cut.digest() == ballot.cut
                && block.is_consistent()
        })
    }
}

impl Fits for Decision {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.proof.fits(thresholds) && self.cut.fits(thresholds)
    }
}

impl Fits for LedgerMessage {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Decided(decision, _) => decision.fits(thresholds),
            Self::Proofs(proofs) => proofs.iter().all(|proof| proof.fits(thresholds)),
            Self::Cut(_, cut) => cut.fits(thresholds),
            Self::WantHeaders(_, tips) => {
                tips.is_sorted_by(|a, b| a.lane < b.lane)
                    && tips.iter().all(|tip| thresholds.contains(tip.lane))
            }
            Self::RecentBlock(block) => block.tips.len() == thresholds.n,
            Self::Slot(proof) => proof.acks.len() == 1 && proof.path.len() <= u64::BITS as usize,
            _ => true,
        }
    }
}
