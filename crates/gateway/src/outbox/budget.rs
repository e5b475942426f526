//! Keeps the outbox within its [`Limits`](super::Limits), by forgetting old keys or refusing new ones.
//!
//! A payment that is accepted must be settled, and it is on the disk twice until its segment of `pending/`
//! is deleted. A disk that fills meanwhile stays full. So room for both is made before it is accepted.
//! The size of its proof is only a guess then, so one that would take the room of others gives way to a compact
//! proof. A settlement that does not fit even so waits.

use std::time::Duration;

use tidelog_core::codec;

use super::identity::Draft;
use super::index::KeyHash;
use super::settlement::Settlement;
use super::standing::Standing;
use super::state::Outbox;
use super::usage::Usage;
use super::{index, pending, tables};
use crate::Refusal;

impl Outbox {
    /// How much it holds.
    pub fn usage(&self) -> Usage {
        let (standing, waits) = (self.residence.standing(), self.pending.has_unstamped());
        Usage {
            pending: self.pending.count(),
            pending_bytes: self.pending.weight(),
            has_unstamped: waits && standing == Standing::AtHome,
            has_held: waits && standing != Standing::AtHome,
            disk_bytes: self.disk_bytes(0),
            disk_free_bytes: self.free_bytes(),
            oldest_age: self.oldest_age(),
            is_full: !self.has_room_for(0) && !self.may_forget(),
            standing,
        }
    }

    /// Makes room on the disk for the `new` payments of one request, and for the settlements of those and of all that is pending.
    pub(super) fn make_room(&mut self, new: &[(KeyHash, Draft)]) -> Result<(), Refusal> {
        let twice = new.iter().map(|(_, it)| it.0.bytes().len() as u64 + pending::weight(&it.0));
        let request = twice.sum::<u64>() + pending::PROOF_BYTES;
        // One request may pass the budget by a 16th. So a single payment fits unless the outbox is full.
        let request = request.saturating_sub(self.limits.disk_bytes / 16);
        while !self.has_room_for(self.pending.reserved() + request) {
            if !self.may_forget() {
                let is_worth_waiting = self.pending.count() > 0 && self.has_room_for(0);
                return Err(if is_worth_waiting { Refusal::Busy } else { Refusal::Full });
            }
            self.forget_oldest()?;
        }
        Ok(())
    }

    /// A settlement may pass the budget, but only as far as the outbox can still start and forget on its disk.
    pub(super) fn make_room_to_settle(&mut self, settlement: &Settlement) -> Result<(), Refusal> {
        let bytes = codec::encode(settlement).len() as u64;
        self.make_room_to_write(bytes)
    }

    /// Whether `settlement` has a page proof that is larger than its reserve, and would leave too little for
    /// the other pending payments, though all keys that are old enough are forgotten.
    pub fn needs_compact_proof(&mut self, settlement: &Settlement) -> Result<bool, Refusal> {
        if settlement.slot_of_pages().is_none() {
            return Ok(false);
        }
        let (bytes, reserved) = (codec::encode(settlement).len() as u64, self.pending.reserved());
        // This is the common case, and looks up no key.
        if self.may_write(reserved + bytes) {
            return Ok(false);
        }
        let own: u64 = settlement.envelopes.iter().map(|it| self.pending.reserved_for(it)).sum();
        if bytes <= own {
            return Ok(false);
        }
        match self.make_room_to_write(reserved + bytes - own) {
            Err(Refusal::Full | Refusal::Busy) => Ok(true),
            made => made.map(|()| false),
        }
    }

    fn may_write(&self, bytes: u64) -> bool {
        self.disk_bytes(0) + bytes <= self.limits.disk_bytes
            || self.records() + self.tables + bytes + self.pending.room_to_shrink()
                <= self.disk_size
    }

    fn make_room_to_write(&mut self, bytes: u64) -> Result<(), Refusal> {
        while !self.may_write(bytes) {
            if !self.may_forget() {
                return Err(Refusal::Full);
            }
            self.forget_oldest()?;
        }
        Ok(())
    }

    fn forget_oldest(&mut self) -> Result<(), Refusal> {
        let is_released = self.pending.release(self.history.first_segment());
        if !self.or_halt(is_released)? {
            return Err(Refusal::Busy);
        }
        let forgotten = self.history.forget_oldest();
        self.or_halt(forgotten)
    }

    /// All records must be written, since they would otherwise count as free room too.
    pub(super) fn measure_disk(&mut self) {
        // In this order, a table that is deleted meanwhile makes the disk seem smaller and not larger.
        let free = self.free_bytes();
        self.tables = tables::bytes_of_tables(&*self.residence.disk, index::FOLDER);
        self.disk_size = free.saturating_add(self.tables + self.records());
        self.measured_at = self.time();
    }

    /// A disk that cannot tell counts as full.
    fn free_bytes(&self) -> u64 {
        self.residence.disk.room().unwrap_or(0)
    }

    fn records(&self) -> u64 {
        self.pending.bytes() + self.history.bytes()
    }

    /// What counts against the budget, if `coming` bytes are yet to be written.
    fn disk_bytes(&self, coming: u64) -> u64 {
        let keys = self.history.keys() + self.pending.count() as u64;
        self.records() + self.limits.excess(keys, coming, self.disk_size)
    }

    fn has_room_for(&self, coming: u64) -> bool {
        self.disk_bytes(coming) < self.limits.disk_bytes
    }

    fn oldest_age(&self) -> Option<Duration> {
        self.history.oldest_time().map(|time| Duration::from_secs(self.time().saturating_sub(time)))
    }

    fn may_forget(&self) -> bool {
        self.oldest_age().is_some_and(|age| age >= self.limits.keep)
    }
}
