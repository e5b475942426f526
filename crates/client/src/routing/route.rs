//! What a client knows of one validator: its stream, its window, what it owes, and its record.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidelog_api::Window;

use super::parameters::{FIRST_FLIGHT_BYTES, LATE, LONGEST_BAN, LONGEST_WAIT, RECONNECT, SLOW};
use super::run::{Run, Runs};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stream {
    /// It may be opened again from `until` on.
    Closed {
        until: Instant,
    },
    Opening,
    Open {
        since: Instant,
    },
}

/// One sending of a run to one validator.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent: Instant,
    pub accepted: bool,
    /// The run is no longer expected from here, and is to be sent elsewhere. The validator still
    /// owes it, and stays overtaken until it has answered.
    pub abandoned: bool,
}

pub(super) struct Route {
    pub stream: Stream,
    /// The latest window on this stream.
    pub window: Option<Window>,
    /// It has refused something since then.
    pub refusing: bool,
    /// When it last sent one, unless its stream has failed since.
    pub heard: Option<Instant>,
    /// When it was last sent a transaction.
    pub used: Option<Instant>,
    /// How long the latest transaction that it saved took.
    delay: Duration,
    pub owed: Runs<Attempt>,
    /// When the oldest of `owed` was sent. `review` refreshes it, because that takes a scan.
    pub oldest: Option<Instant>,
    /// While it is overtaken: when its grace began. Each answer for the oldest of `owed` begins it again.
    pub overtaken: Option<Instant>,
    /// While it is far slower than another: since when it has been.
    pub outrun: Option<Instant>,
    /// It has used up its grace, and the ban that followed is not over.
    pub lost: bool,
    /// Until then its claims do not count, because it has refused a stale transaction.
    pub disbelieved_until: Instant,
    /// When it last proved something saved.
    delivered: Option<Instant>,
    /// The bytes of `owed` that are not accepted.
    pub unaccepted: usize,
    /// The bytes that it had accepted by then, each fading over about a second.
    accepted: (f64, Instant),
    /// When its latest ban ends, and how long that is.
    ban: (Instant, Duration),
    pause: Duration,
}

