//! How long certificates have waited for a block, which is all that leaders are judged by (rule V3).
//!
//! A leader has one timeout for each. But a liar may show its certificate to everybody but the leader.
//! So a late certificate is forwarded, and its timeout begins again. That is no excuse for f + 1 lanes,
//! since one of them has an honest owner, which has sent its certificate to the leader itself.
//!
//! In a stall all certificates are late everywhere, and forwarding them would bury a leader whose
//! link is in trouble. So a leader is sent only those that its proposal leaves out, and the oldest,
//! which gives it a reason to propose. A leader that is short of processor time leaves out many, and
//! every validator would verify and send the same ones. So each sends only a few, drawn at random,
//! and none of them to a leader that is behind (rule V8).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidelog_core::{BatchId, BlockNumber, FullBlock, Tip, ValidatorId, ValidatorSet};

use super::parameters::ordering::views::MOST_FORWARDED;
use crate::env::Env;

pub(super) struct Unordered {
    /// Each lane's batches with a certificate, oldest first. The lane's quota bounds them.
    lanes: Vec<VecDeque<Waiting>>,
    /// The leaders that have proposed since certificates were last forwarded.
    proposers: ValidatorSet,
    is_tight: bool,
}

#[derive(Clone, Default)]
struct Waiting {
    id: BatchId,
    since: Duration,
    /// The leaders that propose it, and in which instance. A proposal that has failed shows nothing, since it may
    /// have had an early tip of a lying owner's.
    proposed_by: BTreeMap<ValidatorId, BlockNumber>,
    forwarded_to: ValidatorSet,
}

impl Waiting {
    fn is_known_to(&self, leader: ValidatorId) -> bool {
        self.proposed_by.contains_key(&leader) || self.forwarded_to.contains(leader)
    }
}

impl Unordered {
    pub fn new(env: &Env, is_tight: bool) -> Self {
        let lanes = vec![VecDeque::new(); env.thresholds.n];
        Self { lanes, proposers: ValidatorSet::default(), is_tight }
    }

    /// Takes the tips of all lanes with unordered certificates, by rising lane.
    pub fn on_certified(&mut self, env: &Env, certified: &[Tip]) {
        let mut certified = certified.iter().peekable();
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let end = certified.next_if(|tip| tip.lane == id).map(Tip::id);
            // A certificate may have proved false, or a fence may have spoilt it.
            while lane.pop_back_if(|last| Some(last.id) > end).is_some() {}
            let is_new = |end: &BatchId| lane.back().is_none_or(|last| last.id < *end);
            let has_room = lane.len() < env.rules.quota(id).unordered_batches();
            if let Some(id) = end.filter(is_new).filter(|_| has_room) {
                lane.push_back(Waiting { id, since: env.now, ..Default::default() });
            }
        }
    }

    pub fn on_proposal(
        &mut self,
        leader: ValidatorId,
        instance: BlockNumber,
        tips: &[(ValidatorId, BatchId)],
    ) {
        self.proposers.insert(leader);
        for (lane, tip) in tips {
            let batches = self.lanes.get_mut(lane.index()).into_iter().flatten();
            batches
                .filter(|it| it.id <= *tip)
                .for_each(|it| _ = it.proposed_by.insert(leader, instance));
        }
    }

    pub fn on_block(&mut self, block: &FullBlock) {
        for (lane, tip) in self.lanes.iter_mut().zip(&block.tips) {
            lane.retain(|it| it.id > tip.id());
            lane.iter_mut().for_each(|it| it.proposed_by.retain(|_, at| *at > block.block.number));
        }
    }

    /// How long a certificate may wait before a leader that seems to lack it is sent it.
    fn late_after(&self, timeout: Duration) -> Duration {
        if self.is_tight { timeout / 3 } else { timeout }
    }

    /// Since when each lane that waits has done so.
    fn oldest(&self) -> impl Iterator<Item = Duration> {
        self.lanes.iter().filter_map(|lane| Some(lane.front()?.since))
    }

    /// Since when the oldest certificate has waited.
    pub fn waited_since(&self) -> Option<Duration> {
        self.oldest().min()
    }

    /// Has every certificate begin its wait anew.
    pub fn restart(&mut self, now: Duration) {
        self.lanes.iter_mut().flatten().for_each(|it| it.since = now);
    }

    /// By when an honest leader on a working network would have ordered more.
    pub fn due(&self, env: &Env, timeout: Duration) -> Option<Duration> {
        let (mut oldest, f) = (Vec::from_iter(self.oldest()), env.thresholds.f);
        let many = (oldest.len() > f).then(|| *oldest.select_nth_unstable(f).1);
        let start = |it: &Waiting| {
            it.since
                + self.late_after(timeout) * (!it.forwarded_to.is_empty() || !self.is_tight).into()
        };
        let one = self.lanes.iter().filter_map(VecDeque::front).map(start).min()?;
        Some(many.unwrap_or(one).min(one) + timeout)
    }

    /// The lanes whose certificates to forward to `leader` now.
    pub fn lanes_to_forward(
        &mut self,
        env: &mut Env,
        timeout: Duration,
        leader: ValidatorId,
    ) -> ValidatorSet {
        let (late_after, mut oldest) = (self.late_after(timeout), self.waited_since());
        let is_asking = self.proposers.contains(leader) && !env.laggards.is_behind(leader, env.now);
        self.proposers.remove(leader);
        let (mut due, mut left_out) = (ValidatorSet::default(), Vec::new());
        for (id, lane) in env.thresholds.validators().zip(&self.lanes) {
            let Some(it) = lane.iter().find(|it| !it.is_known_to(leader)) else { continue };
            let is_oldest = oldest.take_if(|since| *since == it.since).is_some();
            if is_oldest && env.reached(it.since + late_after) {
                due.insert(id);
            } else if is_asking && env.now >= it.since + late_after {
                left_out.push(id);
            }
        }
        if !left_out.is_empty() {
            due.extend(left_out.into_iter().sample(&mut env.rng, MOST_FORWARDED));
        }
        for id in due.iter() {
            self.lanes[id.index()].iter_mut().for_each(|it| _ = it.forwarded_to.insert(leader));
        }
        due
    }
}
