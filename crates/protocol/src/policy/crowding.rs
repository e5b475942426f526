//! Whether the uplink has room to offer every batch to everybody (rules D2 and X6).
//!
//! That costs three times a lane's load, and a quorum only twice. A link that is nearly full carries either, but each
//! batch then waits behind the last, and any dip loses packets. So a *crowded* lane offers to few more than a quorum,
//! and tells its gateways, which may find more room elsewhere.

use std::time::Duration;

use super::parameters::ordering::crowding::*;

#[derive(Default)]
pub(super) struct Crowding {
    /// In bytes a second: what offers to everybody would have taken of late, as of `counted_at`.
    need: f64,
    counted_at: Duration,
    crowded_since: Option<Duration>,
}

impl Crowding {
    /// Takes a batch whose offers to everybody have so many `bytes`, and says whether the lane is crowded. The mesh has
    /// an `estimate` of the uplink, and the votes have `shown` a rate.
    pub fn on_launched(&mut self, now: Duration, bytes: usize, estimate: f64, shown: f64) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let (kept, added) = ((-passed.div_duration_f64(MEMORY)).exp(), bytes as f64);
        self.need = self.need * kept + added / MEMORY.as_secs_f64();
        let room = (ESTIMATE_SHARE * estimate).min(SHOWN_SHARE * shown);
        // The need is highest just after a batch, and half a batch lower on average.
        let is_crowded = self.need - added / 2.0 / MEMORY.as_secs_f64() > room;
        let since = self.crowded_since.filter(|_| passed < MEMORY).unwrap_or(now);
        self.crowded_since = is_crowded.then_some(since);
        is_crowded
    }

    /// Whether it has been crowded for longer than a hiccup explains, and still is.
    pub fn lasts(&self, now: Duration) -> bool {
        now < self.counted_at + MEMORY && self.crowded_since.is_some_and(|at| now >= at + LASTING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    #[test]
    fn a_lane_is_crowded_near_its_links_rate_and_says_so_only_while_that_lasts() {
        for (estimate, shown, is_tight) in
            [(25e6, 16e6, false), (25e6, 12e6, true), (1e7, 1e9, true)]
        {
            let mut crowding = Crowding::default();
            let mut after = |step| {
                let is_crowded = crowding.on_launched(STEP * step, 1_000_000, estimate, shown);
                (is_crowded, crowding.lasts(STEP * step))
            };
            let mut states = Vec::from_iter((1..=60).map(&mut after));
            states.dedup();
            let all = [(false, false), (true, false), (true, true)];
            assert_eq!(states, all[..if is_tight { 3 } else { 1 }]);
            assert!(!crowding.lasts(STEP * 60 + MEMORY));
        }
    }
}
