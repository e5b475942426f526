//! Keeping the files that only a start reads as a start needs them (rule S5).
//!
//! A running validator has all that they say in memory, so no other read would meet damage there. The
//! next start would, perhaps at several validators at once, and a lost journal cannot be fetched.
//!
//! | damaged, gone or an old copy | is |
//! | --- | --- |
//! | the journal, a manifest, `owner`, `release`, the list of losses, the index of spilled packs | written anew from memory |
//! | an unordered own batch | appended again from memory |
//! | a series' last segment, so that a start would cut it off | closed, since a start cuts no other |
//!
//! Each of these writes is one that the store may make at any time anyway, under the same lock, so it
//! adds no new state for a power cut to leave. What is large is read without that lock, and again
//! with it only if it seems wrong: votes wait for no reading of sound files.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Result, Store,
    disk::Files,
    format::{Series, note},
    losses::{Loss, Losses},
    owner,
    writer::Writer,
};

impl Store {
    /// Reads them all and mends what is wrong. Any damage begins a search, which cannot end while this fails.
    pub(crate) fn mend_start_files(&self) -> Result<()> {
        let (files, losses) = (&self.files, &*self.losses);
        let mend_owner = || {
            let owner = self.settings.owner();
            if !note::holds(files, owner::PATH, &owner)? {
                report(files, losses, owner::PATH);
                note::write(files, owner::PATH, &owner)?;
            }
            Ok(())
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
            self.release.mend_from_memory(losses),
            self.release.while_not_saving(mend_owner),
        ];
        outcomes.into_iter().collect()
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
    if written.has_manifest::<S>(files)? && written.has_last_segment(files)? {
        return Ok(());
    }
    writer.with(&recover, |writing| {
        let written = series(writing).written();
        let look = || Ok((written.has_manifest::<S>(files)?, written.has_last_segment(files)?));
        let (has_manifest, has_last_segment) = match look() {
            Ok(found) => found,
            // A read that fails is no reason to throw the writer away.
            Err(error) => return Ok(Err(error)),
        };
        if !has_manifest {
            report(files, losses, &written.manifest_path);
            series(writing).save()?;
        }
        if !has_last_segment {
            files.report_damage(&written.last_path);
            losses.add(loss(written.last_path));
            losses.save()?;
            series(writing).replace_missing_last()?;
            roll(writing)?;
        }
        Ok(Ok(()))
    })?
}
