//! A validator's clock: when it is believed, and which timestamps and beats it allows (rules T1,
//! T2, T4 and T5).
//!
//! The *count* is the time that was last believed, plus the uptime since. The *base* is the count
//! without its steps, and a wall clock is believed within a minute of it. Both last for one boot of
//! the machine. Only the wall clock ever sets the count, so liars cannot move a right clock.
//!
//! Peers move a base only until it reaches the time that they name, and nobody names a time beyond
//! the reach of its own base. So vouching takes no clock further than one could go alone.
//!
//! After a boot there is no base, and an outage looks just like a clock that is ahead. The
//! validator then votes by its wall clock unless its peers contradict that. It names no time, and
//! takes no plain transaction, until a new block or f + 1 peers agree with it and give it a base.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{Beat, Block, Timestamp, ValidatorId, ValidatorSet};

use crate::env::Env;
use crate::wire::ClockReport;

/// A vote waits until the timestamp is at most this far ahead of the clock. The rules call it d.
pub const MOST_AHEAD: Duration = Duration::from_millis(500);
/// A fresh cut gets no vote once its timestamp is further behind the clock than this.
pub const MOST_BEHIND: Duration = Duration::from_secs(2);
/// No lane is held up for a batch whose timestamp is further ahead than this.
pub const FAR_AHEAD: Duration = Duration::from_secs(5);
/// A transaction waits this long for the end of its validator's [trial](Clock::is_on_trial).
pub(crate) const WAIT_FOR_TRIAL: Duration = Duration::from_secs(5);
/// Two times agree if they differ by at most this much.
pub const LARGEST_STEP: Duration = Duration::from_secs(60);
/// No time further than this from the base is named. The rest of [`LARGEST_STEP`] lets a peer
/// believe a clock that differs a little from the named time.
const REACH: Duration = Duration::from_secs(55);
/// The base moves to the count this often, so that a clock which drifts can be corrected in steps.
const BASE_LASTS: Duration = Duration::from_secs(24 * 3600);
/// The least running time from one beat to the next.
pub const BEAT: Duration = Beat::LENGTH;
/// For how long the time that a peer has named vouches. Pings are more frequent in any cluster.
const RECENT: Duration = Duration::from_secs(30);
/// For how long an answer without a time counts at least. Its sender may have died since.
const UNNAMED_LASTS: Duration = Duration::from_secs(5);

/// One look at the machine's clocks. Until the next, both run on with the orderer's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// What the wall clock shows.
    pub wall: Timestamp,
    /// A time that nobody can set, and that runs on while the machine is suspended.
    pub uptime: Duration,
    /// Whether the operator has confirmed that `wall` is right.
    pub is_confirmed: bool,
}

/// Why a validator does not believe its wall clock (rule T4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockDoubt {
    /// What the wall clock shows.
    pub wall: Timestamp,
    /// What it would show if it had not been set. There is none after a boot.
    pub count: Option<Timestamp>,
    /// Whether f + 1 peers name the count, so that the validator goes on voting by that.
    pub is_seconded: bool,
}

/// What a validator has believed since its machine booted. It goes by the uptime, and so outlasts
/// an orderer and a process, but it means nothing in another boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockMemory {
    count: Anchor,
    base: Anchor,
}

impl ClockMemory {
    /// Whether its base is from this `uptime` or later, as after a confirmation that was given then.
    pub fn is_based_since(&self, uptime: Duration) -> bool {
        self.base.uptime >= uptime
    }

    /// Whether nothing but time has passed since the `earlier` one, so that it need not be stored.
    pub fn follows_from(&self, earlier: &Self) -> bool {
        let expected = earlier.count.at(self.count.uptime);
        self.base == earlier.base && gap(expected, self.count.time) <= MOST_AHEAD / 10
    }
}

/// A time, and the uptime at which it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Anchor {
    time: Timestamp,
    uptime: Duration,
}

impl Anchor {
    fn at(self, uptime: Duration) -> Timestamp {
        self.time.plus(uptime.saturating_sub(self.uptime))
    }
}

fn gap(a: Timestamp, b: Timestamp) -> Duration {
    a.since(b).max(b.since(a))
}

fn agree(a: Timestamp, b: Timestamp) -> bool {
    gap(a, b) <= LARGEST_STEP
}

/// What a peer's clock shows at least and at most, however the delays were split.
#[derive(Clone, Copy)]
struct PeerClock {
    least: Timestamp,
    most: Timestamp,
    is_recent: bool,
}

/// The greatest value that f + 1 of `values` reach.
fn reached_by_f_plus_1(env: &Env, values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(env.thresholds.f)
}

