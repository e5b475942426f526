//! What a receipt proves of some payments: that a copy of each is there, in time or not.

use std::ops::Range;

use bytes::Bytes;
use tidelog_client::Saved;
use tidelog_core::{Payment, Position, Slot, ValidatorId, Validity};

use crate::outbox::{Settlement, shifted};

/// Where a copy is, seen from the slots in which it would be valid.
pub enum Timing {
    Early,
    Valid,
    Late,
}

/// Some consecutive payments of a receipt, which have one validity.
pub struct Copies {
    saved: Saved,
    offsets: Range<usize>,
    pub validity: Validity,
}

impl Copies {
    /// The payments of `saved`, split where their validity changes.
    pub fn split(saved: &Saved) -> Vec<Self> {
        let payments = saved.transactions().iter().cloned().map_while(Payment::parse);
        let validities = Vec::from_iter(payments.map(|payment| payment.validity()));
        let mut end = 0;
        let part = |same: &[Validity]| {
            let offsets = end..end + same.len();
            end = offsets.end;
            Self { saved: saved.clone(), offsets, validity: same[0] }
        };
        validities.chunk_by(Validity::eq).map(part).collect()
    }

    pub fn timing(&self) -> Timing {
        match self.saved.position.slot {
            slot if slot < self.validity.first() => Timing::Early,
            slot if slot > self.validity.expiry => Timing::Late,
            _ => Timing::Valid,
        }
    }

    /// The last slot that can matter in a search for their first valid copies.
    pub fn last_to_search(&self) -> Slot {
        match self.timing() {
            Timing::Valid => self.saved.position.slot,
            Timing::Early | Timing::Late => self.validity.expiry,
        }
    }

    pub fn envelopes(&self) -> &[Bytes] {
        &self.saved.transactions()[self.offsets.clone()]
    }

    /// The position of the first.
    pub fn position(&self) -> Position {
        shifted(self.saved.position, self.offsets.start)
    }

    /// Who has proved it.
    pub fn witness(&self) -> ValidatorId {
        self.saved.validator
    }

    pub fn holds(&self, position: Position) -> bool {
        (self.position()..shifted(self.saved.position, self.offsets.end)).contains(&position)
    }

    /// For all of them, as saved here.
    pub fn settlements(&self) -> Vec<Settlement> {
        Settlement::of_saved(&self.saved, self.offsets.clone())
    }

    /// For those at `positions`, which must rise and be among these.
    pub fn settlements_at(&self, positions: &[Position]) -> Vec<Settlement> {
        settlements_at(&self.saved, positions)
    }
}

/// For the payments at `positions`, which must rise and be in `saved`. Neighbours share one.
pub fn settlements_at(saved: &Saved, positions: &[Position]) -> Vec<Settlement> {
    let settlements = |run: &[Position]| {
        let start = (run[0].index - saved.position.index) as usize;
        Settlement::of_saved(saved, start..start + run.len())
    };
    positions.chunk_by(|one, next| shifted(*one, 1) == *next).flat_map(settlements).collect()
}
