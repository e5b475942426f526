//! When to seal the next batch (rule D4).
//!
//! However small a batch is, it costs every validator a signature, a sync and three packets. So the
//! busy [senders](super::senders) share a budget of batches a second, and a lane that is alone may go as
//! fast as its quota. A heavy or full batch goes sooner, since there the bytes outweigh the fixed cost. When
//! the order falls behind, all lanes slow down, since more batches would only
//! add to the work that is late.
//!
//! A signed batch has waited at its gateway already, by the interval that it was advised. So it is
//! sealed as soon as the lane's quota allows (rule X6).

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_core::{Account, BatchId, FullBlock, Header};

use super::links::Links;
use super::parameters::ordering::batch_timer::*;
use super::senders::{Sender, Senders};
use super::tuning::{Tuning, duration};
use crate::env::Env;
use crate::rate_limiter::{QuotaLimiter, batches_per_s};

pub(super) struct BatchTimer {
    configured: Option<Duration>,
    /// The time from one batch of the cluster to the next.
    cluster_interval: Duration,
    senders: Senders,
    /// The validator's own batches are one in so many of the cluster's.
    one_in: f64,
    /// When the validator last sealed a batch of its own.
    sealed_at: Option<Duration>,
    /// When each unordered batch was sealed. The lane's quota bounds them.
    unordered: VecDeque<(BatchId, Duration)>,
    quota: QuotaLimiter,
    /// How many times too much work the voters have. The lanes then have that many times fewer batches
    /// in flight. The intervals grow by its square, so that no queue is left standing in the lanes.
    pub strain: f64,
}

impl BatchTimer {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        let per_s = tuning.cluster_batches_per_s.map_or(CLUSTER_BATCHES_PER_S, NonZeroU32::get);
        Self {
            configured: duration(tuning.batch_interval_ms),
            cluster_interval: Duration::from_secs(1) / per_s,
            senders: Senders::new(env),
            one_in: env.thresholds.n as f64,
            sealed_at: None,
            strain: 1.0,
            unordered: VecDeque::new(),
            quota: QuotaLimiter::new(env.own_quota(), env.thresholds, QUOTA_SHARE, QUOTA_BURST),
        }
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock, has_only_ticks: bool) {
        self.unordered.retain(|(id, _)| *id > block.tip(env.me).id());
        // Idle lanes tick too, so ticks say nothing about who is busy, or about to be.
        if has_only_ticks {
            return;
        }
        self.senders.on_block(env.now, block);
        self.one_in = self.senders.one_in(Some(Sender::Lane(env.me)));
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

    /// The time between two batches of an `account`, over all the lanes that it uses.
    pub fn advised(&self, env: &Env, links: &Links, account: Option<Account>) -> Duration {
        let usual = self.usual(self.senders.one_in(account.map(Sender::Account)));
        let one_lane = shortest_interval(env).mul_f64(ADVICE_SLACK);
        self.slowed(env, usual).max(spread(links).max(one_lane).min(ACCOUNT_INTERVAL))
    }

    /// How long a submission may wait before it is better off at another validator (rule D5).
    pub fn longest_wait(&self, env: &Env, queued: usize, full: usize) -> Duration {
        // A lane with one batch a second would otherwise refuse what came just after the last.
        LONGEST_WAIT.max(shortest_interval(env)) + self.interval(env, queued, full)
    }

    fn usual(&self, one_in: f64) -> Duration {
        self.configured.unwrap_or(self.cluster_interval.mul_f64(one_in))
    }

    fn interval(&self, env: &Env, queued: usize, full: usize) -> Duration {
        let heavy = HEAVY_BATCH_BYTES.max(HEAVY_CHUNK_BYTES * env.thresholds.k).min(full);
        self.slowed(env, self.usual(self.one_in) / if queued >= heavy { 3 } else { 1 })
    }

    /// What becomes of `interval` when the order is late.
    fn slowed(&self, env: &Env, interval: Duration) -> Duration {
        let waited =
            self.unordered.front().map_or(Duration::ZERO, |(_, sealed_at)| env.now - *sealed_at);
        (interval.mul_f64(self.strain.powi(2)) + waited.saturating_sub(ORDERED_WITHIN))
            .min(LONGEST_INTERVAL.max(interval))
    }
}

/// Batches in flight are spread over the round trip, or they would bunch and leave a gap.
fn spread(links: &Links) -> Duration {
    links.quorum_round_trip() * 2 / 5
}

/// The interval at which an owner keeps to its share of the lane's rate, without spare batches.
pub(super) fn shortest_interval(env: &Env) -> Duration {
    let batches_per_s = batches_per_s(env.own_quota(), env.thresholds) as f64;
    Duration::from_secs_f64(1.0 / (QUOTA_SHARE * batches_per_s))
}
