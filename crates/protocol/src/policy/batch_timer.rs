//! When to seal the next batch (rule D4).
//!
//! However small a batch is, it costs every validator a signature, a sync and three packets. So the
//! busy lanes share a budget of batches a second, and a lane that is alone may go as fast as its
//! quota. For a given budget, the mean wait is least if each lane's share goes by the square root of
//! its load. A heavy or full batch goes sooner, since there the bytes outweigh the fixed cost. When
//! the order falls behind, all lanes slow down, since more batches would only
//! add to the work that is late.
//!
//! A signed batch has waited at its gateway already, by the interval that it was advised. So it is
//! sealed as soon as the lane's quota allows (rule X6).

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_core::{BatchId, FullBlock, Header, Height};

use super::links::Links;
use super::parameters::ordering::batch_limit::OFFER_FRAME_BYTES;
use super::parameters::ordering::batch_timer::*;
use super::parameters::ordering::uplink::FIRST_RATE;
use super::tuning::{Tuning, duration};
use crate::env::Env;
use crate::rate_limiter::{QuotaLimiter, batches_per_s};

pub(super) struct BatchTimer {
    configured: Option<Duration>,
    /// The time from one batch of the cluster to the next.
    cluster_interval: Duration,
    busy_until: Vec<Duration>,
    /// This lane has one in so many of the cluster's batches.
    one_in: f64,
    /// In bytes a second.
    pub uplink: f64,
    /// When the validator last sealed a batch of its own.
    sealed_at: Option<Duration>,
    /// When each unordered batch was sealed. The lane's quota bounds them.
    unordered: VecDeque<(BatchId, Duration)>,
    quota: QuotaLimiter,
}

/// Whether `header` is a tick, or an opening, which a lane's first tick needs below it.
fn comes_from_idle_lanes_too(header: &Header) -> bool {
    header.beat().is_some() || header.height == Height(1)
}

impl BatchTimer {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        let per_s = tuning.cluster_batches_per_s.map_or(CLUSTER_BATCHES_PER_S, NonZeroU32::get);
        Self {
            configured: duration(tuning.batch_interval_ms),
            cluster_interval: Duration::from_secs(1) / per_s,
            // Until blocks show otherwise, everybody may be about to send.
            busy_until: vec![env.now + BUSY; env.thresholds.n],
            one_in: env.thresholds.n as f64,
            uplink: FIRST_RATE,
            sealed_at: None,
            unordered: VecDeque::new(),
            quota: QuotaLimiter::new(env.own_quota(), env.thresholds, QUOTA_SHARE, QUOTA_BURST),
        }
    }

    pub fn on_epoch(&mut self, env: &Env) {
        self.busy_until.resize(env.thresholds.n, env.now);
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock, has_only_ticks: bool) {
        self.unordered.retain(|(id, _)| *id > block.tip(env.me).id());
        // Idle lanes tick too, so ticks say nothing about who is busy, or about to be.
        if has_only_ticks {
            return;
        }
        for header in block.headers.iter().filter(|it| !comes_from_idle_lanes_too(it)) {
            self.busy_until[header.lane.index()] = env.now + BUSY;
        }
        let weight = |lane| env.loads.share(lane).sqrt().max(f64::EPSILON);
        let busy = env.thresholds.validators().filter(|it| self.busy_until[it.index()] > env.now);
        let by_load = busy.clone().map(weight).sum::<f64>() / weight(env.me);
        // It falls slowly, or one small block after a pause would make every lane speed up.
        self.one_in =
            by_load.min(busy.count() as f64 / LEAST_SHARE).max(self.one_in * 7.0 / 8.0).max(1.0);
        self.quota.set_batches_per_s(env.now, QUOTA_SHARE * env.batches_per_s(env.me));
    }

    pub fn on_sealed(&mut self, env: &Env, header: &Header) {
        self.unordered.push_back((header.id(), env.now));
        if header.payer().is_none() {
            self.sealed_at = Some(env.now);
        }
        self.quota.spend(env.now, header);
    }

    /// Whether to seal now, with `queued` bytes waiting of which a batch takes up to `full`.
    pub fn is_due(&self, env: &mut Env, links: &Links, queued: usize, full: usize) -> bool {
        // The uplink's rate spreads the full ones.
        let spread = if queued < full { spread(links) } else { Duration::ZERO };
        let interval = self.interval(env, queued, full).max(spread);
        let paced = self.sealed_at.map_or(Duration::ZERO, |last| last + interval);
        env.reached(paced.max(self.quota.ready_at()))
    }

    /// Whether to seal a signed batch now.
    pub fn may_carry(&self, env: &mut Env) -> bool {
        env.reached(self.quota.ready_at())
    }

    /// The time from one batch of a lane to the next, if its senders keep it busy.
    pub fn shared_interval(&self, env: &Env) -> Duration {
        let frames = env.thresholds.n as f64 * OFFER_FRAME_BYTES;
        // In a stall, spare batches would soon use up the allowance, and dispersal would stop too.
        let has_room = 3 * self.unordered.len() < 2 * env.own_quota().unordered_batches();
        let useful = if has_room { FRAMES_SHARE * self.uplink / frames } else { 0.0 };
        let per_s = env.batches_per_s(env.me).min(useful).max(own_batches_per_s(env));
        quota_interval(per_s)
    }

    /// The interval for a sender that has `one_in` so many of the lane's batches. One that is alone goes no faster
    /// than the validator would.
    pub fn advised(&self, env: &Env, links: &Links, one_in: u32) -> Duration {
        let alone = self.slowed(env, self.usual()).max(spread(links));
        alone.max(self.shared_interval(env).mul_f64(ADVICE_SLACK) * one_in)
    }

    /// How long a submission may wait before it is better off at another validator (rule D5).
    pub fn longest_wait(&self, env: &Env, queued: usize, full: usize) -> Duration {
        // A lane with one batch a second would otherwise refuse what came just after the last.
        LONGEST_WAIT.max(quota_interval(own_batches_per_s(env))) + self.interval(env, queued, full)
    }

    fn usual(&self) -> Duration {
        self.configured.unwrap_or(self.cluster_interval.mul_f64(self.one_in))
    }

    fn interval(&self, env: &Env, queued: usize, full: usize) -> Duration {
        let heavy = HEAVY_BATCH_BYTES.max(HEAVY_CHUNK_BYTES * env.thresholds.k).min(full);
        self.slowed(env, self.usual() / if queued >= heavy { 3 } else { 1 })
    }

    /// What becomes of `interval` when the order is late.
    fn slowed(&self, env: &Env, interval: Duration) -> Duration {
        let waited =
            self.unordered.front().map_or(Duration::ZERO, |(_, sealed_at)| env.now - *sealed_at);
        (interval + waited.saturating_sub(ORDERED_WITHIN)).min(LONGEST_INTERVAL.max(self.usual()))
    }
}

/// Batches in flight are spread over the round trip, or they would bunch and leave a gap.
fn spread(links: &Links) -> Duration {
    links.quorum_round_trip() * 2 / 5
}

/// The lane's rate without spare batches.
fn own_batches_per_s(env: &Env) -> f64 {
    batches_per_s(env.own_quota(), env.thresholds) as f64
}

/// The interval at which an owner keeps to its share of that rate.
fn quota_interval(batches_per_s: f64) -> Duration {
    Duration::from_secs_f64(1.0 / (QUOTA_SHARE * batches_per_s))
}
