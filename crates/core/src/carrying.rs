//! What a validator tells a client whose signed batches it carries (rule X6). Only an order proof is
//! evidence. All else is the validator's word.

use std::num::NonZeroU32;
use std::time::Duration;

use crate::{Digest, OrderProof};

/// News of one stream of signed batches. A batch is named by its [`digest`](crate::PayerHeader::digest).
///
/// Each batch ends with one `Ordered` or one `Dropped`, unless the stream breaks first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CarryEvent {
    /// How to send. It comes at once, and then four times a second.
    Advice(Advice),
    /// The validator has this many bytes of the stream's batches, in all. It comes while that number grows.
    Received(u64),
    /// A quorum has been sent its chunks, so the batch is no longer uploading (rule X7).
    Dispersed(Digest),
    /// A quorum has voted for it, so it will be ordered even if this validator fails.
    Certified(Digest),
    /// A block has taken the batch, in this lane or another, and it waits there for its predecessor
    /// (rule X21). Its `Ordered` follows, which is stale if the batch has had to leave the list.
    Parked(Digest),
    /// The batch has a slot. It has paid only if the proof is marked, which it is if it has `before`.
    Ordered(Digest, Box<OrderProof>),
    /// This sending will not get the batch a slot.
    Dropped(Digest, DropReason),
}

/// How often an account should sign a batch, and how large one should be in this lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advice {
    /// The time between two batches of the stream's account, over all the lanes that it uses.
    pub interval: Duration,
    /// The bytes that a batch should have at most. A larger one is taken too, and uses up more turns.
    pub bytes: u32,
    /// The same for its number of transactions.
    pub count: u32,
    /// A batch with more bytes than this is dropped.
    pub largest_bytes: u32,
    /// Whether a handover will soon end or pause the lane (rule H14).
    pub gives_notice: bool,
    /// What the stream can expect of the lane, if the validator says.
    pub speed: Option<LaneSpeed>,
}

/// How quickly a lane would carry one client's batches, beside those of its other clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneSpeed {
    /// The bytes of batches that its links and its quota take in a second.
    pub bytes_per_s: NonZeroU32,
    /// The time between two batches that its quota allows in the long run.
    pub pace: Duration,
    /// How long even an empty batch takes from being sealed to its certificate.
    pub delay: Duration,
}

/// Why a validator has dropped a signed batch. It may be a lie, so the batch can still be ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DropReason {
    /// The validator does not list the key, or the signature, the framing or the roots are wrong.
    #[error(
        "it does not fit that validator's charter, which is usual for a moment while a charter changes the account's keys"
    )]
    Invalid,
    /// It is larger than the lane's quota allows.
    #[error("it is larger than the lane's quota allows; take over, and send smaller batches")]
    TooLarge,
    /// The validator is not voting.
    #[error("the validator cannot carry it now; send it again, or to another validator")]
    Unavailable,
    /// It was sealed, and the lane has since begun a new generation without it (rule L1).
    #[error("its place in the lane has become void; send it again")]
    Void,
    /// Its timestamp is over 5 s ahead of the validator's clock, which shows this time (rule T1).
    #[error("its timestamp is too far ahead of the validator's clock, which shows {0}")]
    Ahead(crate::Timestamp),
}
