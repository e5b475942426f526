//! Which lanes a leader proposes before their certificates exist (rule V5).
//!
//! Voters vouch for a batch by their own chunks, which reach them about when the leader's does. So
//! a leader need not wait the round trip that the certificate takes. But a batch whose chunks come
//! late holds up the whole cut, and one whose chunks never come costs a view. So a lane must have
//! been prompt with its last certificates. An owner can seem so to the leader alone, and therefore
//! early tips are also given up for a while whenever the votes on a proposal are late.

use std::time::Duration;

use tidelog_core::{BatchId, Tip, ValidatorSet};

use super::ban::Ban;
use super::parameters::ordering::views::{EARLY_PAUSE, PROMPT};
use crate::env::Env;

pub(super) struct EarlyTips {
    lanes: Vec<Lane>,
    paused_until: Duration,
    ban: Ban,
}

#[derive(Clone, Default)]
struct Lane {
    /// The lowest batch that has this validator's vote and no certificate, and since when.
    uncertified: Option<(BatchId, Duration)>,
    /// How long such batches have lately stayed so. A slow one is forgotten a quarter at a time.
    took: Option<Duration>,
}

/// The timeout grows when the network is in trouble, which is no time for early tips.
fn prompt(timeout: Duration) -> Duration {
    (timeout / 3).min(PROMPT)
}

impl EarlyTips {
    pub fn new(env: &Env) -> Self {
        let lanes = vec![Lane::default(); env.thresholds.n];
        Self { lanes, paused_until: Duration::ZERO, ban: Ban::default() }
    }

    /// Votes are slow, for whatever reason.
    pub fn pause(&mut self, env: &Env) {
        self.paused_until = env.now + EARLY_PAUSE;
    }

    /// Whether a proposal that has waited `since` then has lost all that early tips could gain it.
    pub fn are_late(&mut self, env: &mut Env, since: Duration, timeout: Duration) -> bool {
        env.reached(since + prompt(timeout)).then(|| self.pause(env)).is_some()
    }

    /// An owner that can make a leader withdraw can do it again, and so can each of f others.
    pub fn withdraws(&mut self, env: &mut Env, since: Duration, timeout: Duration) -> bool {
        env.reached(since + timeout / 2).then(|| self.ban.impose(env)).is_some()
    }

    /// Takes the `uncertified` batch of each lane that has one, by rising lane. Returns those of
    /// their lanes whose certificates are prompt.
    pub fn lanes(&mut self, env: &Env, uncertified: &[Tip], timeout: Duration) -> ValidatorSet {
        let is_allowed = env.now >= self.paused_until && !self.ban.holds(env);
        let (mut tips, mut early) = (uncertified.iter().peekable(), ValidatorSet::default());
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let batch = tips.next_if(|tip| tip.lane == id).map(Tip::id);
            if let Some((_, since)) = lane.uncertified.take_if(|it| Some(it.0) != batch) {
                lane.took = Some((env.now - since).max(lane.took.unwrap_or_default() * 3 / 4));
            }
            lane.uncertified = lane.uncertified.or(batch.map(|batch| (batch, env.now)));
            let times = lane.took.zip(lane.uncertified.map(|(_, since)| env.now - since));
            if is_allowed && times.is_some_and(|(last, this)| last.max(this) < prompt(timeout)) {
                early.insert(id);
            }
        }
        early
    }
}
