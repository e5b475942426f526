//! Round trips: to each peer as this validator measures them, and between peers as they report them.
//!
//! A ping carries a nonce, so a peer can seem farther away than it is, and never nearer. How well a
//! peer is placed is what the *others* have measured to it. The q-th lowest of their reports lies
//! between two honest ones, whatever f liars say. Of itself a peer can only say that it is worse.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{ValidatorId, ValidatorSet};

use super::parameters::ordering::links::*;
use super::parameters::ordering::overload::PING_INTERVAL;
use super::relays;
use super::roll_call::{RollCall, ping_interval};
use crate::env::Env;
use crate::wire::RoundTrips;

/// Of the pings that a peer has not answered, the oldest are remembered, and the last.
const MOST_UNANSWERED: usize = 16;

pub(super) struct Links {
    links: Vec<Link>,
    /// The nonces of the pings that may still be answered, and when they left.
    pings: VecDeque<(u64, Duration)>,
    quorum_round_trip: Duration,
    usual_quorum_round_trip: Duration,
    lag: Duration,
    /// Whether the next ping has news, and so goes to those that are behind too.
    has_news: bool,
    /// How long its link takes for what a leader sends about one block, as of `rated_at`.
    leader_send_time: Duration,
    rated_at: Duration,
    next_ping: Duration,
    busy_until: Duration,
    /// The same, going only by the ordered batches that are no ticks.
    worked_until: Duration,
    roll_call: Option<RollCall>,
    /// As of the last ping: the relays, and who is near this validator.
    pub relays: ValidatorSet,
    pub neighbours: ValidatorSet,
}

#[derive(Clone, Default)]
struct Link {
    round_trip: Option<Duration>,
    /// When the pings left that it has yet to answer, oldest first.
    unanswered: VecDeque<Duration>,
    /// How long its last pong took, however long that was. A peer that has sent none may not even
    /// be connected, and so is not taken to be behind.
    last_delay: Option<Duration>,
    /// When a pong of its last left it with no repeats to catch up on.
    up_to_date_at: Duration,
    /// The peer's last report.
    report: RoundTrips,
    /// The peer's round trip to a quorum, by the others' reports.
    to_quorum: Option<Duration>,
}

impl Link {
    fn answers(&self, now: Duration) -> bool {
        let wait = 2 * self.round_trip.unwrap_or_default() + SILENT;
        self.unanswered.front().is_none_or(|since| now < *since + wait)
    }

    fn owed_for(&self, now: Duration) -> Duration {
        let since = self.last_delay.and(self.unanswered.front());
        since.map_or(Duration::ZERO, |since| now.saturating_sub(*since))
    }

    /// Whether another ping is worth its cost. The intervals double while the pong is owed.
    fn wants_ping(&self, now: Duration) -> bool {
        let (owed_for, last) = (self.owed_for(now), self.unanswered.back());
        let interval = (owed_for / 2).min(LONGEST_PING_INTERVAL);
        owed_for < BEHIND || last.is_none_or(|last| now >= *last + interval)
    }

    fn behind_from(&self) -> Option<Duration> {
        let oldest = self.unanswered.front().map(|since| *since + BEHIND);
        if self.last_delay? >= BEHIND { Some(Duration::ZERO) } else { oldest }
    }
}

/// The `place`-th shortest of `times`, counting from 1. `None` is longer than any.
fn nth(times: impl Iterator<Item = Option<Duration>>, place: usize) -> Option<Duration> {
    let mut times: Vec<_> = times.flatten().collect();
    (times.len() >= place).then(|| *times.select_nth_unstable(place - 1).1)
}

impl Links {
    pub fn new(env: &Env) -> Self {
        let mut links = Self {
            links: Vec::new(),
            pings: VecDeque::new(),
            quorum_round_trip: Duration::ZERO,
            usual_quorum_round_trip: Duration::ZERO,
            lag: Duration::ZERO,
            has_news: false,
            leader_send_time: Duration::ZERO,
            rated_at: env.now,
            next_ping: env.now,
            worked_until: Duration::ZERO,
            busy_until: env.now + PING_WHILE_IDLE,
            roll_call: Some(RollCall::new(env)),
            relays: ValidatorSet::default(),
            neighbours: ValidatorSet::default(),
        };
        links.on_epoch(env);
        links
    }

