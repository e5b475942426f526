//! What a client knows of one validator: its stream, what it owes, and how quick it has been.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::run::{Run, Runs};
use super::window::Window;

/// A measurement this old says nothing about a link any more.
const FORGET_AFTER: Duration = Duration::from_secs(30);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stream {
    /// It may be opened again from `until` on.
    Closed {
        until: Instant,
    },
    Opening {
        since: Instant,
    },
    Open {
        since: Instant,
        used: Instant,
    },
}

/// One sending of a run to one validator.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sent: Instant,
    pub accepted: bool,
    /// Since when it has been clear that much younger transactions are being saved.
    pub overtaken: Option<Instant>,
    /// The run has been sent elsewhere too. It is kept because a late receipt omits its bytes.
    pub abandoned: bool,
}

impl Attempt {
    pub fn new(sent: Instant) -> Self {
        Self { sent, accepted: false, overtaken: None, abandoned: false }
    }
}

pub(super) struct Route {
    pub stream: Stream,
    pub owed: Runs<Attempt>,
    /// Counts all of `owed` that is not accepted.
    pub window: Window,
    /// When the oldest of `owed` was sent. Refreshed by `review`, because that takes a scan.
    oldest: Option<Instant>,
    /// The smoothed time from sending to saving, and when it was last measured.
    measured: Option<(Duration, Instant)>,
    retry: Duration,
    pub failing: bool,
}

impl Route {
    /// After a refusal, it is sent nothing for `pause`.
    pub fn new(now: Instant, pause: Duration) -> Self {
        Self {
            stream: Stream::Closed { until: now },
            owed: Runs::default(),
            window: Window::new(pause),
            oldest: None,
            measured: None,
            retry: FIRST_RETRY,
            failing: false,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.stream, Stream::Open { .. })
    }

    pub fn may_open(&self, now: Instant) -> bool {
        matches!(self.stream, Stream::Closed { until } if until <= now)
    }

    pub fn review(&mut self) {
        self.oldest = self.owed.iter().map(|(_, attempt)| attempt.sent).min();
    }

    pub fn forget_if_stale(&mut self, now: Instant) {
        self.measured.take_if(|(_, at)| now - *at > FORGET_AFTER);
    }

    pub fn measured_at(&self) -> Option<Instant> {
        self.measured.map(|(_, at)| at)
    }

    /// How long saving has been taking here.
    pub fn usual_delay(&self) -> Option<Duration> {
        self.measured.map(|(delay, _)| delay)
    }

    /// How long the oldest unanswered transaction has been waiting here.
    pub fn waiting(&self, now: Instant) -> Duration {
        self.oldest.map_or(Duration::ZERO, |sent| now - sent)
    }

    /// How long saving should be expected to take here, if `assumed` holds where nothing is known.
    pub fn delay(&self, now: Instant, assumed: Duration) -> Duration {
        self.usual_delay().unwrap_or(assumed).max(self.waiting(now))
    }

    /// Notes that something sent at `sent` is saved. The older the last measurement, the less it
    /// counts, so that one probe can clear a validator that was slow a while ago.
    pub fn measure(&mut self, now: Instant, sent: Instant) {
        let sample = now - sent;
        let delay = self.measured.map_or(sample, |(delay, at)| {
            let kept = (-(now - at).as_secs_f64()).exp().min(0.8);
            delay.mul_f64(kept) + sample.mul_f64(1.0 - kept)
        });
        self.measured = Some((delay, now));
        self.retry = FIRST_RETRY;
        self.review();
    }

    /// Notes that something was given up on here. Only a new measurement makes up for that.
    pub fn disappoint(&mut self, now: Instant) {
        self.measured = Some((self.delay(now, Duration::ZERO), now));
    }

    /// Notes that the stream ended or never opened. Returns the pause before the next try.
    pub fn fail(&mut self) -> Duration {
        self.failing = true;
        let pause = self.retry;
        self.retry = (pause * 2).min(LONGEST_RETRY);
        pause
    }

    pub fn close(&mut self, until: Instant) {
        self.stream = Stream::Closed { until };
        self.drop_abandoned();
    }

    /// With no stream, no late receipt can come for them.
    pub fn drop_abandoned(&mut self) {
        let abandoned = self.owed.iter().filter(|(_, attempt)| attempt.abandoned);
        for numbers in abandoned.map(|(run, _)| run.numbers()).collect::<Vec<_>>() {
            self.settle(numbers);
        }
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn settle(&mut self, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.owed.take(numbers);
        self.window.forget(unaccepted_bytes(&attempts));
        attempts
    }

    pub fn accepted(&mut self, now: Instant, numbers: Range<u64>) {
        let attempts = self.owed.take(numbers);
        self.window.accepted(now, unaccepted_bytes(&attempts));
        for (run, attempt) in attempts {
            self.owed.insert(run, Attempt { accepted: true, ..attempt });
        }
    }

    /// Removes and returns what is owed of `numbers`.
    pub fn refused(&mut self, now: Instant, numbers: Range<u64>) -> Vec<(Run, Attempt)> {
        let attempts = self.owed.take(numbers);
        self.window.refused(now, unaccepted_bytes(&attempts));
        attempts
    }
}

fn unaccepted_bytes(attempts: &[(Run, Attempt)]) -> usize {
    attempts.iter().filter(|(_, attempt)| !attempt.accepted).map(|(run, _)| run.bytes()).sum()
}
