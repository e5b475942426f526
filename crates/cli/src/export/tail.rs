//! The last slots of a topic's table, which a late signer may yet refute (rule X15).
//!
//! Rows are committed as soon as enough signers attest, and the exporter that would hear the others
//! may be gone a moment later. So each write stores a [`Tail`](tidelog_client::Tail). **Every exporter
//! begins its read there, and writes nothing unless it has read the same,** wherever the position has
//! been moved since.

use std::ops::Range;

use tidelog_core::Slot;

/// What an exporter has found out about its signers, and must tell the tables before it ends.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// What it has read itself is false from this slot on.
    Misled(Slot),
    /// It has convicted so many by this slot that it can read no further, and so compare no tail.
    SignersLost(Slot),
}

impl Verdict {
    /// The first slot that it refutes in a table that ends before `tail.end`.
    pub fn refutes(self, tail: Range<Slot>) -> Option<Slot> {
        // The whole tail has rested on the same liars, and nobody will hear more about it.
        match self {
            Self::Misled(slot) => (slot < tail.end).then_some(slot.min(tail.start)),
            Self::SignersLost(slot) => (slot < tail.end && !tail.is_empty()).then_some(tail.start),
        }
    }
}
