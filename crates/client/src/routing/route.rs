//! What a client knows of one validator: its stream, its window, and what it owes.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidelog_api::Window;
use tidelog_core::ValidatorId;

use super::parameters::{DELAY, FIRST_FLIGHT_BYTES, LATE, LONGEST_BAN, LONGEST_WAIT, RECONNECT};
use super::run::{Run, Runs};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stream {
    Closed { until: Instant },
    Opening,
    Open { since: Instant },
}

/// One sending of a run to one validator.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent: Instant,
    pub accepted: bool,
    /// The run is to be sent elsewhere. This validator still owes it, and so stays late.
    pub abandoned: bool,
}

pub(super) struct Route {
    pub validator: ValidatorId,
    pub stream: Stream,
    /// The latest window on this stream, unless it has refused something since.
    pub window: Option<Window>,
    /// When it last sent a window, unless its stream has failed since.
    pub heard: Option<Instant>,
    /// When it was last sent a transaction.
    pub used: Option<Instant>,
    pub owed: Runs<Attempt>,
    /// When the oldest of `owed` was sent, as of the last review.
    oldest: Option<Instant>,
    /// Since when it has been overtaken, and has saved nothing.
    overtaken: Option<Instant>,
    /// How long the latest transaction that it saved took.
    delay: Duration,
    /// When it last saved something.
    pub delivered: Option<Instant>,
    /// The bytes of `owed` that are not accepted.
    unaccepted_bytes: usize,
    /// The bytes that it has accepted on this stream.
    carried_bytes: usize,
    pub avoided_until: Instant,
    avoided_for: Duration,
    reconnect_pause: Duration,
}

impl Route {
    pub fn new(now: Instant, validator: ValidatorId) -> Self {
        Self {
            validator,
            stream: Stream::Closed { until: now },
            window: None,
            heard: None,
            used: None,
            owed: Runs::default(),
            oldest: None,
            overtaken: None,
            delay: DELAY.1,
            delivered: None,
            unaccepted_bytes: 0,
            carried_bytes: 0,
            avoided_until: now,
            avoided_for: Duration::ZERO,
            reconnect_pause: RECONNECT.0,
        }
    }

    pub fn may_open(&self, now: Instant) -> bool {
        matches!(self.stream, Stream::Closed { until } if until <= now)
    }

    pub fn open(&mut self, now: Instant) {
        self.stream = Stream::Opening;
        // It gets time to answer, unless it has failed before.
        self.heard = (self.reconnect_pause == RECONNECT.0).then_some(now);
    }

    /// The next stream is sent all that is owed, so what has gone elsewhere is forgotten. One
    /// transaction is kept, or a validator could clear its record by hanging up.
    pub fn close(&mut self, until: Instant) {
        (self.stream, self.window, self.heard) = (Stream::Closed { until }, None, None);
        self.carried_bytes = 0;
        let abandoned = self.owed.iter().filter(|(_, attempt)| attempt.abandoned);
        let mut abandoned = Vec::from_iter(abandoned.map(|(run, _)| run.numbers()));
        if let Some(kept) = abandoned.first_mut() {
            kept.start += 1;
        }
        abandoned.into_iter().for_each(|numbers| _ = self.settle(numbers));
    }

    /// Closes a stream that has failed, for a pause that doubles until something is saved here.
    pub fn fail(&mut self, now: Instant) {
        self.close(now + self.reconnect_pause);
        self.reconnect_pause = (2 * self.reconnect_pause).min(RECONNECT.1);
    }

    /// Avoids it from now on, for twice as long as last time if that has ended lately.
    pub fn avoid(&mut self, now: Instant) {
        if now > self.avoided_until + LONGEST_BAN {
            self.avoided_for = LATE;
        } else if now >= self.avoided_until {
            self.avoided_for = (2 * self.avoided_for).clamp(LATE, LONGEST_BAN);
        }
        self.avoided_until = self.avoided_until.max(now + self.avoided_for);
    }

