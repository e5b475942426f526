//! Which minute a lane names in its ticks, and which one entries wait for (rule X16).
//!
//! A tick is due whenever the lane's newest names another minute than it should. That covers a new minute, a start, a
//! new epoch, a void tick and a clock that was set back. The lanes take turns, so that their ticks come as no burst.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Minute, ValidatorId};

use super::parameters::ordering::ticker::{
    ANSWERS_PER_S, LONGEST_LAG, SHORTEST_INTERVAL, SMALLEST_STEP, STALL, TURN,
};
use super::time_lag::{NextBlock, Silences, TimeLag};
use super::trusted_clock::{Bounds, TrustedClock};
use crate::clock::ClockReading;
use crate::env::{AwaitedTime, Env};
use crate::rate_limiter::RateLimiter;
use crate::wire::ClockClaim;

#[derive(Default)]
pub(crate) struct Ticker {
    /// Without it, no tick is ever due and nothing waits.
    clock: Option<TrustedClock>,
    /// What it made of that at the last look.
    time: Bounds,
    lag: Option<TimeLag>,
    silences: Silences,
    /// A peer that has used up its budget for other requests must still learn when to stop waiting.
    answer_budgets: BTreeMap<ValidatorId, RateLimiter>,
    next_at: Duration,
}

impl Ticker {
    pub fn on_clock(&mut self, env: &Env, reading: ClockReading) {
        self.clock.get_or_insert(TrustedClock::new(env, reading)).on_reading(env, reading);
    }

    /// Holds the clock against the log's `head`, and returns the minute that the log must reach before it orders an
    /// entry, if it lacks one. All else goes by the last such look.
    pub(super) fn look(
        &mut self,
        env: &mut Env,
        head: &FullBlock,
        next: NextBlock<impl FnOnce(&Env) -> Option<Minute>>,
    ) -> Option<AwaitedTime> {
        let (agreed, word) =
            (head.block.slot_time().minute(), self.lag.as_ref().map(|it| it.word(env)));
        self.time = self.clock.as_mut()?.bounds(env, agreed, word.unwrap_or_default());
        let has_time = env.rules.protocol.has_time()
            && !env.rules.protocol.has_timestamps()
            && (agreed.is_some() || env.first_block == BlockNumber(0));
        let overdue = |time: Option<Duration>| {
            Minute::at(time.unwrap_or_default().saturating_sub(LONGEST_LAG))
        };
        if !has_time || overdue(self.time.latest) <= agreed.unwrap_or_default() {
            self.silences.retain(|peer, _| Some(head.clocks.of(*peer)) < agreed);
            self.lag = None;
            return None;
        }
        let lag = self.lag.get_or_insert_with(|| TimeLag::new(env));
        lag.ask_about(env, overdue(self.time.latest));
        if self.time.is_lasting && lag.has_heard_peers() {
            self.time.latest = self.time.earliest;
        }
        let needed = overdue(self.time.latest);
        let doubts = self.time.earliest < Some(needed.start());
        let minute = lag.awaited(env, &self.silences, (agreed, needed), doubts, next)?;
        let is_supported = lag.supported(env) >= Some(minute);
        Some(AwaitedTime {
            minute,
            is_supported,
            head: head.block.number,
            clocks: head.clocks.clone(),
        })
    }

    /// What to ask all peers now, if anything.
    pub fn question(&mut self, env: &mut Env) -> Option<ClockClaim> {
        self.lag.as_mut()?.question(env)
    }

    pub fn answer(
        &mut self,
        env: &Env,
        peer: ValidatorId,
        question: ClockClaim,
    ) -> Option<ClockClaim> {
        let (asked, Bounds { earliest, latest, .. }) = (question.minute(), self.time);
        self.silences.remove(&peer);
        self.lag.iter_mut().for_each(|it| it.on_question(peer, asked));
        let budget = RateLimiter::new(ANSWERS_PER_S, STALL);
        let budget = self.answer_budgets.entry(peer).or_insert(budget);
        (budget.ready_at() <= env.now).then(|| budget.spend(env.now, 1))?;
        Some(match Minute::at(latest.unwrap_or_default()) {
            own if own < asked => ClockClaim::Behind(own),
            _ if earliest < Some(asked.start()) => ClockClaim::Reached(asked),
            _ => ClockClaim::Sure(asked),
        })
    }

    pub fn on_answer(&mut self, env: &Env, peer: ValidatorId, answer: ClockClaim) {
        self.silences.remove(&peer);
        self.lag.iter_mut().for_each(|it| it.on_answer(env, &mut self.silences, peer, answer));
    }

    /// The minute to name now, if the log has the time `agreed`, and the lane's newest tick has `named` another.
    pub fn due(&mut self, env: &mut Env, agreed: Option<Minute>, named: Minute) -> Option<Minute> {
        let time = self
            .time
            .earliest
            .filter(|_| env.rules.protocol.has_time() && !env.rules.protocol.has_timestamps())?;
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
