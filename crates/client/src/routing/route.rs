//! What a client knows of one validator: its stream, its window, what it owes, and its record.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidelog_api::Window;
use tidelog_core::Ban;

use super::parameters::{HANDFUL, MARGIN};
use super::recent::Recent;
use super::run::{Run, Runs};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stream {
    /// It may be opened again from `until` on.
    Closed {
        until: Instant,
    },
    Opening,
    Open,
}

/// One sending of a run to one validator.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent: Instant,
    pub accepted: bool,
}

pub(super) struct Route {
    pub stream: Stream,
    /// The latest window on this stream.
    pub window: Option<Window>,
    /// It has refused something since then.
    pub refusing: bool,
    /// Its latest stream has failed, and no other has brought a window since.
    pub broken: bool,
    /// When it last said anything.
    pub heard: Instant,
    /// When its stream was last opened, or it last accepted something or began to owe an acceptance.
    pub moved: Instant,
    /// How long the latest transaction that it saved on this stream took.
    pub delay: Option<Duration>,
    /// What it has accepted lately, and saved.
    pub carried: Recent,
    pub delivered: Recent,
    /// Whether it has given a receipt in good time since it was last banned.
    pub proven: bool,
    /// Whether all that it owes is a transaction to prove itself with, after a ban.
    pub is_on_probation: bool,
    pub owed: Runs<Attempt>,
    /// The bytes of `owed`, and those of them that are not accepted.
    pub owed_bytes: usize,
    pub unaccepted_bytes: usize,
    /// While it is overtaken: since when it has been so without giving a receipt.
    pub overtaken: Option<Instant>,
    /// Bans double up to about a minute, so a liar can do its worst about once in that time.
    ban: Ban<Instant, 2>,
}

impl Route {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: Stream::Closed { until: now },
            window: None,
            refusing: false,
            broken: false,
            heard: now,
            moved: now,
            delay: None,
            carried: Recent::new(now),
            delivered: Recent::new(now),
            proven: false,
            is_on_probation: false,
            owed: Runs::default(),
            owed_bytes: 0,
            unaccepted_bytes: 0,
            overtaken: None,
            ban: Ban::default(),
        }
    }

    pub fn may_open(&self, now: Instant) -> bool {
        matches!(self.stream, Stream::Closed { until } if until <= now)
    }

    /// It still owes what it did, so that it cannot clear its record by hanging up.
    pub fn close(&mut self, until: Instant) {
        (self.stream, self.window, self.delay) = (Stream::Closed { until }, None, None);
    }

    /// For how long it may pause before that means anything: as long as its latest receipt took. On
    /// processors that are full, both are long.
    pub fn grace(&self) -> Duration {
        self.delay.map_or(MARGIN, |delay| delay.max(MARGIN))
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        now - self.heard > self.grace()
    }

    /// Whether it gives receipts, but has none in good time to its name.
    pub fn is_slow(&self) -> bool {
        !self.proven && self.delay.is_some()
    }

    /// Whether it may be sent all that it has room for. For a transaction that `is_overdue`, a slow
    /// validator is better than none, even a banned one.
    pub fn is_usable(&self, is_overdue: bool) -> bool {
        self.proven || (self.is_slow() && is_overdue)
    }

    /// When it was sent the oldest transaction that it owes.
    pub fn oldest(&self) -> Option<Instant> {
        self.owed.iter().map(|(_, attempt)| attempt.sent).min()
    }

    pub fn owes_a_handful(&self) -> bool {
        self.owed.iter().flat_map(|(run, _)| run.numbers()).nth(HANDFUL).is_none()
    }

    pub fn is_banned(&self, now: Instant) -> bool {
        self.ban.holds(now)
    }

    /// Keeps new transactions away from it for a while, and returns until when. A ban that is not
    /// over starts again. One that `has_lied` gets the longest at once.
    pub fn ban(&mut self, now: Instant, has_lied: bool) -> Instant {
        if has_lied {
            self.ban = Ban::longest(now, MARGIN);
        }
        self.proven = false;
        self.ban.impose(now, MARGIN);
        self.ban.restart(now)
    }

    /// How many more bytes fit the `part` of its window.
    pub fn room(&self, now: Instant, part: impl FnOnce(Window) -> u64) -> usize {
        let window = self.window.filter(|_| !self.refusing && !self.is_silent(now)).map_or(0, part);
        usize::try_from(window).unwrap_or(usize::MAX).saturating_sub(self.unaccepted_bytes)
    }

    pub fn sent(&mut self, now: Instant, run: Run) {
        if self.unaccepted_bytes == 0 {
            self.moved = now;
        }
        self.is_on_probation = false;
        self.settle(run.numbers());
        self.owed_bytes += run.bytes();
        self.unaccepted_bytes += run.bytes();
        self.owed.insert(run, Attempt { sent: now, accepted: false });
    }

    pub fn accepted(&mut self, now: Instant, numbers: Range<u64>) {
        let mut news = 0;
        for (run, attempt) in self.owed.take(numbers) {
            news += if attempt.accepted { 0 } else { run.bytes() };
            self.owed.insert(run, Attempt { accepted: true, ..attempt });
        }
        self.unaccepted_bytes -= news;
        self.carried.add(now, news);
        self.heard = now;
        if news > 0 {
            self.moved = now;
        }
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn settle(&mut self, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.owed.take(numbers);
        for (run, attempt) in &attempts {
            let bytes = run.bytes();
            self.owed_bytes -= bytes;
            self.unaccepted_bytes -= if attempt.accepted { 0 } else { bytes };
        }
        attempts
    }
}
