//! Which lanes a leader proposes before their certificates exist (rule V5).
//!
//! Voters vouch for a batch by their own chunks, which reach them about when the leader's does. So
//! a leader need not wait the round trip that the certificate takes. But a batch whose chunks come
//! late holds up the whole cut, and one whose chunks never come costs a view. So a lane must have
//! been prompt with its last certificates.
//!
//! Slow votes alone count against nobody. Once the certificates are there the leader can show them,
//! and has lost nothing by proposing early. A *hold-up* is the time for which a proposal is late and
//! some of its certificates are missing too. The lanes that lack them sit out for many times as long.
//! Liars could take turns at that, so early tips pause for all lanes when the hold-ups of all
//! together exceed the same share of the time.

use std::time::Duration;

use tidelog_core::{BatchId, BlockNumber, Tip, ValidatorSet};

use super::parameters::ordering::views::{EARLY_PAUSE, HOLD_UPS, PROMPT, WITHDRAWAL};
use crate::env::Env;

pub(super) struct EarlyTips {
    lanes: Vec<Lane>,
    paused_until: Duration,
    /// When the hold-ups so far will have been made up for, and up to when they have been counted.
    repaid_at: Duration,
    counted_until: Duration,
    /// The instance of the last withdrawal that was counted.
    withdrawn: Option<BlockNumber>,
}

#[derive(Clone, Default)]
struct Lane {
    /// The lowest batch that has this validator's vote and no certificate, and since when.
    uncertified: Option<(BatchId, Duration)>,
    /// How long such batches have lately stayed so. A slow one is forgotten a quarter at a time.
    took: Option<Duration>,
    sits_out_until: Duration,
}

/// What to do about an own proposal with early tips whose lock votes are late.
pub(crate) enum Remedy {
    /// Show the certificates, which have all come.
    Certify,
    Withdraw,
}

/// The timeout grows when the network is in trouble, which is no time for early tips.
fn prompt(timeout: Duration) -> Duration {
    (timeout / 3).min(PROMPT)
}

impl EarlyTips {
    pub fn new(env: &Env) -> Self {
        let lanes = vec![Lane::default(); env.thresholds.n];
        let (paused_until, repaid_at, counted_until, withdrawn) = Default::default();
        Self { lanes, paused_until, repaid_at, counted_until, withdrawn }
    }

    /// A leader has failed, for whatever reason.
    pub fn pause(&mut self, env: &Env) {
        self.paused_until = env.now + EARLY_PAUSE;
    }

    /// Takes since when a proposal has lacked lock votes, and its lanes that lack certificates. It is
    /// withdrawn once it has waited about as long as a view change would take.
    pub fn remedy(
        &mut self,
        env: &Env,
        wait: Option<(Duration, ValidatorSet)>,
        timeout: Duration,
    ) -> Option<Remedy> {
        let (since, culprits) = wait?;
        let late_since = since + prompt(timeout);
        env.reached(late_since).then_some(())?;
        if culprits.is_empty() {
            return Some(Remedy::Certify);
        }
        let uncounted_since = std::mem::replace(&mut self.counted_until, env.now).max(late_since);
        self.count(env, env.now - uncounted_since);
        let withdraws = env.reached(since + timeout * 2 / 3);
        let hold_up = env.now - late_since + if withdraws { WITHDRAWAL } else { Duration::ZERO };
        // Many late lanes are more likely the network's fault, or this validator's own.
        let each = hold_up * HOLD_UPS.0 / culprits.len() as u32;
        for id in culprits.iter() {
            let until = &mut self.lanes[id.index()].sits_out_until;
            *until = (env.now + each).max(*until);
        }
        withdraws.then_some(Remedy::Withdraw)
    }

    /// Some leader has withdrawn. An owner that can cause this can do it to the next leader too.
    /// One withdrawal ends the first views of up to W instances, and is seen for as long as they last.
    pub fn on_withdrawn(&mut self, env: &Env, instance: BlockNumber) {
        if self.withdrawn.is_none_or(|last| last.plus(env.window()) <= instance) {
            self.withdrawn = Some(instance);
            self.count(env, WITHDRAWAL);
        }
    }

    /// The debt has a limit, or a leader that withdraws for no reason could make a pause endless.
    fn count(&mut self, env: &Env, hold_up: Duration) {
        let limit = env.now + (HOLD_UPS.1 + PROMPT + WITHDRAWAL) * HOLD_UPS.0;
        self.repaid_at = (self.repaid_at.max(env.now) + hold_up * HOLD_UPS.0).min(limit);
    }

    fn is_overdrawn(&self, env: &Env) -> bool {
        self.repaid_at > env.now + HOLD_UPS.1 * HOLD_UPS.0
    }

    /// Takes the `uncertified` batch of each lane that has one, by rising lane. Returns those of
    /// their lanes whose certificates are prompt.
    pub fn lanes(&mut self, env: &Env, uncertified: &[Tip], timeout: Duration) -> ValidatorSet {
        let (mut tips, mut early) = (uncertified.iter().peekable(), ValidatorSet::default());
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let batch = tips.next_if(|tip| tip.lane == id).map(Tip::id);
            if let Some((_, since)) = lane.uncertified.take_if(|it| Some(it.0) != batch) {
                let took = (env.now - since).min(4 * PROMPT);
                lane.took = Some(took.max(lane.took.unwrap_or_default() * 3 / 4));
            }
            lane.uncertified = lane.uncertified.or(batch.map(|batch| (batch, env.now)));
            let times = lane.took.zip(lane.uncertified.map(|(_, since)| env.now - since));
            if times.is_some_and(|(last, this)| last.max(this) < prompt(timeout))
                && env.now >= lane.sits_out_until
            {
                early.insert(id);
            }
        }
        let are_paused = env.now < self.paused_until || self.is_overdrawn(env);
        if are_paused { ValidatorSet::default() } else { early }
    }
}
