//! Fences (rule L10): which lane votes no longer count.

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, Thresholds, Tip, ValidatorId, codec};

const MOST_FENCES: usize = *Thresholds::SIZES.end();

/// For each validator, the last block in which its lane moved from one generation to another.
///
/// A validator that has lost chunks cannot tell which batches it voted for, so it withdraws all its
/// lane votes at once, by opening a new generation. Every lane vote is given *as of* a block that
/// the voter has, and counts until a later block fences the voter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences(
    #[serde(deserialize_with = "codec::at_most::<MOST_FENCES, _, _>")] Vec<BlockNumber>,
);

impl Fences {
    /// Those of block 0, which let every vote count.
    pub fn none(thresholds: Thresholds) -> Self {
        Self::of_all(thresholds, BlockNumber(0))
    }

    /// Those of a block that fences every validator.
    pub fn of_all(thresholds: Thresholds, number: BlockNumber) -> Self {
        Self(vec![number; thresholds.n])
    }

    /// The fences after block `number` has moved the lanes from the `old` tips to the `new`. A lane's
    /// first opening in an epoch fences nobody.
    #[must_use]
    pub fn after(&self, number: BlockNumber, old: &[Tip], new: &[Tip]) -> Self {
        let fence = |(fence, (old, new)): (&BlockNumber, (&Tip, &Tip))| {
            let reopened = old.height.0 > 0 && new.generation > old.generation;
            if reopened { number } else { *fence }
        };
        Self(self.0.iter().zip(old.iter().zip(new)).map(fence).collect())
    }

    /// The block that last fenced `validator`, or 0.
    pub fn of(&self, validator: ValidatorId) -> BlockNumber {
        self.0.get(validator.index()).copied().unwrap_or_default()
    }

    /// Whether a vote that `voter` gave as of that block still counts.
    pub fn counts(&self, voter: ValidatorId, as_of: BlockNumber) -> bool {
        self.of(voter) <= as_of
    }

    /// The earliest block as of which everybody's vote counts.
    pub fn newest(&self) -> BlockNumber {
        self.iter().max().unwrap_or_default()
    }

    /// Each validator's fence, in order.
    pub fn iter(&self) -> impl Iterator<Item = BlockNumber> + '_ {
        self.0.iter().copied()
    }
}
