//! When to repeat a read that has failed.

/// The most steps of maintenance between two tries, which is about 25 s. A bad sector can take seconds to fail.
pub(crate) const LONGEST_GAP: u64 = 256;

/// The first try is due at once, and the gap doubles with each that fails.
#[derive(Clone, Copy, Default)]
pub(crate) struct Retry {
    pub failures: u32,
    /// How many steps are left before the next try.
    pub wait: u64,
}

impl Retry {
    /// Counts a step, and says whether a try is due.
    pub fn step(&mut self) -> bool {
        self.wait = self.wait.saturating_sub(1);
        self.wait == 0
    }

    pub fn fail(&mut self) {
        self.wait = 2u64.saturating_pow(self.failures).min(LONGEST_GAP);
        self.failures = self.failures.saturating_add(1);
    }
}
