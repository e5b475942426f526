//! How many seats a cluster has had, and which seats can then keep which batches (rule H12).
//!
//! A batch keeps the **code** of the epoch that ordered it: that epoch's n and k. Every seat keeps one chunk of
//! it, however many seats there are later.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Slot, Thresholds, ValidatorId};

/// The number of seats at every slot so far. The last holds for all later slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    founders: usize,
    /// Each later number with its first slot, oldest first.
    changes: Arc<[(Slot, usize)]>,
}

impl Sizes {
    /// Those of a cluster that has always had `n` seats.
    pub fn of(n: usize) -> Self {
        Self { founders: n, changes: Arc::default() }
    }

    /// These, and then `n` seats from slot `first` on.
    #[must_use]
    pub fn then(&self, first: Slot, n: usize) -> Self {
        let change = (n != self.newest().n).then_some((first, n));
        Self { changes: self.changes.iter().copied().chain(change).collect(), ..*self }
    }

    /// How often the number has changed.
    pub fn changes(&self) -> usize {
        self.changes.len()
    }

    /// The code of the batch at `slot`.
    pub fn at(&self, slot: Slot) -> Thresholds {
        let last = self.changes.iter().rfind(|(first, _)| *first <= slot);
        Thresholds::of(last.map_or(self.founders, |(_, n)| *n))
    }

    /// The code of new batches.
    pub fn newest(&self) -> Thresholds {
        self.at(Slot(u64::MAX))
    }

    /// That of the most seats that there have been.
    pub fn largest(&self) -> Thresholds {
        Thresholds::of(self.all().map(|it| it.n).fold(0, usize::max))
    }

    /// Every code so far, newest first.
    pub fn all(&self) -> impl Iterator<Item = Thresholds> {
        self.changes.iter().rev().map(|(_, n)| *n).chain([self.founders]).map(Thresholds::of)
    }

    /// Whether the batches from before the last change outlast any f of today's seats, if only these `seats` keep them.
    pub fn are_kept_by(&self, seats: impl Iterator<Item = ValidatorId>) -> bool {
        self.changes.split_last().is_none_or(|(_, earlier)| {
            Self { changes: earlier.into(), ..*self }.endangered(seats, self.newest().f).is_none()
        })
    }

    /// A code whose batches are lost if only `seats` keep their chunks, and the worst `faults` of those fail.
    pub fn endangered(
        &self,
        seats: impl Iterator<Item = ValidatorId>,
        faults: usize,
    ) -> Option<Thresholds> {
        let seats = Vec::from_iter(seats);
        self.all().find(|code| {
            let mut copies = vec![0; code.n];
            seats.iter().for_each(|seat| copies[code.chunk_of(*seat).index()] += 1);
            copies.sort_unstable();
            // The fewest failures that leave only k − 1 chunks take those with the fewest copies.
            copies[..=code.n - code.k].iter().sum::<usize>() <= faults
        })
    }
}
