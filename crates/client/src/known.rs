//! How far back a reader knows the log, and what it must read to judge more copies (rule E3).
//!
//! One tiny payment can have a validity that began 32,768 slots ago, which is gigabytes of the log or of a busy topic.
//! But all its copies are listed under its *cohort*, the topic of the payments that have just that validity. So a
//! reader breaks off a look back that turns out too long, and reads only the cohort of such a *straggler*.
//!
//! That costs a proof for each slot. The reader goes through a straggler's slots whole only once the proofs for earlier
//! stragglers have cost as much. So gigabytes take hundreds of them.
//!
//! A cohort needs signers, like any topic. Where they have not got to, the reader goes through the whole log.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use bytes::Bytes;
use tidelog_core::{Payment, Slot, Validity};

/// A look is judged by its first pages, once they have this part of the bytes that it may take.
const SAMPLE: u64 = 32;
/// About what the proof of a topic takes for one slot.
const PROOF_BYTES: u64 = 512;

/// One look back.
pub(crate) struct Look {
    pub slots: Range<Slot>,
    /// It is for these payments only, whatever topic the reader has.
    pub cohort: Option<Bytes>,
    /// It has got to before this slot, and has found so many bytes of transactions.
    pub next: Slot,
    pub bytes: u64,
    may_break_off: bool,
}

/// The slots whose copies a reader has noted.
pub(crate) struct Known {
    start: Slot,
    /// All copies from here on are noted.
    from: Slot,
    /// Of these cohorts, all copies before a slot too. That is before `from` only if the signers got no further.
    cohorts: HashMap<Bytes, Slot>,
    /// What the proofs of those have cost, and what a slot costs whole, going by the looks that were broken off.
    proof_bytes: u64,
    slot_bytes: u64,
    /// A payment whose validity begins before this is a straggler.
    near: Slot,
}

impl Known {
    /// That of a reader that has just started at `start`.
    pub fn new(start: Slot) -> Self {
        Self {
            start,
            from: start,
            cohorts: HashMap::new(),
            proof_bytes: 0,
            slot_bytes: 1,
            near: Slot(0),
        }
    }

    /// Takes in `slots` if they end where what is known begins, and says whether they do.
    pub fn extend(&mut self, slots: &Range<Slot>) -> bool {
        let fits = slots.end == self.from && slots.start < slots.end;
        if fits {
            (self.start, self.from) = (slots.start, slots.start);
        }
        fits
    }

    /// The next look that it takes to judge `copies`, which are in slot `next` or later.
    pub fn plan<'a>(
        &self,
        next: Slot,
        copies: impl Iterator<Item = (Slot, &'a Payment)>,
    ) -> Option<Look> {
        let (mut needs, mut unsigned) = (BTreeSet::new(), self.from);
        for (need, cohort) in copies.map(|(slot, it)| (needed(slot, it), it.cohort())) {
            match self.cohorts.get(cohort) {
                _ if need >= self.from => {}
                Some(known_until) => unsigned = unsigned.min(*known_until),
                None => _ = needs.insert((need, cohort)),
            }
        }
        let look = |first, cohort, may_break_off| {
            Some(Look { slots: first..self.from, cohort, next: first, bytes: 0, may_break_off })
        };
        // Each look at least doubles the distance, so that a liar cannot call for thousands.
        let doubled = self.from.minus(self.start.0 - self.from.0);
        let doubled = doubled.max(next.minus(Validity::LONGEST.into()));
        if unsigned < self.from {
            return look(unsigned.min(doubled), None, false);
        }
        if let Some(&(need, _)) = needs.iter().find(|(need, _)| *need >= self.near) {
            return look(need.min(doubled.max(self.near)), None, true);
        }
        // The nearest comes first, since reading its slots whole shortens the looks for the others.
        let &(need, cohort) = needs.last()?;
        if self.proof_bytes / self.slot_bytes >= self.from.0 - need.0 {
            look(need.min(doubled), None, false)
        } else {
            look(need, Some(Bytes::copy_from_slice(cohort)), false)
        }
    }

    /// Whether to break off `look`, because it is on its way to more than `most` bytes.
    pub fn breaks_off(&mut self, look: &Look, most: u64) -> bool {
        let Look { slots: Range { start, end }, next, bytes, .. } = *look;
        if !look.may_break_off || bytes <= most / SAMPLE || next == end {
            return false;
        }
        let slots = (next.0 - start.0).max(1);
        let affordable = most.saturating_mul(slots) / bytes;
        let is_too_long = affordable < end.0 - start.0;
        if is_too_long {
            self.near = end.minus(affordable / 2);
            self.slot_bytes = self.slot_bytes.max(bytes / slots);
        }
        is_too_long
    }

    /// `look` has ended, and all copies that it found are noted. Only one for a cohort can end short.
    pub fn add(&mut self, look: &Look) {
        match &look.cohort {
            Some(cohort) => {
                self.cohorts.insert(cohort.clone(), look.next);
                self.proof_bytes += PROOF_BYTES * (look.next.0 - look.slots.start.0);
            }
            None => self.from = look.slots.start,
        }
    }
}

/// The first slot that it takes to judge a copy.
pub(crate) fn needed(slot: Slot, payment: &Payment) -> Slot {
    let validity = payment.validity();
    if validity.contains(slot) { validity.first() } else { slot }
}
