//! How long a copy that has lost the chain leaves it to the others (rule X8).
//!
//! A takeover kills the writer's unanswered batches. So where a save takes longer than the wait, copies with
//! pending keys would take turns for ever and pay nothing. Each further term without a payment doubles it.

use std::time::Duration;

use tidelog_core::Digest;

use super::parameters::{BACK_OFF, BACK_OFF_SPREAD, MOST_DOUBLINGS};

#[derive(Clone, Debug, Default)]
pub struct BackOff {
    /// How often it has lost the chain since one of its keys last counted.
    losses: u32,
}

impl BackOff {
    pub fn on_paid(&mut self) {
        self.losses = 0;
    }

    /// How long to wait, now that it has lost the chain.
    pub fn on_lost(&mut self, random: Digest) -> Duration {
        let usual = BACK_OFF + BACK_OFF_SPREAD.mul_f64(f64::from(random.0[0]) / 256.0);
        let doublings = self.losses.min(MOST_DOUBLINGS);
        self.losses = doublings + 1;
        usual * (1 << doublings)
    }
}
