//! The list of what the validator has lost, and has not got back yet (rule S5).
//!
//! Every store reports here, whoever finds the damage: a start, a read, an eviction, a thinning, the
//! scrub or `fsck`. The status and the restoring read only this list, so no loss can reach one of
//! them and miss the other.
//!
//! The list is a file, and a loss is [saved](Losses::save) before the damaged file is deleted or
//! mended, since that file may be the only other sign of it. Taking something off the list needs no
//! hurry: after a crash it is merely restored twice.

use std::ops::Range;

use parking_lot::Mutex;
use tidelog_core::Slot;

use crate::{
    Result,
    disk::Files,
    format::{Runs, note},
};

pub(crate) const PATH: &str = "losses/list";
/// The list is written whole, so beyond this many runs of slots the closest two are joined. That
/// restores some slots needlessly, and forgets none.
const MOST_RUNS: usize = 1024;

/// Something that is gone.
pub(crate) enum Loss {
    /// Chunks that this file held or listed. Their slots are unknown, and they may have none yet, so
    /// the validator withdraws its votes and restores every slot (rule K6).
    Chunks(String),
    /// The validator's shares of these slots. They are restored one by one (rule S7).
    Shares(Range<u64>),
    /// These slots of the whole log. They are recalled (rule R8).
    Slots(Range<u64>),
    /// The end of the whole log, which may have been this long. A validator then owes its shares.
    LogEnd(Slot),
    /// These blocks. They are backfilled (rule R7).
    Blocks(Range<u64>),
}

/// All that is lost, with a field for each kind of [`Loss`].
#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Lost {
    pub chunks: Option<String>,
    pub shares: Runs,
    pub slots: Runs,
    pub log_end: Slot,
    pub blocks: Runs,
    /// How far the last loss of unknown slots reached. All below has been put among the `shares`.
    pub restore_to: Slot,
}

pub(crate) struct Losses {
    files: Files,
    known: Mutex<Known>,
    /// What the file says, unless that is in doubt. The lock is held while it is written.
    saved: Mutex<Option<Lost>>,
}

struct Known {
    lost: Lost,
    /// How many [`Loss::Chunks`] there have been since the opening, or were listed then.
    chunk_losses: u64,
    /// The lost shares below this slot have been looked for in the own stores, in vain.
    surveyed: Slot,
}

impl Losses {
    /// Reads the list. If that is lost itself, anything may have been on it.
    pub fn open(files: &Files) -> Result<Self> {
        let found: Option<Lost> = note::read(files, PATH)?;
        let is_lost = found.is_none() && files.has_damage(PATH);
        let mut lost = found.unwrap_or_default();
        if is_lost {
            lost.chunks = Some(PATH.into());
        }
        // A manifest is made anew from its segments, so there is no damage left in it to show.
        lost.chunks.iter().filter(|path| !path.ends_with("manifest")).for_each(|path| {
            files.report_damage(path);
        });
        let losses = Self {
            files: files.clone(),
            known: Mutex::new(Known {
                chunk_losses: lost.chunks.is_some().into(),
                surveyed: Slot(0),
                lost,
            }),
            saved: Mutex::default(),
        };
        // Writing it anew mends a bad copy, and leaves nothing that only the page cache remembers.
        losses.save()?;
        Ok(losses)
    }

    /// Lists a loss durably. After an error it is listed all the same, and maintenance saves it later.
    pub fn record(&self, loss: Loss) -> Result<()> {
        self.add(loss);
        self.save()
    }

    /// The first half of [`Self::record`], for a caller that holds a lock or has many to list.
    pub fn add(&self, loss: Loss) {
        let Known { lost, chunk_losses, surveyed } = &mut *self.known.lock();
        match loss {
            Loss::Chunks(path) => {
                lost.chunks.get_or_insert(path);
                *chunk_losses += 1;
            }
            Loss::Shares(slots) if slots.is_empty() => {}
            Loss::Shares(slots) => {
                *surveyed = Slot(slots.start).min(*surveyed);
                lost.shares.insert_within(slots, MOST_RUNS);
            }
            Loss::Slots(slots) => lost.slots.insert_within(slots, MOST_RUNS),
            Loss::LogEnd(end) => lost.log_end = lost.log_end.max(end),
            Loss::Blocks(numbers) => lost.blocks.insert(numbers),
        }
    }

    /// Lists everything in `found` durably.
    pub fn record_all(&self, found: Lost) -> Result<()> {
        let Lost { chunks, shares, slots, log_end, blocks, restore_to: _ } = found;
        let losses = chunks.map(Loss::Chunks).into_iter().chain([Loss::LogEnd(log_end)]);
        let losses = losses
            .chain(shares.iter().cloned().map(Loss::Shares))
            .chain(slots.iter().cloned().map(Loss::Slots))
            .chain(blocks.iter().cloned().map(Loss::Blocks));
        losses.for_each(|loss| self.add(loss));
        self.save()
    }

    /// Makes the list durable as it now is. It writes only if something has changed.
    pub fn save(&self) -> Result<()> {
        let mut saved = self.saved.lock();
        let lost = self.look(Lost::clone);
        if saved.as_ref() != Some(&lost) {
            *saved = None;
            note::write(&self.files, PATH, &lost)?;
            *saved = Some(lost);
        }
        Ok(())
    }

    /// Reads the list. It waits for no disk.
    pub fn look<T>(&self, read: impl FnOnce(&Lost) -> T) -> T {
        read(&self.known.lock().lost)
    }

    /// Takes off the list what is back, or is no longer owed.
    pub fn strike(&self, edit: impl FnOnce(&mut Lost)) {
        edit(&mut self.known.lock().lost);
    }

    /// Lists every slot below `end`, once for each loss. A later loss has a later end (rule K6).
    pub fn owe_all_below(&self, end: Slot) {
        let Known { lost, surveyed, .. } = &mut *self.known.lock();
        if end > lost.restore_to {
            lost.shares.insert(0..end.0);
            (lost.restore_to, *surveyed) = (end, Slot(0));
        }
    }

    /// The first run of lost shares from `from` on that only others can give back.
    pub fn to_fetch(&self, from: Slot) -> Option<Range<Slot>> {
        let Known { lost, surveyed, .. } = &*self.known.lock();
        lost.shares.first_within(from.0..surveyed.0).map(|run| Slot(run.start)..Slot(run.end))
    }

    /// The slot from which the own stores are to be searched next. Each find can split a run, so the
    /// search waits while many runs are left behind it.
    pub fn to_survey(&self) -> Option<Slot> {
        let Known { lost, surveyed, .. } = &*self.known.lock();
        let behind = lost.shares.iter().take_while(|run| run.end <= surveyed.0).count();
        (behind < MOST_RUNS).then_some(*surveyed)
    }

    /// The own stores have been searched for these `slots`, unless more was lost meanwhile.
    pub fn surveyed(&self, slots: Range<Slot>) {
        let surveyed = &mut self.known.lock().surveyed;
        if *surveyed == slots.start {
            *surveyed = slots.end;
        }
    }

    pub fn chunk_losses(&self) -> u64 {
        self.known.lock().chunk_losses
    }

    /// The safety records now answer for the first `count` losses of chunks. One that was found since
    /// stays on the list.
    pub fn hand_over(&self, count: u64) {
        let mut known = self.known.lock();
        if count >= known.chunk_losses {
            known.lost.chunks = None;
        }
    }
}
