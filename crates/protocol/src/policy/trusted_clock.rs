//! Which time a validator vouches for (rule X16).
//!
//! The log's time never falls, so a leap ahead cannot be undone. A clock must therefore keep to a leap for a
//! while before it is believed, and the longer the farther it has leapt. Meanwhile the validator counts on from the
//! time that it last believed. At a start it has none, and only the log's time shows how far the clock has leapt.

use std::time::Duration;

use tidelog_core::{FullBlock, Minute};

use super::parameters::ordering::ticker::{
    LEAP_PER_WAIT, LONGEST_WAIT_AT_START, SMALLEST_STEP, WAIT_AFTER_STEP,
};
use crate::clock::ClockReading;
use crate::env::Env;

pub(super) struct TrustedClock {
    reading: ClockReading,
    read_at: Duration,
    /// When it was first read, or last stepped.
    steady_since: Duration,
    /// The [`ClockReading::boot`] of the last reading that was believed.
    believed_boot: Option<Duration>,
}

impl TrustedClock {
    pub fn new(env: &Env, reading: ClockReading) -> Self {
        Self { reading, read_at: env.now, steady_since: env.now, believed_boot: None }
    }

    pub fn on_reading(&mut self, env: &Env, reading: ClockReading) {
        if reading.boot.abs_diff(self.reading.boot) >= SMALLEST_STEP {
            self.steady_since = env.now;
        }
        (self.reading, self.read_at) = (reading, env.now);
    }

    /// The Unix time that the clock shows, whether or not that is believed.
    pub fn shown(&self, env: &Env) -> Duration {
        self.reading.time.saturating_add(env.now.saturating_sub(self.read_at))
    }

    /// The Unix time that has surely come, if it knows one. That is never later than the clock shows.
    pub fn vouched(&mut self, env: &mut Env, head: &FullBlock) -> Option<Duration> {
        let agreed = head.block.time();
        let (shown, boot) = (self.shown(env), self.reading.boot);
        let counted = self.believed_boot.map(|it| it.saturating_add(shown).saturating_sub(boot));
        // A count that is behind the log's time began at a wrong clock.
        let counted =
            counted.filter(|it| agreed.is_none_or(|log| *it + Minute::LENGTH >= log.start()));
        let leap = || {
            let reached = agreed.map(|log| log.max(named_by_an_honest_lane(env, head)));
            let known = counted.max(reached.map(|it| it.start() + Minute::LENGTH));
            shown.saturating_sub(known.unwrap_or(shown))
        };
        let wait = match counted {
            Some(counted) if counted.abs_diff(shown) < SMALLEST_STEP => Duration::ZERO,
            Some(_) => {
                (leap() / LEAP_PER_WAIT).clamp(*WAIT_AFTER_STEP.start(), *WAIT_AFTER_STEP.end())
            }
            None => wait_at_start(leap()),
        };
        if !env.reached(self.steady_since + wait) {
            return counted.map(|it| it.min(shown));
        }
        self.believed_boot = Some(boot);
        Some(shown)
    }
}

/// How long a validator that has just started doubts a clock which is so far ahead of the log.
pub(super) fn wait_at_start(leap: Duration) -> Duration {
    (leap / LEAP_PER_WAIT).min(LONGEST_WAIT_AT_START)
}

fn named_by_an_honest_lane(env: &Env, head: &FullBlock) -> Minute {
    let mut minutes = Vec::from_iter(head.clocks.iter());
    minutes.sort_unstable();
    minutes.into_iter().nth_back(env.thresholds.f).unwrap_or_default()
}
