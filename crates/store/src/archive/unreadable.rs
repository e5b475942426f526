//! The packs and folders of the archive that could not be read, each until it has been read.
//!
//! They are named, withhold the cue, and are tried again by maintenance alone. A pack that keeps failing
//! while the rest of the archive answers is **passed over**: readers take it for an empty one, so what it
//! held is listed and restored like any loss. That deletes nothing, and it is used again as soon as it can be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rangemap::RangeSet;

use super::name::{CATALOGUE, FOLDER_SLOTS, PackName, Section, folder_number};
use crate::retry::{LONGEST_GAP, Retry};

/// How many tries of a pack must fail before it is passed over. They take about 25 s.
const TRIES: u32 = 9;
/// With so many on the list it is the archive that is broken. No more are listed, and the cue is withheld.
const MOST: usize = 4096;

/// What a path names. Packs are tried again on a thread of their own, since thinning can do without them.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Pack,
    Folder,
    /// An object of the catalogue. One that is passed over counts as lost, and is made anew.
    Catalogue,
}

impl Kind {
    pub fn of(path: &str) -> Self {
        match PackName::parse(path) {
            _ if path.starts_with(CATALOGUE) => Self::Catalogue,
            Some(_) => Self::Pack,
            None => Self::Folder,
        }
    }
}

#[derive(Default)]
pub(super) struct Unreadable {
    paths: BTreeMap<String, Failed>,
    /// The slots of all packs that have been passed over.
    passed_over: RangeSet<u64>,
    /// The packs that may hold second copies, and have not been read since they were put. They are not passed over
    /// in turn, or an archive that gives back nothing would have the log downloaded without end.
    unproven: BTreeSet<String>,
    /// How many steps there have been, and the passed-over pack whose turn came last.
    steps: u64,
    last_turn: String,
}

pub(super) struct Failed {
    pub action: &'static str,
    pub cause: String,
    pub is_passed_over: bool,
    retry: Retry,
    /// How many of its tries have failed while the rest of the archive answered.
    failures_alone: u32,
}

impl Unreadable {
    pub fn get(&self, path: &str) -> Option<&Failed> {
        self.paths.get(path)
    }

    pub fn note_failure(&mut self, action: &'static str, path: &str, cause: String) {
        if self.paths.len() < MOST {
            let retry = Retry::default();
            let failed = Failed { action, cause, is_passed_over: false, retry, failures_alone: 0 };
            self.paths.entry(path.to_owned()).or_insert(failed);
        }
    }

    pub fn note_read(&mut self, path: &str) {
        self.unproven.remove(path);
        if self.paths.remove(path).is_some() {
            // Whatever was wrong may be over for the others too.
            self.paths.values_mut().for_each(|failed| failed.retry.wait = 0);
        }
    }

    /// Says whether the pack must be read back. That it could be written does not show that it can be read.
    pub fn note_put(&mut self, path: &str, name: PackName, is_second: bool) -> bool {
        let is_unproven =
            is_second || self.paths.contains_key(path) || self.passed_over.overlaps(&name.slots());
        if is_unproven {
            self.unproven.insert(path.to_owned());
        }
        if let Some(failed) = self.paths.get_mut(path) {
            (failed.is_passed_over, failed.retry.wait) = (false, 0);
        }
        is_unproven
    }

    pub fn failed_second_copies(&self) -> impl Iterator<Item = (&String, &Failed)> {
        self.unproven.iter().filter_map(|path| self.paths.get_key_value(path))
    }

    /// Counts a step for the paths whose kind `matters`, and gives those to try again. Those that have failed least come first.
    pub fn due(&mut self, matters: impl Fn(Kind) -> bool) -> Vec<String> {
        if matters(Kind::Pack) {
            self.steps += 1;
            if self.steps.is_multiple_of(LONGEST_GAP) {
                self.wake_next_passed_over();
            }
        }
        let of_kind = self.paths.iter_mut().filter(|(path, _)| matters(Kind::of(path)));
        let due = of_kind.filter_map(|(path, failed)| {
            failed.retry.step().then(|| (failed.retry.failures, path.clone()))
        });
        BTreeSet::from_iter(due).into_iter().map(|(_, path)| path).collect()
    }

    /// They may stay for ever, and together must not take more of the maintenance's time than one. So they
    /// take turns, and the first that can be read wakes all.
    fn wake_next_passed_over(&mut self) {
        let passed_over = self.paths.iter_mut().filter(|(_, failed)| failed.is_passed_over);
        if let Some((path, failed)) = passed_over.min_by_key(|(path, _)| **path <= self.last_turn) {
            failed.retry.wait = 0;
            self.last_turn.clone_from(path);
        }
    }

    /// Notes a try that has failed, and says whether the pack should now be [passed over](Self::pass_over).
    pub fn note_failed_try(&mut self, path: &str, others_answer: bool) -> bool {
        let Some(failed) = self.paths.get_mut(path) else { return false };
        failed.retry.fail();
        failed.failures_alone = if others_answer { failed.failures_alone + 1 } else { 0 };
        if failed.is_passed_over {
            // It waits for its turn.
            failed.retry.wait = u64::MAX;
        }
        failed.failures_alone >= TRIES
            && !failed.is_passed_over
            && Kind::of(path) != Kind::Folder
            && !self.unproven.contains(path)
    }

    pub fn pass_over(&mut self, path: &str) {
        if let Some(failed) = self.paths.get_mut(path) {
            failed.is_passed_over = true;
            self.passed_over.extend(PackName::parse(path).map(PackName::slots));
        }
    }

    /// Whether it may lack something that is not on the list of losses.
    pub fn is_in_doubt(&self) -> bool {
        self.paths.len() >= MOST || self.paths.values().any(|failed| !failed.is_passed_over)
    }

    /// The slots whose reading would repeat the reads that leave it [in doubt](Self::is_in_doubt).
    pub fn slots_in_doubt(&self) -> Vec<(Section, Range<u64>)> {
        if self.paths.len() >= MOST {
            return Section::ALL.map(|section| (section, 0..u64::MAX)).into();
        }
        let slots = |path: &str| {
            let Some(folder) = folder_number(path) else {
                return Some(PackName::parse(path)?.slots());
            };
            // Any read there lists the folder. The log fills a folder from its first slot on, and
            // spilled packs are found by looking back.
            let slot = match Section::of(path) {
                Section::Spilled => (folder + 1) * FOLDER_SLOTS - 1,
                _ => folder * FOLDER_SLOTS,
            };
            Some(slot..slot + 1)
        };
        let in_doubt = self.paths.iter().filter(|(_, failed)| !failed.is_passed_over);
        in_doubt.filter_map(|(path, _)| Some((Section::of(path), slots(path)?))).collect()
    }

    /// The one that matters most.
    pub fn worst(&self) -> Option<(&String, &Failed)> {
        self.paths.iter().max_by_key(|(_, it)| (!it.is_passed_over, it.retry.failures))
    }
}
