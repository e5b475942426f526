//! Holding the archive against what this disk has put there (rule S9).
//!
//! An archive can be lost, emptied, put back from a backup or swapped while the disk stays sound, and
//! the [scrub](crate::scrub) would take days to read far enough. So the archive's folders are listed,
//! and what it [owes](crate::owed) is checked if no listed name accounts for that. That takes one listing for 10,000 slots.
//!
//! After a start the validator is not sound until the survey has listed a fixed number of folders:
//! the oldest, the newest, and some evenly between. An archive at a new location may be a copy that
//! is incomplete, so all its folders are listed first, once. The survey then goes on where it was,
//! with one folder a second until it has been round, and more slowly from there on. Whatever it
//! misses begins a search of that volume, and all folders are listed again.

use std::{collections::BTreeSet, ops::Range};

use parking_lot::Mutex;

use crate::{
    Result,
    archive::name::{FOLDER_SLOTS, Section, VOLUME_SLOTS},
    bookmark::Round,
    holdings::Holdings,
};

/// How many folders are listed after a start. An archive with no more than these is listed whole.
const SAMPLES: u64 = 16;
/// How many steps pass between two looks, until every folder has been listed since the start.
const STEPS_BETWEEN_EARLY_LOOKS: u32 = 9;
/// The same from then on. With a step every 100 ms that is 10 s. A bucket charges for each listing.
const STEPS_BETWEEN_LOOKS: u32 = 100;
/// One in so many early looks is at the newest folders too, as all later ones are.
const EARLY_LOOKS_PER_NEWEST: u64 = 10;
const BY_SLOT_OR_BLOCK: [Section; 5] =
    [Section::Log, Section::Spilled, Section::Blocks, Section::Proofs, Section::Unattested];

#[derive(Default)]
pub(crate) struct Survey(Mutex<Progress>);

#[derive(Clone, Copy, Default)]
struct Progress {
    stage: Stage,
    has_looked: bool,
    /// The number of the folder whose turn it is.
    next: u64,
    steps_to_wait: u32,
    has_failed: bool,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    /// The validator is not sound before the last folder has had its turn.
    #[default]
    ListingAll,
    /// The same, but the first folders had theirs before the start. So the samples follow.
    ListingRest,
    /// It is not sound before all samples are taken, of which it has so many.
    Sampling(u64),
    /// So many folders have not had their turn since the start.
    Watching(u64),
}

impl Progress {
    fn is_listing_all(self) -> bool {
        matches!(self.stage, Stage::ListingAll | Stage::ListingRest)
    }

    fn holds_up_the_cue(self) -> bool {
        !matches!(self.stage, Stage::Watching(_))
    }
}

impl Survey {
    pub fn resume(round: Option<&Round>, held: Holdings) -> Self {
        let round =
            round.filter(|it| is_large(held) && it.location == held.packs.access.location());
        let progress = round.map(|&Round { next, has_ended, .. }| {
            let stage = if has_ended { Stage::Sampling(0) } else { Stage::ListingRest };
            Progress { stage, next, ..Progress::default() }
        });
        Self(progress.unwrap_or_default().into())
    }

    /// Where a start should go on.
    pub fn round(&self, held: Holdings) -> Option<Round> {
        let progress = *self.0.lock();
        let (next, has_ended) = (progress.next, !progress.is_listing_all());
        is_large(held).then(|| Round { location: held.packs.access.location(), next, has_ended })
    }

    /// Whether the archive may lack packs that nobody has missed yet.
    pub fn is_in_doubt(&self, held: Holdings) -> bool {
        let progress = *self.0.lock();
        let is_walked = held.packs.catalogue.is_complete();
        (progress.has_failed || progress.holds_up_the_cue() || !is_walked)
            && last_folder(held).is_some()
    }

    /// Looks at the archive if that is due, and says whether to call again at once. A look that
    /// fails has raised its own alarm, and the next step repeats it.
    pub fn step(&self, held: Holdings) -> bool {
        // The lock is not held during the look, since `status` must not wait for the archive.
        let mut before = *self.0.lock();
        if !held.packs.catalogue.is_complete() {
            return false;
        }
        // A search reads only the volumes near a loss, and packs may be gone from any other too.
        let has_missed = held.packs.access.take_news_of_missing();
        let is_search_too_narrow = held.losses.search_wanted().is_some()
            && (has_many_volumes(held) || held.blocks.archived_end() > 0);
        // A gap in a bucket begins no search at all.
        let has_found_gap = held.losses.take_news_of_gaps();
        if has_missed && (is_search_too_narrow || has_found_gap) && !before.is_listing_all() {
            before = Progress::default();
        }
        let after = match before.steps_to_wait.checked_sub(1) {
            Some(steps_to_wait) => Progress { steps_to_wait, ..before },
            None => look(before, held).unwrap_or(Progress { has_failed: true, ..before }),
        };
        *self.0.lock() = after;
        after.holds_up_the_cue() && !after.has_failed
    }
}

