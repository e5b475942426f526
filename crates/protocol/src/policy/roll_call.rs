//! Finding out within half a second that a leader has died or hangs (rule V2).
//!
//! A leader at work is heard from many times a second. When it is not, the next ping goes out at
//! once, as a roll call. That goes to everybody, for two reasons. The answers of a quorum show that
//! the fault is not at this end. And if a whole region has gone, the leaders of the later views are
//! found out together with the first.

use std::time::Duration;

use tidelog_core::{ValidatorId, ValidatorSet};

use super::parameters::ordering::links::{
    ABSENT, PINGS_PER_S, QUICK_ROLL_CALLS, QUIET, SHORTEST_PING_INTERVAL,
};
use crate::env::Env;

/// The usual time between two pings.
pub(super) fn ping_interval(env: &Env) -> Duration {
    (Duration::from_secs(env.thresholds.n as u64) / PINGS_PER_S).max(SHORTEST_PING_INTERVAL)
}

pub(super) struct RollCall {
    peers: Vec<Peer>,
    /// The leader that the next block waits for, and since when.
    awaited: Option<(ValidatorId, Duration)>,
    /// When the last ping left, and the last one that was brought forward.
    pinged_at: Duration,
    called_at: Duration,
    /// When the roll calls so far would have been over at the usual interval between pings.
    paid_at: Duration,
}

#[derive(Clone, Default)]
struct Peer {
    heard_at: Duration,
    /// When the first ping after that left.
    called_at: Option<Duration>,
    /// When the newest ping left that it has answered.
    answered: Option<Duration>,
}

impl RollCall {
    pub fn new(env: &Env) -> Self {
        let peers = vec![Peer::default(); env.thresholds.n];
        Self { peers, awaited: None, pinged_at: env.now, called_at: env.now, paid_at: env.now }
    }

    pub fn on_epoch(&mut self, env: &Env) {
        self.peers.resize(env.thresholds.n, Peer::default());
    }

    pub fn on_heard(&mut self, env: &Env, from: ValidatorId) {
        let peer = &mut self.peers[from.index()];
        (peer.heard_at, peer.called_at) = (env.now, None);
    }

    /// When the peer last sent anything.
    pub fn heard_at(&self, id: ValidatorId) -> Duration {
        self.peers[id.index()].heard_at
    }

    pub fn on_ping(&mut self, env: &Env, to: &ValidatorSet) {
        self.pinged_at = env.now;
        to.iter().for_each(|id| _ = self.peers[id.index()].called_at.get_or_insert(env.now));
        self.on_heard(env, env.me);
        self.on_pong(env.me, env.now);
    }

    pub fn on_pong(&mut self, from: ValidatorId, pinged_at: Duration) {
        let answered = &mut self.peers[from.index()].answered;
        *answered = Some(pinged_at).max(*answered);
    }

    /// Whether to ping now. Takes the leader that the next block waits for, and how long it needs to
    /// collect votes, since it may have nothing to say meanwhile.
    pub fn is_due(&mut self, env: &mut Env, awaited: Option<(ValidatorId, Duration)>) -> bool {
        self.awaited.take_if(|old| awaited.is_none_or(|new| new.0 != old.0));
        let Some((leader, round_trip)) = awaited else { return false };
        let (_, since) = *self.awaited.get_or_insert((leader, env.now));
        let due = since.max(self.peers[leader.index()].heard_at) + QUIET.max(round_trip * 5 / 4);
        let allowed = self.paid_at.saturating_sub(ping_interval(env) * (QUICK_ROLL_CALLS - 1));
        let allowed = allowed.max(self.called_at + SHORTEST_PING_INTERVAL);
        let is_due = self.pinged_at < due && env.reached(due.max(allowed));
        if is_due {
            self.called_at = env.now;
            self.paid_at = self.paid_at.max(env.now) + ping_interval(env);
        }
        is_due
    }

    /// Whether a peer that is a `round_trip` away has sent nothing at all since a ping that a quorum
    /// has answered, and has had the time.
    pub fn is_absent(&self, env: &Env, id: ValidatorId, round_trip: Duration) -> bool {
        let called_at = self.peers[id.index()].called_at;
        self.deadline(id, round_trip).is_some_and(|deadline| env.now >= deadline)
            && self.peers.iter().filter(|it| it.answered >= called_at).count() >= env.thresholds.q
    }

    /// When that time is over.
    pub fn deadline(&self, id: ValidatorId, round_trip: Duration) -> Option<Duration> {
        let peer = &self.peers[id.index()];
        Some((peer.called_at? + round_trip + QUIET).max(peer.heard_at + ABSENT))
    }
}
