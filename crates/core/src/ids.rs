//! The numbers that name things. Each is a type of its own, so that they cannot be mixed up.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $int);

        impl $name {
            /// The one after this. It saturates, since a peer may have chosen the number.
            pub fn next(self) -> Self {
                self.plus(1)
            }

            /// The one `steps` later, saturating.
            pub fn plus(self, steps: $int) -> Self {
                Self(self.0.saturating_add(steps))
            }

            /// The one `steps` earlier, or zero.
            pub fn minus(self, steps: $int) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A seat: a place in the committee, from 0. It has one vote, one lane and one chunk of each batch.
    ValidatorId(u16)
}
number! {
    /// A validator or a mirror, whichever seat and keys it has (rule J2). It is never reused.
    NodeId(u16)
}
number! {
    /// A batch's place in the log, from 0.
    Slot(u64)
}
number! {
    /// A batch's place in one generation of its lane, from 1.
    Height(u64)
}
number! {
    /// One life of a lane, from 1. An owner that may have forgotten its lane opens a new one.
    Generation(u64)
}
number! {
    /// A block, and the agreement instance that decides it. Block 0 is the empty genesis.
    BlockNumber(u64)
}
number! {
    /// The log's running time, in steps of at least 10 s that no clock can hurry (rule T5).
    Beat(u64)
}

impl Beat {
    /// The least time from one beat to the next.
    pub const LENGTH: std::time::Duration = std::time::Duration::from_secs(10);
}

number! {
    /// One attempt of an agreement instance to decide, from 0.
    View(u32)
}
number! {
    /// One chain of signed batches, in which each idempotency key counts once. It belongs to one payer for good.
    Account(u16)
}
number! {
    /// The rank of a signing key among those of its account.
    KeyNumber(u16)
}

impl ValidatorId {
    /// For tables with one entry a validator.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Generation {
    const PER_EPOCH: u64 = 1 << 32;

    /// Where every lane stands when `epoch` begins (rule H6). No batch has this generation.
    pub fn start_of(epoch: u64) -> Self {
        Self(epoch.saturating_mul(Self::PER_EPOCH))
    }

    /// The epoch in whose range it lies.
    pub fn epoch(self) -> u64 {
        self.0 / Self::PER_EPOCH
    }

    /// Whether a batch of `epoch` may have it.
    pub fn is_of(self, epoch: u64) -> bool {
        self.epoch() == epoch && self != Self::start_of(epoch)
    }
}

impl NodeId {
    /// The node that holds `seat` when a cluster is founded.
    pub fn founder(seat: ValidatorId) -> Self {
        Self(seat.0)
    }
}

/// A node by its part in the cluster. Whatever counts to f + 1 takes a [`ValidatorId`], and so cannot
/// be given a mirror (rule U1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// The holder of this seat.
    Validator(ValidatorId),
    /// This node, which has none.
    Mirror(NodeId),
}

impl Peer {
    /// Its seat, unless it is a mirror.
    pub fn seat(self) -> Option<ValidatorId> {
        if let Self::Validator(seat) = self { Some(seat) } else { None }
    }

    /// Whether it has no seat.
    pub fn is_mirror(self) -> bool {
        self.seat().is_none()
    }

    /// Whose chunks its stores keep. A mirror keeps one only beside a mended batch, and takes the first seat's.
    pub fn chunk(self) -> ValidatorId {
        self.seat().unwrap_or_default()
    }
}

impl From<ValidatorId> for Peer {
    fn from(seat: ValidatorId) -> Self {
        Self::Validator(seat)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Validator(seat) => write!(f, "validator {seat}"),
            Self::Mirror(id) => write!(f, "mirror {id}"),
        }
    }
}

/// Where a transaction is in the log. Written `SLOT.INDEX`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Its batch's slot.
    pub slot: Slot,
    /// Its place in that batch, from 0.
    pub index: u32,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.slot, self.index)
    }
}

impl std::str::FromStr for Position {
    type Err = std::num::ParseIntError;

    /// Reads `SLOT.INDEX`, or `SLOT` for the start of a slot.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (slot, index) = text.split_once('.').unwrap_or((text, "0"));
        Ok(Self { slot: Slot(slot.parse()?), index: index.parse()? })
    }
}
