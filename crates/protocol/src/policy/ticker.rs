//! When to seal a tick (rule X16).
//!
//! One is due whenever the log has another minute for this lane than its clock shows. That covers a new minute, a start, a
//! new epoch, a void tick and a clock that was set back. The lanes take turns, so that their ticks come as no burst.

use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Minute};

use super::parameters::ordering::ticker::{FIRST_TIME_WAIT, SHORTEST_INTERVAL, TURN};
use crate::env::Env;

#[derive(Default)]
pub(crate) struct Ticker {
    /// The Unix time that the clock has last shown, and when. Without it, no tick is ever due.
    clock: Option<(Duration, Duration)>,
    next_at: Duration,
    /// When it was first seen that the log has a tick of this lane.
    first_ordered_at: Option<Duration>,
}

impl Ticker {
    pub fn on_clock(&mut self, env: &Env, unix_time: Duration) {
        self.clock = Some((unix_time, env.now));
    }

    /// The minute to name now, if the log has the minute `ordered` for this lane.
    pub fn due(&mut self, env: &mut Env, ordered: Minute) -> Option<Minute> {
        let (shown, at) = self.clock.filter(|_| env.rules.protocol.has_time())?;
        if ordered != Minute::UNKNOWN {
            env.reached(*self.first_ordered_at.get_or_insert(env.now) + FIRST_TIME_WAIT);
        }
        let time =
            shown.saturating_add(env.now.saturating_sub(at)).saturating_sub(TURN * env.me.0.into());
        let minute = Minute::at(time);
        let left = (minute.start() + Minute::LENGTH).saturating_sub(time);
        if !left.is_zero() {
            env.wake_at(env.now + left);
        }
        (minute != ordered && env.reached(self.next_at)).then_some(minute)
    }

    /// Whether clients' batches wait, so that they get the time on which a new cluster is about to agree. Liars can vote
    /// and never tick, while honest founders have yet to start. So the wait ends soon after ordering is seen to work.
    pub fn awaits_first_time(&self, env: &Env, head: &FullBlock) -> bool {
        head.block.time().is_none()
            && self.first_ordered_at.is_none_or(|at| env.now < at + FIRST_TIME_WAIT)
            && self.clock.is_some()
            && env.rules.protocol.has_time()
            && env.first_block == BlockNumber(0)
    }

    pub fn on_sealed(&mut self, env: &Env) {
        self.next_at = env.now + SHORTEST_INTERVAL;
    }
}
