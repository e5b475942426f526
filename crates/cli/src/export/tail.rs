//! The last slots of a topic's table, which a late signer may yet refute (rule X15).
//!
//! Rows are committed as soon as enough signers attest, and the exporter that would hear the others
//! may be gone a moment later. So each write stores from which slot on they are still unheard, with
//! a digest of the rows from there on. **Every exporter begins its read at that slot, and writes
//! nothing unless it has read the same.** That also makes its client ask the signers again.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_client::{Entries, Entry};
use tidelog_core::{Digest, Hasher, Slot};

/// G14's late check covers so many blocks. A signer that stays silent holds the tail no longer.
const LATE_BLOCKS: usize = 64;

/// As the position has it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    pub from: Slot,
    /// The position's next slot when this was stored. It says nothing of a position that has been
    /// moved since.
    pub until: Slot,
    /// Of the rows of those slots.
    pub digest: Digest,
}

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

/// What one exporter has read of the slots that are in a tail, or may come to be.
#[derive(Clone)]
pub struct Seen {
    /// It knows nothing of earlier slots.
    from: Slot,
    /// A digest of each slot that has entries.
    slots: Vec<(Slot, Digest)>,
    /// No signer can refute an earlier slot any more.
    unsettled: Slot,
    /// For each of the last pages that have ended in a block of their own: its hash, and their end.
    blocks: VecDeque<(Digest, Slot)>,
}

impl Seen {
    pub fn none(from: Slot) -> Self {
        Self { from, slots: Vec::new(), unsettled: from, blocks: VecDeque::new() }
    }

    /// Adds the next `page`, with its [`digests`] and with what its reader still has `unsettled`.
    pub fn add(&mut self, page: &Entries, digests: Vec<(Slot, Digest)>, unsettled: Option<Slot>) {
        self.slots.extend(digests);
        self.unsettled = self.unsettled.max(unsettled.unwrap_or(page.next).min(page.next));
        if let Some(landmark) = page.landmark
            && self.blocks.back().is_none_or(|(hash, _)| *hash != landmark.hash)
        {
            self.blocks.push_back((landmark.hash, page.next));
        }
        if self.blocks.len() > LATE_BLOCKS + 1 {
            self.unsettled = self.unsettled.max(self.blocks.pop_front().expect("it has some").1);
        }
    }

    pub fn covers(&self, slot: Slot) -> bool {
        self.from <= slot
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.from = self.from.max(slot);
        self.slots.retain(|(it, _)| *it >= slot);
    }

    pub fn digest(&self, slots: Range<Slot>) -> Digest {
        let digests = self.slots.iter().filter(|(slot, _)| slots.contains(slot));
        digests.fold(Hasher::new(b"tidelog/export-tail/"), |sum, (_, it)| sum.digest(it)).finish()
    }

    /// The tail of a table that ends where these `slots` do, and was settled before them.
    pub fn tail(&self, slots: Range<Slot>) -> Option<Tail> {
        let (from, until) = (self.unsettled.max(slots.start), slots.end);
        (from < until).then(|| Tail { from, until, digest: self.digest(from..until) })
    }
}

/// A digest of each slot that has any of these `entries`.
pub fn digests(entries: &[Entry]) -> Vec<(Slot, Digest)> {
    let add = |sum: Hasher, Entry { position, transaction, .. }: &Entry| {
        sum.number(position.index).number(transaction.len() as u64).bytes(transaction)
    };
    let of_slot = |entries: &[Entry]| {
        let slot = entries[0].position.slot;
        let start = Hasher::new(b"tidelog/export-slot/").number(slot.0);
        (slot, entries.iter().fold(start, add).finish())
    };
    entries.chunk_by(|one, next| one.position.slot == next.position.slot).map(of_slot).collect()
}
