//! The q acks that released this validator, which it keeps for its peers (rule C4).
//!
//! Once it has deleted its chunk of an unclean batch, a peer with a new disk may find too few for a
//! [stand-in](crate::stand_ins), and too few signers for a release of its own. These acks are then the
//! only way for that peer to become sound.

use parking_lot::Mutex;
use tidelog_core::{Ack, Checkpoint, Slot};

use crate::{Result, disk::Files, format::note, losses::Losses, start_files::Seen};

pub(crate) const PATH: &str = "release";

type Acks = Option<(Checkpoint, Vec<Ack>)>;

pub(crate) struct Release {
    files: Files,
    longest: Mutex<Acks>,
    /// How many slots the file covers, unless it is damaged. The lock is held while it is written.
    saved: Mutex<Option<Slot>>,
}

fn slots(acks: &Acks) -> Slot {
    acks.as_ref().map_or(Slot(0), |(checkpoint, _)| checkpoint.slots)
}

impl Release {
    pub fn open(files: &Files) -> Result<Self> {
        let longest = note::read::<Acks>(files, PATH)?.flatten();
        let saved = (!files.has_damage(PATH)).then(|| slots(&longest));
        Ok(Self { files: files.clone(), longest: longest.into(), saved: saved.into() })
    }

    /// Writes the file anew if one of its two copies is damaged. The loss of both stays for `fsck` to see.
    pub fn mend(files: &Files) -> Result<()> {
        match note::read::<Acks>(files, PATH)? {
            Some(acks) if files.has_damage(PATH) => note::write(files, PATH, &acks),
            _ => Ok(()),
        }
    }

    pub fn get(&self) -> Acks {
        self.longest.lock().clone()
    }

    pub fn slots(&self) -> Slot {
        slots(&self.longest.lock())
    }

    /// Keeps the acks if they cover more than those so far. It waits for no disk.
    pub fn keep(&self, checkpoint: Checkpoint, acks: Vec<Ack>) {
        let mut longest = self.longest.lock();
        if checkpoint.slots > slots(&longest) {
            *longest = Some((checkpoint, acks));
        }
    }

    /// Writes the acks anew if their file has lost what was saved.
    pub fn mend_from_memory(&self, losses: &Losses) -> Result<()> {
        let mut saved = self.saved.lock();
        let seen = Seen::by(|| match *saved {
            // There need be no file before the first release.
            Some(covered) if covered > Slot(0) || self.files.size(PATH)? > 0 => {
                Ok(note::read_flawless(&self.files, PATH)?.is_some_and(|it| slots(&it) >= covered))
            }
            _ => Ok(true),
        })?;
        let outcome = seen.mend((&self.files, losses), PATH, || {
            *saved = None;
            Ok(())
        })?;
        drop(saved);
        self.save().and(outcome)
    }

    /// Runs `work`, which may replace another file of the same folder. Such files share one draft.
    pub fn while_not_saving<T>(&self, work: impl FnOnce() -> T) -> T {
        let _alone = self.saved.lock();
        work()
    }

    /// Makes the acks durable. It writes only if they have changed.
    pub fn save(&self) -> Result<()> {
        let mut saved = self.saved.lock();
        if *saved != Some(self.slots()) {
            let longest = self.get();
            note::write(&self.files, PATH, &longest)?;
            *saved = Some(slots(&longest));
        }
        Ok(())
    }
}
