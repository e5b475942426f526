//! What every part of the orderer may know. Nothing here can sign, write or send, so this is all
//! that the policy is given.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, Quota, Rules, Thresholds, ValidatorId, ValidatorSet};

use crate::laggards::Laggards;
use crate::spare_batches::Loads;

/// How long a peer is ignored after it sent something that no honest validator sends. This bounds
/// the processor time that false signatures can cost. It ends, because the fault may be repaired.
pub(crate) const IGNORE_FOR: Duration = Duration::from_secs(20);

pub(crate) struct Env {
    pub me: ValidatorId,
    pub thresholds: Thresholds,
    pub rules: Rules,
    /// The epoch's first block, and the leader that this block counts as naming (rules H6 and V1).
    pub first_block: BlockNumber,
    pub first_leader: ValidatorId,
    pub loads: Loads,
    pub laggards: Laggards,
    pub overloaded_until: Duration,
    pub now: Duration,
    /// When the orderer must be polled next.
    pub deadline: Duration,
    pub rng: ChaCha8Rng,
    ignored_until: Vec<Duration>,
}

impl Env {
    pub fn new(
        me: ValidatorId,
        thresholds: Thresholds,
        rules: Rules,
        now: Duration,
        seed: u64,
    ) -> Self {
        let (rng, ignored_until) =
            (ChaCha8Rng::seed_from_u64(seed), vec![Duration::ZERO; thresholds.n]);
        let (first_block, first_leader) = Default::default();
        Self {
            me,
            thresholds,
            rules,
            first_block,
            first_leader,
            loads: Loads::new(thresholds),
            laggards: Laggards::default(),
            overloaded_until: Duration::ZERO,
            now,
            deadline: now,
            rng,
            ignored_until,
        }
    }

    /// Takes up another number of seats.
    pub fn resize(&mut self, thresholds: Thresholds) {
        (self.thresholds, self.loads) = (thresholds, Loads::new(thresholds));
        self.laggards = Laggards::default();
        self.ignored_until.resize(thresholds.n, Duration::ZERO);
    }

    /// W, the number of agreement instances that may be open.
    pub fn window(&self) -> u64 {
        self.rules.window.into()
    }

    pub fn own_quota(&self) -> Quota {
        self.rules.quota(self.me)
    }

    /// The batches a second that `lane` may have now (rule L7).
    pub fn batches_per_s(&self, lane: ValidatorId) -> f64 {
        self.loads.batches_per_s(lane, self.rules.quota(lane), self.thresholds)
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.deadline = self.deadline.min(time);
    }

    /// Whether `time` has come. If not, there will be a poll when it does.
    pub fn reached(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.wake_at(time);
        }
        self.now >= time
    }

    /// Drops the messages of `peer` for a while, since it `sent` what no honest validator sends.
    pub fn ignore(&mut self, peer: ValidatorId, sent: &'static str) {
        if peer != self.me && self.listens_to(peer) {
            tracing::warn!(%peer, "ignoring a validator for a while: it sent {sent}");
            self.ignored_until[peer.index()] = self.now + IGNORE_FOR;
        }
    }

    /// The seat of `peer` has a new key, which has done no wrong.
    pub fn pardon(&mut self, peer: ValidatorId) {
        if let Some(until) = self.ignored_until.get_mut(peer.index()) {
            *until = Duration::ZERO;
        }
    }

    pub fn listens_to(&self, peer: ValidatorId) -> bool {
        self.ignored_until.get(peer.index()).is_some_and(|until| self.now >= *until)
    }

    pub fn everyone(&self) -> ValidatorSet {
        self.thresholds.validators().collect()
    }

    /// Whether processor time is so short, here or in every quorum, that only what cannot wait
    /// should be done (rule V8).
    pub fn is_overloaded(&self) -> bool {
        self.now < self.overloaded_until
    }

    /// Whom a timer may send something again now. An overload is reason enough for a missing answer.
    pub fn repeat_to(&mut self) -> ValidatorSet {
        let is_skipped = |id: &ValidatorId| {
            *id != self.me && (self.is_overloaded() || self.laggards.is_behind(*id, self.now))
        };
        let (skipped, to): (Vec<_>, Vec<_>) = self.thresholds.validators().partition(is_skipped);
        self.laggards.skipped.extend(skipped);
        to.into_iter().collect()
    }
}
