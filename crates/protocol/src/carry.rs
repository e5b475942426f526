//! What passes between a client's stream of signed batches and the lane that carries them (rule X6).

use tidelog_core::{
    Advice, Batch, Counting, Digest, DropReason, Encoding, PayerHeader, Room, SignedBatch,
    SignedBatchError, Slot, Thresholds,
};

/// One stream of signed batches. Its batches are sealed in the order in which they came, except
/// that those of one account and term go by their heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId {
    /// Who sends. Clients have equal shares of the lane, whichever accounts their batches name.
    pub client: u64,
    /// Tells it from that client's other streams, which share its turns.
    pub number: u64,
}

impl StreamId {
    /// The most batches of one stream that may wait for a place in the lane. An honest gateway has half as
    /// many unanswered (rule X7).
    pub const MOST_WAITING: usize = 2 * Room::MOST_AHEAD as usize;
}

/// A signed batch whose signature, framing and roots hold, with the chunks that checking it has made.
#[derive(Clone, Debug)]
pub struct CheckedBatch {
    pub(crate) header: PayerHeader,
    pub(crate) digest: Digest,
    pub(crate) batch: Batch,
    pub(crate) encoding: Encoding,
    pub(crate) code: Thresholds,
}

impl CheckedBatch {
    /// Checks `signed`. That codes the whole batch, so keep it off the thread that orders.
    pub fn new(counting: &Counting, signed: &SignedBatch) -> Result<Self, SignedBatchError> {
        let (batch, encoding) = signed.check(counting)?;
        Ok(Self {
            header: signed.header,
            digest: signed.header.digest(counting),
            batch,
            encoding,
            code: counting.thresholds,
        })
    }

    /// Its name in its chain, and in all news of it.
    pub fn digest(&self) -> Digest {
        self.digest
    }
}

/// What the orderer tells a stream. Each batch ends with one `Ordered` or one `Dropped`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CarryNews {
    /// The answer to [`Input::Advise`](crate::Input::Advise).
    Advice(Advice),
    /// The batch with this digest is sealed. This is only for measuring.
    Sealed(Digest),
    /// A quorum has been sent its chunks.
    Dispersed(Digest),
    /// It has a certificate of its own.
    Certified(Digest),
    /// A block has parked it, or a copy of it (rule X21).
    Parked(Digest),
    /// It has this slot. An [`Event::Saved`](crate::Event::Saved) follows, whose mark says whether it counts.
    Ordered(Digest, Slot),
    /// This sending gets it no slot.
    Dropped(Digest, DropReason),
}
