//! How old a history's keys are (rule X11). This is a part of the label.
//!
//! An age is the difference of two times, and means something only if both come from one clock. So the clock is
//! stored together with the times, and with the name of each segment to which they belong. A file of another
//! folder then makes no key older.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_chain::{Promise, Tip, Trust};
use tidelog_core::OrderProof;

/// Milliseconds on a history's clock, which runs only while a gateway does. Times before it began are negative.
pub type Time = i64;

pub fn millis(time: Duration) -> Time {
    time.as_millis().try_into().unwrap_or(Time::MAX)
}

/// A negative time gives zero.
pub fn duration(time: Time) -> Duration {
    Duration::from_millis(time.try_into().unwrap_or(0))
}

/// By when all keys before a segment had been answered.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Date {
    /// By the times that writers have signed.
    signed: Time,
    /// By this folder's clock alone.
    seen: Time,
}

#[derive(Serialize, Deserialize)]
pub struct Ages {
    /// A time that the clock has reached.
    pub clock: Time,
    /// What the chain has promised up to `tip`.
    pub promised: Promise,
    /// The history's tip. Links can have been stored behind it since the label was written.
    pub tip: Tip,
    /// Whose signed times the dates rest on.
    trust: Trust,
    /// Links that were stored before this time may rest on other times than those.
    doubted_until: Time,
    /// Oldest first. A segment's name is the time in its opening. The first has no date until it has a batch.
    segments: VecDeque<(Time, Option<Date>)>,
}

impl Ages {
    pub fn new(clock: Time, trust: Trust, tip: Tip) -> Self {
        let (promised, segments) = (Promise::before(tip.next_slot), VecDeque::new());
        Self { clock, promised, tip, trust, doubted_until: Time::MIN, segments }
    }

    /// Notes the next batch, which leads to `tip`.
    pub fn extend(&mut self, proof: &OrderProof, tip: Tip) {
        (self.promised, self.tip) =
            (self.promised.after(duration(self.clock), proof, tip.is_own), tip);
    }

    /// The names of the history's segments.
    pub fn names(&self) -> impl Iterator<Item = Time> {
        self.segments.iter().map(|(name, _)| *name)
    }

    /// From now on believes only what `trust` does. If that is less, every key is as young as when it was read.
    /// Returns whether the same key now believes more.
    pub fn set_trust(&mut self, trust: Trust) -> bool {
        let has_grown = trust.key == self.trust.key && trust.stolen_since > self.trust.stolen_since;
        if !trust.covers(std::mem::replace(&mut self.trust, trust)) {
            self.doubted_until = self.clock;
            self.segments.iter_mut().flat_map(|(_, date)| date).for_each(|it| it.signed = it.seen);
        }
        has_grown
    }

    /// Whether it has never believed more than it does now.
    pub fn has_always_doubted(&self) -> bool {
        self.doubted_until == Time::MIN
    }

    pub fn push(&mut self, name: Time) {
        self.segments.push_back((name, None));
    }

    /// Notes that all keys before the newest segment were `answered_by` then. False if it has a date already.
    pub fn date(&mut self, answered_by: Time) -> bool {
        let date = Date { signed: answered_by.max(self.doubted_until), seen: self.clock };
        let undated = self.segments.back_mut().filter(|(_, date)| date.is_none());
        undated.map(|it| it.1 = Some(date)).is_some()
    }

    pub fn pop_oldest(&mut self) {
        self.segments.pop_front();
    }

    pub fn truncate(&mut self, segments: usize) {
        self.segments.truncate(segments);
    }

    /// How long before `now` all keys had been answered that precede the segment at this `place`.
    pub fn before(&self, place: usize, now: Time) -> Option<Duration> {
        Some(duration(now.saturating_sub(self.segments.get(place)?.1?.signed)))
    }
}
