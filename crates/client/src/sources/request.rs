//! How far one open request has got, and how it compares with the others.

use std::time::Duration;

use tidelog_core::{NodeId, Slot};

use super::pace::WINDOW;

/// A stream may be this far behind a younger one.
const LAG: Duration = Duration::from_millis(500);

pub struct Request {
    pub source: NodeId,
    pub asked: Duration,
    /// When it last showed that it is alive.
    pub heard: Duration,
    /// Its bytes: all of them, and those since the newest request was opened.
    pub total: u64,
    pub recent: u64,
    /// The answer that is arriving.
    pub download: Option<Download>,
    /// When it first answered, and the slot after its last answer.
    pub answered: Option<(Duration, Slot)>,
    /// Since when a younger request is ahead of it, and how far that had got then.
    pub behind: Option<(Duration, Slot)>,
    /// Whether an older request has shown that it does as well as this one.
    pub is_redundant: bool,
}

#[derive(Clone, Copy)]
pub struct Download {
    pub began: Duration,
    /// The bytes since then: its own, and those of all other requests.
    pub own: u64,
    pub others: u64,
}

impl Request {
    pub fn new(now: Duration, source: NodeId) -> Self {
        let (total, recent, download, answered, behind, is_redundant) = Default::default();
        let (asked, heard) = (now, now);
        Self { source, asked, heard, total, recent, download, answered, behind, is_redundant }
    }

    /// How much of its next answer has come.
    pub fn partial(&self) -> u64 {
        self.download.map_or(0, |it| it.own)
    }

    /// Whether its download only takes a share of the link from one that has got to `furthest` bytes. The whole
    /// download is weighed, so a liar cannot end an honest one with a short burst.
    pub fn is_slower(&self, now: Duration, furthest: u64) -> bool {
        self.download.is_some_and(|it| {
            now >= it.began + WINDOW && it.own < furthest && it.own < 2 * it.others
        })
    }

    pub fn lags(&self, now: Duration) -> bool {
        self.behind.is_some_and(|(since, _)| now >= since + LAG)
    }

    /// Notes an answer that ends before `reach`, and which of the `younger` requests that makes redundant.
    pub fn on_answer(&mut self, now: Duration, reach: Slot, younger: &mut [Self]) {
        let first = self.answered.map_or(now, |(first, _)| first);
        (self.heard, self.download, self.answered) = (now, None, Some((first, reach)));
        let has_caught_up = self.behind.take_if(|(_, slot)| reach >= *slot).is_some();
        for other in younger {
            other.is_redundant |= other.answered.is_some_and(|(first, theirs)| {
                reach >= theirs || (has_caught_up && now >= first + WINDOW)
            });
        }
    }

    pub fn has_reached(&self, slot: Slot) -> bool {
        self.answered.is_some_and(|(_, reach)| reach >= slot)
    }
}
