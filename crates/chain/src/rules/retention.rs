//! How far back an empty folder must read (rule X11).

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{KeyNumber, PayerHeader, Slot};

/// The most batches that a writer has unanswered. Every copy relies on all others keeping to it.
pub const WINDOW: usize = 32;

/// For how long keys are remembered.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The least time from a key's outcome.
    pub keep: Duration,
    /// From this slot on, a thief may have had the signing keys below this copy's.
    pub stolen_since: Option<Slot>,
}

impl Retention {
    /// The time that `header` adds to the age of earlier batches, if its slot is proven to be at most `slot`.
    pub(super) fn elapsed(&self, own: KeyNumber, header: &PayerHeader, slot: Slot) -> Duration {
        let is_suspect =
            header.part.term.key < own && self.stolen_since.is_some_and(|it| slot >= it);
        Duration::from_millis(if is_suspect { 0 } else { header.part.elapsed })
    }
}

/// The least age of a batch, found by walking the chain backwards.
///
/// The next [`WINDOW`] batches do not count, since they may have been signed before it was answered.
#[derive(Clone, Debug, Default)]
pub(super) struct Age {
    counted: Duration,
    uncounted: VecDeque<Duration>,
}

impl Age {
    pub fn get(&self) -> Duration {
        self.counted
    }

    /// Turns the age of a batch with this `elapsed` into that of the batch before it.
    pub fn step_back(&mut self, elapsed: Duration) {
        self.uncounted.push_back(elapsed);
        if self.uncounted.len() > WINDOW {
            let newest = self.uncounted.pop_front().unwrap_or_default();
            self.counted = self.counted.saturating_add(newest);
        }
    }
}
