//! When to seal a tick (rule X16).
//!
//! One is due whenever the log has another minute for this lane than its clock shows. That covers a new minute, a start, a
//! new epoch, a void tick and a clock that was set back. The lanes take turns, so that their ticks come as no burst.

use std::time::Duration;

use tidelog_core::{Block, BlockNumber, Minute};

use super::parameters::ordering::ticker::{SHORTEST_INTERVAL, TURN};
use crate::env::Env;

#[derive(Default)]
pub(crate) struct Ticker {
    /// The Unix time that the clock has last shown, and when. Without it, no tick is ever due.
    clock: Option<(Duration, Duration)>,
    next_at: Duration,
}

impl Ticker {
    pub fn on_clock(&mut self, env: &Env, unix_time: Duration) {
        self.clock = Some((unix_time, env.now));
    }

    /// The minute to name now, if the log has the minute `ordered` for this lane.
    pub fn due(&self, env: &mut Env, ordered: Minute) -> Option<Minute> {
        let (shown, at) = self.clock.filter(|_| env.rules.protocol.has_time())?;
        let time =
            shown.saturating_add(env.now.saturating_sub(at)).saturating_sub(TURN * env.me.0.into());
        let minute = Minute::at(time);
        let left = (minute.start() + Minute::LENGTH).saturating_sub(time);
        if !left.is_zero() {
            env.wake_at(env.now + left);
        }
        (minute != ordered && env.reached(self.next_at)).then_some(minute)
    }

    /// Whether clients' batches wait, because a new cluster is about to agree on its first time. Those of an honest
    /// validator thus always have one. It takes no more validators than ordering does.
    pub fn awaits_first_time(&self, env: &Env, head: &Block) -> bool {
        head.time().is_none()
            && self.clock.is_some()
            && env.rules.protocol.has_time()
            && env.first_block == BlockNumber(0)
    }

    pub fn on_sealed(&mut self, env: &Env) {
        self.next_at = env.now + SHORTEST_INTERVAL;
    }
}
