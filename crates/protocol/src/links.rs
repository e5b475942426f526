//! What a validator knows about the way to each peer. It steers speed and nothing else, so a peer
//! that lies about it can at worst get itself avoided.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{Thresholds, ValidatorId};

use crate::context::Context;

/// Each validator sends about this many pings a second, however many peers it has.
const PINGS_PER_S: u32 = 64;
const SHORTEST_PERIOD: Duration = Duration::from_millis(250);
/// A peer that leaves a ping unanswered for this long is not counted on.
const SILENT: Duration = Duration::from_secs(2);
/// An answer is overdue when it is this much later than twice the usual.
const OVERDUE: Duration = Duration::from_millis(700);
/// Pings stop this long after the last work, so that an idle cluster is quiet.
const LINGER: Duration = Duration::from_secs(10);
/// The least delay on a path is remembered for one to two of these, since routes and clocks change.
const PERIOD_S: u64 = 8;
/// About what a leader sends each peer in the time of one block, with the certificates asked of it.
const LEADER_BYTES: f64 = 4000.0;
/// No round trip is believed to be longer.
const LONGEST: Duration = Duration::from_secs(5);

/// Measuring round trips. Times are microseconds on the clock of whoever wrote them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Send this back.
    Ping(u64),
    /// Here it is.
    Pong {
        /// The ping's time.
        ping: u64,
        /// When it arrived.
        clock: u64,
        /// The sender's round trip to a quorum, if it is fit to lead a view.
        reach: Option<u32>,
    },
}

pub(crate) struct Links {
    links: Vec<Link>,
    /// This validator's round trip to a quorum.
    reach: Duration,
    /// How long its uplink takes for what a leader sends about one block.
    burden: Duration,
    next_ping: Duration,
    busy_until: Duration,
}

#[derive(Clone, Default)]
struct Link {
    round_trip: Option<Duration>,
    reach: Option<Duration>,
    unanswered_since: Option<Duration>,
    /// The least one-way delay, with the offset between the clocks in it, of the current period and
    /// of the one before.
    least_delay: [Option<i64>; 2],
    period: u64,
}

impl Link {
    fn answers(&self, now: Duration) -> bool {
        self.unanswered_since.is_none_or(|since| now < since + SILENT)
    }
}

impl Links {
    pub fn new(thresholds: Thresholds, now: Duration) -> Self {
        let links = vec![Link::default(); thresholds.n];
        Self {
            links,
            reach: Duration::ZERO,
            burden: Duration::ZERO,
            next_ping: now,
            busy_until: now + LINGER,
        }
    }

    /// How long it takes this validator to hear back from a quorum, queues included.
    pub fn reach(&self) -> Duration {
        self.reach
    }

    /// Its reach as a leader. A thin link has short round trips for as long as it is empty, and
    /// leading would fill it.
    pub fn reach_as_leader(&self) -> Duration {
        (self.reach + self.burden).min(LONGEST)
    }

    pub fn on_uplink_rate(&mut self, bytes_per_s: f64) {
        self.burden = Duration::from_secs_f64(LEADER_BYTES * self.links.len() as f64 / bytes_per_s);
    }

    /// The smoothed round trip to `peer`, or nothing before the first answer.
    pub fn round_trip(&self, peer: ValidatorId) -> Duration {
        self.links[peer.index()].round_trip.unwrap_or_default()
    }

    /// The reach of a peer that answers and is fit to lead. Its own word counts only as far as
    /// the triangle inequality allows.
    pub fn reach_of(&self, peer: ValidatorId, now: Duration) -> Option<Duration> {
        let link = &self.links[peer.index()];

        let least = self.reach.saturating_sub(link.round_trip?);
        link.reach.filter(|_| link.answers(now)).map(|reach| reach.max(least))
    }

    pub fn answers(&self, peer: ValidatorId, now: Duration) -> bool {
        self.links[peer.index()].answers(now)
    }

