//! A validator's clock: when it is believed, and which timestamps and beats it allows (rules T1,
//! T2, T4 and T5).
//!
//! The *count* is the time that was last believed, plus the uptime since. Only the wall clock ever
//! sets it. The log and the peers can give a reason to believe the wall clock, and nothing more, so
//! liars cannot move a clock that is right.
//!
//! A validator whose head has no time believes any clock, or no log could begin. But it may only
//! have missed the blocks. So it names that time to nobody, and judges it once the blocks come.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Beat, Block, Timestamp, ValidatorId};

use crate::env::Env;
use crate::wire::ClockReport;

/// A vote waits until the timestamp is at most this far ahead of the clock. The rules call it d.
pub const MOST_AHEAD: Duration = Duration::from_millis(500);
/// A fresh cut gets no vote once its timestamp is further behind the clock than this.
pub const MOST_BEHIND: Duration = Duration::from_secs(2);
/// No lane is held up for a batch whose timestamp is further ahead than this.
pub const FAR_AHEAD: Duration = Duration::from_secs(5);
/// Two times agree if they differ by at most this much.
pub const LARGEST_STEP: Duration = Duration::from_secs(60);
/// The steps of a wall clock within so long a time are also judged by their sum.
const STEPS_ADD_UP_FOR: Duration = Duration::from_secs(24 * 3600);
/// The longest for which a validator can be off or suspended, and still believe its clock unaided.
pub const LONGEST_ABSENCE: Duration = Duration::from_secs(30 * 60);
/// After so long a doubt, a blind count gives way to the wall clock if the head still has no time.
const FOUNDERS_WAIT: Duration = Duration::from_secs(30);
/// The least running time from one beat to the next.
pub const BEAT: Duration = Beat::LENGTH;
/// For how long the time that a peer has named counts. Pings are more frequent in any cluster.
const RECENT: Duration = Duration::from_secs(30);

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
    /// What it would show if it had not been set. There is none after a start or a long suspension.
    pub count: Option<Timestamp>,
    /// Whether f + 1 peers name the count, so that the validator goes on voting by that.
    pub is_seconded: bool,
}

/// What a validator has believed so far. It goes by the machine's uptime, and so outlasts an orderer
/// that a failed write has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockMemory {
    count: Option<Anchor>,
    /// The count as it would be without the steps that it has lately believed unaided.
    base: Option<Anchor>,
    /// The highest that the count has been since it began, or was last confirmed.
    highest: Option<Timestamp>,
    /// The wall clock that began the count, while that rests only on a head without a time.
    unvouched: Option<Timestamp>,
    /// That of the last look.
    uptime: Duration,
}

/// A time, and the uptime at which it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Anchor {
    time: Timestamp,
    uptime: Duration,
}

impl Anchor {
    fn at(self, uptime: Duration) -> Timestamp {
        self.time.plus(uptime.saturating_sub(self.uptime))
    }
}

fn agree(a: Timestamp, b: Timestamp) -> bool {
    a.since(b).max(b.since(a)) <= LARGEST_STEP
}

/// All its answers are as of the last [look](Self::look).
#[derive(Default)]
pub(crate) struct Clock {
    /// The last reading, and the orderer's time then.
    reading: Option<(ClockReading, Duration)>,
    pub memory: ClockMemory,
    /// What each peer has last named, and how old that was at most when it came.
    named: BTreeMap<ValidatorId, (Anchor, Duration)>,
    wall: Timestamp,
    is_seconded: bool,
    head_time: Timestamp,
    /// The head's beat, and since when this run has had it.
    beat: Option<(Beat, Duration)>,
}

impl Clock {
    pub fn on_reading(&mut self, now: Duration, reading: ClockReading) {
        self.reading = Some((reading, now));
    }

    /// Takes what a `peer` says its clock shows, in an answer that took this `round_trip`. A peer
    /// names nothing unless something vouches for its clock. An answer to no recent ping may be of any age, so its
    /// time says nothing.
    pub fn on_named(
        &mut self,
        peer: ValidatorId,
        time: Option<Timestamp>,
        round_trip: Option<Duration>,
    ) {
        let uptime = self.memory.uptime;
        match (time, round_trip.filter(|it| *it <= RECENT)) {
            (Some(time), Some(age)) => _ = self.named.insert(peer, (Anchor { time, uptime }, age)),
            (Some(_), None) => {}
            (None, _) => _ = self.named.remove(&peer),
        }
    }

    /// The seats may have other holders from now on.
    pub fn forget_peers(&mut self) {
        self.named.clear();
    }

