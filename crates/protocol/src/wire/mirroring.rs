//! What mirrors and validators send each other about the order (rule U1).
//!
//! These are types of their own, so that no byte from a mirror can be read as a message for the orderer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    BlockNumber, Digest, FullBlock, Handover, Mirrors, Quota, Signature, Slot, Thresholds, codec,
};

use super::abridged::ABRIDGES_FROM;
use super::message::{Channel, Unheard, largest_handover};

/// The bytes a second that all mirrors together may draw from one validator's feed. Only the acks on
/// new blocks and the news of barriers come on top.
pub const FEED_BYTES_PER_S: u64 = 256_000;
/// The longest path in a tree with a leaf for every mirror, and one for the validator.
const LONGEST_PATH: usize = (Mirrors::MAX + 1).next_power_of_two().ilog2() as usize;

/// What a mirror asks of a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Send me your order ack on your newest block, and on each new one for a [while](Self::LEASE). Name your
    /// epoch too, unless it is the founders'.
    Follow,
    /// Send me your order ack on this block.
    Ack(BlockNumber),
    /// Send me this block.
    Block(BlockNumber),
    /// Order a batch whose nonce is made from this challenge.
    Barrier(Digest),
    /// Send me what has ended this epoch.
    WantProof(u64),
    /// Send me this block, with only those rows of accounts that have changed since this slot. It is
    /// new in wire version 8.
    Abridged(BlockNumber, Slot),
}

/// What a validator tells a mirror, of which nothing is believed until it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedAnswer {
    /// My order ack on the block with this number and hash.
    Ack(BlockNumber, Digest, Signature),
    /// A block that you asked for, without its decision and the rows that you have.
    Block(Box<FullBlock>),
    /// I lack this block, or have sent you too much lately. Ask another.
    NoBlock(BlockNumber),
    /// The batch with your challenge is ordered.
    Barrier(SharedBarrier),
    /// I am in this epoch.
    Entered(u64),
    /// This has ended the epoch that you asked about.
    Proof(Arc<Handover>),
}

/// Where a mirror's challenge is among the leaves of a barrier's nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedBarrier {
    /// The barrier's slot.
    pub slot: Slot,
    /// The place of the challenge among the leaves, whose number is a power of two.
    pub index: u32,
    /// Its path to the nonce.
    #[serde(deserialize_with = "codec::at_most::<LONGEST_PATH, _, _>")]
    pub path: Vec<Digest>,
}

impl FeedRequest {
    /// For how long after a [`Self::Follow`] the mirror is sent acks and answers.
    pub const LEASE: Duration = Duration::from_secs(10);
    /// No request is longer on the wire.
    pub const LARGEST_BYTES: usize = 64;

    /// Its bytes on the wire, which begin with the sender's `epoch` (rule J4).
    pub fn to_wire(&self, epoch: u64) -> Bytes {
        codec::encode(&(epoch, self))
    }

    /// The request in `bytes`, if it is to be read in `epoch`.
    pub fn from_wire(bytes: &[u8], epoch: u64) -> Result<Self, Unheard> {
        read_in(bytes, epoch, Self::spans_epochs)
    }

    /// What a validator that speaks this wire `version` is sent in its place.
    pub fn in_version(self, version: Option<u16>) -> Self {
        match self {
            Self::Abridged(number, _) if version < Some(ABRIDGES_FROM) => Self::Block(number),
            request => request,
        }
    }

    /// Whether it is read in every epoch, since it serves to bring the mirror into the newest.
    pub fn spans_epochs(&self) -> bool {
        matches!(self, Self::Follow | Self::WantProof(_))
    }
}

impl FeedAnswer {
    /// Its bytes on the wire, which begin with the sender's `epoch` (rule J4).
    pub fn to_wire(&self, epoch: u64) -> Bytes {
        codec::encode(&(epoch, self))
    }

    /// The answer in `bytes`, if it is to be read in `epoch`.
    pub fn from_wire(bytes: &[u8], epoch: u64) -> Result<Self, Unheard> {
        read_in(bytes, epoch, Self::spans_epochs)
    }

    /// Whether it is read in every epoch, since it serves to bring the mirror into the newest.
    pub fn spans_epochs(&self) -> bool {
        matches!(self, Self::Entered(_) | Self::Proof(_))
    }

    /// No honest validator's answer is longer on the wire.
    pub fn largest_bytes(thresholds: Thresholds, quota: Quota) -> usize {
        Channel::Control.largest_message(thresholds, quota) + largest_handover(thresholds)
    }
}

fn read_in<T: DeserializeOwned>(
    bytes: &[u8],
    epoch: u64,
    spans_epochs: fn(&T) -> bool,
) -> Result<T, Unheard> {
    match codec::decode::<(u64, T)>(bytes)? {
        (sent_in, message) if sent_in == epoch || spans_epochs(&message) => Ok(message),
        (other, _) => Err(Unheard::OtherEpoch(other)),
    }
}
