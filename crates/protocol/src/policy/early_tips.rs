//! Which lanes a leader proposes before their certificates exist (rule V5).
//!
//! Voters vouch for a batch by their own chunks, which reach them about when the leader's does. So
//! a leader need not wait the round trip that the certificate takes. But a batch whose chunks come
//! late holds up the whole cut, and one whose chunks never come costs a view. So a lane must have
//! been prompt with its last certificates, and at a rate that is enough for what it has under way.
//! An owner can seem so to the leader alone, and therefore early tips are also given up for a while
//! whenever a lane or the votes on a proposal are late. On real links that happens every few
//! seconds, and is over at once. So only a relapse makes the pause long.
//!
//! While over f downlinks are too thin for all chunks, every quorum has a voter that vouches by
//! certificates. A batch is then proposed just so early that its certificate should come while the
//! far votes are under way, or each block would wait for its slowest lane.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::Tip;

use super::ban::Ban;
use super::parameters::ordering::views::{
    EARLY_PAUSES, LEAST_RATE, PROMPT, RELAPSE, UNSETTLED, VIEW_CHANGE_EACH,
};
use crate::env::Env;

pub(super) struct EarlyTips {
    lanes: Vec<Lane>,
    paused_until: Duration,
    /// The length of that pause.
    pause: Duration,
    unsettled_until: Duration,
    ban: Ban,
}

#[derive(Clone, Default)]
struct Lane {
    /// Its batches that have this validator's vote and no certificate, lowest first.
    uncertified: VecDeque<Voted>,
    /// Since when the first has been the lowest.
    lowest_since: Duration,
    /// Whether they are fit to be early tips, and whether the lowest has ever been.
    is_trusted: bool,
    was_trusted: bool,
    /// The most bytes a second that its certificates have shown. Each late one halves that.
    rate: f64,
    /// How long its lowest batch has lately stayed so. A slow one is forgotten a quarter at a time.
    took: Option<Duration>,
    /// How long after the vote its certificates have lately come.
    delay: Duration,
}

#[derive(Clone, Copy)]
struct Voted {
    tip: Tip,
    length: u32,
    at: Duration,
}

impl Lane {
    /// Takes its `uncertified` batches. Returns whether one that it trusted has come close to
    /// costing a view.
    fn update(&mut self, now: Duration, uncertified: &[(Tip, u32)], prompt: Duration) -> bool {
        let (lowest, mut is_surprised) = (uncertified.first().map(|it| it.0), false);
        if let Some(gone) = self.uncertified.front().filter(|it| Some(it.tip) != lowest) {
            let took = (now - self.lowest_since).min(4 * PROMPT);
            is_surprised = std::mem::take(&mut self.was_trusted) && took > prompt * 3 / 2;
            let took_lately = took.max(self.took.unwrap_or_default() * 3 / 4);
            let shown = f64::from(gone.length) / took_lately.max(prompt / 4).as_secs_f64();
            let kept = if took < prompt { self.rate } else { self.rate / 2.0 };
            (self.took, self.rate) = (Some(took_lately), shown.max(kept));
            let delay = (now - gone.at).min(4 * PROMPT);
            self.delay = delay.max((self.delay * 3 + delay) / 4);
            while self.uncertified.pop_front_if(|it| Some(it.tip) != lowest).is_some() {}
            self.lowest_since = now;
        } else if self.uncertified.is_empty() {
            self.lowest_since = now;
        }
        self.uncertified.truncate(uncertified.len());
        let new = uncertified[self.uncertified.len()..].iter();
        self.uncertified.extend(new.map(|&(tip, length)| Voted { tip, length, at: now }));

        let bytes: f64 = uncertified.iter().map(|it| f64::from(it.1)).sum();
        let fits = bytes <= self.rate.max(LEAST_RATE) * (prompt * 3 / 2).as_secs_f64();
        let is_prompt = self.took.is_some_and(|last| last.max(now - self.lowest_since) < prompt);
        self.is_trusted = lowest.is_some() && fits && is_prompt;
        self.was_trusted |= self.is_trusted;
        is_surprised
    }
}

/// The timeout grows when the network is in trouble, which is no time for early tips.
fn prompt(timeout: Duration) -> Duration {
    (timeout / 3).min(PROMPT)
}

impl EarlyTips {
    pub fn new(env: &Env) -> Self {
        let lanes = vec![Lane::default(); env.thresholds.n];
        let (paused_until, pause, unsettled_until, ban) = Default::default();
        Self { lanes, paused_until, pause, unsettled_until, ban }
    }

    /// Votes are slow, for whatever reason.
    pub fn pause(&mut self, env: &Env) {
        let (shortest, longest) = EARLY_PAUSES;
        if let Some(calm) = env.now.checked_sub(self.paused_until) {
            self.pause =
                if calm < RELAPSE { (self.pause * 4).clamp(shortest, longest) } else { shortest };
        }
        self.paused_until = env.now + self.pause;
    }

    /// A leader has been deposed. Links and lanes may have changed, and need seconds to show how.
    pub fn on_failure(&mut self, env: &Env) {
        self.unsettled_until = env.now + UNSETTLED;
    }

    /// Whether a proposal that has waited `since` then has lost all that early tips could gain it.
    pub fn are_late(&mut self, env: &mut Env, since: Duration, timeout: Duration) -> bool {
        env.reached(since + prompt(timeout)).then(|| self.pause(env)).is_some()
    }

