//! The versions of the protocol, and what each has brought.

use serde::{Deserialize, Serialize};

/// The version of all that is hashed, signed or voted on (rule J3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Protocol(pub u16);

impl Protocol {
    /// Unsigned payments count until the first signed batch does (rule X17). A file that names no
    /// version has this one.
    pub const UNSIGNED: Self = Self(1);
    /// Only signed batches pay.
    pub const SIGNED: Self = Self(2);
    /// Blocks have a time (rule X16).
    pub const TIMED: Self = Self(3);
    /// A charter can expel a validator (rule H14), and strike off a key that has the last number (rule H1).
    pub const EXPELLING: Self = Self(4);
    /// Batches and cuts have timestamps, and payments can have deadlines (rules T1 to T7).
    pub const TIMESTAMPED: Self = Self(5);
    /// The one version under which this release orders.
    pub const CURRENT: Self = Self::TIMESTAMPED;
    /// The versions whose proofs and stored data this release reads.
    pub const KNOWN: std::ops::RangeInclusive<Self> = Self::UNSIGNED..=Self::CURRENT;

    /// Whether no unsigned payment is valid under it.
    pub fn is_signed_only(&self) -> bool {
        *self >= Self::SIGNED
    }

    /// Whether its blocks have a time, in minutes or in milliseconds.
    pub fn has_time(&self) -> bool {
        *self >= Self::TIMED
    }

    /// Whether its blocks have a time in milliseconds.
    pub fn has_timestamps(&self) -> bool {
        *self >= Self::TIMESTAMPED
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Protocol {
    fn default() -> Self {
        Self::UNSIGNED
    }
}
