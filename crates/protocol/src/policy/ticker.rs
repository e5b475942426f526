//! Which minute a lane names in its ticks, and which one entries wait for (rule X16).
//!
//! A tick is due whenever the lane's newest names another minute than it should. That covers a new minute, a start, a
//! new epoch, a void tick and a clock that was set back. The lanes take turns, so that their ticks come as no burst.

use std::time::Duration;

use tidelog_core::{BlockNumber, Minute, ValidatorId};

use super::parameters::ordering::ticker::{
    LONGEST_LAG, SHORTEST_INTERVAL, SLOWEST_TICK, SMALLEST_STEP, TURN,
};
use super::time_lag::TimeLag;
use super::trusted_clock::{Bounds, TrustedClock, wait_at_start};
use crate::clock::ClockReading;
use crate::env::Env;
use crate::wire::ClockClaim;

#[derive(Default)]
pub(crate) struct Ticker {
    /// Without it, no tick is ever due and nothing waits.
    clock: Option<TrustedClock>,
    /// What it made of that at the last look.
    time: Bounds,
    lag: Option<TimeLag>,
    /// A lag that begins before this is not waited for, or a clock that is seconds off would cost a wait in each minute.
    given_up_until: Duration,
    next_at: Duration,
}

impl Ticker {
    pub fn on_clock(&mut self, env: &Env, reading: ClockReading) {
        self.clock.get_or_insert(TrustedClock::new(env, reading)).on_reading(env, reading);
    }

    /// Holds the clock against the log's `agreed` time. All else goes by the last such look.
    pub fn look(&mut self, env: &mut Env, agreed: Option<Minute>) {
        let Some(clock) = &mut self.clock else { return };
        let undisputed = self.lag.as_ref().and_then(|it| it.undisputed(env));
        self.time = clock.bounds(env, agreed, undisputed);
        let Bounds { earliest, latest } = self.time;
        let has_time = env.rules.protocol.has_time()
            && (agreed.is_some() || env.first_block == BlockNumber(0));
        let needed = latest.map(|it| Minute::at(it.saturating_sub(LONGEST_LAG)));
        let Some(needed) = needed.filter(|it| has_time && agreed.unwrap_or_default() < *it) else {
            self.lag = None;
            return;
        };
        let leap = latest.zip(agreed).map(|(it, log)| it.saturating_sub(next(log).start()));
        let has_given_up = env.now < self.given_up_until;
        let lag = self.lag.get_or_insert_with(|| TimeLag::new(env, needed, has_given_up));
        // Peers that have just started doubt their clocks, and a tick may be behind a large batch on a thin link.
        let is_coming = lag.supported(env) > agreed;
        let ticks_take = leap.map(|it| if is_coming { SLOWEST_TICK } else { wait_at_start(it) });
        lag.update(env, needed, ticks_take.unwrap_or_default(), earliest != latest);
        if lag.has_given_up {
            self.given_up_until = env.now + Minute::LENGTH;
        }
    }

    /// The minute that the log must reach before it orders an entry, if it lacks one.
    pub fn awaited(&self, env: &Env) -> Option<Minute> {
        self.lag.as_ref().filter(|it| it.is_awaited(env)).map(|it| it.needed)
    }

    /// What to ask all peers now, if anything.
    pub fn question(&mut self, env: &mut Env) -> Option<ClockClaim> {
        self.lag.as_mut()?.question(env)
    }

    pub fn answer(&self, question: ClockClaim) -> ClockClaim {
        let (asked, Bounds { earliest, latest }) = (question.minute(), self.time);
        match Minute::at(latest.unwrap_or_default()) {
            own if own < asked => ClockClaim::Behind(own),
            _ if earliest < Some(asked.start()) => ClockClaim::Reached(asked),
            _ => ClockClaim::Sure(asked),
        }
    }

    pub fn on_answer(&mut self, env: &Env, peer: ValidatorId, answer: ClockClaim) {
        self.lag.iter_mut().for_each(|it| it.on_answer(env, peer, answer));
    }

    /// Enough ticks have their certificates, so only agreement is left to wait for.
    pub fn on_awaited_ticks(&mut self) {
        self.lag.iter_mut().for_each(TimeLag::on_ticks);
    }

    /// The minute to name now, if the log has the time `agreed`, and the lane's newest tick has `named` another.
    pub fn due(&mut self, env: &mut Env, agreed: Option<Minute>, named: Minute) -> Option<Minute> {
        let time = self.time.earliest.filter(|_| env.rules.protocol.has_time())?;
        let time = time.saturating_sub(TURN * env.me.0.into());
        let mut minute = Minute::at(time);
        let left = next(minute).start().saturating_sub(time);
        if !left.is_zero() {
            env.wake_at(env.now + left);
        }
        // A tick outlives its validator. So it skips no minute that most clocks have not reached, or false ones would add up.
        if let Some((lag, log)) = self.lag.as_ref().zip(agreed)
            && minute > next(log)
            && let supported = lag.supported(env)?
            && minute > next(supported)
        {
            minute = supported.max(log);
        }
        (minute != named && env.reached(self.next_at)).then_some(minute)
    }

    /// Whether the clock now shows that a `minute` which it has named is yet to come.
    pub fn contradicts(&self, env: &Env, minute: Minute) -> bool {
        self.clock
            .as_ref()
            .is_some_and(|it| it.shown(env).saturating_add(SMALLEST_STEP) < minute.start())
    }

    pub fn on_sealed(&mut self, env: &Env) {
        self.next_at = env.now + SHORTEST_INTERVAL;
    }
}

fn next(minute: Minute) -> Minute {
    Minute::at(minute.start() + Minute::LENGTH)
}