/// No later folder has to hold anything, in any section.
pub(crate) fn last_folder(held: Holdings) -> Option<u64> {
    let end = held.log.archived_below().max(held.log.copied_end()).max(held.proofs.end());
    let of_log = end.0.checked_sub(1).map(|last| last / FOLDER_SLOTS);
    of_log.max(held.packs.last_spilled_folder()).max(last_folder_of_blocks(held))
}

fn last_folder_of_blocks(held: Holdings) -> Option<u64> {
    Some(held.blocks.archived_end().checked_sub(1)? / FOLDER_SLOTS)
}

/// The numbers of the folders that may have to hold something.
fn folders(held: Holdings) -> Range<u64> {
    let first = held.log.start().0 / FOLDER_SLOTS;
    first..last_folder(held).map_or(first, |last| first.max(last + 1))
}

fn has_many_volumes(held: Holdings) -> bool {
    let [first, last] = [folders(held).start, last_folder(held).unwrap_or(0)];
    first * FOLDER_SLOTS / VOLUME_SLOTS < last * FOLDER_SLOTS / VOLUME_SLOTS
}

fn is_large(held: Holdings) -> bool {
    let Range { start, end } = folders(held);
    end - start > SAMPLES
}

fn look(Progress { stage, has_looked, next, .. }: Progress, held: Holdings) -> Result<Progress> {
    let (log, packs) = (held.log, held.packs);
    if !has_looked {
        // Another's packs have the same names, so the newest of each section are read as well.
        log.scrub_archived(log.thinned_below().minus(1))?;
        if packs.last_spilled_folder().is_some() {
            held.scrub_spilled(&mut (0..u64::MAX))?;
        }
    }
    let all = folders(held);
    let count = all.end - all.start;
    let (in_turn, with_newest) = match stage {
        Stage::ListingAll | Stage::ListingRest => (next, false),
        Stage::Sampling(taken) => {
            (all.start + taken * count.saturating_sub(1) / (SAMPLES - 1), taken == 0)
        }
        Stage::Watching(unseen) => (next, unseen.is_multiple_of(EARLY_LOOKS_PER_NEWEST)),
    };
    let mut listed = BTreeSet::from([in_turn]);
    if with_newest {
        // An archive that was put back lacks the newest packs.
        listed.insert(log.thinned_below().minus(1).0 / FOLDER_SLOTS);
        listed.extend(packs.last_spilled_folder());
        listed.extend(last_folder_of_blocks(held));
        listed.extend(log.copied_end().0.checked_sub(1).map(|last| last / FOLDER_SLOTS));
    }
    for folder in listed {
        BY_SLOT_OR_BLOCK.into_iter().try_for_each(|section| held.survey(section, folder))?;
    }
    // These have far fewer folders than the log, and begin at zero wherever that does.
    for section in [Section::Index, Section::Handovers] {
        let count = packs.catalogue.end(section).0.div_ceil(FOLDER_SLOTS);
        if count > 0 && (with_newest || in_turn < all.start + count) {
            held.survey(section, in_turn.saturating_sub(all.start) % count)?;
        }
    }
    let following = Some((next + 1).max(all.start)).filter(|it| *it < folders(held).end);
    let (stage, next) = match stage {
        Stage::ListingAll => following.map_or((Stage::Watching(0), 0), |it| (stage, it)),
        Stage::ListingRest => following.map_or((Stage::Sampling(0), 0), |it| (stage, it)),
        Stage::Sampling(taken) if taken + 1 < SAMPLES => (Stage::Sampling(taken + 1), next),
        Stage::Sampling(_) => (Stage::Watching(count), next),
        Stage::Watching(unseen) => {
            (Stage::Watching(unseen.saturating_sub(1)), following.unwrap_or(0))
        }
    };
    let steps_to_wait = match stage {
        Stage::ListingAll | Stage::ListingRest | Stage::Sampling(_) => 0,
        Stage::Watching(1..) => STEPS_BETWEEN_EARLY_LOOKS,
        Stage::Watching(0) => STEPS_BETWEEN_LOOKS,
    };
    Ok(Progress { stage, has_looked: true, next, steps_to_wait, has_failed: false })
}
