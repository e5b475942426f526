//! The safety records: all that a validator must remember so that it never contradicts itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{
    ApprovedCharter, Ballot, BatchId, BlockNumber, Coin, Digest, Generation, Handover, Thresholds,
    ValidatorId, View,
};

use super::agreement::{ElectedCertificate, QuorumCertificate, ViewChangeCertificate};
use super::cut::{Cut, UntimedCut};
use super::dispersal::{AvailabilityCertificate, SignedHeader};
use super::fits::Fits;
use super::recovery::Stamp;

/// Postcard numbers the variants by their position, so a new one goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// The last instance to abstain from, or `None` while that is unknown. A validator is founded
    /// with horizon 0, so a disk without this record has been emptied (rule K2).
    Horizon(Option<BlockNumber>),
    Restoration(Restoration),
    Incarnation(Incarnation),
    /// A peer's highest stamp.
    Stamp(ValidatorId, Stamp),
    /// The newest block.
    Head(BlockNumber),
    /// The highest generation of its own lane that it may have used.
    Generation(Generation),
    /// An own batch that has no slot yet, and the head when it was sealed.
    OwnBatch(SignedHeader, BlockNumber),
    LaneVote(SignedHeader),
    /// Two headers that one owner signed for one height.
    Equivocation(SignedHeader, SignedHeader),
    ViewState(BlockNumber, ViewState),
    /// A proposal from before protocol 5. It is only kept until its epoch ends, as is the next.
    UntimedProposal(Ballot, Option<(UntimedCut, Vec<AvailabilityCertificate>)>),
    UntimedLockVote(Ballot, Option<UntimedCut>),
    /// A commit vote, and the lock certificate that it answers.
    CommitVote(QuorumCertificate),
    /// A charter that may be ordered in this epoch (rule H3).
    Charter(Arc<ApprovedCharter>),
    /// What has ended this epoch (rule H7).
    Handover(u64, Arc<Handover>),
    Proposal(OwnProposal),
    /// A lock vote, with the cut unless a lock dictated it.
    LockVote(Ballot, Option<Cut>),
}

/// How far a validator has come in making up for lost chunks (rule K6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Restoration {
    /// No lost vote was given as of a later block than this. It needs a fence after this block.
    Unfenced(BlockNumber),
    /// No block after this one takes a batch on a lost vote.
    UpTo(BlockNumber),
}

/// The time from one start to the next, and the values that the counter took in it (rule K2).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    pub name: u64,
    pub first: u64,
    pub last: u64,
}

/// Where a validator stands in an instance. It is written whole, so that a restart finds the view,
/// the stop and the lock as they were together (rule A9).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ViewState {
    pub view: View,
    /// What opened the view, after the first.
    pub new_view: Option<ViewChangeCertificate>,
    /// Whether it has stopped voting in the view.
    pub stopped: bool,
    /// The coin that stopped it, in an asynchronous view.
    pub coin: Option<Coin>,
    /// The highest lock that it holds.
    pub lock: Option<ElectedCertificate>,
}

/// A proposal is durable with its certificates, so that after a restart its proposer can still
/// convince every voter, and never proposes a second cut in the view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwnProposal {
    pub ballot: Ballot,
    /// `None` if a lock dictated the cut.
    pub fresh: Option<(Cut, Vec<AvailabilityCertificate>)>,
}

/// A record's name. Writing a record replaces the last one of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Key {
    Horizon,
    Restoration,
    Incarnation(u64),
    Stamp(ValidatorId),
    Head,
    Generation,
    OwnBatch(BatchId),
    LaneVote(ValidatorId, BatchId),
    Equivocation(ValidatorId),
    ViewState(BlockNumber),
    Proposal(BlockNumber),
    LockVote(BlockNumber, View, ValidatorId),
    CommitVote(BlockNumber, View, ValidatorId),
    Charter(Digest),
    Handover(u64),
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Horizon(_) => Key::Horizon,
            Self::Restoration(_) => Key::Restoration,
            Self::Incarnation(incarnation) => Key::Incarnation(incarnation.name),
            Self::Stamp(peer, _) => Key::Stamp(*peer),
            Self::Head(_) => Key::Head,
            Self::Charter(approved) => Key::Charter(approved.hash()),
            Self::Handover(epoch, _) => Key::Handover(*epoch),
            Self::Generation(_) => Key::Generation,
            Self::OwnBatch(signed, _) => Key::OwnBatch(signed.header.id()),
            Self::LaneVote(signed) => Key::LaneVote(signed.header.lane, signed.header.id()),
            Self::Equivocation(signed, _) => Key::Equivocation(signed.header.lane),
            Self::ViewState(instance, _) => Key::ViewState(*instance),
            Self::Proposal(OwnProposal { ballot, .. }) | Self::UntimedProposal(ballot, _) => {
                Key::Proposal(ballot.instance)
            }
            Self::LockVote(on, _) | Self::UntimedLockVote(on, _) => {
                Key::LockVote(on.instance, on.view, on.proposer)
            }
            Self::CommitVote(QuorumCertificate { ballot: on, .. }) => {
                Key::CommitVote(on.instance, on.view, on.proposer)
            }
        }
    }
}

/// A record that names a validator outside the committee is damaged, whatever its checksum says.
impl Fits for Record {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Stamp(peer, _) => thresholds.contains(*peer),
            Self::LaneVote(signed) | Self::Equivocation(signed, _) => {
                thresholds.contains(signed.header.lane)
            }
            Self::LockVote(ballot, cut) => {
                thresholds.contains(ballot.proposer) && cut.fits(thresholds)
            }
            Self::CommitVote(certificate) => certificate.fits(thresholds),
            Self::Horizon(_)
            | Self::Restoration(_)
            | Self::Incarnation(_)
            | Self::Head(_)
            | Self::Generation(_)
            | Self::OwnBatch(..)
            | Self::ViewState(..)
            | Self::Charter(_)
            | Self::Handover(..)
            | Self::UntimedProposal(..)
            | Self::UntimedLockVote(..)
            | Self::Proposal(_) => true,
        }
    }
}

/// Whether a validator's stored `records` show a loss whose shares its stores do not know that they owe (rule K6). The
/// stores have taken on those of the blocks up to `owed_up_to`.
pub fn shows_unlisted_loss(records: &[bytes::Bytes], owed_up_to: BlockNumber) -> bool {
    records.iter().any(|bytes| match tidelog_core::codec::decode(bytes) {
        Ok(Record::Restoration(Restoration::UpTo(last))) => last > owed_up_to,
        Ok(Record::Restoration(_) | Record::Horizon(None)) => true,
        _ => false,
    })
}

/// The counter of the last stamp that was made with these safety `records`, unless they call for a recovery (rule K3).
pub fn last_counter(records: &[bytes::Bytes]) -> Option<u64> {
    let (mut horizon, mut last) = (None, 0);
    for bytes in records {
        match tidelog_core::codec::decode(bytes).ok()? {
            Record::Horizon(stored) => horizon = stored,
            Record::Incarnation(it) => last = last.max(it.last),
            _ => {}
        }
    }
    horizon.map(|_| last)
}
