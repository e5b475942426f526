//! A set of slots or block numbers that is kept, and stored, as runs of neighbours.

use std::ops::{Deref, Range};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// The set is written whole, so beyond this many runs the closest two are joined. In a list of
/// losses that restores something needlessly, and forgets nothing.
const MOST_RUNS: usize = 1024;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub(crate) struct Runs(RangeSet<u64>);

impl Runs {
    /// Adds `run`, and says whether any of it was not there before.
    pub fn insert(&mut self, run: Range<u64>) -> bool {
        if run.is_empty() || self.gaps(&run).next().is_none() {
            return false;
        }
        self.0.insert(run);
        if self.len() > MOST_RUNS {
            let neighbours = self.iter().zip(self.iter().skip(1));
            let gaps = neighbours.map(|(this, next)| this.end..next.start);
            let smallest = gaps.min_by_key(|gap| gap.end - gap.start);
            self.0.extend(smallest);
        }
        true
    }

    pub fn remove(&mut self, run: Range<u64>) {
        if !run.is_empty() {
            self.0.remove(run);
        }
    }

    /// How many numbers it holds.
    pub fn count(&self) -> u64 {
        self.iter().map(|run| run.end - run.start).sum()
    }
}

impl Deref for Runs {
    type Target = RangeSet<u64>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl From<Vec<Range<u64>>> for Runs {
    fn from(runs: Vec<Range<u64>>) -> Self {
        Self(runs.into_iter().filter(|run| !run.is_empty()).collect())
    }
}

impl From<Runs> for Vec<Range<u64>> {
    fn from(runs: Runs) -> Self {
        runs.0.into_iter().collect()
    }
}
