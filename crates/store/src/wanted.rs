//! The owed shares that [restoring](crate::restoring) is working on.

use std::{collections::BTreeMap, ops::Range};

use parking_lot::Mutex;
use tidelog_core::{Header, Slot};

use crate::share::ShareFrame;

/// About how many bytes their chunks may have. Twice as many may wait in memory for the archive.
pub(crate) const BYTES_AT_ONCE: u64 = 32_000_000;

/// The lock is never held while a disk or the archive is waited for.
#[derive(Default)]
pub(crate) struct Restoring(pub Mutex<State>);

#[derive(Default)]
pub(crate) struct State {
    pub wanted: BTreeMap<Slot, Header>,
    /// The slots that are left to the log. Their shares are wanted only if it `inherits`.
    pub left_to_log: Range<Slot>,
    pub inherits: bool,
    /// The shares that have been fetched, and are not in the archive yet.
    pub fetched: BTreeMap<Slot, ShareFrame>,
    pub fetched_bytes: u64,
    pub steps_since_put: u32,
    pub steps_since_look: u32,
}

impl State {
    pub fn wanted(&self) -> impl Iterator<Item = (Slot, Header)> {
        let has_room = self.fetched_bytes < BYTES_AT_ONCE;
        self.wanted.iter().filter(move |_| has_room).map(|(slot, header)| (*slot, *header))
    }
}
