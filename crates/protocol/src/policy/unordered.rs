//! How long certificates have waited for a block, which is all that leaders are judged by (rule V3).
//!
//! A liar may show its certificate to everybody but the leader. So one late certificate is only
//! forwarded, and the leader gets as long again. If f + 1 lanes are late, one of them has an honest
//! owner, which has sent its certificate to the leader itself.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BatchId, FullBlock, Tip, ValidatorSet};

use crate::env::Env;

pub(super) struct Unordered {
    lanes: Vec<Lane>,
}

#[derive(Clone, Default)]
struct Lane {
    /// Since when each batch has had its certificate, oldest first. The lane's quota bounds them.
    since: VecDeque<(BatchId, Duration)>,
    forwarded_at: Duration,
}

impl Unordered {
    pub fn new(env: &Env) -> Self {
        Self { lanes: vec![Lane::default(); env.thresholds.n] }
    }

    /// Takes the tips of all lanes with unordered certificates, by rising lane.
    pub fn on_certified(&mut self, env: &Env, certified: &[Tip]) {
        let mut certified = certified.iter().peekable();
        for (id, Lane { since, .. }) in env.thresholds.validators().zip(&mut self.lanes) {
            let end = certified.next_if(|tip| tip.lane == id).map(Tip::id);
            // A certificate may have proved false, or a fence may have spoilt it.
            while since.pop_back_if(|last| Some(last.0) > end).is_some() {}
            let is_new = |end: &BatchId| since.back().is_none_or(|last| last.0 < *end);
            let has_room = since.len() < env.rules.quota(id).unordered_batches();
            if let Some(end) = end.filter(is_new).filter(|_| has_room) {
                since.push_back((end, env.now));
            }
        }
    }

    pub fn on_block(&mut self, block: &FullBlock) {
        for (lane, tip) in self.lanes.iter_mut().zip(&block.tips) {
            lane.since.retain(|(id, _)| *id > tip.id());
        }
    }

    /// When f + 1 lanes will have waited for `timeout`, and when the first will have.
    fn deadlines(&self, env: &Env, timeout: Duration) -> [Option<Duration>; 2] {
        let oldest = self.lanes.iter().filter_map(|lane| lane.since.front());
        let (mut due, f): (Vec<_>, _) =
            (oldest.map(|it| it.1 + timeout).collect(), env.thresholds.f);
        [(due.len() > f).then(|| *due.select_nth_unstable(f).1), due.into_iter().min()]
    }

    /// By when an honest leader on a working network would have ordered more.
    pub fn due(&self, env: &Env, timeout: Duration) -> Option<Duration> {
        let [many, one] = self.deadlines(env, timeout);
        many.into_iter().chain(one.map(|one| one + timeout)).min()
    }

    /// The lanes whose certificates to forward to the leaders now. In a stall all lanes are late
    /// everywhere, and forwarding them would only add to the leaders' load.
    pub fn lanes_to_forward(&mut self, env: &mut Env, timeout: Duration) -> ValidatorSet {
        let mut due = ValidatorSet::default();
        if self.deadlines(env, timeout)[0].is_some_and(|many| env.now >= many) {
            return due;
        }
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let Some((_, since)) = lane.since.front() else { continue };
            if env.reached((*since + timeout).max(lane.forwarded_at + timeout)) {
                lane.forwarded_at = env.now;
                due.insert(id);
            }
        }
        due
    }
}