    /// Takes up the epoch's number of seats, and keeps what is measured of those that stay.
    pub fn on_epoch(&mut self, env: &Env) {
        self.links.resize(env.thresholds.n, Link::default());
        if let Some(own) = self.links.get_mut(env.me.index()) {
            own.round_trip = Some(Duration::ZERO);
        }
        self.roll_call.iter_mut().for_each(|it| it.on_epoch(env));
        self.relays.keep_only(&env.everyone());
        self.neighbours.keep_only(&env.everyone());
    }

    pub fn with_roll_calls(self, are_on: bool) -> Self {
        Self { roll_call: self.roll_call.filter(|_| are_on), ..self }
    }

    /// How long it takes this validator to hear back from a quorum, queues included.
    pub fn quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// The quorum round trip that q validators have or beat, or zero if that is not known.
    pub fn usual_quorum_round_trip(&self) -> Duration {
        self.usual_quorum_round_trip
    }

    /// How long a quorum takes to answer just now. A pong counts however late it is, and one that
    /// is owed counts with the age that it had at the peer's last message. So this goes on growing
    /// when the round trips can tell no more. Silence is left to the [outage](super::outage).
    pub fn lag(&self) -> Duration {
        self.lag
    }

    /// The quorum round trip of a validator if it were the leader, unless it is unfit for that. A
    /// thin link has short round trips only while it is empty, and a leader's messages would fill it.
    pub fn round_trip_as_leader(&self, env: &Env, id: ValidatorId) -> Option<Duration> {
        let link = Some(&self.links[id.index()]).filter(|_| self.is_present(env, id))?;
        let to_quorum = if id == env.me { self.quorum_round_trip } else { link.to_quorum? };
        Some(to_quorum + link.report.get(id)?)
    }

    /// If the link has collapsed, its peers learn of that at once. The mesh's estimate grows while
    /// nothing tests it, so a link that was thin is trusted with the lead again only slowly.
    pub fn on_link_rate(&mut self, env: &Env, bytes_per_s: f64) {
        let bytes = LEADER_BYTES * self.links.len() as f64;
        let passed = env.now - std::mem::replace(&mut self.rated_at, env.now);
        let kept = self.leader_send_time.mul_f64((-TRUST_GROWTH * passed.as_secs_f64()).exp());
        self.leader_send_time = Duration::from_secs_f64(bytes / bytes_per_s).max(kept);
        let reported = self.links.get(env.me.index()).and_then(|it| it.report.get(env.me));
        if reported.is_some_and(|it| self.leader_send_time.min(RoundTrips::LONGEST) > it + THIN) {
            (self.next_ping, self.has_news) = (env.now, true);
        }
    }

    /// Whether the own link has lately been too thin to lead with.
    pub fn is_thin(&self) -> bool {
        self.leader_send_time > THIN
    }

    /// Whether `peer` says that its uplink is much thinner than this validator's. By that word it
    /// can only lose its own turn.
    pub fn is_too_thin_to_lead(&self, peer: ValidatorId) -> bool {
        let reported = self.links[peer.index()].report.get(peer);
        reported.is_some_and(|it| it > self.leader_send_time + THIN)
    }

    /// The smoothed round trip to `peer`, or zero before the first answer.
    pub fn round_trip(&self, peer: ValidatorId) -> Duration {
        self.links[peer.index()].round_trip.unwrap_or_default()
    }

    pub fn answers(&self, peer: ValidatorId, now: Duration) -> bool {
        self.links[peer.index()].answers(now)
    }

    /// Whether `peer` has stopped answering while a quorum has not, which puts the fault at its end.
    pub fn has_gone_silent(&self, env: &Env, peer: ValidatorId) -> bool {
        !self.is_present(env, peer)
            && self.links.iter().filter(|link| link.answers(env.now)).count() >= env.thresholds.q
    }

    /// Whether `peer` answers pings, and has missed no roll call. An overloaded validator would take
    /// its own delays for the peer's, which is most likely as busy. So any message will do for it.
    pub fn is_present(&self, env: &Env, peer: ValidatorId) -> bool {
        let link = &self.links[peer.index()];
        let called = self.roll_call.as_ref().zip(link.round_trip);
        if env.is_overloaded() {
            let is_heard = called.is_some_and(|(it, _)| env.now < it.heard_at(peer) + 2 * SILENT);
            return is_heard || link.answers(env.now);
        }
        link.answers(env.now) && !called.is_some_and(|(it, time)| it.is_absent(env, peer, time))
    }

