//! Where the [scrub](crate::scrub) and the [survey](crate::survey) go on after a start.
//!
//! The bookmark says how far each has come, and what must be read before the validator is sound.
//! An old position only repeats work. A bookmark that is damaged, or [owes less than it
//! did](crate::findings), may have named anything, so everything is then read.
//! There is no file while there is nothing to say, as in a small store whose reads work.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::codec;

use crate::{
    Result,
    disk::{Files, draft_for, folder_of},
    findings::{Findings, FindingsFile},
    format::{Runs, default_if_absent, note},
    losses::Losses,
    reserve::Reserve,
};

/// It has a folder to itself, since the files of one folder share a draft.
pub(crate) const PATH: &str = "scrub/bookmark";
/// The steps from one write to the next, if only the positions have moved: 10 s, so that a node
/// which restarts often still gets on.
pub(crate) const STEPS_BETWEEN_WRITES: u32 = 100;
pub(crate) const EVERYTHING: Range<u64> = 0..u64::MAX;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub blocks: Place,
    pub log: Place,
    pub thinned: Place,
    pub spilled: Place,
    pub old_blocks: Place,
    pub round: Option<Round>,
    #[serde(deserialize_with = "default_if_absent")]
    pub search: Option<Search>,
}

/// How far a search has come. Without it, or after any further loss, a start begins that anew.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Search {
    /// How many losses had ever been listed when it began.
    pub losses: u64,
    /// What it has yet to read, in the order of the places.
    pub left: [Runs; 5],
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

    fn owed_sum(&self) -> u32 {
        let owed = self.places().map(|it| &it.owed);
        let owes = owed.iter().any(|it| !it.is_empty());
        if owes { crc32fast::hash(&codec::encode(&owed)).max(1) } else { 0 }
    }

    /// Whether a start from `older` would be sound too early.
    fn owes_more_than(&self, older: &Self) -> bool {
        let mut pairs = self.places().into_iter().zip(older.places());
        pairs.any(|(new, old)| new.owed.iter().any(|run| old.owed.gaps(run).next().is_some()))
    }

    /// Whether a start from `older` would be sound too early, or wait for what is now done.
    fn cannot_wait_beside(&self, older: &Self) -> bool {
        let mut pairs = self.places().into_iter().zip(older.places());
        let is_paid = pairs.any(|(new, old)| new.owed.is_empty() && !old.owed.is_empty());
        let listed = |it: &Self| it.round.clone().map(|round| (round.location, round.has_ended));
        self.owes_more_than(older) || is_paid || listed(self) != listed(older)
    }
}

/// The file of the bookmark, and the one that names its [findings](crate::findings).
pub(crate) struct BookmarkFile {
    files: Files,
    /// What it is to say.
    pub wanted: Bookmark,
    /// What was last read or written, and whether the file is known to say that.
    saved: Bookmark,
    is_sure: bool,
    steps_since_write: u32,
    findings: FindingsFile,
    /// How many losses the list is known to have on the disk.
    saved_losses: u64,
    /// Whether the last try has left some finding with no trace on the disk.
    pub would_forget: bool,
}

impl BookmarkFile {
    /// Nothing may have been added to `losses` since they were read.
    pub fn open(files: &Files, losses: &Losses) -> Result<Self> {
        let read = match files.read_whole(PATH)? {
            None => Some(Bookmark::default()),
            Some(file) => note::decode(PATH, &file)?.0,
        };
        let (is_sure, saved) = (read.is_some(), read.unwrap_or_default());
        let mut wanted = saved.clone();
        if !is_sure {
            tracing::warn!(path = PATH, "it is damaged, so the first pass reads everything");
            wanted.doubt_disk();
            wanted.doubt_archive();
        }
        let saved_losses = losses.look(|lost| lost.count);
        let read = Findings { losses: saved_losses, owed: saved.owed_sum() };
        let (files, findings) = (files.clone(), FindingsFile::open(files, read, losses)?);
        Ok(Self {
            files,
            wanted,
            saved,
            is_sure,
            steps_since_write: 0,
            findings,
            saved_losses,
            would_forget: false,
        })
    }

    /// Whether the file on this disk is there, and cannot be read as a bookmark.
    pub fn is_damaged(files: &Files) -> Result<bool> {
        let decode = |file| note::decode::<Bookmark>(PATH, &file);
        Ok(files.read_whole(PATH)?.map(decode).transpose()?.is_some_and(|it| it.0.is_none()))
    }

    /// Has the next step write the file anew, unless a start would get what was saved.
    pub fn check(&mut self) {
        let is_there = |it: &Bookmark| note::holds(&self.files, PATH, it).unwrap_or(false);
        self.is_sure = self.is_sure && (self.saved.is_blank() || is_there(&self.saved));
    }

    /// Counts a step of the scrub, which has come to `bookmark`.
    pub fn step(&mut self, bookmark: Bookmark) {
        self.steps_since_write = self.steps_since_write.saturating_add(1);
        self.wanted = bookmark;
    }

    /// Writes what is wanted if that is due, and names the findings. The next call repeats a write
    /// that fails.
    pub fn keep(&mut self, losses: &Losses, reserve: &Reserve) -> Result<()> {
        let (count, mut outcome) = (losses.look(|lost| lost.count), Ok(()));
        // The bookmark goes past a loss only once the list of losses has it.
        if losses.are_durable() {
            self.saved_losses = count;
            outcome = self.write_if_due(reserve);
        }
        let is_durable = count == self.saved_losses && !self.wanted.owes_more_than(&self.saved);
        let findings = Findings { losses: count, owed: self.saved.owed_sum() };
        let named = self.findings.keep(is_durable.then_some(findings), reserve);
        self.would_forget = !is_durable && named.is_err();
        outcome.and(named)
    }

    fn write_if_due(&mut self, reserve: &Reserve) -> Result<()> {
        let Self { files, wanted, saved, .. } = self;
        let is_due = !self.is_sure
            || wanted.cannot_wait_beside(saved)
            || wanted != saved
                && (self.steps_since_write >= STEPS_BETWEEN_WRITES || wanted.is_blank());
        if !is_due {
            return Ok(());
        }
        self.steps_since_write = 0;
        if self.is_sure {
            // Without this name, a crash during the write costs a search and nothing else.
            let durable = Findings { losses: self.saved_losses, owed: saved.owed_sum() };
            self.findings.announce(durable, wanted.owed_sum(), reserve).ok();
        }
        let outcome = match wanted.is_blank() {
            true => files.remove(PATH).inspect(|()| _ = files.sync_folder(folder_of(PATH))),
            false => note::write(files, PATH, wanted),
        };
        self.is_sure = outcome.is_ok();
        // Half a draft must not keep the last room of a full disk.
        outcome.inspect_err(|_| _ = files.remove(&draft_for(PATH)))?;
        saved.clone_from(wanted);
        Ok(())
    }
}
