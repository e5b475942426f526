//! Keeping the files that only a start reads as a start needs them (rule S5).
//!
//! A running validator has all that they say in memory, so no other read would meet damage there. The
//! next start would, perhaps at several validators at once, and a lost journal cannot be fetched.
//!
//! | damaged, gone, an old copy, or in a sector that cannot be read | is |
//! | --- | --- |
//! | the journal, a manifest, `owner`, the list of losses, the catalogue's root, the bookmark | written anew from memory |
//! | an unordered own batch | written again from memory |
//! | a series' last segment, so that a start would cut it off | closed, since a start cuts no other |
//!
//! Each of these writes is one that the store may make at any time anyway, under the same lock, so it
//! adds no new state for a power cut to leave. What is large is read without that lock, and again
//! with it only if it seems wrong: votes wait for no reading of sound files.
//!
//! A failed read is never called damage, and begins no search. A write from memory loses nothing even if the
//! error was a passing one. Until all these files have been read again, the cue is withheld.

use crate::{Result, Store, format::note, losses, mending::Seen, owner};

impl Store {
    /// Reads them all and mends what is wrong. Any damage begins a search. It fails unless it could read all.
    pub(crate) fn mend_start_files(&self) -> Result<()> {
        let (files, losses) = (&self.files, &*self.losses);
        let mend_owner = || {
            let owner = self.settings.owner();
            let seen = Seen::by(|| note::holds(files, owner::PATH, &owner))?;
            seen.mend((files, losses), owner::PATH, || note::write(files, owner::PATH, &owner))?
        };
        let mend_losses = || {
            let outcome =
                Seen::by(|| losses.is_as_saved())?.mend((files, losses), losses::PATH, || {
                    losses.doubt_file();
                    Ok(())
                })?;
            losses.save().and(outcome)
        };
        self.bookmark_file.lock().check();
        // A file that cannot be read must not keep the others from being mended.
        let outcomes = [
            mend_losses(),
            self.safety.mend_own(),
            self.safety.mend_journal(),
            self.chunks.mend_series(),
            self.blocks().mend_series(),
            self.log().mend_series(),
            self.packs.catalogue.mend(),
            mend_owner(),
        ];
        outcomes.into_iter().collect()
    }
}
