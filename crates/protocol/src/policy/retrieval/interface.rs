//! The plain data that goes into the policy and comes out of it.

use std::ops::Range;
use std::time::Duration;

use tidelog_core::{BlockNumber, Header, Slot, ValidatorId, ValidatorSet};

use crate::wire::retrieval::{Request, RequestId};

/// Something that has happened.
pub enum News<'a> {
    /// The downlink has so many bytes a second for downloads.
    Budget(f64),
    /// What was under way with this peer is lost.
    Connected(ValidatorId),
    /// A peer says that it has these slots whole.
    Progress(ValidatorId, Range<Slot>),
    /// A new block begins with this slot.
    Block(Slot),
    /// These batches are wanted, whether newly ordered or recalled.
    Wanted(&'a [(Slot, Header)]),
    /// This batch is still wanted, because the bytes from this peer, or the own disk, were false.
    FalseBytes(Slot, Header, Option<ValidatorId>),
    /// This batch is unclean, so its chunks are wanted again with both paths.
    Unclean(Slot, Header),
    /// The buffer has the chunk of `owner`, which `from` gave.
    Chunk { slot: Slot, from: ValidatorId, owner: ValidatorId },
    /// An [`Action::LookUp`] of these slots is done.
    LookedUp(&'a [Slot]),
    /// Nothing more is wanted for the batches at these slots.
    Unwanted(Range<Slot>),
    /// The own chunks of these batches are wanted, after a loss.
    Owed(&'a [(Slot, Header)]),
    /// The own chunk at this slot has come, or is seen to in another way.
    Settled(Slot),
    /// Something has come back for a request.
    Reply(ValidatorId, RequestId, Reply),
    /// An answer of this peer had a lie in it.
    Lie(ValidatorId),
    /// An answer had blocks that were wanted.
    BlocksFound,
}

/// What has come back for a request.
#[derive(Clone, Copy)]
pub enum Reply {
    /// So many bytes of the answer.
    Part(usize),
    /// Its last bytes. It is not checked yet.
    Last(usize),
    /// Bytes that are no answer.
    Malformed,
}

/// What the rules lack at one poll, besides the batches that they have told of.
#[derive(Default)]
pub struct Needs<'a> {
    /// How many slots are durable here.
    pub retrieved: Slot,
    /// The slots before this will be downloaded, whatever is owed.
    pub download_end: Slot,
    /// A block whose hash is to be asked of every peer, once.
    pub hash: Option<BlockNumber>,
    /// The first and the last of some blocks.
    pub blocks: Option<(BlockNumber, BlockNumber)>,
    /// Leaves, each as its slot, and its checkpoint's length and signers.
    pub leaves: Vec<(Slot, Slot, &'a ValidatorSet)>,
}

/// All that the policy can have done. None of it changes what is stored, signed or believed.
pub enum Action {
    /// Send this request, and accept its answer.
    Request(ValidatorId, Request),
    /// Stop accepting the answer to this request, and tell the peer so.
    Cancel(ValidatorId, RequestId),
    /// Find what the own stores have at these slots.
    LookUp(Vec<Slot>),
    /// Rebuild these batches as far as there is room, since nobody will give the own chunks of them.
    Rebuild(Vec<Slot>),
    /// Want the blocks again after a pause, since everybody has been asked in vain.
    PostponeBlocks,
    /// Poll again at this time.
    WakeAt(Duration),
}