    /// Whether more than f peers have sent nothing at all since a ping, and have had the time.
    pub fn is_quorum_silent(&self, env: &Env) -> bool {
        let deadline = |id: ValidatorId| {
            self.roll_call.as_ref()?.deadline(id, self.links[id.index()].round_trip?)
        };
        let silent = env.thresholds.validators().filter_map(deadline).filter(|it| env.now >= *it);
        silent.count() > env.thresholds.n - env.thresholds.q
    }

    /// Whether q validators, this one included, have sent anything after `time`.
    pub fn has_heard_quorum_since(&self, env: &Env, time: Duration) -> bool {
        let is_heard = |id| self.roll_call.as_ref().is_none_or(|it| it.heard_at(id) > time);
        let heard = env.thresholds.validators().filter(|id| *id == env.me || is_heard(*id));
        heard.count() >= env.thresholds.q
    }

    /// Takes the leader that the next block waits for, and calls the roll if that is quiet.
    pub fn wait_for(&mut self, env: &mut Env, leader: Option<ValidatorId>) {
        if leader.is_some() {
            let delays = env.thresholds.validators().zip(&self.links).map(|(id, link)| {
                let heard_at = self.roll_call.as_ref().map_or(env.now, |it| it.heard_at(id));
                link.last_delay.max(Some(link.owed_for(heard_at)))
            });
            self.lag = nth(delays, env.thresholds.q).unwrap_or_default().min(LONGEST_LAG);
        }
        let leader = leader.filter(|it| *it != env.me && !env.is_overloaded());
        let Some(roll_call) = &mut self.roll_call else { return };
        let awaited = leader.map(|it| (it, &self.links[it.index()]));
        if roll_call.is_due(env, awaited.map(|(id, it)| (id, it.to_quorum.unwrap_or_default()))) {
            self.next_ping = env.now;
        }
        if let Some(deadline) = awaited.and_then(|(id, it)| roll_call.deadline(id, it.round_trip?))
        {
            env.reached(deadline);
        }
    }

    /// Has the next ping leave at once.
    pub fn hurry(&mut self, env: &Env) {
        self.next_ping = env.now;
    }

    pub fn on_heard(&mut self, env: &Env, from: ValidatorId) {
        self.roll_call.iter_mut().for_each(|it| it.on_heard(env, from));
    }

    pub fn on_report(&mut self, from: ValidatorId, report: RoundTrips) {
        self.links[from.index()].report = report;
    }

    /// The pings that were under way may be lost, so the next is not put off.
    pub fn on_connected(&mut self, env: &mut Env, peer: ValidatorId) {
        let link = &mut self.links[peer.index()];
        link.unanswered.truncate(1);
        env.laggards.skipped.remove(peer);
    }

    pub fn on_pong(&mut self, env: &mut Env, from: ValidatorId, nonce: u64) -> Option<Duration> {
        let &(_, sent) = self.pings.iter().rfind(|ping| ping.0 == nonce)?;
        let (link, sample) = (&mut self.links[from.index()], env.now.saturating_sub(sent));
        if sample <= LONGEST_DELAY {
            // A shorter sample weighs more, because a queue that has drained leaves no trace.
            link.round_trip = Some(match link.round_trip {
                Some(old) if sample > old => (old * 3 + sample) / 4,
                Some(old) if sample + BEHIND > old => (old + sample * 3) / 4,
                _ => sample,
            });
        }
        link.unanswered.retain(|it| *it > sent);
        link.last_delay = Some(sample);
        env.laggards.expect(from, link.behind_from());
        self.roll_call.iter_mut().for_each(|it| it.on_pong(from, sent));
        if let Some(round_trip) = nth(self.measured(env), env.thresholds.q) {
            self.quorum_round_trip = round_trip;
        }
        Some(sample)
    }

    /// Whether a `peer` that repeats have left out is to be sent them, now that it has answered.
    /// One that stays behind gets them too, but too seldom for its queue to grow by them.
    pub fn has_caught_up(&mut self, env: &mut Env, peer: ValidatorId) -> bool {
        let link = &mut self.links[peer.index()];
        let rest = match env.is_overloaded() {
            true => LONGEST_LAG,
            false => link.last_delay.unwrap_or_default().min(LONGEST_LAG) * ROUND_TRIPS_PER_REPEAT,
        };
        let is_skipped = env.laggards.skipped.contains(peer);
        let is_due = is_skipped && env.now >= link.up_to_date_at + rest;
        if is_due || !is_skipped {
            link.up_to_date_at = env.now;
            env.laggards.skipped.remove(peer);
        }
        is_due
    }

