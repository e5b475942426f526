//! How far one open request has got, and how it compares with the others.

use std::time::Duration;

use tidelog_core::{NodeId, Slot};

use super::pace::WINDOW;

/// A stream may be this far behind a younger one.
const LAG: Duration = Duration::from_millis(500);
/// A download that is not the furthest must be this many times as quick as that one.
const QUICKER: f64 = 1.25;

pub struct Request {
    pub source: NodeId,
    pub asked: Duration,
    /// When it last showed that it is alive.
    pub heard: Duration,
    /// Its bytes: all of them, and those since the newest request was opened.
    pub total: u64,
    pub recent: u64,
    /// Up to this many, it is not cancelled for being slower.
    pub allowance: u64,
    /// What it has received since it last answered with no other download beside it.
    pub download: Option<Download>,
    pub answered: Option<Answered>,
    /// Since when a younger request is ahead of it, and how far that had got then.
    pub behind: Option<(Duration, Slot)>,
    /// Whether its source has stopped answering even pings.
    pub is_silent: bool,
}

#[derive(Clone, Copy)]
pub struct Download {
    pub began: Duration,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Answered {
    /// When it first did, and how many slots it then said that it has.
    first: Duration,
    claim: Slot,
    /// When it last did, and the slot after that answer.
    last: Duration,
    reach: Slot,
}

impl Download {
    fn rate(self, now: Duration) -> f64 {
        self.bytes as f64 / (now - self.began).as_secs_f64()
    }
}

impl Request {
    pub fn new(now: Duration, source: NodeId, allowance: u64) -> Self {
        let (total, recent, download, answered, behind) = Default::default();
        Self {
            source,
            asked: now,
            heard: now,
            total,
            recent,
            allowance,
            download,
            answered,
            behind,
            is_silent: false,
        }
    }

    /// The pause before the answer that has just come, if that took clearly longer than the answer itself.
    pub fn idle_time(&self, now: Duration) -> Duration {
        let Some((answered, download)) = self.answered.zip(self.download) else {
            return Duration::ZERO;
        };
        let pause = download.began.saturating_sub(answered.last);
        if pause > LAG + (now - download.began) { pause } else { Duration::ZERO }
    }

    pub fn on_answer(&mut self, now: Duration, reach: Slot, claim: Slot) {
        let answered = self.answered.get_or_insert(Answered {
            first: now,
            claim: claim.max(reach),
            last: now,
            reach,
        });
        (answered.last, answered.reach, self.heard) = (now, reach, now);
        self.behind.take_if(|(_, slot)| reach >= *slot);
    }

    /// Whether it only takes a share of the link from the `furthest` download. Each is weighed from its start, so
    /// a liar that has trickled cannot end an honest one with a burst.
    pub fn is_slower(&self, now: Duration, furthest: Download) -> bool {
        let is_slower =
            |it: Download| now >= it.began + WINDOW && it.rate(now) < QUICKER * furthest.rate(now);
        self.total > self.allowance
            && self.answered.is_none_or(|it| it.last < furthest.began)
            && self.download.is_some_and(is_slower)
    }

    /// Whether the `older` request has all that this one offers, or has kept up with it for a while. While the log grows,
    /// it is enough that it soon has what this one offered at first: until then, every page comes twice.
    pub fn is_redundant(&self, now: Duration, older: &Self) -> bool {
        self.answered.is_some_and(|it| {
            older.has_reached(it.reach.max(it.claim))
                || (now < it.first + LAG && older.has_reached(it.claim))
                || (now >= it.first + WINDOW && older.behind.is_none())
        })
    }

    pub fn lags(&self, now: Duration) -> bool {
        self.behind.is_some_and(|(since, _)| now >= since + LAG)
    }

    pub fn has_reached(&self, slot: Slot) -> bool {
        self.answered.is_some_and(|it| it.reach >= slot)
    }
}
