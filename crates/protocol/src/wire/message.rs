//! What validators say to each other about the order.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelog_core::codec::{self, DecodeError};
use tidelog_core::{Ack, Charter, Quota, Room, Thresholds, chunk_size};

use super::agreement::{AgreementMessage, ViewMessage};
use super::dispersal::DispersalMessage;
use super::fits::Fits;
use super::handover::HandoverMessage;
use super::ledger::LedgerMessage;
use super::link::LinkMessage;
use super::recovery::RecoveryMessage;

/// Stands on the wire for the epoch of a message that is read in every epoch.
const ANY_EPOCH: u64 = u64::MAX;

/// One message from a peer, of which nothing is believed until it is checked.
///
/// Postcard numbers variants and fields by their position. So a new wire version may only append
/// variants, here and in every type that a message holds (rule J3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Dispersal.
    Dispersal(DispersalMessage),
    /// Agreement on a cut.
    Agreement(AgreementMessage),
    /// Blocks and order acks.
    Ledger(LedgerMessage),
    /// Restarts.
    Recovery(RecoveryMessage),
    /// Round trips and complaints.
    Link(LinkMessage),
    /// Charters and handover proofs.
    Handover(HandoverMessage),
}

/// The connection that a message travels on. Chunks have their own, so that pausing a lane never
/// pauses a vote (rule L7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Votes, certificates, agreement and acks.
    Control,
    /// Chunks and charters.
    Chunks,
}

impl Channel {
    /// No honest validator sends a larger message on it. Each liar can make a validator hold one
    /// this large, so it is no larger than the cluster needs.
    pub fn largest_message(self, thresholds: Thresholds, quota: Quota) -> usize {
        /// That of a signed batch, with its mark or its entry in the list of parked batches.
        const HEADER_BYTES: usize = 432;
        const TIP_BYTES: usize = 128;
        const PROOF_BYTES: usize = 4096;
        match self {
            // A block that takes all that every lane may have unordered, and twice as much of each
            // liar's (rule L7). It also releases or lists all that can be parked.
            Self::Control => {
                let taken = (thresholds.n + thresholds.f) * (quota.unordered_batches() + 1);
                let headers = taken + Room::MOST_BATCHES;
                16 * PROOF_BYTES + thresholds.n * TIP_BYTES + headers * HEADER_BYTES
            }
            Self::Chunks => {
                let handover = largest_handover(thresholds);
                PROOF_BYTES + chunk_size(thresholds, quota.largest_batch() as u32).max(handover)
            }
        }
    }
}

/// The most bytes of a charter with its signatures and a table of accounts.
pub(super) fn largest_handover(thresholds: Thresholds) -> usize {
    const ACCOUNTS_BYTES: usize = 32 << 10;
    Charter::most_bytes(thresholds.most_seats_next())
        + thresholds.n * size_of::<Ack>()
        + ACCOUNTS_BYTES
}

/// Why bytes from a peer are no message for this epoch's orderer.
#[derive(Debug, thiserror::Error)]
pub enum Unheard {
    /// One of the two has yet to hand over. That is no fault, but the message's signatures cover its
    /// epoch, and would look forged in any other.
    #[error("it is of epoch {0}")]
    OtherEpoch(u64),
    /// They are no message of any wire version that this release speaks.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// What follows the epoch in `bytes`, if that is `epoch`.
fn of_epoch<T: DeserializeOwned>(bytes: &[u8], epoch: u64) -> Result<T, Unheard> {
    match codec::decode_start(bytes)? {
        other if epoch != other => Err(Unheard::OtherEpoch(other)),
        _ => Ok(codec::decode::<(u64, T)>(bytes)?.1),
    }
}

impl Message {
    /// Its bytes on the wire, which begin with the sender's `epoch` (rule J4).
    pub fn to_wire(&self, epoch: u64) -> Bytes {
        codec::encode(&(if self.spans_epochs() { ANY_EPOCH } else { epoch }, self))
    }

