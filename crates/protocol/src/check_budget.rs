//! How many aggregates each peer may make this validator verify in vain (rule M5).
//!
//! A check takes about a millisecond of the thread that orders. One that brings a vote, a view or a
//! new certificate is bounded by the progress that it makes, and one that fails gets its sender
//! ignored. What remains is true proofs that bring nothing, which a liar can repeat without end.

use std::time::Duration;

use tidelog_core::{Thresholds, ValidatorId};

use crate::rate_limiter::RateLimiter;

/// Any f peers together get this many checks a second, and so about a fifth of the thread.
const LIARS_PER_S: f64 = 160.0;
/// The most that one peer gets in a second, however small f is.
const MOST_PER_S: f64 = 20.0;
/// A peer may have this many at once. That covers an honest one in every open instance, several times.
const BURST: f64 = 32.0;

pub(crate) struct CheckBudget(Vec<RateLimiter>);

impl CheckBudget {
    pub fn new(thresholds: Thresholds) -> Self {
        let per_second = MOST_PER_S.min(LIARS_PER_S / thresholds.f as f64);
        let share = RateLimiter::new(per_second, Duration::from_secs_f64(BURST / per_second));
        Self(vec![share; thresholds.n])
    }

    /// Whether what `peer` sends may be verified now. If not, it is dropped, and resent (rule A10).
    pub fn allows(&self, now: Duration, peer: ValidatorId) -> bool {
        self.0[peer.index()].ready_at() <= now
    }

    /// Charges `peer` for so many `checks` that brought nothing.
    pub fn charge(&mut self, now: Duration, peer: ValidatorId, checks: usize) {
        self.0[peer.index()].spend(now, checks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_liars_together_get_no_more_in_a_large_cluster_than_in_a_small_one() {
        for thresholds in [4, 40, 128, 1000].map(Thresholds::of) {
            let (mut budget, mut in_last_minute) = (CheckBudget::new(thresholds), 0);
            for now in (0..12_000).map(|tick| Duration::from_millis(10 * tick)) {
                for liar in thresholds.validators().take(thresholds.f) {
                    if budget.allows(now, liar) {
                        budget.charge(now, liar, 1);
                        in_last_minute += usize::from(now.as_secs() >= 60);
                    }
                }
            }
            assert!(in_last_minute <= 60 * 160 + thresholds.f, "{thresholds:?}");
        }
    }
}
