//! The packs that have come back wrong under all their names. Each try uploads and downloads them
//! several times, so the pause before the next grows, as it does for a read that fails.

use std::collections::BTreeMap;

use crate::retry::{LONGEST_GAP, Retry};

/// By the path of the last name that was tried. Nothing stays for longer than two of the longest gaps.
#[derive(Default)]
pub(super) struct BadPuts(BTreeMap<String, Pause>);

#[derive(Default)]
struct Pause {
    retry: Retry,
    /// For how many steps a try has been due.
    overdue: u64,
}

impl BadPuts {
    pub fn note(&mut self, path: &str) {
        let pause = self.0.entry(path.to_owned()).or_default();
        pause.retry.fail();
        pause.overdue = 0;
    }

    /// Counts a step, and forgets the packs that have long not failed again.
    pub fn step(&mut self) {
        self.0.retain(|_, pause| {
            pause.overdue += u64::from(pause.retry.step());
            pause.overdue < LONGEST_GAP
        });
    }

    /// Those whose next try is not yet due.
    pub fn paused(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, pause)| pause.retry.wait > 0).map(|(path, _)| path)
    }
}