    pub fn talks(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard <= LATE)
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.oldest.is_some_and(|sent| now - sent > LATE)
    }

    pub fn is_fit(&self, now: Instant) -> bool {
        let is_halted = self.window.is_some_and(|window| window.bytes == 0);
        self.talks(now) && !is_halted && now >= self.avoided_until
    }

    /// Whether any transaction is still expected from it.
    pub fn is_awaited(&self) -> bool {
        self.owed.iter().any(|(_, attempt)| !attempt.abandoned)
    }

    pub fn is_saving(&self, now: Instant) -> bool {
        self.delivered.is_some_and(|at| now - at < self.delay + LATE)
    }

    pub fn owes_part_of(&self, run: &Run) -> bool {
        self.owed.get(run.numbers()).next().is_some()
    }

    /// How many bytes of `run` fit the `part` of its window. None do if it owes some of them.
    pub fn room(&self, run: &Run, part: impl FnOnce(Window) -> u64) -> usize {
        let window = self.window.filter(|_| !self.owes_part_of(run)).map_or(0, part);
        usize::try_from(window).unwrap_or(usize::MAX).saturating_sub(self.unaccepted_bytes)
    }

    pub fn room_on_path(&self) -> usize {
        (FIRST_FLIGHT_BYTES + self.carried_bytes).saturating_sub(self.unaccepted_bytes)
    }

    /// Whether the stream that is open `since` then has left something unanswered for too long. A
    /// new stream sends all again, so a large transaction gets as long as the full messages that it
    /// stands for, on a link that carries so many `copies` beside it.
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
        let is_under_way = self.talks(now) && self.owed.iter().all(|(_, it)| !it.accepted);
        large.map(|(_, it)| it.sent).min().filter(|_| is_under_way)
    }

    /// Abandons and returns what must go elsewhere. It is overtaken if it owes anything from before
    /// the `horizon`, and then keeps its debts only while it goes on saving.
    pub fn abandon_overdue(&mut self, now: Instant, horizon: Option<Instant>) -> Vec<Range<u64>> {
        self.oldest = self.owed.iter().map(|(_, attempt)| attempt.sent).min();
        let Some(oldest) = self.oldest.filter(|sent| Some(*sent) < horizon) else {
            self.overtaken = None;
            return Vec::new();
        };
        self.avoid(now);
        let has_grace = now - *self.overtaken.get_or_insert(now) < self.delay.max(DELAY.0) * 3 / 2;
        if self.talks(now) && has_grace {
            if now - oldest < LONGEST_WAIT {
                return Vec::new();
            }
            // It has been saving just enough to keep its debts.
            self.avoided_until = now + LONGEST_BAN;
        }
        let mut overdue = Vec::new();
        for (run, attempt) in self.owed.iter_mut().filter(|(_, attempt)| !attempt.abandoned) {
            attempt.abandoned = true;
            overdue.push(run.numbers());
        }
        overdue
    }

    /// Abandons and returns the first transaction that is expected from it.
    pub fn abandon_one(&mut self) -> Option<Range<u64>> {
        let (run, attempt) = self.owed.iter().find(|(_, attempt)| !attempt.abandoned)?;
        let (first, attempt) = (run.head(0), Attempt { abandoned: true, ..*attempt });
        self.owed.insert(first.clone(), attempt);
        Some(first.numbers())
    }

    pub fn sent(&mut self, now: Instant, run: Run) {
        self.used = Some(now);
        self.unaccepted_bytes += run.bytes();
        self.owed.insert(run, Attempt { sent: now, accepted: false, abandoned: false });
    }

    pub fn accepted(&mut self, numbers: Range<u64>) {
        let before = self.unaccepted_bytes;
        for (run, attempt) in self.settle(numbers) {
            self.owed.insert(run, Attempt { accepted: true, ..attempt });
        }
        self.carried_bytes += before - self.unaccepted_bytes;
    }

    /// Settles `numbers`, and returns when the first of them was sent.
    pub fn saved(&mut self, now: Instant, numbers: Range<u64>) -> Option<Instant> {
        let sent = self.settle(numbers).first()?.1.sent;
        (self.delay, self.overtaken, self.reconnect_pause) = (now - sent, None, RECONNECT.0);
        self.delivered = Some(now);
        Some(sent)
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn settle(&mut self, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.owed.take(numbers);
        let unaccepted = attempts.iter().filter(|(_, attempt)| !attempt.accepted);
        self.unaccepted_bytes -= unaccepted.map(|(run, _)| run.bytes()).sum::<usize>();
        attempts
    }
}
