//! Where the [scrub](crate::scrub) and the [survey](crate::survey) go on after a start.
//!
//! The bookmark says how far each has come, and what must be read before the validator is sound.
//! An old one only repeats work. One that is damaged may have named anything, so everything is
//! then read. There is no file while there is nothing to say, as in a small store whose reads work.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Result,
    disk::{Files, draft_for},
    format::{Runs, note},
};

/// It has a folder to itself, since the files of one folder share a draft.
const PATH: &str = "scrub/bookmark";
/// The steps from one write to the next, if only the positions have moved: a minute.
const STEPS_BETWEEN_WRITES: u32 = 600;
pub(crate) const EVERYTHING: Range<u64> = 0..u64::MAX;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub blocks: Place,
    pub log: Place,
    pub thinned: Place,
    pub spilled: Place,
    pub old_blocks: Place,
    pub round: Option<Round>,
}

/// How far the reading of one store has come.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The pass that is under way has yet to read the numbers below this one.
    pub below: Option<u64>,
    /// The validator is not sound until it has read these.
    pub owed: Runs,
}

/// How far the listing of an archive has come.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Round {
    /// The archive's [location](crate::Archive::location).
    pub location: String,
    /// The number of the folder whose turn it is.
    pub next: u64,
    /// Whether every folder has ever been listed at that location.
    pub has_ended: bool,
}

impl Bookmark {
    /// Has the blocks and the whole log read in full.
    pub fn doubt_disk(&mut self) {
        self.blocks.owed.insert(EVERYTHING);
        self.log.owed.insert(EVERYTHING);
    }

    /// Has the archive listed and read in full.
    pub fn doubt_archive(&mut self) {
        self.thinned.owed.insert(EVERYTHING);
        self.spilled.owed.insert(EVERYTHING);
        self.old_blocks.owed.insert(EVERYTHING);
        self.round = None;
    }

    fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    fn places(&self) -> [&Place; 5] {
        [&self.blocks, &self.log, &self.thinned, &self.spilled, &self.old_blocks]
    }

    /// Whether a start from `older` would be sound too early, or wait for what is now done.
    fn cannot_wait_beside(&self, older: &Self) -> bool {
        let differs = |(new, old): (&Place, &Place)| {
            let owes_more = new.owed.iter().any(|run| old.owed.gaps(run).next().is_some());
            owes_more || new.owed.is_empty() && !old.owed.is_empty()
        };
        let listed = |it: &Self| it.round.clone().map(|round| (round.location, round.has_ended));
        self.places().into_iter().zip(older.places()).any(differs) || listed(self) != listed(older)
    }
}

/// The file of the bookmark.
pub(crate) struct BookmarkFile {
    files: Files,
    /// What it says, unless that is in doubt.
    saved: Option<Bookmark>,
    steps_since_write: u32,
}

impl BookmarkFile {
    pub fn open(files: &Files) -> Result<(Self, Bookmark)> {
        let saved = match files.read_whole(PATH)? {
            None => Some(Bookmark::default()),
            Some(file) => note::decode(PATH, &file)?.0,
        };
        let bookmark = saved.clone().unwrap_or_else(|| {
            tracing::warn!(path = PATH, "it is damaged, so the first pass reads everything");
            let mut bookmark = Bookmark::default();
            bookmark.doubt_disk();
            bookmark.doubt_archive();
            bookmark
        });
        Ok((Self { files: files.clone(), saved, steps_since_write: 0 }, bookmark))
    }

    /// Has the next step write the file anew, unless a start would get what was saved.
    pub fn check(&mut self) {
        let is_there = |it: &Bookmark| note::holds(&self.files, PATH, it).unwrap_or(false);
        self.saved.take_if(|saved| !saved.is_blank() && !is_there(saved));
    }

    /// Counts a step, and writes `bookmark` if that is due. The next step repeats a write that fails.
    pub fn keep(&mut self, bookmark: Bookmark) -> Result<()> {
        self.steps_since_write = self.steps_since_write.saturating_add(1);
        let is_due = self.saved.as_ref().is_none_or(|saved| {
            bookmark.cannot_wait_beside(saved)
                || bookmark != *saved
                    && (self.steps_since_write >= STEPS_BETWEEN_WRITES || bookmark.is_blank())
        });
        if !is_due {
            return Ok(());
        }
        self.steps_since_write = 0;
        let outcome = match bookmark.is_blank() {
            true => self.files.remove(PATH),
            false => note::write(&self.files, PATH, &bookmark),
        };
        self.saved = outcome.is_ok().then_some(bookmark);
        // Half a draft must not keep the last room of a full disk.
        outcome.inspect_err(|_| _ = self.files.remove(&draft_for(PATH)))
    }
}
