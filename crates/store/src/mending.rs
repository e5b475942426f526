//! Holding a [file that only a start reads](crate::start_files) against memory, and writing it anew.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, Result,
    disk::Files,
    format::{Draft, Series},
    losses::{Loss, Losses},
    writer::Writer,
};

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
