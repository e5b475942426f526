//! How far an outbox has got. It is written among the pending payments, and the last one counts.

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

use super::seal::Serial;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Advances by the seconds for which a gateway runs on this outbox. Keys age by this and not by
    /// the date, since a wrong date would make young keys look old enough to forget.
    pub time: u64,
    /// The last segment of the history and its size. A shorter history is one that was put back.
    pub history_end: (u32, u64),
    /// It is proved that no slot before this holds a seal that this folder has not made.
    pub unread: Slot,
    /// The latest serial of each of its runs, for as long as a seal of that run means anything.
    serials: Vec<Serial>,
}

impl Progress {
    pub fn add(&mut self, mut serial: Serial) {
        if let Some(earlier) = self.serials.pop_if(|it| it.run == serial.run) {
            serial.slot = serial.slot.max(earlier.slot);
        }
        self.serials.push(serial);
    }

    pub fn latest_serial(&self) -> Option<Serial> {
        self.serials.last().copied()
    }

    /// Whether this folder has made a stamping with the run and the number of `serial`.
    pub fn has_reached(&self, serial: Serial) -> bool {
        self.serials.iter().any(|own| own.run == serial.run && own.number >= serial.number)
    }

    pub fn read_until(&mut self, next: Slot) {
        self.unread = self.unread.max(next);
        self.serials.retain(|serial| !serial.has_lapsed_at(self.unread));
    }
}