    fn measured(&self, env: &Env) -> impl Iterator<Item = Option<Duration>> {
        let now = env.now;
        self.links.iter().map(move |link| link.round_trip.filter(|_| link.answers(now)))
    }

    /// A block has ordered some batches. Pings do not go on after ticks, or no cluster would ever be quiet.
    pub fn on_ordered(&mut self, env: &Env, are_all_ticks: bool) {
        match are_all_ticks {
            true => self.busy_until = self.busy_until.min(self.worked_until),
            false => self.worked_until = env.now + PING_WHILE_IDLE,
        }
    }

    /// The receivers, the nonce and the report of a ping, if one is due. Pings go on while there is
    /// work, and for a little after. Then they go only to those that repeats have left out. `fit`
    /// says whether this validator could lead.
    pub fn ping(
        &mut self,
        env: &mut Env,
        busy: bool,
        fit: bool,
    ) -> Option<(ValidatorSet, u64, RoundTrips)> {
        if busy {
            self.busy_until = env.now + PING_WHILE_IDLE;
        }
        let is_idle = env.now >= self.busy_until;
        ((!is_idle || !env.laggards.skipped.is_empty()) && env.reached(self.next_ping))
            .then_some(())?;
        let least = if env.is_overloaded() { PING_INTERVAL } else { Duration::ZERO };
        self.next_ping = env.now + ping_interval(env).max(least);
        env.wake_at(self.next_ping);
        let has_news = std::mem::take(&mut self.has_news);
        let is_due = |id: &ValidatorId| {
            (!is_idle || env.laggards.skipped.contains(*id))
                && (has_news || self.links[id.index()].wants_ping(env.now))
        };
        let peers = env.thresholds.validators().filter(|id| *id != env.me);
        let to = ValidatorSet::from_iter(peers.clone().filter(is_due));
        // A peer that is spared this ping still owes its answer to an earlier one.
        let is_called =
            |id: &ValidatorId| to.contains(*id) || !self.links[id.index()].unanswered.is_empty();
        let called = ValidatorSet::from_iter(peers.filter(is_called));
        self.roll_call.iter_mut().for_each(|it| it.on_ping(env, &called));
        if to.is_empty() {
            return None;
        }

        let mut times: Vec<_> = self.measured(env).collect();
        times[env.me.index()] = fit.then_some(self.leader_send_time);
        let (nonce, report) = (env.rng.random(), RoundTrips::from_iter(times));
        self.on_report(env.me, report.clone());
        self.weigh_reports(env);
        self.pings.retain(|(_, sent)| env.now < *sent + 2 * LONGEST_LAG);
        self.pings.push_back((nonce, env.now));
        for peer in to.iter() {
            let link = &mut self.links[peer.index()];
            link.unanswered.truncate(MOST_UNANSWERED - 1);
            link.unanswered.push_back(env.now);
            env.laggards.expect(peer, link.behind_from());
        }
        Some((to, nonce, report))
    }

    fn weigh_reports(&mut self, env: &Env) {
        let (validators, q) = (env.thresholds.validators(), env.thresholds.q);
        let current: Vec<_> = validators.clone().filter(|id| self.answers(*id, env.now)).collect();
        for id in validators {
            let others = current.iter().filter(|other| **other != id);
            let reports = others.map(|other| self.links[other.index()].report.get(id));
            self.links[id.index()].to_quorum = nth(reports, q - 1);
        }
        let usual = nth(self.links.iter().map(|link| link.to_quorum), q);
        self.usual_quorum_round_trip = usual.unwrap_or_default();
        let report = |id: ValidatorId| &self.links[id.index()].report;
        let candidates = current.iter().filter(|_| self.usual_quorum_round_trip >= FAR);
        self.relays = relays::choose(env, candidates.map(|id| (*id, report(*id))));
        self.neighbours = relays::neighbours(env, env.me, report(env.me));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    #[test]
    fn a_link_that_was_thin_is_trusted_with_the_lead_again_only_after_minutes() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let mut links = Links::new(&env);
        let mut trusted = |seconds, estimate| {
            env.now = Duration::from_secs(seconds);
            links.on_link_rate(&env, estimate);
            4.0 * LEADER_BYTES / links.leader_send_time.as_secs_f64()
        };
        assert_eq!([trusted(1, 25e6), trusted(2, 1e6)].map(f64::round), [25e6, 1e6]);
        assert!(trusted(42, 25e6) < 4e6);
        assert_eq!(trusted(122, 25e6).round(), 25e6);
    }
}
