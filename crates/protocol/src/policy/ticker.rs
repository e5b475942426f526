//! When to seal a tick, and when clients wait for the log's time (rule X16).
//!
//! A tick is due whenever the log has another minute for this lane than the [clock](TrustedClock) vouches for. That covers a new minute,
//! a start, a new epoch, a void tick and a clock that was set back. The lanes take turns, so that their ticks come as no burst.
//!
//! While the log's time lags, a payment would be backdated, so it waits. But liars can vote and never tick, and this
//! clock may be the wrong one. So the lane goes on ticking, and gives up once that has shown for a while that ordering works.

use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Minute};

use super::parameters::ordering::ticker::{
    LONGEST_LAG, LONGEST_WAIT_AT_START, SHORTEST_INTERVAL, SMALLEST_STEP, TICKING_IN_VAIN, TURN,
};
use super::trusted_clock::{TrustedClock, wait_at_start};
use crate::clock::ClockReading;
use crate::env::Env;

#[derive(Default)]
pub(crate) struct Ticker {
    /// Without it, no tick is ever due and nobody waits.
    clock: Option<TrustedClock>,
    /// The Unix time that it vouched for at the last look.
    time: Option<Duration>,
    /// Since when it has vouched for none.
    unsure_since: Option<Duration>,
    next_at: Duration,
    lag: Lag,
}

/// How the log's time stands to this validator's.
#[derive(Clone, Copy, Default)]
enum Lag {
    #[default]
    None,
    /// It is behind, and the lane has sealed so many ticks since.
    Awaited { ticks: u32 },
    /// Waiting did not help. It was last seen to be behind at `seen`.
    Accepted { since: Duration, seen: Duration },
}

impl Ticker {
    pub fn on_clock(&mut self, env: &Env, reading: ClockReading) {
        self.clock.get_or_insert(TrustedClock::new(env, reading)).on_reading(env, reading);
    }

    /// Holds the clock against the `head` of the log. All else goes by the last such look.
    pub fn look(&mut self, env: &mut Env, head: &FullBlock) {
        let (Some(clock), agreed, now) = (&mut self.clock, head.block.time(), env.now) else {
            return;
        };
        self.time = clock.vouched(env, head);
        if self.time.is_none() && self.unsure_since.is_none() {
            tracing::info!(
                "the clock is ahead of the log's time, so payments wait until the log has caught up, \
                 or the clock has been steady for up to {LONGEST_WAIT_AT_START:?}"
            );
        }
        self.unsure_since = self.unsure_since.or(Some(now)).filter(|_| self.time.is_none());
        // A clock that keeps stepping is never believed, and must not hold payments for ever.
        let may_be_right =
            self.unsure_since.is_some_and(|at| !env.reached(at + LONGEST_WAIT_AT_START));
        let time = self.time.or(may_be_right.then(|| clock.shown(env)));
        let needed = time.map(|it| Minute::at(it.saturating_sub(LONGEST_LAG)));
        let has_time = agreed.is_some() || env.first_block == BlockNumber(0);
        let lags = env.rules.protocol.has_time() && has_time && agreed < needed;
        let has_stalled = Some(head.clocks.of(env.me)) < needed;
        // Peers that have just started may doubt their clocks for a while.
        let lag =
            time.zip(agreed).map(|(time, log)| time.saturating_sub(log.start() + Minute::LENGTH));
        let patience = TICKING_IN_VAIN + wait_at_start(lag.unwrap_or_default());
        self.lag = match self.lag {
            Lag::Accepted { since, seen }
                if now < if has_stalled { since } else { seen } + Minute::LENGTH =>
            {
                Lag::Accepted { since, seen: if lags { now } else { seen } }
            }
            _ if !lags => Lag::None,
            Lag::Awaited { ticks } if SHORTEST_INTERVAL * ticks > patience => {
                tracing::warn!(
                    "the log's time stays behind this clock, and payments go on with that time: \
                     check the clocks of all validators"
                );
                Lag::Accepted { since: now, seen: now }
            }
            awaited @ Lag::Awaited { .. } => awaited,
            Lag::None | Lag::Accepted { .. } => Lag::Awaited { ticks: 0 },
        };
    }

    /// The minute to name now, if the log has the minute `ordered` for this lane.
    pub fn due(&mut self, env: &mut Env, ordered: Minute) -> Option<Minute> {
        let time = self.time.filter(|_| env.rules.protocol.has_time())?;
        let time = time.saturating_sub(TURN * env.me.0.into());
        let minute = Minute::at(time);
        let left = (minute.start() + Minute::LENGTH).saturating_sub(time);
        if !left.is_zero() {
            env.wake_at(env.now + left);
        }
        ((minute != ordered || self.holds_payments()) && env.reached(self.next_at))
            .then_some(minute)
    }

    /// Whether the clock now shows that a `minute` which it has named is yet to come.
    pub fn contradicts(&self, env: &Env, minute: Minute) -> bool {
        self.clock
            .as_ref()
            .is_some_and(|it| it.shown(env).saturating_add(SMALLEST_STEP) < minute.start())
    }

    pub fn holds_payments(&self) -> bool {
        matches!(self.lag, Lag::Awaited { .. })
    }

    /// Whether plain transactions wait too, so that they get the time on which a new cluster is about to agree.
    pub fn awaits_first_time(&self, env: &Env, head: &FullBlock) -> bool {
        head.block.time().is_none()
            && !matches!(self.lag, Lag::Accepted { .. })
            && self.clock.is_some()
            && env.rules.protocol.has_time()
            && env.first_block == BlockNumber(0)
    }

    pub fn on_sealed(&mut self, env: &Env) {
        self.next_at = env.now + SHORTEST_INTERVAL;
        if let Lag::Awaited { ticks } = &mut self.lag {
            *ticks += 1;
        }
    }
}
