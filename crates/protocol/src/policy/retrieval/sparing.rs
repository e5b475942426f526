//! Which validators a mirror spares, because their firms need their uplinks for payments (rule U4).
//!
//! A validator paces its uploads, so it answers a few requests promptly even when its link is thin or its lane
//! nearly fills it. Neither shows in its delays until the harm is done. So it counts as further away than it is.

use std::time::Duration;

use tidelog_core::{Header, Thresholds, ValidatorId};

use crate::policy::parameters::retrieval::sparing::*;

#[derive(Clone, Default)]
struct Uplink {
    /// In bytes a second: what it says that its link carries, and what its lane has lately sent.
    rate: Option<f64>,
    lane: f64,
    /// Until when its link counts as far thinner than most.
    thin_until: Duration,
}

pub(super) struct Sparing {
    thresholds: Thresholds,
    uplinks: Vec<Uplink>,
    last_block: Duration,
}

impl Sparing {
    pub fn new(thresholds: Thresholds) -> Self {
        Self {
            thresholds,
            uplinks: vec![Uplink::default(); thresholds.n],
            last_block: Duration::ZERO,
        }
    }

    pub fn handle_links(&mut self, now: Duration, rates: &[Option<f64>]) {
        let mut known = Vec::from_iter(rates.iter().flatten().copied());
        known.sort_unstable_by(f64::total_cmp);
        let Some(median) = known.get(known.len() / 2) else { return };
        for (uplink, rate) in self.uplinks.iter_mut().zip(rates) {
            uplink.rate = *rate;
            if rate.is_some_and(|it| it < THIN_SHARE * median) {
                uplink.thin_until = now + THIN_MEMORY;
            }
        }
    }

    pub fn handle_block(&mut self, now: Duration, headers: &[Header]) {
        let passed = now - std::mem::replace(&mut self.last_block, now);
        let kept = (-passed.div_duration_f64(LANE_MEMORY)).exp();
        self.uplinks.iter_mut().for_each(|it| it.lane *= kept);
        let coding = self.thresholds.n as f64 / self.thresholds.k as f64;
        for header in headers {
            if let Some(uplink) = self.uplinks.get_mut(header.lane.index()) {
                uplink.lane += coding * f64::from(header.length) / LANE_MEMORY.as_secs_f64();
            }
        }
    }

    /// How much later than `seat` another source may answer, and still be asked first.
    pub fn handicap(&self, now: Duration, seat: ValidatorId) -> Duration {
        let Uplink { rate, lane, thin_until } = self.uplinks[seat.index()];
        let used = rate.map_or(0.0, |rate| (lane / rate.max(1.0)).min(1.0));
        if now < thin_until { HANDICAP } else { HANDICAP.mul_f64(used) }
    }
}
