//! The counts that follow from the number of validators.

use crate::{Peer, ValidatorId};

/// What follows from the number of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    /// All validators.
    pub n: usize,
    /// The most that may lie: ⌊(n − 1) / 3⌋.
    pub f: usize,
    /// A quorum: n − f.
    pub q: usize,
    /// The chunks that rebuild a batch, and the honest members of any quorum: n − 2f.
    pub k: usize,
}

impl Thresholds {
    /// The committee sizes that Tidelog supports.
    pub const SIZES: std::ops::RangeInclusive<usize> = 4..=1000;

    /// The thresholds of `n` validators.
    pub fn of(n: usize) -> Self {
        let f = n.saturating_sub(1) / 3;
        Self { n, f, q: n - f, k: n - 2 * f }
    }

    /// Every validator, in order.
    pub fn validators(self) -> impl DoubleEndedIterator<Item = ValidatorId> + Clone {
        (0..self.n as u16).map(ValidatorId)
    }

    /// Which chunk of a batch with this code `seat` keeps, which may have been added since (rule H12).
    pub fn chunk_of(self, seat: ValidatorId) -> ValidatorId {
        ValidatorId(seat.0 % self.n as u16)
    }

    /// The most seats that the next charter can have, since these must be a quorum of it (rule H1).
    pub fn most_seats_next(self) -> usize {
        (3 * self.n - 1) / 2
    }

    /// Whether `id` is a member.
    pub fn contains(self, id: ValidatorId) -> bool {
        id.index() < self.n
    }
}

impl Peer {
    /// Which chunk that is, of a batch with this `code`.
    pub fn chunk_under(self, code: Thresholds) -> ValidatorId {
        code.chunk_of(self.chunk())
    }
}
