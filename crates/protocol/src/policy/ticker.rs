//! When a lane ticks (rule T5).
//!
//! One tick is enough for a beat, so the seats take turns. A tick that waits for its votes holds up
//! all later batches of its lane. So an owner seals one only once a quorum has said, in answer to
//! its pings, that it would vote for it.

use std::time::Duration;

use tidelog_core::{Beat, ValidatorId, ValidatorSet};

use super::parameters::ordering::ticker::{FIRST_TURN, PUT_OFF, TURN};
use crate::env::Env;

#[derive(Default)]
pub(crate) struct Ticker {
    /// The beat after the head's.
    next: Beat,
    /// Whether another lane has a tick for it. Only the first counts, since a liar's may be false.
    is_put_off: bool,
    /// The peers that would vote for it.
    ready: ValidatorSet,
    /// Whether this lane's turn has come, and it waits for more of those.
    is_asking: bool,
    /// It seals no tick before this time, whatever has become of its last.
    rests_until: Duration,
}

impl Ticker {
    /// Another lane has offered a tick, or claims a certificate for one.
    pub fn on_tick(&mut self, beat: Beat) {
        self.is_put_off |= beat == self.next;
    }

    /// `peer` would vote for no beat beyond `highest`.
    pub fn on_report(&mut self, peer: ValidatorId, highest: Beat) {
        match highest >= self.next {
            true => _ = self.ready.insert(peer),
            false => self.ready.remove(peer),
        }
    }

    /// The peer may have restarted, and then counts its 10 s anew.
    pub fn on_connected(&mut self, peer: ValidatorId) {
        self.ready.remove(peer);
    }

    pub fn is_asking(&self) -> bool {
        self.is_asking
    }

    /// The beat to name now, if the head has had `beat` `since` then, and the lane `may_tick`.
    pub(super) fn due(
        &mut self,
        env: &mut Env,
        (beat, since): (Beat, Duration),
        may_tick: bool,
    ) -> Option<Beat> {
        if self.next != beat.next() {
            *self = Self { next: beat.next(), rests_until: self.rests_until, ..Self::default() };
        }
        let n = env.thresholds.n as u64;
        let place = (u64::from(env.me.0) + n - beat.0 % n) % n;
        let turn = since + FIRST_TURN + TURN * place as u32 + PUT_OFF * self.is_put_off.into();
        let has_turn = may_tick && env.reached(turn.max(self.rests_until));
        if !has_turn {
            // A peer that was ready long ago may have stopped since.
            self.ready = ValidatorSet::default();
        }
        self.is_asking = has_turn && self.ready.len() + 1 < env.thresholds.q;
        (has_turn && !self.is_asking).then_some(self.next)
    }

    pub fn on_sealed(&mut self, env: &Env) {
        self.rests_until = env.now + PUT_OFF;
    }
}
