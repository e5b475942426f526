//! What a lane that carries nothing may promise of its link (rule X6).
//!
//! The mesh's estimate grows while nothing tests it (rule B3), so an idle validator on 10 Mbps soon takes its
//! link for a fast one. A gateway that believed that would lose seconds in coming and leaving again.

use std::time::Duration;

use super::parameters::ordering::batch_limit::IDLE_LINK_GROWTH;
use super::parameters::ordering::link_test::LEAST_RATE;

/// The slower direction of the link at its worst since it was last tested, in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct IdleLink {
    pub rate: f64,
    at: Duration,
}

impl Default for IdleLink {
    fn default() -> Self {
        Self { rate: f64::INFINITY, at: Duration::ZERO }
    }
}

impl IdleLink {
    pub fn on_estimate(&mut self, now: Duration, estimate: f64) {
        let growth = (IDLE_LINK_GROWTH * (now - self.at).as_secs_f64()).exp();
        *self = Self { rate: estimate.min(self.rate * growth), at: now };
    }

    /// A [test](super::link_test) has `shown` this rate.
    pub fn on_test(&mut self, shown: f64) {
        self.rate = shown.max(self.rate.min(LEAST_RATE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_was_thin_is_trusted_again_only_after_minutes() {
        let mut link = IdleLink::default();
        let mut after = |seconds, estimate| {
            link.on_estimate(Duration::from_secs(seconds), estimate);
            link.rate
        };
        assert_eq!([after(1, 25e6), after(2, 1e6)], [25e6, 1e6]);
        assert!(after(42, 25e6) < 4e6);
        assert_eq!(after(122, 25e6), 25e6);
    }
}
