//! What a mirror's coordinator and its shards say to each other (rule U8). They are one firm's, so
//! each believes the other.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::{FullBlock, Header, Leaf, Slot, SlotKind, SlotTime, ValidatorSet, codec};

use super::batch_name::BatchName;

/// The most deals or reports in one message.
pub const MESSAGE_ITEMS: usize = 256;
/// The most slots that one [`Deal::Survey`] is about.
pub const SURVEY_SLOTS: usize = 4096;

/// An ordered batch, with all that judging it needs of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ordered {
    /// Its slot.
    pub slot: Slot,
    /// Its header.
    pub header: Header,
    /// What the block says of it.
    pub kind: SlotKind,
    /// The block's time.
    pub time: SlotTime,
    /// The block's epoch.
    pub epoch: u64,
}

impl Ordered {
    /// The batch at `slot`, if that is in `full`.
    pub fn of(full: &FullBlock, slot: Slot) -> Option<Self> {
        let (header, kind) = (*full.header(slot)?, full.kind(slot)?);
        Some(Self { slot, header, kind, time: full.block.slot_time(), epoch: full.epoch() })
    }

    /// Whether `leaf` is that of some verdict on this batch.
    pub fn fits(&self, leaf: &Leaf) -> bool {
        let Self { slot, header, kind, time, .. } = *self;
        *leaf == Leaf { slot, header: header.digest(), contents: leaf.contents, kind, time }
    }
}

/// From a coordinator to a shard. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deal {
    /// How far the coordinator has followed the log. It is sent regularly.
    Progress(Progress),
    /// Fetch this batch ahead of its slot. These validators have given notice of it so far.
    Fetch(BatchName, ValidatorSet),
    /// Judge and store this batch, and fetch whatever is still missing of it.
    Keep(Box<Ordered>),
    /// Another shard has been quicker with this batch, which has this slot if it has one.
    Drop(BatchName, Option<Slot>),
    /// Say which of these slots are stored.
    Survey {
        /// At most [`SURVEY_SLOTS`].
        slots: Range<Slot>,
        /// Whether each is also to be reported as [`Report::Kept`].
        with_leaves: bool,
    },
}

/// How far a coordinator has followed the log. Its shards have no blocks, and know only this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The epoch that it is in.
    pub epoch: u64,
    /// The end of its newest block.
    pub ordered: Slot,
    /// The slots below this have been kept by some shard.
    pub retrieved: Slot,
}

/// From a shard to its coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// It is sent regularly.
    Standing(Standing),
    /// It has enough chunks of this batch, which has no slot yet.
    Fetched(BatchName),
    /// It has judged a batch, and has stored it durably.
    Kept(Leaf),
    /// Of the slots of a [`Deal::Survey`], it has these.
    Holds(
        Range<Slot>,
        #[serde(deserialize_with = "codec::at_most::<SURVEY_SLOTS, _, _>")] Vec<Slot>,
    ),
    /// It comes with all other reports, and often by itself while chunks arrive.
    Load(Load),
}

impl Report {
    /// Whether a coordinator that speaks this wire `version` knows it.
    pub fn is_in_version(&self, version: Option<u16>) -> bool {
        !matches!(self, Self::Load(_)) || version >= Some(8)
    }
}

/// How a shard's downloads are going.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How fast it expects to download.
    pub bytes_per_s: u64,
    /// The bytes that have come of the batches that still lack chunks.
    pub arrived: u64,
}

/// How a shard is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The epoch that it is in. It takes no batch of a later one.
    pub epoch: u64,
    /// This changes whenever it may have forgotten a deal or lost a slot, as at every start.
    pub generation: u64,
    /// It has no slot from this one on.
    pub end: Slot,
    /// Whether its disk takes batches without delay, and it is connected to k validators.
    pub is_ready: bool,
    /// Whether its archive has fallen behind, so that it needs the rest of its budget for new batches.
    pub is_short_of_room: bool,
}
