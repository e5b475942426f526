//! Which lanes a leader proposes before their certificates exist (rule V5).
//!
//! Voters vouch for a batch by their own chunks, which reach them about when the leader's does. So
//! a leader need not wait the round trip that the certificate takes. But a batch whose chunks come
//! late holds up the whole cut, and one whose chunks never come costs a view. So a lane must have
//! been prompt with its last certificates, and at a rate that is enough for what it has under way.
//! An owner can seem so to the leader alone, and therefore early tips are also given up for a while
//! whenever a lane or the votes on a proposal are late. On real links that happens every few
//! seconds, and is over at once. So only a relapse makes the pause long.

use std::time::Duration;

use tidelog_core::{BatchId, Tip, ValidatorSet};

use super::ban::Ban;
use super::parameters::ordering::views::{
    EARLY_PAUSES, LEAST_RATE, PROMPT, RELAPSE, VIEW_CHANGE_EACH,
};
use crate::env::Env;

pub(super) struct EarlyTips {
    lanes: Vec<Lane>,
    paused_until: Duration,
    /// The length of that pause.
    pause: Duration,
    ban: Ban,
}

/// The batches of one lane that have this validator's vote and no certificate.
#[derive(Clone, Copy)]
pub(crate) struct Uncertified {
    pub lowest: Tip,
    /// The length of that one, and of all.
    pub bytes: (u32, u64),
}

#[derive(Clone, Default)]
struct Lane {
    /// The lowest such batch, its length, and since when it has been that.
    uncertified: Option<(BatchId, u32, Duration)>,
    /// Whether that batch has been fit to be an early tip.
    was_trusted: bool,
    /// The most bytes a second that its certificates have shown. Each late one halves that.
    rate: f64,
    /// How long its batches have lately had no certificate. A slow one is forgotten a quarter at a time.
    took: Option<Duration>,
}

/// The timeout grows when the network is in trouble, which is no time for early tips.
fn prompt(timeout: Duration) -> Duration {
    (timeout / 3).min(PROMPT)
}

impl EarlyTips {
    pub fn new(env: &Env) -> Self {
        let lanes = vec![Lane::default(); env.thresholds.n];
        Self { lanes, paused_until: Duration::ZERO, pause: Duration::ZERO, ban: Ban::default() }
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

    /// Takes the `uncertified` batches of each lane that has some, by rising lane. Returns those of
    /// these lanes whose certificates should be prompt.
    pub fn lanes(
        &mut self,
        env: &Env,
        uncertified: &[Uncertified],
        timeout: Duration,
    ) -> ValidatorSet {
        let (mut tips, mut early) = (uncertified.iter().peekable(), ValidatorSet::default());
        let (prompt, mut is_surprised) = (prompt(timeout), false);
        for (id, lane) in env.thresholds.validators().zip(&mut self.lanes) {
            let waiting = tips.next_if(|it| it.lowest.lane == id);
            let lowest = waiting.map(|it| it.lowest.id());
            if let Some((_, length, since)) = lane.uncertified.take_if(|it| Some(it.0) != lowest) {
                let took = (env.now - since).min(4 * PROMPT);
                // Had that batch been proposed early, it would have been close to costing a view.
                is_surprised |= std::mem::take(&mut lane.was_trusted) && took > prompt * 3 / 2;
                let took_lately = took.max(lane.took.unwrap_or_default() * 3 / 4);
                let shown = f64::from(length) / took_lately.max(prompt / 4).as_secs_f64();
                let kept = if took < prompt { lane.rate } else { lane.rate / 2.0 };
                (lane.took, lane.rate) = (Some(took_lately), shown.max(kept));
            }
            let Some(Uncertified { lowest, bytes: (length, bytes) }) = waiting else { continue };
            let (.., since) = *lane.uncertified.get_or_insert((lowest.id(), *length, env.now));
            let fits = *bytes as f64 <= lane.rate.max(LEAST_RATE) * (prompt * 3 / 2).as_secs_f64();
            if fits && lane.took.is_some_and(|last| last.max(env.now - since) < prompt) {
                lane.was_trusted = true;
                early.insert(id);
            }
        }
        if is_surprised {
            self.pause(env);
        }
        let is_allowed = env.now >= self.paused_until && !self.ban.holds(env);
        if is_allowed { early } else { ValidatorSet::default() }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Header, Rules, Thresholds, ValidatorId};

    use super::*;

    fn waiting(lane: u16, length: u32) -> Uncertified {
        let lowest = Header::opening(ValidatorId(lane), Generation(1)).tip();
        Uncertified { lowest, bytes: (length, length.into()) }
    }

    #[test]
    fn a_lane_is_early_only_with_as_many_bytes_as_its_certificates_have_shown_it_to_carry() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let mut policy = EarlyTips::new(&env);
        let are_early = [0, 1000, 500_000, 1_000_000, 4_000_000].map(|length| {
            let early = policy.lanes(&env, &[waiting(1, length)], 3 * PROMPT);
            env.now += PROMPT / 2;
            policy.lanes(&env, &[], 3 * PROMPT);
            !early.is_empty()
        });
        assert_eq!(are_early, [false, true, false, true, false]);
    }

    #[test]
    fn a_prompt_lane_that_is_suddenly_late_pauses_all_lanes() {
        for (delay, early) in [(PROMPT * 14 / 10, 1), (PROMPT * 16 / 10, 0)] {
            let (thresholds, rules) = (Thresholds::of(4), Rules::for_size(4));
            let mut env = Env::new(ValidatorId(0), thresholds, rules, Duration::ZERO, 0);
            let mut policy = EarlyTips::new(&env);
            let tips = [1, 2].map(|lane| waiting(lane, 0));
            for uncertified in [&tips[..], &[], &tips[..1]] {
                policy.lanes(&env, uncertified, 3 * PROMPT);
            }
            env.now += delay;
            assert_eq!(policy.lanes(&env, &tips[1..], 3 * PROMPT).len(), early);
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
