//! How large a batch may be (rule D4), and how much may wait for one (rule D5).
//!
//! A batch must not take the own uplink too long. Its chunks must also suit the downlinks of a quorum,
//! which every busy lane sends to at once. Both rates are the mesh's estimates, so a stall or a cold
//! connection, which only makes votes late, does not lower the limit.
//!
//! Nor may a batch take long to pay for out of the lane's quota. The queue and the clients' windows
//! follow from the same limit, so a lane at its quota makes clients wait, and itself keeps moving.

use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, Header};

use super::parameters::ordering::batch_limit::*;
use crate::env::Env;
use crate::rate_limiter::{RateLimiter, batches_per_s};

pub(super) struct BatchLimit {
    /// The bytes whose chunks a quorum's downlinks take in time.
    voters_take: usize,
    /// The bytes and the transactions that were submitted of late. Each batch halves both.
    submitted: (f64, f64),
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self { voters_take: LARGEST_BATCH_BYTES, submitted: (0.0, 0.0) }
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

    /// For how many small batches the lane would have had time in place of this one, by whichever of
    /// its link and its rates the batch uses most.
    pub fn turns(&self, env: &Env, uplink: &RateLimiter, header: &Header) -> f64 {
        let (bytes, count) = self.advised(env, uplink);
        let share =
            (f64::from(header.length) / bytes as f64).max(f64::from(header.count) / count as f64);
        share * quota_seconds(env) * batches_per_s(env.own_quota(), env.thresholds) as f64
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

    /// Takes each seat's word on its downlink. The q-th best is no worse than some honest one's.
    pub fn on_downlinks(&mut self, env: &Env, downlinks: &[Option<f64>]) {
        let mut rates = Vec::from_iter(downlinks.iter().map(|it| it.unwrap_or(f64::INFINITY)));
        rates.sort_by(|a, b| b.total_cmp(a));
        let rate = rates.get(env.thresholds.q - 1).copied().unwrap_or(f64::INFINITY);
        let chunk = (rate * CHUNK_TIME.as_secs_f64()).max(SMALL_CHUNK_BYTES as f64);
        self.voters_take = ((chunk * env.thresholds.k as f64) as usize).min(LARGEST_BATCH_BYTES);
    }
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
    use tidelog_core::{Rules, Thresholds, ValidatorId};

    use super::*;

    #[test]
    fn the_limit_follows_the_thinnest_downlink_that_a_quorum_needs_and_f_liars_cannot_lower_it() {
        let env =
            Env::new(ValidatorId(0), Thresholds::of(7), Rules::for_size(7), Duration::ZERO, 0);
        let mut limit = BatchLimit::default();
        let limits = [(2, 1.0), (3, 1.0), (3, 5e6), (0, 1.0)].map(|(thin, rate)| {
            let downlink = |seat| Some(if seat < thin { rate } else { 1e9 });
            limit.on_downlinks(&env, &Vec::from_iter((0..7).map(downlink)));
            limit.voters_take
        });
        assert_eq!(
            limits,
            [LARGEST_BATCH_BYTES, 3 * SMALL_CHUNK_BYTES, 600_000, LARGEST_BATCH_BYTES]
        );
    }
}
