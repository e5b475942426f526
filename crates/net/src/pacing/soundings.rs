//! Seeing the uplink's queue within a burst (rule B6).
//!
//! Regular stamps show a queue after half a second, and only if it lasts. A batch's offers fill and
//! overflow it in a tenth of that. So while the uplink is being spent, the validator *sounds* it:
//! every few milliseconds it asks one of its nearest peers, its *neighbours*, to echo a stamp at once.
//!
//! When three soundings in a row find a queue that has grown, the link has passed what was sent
//! since before the queue, in that time plus the queue's growth. The estimate falls to that rate,
//! and sending pauses until the queue has gone. When three in a row find none although the whole
//! estimate is being spent, the estimate grows quickly. A queue that only stands is left to the
//! regular stamps, since it may be a longer route or another program's.
//!
//! All neighbours may lie, or share a queue elsewhere. So each fall is checked by sounding all seats
//! at that moment. Unless half of them find the queue too, the fall is undone, and the neighbours
//! are ignored for a time that doubles.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use tidelog_core::NodeId;

use super::parameters::soundings::*;
use super::parameters::{BACK_OFF, FULL};
use super::per_peer::PerPeer;

#[derive(Default)]
pub(super) struct Soundings {
    /// The near seats whose own links are not full.
    pub neighbours: Vec<NodeId>,
    turn: usize,
    peers: PerPeer<Peer>,
    /// Those of the last [`SPAN`], oldest first.
    recent: VecDeque<Sounding>,
    /// The queue that the last three have found, and when the last of them was made.
    judged: (Duration, Duration),
    next_at: Duration,
    check: Option<Check>,
    /// For how long the neighbours were last ignored.
    distrust: Duration,
}

#[derive(Default)]
struct Peer {
    ask: Ask,
    /// When it was asked for its latest echo, and the same for its latest queue, with that.
    asked_at: Duration,
    found: Option<(Duration, Duration)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Ask {
    #[default]
    None,
    /// The next stamp asks for an echo.
    Due,
    SentAt(Duration),
}

#[derive(Clone, Copy)]
struct Sounding {
    at: Duration,
    /// All that the uplink had been given by then.
    spent: f64,
    neighbour: Option<NodeId>,
    queue: Option<Duration>,
}

/// A fall that the seats have yet to confirm.
struct Check {
    began_at: Duration,
    rate_before: f64,
    least_queue: Duration,
}

/// What the latest soundings say of the estimate.
#[derive(Clone, Copy, Debug)]
pub(super) enum Finding {
    /// The link has room for this rate.
    Room(f64),
    /// A burst has made a queue, which has gone again.
    Tight,
    /// It carries only this `rate`, and its queue needs such a `pause` to go.
    Full { rate: f64, pause: Duration },
}

/// The uplink's estimate, and what it has been given in all and in the last moments.
#[derive(Clone, Copy)]
pub(super) struct Spending {
    pub rate: f64,
    pub all: f64,
    pub lately: f64,
}

impl Spending {
    /// Whether that is enough to be the cause of a queue.
    pub fn is_brisk(&self) -> bool {
        self.lately > BRISK * self.rate * MOMENT.as_secs_f64()
    }
}

impl Soundings {
    pub fn forget(&mut self, peer: NodeId) {
        self.peers.remove(peer);
    }

    /// When [`judge`](Self::judge) and [`sound`](Self::sound) are next due, if there is a reason.
    pub fn due_at(&self, now: Duration, spending: Spending) -> Option<Duration> {
        let is_awaited =
            self.recent.back().is_some_and(|it| it.at > self.judged.1 && now < it.at + ECHO_WITHIN);
        (self.neighbours.len() > 1 && (spending.is_brisk() || is_awaited)).then_some(self.next_at)
    }

    /// Returns the neighbour to write a stamp to now, if there is one.
    pub fn sound(&mut self, now: Duration, spending: Spending) -> Option<NodeId> {
        let is_paused = now < self.next_at;
        self.next_at = self.next_at.max(now + INTERVAL);
        if is_paused || !spending.is_brisk() {
            return None;
        }
        if self.recent.back().is_none_or(|it| now > it.at + ECHO_WITHIN) {
            // Before this burst, the queue is taken to have been what it last was.
            let took = Duration::from_secs_f64(spending.lately / spending.rate).min(MOMENT);
            let (at, spent) = (now.saturating_sub(took), spending.all - spending.lately);
            self.recent =
                [Sounding { at, spent, neighbour: None, queue: Some(self.judged.0) }].into();
        }
        (0..self.neighbours.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.neighbours.len();
            let neighbour = self.neighbours[self.turn];
            self.ask(now, neighbour).then_some(neighbour)
        })
    }

    /// Has the next stamp to `peer` ask for an echo, unless that still owes one.
    pub fn ask(&mut self, now: Duration, peer: NodeId) -> bool {
        let ask = &mut self.peers[peer].ask;
        let is_free = !matches!(*ask, Ask::SentAt(at) if now < at + CHECK_WITHIN);
        *ask = if is_free { Ask::Due } else { *ask };
        is_free
    }

    /// A stamp leaves for `peer`, after so many bytes were `spent`. Says whether it asks for an echo.
    pub fn on_stamp(&mut self, now: Duration, peer: NodeId, spent: f64) -> bool {
        if self.peers[peer].ask != Ask::Due {
            return false;
        }
        self.peers[peer].ask = Ask::SentAt(now);
        if self.neighbours.contains(&peer) && now + INTERVAL >= self.next_at {
            while self.recent.pop_front_if(|it| now > it.at + SPAN).is_some() {}
            self.recent.push_back(Sounding { at: now, spent, neighbour: Some(peer), queue: None });
        }
        true
    }