impl Route {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: Stream::Closed { until: now },
            window: None,
            refusing: false,
            heard: None,
            used: None,
            delay: SLOW,
            owed: Runs::default(),
            oldest: None,
            overtaken: None,
            outrun: None,
            lost: false,
            disbelieved_until: now,
            delivered: None,
            unaccepted: 0,
            accepted: (0.0, now),
            ban: (now, Duration::ZERO),
            pause: RECONNECT.0,
        }
    }

    pub fn may_open(&self, now: Instant) -> bool {
        matches!(self.stream, Stream::Closed { until } if until <= now)
    }

    pub fn open(&mut self, now: Instant) {
        self.stream = Stream::Opening;
        // It gets time to answer, unless it has failed before.
        self.heard = (self.pause == RECONNECT.0).then_some(now);
    }

    pub fn close(&mut self, until: Instant) {
        (self.stream, self.window, self.heard) = (Stream::Closed { until }, None, None);
        // No late receipt can come now. One abandoned transaction is kept for the next stream, or
        // a validator could clear its record by hanging up.
        let abandoned = self.owed.iter().filter(|(_, attempt)| attempt.abandoned);
        let mut abandoned: Vec<_> = abandoned.map(|(run, _)| run.numbers()).collect();
        if let Some(kept) = abandoned.first_mut() {
            kept.start += 1;
        }
        abandoned.into_iter().for_each(|numbers| _ = self.settle(numbers));
    }

    /// Closes a stream that has failed, for a pause that doubles until something is saved here.
    pub fn fail(&mut self, now: Instant) {
        self.close(now + self.pause);
        self.pause = (2 * self.pause).min(RECONNECT.1);
    }

    /// Whether it can be expected to save what it is sent, sooner or later.
    pub fn is_working(&self, now: Instant) -> bool {
        !self.lost && self.is_heard(now)
    }

    fn is_heard(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard <= LATE)
    }

    /// Whether it has talked on one stream for a whole grace, and saved nothing.
    pub fn is_withholding(&self, now: Instant) -> bool {
        let has_lasted =
            matches!(self.stream, Stream::Open { since } if now - since >= self.grace());
        has_lasted && self.is_heard(now) && !self.is_delivering(now)
    }

    /// Whether it works, and what it says of its link and its room counts.
    pub fn is_believed(&self, now: Instant) -> bool {
        self.is_working(now) && now >= self.disbelieved_until
    }

    /// Whether it has saved something within its grace, which no claim can stand in for.
    pub fn is_delivering(&self, now: Instant) -> bool {
        self.delivered.is_some_and(|at| now - at < self.grace())
    }

    /// How long it takes to save, unless it has stopped delivering or is overtaken.
    pub fn pace(&self, now: Instant) -> Option<Duration> {
        let owed_for = self.oldest.map_or(Duration::ZERO, |sent| now - sent);
        (self.is_delivering(now) && self.overtaken.is_none()).then(|| self.delay.max(owed_for))
    }

    pub fn disbelieve(&mut self, now: Instant) {
        self.disbelieved_until = now + LONGEST_BAN;
    }

    /// Whether it has owed something for a suspiciously long time.
    pub fn is_late(&self, now: Instant) -> bool {
        self.oldest.is_some_and(|sent| now - sent > LATE)
    }

    /// Whether the stream that is open `since` then has left something unanswered for too long. A new stream
    /// sends all again, so a large transaction gets as long as the full messages that it stands for, on a link that
    /// carries so many `copies` beside it.
    pub fn is_stuck(&self, now: Instant, since: Instant, copies: u32) -> bool {
        let unanswered = self.owed.iter().filter(|(_, it)| it.abandoned || !it.accepted);
        let Some(sent) = unanswered.map(|(_, it)| it.sent).min() else { return false };
        let waited = now - sent.max(since);
        let mut sizes = self.owed.iter().map(|(run, _)| run.messages_of_largest());
        sizes.all(|it| waited > LONGEST_WAIT * (it + copies * (it - 1)))
    }

    /// When it was sent a large transaction, if it talks and has accepted nothing of what it owes.
    pub fn large_upload(&self, now: Instant) -> Option<Instant> {
        let large = self.owed.iter().filter(|(run, _)| run.messages_of_largest() > 1);
        let is_under_way = self.is_heard(now) && self.owed.iter().all(|(_, it)| !it.accepted);
        large.map(|(_, it)| it.sent).min().filter(|_| is_under_way)
    }

    /// For how long it may fail to deliver before that means anything.
    pub fn grace(&self) -> Duration {
        self.delay + LATE
    }

    pub fn is_banned(&self, now: Instant) -> bool {
        now < self.ban.0
    }

    /// Whether any transaction is still expected from it.
    pub fn is_awaited(&self) -> bool {
        self.owed.iter().any(|(_, attempt)| !attempt.abandoned)
    }

    pub fn owes_part_of(&self, run: &Run) -> bool {
        self.owed.get(run.numbers()).next().is_some()
    }

    /// How many more bytes fit the `part` of its window.
    pub fn room(&self, part: impl FnOnce(Window) -> u64) -> usize {
        let window = self.window.filter(|_| !self.refusing).map_or(0, part);
        usize::try_from(window).unwrap_or(usize::MAX).saturating_sub(self.unaccepted)
    }

    /// How many more bytes the path to it should carry within a second.
    pub fn room_on_path(&self, now: Instant) -> usize {
        (FIRST_FLIGHT_BYTES + self.recently_accepted(now) as usize).saturating_sub(self.unaccepted)
    }

    fn recently_accepted(&self, now: Instant) -> f64 {
        let (bytes, at) = self.accepted;
        bytes * (-(now - at).as_secs_f64()).exp()
    }

    /// Finds out whether it is overtaken, which it is if it owes anything from before `horizon`,
    /// and whether it is lost.
    pub fn review(&mut self, now: Instant, horizon: Option<Instant>) {
        let oldest = self.owed.iter().map(|(_, attempt)| attempt.sent).min();
        let advanced = std::mem::replace(&mut self.oldest, oldest) != oldest;
        if oldest.is_none() || oldest >= horizon {
            self.overtaken = None;
            self.lost &= self.is_banned(now);
            return;
        }
        self.prolong_ban(now, self.overtaken.is_none());
        // Liars can swallow probes, so the time that those took counts towards the grace. One `delay` of it
        // is always left, for the receipts that come at the end of a stall.
        let probing = oldest.map_or(LATE, |sent| now - sent).saturating_sub(LATE).min(LATE);
        let since = if advanced { now } else { self.overtaken.unwrap_or(now - probing) };
        self.overtaken = Some(since);
        self.lost |= !self.is_working(now) || self.ignores(now) || now - since >= self.grace();
        if !self.lost && oldest.is_some_and(|sent| now - sent >= LONGEST_WAIT) {
            // It has been delivering just enough to keep its grace.
            self.lost = true;
            self.ban_for(now, LONGEST_BAN);
        }
    }

    /// Whether it has for a whole grace accepted nothing of what it was sent, which is as good as silence.
    fn ignores(&self, now: Instant) -> bool {
        let oldest =
            self.owed.iter().map(|(_, attempt)| attempt).min_by_key(|attempt| attempt.sent);
        oldest.is_some_and(|it| !it.accepted && now - it.sent.max(self.accepted.1) >= self.grace())
    }

    /// Has the ban run from now, so from when it has caught up. A `new_offence` soon after another doubles it.
    pub fn prolong_ban(&mut self, now: Instant, new_offence: bool) {
        let (end, mut length) = self.ban;
        if new_offence {
            length = if now > end + LONGEST_BAN { LATE } else { 2 * length };
        }
        self.ban_for(now, length.clamp(LATE, LONGEST_BAN));
    }

    pub fn ban_for(&mut self, now: Instant, length: Duration) {
        self.ban = (now + length, length);
    }

    pub fn sent(&mut self, now: Instant, run: Run) {
        self.used = Some(now);
        self.unaccepted += run.bytes();
        self.owed.insert(run, Attempt { sent: now, accepted: false, abandoned: false });
    }

    pub fn accepted(&mut self, now: Instant, numbers: Range<u64>) {
        let before = self.unaccepted;
        for (run, attempt) in self.settle(numbers) {
            self.owed.insert(run, Attempt { accepted: true, ..attempt });
        }
        self.accepted = (self.recently_accepted(now) + (before - self.unaccepted) as f64, now);
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn saved(&mut self, now: Instant, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.settle(numbers);
        self.delay = attempts.first().map_or(self.delay, |(_, attempt)| now - attempt.sent);
        (self.pause, self.delivered) = (RECONNECT.0, Some(now));
        attempts
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn settle(&mut self, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.owed.take(numbers);
        let unaccepted = attempts.iter().filter(|(_, attempt)| !attempt.accepted);
        self.unaccepted -= unaccepted.map(|(run, _)| run.bytes()).sum::<usize>();
        attempts
    }
}
