//! When the [files that only a start reads](crate::start_files) are looked at.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::Result;

/// The steps from one look to the next: a minute.
const REST: u64 = 600;

/// The most steps between two looks while they fail.
const LONGEST_RETRY_GAP: u64 = 64;

#[derive(Default)]
pub(crate) struct Watch {
    /// How many steps there have been, and since which of them the looks fail. It is held during a look.
    steps: Mutex<(u64, Option<u64>)>,
    /// Whether they fail, since `status` must not wait for one.
    is_failing: AtomicBool,
}

impl Watch {
    /// Looks once a minute, and at growing intervals after a failure.
    pub fn step(&self, mend: impl FnOnce() -> Result<()>) {
        let mut steps = self.steps.lock();
        steps.0 += 1;
        let (now, failing_since) = *steps;
        drop(steps);
        let is_due = |it: u64| it.is_multiple_of(it.next_power_of_two().min(LONGEST_RETRY_GAP));
        if now.is_multiple_of(REST) || failing_since.is_some_and(|since| is_due(now - since)) {
            self.look(mend);
        }
    }

    pub fn look(&self, mend: impl FnOnce() -> Result<()>) {
        let (now, failing_since) = &mut *self.steps.lock();
        // A read that fails raises its own alarm.
        let has_failed = mend().is_err();
        *failing_since = has_failed.then(|| failing_since.unwrap_or(*now));
        self.is_failing.store(has_failed, SeqCst);
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.load(SeqCst)
    }
}
