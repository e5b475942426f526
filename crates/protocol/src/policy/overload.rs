//! Noticing that processor time is short, here or in every quorum (rule V8).
//!
//! A validator goes by its own thread, and by the word of f + 1 peers. Every quorum then has one of
//! those, and liars alone cannot say so.

use std::time::Duration;

use tidelog_core::ValidatorId;

use super::parameters::ordering::overload::*;
use super::roll_call::ping_interval;
use crate::env::Env;

pub(super) struct Overload {
    /// Until when each validator counts as overloaded, by its own word.
    until: Vec<Duration>,
    next_log: Duration,
}

impl Overload {
    pub fn new(env: &Env) -> Self {
        Self { until: vec![Duration::ZERO; env.thresholds.n], next_log: env.now }
    }

    /// This validator has had no idle moment for so long a `time`. Returns whether that is news.
    pub fn on_busy(&mut self, env: &mut Env, time: Duration) -> bool {
        let was_overloaded = self.is_own(env);
        if time >= BUSY
            && let Some(own) = self.until.get_mut(env.me.index())
        {
            *own = env.now + MEMORY;
            env.overloaded_until = env.overloaded_until.max(*own);
        }
        let is_news = !was_overloaded && self.is_own(env);
        if is_news {
            tracing::debug!(target: "steps", "overloaded");
        }
        if is_news && env.now >= self.next_log {
            self.next_log = env.now + LOG_INTERVAL;
            tracing::info!("it is short of processor time, and does only what cannot wait");
        }
        is_news
    }

    /// A peer says so of itself. That holds until its next ping is overdue.
    pub fn on_word(&mut self, env: &mut Env, from: ValidatorId) {
        self.until[from.index()] = env.now + ping_interval(env).max(PING_INTERVAL) * 5 / 4;
        let mut all = self.until.clone();
        let (_, until, _) = all.select_nth_unstable_by(env.thresholds.f, |a, b| b.cmp(a));
        env.overloaded_until = env.overloaded_until.max(*until);
    }

    /// Whether time is short, or was a moment ago. Slow processors are idle too while no block comes.
    pub fn is_recent(env: &Env) -> bool {
        !env.overloaded_until.is_zero() && env.now < env.overloaded_until + AFTERMATH
    }

    pub fn is_own(&self, env: &Env) -> bool {
        self.until.get(env.me.index()).is_some_and(|until| env.now < *until)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    #[test]
    fn the_word_of_f_plus_one_peers_counts_for_a_while_and_that_of_f_never() {
        let env =
            &mut Env::new(ValidatorId(0), Thresholds::of(7), Rules::for_size(7), Duration::ZERO, 0);
        let mut overload = Overload::new(env);
        let counts = [1, 2, 2, 3].map(|from| {
            overload.on_word(env, ValidatorId(from));
            env.is_overloaded()
        });
        assert_eq!(counts, [false, false, false, true]);
        assert!(!overload.is_own(env), "or the peers' word would come back to them for ever");
        env.now += 2 * PING_INTERVAL;
        assert!(!env.is_overloaded());
    }
}
