//! For how long entries wait while the log's time is behind this validator's clock (rule X16).
//!
//! The wait must end, since this clock may be the wrong one, and liars can vote and never tick. So the validator asks
//! its peers again and again how far their clocks have come. Entries wait only for a minute that more than half of the
//! validators may yet name, and only until the patience for this lag is used up. All of that is measured in the time
//! for which a quorum has been answering, so a stall counts for nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Minute, ValidatorId, ValidatorSet};

use super::parameters::ordering::ticker::{
    ASK_EVERY, HEARING, LONGEST_EXCUSE, LONGEST_ROUND, PATIENCE, SLOWEST_COIN, SLOWEST_CUT,
    SLOWEST_TICK, STALL,
};
use super::trusted_clock::{PeersWord, wait_at_start};
use crate::env::Env;
use crate::wire::ClockClaim;

/// For how long each peer has left the questions unanswered. It adds up over lags, or a peer that is down would cost a
/// wait in each minute.
pub(super) type Silences = BTreeMap<ValidatorId, Duration>;

/// How far the next block has come.
pub(super) struct NextBlock<F> {
    /// Tells the time that a fresh cut would bring.
    pub ticks_bring: F,
    /// For how long after a certificate this validator may vote in leader views (rule V3).
    pub leaders_time: Duration,
    /// Whether it has released its coin share in the present view.
    pub awaits_coin: bool,
    /// Whether a lane ends with an opening, and so may have no room for its tick until that is ordered.
    pub has_opening: bool,
}

/// One stretch for which the log lacks a minute that the clock may have reached.
#[derive(Default)]
pub(super) struct TimeLag {
    /// That minute, and for how long the peers have been answering since it last leapt.
    asked: Minute,
    heard_for: Duration,
    ask_at: Duration,
    /// The newest of each peer.
    answers: BTreeMap<ValidatorId, ClockClaim>,
    /// Who has answered in this round, which lasts until a quorum has.
    answered: ValidatorSet,
    round_began: Duration,
    /// The length of the rounds that have ended since the last look.
    uncounted: Duration,
    /// What entries wait for, and how long they have for each reason.
    reason: Option<Reason>,
    waited: [Duration; 4],
    /// For how long the present view's coin has failed to come while it held the ticks.
    coin_awaited: Duration,
    has_warned: bool,
}

/// Each has a patience of its own, so a validator that has despaired of the ticks waits again when they come.
#[derive(Clone, Copy)]
enum Reason {
    /// This validator's own.
    Doubt,
    /// An opening waits for the leader views.
    Opening,
    Ticks,
    /// The ticks have come, and a cut with them is yet to be decided.
    Cut,
}

impl TimeLag {
    pub fn new(env: &Env) -> Self {
        Self { round_began: env.now, ..Self::default() }
    }

    pub fn ask_about(&mut self, env: &Env, minute: Minute) {
        // Those who end a stall may have other clocks.
        if self.reason.is_none() && env.now >= self.round_began + STALL {
            *self = Self::new(env);
        }
        let before = std::mem::replace(&mut self.asked, minute);
        if before != minute {
            if before != previous(minute) {
                self.heard_for = Duration::ZERO;
            }
            // A peer that has fallen silent supports no minute for long, and is no likelier to tick than before.
            self.answers.retain(|peer, it| {
                env.thresholds.contains(*peer)
                    && (matches!(it, ClockClaim::Behind(_)) || it.minute() >= previous(minute))
            });
        }
    }

