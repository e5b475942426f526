//! What a validator makes of its own clock (rule X16).
//!
//! The log's time never falls, so a leap ahead cannot be undone. A clock must therefore keep to a leap for a
//! while before it is believed, and the longer the farther it has leapt. Meanwhile the validator counts on from the
//! time that it last believed. At a start it has none, and only the log's time shows how far the clock has leapt.

use std::time::Duration;

use tidelog_core::Minute;

use super::parameters::ordering::ticker::{
    LEAP_PER_WAIT, LONGEST_WAIT_AT_START, MOST_STEPS, SETTLING, SMALLEST_STEP, WAIT_AFTER_STEP,
};
use crate::clock::ClockReading;
use crate::env::Env;

pub(super) struct TrustedClock {
    reading: ClockReading,
    read_at: Duration,
    first_read_at: Duration,
    /// When it was first read, or last stepped.
    steady_since: Duration,
    /// How often it has stepped since it was last steady for [`SETTLING`].
    steps: u32,
    /// The [`ClockReading::boot`] of the last reading that was believed.
    believed_boot: Option<Duration>,
}

/// The Unix time, as far as it is known. The two differ while a leap may as well be true as false.
#[derive(Clone, Copy, Default)]
pub(super) struct Bounds {
    /// What has surely come. Ticks go by this.
    pub earliest: Option<Duration>,
    /// What may have come. Entries wait for this.
    pub latest: Option<Duration>,
}

impl TrustedClock {
    pub fn new(env: &Env, reading: ClockReading) -> Self {
        let [read_at, first_read_at, steady_since] = [env.now; 3];
        Self { reading, read_at, first_read_at, steady_since, steps: 0, believed_boot: None }
    }

    pub fn on_reading(&mut self, env: &Env, reading: ClockReading) {
        if reading.boot.abs_diff(self.reading.boot) >= SMALLEST_STEP {
            let earlier = if env.now < self.steady_since + SETTLING { self.steps } else { 0 };
            (self.steady_since, self.steps) = (env.now, earlier.saturating_add(1));
        }
        (self.reading, self.read_at) = (reading, env.now);
    }

    /// The Unix time that the clock shows, whether or not that is believed.
    pub fn shown(&self, env: &Env) -> Duration {
        self.reading.time.saturating_add(env.now.saturating_sub(self.read_at))
    }

    /// What time it is, if the log has the time `agreed`, and the peers call a later one `undisputed`.
    pub fn bounds(
        &mut self,
        env: &mut Env,
        agreed: Option<Minute>,
        undisputed: Option<Minute>,
    ) -> Bounds {
        let (shown, ClockReading { boot, founded, .. }) = (self.shown(env), self.reading);
        let counted = self.believed_boot.map(|it| it.saturating_add(shown).saturating_sub(boot));
        // A count that is behind the log's time began at a wrong clock.
        let counted =
            counted.filter(|it| agreed.is_none_or(|log| *it + Minute::LENGTH >= log.start()));
        let known =
            counted.max(agreed.or(founded).max(undisputed).map(|it| it.start() + Minute::LENGTH));
        let leap = shown.saturating_sub(known.unwrap_or(shown));
        let (least, most) = WAIT_AFTER_STEP.into_inner();
        let has_settled = self.steady_since >= self.first_read_at + SETTLING;
        let wait = match counted {
            Some(counted) if counted.abs_diff(shown) < SMALLEST_STEP => Duration::ZERO,
            Some(_) if has_settled => (leap / LEAP_PER_WAIT).clamp(least, most),
            Some(_) => wait_at_start(leap).max(least),
            None => wait_at_start(leap),
        };
        if env.reached(self.steady_since + wait) {
            self.believed_boot = Some(boot);
            return Bounds { earliest: Some(shown), latest: Some(shown) };
        }
        let ends_soon = wait <= LONGEST_WAIT_AT_START && self.steps <= MOST_STEPS;
        let earliest = counted.map(|it| it.min(shown));
        Bounds { earliest, latest: if ends_soon { counted.max(Some(shown)) } else { earliest } }
    }
}

/// How long a validator that has just started doubts a clock which is so far ahead of the log.
pub(super) fn wait_at_start(leap: Duration) -> Duration {
    (leap / LEAP_PER_WAIT).min(LONGEST_WAIT_AT_START)
}