    /// Applies rule T4 at `env.now`. A `head` vouches for the wall clock only if it `is_known`: the
    /// genesis on an empty disk must not be taken for a log that has no time yet.
    pub fn look(&mut self, env: &Env, head: &Block, is_known: bool) {
        self.head_time = head.time().unwrap_or(Timestamp::NONE);
        if self.beat.is_none_or(|(beat, _)| beat != head.beat()) {
            self.beat = Some((head.beat(), env.now));
        }
        let Some((reading, read_at)) = &mut self.reading else { return };
        let is_confirmed = std::mem::take(&mut reading.is_confirmed);
        let uptime = reading.uptime + env.now.saturating_sub(*read_at);
        let wall = Anchor { time: reading.wall, uptime: reading.uptime }.at(uptime);
        if uptime > self.memory.uptime + LONGEST_ABSENCE {
            self.memory.count = None;
        }
        (self.memory.uptime, self.wall) = (uptime, wall);

        let fits_the_log =
            |wall| head.time().is_some_and(|time| wall <= time.plus(LONGEST_ABSENCE));
        // The time of an unchecked block may be a liar's, and of any age.
        let is_checked = head.timing.is_some_and(|it| it.checked);
        if let Some(first) =
            self.memory.unvouched.take_if(|first| is_checked || fits_the_log(*first))
        {
            self.memory.count = self.memory.count.filter(|_| fits_the_log(first));
        }

        let count = self.count();
        self.memory.highest = count.filter(|_| !is_confirmed).and(count.max(self.memory.highest));
        // The log's time is never ahead of a right clock, so such a count began at a wrong one.
        // One that has only stepped back may itself have taken the log that far.
        let has_no_count =
            self.memory.highest.is_none_or(|it| it.plus(LARGEST_STEP) < self.head_time);
        let asks_the_log = has_no_count && is_known;
        let base = self.memory.base.filter(|_| count.is_some()).map(|it| it.at(uptime));
        let is_near_base = |time| base.is_some_and(|base| agree(base, time));
        // Clocks that creep ahead together are each within a minute of the others' last word. So
        // only peers that are already beyond the base can vouch for leaving it.
        let is_named = self.peers_name(env, |named| {
            agree(named, wall) && (is_near_base(wall) || !is_near_base(named))
        });
        let is_vouched = is_confirmed || (asks_the_log && fits_the_log(wall)) || is_named;
        let is_small_step = is_near_base(wall) && count.is_some_and(|count| agree(count, wall));
        // Blind peers end no doubt, so the log's first time may be waiting for this very vote.
        let has_waited = self.memory.count.is_some_and(|it| uptime >= it.uptime + FOUNDERS_WAIT);
        let begins_anew =
            has_no_count || (self.memory.unvouched.is_some() && !is_small_step && has_waited);
        let is_blind = begins_anew && is_known && head.time().is_none();
        if is_vouched || is_blind {
            self.memory.unvouched = (!is_vouched).then_some(wall);
        }
        let believes = is_vouched || is_blind || is_small_step;
        if believes {
            self.memory.count = Some(Anchor { time: wall, uptime });
            let is_old = self.memory.base.is_some_and(|it| uptime >= it.uptime + STEPS_ADD_UP_FOR);
            if is_confirmed || is_old || !is_near_base(wall) {
                self.memory.base = self.memory.count;
            }
        }
        let is_seconded = |count| self.peers_name(env, |named| agree(named, count));
        self.is_seconded = !believes && count.is_some_and(is_seconded);
    }

    fn count(&self) -> Option<Timestamp> {
        self.memory.count.map(|it| it.at(self.memory.uptime))
    }

    /// What the peers' clocks show at least, going by their recent answers, with the round trips.
    fn peers(&self) -> impl Iterator<Item = (Timestamp, Duration)> {
        let recent = self.named.values().filter(|(it, _)| self.memory.uptime <= it.uptime + RECENT);
        recent.map(|(it, round_trip)| (it.at(self.memory.uptime), *round_trip))
    }

    /// Whether f + 1 peers name a time that `fits`.
    fn peers_name(&self, env: &Env, fits: impl Fn(Timestamp) -> bool) -> bool {
        self.peers().filter(|(named, _)| fits(*named)).count() > env.thresholds.f
    }

    /// How far the wall clock is ahead of f + 1 peers, or if negative behind them, however the
    /// delays were split. No vote rests on it.
    pub fn ahead_ms(&self, env: &Env) -> i64 {
        let by_f_plus_1 = |gaps: &mut dyn Iterator<Item = Duration>| {
            let mut gaps = Vec::from_iter(gaps);
            gaps.sort_unstable();
            gaps.into_iter().nth_back(env.thresholds.f).map_or(0, |it| it.as_millis() as i64)
        };
        let latest = self.peers().map(|(named, round_trip)| named.plus(round_trip));
        by_f_plus_1(&mut latest.map(|it| self.wall.since(it)))
            - by_f_plus_1(&mut self.peers().map(|(named, _)| named.since(self.wall)))
    }

    /// The timestamp to put on a batch or a cut, unless the clock is in doubt.
    pub fn believed(&self) -> Option<Timestamp> {
        self.count().filter(|count| *count == self.wall)
    }

    pub fn doubt(&self) -> Option<ClockDoubt> {
        let Self { wall, is_seconded, .. } = *self;
        self.believed().is_none().then(|| ClockDoubt { wall, count: self.count(), is_seconded })
    }

    /// The one time that it votes by, if it has one.
    pub fn known(&self) -> Option<Timestamp> {
        if self.is_seconded { self.count() } else { self.believed() }
    }

    /// The time that has surely come.
    fn earliest(&self) -> Option<Timestamp> {
        self.known().or(self.count().min(Some(self.wall)))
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
        let time = self.believed().filter(|_| self.memory.unvouched.is_none());
        ClockReport { time, beat: self.highest_beat(now) }
    }
}