    /// The `peer` says that the stamp which asked it has met this `queue`.
    pub fn on_echo(&mut self, peer: NodeId, queue: Duration) {
        let Ask::SentAt(at) = mem::take(&mut self.peers[peer].ask) else { return };
        self.peers[peer].asked_at = at;
        if queue > CLEAR {
            self.peers[peer].found = Some((at, queue));
        }
        if let Some(it) =
            self.recent.iter_mut().find(|it| (it.at, it.neighbour) == (at, Some(peer)))
        {
            it.queue = Some(queue);
        }
    }

    /// What the three latest echoes show, if there is a new one.
    pub fn judge(&mut self, now: Duration, spending: Spending) -> Option<Finding> {
        let echoed = self.recent.iter().rev().filter_map(|it| Some((*it, it.queue?)));
        let (mut latest, wanted) = (Vec::new(), self.neighbours.len().min(NEIGHBOURS));
        for it in echoed.clone().filter(|it| it.0.neighbour.is_some()) {
            let is_new =
                latest.iter().all(|(known, _): &(Sounding, _)| known.neighbour != it.0.neighbour);
            latest.extend((is_new && latest.len() < wanted).then_some(it));
        }
        let (&(last, _), &(first, _)) = (latest.first()?, latest.get(wanted - 1)?);
        let (queue, judged_at) = (latest.iter().map(|it| it.1).min()?, self.judged.1);
        (last.at > judged_at).then(|| self.judged = (queue, last.at))?;
        // What was sent in the time between two soundings, as a share of the estimate.
        let share = |from: Sounding, to: Sounding| {
            (to.spent - from.spent) / (spending.rate * (to.at - from.at).as_secs_f64()).max(1.0)
        };
        let earlier = echoed.filter(|it| it.0.at < first.at);
        if latest.iter().all(|it| it.1 <= CLEAR) {
            // A shorter burst makes no queue even if it is far too quick.
            let (start, _) = earlier.clone().find(|it| it.0.at + TELLING <= last.at)?;
            let seconds = (last.at - judged_at).min(2 * INTERVAL).as_secs_f64();
            let rate = spending.rate * (GROWTH * seconds).exp();
            let may_grow = self.check.is_none() && share(start, last) > USED_UP;
            return may_grow.then_some(Finding::Room(rate));
        }
        let clear = earlier.clone().find(|it| it.1 <= CLEAR);
        let (base, before) = clear.or(earlier.min_by_key(|it| it.1))?;
        if queue <= FULL.max(before + CLEAR) || share(base, first) < BRISK {
            return None;
        }
        let passed = latest.into_iter().map(|(it, queue)| {
            let time = it.at - base.at;
            share(base, it) * time.div_duration_f64(time + queue - before)
        });
        let rate = spending.rate * passed.fold(DEEPEST_FALL, f64::max).min(1.0);
        let added = ((spending.all - last.spent) / rate).min(SPAN.as_secs_f64());
        let queue = (queue + Duration::from_secs_f64(added)).saturating_sub(now - last.at);
        // A queue that has gone by itself has done no harm, and nobody could confirm it.
        if queue <= FULL {
            return Some(Finding::Tight);
        }
        let pause = (queue - CLEAR / 2).min(LONGEST_PAUSE);
        (self.next_at, self.recent) = (now + pause, VecDeque::new());
        Some(Finding::Full { rate: BACK_OFF * rate, pause })
    }

    /// The estimate is to fall from `rate_before`. Says whether all seats are to be asked.
    pub fn begin_check(&mut self, now: Duration, rate_before: f64) -> bool {
        let is_new = self.check.is_none();
        let least_queue = CLEAR.max(self.judged.0 / 2);
        self.check.get_or_insert(Check { began_at: now, rate_before, least_queue });
        is_new
    }

    /// The least estimate until the seats have answered.
    pub fn least_rate(&self) -> f64 {
        self.check.as_ref().map_or(0.0, |it| DEEPEST_FALL * BACK_OFF * it.rate_before)
    }

    /// Whether `peer` has found the queue that is being checked, if it has answered. A neighbour may
    /// have been asked just before.
    pub fn confirms(&self, peer: NodeId) -> Option<bool> {
        let (check, Peer { asked_at, found, .. }) = (self.check.as_ref()?, &self.peers[peer]);
        let has_found = found.is_some_and(|(at, queue)| {
            at + ECHO_WITHIN >= check.began_at && queue > check.least_queue
        });
        (has_found || *asked_at >= check.began_at).then_some(has_found)
    }

    /// Ends the check if the seats have a `verdict`, or have had their time. Returns the rate to
    /// go back to, unless the queue was true.
    pub fn end_check(&mut self, now: Duration, verdict: Option<bool>) -> Option<f64> {
        let check =
            self.check.take_if(|it| verdict.is_some() || now >= it.began_at + CHECK_WITHIN)?;
        if verdict == Some(true) {
            self.distrust /= 2;
            return None;
        }
        self.distrust = (2 * self.distrust).clamp(DISTRUST.0, DISTRUST.1);
        (self.next_at, self.recent) = (now + self.distrust, VecDeque::new());
        // Nobody sees how the queue grows meanwhile, so it is no base for a finding.
        self.judged.0 = SPAN;
        Some(check.rate_before)
    }
}