    /// Whether `peer` has stopped answering while a quorum has not, so that the trouble is its own.
    pub fn has_gone_silent(
        &self,
        peer: ValidatorId,
        thresholds: Thresholds,
        now: Duration,
    ) -> bool {
        let overdue = |link: &Link| {
            let due =
                link.unanswered_since.zip(link.round_trip).map(|(since, trip)| since + 2 * trip);
            due.is_some_and(|due| now > due + OVERDUE)
        };
        overdue(&self.links[peer.index()])
            && self.links.iter().filter(|it| overdue(it)).count() <= thresholds.f
    }

    /// How long something stood in queues that was sent at `sent` and arrived when the peer's clock
    /// showed `clock`: its delay, less the least that has been seen lately.
    pub fn queueing(&mut self, peer: ValidatorId, sent: Duration, clock: u64) -> Duration {
        let link = &mut self.links[peer.index()];
        let period = sent.as_secs() / PERIOD_S;
        if period > link.period {
            (link.period, link.least_delay) = (period, [None, link.least_delay[0]]);
        }
        let delay = clock.wrapping_sub(sent.as_micros() as u64) as i64;
        link.least_delay[0] = Some(link.least_delay[0].map_or(delay, |least| least.min(delay)));
        let least = link.least_delay.into_iter().flatten().min().unwrap_or(delay);
        Duration::from_micros(delay.abs_diff(least)).min(LONGEST)
    }

    /// A peer that has restarted has a new clock.
    pub fn forget_clock(&mut self, peer: ValidatorId) {
        self.links[peer.index()].least_delay = [None; 2];
    }

    pub fn handle(cx: &mut Context, from: ValidatorId, message: LinkMessage, fit_to_lead: bool) {
        match message {
            LinkMessage::Ping(ping) if cx.serves(from, 1) => {
                let measured = fit_to_lead && !cx.links.reach.is_zero();
                let reach = measured.then_some(cx.links.reach_as_leader().as_micros() as u32);
                cx.ask([from], LinkMessage::Pong { ping, clock: cx.clock(), reach });
            }
            LinkMessage::Ping(_) => {}
            LinkMessage::Pong { ping, clock, reach } => {
                cx.links.queueing(from, Duration::from_micros(ping).min(cx.now), clock);
                let sample = cx.now.saturating_sub(Duration::from_micros(ping)).min(LONGEST);
                let link = &mut cx.links.links[from.index()];
                // Good news counts for more, since a queue that has drained is simply gone.
                link.round_trip = Some(match link.round_trip {
                    Some(old) if sample > old => (old * 3 + sample) / 4,
                    Some(old) => (old + sample * 3) / 4,
                    None => sample,
                });
                link.reach = reach.map(|micros| Duration::from_micros(micros.into()));
                link.unanswered_since = None;
                cx.links.find_reach(cx.thresholds, cx.now);
            }
        }
    }

    fn find_reach(&mut self, thresholds: Thresholds, now: Duration) {
        let answering = self.links.iter().filter(|link| link.answers(now));
        let mut trips: Vec<_> = answering.filter_map(|link| link.round_trip).collect();
        // The validator itself is the first of the quorum.
        if trips.len() + 1 >= thresholds.q {
            self.reach = *trips.select_nth_unstable(thresholds.q - 2).1;
        }
    }

    /// Pings everybody now and then, while there is work and for a little after.
    pub fn drive(cx: &mut Context, busy: bool) {
        if busy {
            cx.links.busy_until = cx.now + LINGER;
        }
        if cx.now < cx.links.busy_until && cx.reached(cx.links.next_ping) {
            let period = Duration::from_secs(cx.thresholds.n as u64) / PINGS_PER_S;
            cx.links.next_ping = cx.now + period.max(SHORTEST_PERIOD);
            cx.wake_at(cx.links.next_ping);
            for link in &mut cx.links.links {
                link.unanswered_since.get_or_insert(cx.now);
            }
            cx.ask(cx.thresholds.validators(), LinkMessage::Ping(cx.clock()));
        }
    }
}
