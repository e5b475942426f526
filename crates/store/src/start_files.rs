//! Keeping the files that only a start reads as a start needs them (rule S5).
//!
//! A running validator has all that they say in memory, so no other read would meet damage there. The
//! next start would, perhaps at several validators at once, and a lost journal cannot be fetched.
//!
//! | damaged, gone, an old copy, or in a sector that cannot be read | is |
//! | --- | --- |
//! | the journal, a manifest, `owner`, the list of losses, the index of spilled packs | written anew from memory |
//! | an unordered own batch | written again from memory |
//! | a series' last segment, so that a start would cut it off | closed, since a start cuts no other |
//!
//! Each of these writes is one that the store may make at any time anyway, under the same lock, so it
//! adds no new state for a power cut to leave. What is large is read without that lock, and again
//! with it only if it seems wrong: votes wait for no reading of sound files.
//!
//! A failed read is never called damage, and begins no search. A write from memory loses nothing even if the
//! error was a passing one. Until all these files have been read again, the cue is withheld.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Result, Store,
    disk::Files,
    format::{Draft, Series, note},
    losses::{Loss, Losses},
    owner,
    writer::Writer,
};

/// The steps from one look to the next: a minute.
const REST: u64 = 600;
/// The most steps between two looks while they fail.
const LONGEST_RETRY_GAP: u64 = 64;

/// When these files are looked at.
#[derive(Default)]
pub(crate) struct Watch {
    /// How many steps there have been, and since which of them the looks fail. It is held during a look.
    steps: Mutex<(u64, Option<u64>)>,
    /// Whether they fail, since `status` must not wait for one.
    is_failing: AtomicBool,
}

impl Watch {
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(SeqCst)
    }
}

impl Store {
    /// Looks once a minute, and at growing intervals after a failure.
    pub(crate) fn watch_start_files(&self) {
        let mut steps = self.watch.steps.lock();
        steps.0 += 1;
        let (now, failing_since) = *steps;
        drop(steps);
        let is_due = |it: u64| it.is_multiple_of(it.next_power_of_two().min(LONGEST_RETRY_GAP));
        if now.is_multiple_of(REST) || failing_since.is_some_and(|since| is_due(now - since)) {
            self.look_at_start_files();
        }
    }

    pub(crate) fn look_at_start_files(&self) {
        let (now, failing_since) = &mut *self.watch.steps.lock();
        // A read that fails raises its own alarm.
        let has_failed = self.mend_start_files().is_err();
        *failing_since = has_failed.then(|| failing_since.unwrap_or(*now));
        self.watch.is_failing.store(has_failed, SeqCst);
    }

    /// Reads them all and mends what is wrong. Any damage begins a search. It fails unless it could read all.
    fn mend_start_files(&self) -> Result<()> {
        let (files, losses) = (&self.files, &*self.losses);
        let mend_owner = || {
            let owner = self.settings.owner();
            let seen = Seen::by(|| note::holds(files, owner::PATH, &owner))?;
            seen.mend((files, losses), owner::PATH, || note::write(files, owner::PATH, &owner))?
        };
        // A file that cannot be read must not keep the others from being mended.
        let outcomes = [
            losses.mend(),
            self.safety.mend_own(),
            self.safety.mend_journal(),
            self.chunks.mend_series(),
            self.blocks().mend_series(),
            self.log().mend_series(),
            self.packs.spills.mend_index(),
            mend_owner(),
        ];
        outcomes.into_iter().collect()
    }
}

/// How a file compares with memory.
pub(crate) enum Seen {
    Sound,
    Damaged,
    /// Reading it failed twice, as on a bad sector.
    Unreadable(Error),
}

impl Seen {
    /// It fails with any error that a new file would meet too.
    pub fn by(is_sound: impl Fn() -> Result<bool>) -> Result<Self> {
        match is_sound().or_else(|_| is_sound()) {
            Ok(true) => Ok(Self::Sound),
            Ok(false) => Ok(Self::Damaged),
            Err(error) if error.may_be_bad_sector() => Ok(Self::Unreadable(error)),
            Err(error) => Err(error),
        }
    }

    /// Looks again at what seemed damaged while it may have been written.
    pub fn confirm(self, is_sound: impl Fn() -> Result<bool>) -> Result<Self> {
        if matches!(self, Self::Damaged) { Self::by(is_sound) } else { Ok(self) }
    }

    /// Has `write` mend `path` unless it is sound. The outer error is that of the write. The inner one is
    /// that of the read, which stands until a later look has read the new file.
    pub fn mend(
        self,
        (files, losses): (&Files, &Losses),
        path: &str,
        write: impl FnOnce() -> Result<()>,
    ) -> Result<Result<()>> {
        match self {
            Self::Sound => Ok(Ok(())),
            Self::Damaged => {
                report(files, losses, path);
                write().map(Ok)
            }
            Self::Unreadable(error) => write().map(|()| Err(error)),
        }
    }
}

/// Names a damaged file and withholds the cue. It comes before the mending, which leaves no trace.
pub(crate) fn report(files: &Files, losses: &Losses, path: &str) {
    files.report_damage(path);
    losses.add(Loss::Unknown);
}

/// Mends the manifest of the `series` in a `writer`, and has `roll` close a last segment that a start would cut off.
/// `loss` says what such a segment costs, given its path.
pub(crate) fn mend_series<W, S: Default + Serialize + DeserializeOwned>(
    (files, losses): (&Files, &Losses),
    (writer, recover): (&Writer<W>, impl Fn() -> Result<W>),
    series: impl Fn(&mut W) -> &mut Series<S>,
    loss: impl FnOnce(String) -> Loss,
    roll: impl FnOnce(&mut W) -> Result<()>,
) -> Result<()> {
    let written = writer.with(&recover, |writing| Ok(series(writing).written()))?;
    let manifest = Seen::by(|| written.has_manifest::<S>(files))?;
    let last = Seen::by(|| written.has_last_segment(files))?;
    if matches!((&manifest, &last), (Seen::Sound, Seen::Sound)) {
        return Ok(());
    }
    writer.with(&recover, |writing| {
        let written = series(writing).written();
        let manifest = manifest.confirm(|| written.has_manifest::<S>(files));
        let (manifest, last) = match (manifest, last.confirm(|| written.has_last_segment(files))) {
            (Ok(manifest), Ok(last)) => (manifest, last),
            // A read that fails is no reason to throw the writer away.
            (Err(error), _) | (_, Err(error)) => return Ok(Err(error)),
        };
        let path = &written.manifest_path;
        let outcome = manifest.mend((files, losses), path, || series(writing).save())?;
        match last {
            Seen::Sound => Ok(outcome),
            Seen::Damaged => {
                files.report_damage(&written.last_path);
                losses.add(loss(written.last_path));
                losses.save()?;
                series(writing).replace_missing_last()?;
                // A disk that reads only garbage must not fill up with empty segments.
                if written.last_size == Draft::EMPTY {
                    Ok(outcome)
                } else {
                    roll(writing).map(|()| outcome)
                }
            }
            // A disk that reads nothing must not fill up with empty segments.
            Seen::Unreadable(error) if series(writing).last_size() == Draft::EMPTY => {
                series(writing).replace_missing_last().map(|()| Err(error))
            }
            Seen::Unreadable(error) => roll(writing).map(|()| Err(error)),
        }
    })?
}
