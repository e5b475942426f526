//! When to ask one more source, though none has failed.

use std::time::Duration;

/// How long nothing may arrive before another source is asked, and for how long two downloads are compared.
pub const WINDOW: Duration = Duration::from_secs(2);
/// The same once it is known that the log is not idle. It holds once after each answer.
const OVERDUE: Duration = Duration::from_millis(250);
/// An idle log looks the same as sources that withhold it, so a follower never waits longer than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
/// How often a validator that keeps answering is compared with another. That takes a new connection.
const VALIDATOR_TURN: Duration = Duration::from_secs(10);
/// A comparison waits until this many bytes have come for each that the last one has wasted.
const BYTES_PER_WASTED: u64 = 32;
/// Idle time counts as that many bytes.
const IDLE_BYTES_PER_SECOND: f64 = 1e6;
/// A liar could trickle those, so that wait is at most this long for each download that was cancelled. It does
/// not double, or a few liars in a row could take hours.
const WAIT_PER_LOSS: Duration = Duration::from_secs(4);
/// How many cancelled downloads are remembered beyond an answer.
const KEPT_LOSSES: u32 = 15;
/// A liar can look quick by padding its pages. So now and then another source may finish a page of the usual size.
const ALLOWANCE_BYTES: u64 = 1 << 20;
const ALLOWANCE_EVERY_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Pace {
    /// When a request was last opened, first heard or cancelled, and whether an answer has come since the last was opened.
    changed: Duration,
    was_answered: bool,
    /// Since when it is known that the log goes on beyond the last answer.
    overdue_since: Option<Duration>,
    /// Requests that were cancelled since the last answer. Each lets the next be silent for longer, since the
    /// client's own link may be what is slow.
    cancelled: u32,
    /// Downloads that were cancelled, and the bytes that must come to make up for them.
    losses: u32,
    debt: u64,
    since_allowance: u64,
    /// Until when no source is asked for its word that it is ahead.
    tips_after: Duration,
}

impl Pace {
    /// `heard` is when anything last arrived.
    pub fn is_due(&self, now: Duration, heard: Duration, is_at_mirror: bool) -> bool {
        let silence = (WINDOW * (1 + self.cancelled)).min(LONGEST_SILENCE);
        let turn = if self.was_answered && !is_at_mirror { VALIDATOR_TURN } else { WINDOW };
        let repayment = if self.debt > 0 { WAIT_PER_LOSS * self.losses } else { Duration::ZERO };
        let is_overdue = self.overdue_since.is_some_and(|it| now >= it.max(heard) + OVERDUE);
        (is_overdue && self.was_answered)
            || now >= self.changed.max(heard) + silence
            || heard >= self.changed + turn.max(repayment)
    }

    pub fn on_asked(&mut self, now: Duration) {
        (self.changed, self.was_answered) = (now, false);
    }

    /// A request's first bytes begin a comparison, which must end before the next one begins.
    pub fn on_bytes(&mut self, now: Duration, bytes: u64, are_first: bool) {
        if are_first {
            self.changed = now;
        }
        self.debt = self.debt.saturating_sub(bytes);
        self.since_allowance += bytes;
    }

    /// The link has had nothing to carry for `time`. Without this, the slower a source, the later it would be left.
    pub fn on_idle(&mut self, time: Duration) {
        self.debt = self.debt.saturating_sub((time.as_secs_f64() * IDLE_BYTES_PER_SECOND) as u64);
    }

    pub fn on_overdue(&mut self, now: Duration) {
        self.overdue_since.get_or_insert(now);
    }

    /// Whether to ask a source now that says that it is ahead. Liars can say so all the time.
    pub fn take_tip(&mut self, now: Duration) -> bool {
        let is_due = now >= self.tips_after;
        self.tips_after = if is_due { now + WINDOW } else { self.tips_after };
        is_due
    }

    pub fn on_answer(&mut self) {
        (self.was_answered, self.cancelled, self.overdue_since) = (true, 0, None);
        self.losses = if self.debt > 0 { self.losses.min(KEPT_LOSSES) } else { 0 };
    }

    pub fn on_cancelled(&mut self, now: Duration) {
        (self.changed, self.cancelled) = (now, self.cancelled + 1);
    }

    pub fn on_wasted(&mut self, now: Duration, bytes: u64) {
        if bytes > 0 {
            (self.changed, self.debt) = (now, bytes.saturating_mul(BYTES_PER_WASTED));
            self.losses += 1;
        }
    }

    /// How much the next request may download, however slowly.
    pub fn take_allowance(&mut self) -> u64 {
        if self.since_allowance < ALLOWANCE_EVERY_BYTES {
            return 0;
        }
        self.since_allowance = 0;
        ALLOWANCE_BYTES
    }
}
