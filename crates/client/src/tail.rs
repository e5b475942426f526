//! The last slots that an application holds of a topic, which a late signer may yet refute (rule X15).
//!
//! A client's late check ends with its process. So whoever outlasts that keeps a [`Tail`]: from
//! which slot on some signer is still unheard, and a digest of what was read from there on. **The
//! next client reads those slots again, and goes on only if it finds the same.** If the liars still
//! lie, that also puts their claims under its own review.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Effect, Hasher, Meaning, Position, Slot, SlotTime};

use crate::read::Scope;
use crate::validators::Validators;
use crate::{Error, Page, Read, Reader};

/// G14's late check covers so many blocks. A signer that stays silent holds the tail no longer.
const LATE_BLOCKS: usize = 64;

/// Some slots, and what a reader has found in them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// The first.
    pub from: Slot,
    /// The one after the last.
    pub until: Slot,
    /// Of their payments.
    pub digest: Digest,
}

/// What a page adds to [`Seen`].
#[derive(Clone, Default)]
pub struct Stretch {
    pub(crate) slots: Range<Slot>,
    /// A digest of each slot that has payments.
    digests: Vec<(Slot, Digest)>,
    /// Each time that its blocks have, with a slot of the first such block.
    blocks: Vec<(SlotTime, Slot)>,
    /// The first slot that a signer could still refute when it was read.
    unsettled: Option<Slot>,
}

impl Stretch {
    /// That of a `page` which begins at `from`. It takes sealed payments as they are, so that it is
    /// the same with any view keys.
    pub(crate) fn of(page: &Page, from: Slot, unsettled: Option<Slot>) -> Self {
        let payments = page.meanings().filter_map(|(position, bytes, meaning)| {
            let pays = matches!(meaning, Meaning::Payment(..) | Meaning::Sealed(.., Effect::Pays));
            pays.then_some((position, bytes))
        });
        let add = |sum: Hasher, (position, bytes): &(Position, &Bytes)| {
            sum.number(position.index).number(bytes.len() as u64).bytes(bytes)
        };
        let of_slot = |payments: &[(Position, &Bytes)]| {
            let slot = payments[0].0.slot;
            let start = Hasher::new(b"tidelog/tail-slot/").number(slot.0);
            (slot, payments.iter().fold(start, add).finish())
        };
        let payments = Vec::from_iter(payments);
        let digests = payments.chunk_by(|one, next| one.0.slot == next.0.slot).map(of_slot);
        let blocks = page.times.iter().map(|&(slot, time)| (time, slot)).collect();
        Self { slots: from..page.next, digests: digests.collect(), blocks, unsettled }
    }
}

/// What one reader has found in the slots that are in a tail, or may come to be.
#[derive(Clone)]
pub struct Seen {
    /// It knows nothing of other slots.
    slots: Range<Slot>,
    digests: Vec<(Slot, Digest)>,
    /// No signer can refute an earlier slot any more.
    unsettled: Slot,
    /// The last ones, as far as their times tell them apart.
    blocks: VecDeque<(SlotTime, Slot)>,
}

impl Seen {
    /// That of a read which is about to begin at `from`.
    pub fn none(from: Slot) -> Self {
        Self { slots: from..from, digests: Vec::new(), unsettled: from, blocks: VecDeque::new() }
    }

    /// The slots that it has seen.
    pub fn slots(&self) -> &Range<Slot> {
        &self.slots
    }

    /// Adds what is new of the next page. After a gap, it forgets all before.
    pub fn add(&mut self, Stretch { slots, digests, blocks, unsettled }: Stretch) {
        if slots.start > self.slots.end {
            *self = Self::none(slots.start);
        }
        let new = self.slots.end..slots.end;
        self.digests.extend(digests.into_iter().filter(|(slot, _)| new.contains(slot)));
        self.slots.end = self.slots.end.max(slots.end);
        self.unsettled = self.unsettled.max(unsettled.unwrap_or(slots.end).min(slots.end));
        for (block, slot) in blocks.into_iter().filter(|it| new.contains(&it.1)) {
            if self.blocks.back().is_none_or(|(last, _)| *last != block) {
                self.blocks.push_back((block, slot));
            }
            if self.blocks.len() > LATE_BLOCKS + 1 {
                self.unsettled =
                    self.unsettled.max(self.blocks.pop_front().expect("it has some").1);
            }
        }
    }

    /// Puts what was seen `earlier` before its own slots.
    pub fn prepend(&mut self, mut earlier: Self) {
        earlier.forget_from(self.slots.start);
        if earlier.slots.end == self.slots.start && earlier.unsettled < self.slots.start {
            let Self { slots, digests, blocks, .. } = std::mem::replace(self, earlier);
            self.add(Stretch { slots, digests, blocks: blocks.into(), unsettled: Some(Slot(0)) });
        }
    }

    /// Drops what no tail will need.
    pub fn forget_before(&mut self, slot: Slot) {
        self.slots = self.slots.start.max(slot)..self.slots.end.max(slot);
        self.digests.retain(|(it, _)| *it >= slot);
    }

    /// Drops what is to be read again.
    pub fn forget_from(&mut self, slot: Slot) {
        self.slots = self.slots.start.min(slot)..self.slots.end.min(slot);
        self.unsettled = self.unsettled.min(slot);
        self.digests.retain(|(it, _)| *it < slot);
        self.blocks.retain(|(_, it)| *it < slot);
    }

    /// What a tail of these `slots` would have.
    pub fn digest(&self, slots: Range<Slot>) -> Digest {
        let digests = self.digests.iter().filter(|(slot, _)| slots.contains(slot));
        digests.fold(Hasher::new(b"tidelog/tail/"), |sum, (_, it)| sum.digest(it)).finish()
    }

    /// The tail of an application that has these `slots`, and nothing unsettled before them.
    pub fn tail(&self, slots: Range<Slot>) -> Option<Tail> {
        let (from, until) = (self.unsettled.max(slots.start), slots.end);
        (from < until).then(|| Tail { from, until, digest: self.digest(from..until) })
    }
}

/// Adds the slots of `topic` before `until` to those that have been `seen`.
pub(crate) async fn read(
    validators: &Validators,
    topic: Bytes,
    seen: &mut Seen,
    until: Slot,
) -> Result<(), Error> {
    let read = Read { from: Position { slot: seen.slots.end, index: 0 }, ..Read::default() };
    let scope =
        Scope { topic: Some(topic), until: Some(until), is_delivered: true, ..Scope::default() };
    let mut reader = Reader::new(validators.clone(), read, scope);
    while seen.slots.end < until {
        let page = reader.next().await.unwrap_or(Err(Error::Stopped))?;
        seen.add(Stretch::of(&page, seen.slots.end, reader.first_unsettled()));
    }
    Ok(())
}
