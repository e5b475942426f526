//! Writing the journal and the unordered own batches again from memory: see [`crate::start_files`].

use std::sync::atomic::Ordering::SeqCst;

use tidelog_core::Digest;

use super::{
    OWN_FOLDER, Safety, Writing,
    copies::Missing,
    journal::{self, Change, Kept, State},
    open_own,
};
use crate::{
    Error, Result,
    format::{Draft, Manifest, Segment, Series, note, segment_path, segments_in},
    losses::Loss,
    mending::{Seen, mend_series, report},
};

impl Safety {
    /// Makes a writer from memory after a mending has failed, since an idle validator would never reopen.
    /// A mending changes no promise, so no commit rests on it. After a failed commit, later ones may.
    fn resume(&self) -> Result<Writing> {
        if self.is_stopped.load(SeqCst) {
            return Err(Error::Stopped);
        }
        let mut own = self.reopen_own()?;
        let state = self.remembered_state(&mut own)?;
        self.writing(&state, own)
    }

    pub fn mend_journal(&self) -> Result<()> {
        let resume = || self.resume();
        // The state changes only under the writer's lock, and no writer is left unless the journal has the change.
        let expected = |writing: &Writing| (writing.journal.size(), self.state.read().encode());
        let is_sound = |(size, state): &(u64, Vec<u8>)| {
            Ok(State::read_flawless(&self.files, *size)?.is_some_and(|it| it.encode() == *state))
        };
        let earlier = self.writer.with(resume, |writing| Ok(expected(writing)))?;
        let seen = Seen::by(|| is_sound(&earlier))?;
        self.writer.with(resume, |writing| {
            let seen = match self.files.size(journal::PATH) {
                Ok(size) if size != writing.journal.size() => Ok(Seen::Damaged),
                size => size.and_then(|_| seen.confirm(|| is_sound(&expected(writing)))),
            };
            let rewrite = || self.rewrite(&self.state.read()).map(|new| writing.journal = new);
            match seen {
                Ok(seen) => seen.mend((&self.files, &self.losses), journal::PATH, rewrite),
                // A read that fails must not stop the voting.
                Err(error) => Ok(Err(error)),
            }
        })?
    }

    pub fn mend_own(&self) -> Result<()> {
        let resume = || self.resume();
        self.forget_needless_copies();
        // This comes first, so that no batch is appended where a start would not find it.
        mend_series(
            (&self.files, &self.losses),
            (&self.writer, resume),
            |writing| &mut writing.own,
            |_| Loss::Unknown,
            |writing| writing.own.roll().map(|()| writing.batches_in_segment = 0),
        )?;
        let unordered = self.state.read().unordered();
        let lost = self.not_on_disk(unordered)?;
        if lost.is_empty() {
            return Ok(());
        }
        self.writer.with(resume, |writing| {
            // A batch may have been retired and deleted since.
            let unordered = self.state.read().unordered();
            let lost =
                lost.into_iter().filter(|(root, kept, _)| unordered.contains(&(*root, *kept)));
            let moved = self.write_again(&mut writing.own, lost)?;
            if !moved.is_empty() {
                writing.batches_in_segment = 0;
            }
            let changes = moved.into_iter().map(|(root, kept)| Change::OwnBatch(root, Some(kept)));
            self.change(writing, changes.collect())
        })
    }

    /// Opens the series of own batches. If memory has the unordered ones, a last segment that cannot be read or
    /// seems damaged is left as it is, and another is begun. Its bytes may be sound, and the journal refers to them.
    pub(super) fn reopen_own(&self) -> Result<Series<()>> {
        let files = &self.files;
        if !self.state.read().was_opened {
            return open_own(files, &self.settings, Segment::reopen);
        }
        let open = || open_own(files, &self.settings, Segment::reopen_if_sound);
        match open() {
            Err(Error::Damaged(_)) => {}
            Err(error) if error.may_be_bad_sector() => {}
            opened => return opened,
        }
        // The manifest may be an old copy.
        let (mut manifest, _) = Manifest::<()>::read(files, OWN_FOLDER)?;
        manifest.last = segments_in(files, OWN_FOLDER)?.into_iter().fold(manifest.last, u32::max);
        if files.size(&segment_path(OWN_FOLDER, manifest.last))? > Draft::EMPTY {
            manifest.last += 1;
        }
        Segment::replace(files, Draft::new(&segment_path(OWN_FOLDER, manifest.last)))?;
        note::write(files, &Manifest::<()>::path(OWN_FOLDER), &manifest)?;
        open()
    }

    /// What the journal says at a start, and what memory says after a failed commit. Nothing was promised
    /// on that commit, so it may be left out, and the file may have been damaged or put back meanwhile.
    pub(super) fn last_state(&self, own: &mut Series<()>) -> Result<Result<State, journal::Loss>> {
        let found = State::read(&self.files);
        if !self.state.read().was_opened {
            return found;
        }
        match found {
            Ok(Err(_)) => report(&self.files, &self.losses, journal::PATH),
            Err(error) if !error.may_be_bad_sector() => return Err(error),
            _ => {}
        }
        self.remembered_state(own).map(Ok)
    }

    /// The state in memory, once all its unordered batches are on the disk.
    fn remembered_state(&self, own: &mut Series<()>) -> Result<State> {
        let unordered = self.state.read().unordered();
        self.write_again(own, self.not_on_disk(unordered)?)?;
        Ok(self.state.read().clone())
    }

    /// Those of `batches` that cannot be read where they are said to be.
    fn not_on_disk(&self, batches: Vec<(Digest, Kept)>) -> Result<Vec<Missing>> {
        let mut lost = Vec::new();
        for (root, kept) in batches {
            match Seen::by(|| Ok(self.find_own(&root, &kept)?.is_some()))? {
                Seen::Sound => {}
                seen => lost.push((root, kept, seen)),
            }
        }
        Ok(lost)
    }
}
