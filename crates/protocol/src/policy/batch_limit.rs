//! How large a batch may be (rule D4), and how much may wait for one (rule D5).
//!
//! A batch must not take the own uplink too long. It must also suit the voters' downlinks: a late
//! certificate lets more pile up for the next batch, whose larger chunks are later still. So the
//! limit falls when votes are late, and rises when they are not.
//!
//! Nor may a batch take long to pay for out of the lane's quota. The queue and the clients' windows
//! follow from the same limit, so a lane at its quota makes clients wait, and itself keeps moving.

use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, Thresholds};

use super::links::Links;
use super::parameters::ordering::batch_limit::*;
use super::parameters::ordering::batch_timer::QUOTA_SHARE;
use crate::env::Env;
use crate::rate_limiter::{RateLimiter, batches_per_s};

pub(super) struct BatchLimit {
    /// The bytes that the voters take in time.
    voters_take: usize,
    lowered_at: Duration,
    /// The bytes and the transactions that were submitted of late. Each batch halves both.
    submitted: (f64, f64),
}

/// How the dispersal of one batch went.
pub(super) struct Dispersed {
    pub bytes: usize,
    pub launched_at: Duration,
    /// When a quorum had been sent its offers.
    pub sent_at: Duration,
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self { voters_take: LARGEST_BATCH_BYTES, lowered_at: Duration::ZERO, submitted: (0.0, 0.0) }
    }
}

impl BatchLimit {
    pub fn batch_bytes(&self, env: &Env, uplink: &RateLimiter) -> usize {
        uplink_takes(env, uplink).min(self.quota_takes(env)).min(self.voters_take)
    }

    /// The same in bytes and in transactions, for a payer that makes the batch itself (rule X6).
    pub fn advised(&self, env: &Env, uplink: &RateLimiter) -> (usize, u64) {
        let quota = env.own_quota();
        let allowed = |per_s: u64| (per_s as f64 * quota_seconds(env)).ceil() as u64;
        let bytes = uplink_takes(env, uplink).min(self.voters_take).min(quota.largest_own_batch());
        (bytes.min(allowed(quota.bytes_per_s) as usize), allowed(quota.transactions_per_s))
    }

    /// How many submitted bytes may wait for a batch: about half a second's worth.
    pub fn queue_bytes(&self, env: &Env, uplink: &RateLimiter) -> usize {
        (2 * uplink_takes(env, uplink).min(self.quota_takes(env))).min(4 * self.voters_take)
    }

    pub fn on_submitted(&mut self, transactions: &[Bytes]) {
        let bytes: usize = transactions.iter().map(|it| Batch::LENGTH_BYTES + it.len()).sum();
        self.submitted.0 += bytes as f64;
        self.submitted.1 += transactions.len() as f64;
    }

    pub fn on_sealed(&mut self) {
        self.submitted = (self.submitted.0 / 2.0, self.submitted.1 / 2.0);
    }

    /// What the quota allows from one batch to the next, in transactions of the recent size.
    fn quota_takes(&self, env: &Env) -> usize {
        let (quota, (bytes, transactions)) = (env.own_quota(), self.submitted);
        let each = if transactions > 0.0 { bytes / transactions } else { f64::INFINITY };
        let rate = (each * quota.transactions_per_s as f64).min(quota.bytes_per_s as f64);
        (rate * quota_seconds(env)).ceil() as usize
    }

    /// Learns from a batch that has just been certified.
    pub fn learn(&mut self, env: &Env, links: &Links, batch: &Dispersed) {
        let (limit, a_little_more) = (self.voters_take, batch.bytes * 5 / 4);
        let least = SMALL_CHUNK_BYTES * env.thresholds.k;
        if env.now <= batch.sent_at + links.quorum_round_trip() + LATE {
            // It rises only a little beyond a size that has been seen to work.
            self.voters_take = limit.max(a_little_more.min(limit + limit / 12));
        } else if batch.launched_at >= self.lowered_at && batch.bytes > 0 {
            // An empty batch, such as a tick, cannot be late for its size. A small one may have met
            // a stall or a cold connection, so it takes several in a row to reach the floor.
            let too_much = if batch.bytes > least { limit.min(a_little_more) } else { limit };
            self.voters_take = too_much * 2 / 3;
            self.lowered_at = env.now;
        }
        self.voters_take = self.voters_take.max(least).min(LARGEST_BATCH_BYTES);
    }
}

/// The bytes a second that the quota and a `link` of that rate let the lane carry, with a batch in each `interval`.
pub(super) fn lane_rate(env: &Env, link: f64, interval: Duration) -> f64 {
    let Thresholds { k, q, .. } = env.thresholds;
    // Batches of a lane that is short of room are at least this far apart.
    let offers_per_s = q as f64 / interval.max(BATCH_TIME).as_secs_f64();
    let for_chunks = (link - offers_per_s * OFFER_FRAME_BYTES).max(LEAST_CHUNK_SHARE * link);
    (for_chunks * k as f64 / q as f64).min(QUOTA_SHARE * env.own_quota().bytes_per_s as f64)
}

/// For how long one batch may use up the lane's quota.
fn quota_seconds(env: &Env) -> f64 {
    let batches_per_s = batches_per_s(env.own_quota(), env.thresholds) as f64;
    batch_time(env).as_secs_f64().max(1.0 / batches_per_s)
}

/// The largest batch of which the uplink carries a quorum's chunks in time.
fn uplink_takes(env: &Env, uplink: &RateLimiter) -> usize {
    let bytes = uplink.amount_in(batch_time(env)) * env.thresholds.k / env.thresholds.q;
    bytes.clamp(SMALLEST_LIMIT_BYTES, LARGEST_BATCH_BYTES)
}

/// In a large committee, each batch has a fixed cost that a thin uplink cannot pay so often.
fn batch_time(env: &Env) -> Duration {
    BATCH_TIME.max(BATCH_TIME_EACH * env.thresholds.n as u32)
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, ValidatorId};

    use super::*;

    #[test]
    fn a_late_batch_lowers_the_limit_unless_it_is_empty() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let (links, start) = (Links::new(&env), env.now);
        env.now += Duration::from_secs(60);
        let is_lowered = [0, 100_000].map(|bytes| {
            let mut limit = BatchLimit::default();
            limit.learn(&env, &links, &Dispersed { bytes, launched_at: start, sent_at: start });
            limit.voters_take < BatchLimit::default().voters_take
        });
        assert_eq!(is_lowered, [false, true]);
    }

    #[test]
    fn small_batches_take_the_limit_to_its_floor_only_if_they_keep_being_late() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(32), Rules::for_size(32), Duration::ZERO, 0);
        let (links, mut limit) = (Links::new(&env), BatchLimit::default());
        let floor = SMALL_CHUNK_BYTES * env.thresholds.k;
        let limits = [(); 7].map(|()| {
            let start = env.now;
            env.now += Duration::from_secs(10);
            let batch = Dispersed { bytes: floor / 2, launched_at: start, sent_at: start };
            limit.learn(&env, &links, &batch);
            limit.voters_take
        });
        assert!(limits[0] > LARGEST_BATCH_BYTES / 2 && limits[6] == floor, "{limits:?}");
    }
}