    /// Whether such a proposal has waited about as long as a view change would take. That must
    /// be well before any complaint, since only a withdrawal bans early tips.
    pub fn withdraws(&mut self, env: &mut Env, since: Duration, timeout: Duration) -> bool {
        let view_change = timeout * 2 / 3 + VIEW_CHANGE_EACH * env.thresholds.n as u32;
        env.reached(since + view_change.min(timeout)).then(|| self.on_withdrawn(env)).is_some()
    }

    /// Some leader has withdrawn. An owner that can cause this can do it to the next leader too.
    pub fn on_withdrawn(&mut self, env: &Env) {
        self.ban.impose(env);
    }

    /// Whether a leader may take an owner's word for a certificate. A false one costs a withdrawal,
    /// which the owner could also cause by an early tip. Liars cannot take turns at it, since nobody
    /// is trusted while one of them is ignored.
    pub fn trusts_claims(&self, env: &Env) -> bool {
        !self.ban.holds(env) && env.thresholds.validators().all(|id| env.listens_to(id))
    }

    /// Takes the batches that have this validator's vote and no certificate, with their lengths, by
    /// rising lane and height.
    pub fn on_uncertified(&mut self, env: &Env, batches: &[(Tip, u32)], timeout: Duration) {
        let mut batches = batches.chunk_by(|a, b| a.0.lane == b.0.lane).peekable();
        let mut is_surprised = false;
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let uncertified = batches.next_if(|it| it[0].0.lane == id).unwrap_or_default();
            is_surprised |= lane.update(env.now, uncertified, prompt(timeout));
        }
        if is_surprised {
            self.pause(env);
        }
    }

    /// The highest of those batches in each lane whose certificates should be prompt. With a
    /// `lead`, they must be expected within that time.
    pub fn tips(&self, env: &mut Env, lead: Option<Duration>) -> Vec<Tip> {
        let is_allowed =
            env.now >= self.paused_until.max(self.unsettled_until) && !self.ban.holds(env);
        let trusted = self.lanes.iter().filter(|lane| is_allowed && lane.is_trusted);
        let highest = |lane: &Lane| {
            let least_age = lead.map_or(Duration::ZERO, |lead| lane.delay.saturating_sub(lead));
            let ripe = lane.uncertified.iter().take_while(|it| env.reached(it.at + least_age));
            ripe.last().map(|it| it.tip)
        };
        trusted.filter_map(highest).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Header, Rules, Thresholds, ValidatorId};

    use super::*;

    fn waiting(lane: u16, length: u32) -> (Tip, u32) {
        (Header::opening(ValidatorId(lane), Generation(1)).tip(), length)
    }

    fn early(policy: &mut EarlyTips, env: &mut Env, uncertified: &[(Tip, u32)]) -> Vec<Tip> {
        policy.on_uncertified(env, uncertified, 3 * PROMPT);
        policy.tips(env, None)
    }

    #[test]
    fn with_a_lead_a_batch_is_early_only_that_long_before_its_certificate_is_expected() {
        let env =
            &mut Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let (mut policy, step) = (EarlyTips::new(env), PROMPT / 5);
        early(&mut policy, env, &[waiting(1, 0)]);
        env.now += 4 * step;
        early(&mut policy, env, &[]);
        let counts = [(); 4].map(|()| {
            assert_eq!(early(&mut policy, env, &[waiting(1, 0)]).len(), 1);
            let count = policy.tips(env, Some(step)).len();
            env.now += step;
            count
        });
        assert_eq!(counts, [0, 0, 0, 1]);
    }

    #[test]
    fn a_lane_is_early_only_with_as_many_bytes_as_its_certificates_have_shown_it_to_carry() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let mut policy = EarlyTips::new(&env);
        let are_early = [0, 1000, 500_000, 1_000_000, 4_000_000].map(|length| {
            let tips = early(&mut policy, &mut env, &[waiting(1, length)]);
            env.now += PROMPT / 2;
            early(&mut policy, &mut env, &[]);
            !tips.is_empty()
        });
        assert_eq!(are_early, [false, true, false, true, false]);
    }

    #[test]
    fn a_prompt_lane_that_is_suddenly_late_pauses_all_lanes() {
        for (delay, count) in [(PROMPT * 14 / 10, 1), (PROMPT * 16 / 10, 0)] {
            let (thresholds, rules) = (Thresholds::of(4), Rules::for_size(4));
            let mut env = Env::new(ValidatorId(0), thresholds, rules, Duration::ZERO, 0);
            let mut policy = EarlyTips::new(&env);
            let tips = [1, 2].map(|lane| waiting(lane, 0));
            for uncertified in [&tips[..], &[], &tips[..1]] {
                early(&mut policy, &mut env, uncertified);
            }
            env.now += delay;
            assert_eq!(early(&mut policy, &mut env, &tips[1..]).len(), count);
        }
    }

    #[test]
    fn a_pause_grows_with_each_relapse_and_is_short_again_after_a_calm_time() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let (mut policy, soon) = (EarlyTips::new(&env), RELAPSE / 2);
        let pauses = [RELAPSE, soon, soon, soon, RELAPSE].map(|calm| {
            env.now = policy.paused_until + calm;
            (0..2).for_each(|_| policy.pause(&env));
            (policy.paused_until - env.now).as_millis()
        });
        assert_eq!(pauses, [320, 1280, 5000, 5000, 320]);
    }
}
