//! How old a history's keys are (rule T6). This is a part of the label.
//!
//! An age is the difference of two times, and means something only if both come from one clock. So the clock is
//! stored together with the times, and with the name of each segment to which they belong. A file of another
//! folder then makes no key older.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_chain::{Age, HeadStart, Preceding};
use tidelog_core::{Beat, Minute, Timestamp};

/// Milliseconds on a history's clock, which runs only while a gateway does. Times before it began are negative.
pub type Time = i64;

pub fn millis(time: Duration) -> Time {
    time.as_millis().try_into().unwrap_or(Time::MAX)
}

/// A negative time gives zero.
pub fn duration(time: Time) -> Duration {
    Duration::from_millis(time.try_into().unwrap_or(0))
}

/// By when some keys, and all before them, had been answered. It stands for an [`Age`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Date {
    /// By the times that writers have signed.
    pub answered_by: Time,
    pub beat: Beat,
    /// If a release before protocol 5 has read them into this folder: by when.
    pub read_by: Option<Time>,
    /// For such keys: by which time of the log they had counted, if that had a time.
    pub counted_by: Option<Timestamp>,
}

impl Date {
    /// That of keys which have this `age` `now`.
    pub fn of(age: Age, now: Time) -> Self {
        let answered_by = now.saturating_sub(millis(age.running));
        Self { answered_by, beat: age.beat, read_by: None, counted_by: None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Ages {
    /// A time that the clock has reached.
    pub clock: Time,
    /// Whether the keys before the first segment have outlived their retention.
    pub has_expired: bool,
    /// The clock when a release before protocol 5 last ran on the folder, if one has.
    converted_at: Time,
    /// The log had at most this beat then.
    converted_by: Option<Beat>,
    /// Oldest first, each with the date of the keys before it. A segment's name is the time in its
    /// opening. The first has no date until it has a batch.
    segments: VecDeque<(Time, Option<Date>)>,
}

impl Ages {
    pub fn new(clock: Time, has_expired: bool) -> Self {
        Self { clock, has_expired, converted_at: 0, converted_by: None, segments: VecDeque::new() }
    }

    /// Takes over from a release before protocol 5. `first_minutes` has, for each segment, the
    /// start of the minute in which its first batch has counted, if the log had a time then.
    pub fn convert(&mut self, first_minutes: Vec<Option<Timestamp>>) {
        self.converted_at = self.clock;
        // The log's time never falls, so a later batch bounds those that have none.
        let mut bound = None;
        for ((_, date), minute) in self.segments.iter_mut().zip(first_minutes).rev() {
            bound = minute.map(|it| it.plus(Minute::LENGTH)).or(bound);
            date.iter_mut().for_each(|it| it.counted_by = bound);
        }
    }

    /// Whether it has keys from before protocol 5, and has yet to be [told](Self::note_beat) a beat.
    pub fn awaits_beat(&self) -> bool {
        let mut dates = self.segments.iter().flat_map(|(_, date)| date);
        self.converted_by.is_none() && dates.any(|it| it.read_by.is_some())
    }

    /// Notes that the log had at most this `beat` when the folder was opened.
    pub fn note_beat(&mut self, beat: Beat) {
        self.converted_by.get_or_insert(beat);
    }

    /// The names of the history's segments.
    pub fn names(&self) -> impl Iterator<Item = Time> {
        self.segments.iter().map(|(name, _)| *name)
    }

    pub fn push(&mut self, name: Time, date: Option<Date>) {
        self.segments.push_back((name, date));
    }

    /// That of the keys before the newest segment.
    pub fn newest_date(&self) -> Option<Date> {
        self.segments.back()?.1
    }

    /// Notes the `date` of the next batch, and says whether that has dated the first segment.
    ///
    /// No earlier key is younger. So a folder that has been off forgets its own keys as it reads on.
    pub fn extend(&mut self, date: Date) -> bool {
        let dates = self.segments.iter_mut().rev().flat_map(|(_, date)| date);
        for earlier in dates.take_while(|it| it.answered_by > date.answered_by) {
            earlier.answered_by = date.answered_by;
        }
        let undated = self.segments.back_mut().filter(|(_, date)| date.is_none());
        undated.map(|it| it.1 = Some(date)).is_some()
    }

    /// Forgets the oldest segment, whose keys have expired.
    pub fn pop_oldest(&mut self) {
        self.segments.pop_front();
        self.has_expired = true;
    }

    pub fn truncate(&mut self, segments: usize) {
        self.segments.truncate(segments);
    }

    /// How old the keys are `now` that precede the segment at this `place`.
    pub fn before(&self, place: usize, now: Time) -> Option<Age> {
        let Date { answered_by, beat, read_by, counted_by } = self.segments.get(place)?.1?;
        let head_start = read_by.map(|it| HeadStart {
            span: duration(self.converted_at.saturating_sub(it)),
            until: self.converted_by,
            counted_by,
        });
        let running = duration(now.saturating_sub(answered_by));
        Some(Age { running, beat, head_start: head_start.unwrap_or_default() })
    }

    /// The same for the first segment.
    pub fn preceding(&self, now: Time) -> Preceding {
        match self.has_expired {
            true => Preceding::Expired,
            false => self.before(0, now).map_or(Preceding::Undated, Preceding::Aged),
        }
    }
}