/// All its answers are as of the last [look](Self::look).
#[derive(Default)]
pub(crate) struct Clock {
    /// The last reading, and the orderer's time then.
    reading: Option<(ClockReading, Duration)>,
    pub memory: Option<ClockMemory>,
    /// See [`Setup::is_hasty`](crate::Setup::is_hasty).
    pub is_hasty: bool,
    /// What each peer has last named, and how old that was at most when it came.
    named: BTreeMap<ValidatorId, (Anchor, Duration)>,
    /// The peers that have answered a ping in this run, with a time or without.
    answered: ValidatorSet,
    /// The peers whose last answer had no time, each with the uptime and the head's time then.
    unnamed: BTreeMap<ValidatorId, (Duration, Timestamp)>,
    wall: Timestamp,
    uptime: Duration,
    believes: bool,
    is_seconded: bool,
    /// Whether f + 1 peers are far behind the wall clock, and are most of all whose answers count.
    is_outvoted: bool,
    /// The time that f + 1 peers have then reached.
    outvoted_by: Option<Timestamp>,
    /// What the wall clock showed when it last lacked a base or was outvoted, or else at the start.
    on_trial_since: Option<Timestamp>,
    /// The orderer's time at the last look that found the clock on trial, or that ended the trial.
    pub tried_until: Option<Duration>,
    /// Whether it believes a wall clock that is far beyond the head, and that nothing bears out.
    is_guessing: bool,
    head_time: Timestamp,
    /// The head's beat, and since when this run has had it.
    beat: Option<(Beat, Duration)>,
}

impl Clock {
    pub fn on_reading(&mut self, now: Duration, reading: ClockReading) {
        self.reading = Some((reading, now));
    }

    /// Takes what a `peer` says its clock shows, in an answer that took this `round_trip`. An
    /// answer to no recent ping may be of any age, so it only ends what the peer said long ago.
    pub fn on_named(
        &mut self,
        peer: ValidatorId,
        time: Option<Timestamp>,
        round_trip: Option<Duration>,
    ) {
        self.answered.insert(peer);
        let uptime = self.uptime;
        let has_recent = self.named.get(&peer).is_some_and(|(it, _)| uptime <= it.uptime + RECENT);
        match (time, round_trip.filter(|it| *it <= RECENT)) {
            (Some(time), Some(age)) => _ = self.named.insert(peer, (Anchor { time, uptime }, age)),
            (Some(_), None) if has_recent => {}
            _ => _ = self.named.remove(&peer),
        }
        match self.named.contains_key(&peer) {
            true => self.unnamed.remove(&peer),
            false => self.unnamed.insert(peer, (uptime, self.head_time)),
        };
    }

    /// The seats may have other holders from now on.
    pub fn forget_peers(&mut self) {
        (self.named, self.unnamed, self.answered) = Default::default();
    }

    /// Applies rule T4 at `env.now`. A `head` vouches for the wall clock only if it `is_known`: the
    /// genesis on an empty disk must not be taken for a log that has no time yet.
    pub fn look(&mut self, env: &Env, head: &Block, is_known: bool) {
        let was_on_trial = self.is_on_trial();
        let head_time = head.time().unwrap_or(Timestamp::NONE);
        let has_new_time = self.beat.is_some() && head_time > self.head_time;
        self.head_time = head_time;
        if self.beat.is_none_or(|(beat, _)| beat != head.beat()) {
            self.beat = Some((head.beat(), env.now));
        }
        let Some((reading, read_at)) = &mut self.reading else { return };
        let is_confirmed = std::mem::take(&mut reading.is_confirmed);
        let uptime = reading.uptime + env.now.saturating_sub(*read_at);
        let wall = Anchor { time: reading.wall, uptime: reading.uptime }.at(uptime);
        (self.wall, self.uptime) = (wall, uptime);

        // A live peer with a right clock gets a base from a new time, and answers again.
        self.unnamed.retain(|_, (at, time)| uptime <= *at + UNNAMED_LASTS || head_time <= *time);
        self.is_outvoted = self.peers_are_far_behind(env, wall);
        let named = self.peers().map(|it| it.least.since(Timestamp::NONE));
        let named = reached_by_f_plus_1(env, named).map(|it| Timestamp::NONE.plus(it));
        self.outvoted_by = named.filter(|_| self.is_outvoted);

        let count = Anchor { time: wall, uptime };
        let fits_the_head = is_known && head.time().is_none_or(|time| agree(time, wall));
        let base = match self.memory {
            _ if is_confirmed => Some(count),
            Some(memory) => self.base_that_bears_the_wall_clock(env, memory),
            // The stored head does not count, since a machine may boot with the time of its halt.
            None => {
                ((fits_the_head && has_new_time) || self.peers_name(env, wall)).then_some(count)
            }
        };
        let near =
            self.peers().filter(|it| it.is_recent && it.least.plus(FAR_AHEAD) >= wall).count();
        let is_suspect = self.memory.is_none() || self.is_outvoted;
        if is_confirmed || (!is_suspect && near + 1 >= env.thresholds.q) {
            self.on_trial_since = Some(Timestamp::NONE);
        } else {
            let since = self.on_trial_since.filter(|it| !is_suspect && *it <= wall);
            self.on_trial_since = since.or(Some(wall));
        }
        if was_on_trial || self.is_on_trial() {
            self.tried_until = Some(env.now);
        }
        if let Some(base) = base {
            self.memory = Some(ClockMemory { count, base });
        }
        // It must not stamp a batch in the moment before its peers can contradict it.
        let has_asked = self.answered.len() + 1 >= env.thresholds.q;
        self.believes = match self.memory {
            Some(_) => base.is_some(),
            None => !self.is_outvoted && (fits_the_head || has_asked),
        };
        self.is_guessing =
            self.believes && self.memory.is_none() && !fits_the_head && wall > head_time;
        self.is_seconded =
            !self.believes && self.count().is_some_and(|it| self.peers_name(env, it));
    }

