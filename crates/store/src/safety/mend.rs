//! Writing the journal and the unordered own batches again from memory: see [`crate::start_files`].

use tidelog_core::Digest;

use super::{
    OWN_FOLDER, Safety, Writing,
    journal::{self, Change, Kept, State},
};
use crate::{
    Error, Result,
    format::{Draft, Series, segment_path},
    losses::Loss,
    start_files::{mend_series, report},
};

fn stopped() -> Result<Writing> {
    Err(Error::Stopped)
}

impl Safety {
    pub fn mend_journal(&self) -> Result<()> {
        // The state changes only under the writer's lock, and only once the journal has the change.
        let expected = |writing: &Writing| (writing.journal.size(), self.state.read().encode());
        let is_sound = |(size, state): (u64, Vec<u8>)| {
            Ok(State::read_flawless(&self.files, size)?.is_some_and(|it| it.encode() == state))
        };
        let seemed_sound = is_sound(self.writer.with(stopped, |writing| Ok(expected(writing)))?)?;
        self.writer.with(stopped, |writing| {
            let look = || {
                Ok(self.files.size(journal::PATH)? == writing.journal.size()
                    && (seemed_sound || is_sound(expected(writing))?))
            };
            match look() {
                Ok(true) => {}
                Ok(false) => {
                    report(&self.files, &self.losses, journal::PATH);
                    writing.journal = self.rewrite(&self.state.read())?;
                }
                // A read that fails must not stop the voting.
                Err(error) => return Ok(Err(error)),
            }
            Ok(Ok(()))
        })?
    }

    pub fn mend_own(&self) -> Result<()> {
        // This comes first, so that no batch is appended where a start would not find it.
        mend_series(
            (&self.files, &self.losses),
            (&self.writer, stopped),
            |writing| &mut writing.own,
            |_| Loss::Unknown,
            |writing| writing.own.roll().map(|()| writing.batches_in_segment = 0),
        )?;
        let unordered = self.state.read().unordered();
        let lost = self.not_on_disk(unordered)?;
        if lost.is_empty() {
            return Ok(());
        }
        self.writer.with(stopped, |writing| {
            // A batch may have been retired and deleted since.
            let unordered = self.state.read().unordered();
            let lost = unordered.into_iter().filter(|it| lost.contains(it));
            let moved = self.write_again(&mut writing.own, lost)?;
            writing.batches_in_segment += moved.len();
            let changes = moved.into_iter().map(|(root, kept)| Change::OwnBatch(root, Some(kept)));
            self.change(writing, changes.collect())
        })
    }

    /// What the journal says at a start, and what memory says after a failed commit. Nothing was promised
    /// on that commit, so it may be left out, and the file may have been damaged or put back meanwhile.
    pub(super) fn last_state(&self, own: &mut Series<()>) -> Result<Result<State, journal::Loss>> {
        let found = State::read(&self.files)?;
        if !self.state.read().was_opened {
            return Ok(found);
        }
        if found.is_err() {
            report(&self.files, &self.losses, journal::PATH);
        }
        let unordered = self.state.read().unordered();
        let moved = self.write_again(own, self.not_on_disk(unordered)?)?;
        // Memory learns of the copies before the journal, or each reopening that fails would add more.
        let mut state = self.state.write();
        state.own.extend(moved);
        Ok(Ok(state.clone()))
    }

    /// Those of `batches` that are not where they are said to be.
    fn not_on_disk(&self, batches: Vec<(Digest, Kept)>) -> Result<Vec<(Digest, Kept)>> {
        let mut lost = Vec::new();
        for (root, kept) in batches {
            if self.find_own(&root, &kept)?.is_none() {
                lost.push((root, kept));
            }
        }
        Ok(lost)
    }

    /// Syncs new copies of the `lost` batches that are in memory, and says where they are.
    fn write_again(
        &self,
        own: &mut Series<()>,
        lost: impl IntoIterator<Item = (Digest, Kept)>,
    ) -> Result<Vec<(Digest, Kept)>> {
        let mut moved = Vec::new();
        for (root, kept) in lost {
            let Some(bytes) = self.unordered.lock().get(&root).cloned() else { continue };
            let path = segment_path(OWN_FOLDER, kept.location.segment);
            report(&self.files, &self.losses, &path);
            let frame = (root, bytes);
            if own.is_full_for(Draft::size_of(&frame)) {
                own.roll()?;
            }
            moved.push((root, Kept { location: own.push(&frame), slot: None }));
        }
        own.sync()?;
        Ok(moved)
    }
}
