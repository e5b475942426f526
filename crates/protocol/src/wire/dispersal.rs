//! What the owner of a lane and its voters send each other.

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Aggregate, BatchId, BlockNumber, Chunk, Header, Signature, Thresholds, Tip, Vote,
};

use super::fits::Fits;

/// One step of dispersing a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DispersalMessage {
    /// From the owner: keep this chunk, and vote.
    Offer(Box<Offer>),
    /// From the owner: if you still have your chunk of that batch, vote again as of this block.
    WantVote(BatchId, BlockNumber),
    /// To the owner: my chunk of that batch is durable, as of this block, and it has this header.
    Vote(BatchId, BlockNumber, Vote, HeaderMark),
    /// To the owner: I will not vote, because you have signed this other header.
    Conflict(SignedHeader),
    /// A batch has its q votes.
    Certified(AvailabilityCertificate),
    /// To the owner: my chunk of that batch has come, but only after its certificate or its block.
    TooLate(BatchId),
}

impl DispersalMessage {
    /// A `vote` on the batch at `tip`.
    pub fn vote(tip: &Tip, as_of: BlockNumber, vote: Vote) -> Self {
        Self::Vote(tip.id(), as_of, vote, HeaderMark::of(tip))
    }

    /// The header that it offers or certifies. Nothing has checked that.
    pub(crate) fn header(&self) -> Option<&Header> {
        match self {
            Self::Offer(offer) => Some(&offer.signed.header),
            Self::Certified(certificate) => Some(&certificate.header),
            Self::WantVote(..) | Self::Vote(..) | Self::Conflict(_) | Self::TooLate(_) => None,
        }
    }
}

/// The start of a header's digest. It proves nothing, and only spares an honest voter the blame when
/// an owner has forgotten the header, and signed another for its height (rule L3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderMark([u8; 4]);

impl HeaderMark {
    pub(crate) fn of(tip: &Tip) -> Self {
        Self(std::array::from_fn(|index| tip.digest.0[index]))
    }
}

/// One validator's part of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The batch.
    pub signed: SignedHeader,
    /// The receiver's chunk of it.
    pub chunk: Chunk,
    /// The block as of which the vote is wanted (rule L10).
    pub as_of: BlockNumber,
}

/// A header with its owner's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHeader {
    /// The header.
    pub header: Header,
    /// The signature of the owner of its lane.
    pub signature: Signature,
}

/// Proof that a batch can be rebuilt (rule L4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AvailabilityCertificate {
    /// The batch.
    pub header: Header,
    /// The block as of which the votes were given.
    pub as_of: BlockNumber,
    /// The votes of a quorum.
    pub votes: Aggregate,
}

impl Fits for AvailabilityCertificate {
    fn fits(&self, thresholds: Thresholds) -> bool {
        thresholds.contains(self.header.lane) && self.votes.fits(thresholds)
    }
}

impl Fits for DispersalMessage {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Certified(certificate) => certificate.fits(thresholds),
            Self::Offer(_) | Self::WantVote(..) | Self::Vote(..) | Self::Conflict(_) => true,
            Self::TooLate(_) => true,
        }
    }
}
