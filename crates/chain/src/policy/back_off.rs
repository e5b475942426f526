//! How long a copy that has lost the chain leaves it to the others (rule X8).
//!
//! A takeover kills the writer's unanswered batches. So where a save takes longer than the wait, copies with
//! pending keys would take turns for ever and pay nothing. Each further term without a payment doubles it,
//! and at once to the time of two saves, since several copies would need minutes to get there one step at a time.
//! Once another copy has paid and then rests for the usual wait, the long one has served its purpose.

use std::time::Duration;

use tidelog_core::Digest;

use super::parameters::{BACK_OFF, BACK_OFF_SPREAD, MOST_DOUBLINGS};

#[derive(Clone, Debug, Default)]
pub struct BackOff {
    /// How often it has lost the chain since one of its keys last counted.
    losses: u32,
    /// Whether one has counted since it last lost the chain.
    has_paid: bool,
    /// Its last wait, before any doubling.
    usual: Duration,
    /// When that wait ends at the latest.
    until: Duration,
}

impl BackOff {
    pub fn on_paid(&mut self) {
        (self.losses, self.has_paid) = (0, true);
    }

    /// Until when to wait, if another copy has paid `now`.
    pub fn after_others_payment(&self, now: Duration) -> Duration {
        self.until.min(now + self.usual)
    }

    /// Until when to wait, `now` that it has lost the chain. A `save` has lately taken at least so long.
    pub fn on_lost(&mut self, now: Duration, save: Duration, random: Digest) -> Duration {
        let usual = BACK_OFF + BACK_OFF_SPREAD.mul_f64(f64::from(random.0[0]) / 256.0);
        let is_enough = |doublings: &u32| self.has_paid || BACK_OFF * (1 << doublings) / 2 >= save;
        let doublings = (self.losses..MOST_DOUBLINGS).find(is_enough).unwrap_or(MOST_DOUBLINGS);
        let until = now + usual * (1 << doublings);
        *self = Self { losses: doublings + 1, has_paid: false, usual, until };
        until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(back_off: &mut BackOff, save_s: u64) -> u64 {
        back_off.on_lost(Duration::ZERO, Duration::from_secs(save_s), Digest::ZERO).as_secs()
    }

    #[test]
    fn a_copy_that_has_paid_nothing_waits_for_at_least_two_saves() {
        let (mut quick, mut slow) = (BackOff::default(), BackOff::default());
        assert_eq!([(); 6].map(|()| wait(&mut quick, 1)), [5, 10, 20, 40, 80, 80]);
        assert_eq!([(); 3].map(|()| wait(&mut slow, 15)), [40, 80, 80]);
        slow.on_paid();
        assert_eq!([(); 2].map(|()| wait(&mut slow, 15)), [5, 40]);
    }
}
