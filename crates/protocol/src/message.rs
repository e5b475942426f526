//! What validators say to each other about the order.

use serde::{Deserialize, Serialize};
use tidelog_core::{Aggregate, Quota, Thresholds, chunk_size};

use crate::agreement::AgreementMessage;
use crate::lane::LaneMessage;
use crate::ledger::LedgerMessage;
use crate::links::LinkMessage;
use crate::recovery::RecoveryMessage;

/// One message from a peer, of which nothing is believed until it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Dispersal.
    Lane(LaneMessage),
    /// Agreement on a cut.
    Agreement(AgreementMessage),
    /// Blocks and order acks.
    Ledger(LedgerMessage),
    /// Restarts.
    Recovery(RecoveryMessage),
    /// Round trips.
    Link(LinkMessage),
}

/// The connection that a message travels on. Chunks have their own, so that pausing a lane never
/// pauses a vote (rule L7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Votes, certificates, agreement and acks.
    Control,
    /// Chunks.
    Chunks,
}

impl Channel {
    /// No honest validator sends a larger message on it. Each liar can make a validator hold one
    /// this large, so it is no larger than the cluster needs.
    pub fn largest_message(self, thresholds: Thresholds, quota: Quota) -> usize {
        const HEADER_BYTES: usize = 160;
        const PROOF_BYTES: usize = 4096;
        match self {
            // A block with all that every lane may have unordered, twice over, and its tips.
            Self::Control => {
                16 * PROOF_BYTES + thresholds.n * (2 * quota.unordered_batches() + 4) * HEADER_BYTES
            }
            Self::Chunks => PROOF_BYTES + chunk_size(thresholds, quota.largest_batch() as u32),
        }
    }
}

impl Message {
    /// The connection that it travels on.
    pub fn channel(&self) -> Channel {
        match self {
            Self::Lane(LaneMessage::Offer(_)) => Channel::Chunks,
            _ => Channel::Control,
        }
    }

    /// Whether others may rely on the sender to remember having sent it.
    pub(crate) fn is_promise(&self) -> bool {
        matches!(
            self,
            Self::Lane(LaneMessage::Vote(..))
                | Self::Agreement(_)
                | Self::Ledger(LedgerMessage::Newest(..))
        )
    }
}

/// The shape of a peer's message is checked once, at the door. After that, its validator ids can
/// index tables, and whatever is kept of it has a size that the committee bounds.
pub(crate) trait Fits {
    fn fits(&self, thresholds: Thresholds) -> bool;
}

impl Fits for Message {
    fn fits(&self, thresholds: Thresholds) -> bool {
        match self {
            Self::Lane(message) => message.fits(thresholds),
            Self::Agreement(message) => message.fits(thresholds),
            Self::Ledger(message) => message.fits(thresholds),
            Self::Recovery(message) => message.fits(thresholds),
            Self::Link(_) => true,
        }
    }
}

impl Fits for Aggregate {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.signers.fits(thresholds.n)
    }
}

impl<T: Fits> Fits for Option<T> {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.as_ref().is_none_or(|inner| inner.fits(thresholds))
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
    Lane(LaneMessage),
    Agreement(AgreementMessage),
    Ledger(LedgerMessage),
    Recovery(RecoveryMessage),
    Link(LinkMessage)
);
