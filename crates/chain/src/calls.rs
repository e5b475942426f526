//! What the machine asks of validators. A *call* is one stream of batches, or one question.

use tidelog_core::{Batch, ChainPage, ChainQuery, OrderProof, SignedBatch, Slot, ValidatorId};

/// Names a call. It is never used again, and news of a call that has ended is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// What to do on the network.
#[derive(Clone, Debug)]
pub enum Action {
    /// Open a stream of signed batches, on a connection of its own.
    Open(CallId, ValidatorId),
    /// Send this on that stream, after all that was sent there before.
    Send(CallId, SignedBatch),
    /// Ask this, once.
    Ask(CallId, ValidatorId, Question),
    /// End that call, if it has not ended.
    Close(CallId),
}

/// A question about the chain (rule X9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// Some of its headers.
    List(ChainQuery),
    /// The order proof of a slot.
    Order(Slot),
    /// The same with the slot's batch.
    Batch(Slot),
}

/// The answer to the [`Question`] of the same name. The block of its order proof is known to be true: by its acks,
/// or else by those on a later block.
#[derive(Clone, Debug)]
pub enum Answer {
    /// `None` is only the validator's word that it knows no such batch.
    List(Option<Box<ChainPage>>),
    /// The proof.
    Order(Box<OrderProof>),
    /// The proof, and the batch as readers take it. That is `None` if it is invalid.
    Batch(Box<OrderProof>, Option<Batch>),
}
