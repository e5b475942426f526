//! For how long entries wait while the log's time is behind this validator's clock (rule X16).
//!
//! The wait must end, since this clock may be the wrong one, and liars can vote and never tick. So the validator asks
//! its peers again and again whether their clocks have reached the minute that it waits for. It stops waiting if so many
//! deny it that no majority is left, or if a quorum has been answering for long enough. A stall uses up no patience.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Minute, ValidatorId, ValidatorSet};

use super::parameters::ordering::ticker::{ASK_EVERY, LONGEST_ROUND, PATIENCE, STALL};
use crate::env::Env;
use crate::wire::ClockClaim;

/// One stretch for which the log lacks the minute `needed`, or an earlier one.
pub(super) struct TimeLag {
    pub needed: Minute,
    /// The newest of each peer.
    answers: BTreeMap<ValidatorId, ClockClaim>,
    /// Who has answered in this round, which lasts until a quorum has.
    answered: ValidatorSet,
    round_began: Duration,
    /// How long the rounds have lasted in all.
    waited: Duration,
    /// The same when the ticks for the needed minute had come.
    ticks_took: Option<Duration>,
    ask_at: Duration,
    pub has_given_up: bool,
}

impl TimeLag {
    pub fn new(env: &Env, needed: Minute, has_given_up: bool) -> Self {
        let (answers, answered, waited, ticks_took, ask_at) = Default::default();
        let round_began = env.now;
        Self { needed, answers, answered, round_began, waited, ticks_took, ask_at, has_given_up }
    }

    /// The peers' ticks may `take` so long. No patience runs out while it `doubts` its own clock.
    pub fn update(&mut self, env: &Env, needed: Minute, take: Duration, doubts: bool) {
        if std::mem::replace(&mut self.needed, needed) != needed {
            self.ticks_took = None;
            // A peer that has fallen silent supports no minute for long, and is no likelier to tick than before.
            let is_recent =
                |it: &ClockClaim| it.minute().start() + Minute::LENGTH >= needed.start();
            self.answers.retain(|peer, it| {
                env.thresholds.contains(*peer) && (is_denial(it) || is_recent(it))
            });
        }
        // Those who end a stall may have other clocks.
        if self.has_given_up && env.now >= self.round_began + STALL {
            *self = Self::new(env, needed, false);
        }
        let take = self.ticks_took.map_or(take, |it| it.min(take));
        if doubts {
            (self.has_given_up, self.waited) = (false, self.waited.min(take));
        }
        if self.waited > take + PATIENCE && !std::mem::replace(&mut self.has_given_up, true) {
            tracing::warn!(
                "the log's time stays behind this clock, and entries go on with that time: \
                 check the clocks of all validators"
            );
        }
    }

    pub fn on_ticks(&mut self) {
        self.ticks_took.get_or_insert(self.waited);
    }

    /// What to ask all peers now, if anything.
    pub fn question(&mut self, env: &mut Env) -> Option<ClockClaim> {
        env.reached(self.ask_at).then(|| {
            self.ask_at = env.now + ASK_EVERY;
            env.wake_at(self.ask_at);
            ClockClaim::Reached(self.needed)
        })
    }

    pub fn on_answer(&mut self, env: &Env, peer: ValidatorId, answer: ClockClaim) {
        self.answers.insert(peer, answer);
        self.answered.insert(peer);
        if self.answered.len() + 1 >= env.thresholds.q {
            self.waited += env.now.saturating_sub(self.round_began).min(LONGEST_ROUND);
            (self.answered, self.round_began) = (ValidatorSet::default(), env.now);
        }
    }

    /// The latest minute, up to the needed one, that more than half of the clocks have reached.
    pub fn supported(&self, env: &Env) -> Option<Minute> {
        let mut minutes = Vec::from_iter(self.answers.values().map(|it| it.minute()));
        minutes.sort_unstable();
        minutes.into_iter().nth_back(env.thresholds.n / 2 - 1).min(Some(self.needed))
    }

    /// The needed minute, if an honest peer is sure of it, and none has denied it although it had the time. A silent
    /// peer might deny it, so then the sure ones must be more than the liars and one wrong clock.
    pub fn undisputed(&self, env: &Env) -> Option<Minute> {
        let sure = self.answers.values().filter(|it| **it == ClockClaim::Sure(self.needed));
        let is_any_silent = self.answers.len() + 1 < env.thresholds.n;
        let are_enough = sure.count() > env.thresholds.f + usize::from(is_any_silent);
        (self.waited > LONGEST_ROUND && are_enough && self.denials() == 0).then_some(self.needed)
    }

    pub fn is_awaited(&self, env: &Env) -> bool {
        !self.has_given_up && 2 * self.denials() < env.thresholds.n
    }

    fn denials(&self) -> usize {
        self.answers.values().filter(|it| is_denial(it)).count()
    }
}

fn is_denial(answer: &ClockClaim) -> bool {
    matches!(answer, ClockClaim::Behind(_))
}
