//! When to leave a carrier that works (rule X7). A *probe* asks another validator for its advice: home after a
//! while, or several near ones while keys pile up or the carrier is crowded. Those are asked at once, since neighbours'
//! links often fail together.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::network::Network;
use super::parameters::*;
use super::stream::Stream;
use super::survey::Survey;

/// The keys that a writer has in no batch.
#[derive(Clone, Copy, Debug)]
pub struct Unsigned {
    /// Since when the oldest has waited.
    pub since: Duration,
    pub count: usize,
    pub mean_bytes: usize,
}

impl Unsigned {
    /// The bytes a second at which they have come.
    fn load(&self, now: Duration) -> f64 {
        (self.count * self.mean_bytes) as f64 / (now - self.since).max(OVERLOAD_AFTER).as_secs_f64()
    }
}

/// What a probe must offer for the chain to move.
#[derive(Clone, Copy, Debug, Default)]
struct Wanted {
    bytes_per_s: f64,
    /// The size of a payment, if that is known.
    mean_bytes: Option<usize>,
    reason: Reason,
}

/// Why probes are open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Reason {
    #[default]
    AwayFromHome,
    /// The carrier keeps up, but says that it has little room.
    Crowded,
    /// Keys pile up.
    Overloaded,
    /// They have done so for long, whatever the carrier advises.
    Distrusted,
    /// The way to the carrier is what is slow. Whichever of the two is not chosen is then struck off.
    SlowWay,
    /// The carrier has just admitted that it cannot take the load.
    Collapsed,
}

#[derive(Clone, Debug)]
pub struct Probes {
    /// Nearest first.
    pub open: Vec<Stream>,
    wanted: Wanted,
    probed_at: Duration,
    /// How many validators have been probed in the present overload.
    tries: usize,
    /// When it last looked for more room, and how many it has asked for that in all.
    sought_room: (Duration, usize),
    /// When the last move, takeover or stall ended. The keys that waited for that are no sign of overload.
    settled_at: Duration,
    moved_at: Option<Duration>,
    /// Until when waiting keys and a crowded lane are put down to a stall. Its backlog would fill
    /// any lane, and a move would add to it.
    catches_up_until: Duration,
    tried_home_at: Duration,
    home_after: Duration,
    distrust_after: Duration,
    /// Those that it has left for distrust, and until when it does not probe them.
    distrusted: BTreeMap<ValidatorId, Duration>,
}

impl Probes {
    pub fn new(now: Duration) -> Self {
        Self {
            open: Vec::new(),
            wanted: Wanted::default(),
            probed_at: now,
            tries: 0,
            sought_room: (now, 0),
            settled_at: now,
            moved_at: None,
            catches_up_until: now,
            tried_home_at: now,
            home_after: HOME_AFTER,
            distrust_after: DISTRUST_AFTER,
            distrusted: BTreeMap::new(),
        }
    }

    pub fn note_move(&mut self, now: Duration, is_from_home: bool) {
        if is_from_home {
            let is_soon = self.moved_at.is_some_and(|at| now < at + self.home_after);
            self.home_after =
                if is_soon { (self.home_after * 2).min(LONGEST_AWAY) } else { HOME_AFTER };
        }
        (self.moved_at, self.probed_at) = (Some(now), now);
        (self.settled_at, self.tried_home_at) = (now, now);
    }

    pub fn note_takeover(&mut self, now: Duration) {
        self.settled_at = now;
    }

    pub fn close(&mut self, network: &mut Network) {
        self.open.drain(..).for_each(|it| network.close(it.id));
    }

