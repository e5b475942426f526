//! How far an outbox has got. It is written among the pending payments, and the last one counts.

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::seal::Seal;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Advances by the seconds for which a gateway runs on this outbox. Keys age by this and not by
    /// the date, since a wrong date would make young keys look old enough to forget.
    pub time: u64,
    /// The last segment of the history and its size. A shorter history is one that was put back.
    pub history_end: (u32, u64),
    /// It is proved that no slot before this holds a seal that this folder has not made.
    pub unread: Slot,
    /// The latest seal of each of its runs, for as long as a seal of that run means anything.
    seals: Vec<Seal>,
}

impl Progress {
    pub fn add(&mut self, mut seal: Seal) {
        if let Some(earlier) = self.seals.pop_if(|it| it.run == seal.run) {
            seal.slot = seal.slot.max(earlier.slot);
        }
        self.seals.push(seal);
    }

    pub fn latest_seal(&self) -> Option<Seal> {
        self.seals.last().copied()
    }

    /// Whether `seal`, in `slot` of the log, is from a stamping that this folder knows nothing of.
    pub fn is_foreign(&self, seal: Seal, slot: Slot) -> bool {
        let covers = |own: &Seal| own.run == seal.run && own.serial >= seal.serial;
        !seal.has_lapsed_at(slot) && !self.seals.iter().any(covers)
    }

    pub fn read_until(&mut self, next: Slot) {
        self.unread = self.unread.max(next);
        self.seals.retain(|seal| !seal.has_lapsed_at(self.unread));
    }
}
