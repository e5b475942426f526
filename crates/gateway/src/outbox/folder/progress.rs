//! How far an outbox has got. Every record carries this, so a start finds it in whichever are left.

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

/// Each field only grows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    /// For how many seconds gateways have run on this outbox. Ages are counted in these and not by the
    /// date, because a wrong date would make young keys look old enough to forget.
    pub time: u64,
    /// Of the latest seal.
    pub serial: u64,
    /// The latest slot that is known to be ordered. What is sent from now on lands after it.
    pub slot: Slot,
}

impl Progress {
    pub fn include(&mut self, other: Self) {
        self.time = self.time.max(other.time);
        self.serial = self.serial.max(other.serial);
        self.slot = self.slot.max(other.slot);
    }
}
