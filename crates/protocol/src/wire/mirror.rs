//! What mirrors and validators send each other about the order.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Digest, FullBlock, Signature, Slot};

/// A mirror's request, or a validator's answer. None of these reaches the orderer (rule U2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorMessage {
    /// Send me your order ack on your newest block, and on each new one for a [while](Self::LEASE).
    Follow,
    /// Send me your order ack on this block.
    WantAck(BlockNumber),
    /// My order ack on the block with this number and hash.
    Ack(BlockNumber, Digest, Signature),
    /// Send me this block.
    WantBlock(BlockNumber),
    /// A block that you asked for.
    Block(Box<FullBlock>),
    /// I lack this block, or have sent you too much lately. Ask another.
    NoBlock(BlockNumber),
    /// Order a batch whose nonce is made from this challenge.
    WantBarrier(Digest),
    /// That batch is ordered.
    Barrier(Box<SharedBarrier>),
}

impl MirrorMessage {
    /// For how long after a [`Self::Follow`] the mirror is sent acks and answers.
    pub const LEASE: Duration = Duration::from_secs(10);
}

/// Where a mirror's challenge is among the leaves of a barrier's nonce (rule U5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedBarrier {
    /// The barrier's slot.
    pub slot: Slot,
    /// The place of the challenge among the leaves, whose number is a power of two.
    pub index: u32,
    /// Its path to the nonce.
    pub path: Vec<Digest>,
}