    /// The message in `bytes`, if it is to be read in `epoch`. Nothing but the epoch is read of any other.
    pub fn from_wire(bytes: &[u8], epoch: u64) -> Result<Self, Unheard> {
        match of_epoch(bytes, epoch) {
            Err(other @ Unheard::OtherEpoch(ANY_EPOCH)) => {
                Some(of_epoch(bytes, ANY_EPOCH)?).filter(Self::spans_epochs).ok_or(other)
            }
            read => read,
        }
    }

    /// Whether it is read in every epoch, since it serves to bring a peer into the newest.
    pub fn spans_epochs(&self) -> bool {
        use HandoverMessage::{Entered, Proof, WantProof};
        matches!(self, Self::Handover(Entered(_) | WantProof(_) | Proof(_)))
    }

    /// The connection that it travels on.
    pub fn channel(&self) -> Channel {
        match self {
            Self::Dispersal(DispersalMessage::Offer(_))
            | Self::Handover(HandoverMessage::Charter(_) | HandoverMessage::Proof(_)) => {
                Channel::Chunks
            }
            _ => Channel::Control,
        }
    }

    /// Whether an honest receiver may send much in return on the control connection (rule M5): an answer, or the
    /// certificates that a proposal leaves out (rule V3). Proofs and acks are small. They must not count, since any liar
    /// is asked for them if it claims a newer block.
    pub fn invites(&self) -> bool {
        use LedgerMessage::{WantCut, WantDecisions, WantHeaders, WantRecentBlocks, WantSlot};
        match self {
            Self::Agreement(it) => {
                matches!(it.body, ViewMessage::Propose(_) | ViewMessage::WantCut(_))
            }
            Self::Ledger(
                WantDecisions(_) | WantCut(..) | WantHeaders(..) | WantRecentBlocks(_)
                | WantSlot(..),
            ) => true,
            _ => false,
        }
    }

    /// Whether it asks for the ack on a block that the receiver already has, or answers that.
    pub(crate) fn is_about_an_old_ack(&self) -> bool {
        matches!(self, Self::Ledger(LedgerMessage::WantAck(_) | LedgerMessage::Ack(..)))
    }

    /// Whether it is one validator's part of a certificate, a coin or a handover proof.
    pub(crate) fn is_vote(&self) -> bool {
        use ViewMessage::{CoinShare, CommitVote, LockVote, ViewChange, VoteCopy};
        match self {
            Self::Agreement(it) => matches!(
                it.body,
                LockVote(..) | CommitVote(..) | VoteCopy(..) | CoinShare(_) | ViewChange(_)
            ),
            Self::Dispersal(it) => matches!(it, DispersalMessage::Vote(..)),
            Self::Handover(it) => matches!(it, HandoverMessage::Signature(_)),
            Self::Ledger(_) | Self::Recovery(_) | Self::Link(_) => false,
        }
    }

    /// Whether others may rely on the sender to remember having sent it.
    pub(crate) fn is_promise(&self) -> bool {
        matches!(
            self,
            Self::Dispersal(DispersalMessage::Vote(..))
                | Self::Agreement(_)
                | Self::Ledger(LedgerMessage::Newest(..))
                | Self::Handover(HandoverMessage::Signature(_))
        )
    }
}

impl Fits for Message {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Dispersal(message) => message.fits(thresholds),
            Self::Agreement(message) => message.fits(thresholds),
            Self::Ledger(message) => message.fits(thresholds),
            Self::Recovery(message) => message.fits(thresholds),
            Self::Link(LinkMessage::Ping(_, report)) => report.0.len() <= thresholds.n,
            Self::Link(_) | Self::Handover(_) => true,
        }
    }
}

macro_rules! carries {
    ($($variant:ident($inner:ty)),*) => {$(
        impl From<$inner> for Message {
            fn from(inner: $inner) -> Self {
                Self::$variant(inner)
            }
        }
    )*};
}
carries!(
    Dispersal(DispersalMessage),
    Agreement(AgreementMessage),
    Ledger(LedgerMessage),
    Recovery(RecoveryMessage),
    Link(LinkMessage),
    Handover(HandoverMessage)
);