    /// The base to go on with, if the wall clock is to be believed.
    fn base_that_bears_the_wall_clock(&self, env: &Env, memory: ClockMemory) -> Option<Anchor> {
        let Self { wall, uptime, .. } = *self;
        let count = memory.count.at(uptime);
        let mut base = match uptime >= memory.base.uptime + BASE_LASTS {
            true => Anchor { time: count, uptime },
            false => memory.base,
        };
        let from = base.at(uptime);
        if let Some(lacking) = gap(from, wall).checked_sub(REACH) {
            let beyond_reach = self.vouchers(wall).map(|peer| match wall > from {
                true => peer.least.since(from.plus(REACH)),
                false => from.minus(REACH).since(peer.most),
            });
            let by = reached_by_f_plus_1(env, beyond_reach).unwrap_or_default().min(lacking);
            if !by.is_zero() {
                let time = if wall > from { from.plus(by) } else { from.minus(by) };
                base = Anchor { time, uptime };
            }
        }
        let is_borne = agree(count, wall) || self.peers_name(env, wall);
        (is_borne && agree(base.at(uptime), wall)).then_some(base)
    }

    fn count(&self) -> Option<Timestamp> {
        self.memory.map(|it| it.count.at(self.uptime))
    }

    fn peers(&self) -> impl Iterator<Item = PeerClock> {
        self.named.values().map(|(named, round_trip)| {
            let least = named.at(self.uptime);
            let is_recent = self.uptime <= named.uptime + RECENT;
            PeerClock { least, most: least.plus(*round_trip), is_recent }
        })
    }

    /// Whether f + 1 peers are far behind `time`, and are most of all whose answers count.
    fn peers_are_far_behind(&self, env: &Env, time: Timestamp) -> bool {
        let behind = self.peers().filter(|it| it.most.plus(FAR_AHEAD) < time).count();
        behind > env.thresholds.f.max(self.named.len() + self.unnamed.len() - behind + 1)
    }

    /// The peers that have recently agreed with `time`.
    fn vouchers(&self, time: Timestamp) -> impl Iterator<Item = PeerClock> {
        self.peers().filter(move |it| it.is_recent && agree(it.least, time))
    }

    /// Whether f + 1 peers have recently agreed with `time`.
    fn peers_name(&self, env: &Env, time: Timestamp) -> bool {
        self.vouchers(time).count() > env.thresholds.f
    }

    /// How far the wall clock is ahead of f + 1 peers, or if negative behind them, however the
    /// delays were split. No vote rests on it.
    pub fn ahead_ms(&self, env: &Env) -> i64 {
        let ms = |gap: fn(PeerClock, Timestamp) -> Duration| {
            let gaps = self.peers().filter(|it| it.is_recent).map(|it| gap(it, self.wall));
            reached_by_f_plus_1(env, gaps).map_or(0, |it| it.as_millis() as i64)
        };
        ms(|peer, wall| wall.since(peer.most)) - ms(|peer, wall| peer.least.since(wall))
    }

    /// The timestamp to put on a batch or a cut. There is none while the clock is in doubt, or
    /// while the peers would make it wait for long.
    pub fn believed(&self) -> Option<Timestamp> {
        (self.believes && !self.is_outvoted).then_some(self.wall)
    }

    /// The timestamp for transactions. They can never get an earlier one, so neither a guess will do
    /// nor a clock that is [on trial](Self::is_on_trial).
    pub fn for_transactions(&self) -> Option<Timestamp> {
        self.believed().filter(|_| !self.is_guessing && !self.is_on_trial())
    }

