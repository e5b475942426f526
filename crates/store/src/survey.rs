//! Holding the archive against what this disk has put there (rule S9).
//!
//! An archive can be lost, emptied, put back from a backup or swapped while the disk stays sound, and
//! the [scrub](crate::scrub) would take days to read far enough. So the archive's folders are listed,
//! and a slot whose pack is not among the names is lost. That takes one listing for 10,000 slots.
//!
//! The first round after a start goes through all folders without a pause, and the validator is not
//! sound before its end. From then on the survey looks now and then at the newest folders, and at one
//! other in turn. Whatever it misses there begins a search, which finds the rest.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::{Result, archive::name::FOLDER_SLOTS, holdings::Holdings};

/// How many steps pass between two looks after the first round. With a step every 100 ms that is 10 s.
/// A bucket charges for each listing.
const STEPS_BETWEEN_LOOKS: u32 = 100;

#[derive(Default)]
pub(crate) struct Survey(Mutex<Progress>);

#[derive(Clone, Copy, Default)]
struct Progress {
    has_been_round: bool,
    /// The number of the folder whose turn it is.
    next: u64,
    steps_to_wait: u32,
    has_failed: bool,
}

impl Survey {
    /// Whether the archive may lack packs that nobody has missed yet.
    pub fn is_in_doubt(&self, held: Holdings) -> bool {
        let Progress { has_been_round, has_failed, .. } = *self.0.lock();
        (has_failed || !has_been_round) && last_folder(held).is_some()
    }

    /// Looks at the archive if that is due, and says whether to call again at once. A look that
    /// fails has raised its own alarm, and the next step repeats it.
    pub fn step(&self, held: Holdings) -> bool {
        // The lock is not held during the look, since `status` must not wait for the archive.
        let before = *self.0.lock();
        let after = match before.steps_to_wait.checked_sub(1) {
            Some(steps_to_wait) => Progress { steps_to_wait, ..before },
            None => look(before, held).unwrap_or(Progress { has_failed: true, ..before }),
        };
        *self.0.lock() = after;
        !after.has_been_round && !after.has_failed
    }
}

/// No later folder has to hold anything, in either section.
pub(crate) fn last_folder(held: Holdings) -> Option<u64> {
    let of_log = held.log.archived_below().0.checked_sub(1).map(|last| last / FOLDER_SLOTS);
    of_log.max(held.packs.spills.last_folder())
}

fn look(Progress { has_been_round, next, .. }: Progress, held: Holdings) -> Result<Progress> {
    let (log, packs) = (held.log, held.packs);
    let mut folders = BTreeSet::from([next]);
    if has_been_round {
        // An archive that was put back lacks the newest packs.
        folders.insert(log.thinned_below().minus(1).0 / FOLDER_SLOTS);
        folders.extend(packs.spills.last_folder());
    } else if next == 0 {
        // Another's packs have the same names, so the newest of each section are read as well.
        log.scrub_archived(log.thinned_below().minus(1))?;
        if packs.spills.last_folder().is_some() {
            held.scrub_spilled(&mut (0..u64::MAX))?;
        }
    }
    for folder in folders {
        log.survey(folder)?;
        held.survey_spilled(folder)?;
    }
    let next = Some((next + 1).max(log.start().0 / FOLDER_SLOTS))
        .filter(|next| Some(*next) <= last_folder(held));
    let has_been_round = has_been_round || next.is_none();
    let steps_to_wait = if has_been_round { STEPS_BETWEEN_LOOKS } else { 0 };
    Ok(Progress { has_been_round, next: next.unwrap_or(0), steps_to_wait, has_failed: false })
}