    /// Opens probes if they are due, and returns one once it has proved better than `carrier`.
    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        survey: &mut Survey,
        carrier: &Stream,
        unsigned: Option<Unsigned>,
    ) -> Option<Stream> {
        if self.wanted.reason == Reason::Crowded && is_too_thin(now, carrier, unsigned) {
            self.close(network);
        }
        if self.open.is_empty() {
            let chosen = self.choose(now, network, survey, carrier, unsigned);
            let chosen = chosen
                .or_else(|| self.seek_room(now, survey, carrier, unsigned))
                .unwrap_or_default();
            self.distrusted.retain(|_, until| now < *until);
            let trusted = chosen.into_iter().filter(|it| !self.distrusted.contains_key(it));
            self.open.extend(trusted.map(|it| Stream::open(now, network, it)));
            return None;
        }
        // What is wanted can be far below the load, as when few keys have come since the last batch.
        let load = carrier.sent_rate(now).max(self.wanted.bytes_per_s / WORTH_MOVING);
        let is_ample = |it: &Stream| {
            !it.is_crowded() && it.advised_rate(self.wanted.mean_bytes) >= Some(AMPLE * load)
        };
        // Whoever is only crowded has time to wait for the best offer.
        let ample =
            self.open.iter().position(is_ample).filter(|_| self.wanted.reason != Reason::Crowded);
        let is_awaited = self.open.iter().any(|it| it.advice.is_none());
        if ample.is_none() && is_awaited && Some(now) < self.decides_at() {
            return None;
        }
        let offers = self.open.iter().map(|it| self.surplus(it)).enumerate().rev();
        let best = offers.filter(|it| it.1 >= 1.0).max_by(|a, b| a.1.total_cmp(&b.1));
        let better = ample.or(best.map(|it| it.0)).map(|place| self.open.remove(place));
        if self.wanted.reason == Reason::SlowWay {
            survey.strike_off(self.open.first().unwrap_or(carrier).validator);
        }
        if self.wanted.reason == Reason::Distrusted && better.is_some() {
            self.distrusted.insert(carrier.validator, now + LONGEST_AWAY);
            // The next may lie too. If many fail alike, the load is more likely too much for any.
            if self.distrusted.len() <= CANDIDATES {
                self.distrust_after /= 2;
            }
        }
        self.close(network);
        better
    }

    /// How many times what is wanted `probe` offers.
    fn surplus(&self, probe: &Stream) -> f64 {
        let can_stay = matches!(self.wanted.reason, Reason::AwayFromHome | Reason::Crowded);
        let offer = probe
            .advised_rate(self.wanted.mean_bytes)
            .filter(|_| !(can_stay && probe.is_crowded()));
        offer.map_or(0.0, |it| it / self.wanted.bytes_per_s.max(1.0))
    }

    /// When it stops waiting for the probes that have not answered.
    fn decides_at(&self) -> Option<Duration> {
        Some(self.open.first()?.opened_at + ANSWER_PATIENCE)
    }

    /// Until when nothing more should be signed for the carrier.
    pub fn holds_until(&self) -> Option<Duration> {
        let first = self.open.first().filter(|_| self.wanted.reason == Reason::Collapsed)?;
        Some(first.opened_at + LONGEST_HOLD)
    }

    /// Whom to probe now if the carrier is crowded, by turns. Until keys pile up, distance would cost more than room gains.
    fn seek_room(
        &mut self,
        now: Duration,
        survey: &Survey,
        carrier: &Stream,
        unsigned: Option<Unsigned>,
    ) -> Option<Vec<ValidatorId>> {
        let (sought_at, asked) = self.sought_room;
        let is_due = sought_at.max(self.moved_at.unwrap_or_default()) + CROWDED_PROBE_EVERY <= now
            && self.catches_up_until <= now;
        let unsigned = unsigned.filter(|_| carrier.is_crowded() && is_due)?;
        let mean_bytes = Some(unsigned.mean_bytes);
        let better = WORTH_MOVING * carrier.advised_rate(mean_bytes)?;
        let bytes_per_s = (ROOMY * carrier.sent_rate(now)).min(better);
        self.wanted = Wanted { bytes_per_s, mean_bytes, reason: Reason::Crowded };
        self.sought_room = (now, asked + ROOM_CANDIDATES);
        let mut others = match unsigned.since + SAVE_PATIENCE <= now {
            true => survey.nearest().take(SURVEYED / 2).collect(),
            false => survey.neighbours(),
        };
        others.retain(|it| *it != carrier.validator);
        let first = asked.checked_rem(others.len())?;
        others.rotate_left(first);
        others.truncate(ROOM_CANDIDATES);
        Some(others)
    }

    /// Whom to probe now, if anybody. It notes what is wanted of them.
    fn choose(
        &mut self,
        now: Duration,
        network: &mut Network,
        survey: &Survey,
        carrier: &Stream,
        unsigned: Option<Unsigned>,
    ) -> Option<Vec<ValidatorId>> {
        // In a stall a busy lane advises little, and an idle one much. A race tells whether it is one.
        let late = carrier.waits_since().map(|since| now - since);
        if let Some(stall) = late.filter(|it| *it >= LATE_ORDER) {
            self.settled_at = now;
            self.catches_up_until = self.catches_up_until.max(now + stall.min(LONGEST_CATCH_UP));
        }
        let is_too_thin = is_too_thin(now, carrier, unsigned);
        let overload = unsigned.filter(|it| is_too_thin || self.is_overloaded(now, carrier, it));
        let (mean_bytes, is_link_full) =
            (unsigned.map(|it| it.mean_bytes), carrier.is_link_full(now) && !is_too_thin);
        if overload.is_none() || is_link_full {
            self.tries = 0;
        }
        let (advised, sent) = (carrier.advised_rate(mean_bytes)?, carrier.sent_rate(now));
        let good_enough = (WORTH_MOVING * sent).min(advised / WORTH_MOVING);
        if carrier.validator != network.home() && self.tried_home_at + self.home_after <= now {
            let least = (ROOMY * sent).min(advised);
            let bytes_per_s = (AMPLE * sent).min(advised / WORTH_MOVING).max(least);
            self.wanted = Wanted { bytes_per_s, mean_bytes, reason: Reason::AwayFromHome };
            self.tried_home_at = now;
            return Some(vec![network.home()]);
        }
        let unsigned = overload.filter(|_| self.probed_at + OVERLOAD_PROBE_EVERY <= now)?;
        let waited = now - unsigned.since.max(self.settled_at);
        // A carrier can feign a full link, or advise more than it takes.
        let distrusts =
            self.distrust_after <= if is_link_full { now - self.settled_at } else { waited };
        let bytes_per_s = if is_link_full {
            // That is mostly the gateway's own, which no move helps.
            (distrusts || survey.knows_nearer(carrier)).then_some(good_enough)?
        } else if distrusts {
            WORTH_MOVING * advised.min(sent)
        } else if waited < SAVE_PATIENCE {
            WORTH_MOVING * unsigned.load(now)
        } else {
            WORTH_MOVING * advised
        };
        if distrusts {
            self.distrust_after = (self.distrust_after * 2).min(LONGEST_AWAY);
        }
        let is_urgent = is_too_thin && self.tries == 0 && survey.nearest().next().is_some();
        let reason = match () {
            _ if is_urgent => Reason::Collapsed,
            _ if is_link_full => Reason::SlowWay,
            _ if distrusts => Reason::Distrusted,
            _ => Reason::Overloaded,
        };
        self.wanted = Wanted { bytes_per_s, mean_bytes, reason };
        let mut known = survey.nearest().filter(|it| *it != carrier.validator).skip(self.tries);
        let (count, mut busy) =
            (if is_link_full { 1 } else { CANDIDATES }, vec![carrier.validator]);
        (0..count).for_each(|_| busy.extend(network.choose(now, known.next(), &busy)));
        (self.probed_at, self.tries) = (now, self.tries + count);
        Some(busy.split_off(1))
    }

    /// Whether keys pile up through the fault of the carrier, or of the way there.
    fn is_overloaded(&self, now: Duration, carrier: &Stream, unsigned: &Unsigned) -> bool {
        let waited = now - unsigned.since.max(self.settled_at);
        let admits_it = carrier.advised_rate(Some(unsigned.mean_bytes)) < Some(unsigned.load(now));
        let piles_up =
            waited >= SAVE_PATIENCE || (admits_it && waited >= OVERLOAD_AFTER + carrier.interval());
        piles_up && self.catches_up_until <= now
    }

    /// The times at which something may become due. The carrier's advice wakes it for the rest.
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        self.decides_at().into_iter().chain([self.tried_home_at + self.home_after])
    }
}

/// Whether `carrier` admits to less than half of the load.
fn is_too_thin(now: Duration, carrier: &Stream, unsigned: Option<Unsigned>) -> bool {
    unsigned.is_some_and(|it| WORTH_MOVING * carrier.capacity() < it.load(now))
}
