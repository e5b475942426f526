//! Room that is kept on the disk, so that a start can get out of a full one (rule S6).
//!
//! A start writes before it deletes, and so do thinning and eviction. So while the validator runs it keeps some
//! room from all use, its own too. A start gives that up, opens the stores, thins the log if the disk is
//! short of room, and takes the reserve back before anything else is written. If the archive fails
//! that start, maintenance thins later, and [borrows](Reserve::lend_to) the reserve for each deletion.
//!
//! The reserve must not itself be what halts a validator. So it grows only into room that is plentiful,
//! and a start on a tight disk takes back no more than it has found.

use parking_lot::Mutex;

use crate::{Result, disk::Files};

/// Enough for a copy of one segment, a pack that is made from another, and the journal.
pub(crate) const MOST_BYTES: u64 = 50_000_000;
/// The reserve grows in such steps with the stores, since a start copies no more than they hold.
const STEP_BYTES: u64 = 1_000_000;
/// Enough to write down that a segment is deleted.
const LEAST_BYTES: u64 = 100_000;

pub(crate) struct Reserve {
    files: Files,
    /// How much an earlier process had kept.
    given_up: u64,
    kept: Mutex<u64>,
}

impl Reserve {
    /// Frees what an earlier process has kept.
    pub fn give_up(files: &Files) -> Result<Self> {
        Ok(Self { files: files.clone(), given_up: files.free_reserve()?, kept: Mutex::default() })
    }

    /// Keeps the room that a start needs if the stores hold `stored` bytes, provided that as much
    /// again stays free.
    pub fn grow(&self, stored: u64) {
        let (wanted, mut kept) = (needed_for(stored), self.kept.lock());
        if *kept < wanted && self.files.room().is_ok_and(|room| room >= 2 * wanted - *kept) {
            // A failure is not repeated. Under a quota, that would take all room as soon as it is made.
            self.files.reserve(wanted).ok();
            *kept = wanted;
        }
    }

    /// Thins the log until the disk has room for the reserve and as much again, or until it cannot. Without
    /// that margin, the first votes would take the room that further thinning needs.
    pub fn make_room(
        &self,
        stored: u64,
        is_crowded: impl Fn() -> bool,
        thin: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        let mut taken_back = self.given_up.min(needed_for(stored));
        while is_crowded() {
            let trial = self.files.reserve(2 * needed_for(stored));
            self.files.free_reserve()?;
            if !trial.is_err_and(|error| error.is_for_want_of_room()) {
                break;
            }
            if thin().is_err() {
                // Maintenance repeats it and reports it, but by then votes may have taken all room.
                taken_back = taken_back.max(LEAST_BYTES);
                break;
            }
        }
        if taken_back > 0 && self.files.reserve(taken_back).is_ok() {
            *self.kept.lock() = taken_back;
        }
        self.grow(stored);
        Ok(())
    }

    /// Does `work`, and if that lacks room, once more with the room of the reserve. Any writer can take
    /// that room meanwhile, so `work` must be short, and never wait for the archive.
    pub fn lend_to<T>(&self, work: impl Fn() -> Result<T>) -> Result<T> {
        match work() {
            Err(error) if error.is_for_want_of_room() => self.without(work),
            outcome => outcome,
        }
    }

    /// Gives up the reserve for as long as `work` takes.
    pub fn without<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut kept = self.kept.lock();
        let lent = self.files.free_reserve()?;
        let outcome = work();
        if lent > 0 && self.files.reserve(lent).is_err() {
            // So it grows again once room is plentiful.
            *kept = 0;
        }
        outcome
    }
}

fn needed_for(stored: u64) -> u64 {
    stored.min(MOST_BYTES - STEP_BYTES).next_multiple_of(STEP_BYTES) + STEP_BYTES
}
