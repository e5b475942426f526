//! When to seal the next batch, how large it may be, and how much may wait for it (rules D4 and D5).
//!
//! However small a batch is, it costs every validator a signature, a sync and three packets. Waiting
//! costs the clients, in proportion to the bytes that wait. A batch is sealed when the two balance,
//! so a lane with four times the load seals twice as often. That gives the shortest mean wait for a
//! given number of batches.
//!
//! A batch must not take long to send, or to pay for out of the lane's quota. The pending queue and
//! the clients' windows follow from the same limit, so a full lane makes its clients wait.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{Batch, BatchId, FullBlock, Header};

use super::links::Links;
use super::parameters::ordering::batching::*;
use super::parameters::ordering::offers::{FIRST_RATE, MOST_IN_FLIGHT};
use crate::env::Env;
use crate::rate_limiter::QuotaLimiter;

pub(super) struct Batching {
    configured: Option<Duration>,
    /// In bytes a second.
    pub uplink: f64,
    /// Until when each lane counts as busy, and how many do.
    busy_until: Vec<Duration>,
    busy_lanes: u32,
    sealed_at: Option<Duration>,
    /// When each unordered batch was sealed. The lane's quota bounds them.
    unordered: VecDeque<(BatchId, Duration)>,
    quota: QuotaLimiter,
    /// The bytes and the transactions that were submitted of late. Each batch halves both.
    submitted: (f64, f64),
}

/// What the pending queue may hold.
pub(crate) struct QueueLimits {
    pub bytes: usize,
    /// A submission that has waited longer is better off at another validator.
    pub wait: Duration,
}

impl Batching {
    pub fn new(env: &Env, configured: Option<Duration>) -> Self {
        Self {
            configured,
            uplink: FIRST_RATE,
            // Until blocks show otherwise, everybody may be about to send.
            busy_until: vec![env.now + BUSY; env.thresholds.n],
            busy_lanes: env.thresholds.n as u32,
            sealed_at: None,
            unordered: VecDeque::new(),
            quota: QuotaLimiter::new(env.own_quota(), env.thresholds, QUOTA_SHARE, QUOTA_BURST),
            submitted: (0.0, 0.0),
        }
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        self.unordered.retain(|(id, _)| *id > block.tips[env.me.index()].id());
        for header in &block.headers {
            self.busy_until[header.lane.index()] = env.now + BUSY;
        }
        // The count falls slowly, or one small block after a pause would make every lane speed up.
        let busy = self.busy_until.iter().filter(|until| **until > env.now).count() as u32;
        self.busy_lanes = busy.max(self.busy_lanes * 7 / 8);
    }

    pub fn on_submitted(&mut self, transactions: &[Bytes]) {
        let bytes: usize = transactions.iter().map(|it| Batch::LENGTH_BYTES + it.len()).sum();
        self.submitted.0 += bytes as f64;
        self.submitted.1 += transactions.len() as f64;
    }

    pub fn on_sealed(&mut self, env: &Env, header: &Header) {
        self.unordered.push_back((header.id(), env.now));
        self.sealed_at = Some(env.now);
        self.quota.spend(env.now, header);
        self.submitted = (self.submitted.0 / 2.0, self.submitted.1 / 2.0);
    }

    /// How many of the `queued` bytes a batch may take, if one should be sealed now.
    pub fn batch_to_seal(&self, env: &Env, links: &Links, queued: usize) -> Option<usize> {
        let full = self.batch_bytes(env);
        let interval = match self.configured {
            Some(interval) if queued >= full => interval / 3,
            Some(interval) => interval,
            None if queued >= full => Duration::ZERO,
            None => self.interval(env, links, queued),
        };
        let due = self.sealed_at.map_or(Duration::ZERO, |at| at + interval);
        // The back-off grows as fast as time passes, so a batch that it has reached waits for all of it.
        let is_late = self.unordered.front().is_some_and(|(_, at)| due > *at + ORDERED_WITHIN);
        let due = if is_late { due + ORDERED_WITHIN } else { due };
        env.reached(due.max(self.quota.ready_at())).then_some(full)
    }

    pub fn queue_limits(&self, env: &Env) -> QueueLimits {
        let wait = self.longest() + self.back_off(env) + LONGEST_WAIT;
        QueueLimits { bytes: 2 * self.batch_bytes(env), wait }
    }

    fn interval(&self, env: &Env, links: &Links, queued: usize) -> Duration {
        let n = env.thresholds.n as f64;
        let balanced = BATCH_COST * n / queued.max(1) as f64;
        let affordable = FIXED_BYTES * n / (FIXED_SHARE * self.uplink);
        // The batches in flight are spread over the round trip, or they would leave a gap.
        let spread = links.quorum_round_trip() * 3 / 2 / MOST_IN_FLIGHT as u32;
        Duration::from_secs_f64(balanced.max(affordable)).min(self.longest()).max(spread)
    }

    /// The interval of a lane with hardly any load. One that is alone need not wait at all.
    fn longest(&self) -> Duration {
        self.configured.unwrap_or(EACH_LANE * self.busy_lanes)
    }

    /// While the order is late, more batches would only add to the work that is late.
    fn back_off(&self, env: &Env) -> Duration {
        let waited = self.unordered.front().map_or(Duration::ZERO, |(_, at)| env.now - *at);
        waited.saturating_sub(ORDERED_WITHIN).min(ORDERED_WITHIN)
    }

    /// The largest batch: what the uplink carries to a quorum, and the quota allows, in its time.
    fn batch_bytes(&self, env: &Env) -> usize {
        let (quota, thresholds) = (env.own_quota(), env.thresholds);
        // In a large committee, each batch has a fixed cost that a thin uplink cannot pay so often.
        let seconds = BATCH_TIME.max(EACH_LANE * thresholds.n as u32).as_secs_f64();
        let carried = self.uplink * seconds * thresholds.k as f64 / thresholds.q as f64;

        let (bytes, transactions) = self.submitted;
        let each = if transactions > 0.0 { bytes / transactions } else { f64::INFINITY };
        let rate = (each * quota.transactions_per_s as f64).min(quota.bytes_per_s as f64);
        let allowed = rate * seconds.max(1.0 / f64::from(quota.batches_per_s));
        (carried as usize).clamp(BATCH_BYTES.0, BATCH_BYTES.1).min(allowed.ceil() as usize)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_core::{Generation, Rules, Thresholds, ValidatorId};

    use super::*;

    #[test]
    fn a_batch_that_is_due_just_as_the_order_gets_late_is_waited_for_without_spinning() {
        let me = ValidatorId(0);
        let mut env = Env::new(me, Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let links = Links::new(&env, SeedableRng::seed_from_u64(0));
        let interval = ORDERED_WITHIN + Duration::from_nanos(1);
        let mut batching = Batching::new(&env, Some(interval));
        batching.on_sealed(&env, &Header::opening(me, Generation(1)));
        let is_sealed = (0..3).any(|_| {
            env.sleep_until(Duration::MAX);
            let is_due = batching.batch_to_seal(&env, &links, 1).is_some();
            env.now = if is_due { env.now } else { env.deadline() };
            is_due
        });
        assert_eq!((is_sealed, env.now), (true, interval + ORDERED_WITHIN));
    }
}
