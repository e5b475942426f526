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
    /// By the signed ages of all later batches too.
    earliest: Time,
    /// By the calendar too, which shows for how long the folder has been off.
    with_time_off: Time,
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
    /// The calendar's time less the clock's, at the last opening. It grows while the folder is off.
    calendar: Time,
    /// For how long the folder has been off since the time with which it has dated its last batch.
    time_off: Time,
    /// Oldest first. A segment's name is the time in its opening. The first has no date until it has a batch.
    segments: VecDeque<(Time, Option<Date>)>,
}

impl Ages {
    pub fn new(clock: Time, date: Duration, trust: Trust, tip: Tip) -> Self {
        let (promised, segments) = (Promise::before(tip.next_slot), VecDeque::new());
        let (calendar, doubted_until) = (millis(date).saturating_sub(clock), Time::MIN);
        Self { clock, promised, tip, trust, doubted_until, calendar, time_off: 0, segments }
    }

    /// Notes that the folder is opened at this `date`.
    pub fn wake(&mut self, date: Duration) {
        let calendar = millis(date).saturating_sub(self.clock);
        let off = calendar.saturating_sub(self.calendar).max(0);
        (self.calendar, self.time_off) = (calendar, self.time_off.saturating_add(off));
        self.dates().for_each(|it| it.with_time_off = it.with_time_off.saturating_sub(off));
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
            self.dates().for_each(|it| (it.signed, it.earliest) = (it.seen, it.seen));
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
        let signed = answered_by.max(self.doubted_until);
        let with_time_off = signed.saturating_sub(self.time_off);
        let date = Date { signed, seen: self.clock, earliest: signed, with_time_off };
        let undated = self.segments.back_mut().filter(|(_, date)| date.is_none());
        undated.map(|it| it.1 = Some(date)).is_some()
    }

    /// Notes the signed `age` of a batch behind all keys so far, and returns by when it was answered.
    pub fn note_later_age(&mut self, age: Duration) -> Time {
        let answered_by = self.clock.saturating_sub(millis(age));
        self.dates().for_each(|it| it.earliest = it.earliest.min(answered_by));
        answered_by
    }

    /// Notes the next batch's signed `age`, and returns by when it was answered. That is not before the `last` one.
    pub fn note_age(&mut self, age: Duration, last: Time) -> Time {
        let answered_by = self.note_later_age(age);
        if answered_by >= last {
            self.time_off = 0;
        }
        answered_by.max(last)
    }

    /// Makes keys as old as later batches and the calendar both show, since either alone can be wrong. False if
    /// that makes none older.
    pub fn backdate(&mut self) -> bool {
        let mut has_changed = false;
        for it in self.dates() {
            let agreed = it.earliest.max(it.with_time_off);
            has_changed |= agreed < it.signed;
            it.signed = it.signed.min(agreed);
        }
        has_changed
    }

    fn dates(&mut self) -> impl Iterator<Item = &mut Date> {
        self.segments.iter_mut().flat_map(|(_, date)| date)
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
