//! What a validator makes of its own clock (rule X16).
//!
//! The log's time never falls, so a leap ahead cannot be undone. A clock must therefore keep to a leap for a
//! while before it is believed, and the longer the farther it has leapt. Meanwhile the validator counts on from the
//! time that it last believed. At a start it has none, and only the log's time shows how far the clock has leapt.

use std::time::Duration;

use tidelog_core::Minute;

use super::parameters::ordering::ticker::{
    LEAP_PER_WAIT, LONGEST_LAG, LONGEST_WAIT_AT_START, MOST_LEAPS, SETTLING, SMALLEST_STEP,
    WAIT_AFTER_STEP,
};
use crate::clock::ClockReading;
use crate::env::Env;

pub(super) struct TrustedClock {
    reading: ClockReading,
    read_at: Duration,
    first_read_at: Duration,
    /// The [`ClockReading::boot`] that was last believed.
    believed_boot: Option<Duration>,
    doubt: Option<Doubt>,
    /// How many leaps the clock has lately not kept to, and when it left the last.
    false_leaps: u32,
    left_at: Duration,
}

/// A setting of the clock that is not yet believed. The clock keeps to it while it stays within a minute.
#[derive(Clone, Copy)]
struct Doubt {
    boot: Duration,
    since: Duration,
}

/// The Unix time, as far as it is known. The two differ while a leap may as well be true as false.
#[derive(Clone, Copy, Default)]
pub(super) struct Bounds {
    /// What has surely come. Ticks go by this.
    pub earliest: Option<Duration>,
    /// What may have come. Entries wait for this.
    pub latest: Option<Duration>,
    /// Whether they will differ for longer than entries can wait.
    pub is_lasting: bool,
}

/// The latest minutes that an honest peer is sure of.
#[derive(Clone, Copy, Default)]
pub(super) struct PeersWord {
    pub seconded: Option<Minute>,
    /// No peer denies this one.
    pub undisputed: Option<Minute>,
}

impl TrustedClock {
    pub fn new(env: &Env, reading: ClockReading) -> Self {
        let doubt = Some(Doubt { boot: reading.boot, since: env.now });
        let [read_at, first_read_at, left_at] = [env.now; 3];
        Self {
            reading,
            read_at,
            first_read_at,
            believed_boot: None,
            doubt,
            false_leaps: 0,
            left_at,
        }
    }

    pub fn on_reading(&mut self, env: &Env, reading: ClockReading) {
        (self.reading, self.read_at) = (reading, env.now);
        self.update_doubt(env);
    }

    fn update_doubt(&mut self, env: &Env) {
        let boot = self.reading.boot;
        let left = if self.believed_boot.is_some_and(|it| it.abs_diff(boot) < SMALLEST_STEP) {
            self.believed_boot = Some(boot);
            self.doubt.take()
        } else if self.doubt.is_none_or(|it| it.boot.abs_diff(boot) >= Minute::LENGTH) {
            self.doubt.replace(Doubt { boot, since: env.now })
        } else {
            return;
        };
        if left.is_some_and(|it| it.boot.abs_diff(boot) > LONGEST_LAG) {
            (self.false_leaps, self.left_at) = (self.false_leaps.saturating_add(1), env.now);
        } else if env.now >= self.left_at + Minute::LENGTH {
            self.false_leaps = 0;
        }
    }

    /// The Unix time that the clock shows, whether or not that is believed.
    pub fn shown(&self, env: &Env) -> Duration {
        self.reading.time.saturating_add(env.now.saturating_sub(self.read_at))
    }

    /// What time it is, if the log has the time `agreed`.
    pub fn bounds(&mut self, env: &mut Env, agreed: Option<Minute>, word: PeersWord) -> Bounds {
        let (shown, ClockReading { boot, founded, .. }) = (self.shown(env), self.reading);
        let end = |minute: Option<Minute>| minute.map(|it| it.start() + Minute::LENGTH);
        let leap = |from: Option<Duration>| shown.saturating_sub(from.unwrap_or(shown));
        while let Some(doubt) = self.doubt {
            let counted =
                self.believed_boot.map(|it| it.saturating_add(shown).saturating_sub(boot));
            // A count that is behind the log's time began at a wrong clock.
            let counted =
                counted.filter(|it| agreed.is_none_or(|log| *it + Minute::LENGTH >= log.start()));
            let known = counted.max(end(agreed.or(founded).max(word.undisputed)));
            let mut wait = wait_at_start(leap(known));
            if counted.is_some() {
                let (least, most) = WAIT_AFTER_STEP.into_inner();
                let most = if doubt.since < self.first_read_at + SETTLING { least } else { most };
                let unseconded = leap(known.max(end(word.seconded)));
                wait = wait.max((unseconded / LEAP_PER_WAIT).clamp(least, most));
            }
            if !env.reached(doubt.since + wait) {
                let earliest = counted.map(|it| it.min(shown));
                let latest = counted.max(Some(shown));
                let latest = if self.false_leaps > MOST_LEAPS { earliest } else { latest };
                return Bounds { earliest, latest, is_lasting: wait > LONGEST_WAIT_AT_START };
            }
            // What the clock has gained meanwhile is a step of its own.
            (self.believed_boot, self.doubt) = (Some(doubt.boot.min(boot)), None);
            self.update_doubt(env);
        }
        Bounds { earliest: Some(shown), latest: Some(shown), is_lasting: false }
    }
}

/// How long a validator that has just started doubts a clock which is so far ahead of the log.
pub(super) fn wait_at_start(leap: Duration) -> Duration {
    (leap / LEAP_PER_WAIT).min(LONGEST_WAIT_AT_START)
}
