//! What the label keeps of a conversion from an earlier format.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

/// How far a converted folder has read the log for payments that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversion {
    /// The first slot that it reads.
    pub from: Slot,
    /// Where its last payment was. One before that may be its own, and forgotten.
    pub last_paid: Slot,
    /// The first slot that it has not read.
    pub next: Slot,
    /// Where the reading ends. `None` until it has reached a head of the log, and may stamp.
    pub end: Option<Slot>,
    /// How many payments it has noted. A restart may lose the latest from this count.
    pub(super) notes: u64,
}

impl Conversion {
    pub(super) fn new(Range { start: from, end: last_paid }: Range<Slot>) -> Self {
        Self { from, last_paid, next: from, end: None, notes: 0 }
    }
}