    /// Whether neither the log nor a quorum has come near the wall clock since it was last suspect.
    /// The peers outvote a fast clock before either does.
    pub fn is_on_trial(&self) -> bool {
        !self.is_hasty && self.on_trial_since.is_none_or(|it| it > self.head_time.plus(FAR_AHEAD))
    }

    /// Whether there is no such timestamp for another reason than that the peers have yet to answer.
    pub fn refuses_transactions(&self) -> bool {
        self.is_outvoted || self.is_guessing || (self.memory.is_some() && !self.believes)
    }

    /// Whether the voters would long hold up an own batch with this `timestamp`.
    pub fn is_far_ahead(&self, timestamp: Timestamp) -> bool {
        self.known().is_some() && !self.is_within(timestamp, FAR_AHEAD)
    }

    /// Whether the peers outvote both the wall clock and `timestamp`, and so would long wait for it.
    pub fn is_outvoted(&self, env: &Env, timestamp: Timestamp) -> bool {
        self.is_outvoted && timestamp > self.head_time && self.peers_are_far_behind(env, timestamp)
    }

    pub fn doubt(&self) -> Option<ClockDoubt> {
        let Self { wall, is_seconded, .. } = *self;
        (!self.believes).then(|| ClockDoubt { wall, count: self.count(), is_seconded })
    }

    /// The one time that it votes by, if it has one.
    pub fn known(&self) -> Option<Timestamp> {
        if self.is_seconded { self.count() } else { self.believes.then_some(self.wall) }
    }

    /// The time that has surely come.
    fn earliest(&self) -> Option<Timestamp> {
        self.known().or(self.count().or(self.outvoted_by).min(Some(self.wall)))
    }

    /// The time that may have come.
    fn latest(&self) -> Timestamp {
        self.known().or(self.count().max(Some(self.wall))).unwrap_or(self.wall)
    }

    /// Whether `timestamp` is at most `slack` ahead of the clock, or at most the head's time.
    pub fn is_within(&self, timestamp: Timestamp, slack: Duration) -> bool {
        timestamp <= self.head_time || self.earliest().is_some_and(|it| timestamp <= it.plus(slack))
    }

    /// The same, and if not, there will be a poll when it is.
    pub fn has_reached(&self, env: &mut Env, timestamp: Timestamp, slack: Duration) -> bool {
        let has_reached = self.is_within(timestamp, slack);
        if let Some(earliest) = self.earliest().filter(|_| !has_reached) {
            env.wake_at(env.now + timestamp.since(earliest.plus(slack)));
        }
        has_reached
    }

    /// Whether a fresh cut with this `timestamp` is too old for a lock vote (rule T2).
    pub fn is_stale(&self, timestamp: Timestamp) -> bool {
        self.latest() > timestamp.plus(MOST_BEHIND)
    }

    /// Whether a fresh cut with this `timestamp` has come too early to be waited for (rule T2).
    pub fn is_premature(&self, timestamp: Timestamp) -> bool {
        self.earliest().is_some() && !self.is_within(timestamp, 2 * MOST_AHEAD)
    }

    pub fn is_beyond_head(&self, timestamp: Timestamp) -> bool {
        timestamp > self.head_time
    }

    /// Whether a fresh cut with this `timestamp` may get a lock vote now (rule T2).
    pub fn allows_cut(&self, env: &mut Env, timestamp: Timestamp) -> bool {
        self.reading.is_some()
            && !self.is_stale(timestamp)
            && self.has_reached(env, timestamp, MOST_AHEAD)
    }

    /// The head's beat, and the orderer's time since which it has had that.
    pub fn beat(&self) -> (Beat, Duration) {
        self.beat.expect("the orderer looks at the clock when it starts")
    }

    /// The highest beat that it would vote for (rule T5).
    fn highest_beat(&self, now: Duration) -> Beat {
        let (beat, since) = self.beat();
        if now >= since + BEAT { beat.next() } else { beat }
    }

    /// Whether a tick of this `beat` may get a vote. If it needs only time, there will be a poll.
    pub fn allows_tick(&self, env: &mut Env, beat: Beat) -> bool {
        env.reached(self.beat().1 + BEAT);
        beat <= self.highest_beat(env.now)
    }

    /// What it says in answer to a ping.
    pub fn report(&self, now: Duration) -> ClockReport {
        let base = self.memory.filter(|_| self.believes).map(|it| it.base.at(self.uptime));
        let time = base.map(|base| self.wall.clamp(base.minus(REACH), base.plus(REACH)));
        ClockReport { time, beat: self.highest_beat(now) }
    }
}
