//! A set of slots or block numbers that is kept, and stored, as runs of neighbours.

use std::ops::{Deref, Range};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub(crate) struct Runs(RangeSet<u64>);

impl Runs {
    pub fn insert(&mut self, run: Range<u64>) {
        if !run.is_empty() {
            self.0.insert(run);
        }
    }

    /// Inserts `run`, and fills the smallest gap if that makes more than `most` runs.
    pub fn insert_within(&mut self, run: Range<u64>, most: usize) {
        self.insert(run);
        if self.len() > most {
            let gaps =
                self.iter().zip(self.iter().skip(1)).map(|(this, next)| this.end..next.start);
            self.insert(gaps.min_by_key(|gap| gap.end - gap.start).unwrap_or_default());
        }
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

    /// The part of its first run that is within `among`.
    pub fn first_within(&self, among: Range<u64>) -> Option<Range<u64>> {
        let run = (!among.is_empty()).then(|| self.overlapping(&among).next()).flatten()?;
        Some(run.start.max(among.start)..run.end.min(among.end))
    }

    /// Its highest number within `among`.
    pub fn last_within(&self, among: Range<u64>) -> Option<u64> {
        let run = (!among.is_empty()).then(|| self.overlapping(&among).next_back()).flatten()?;
        Some(run.end.min(among.end) - 1)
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