    /// The minute that entries wait for, if the log has the time `agreed` and should have `needed`. The validator
    /// may still `doubt` that this has come.
    pub fn awaited(
        &mut self,
        env: &Env,
        silences: &Silences,
        (agreed, needed): (Option<Minute>, Minute),
        doubt: bool,
        next: NextBlock<impl FnOnce(&Env) -> Option<Minute>>,
    ) -> Option<Minute> {
        let rounds = std::mem::take(&mut self.uncounted);
        self.reason.inspect(|it| self.waited[*it as usize] += rounds);
        if !next.awaits_coin {
            self.coin_awaited = Duration::ZERO;
        } else if matches!(self.reason, Some(Reason::Cut)) {
            self.coin_awaited += rounds;
        }
        // The longer the log has stood still, the farther apart the validators may come back.
        let lag = agreed.map(|it| previous(needed).start().saturating_sub(it.start()));
        let longest_silence = PATIENCE + wait_at_start(lag.unwrap_or_default());
        let peers = env.thresholds.validators().filter(|it| *it != env.me);
        let present = peers.filter(|it| silences.get(it) <= Some(&longest_silence));
        let hopes = present.map(|peer| match self.answers.get(&peer) {
            // Its own minute may have begun just now.
            Some(ClockClaim::Behind(own)) if *own < needed => previous(*own),
            _ => needed,
        });
        // A tick may be behind a large batch on a thin link.
        let patience = PATIENCE + agreed.map_or(Duration::ZERO, |_| SLOWEST_TICK);
        let is_lacking = |minute: &Minute| agreed.unwrap_or_default() < *minute;
        let hoped = reached_by(env.thresholds.n / 2, hopes).filter(is_lacking);
        let within =
            |reason: Reason, limit| (self.waited[reason as usize] < limit).then_some(reason);
        self.reason = hoped.and_then(|_| match (next.ticks_bring)(env) >= hoped {
            // Every view ends without a stale cut, unless too few others pass over it for the coin to come.
            true => within(Reason::Cut, next.leaders_time + SLOWEST_CUT)
                .filter(|_| self.coin_awaited < SLOWEST_COIN),
            false => within(Reason::Doubt, LONGEST_EXCUSE)
                .filter(|_| doubt)
                .or(within(Reason::Opening, next.leaders_time)
                    .filter(|_| next.has_opening && agreed.is_some()))
                .or(within(Reason::Ticks, patience)),
        });
        if self.reason.is_none()
            && is_lacking(&needed)
            && self.heard_for > longest_silence
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(
                "the log's time stays behind this clock, and entries go on with that time: \
                 check the clocks of all validators"
            );
        }
        self.reason.and(hoped)
    }

    /// What to ask all peers now, if anything.
    pub fn question(&mut self, env: &mut Env) -> Option<ClockClaim> {
        env.reached(self.ask_at).then(|| {
            self.ask_at = env.now + ASK_EVERY;
            env.wake_at(self.ask_at);
            ClockClaim::Reached(self.asked)
        })
    }

    /// A peer that asks about a `minute` has reached it, whether or not it answers.
    pub fn on_question(&mut self, peer: ValidatorId, minute: Minute) {
        let is_news = matches!(self.answers.get(&peer), None | Some(ClockClaim::Behind(_)));
        if is_news && minute >= self.asked {
            self.answers.insert(peer, ClockClaim::Reached(minute));
        }
    }

    pub fn on_answer(
        &mut self,
        env: &Env,
        silences: &mut Silences,
        peer: ValidatorId,
        answer: ClockClaim,
    ) {
        self.answers.insert(peer, answer);
        self.answered.extend([peer, env.me]);
        if self.answered.len() >= env.thresholds.q {
            let round = env.now.saturating_sub(self.round_began).min(LONGEST_ROUND);
            for silent in env.thresholds.validators().filter(|it| !self.answered.contains(*it)) {
                *silences.entry(silent).or_default() += round;
            }
            self.heard_for += round;
            self.uncounted += round;
            (self.answered, self.round_began) = (ValidatorSet::default(), env.now);
        }
    }

    /// Whether the peers have had the time to second the minute.
    pub fn has_heard_peers(&self) -> bool {
        self.heard_for > HEARING
    }

    /// The latest minute, up to the one that it asks about, that more than half of the clocks have reached.
    pub fn supported(&self, env: &Env) -> Option<Minute> {
        let minutes = self.answers.values().map(|it| it.minute());
        reached_by(env.thresholds.n / 2, minutes).min(Some(self.asked))
    }

    pub fn word(&self, env: &Env) -> PeersWord {
        let answers = || self.answers.values();
        let sure =
            || answers().filter(|it| matches!(it, ClockClaim::Sure(_))).map(|it| it.minute());
        // A silent peer might deny it, so then the sure ones must be more than the liars and one wrong clock.
        let is_any_silent = self.answers.len() + 1 < env.thresholds.n;
        let is_undenied = self.heard_for > LONGEST_ROUND
            && !answers().any(|it| matches!(it, ClockClaim::Behind(_)));
        let [seconded, undisputed] = [false, is_any_silent]
            .map(|one_more| reached_by(env.thresholds.f + 1 + usize::from(one_more), sure()));
        PeersWord { seconded, undisputed: undisputed.filter(|_| is_undenied) }
    }
}

/// The latest minute that `count` of these have reached.
fn reached_by(count: usize, minutes: impl Iterator<Item = Minute>) -> Option<Minute> {
    let mut minutes = Vec::from_iter(minutes);
    minutes.sort_unstable();
    minutes.into_iter().nth_back(count - 1)
}

fn previous(minute: Minute) -> Minute {
    Minute::at(minute.start().saturating_sub(Minute::LENGTH))
}
