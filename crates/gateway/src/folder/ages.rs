//! How old a history's keys are (rule T6). This is a part of the label.
//!
//! An age is the difference of two times, and means something only if both come from one clock. So the clock is
//! stored together with the times, and with the name of each segment to which they belong. A file of another
//! folder then makes no key older.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_chain::{Age, IN_DOUBT, Preceding};
use tidelog_core::{Beat, OrderProof};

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
    /// Whether they have counted before protocol 5.
    pub is_earlier: bool,
}

impl Date {
    /// That of the keys under `proof`, which have this `age` `now`.
    pub fn of(proof: &OrderProof, age: Age, now: Time) -> Self {
        let answered_by = now.saturating_sub(millis(age.running));
        Self { answered_by, beat: age.beat, is_earlier: proof.block.timing.is_none() }
    }
}

/// The running time that writers have signed into the batches of a segment.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Signed {
    batches: usize,
    elapsed: Time,
}

impl Signed {
    /// Adds the batch under `proof`.
    pub fn add(&mut self, proof: &OrderProof) {
        let elapsed = proof.header.payer().map_or(0, |it| it.part.elapsed);
        self.batches += 1;
        self.elapsed = self.elapsed.saturating_add_unsigned(elapsed);
    }
}

#[derive(Serialize, Deserialize)]
struct Segment {
    /// The time in its opening.
    name: Time,
    /// That of the keys before it. The first segment has none until it has a batch.
    date: Option<Date>,
    signed: Signed,
}

#[derive(Serialize, Deserialize)]
pub struct Ages {
    /// A time that the clock has reached.
    pub clock: Time,
    /// Whether the keys before the first segment have outlived their retention.
    pub has_expired: bool,
    /// Oldest first.
    segments: VecDeque<Segment>,
}

impl Ages {
    pub fn new(clock: Time, has_expired: bool) -> Self {
        Self { clock, has_expired, segments: VecDeque::new() }
    }

    /// The names of the history's segments.
    pub fn names(&self) -> impl Iterator<Item = Time> {
        self.segments.iter().map(|it| it.name)
    }

    pub fn push(&mut self, name: Time, date: Option<Date>) {
        self.segments.push_back(Segment { name, date, signed: Signed::default() });
    }

    /// That of the keys before the newest segment.
    pub fn newest_date(&self) -> Option<Date> {
        self.segments.back()?.date
    }

    /// How many of the oldest segments are closed, and have only keys from before protocol 5.
    pub fn earlier_segments(&self) -> usize {
        let later = self.segments.iter().skip(1);
        later.take_while(|it| it.date.is_some_and(|it| it.is_earlier)).count()
    }

    /// Notes the next batch and its `date`, and says whether that has dated the first segment.
    ///
    /// Earlier keys are older by the times that were signed in between. So a folder that has been
    /// off gives its keys the age that an empty one would, unless its own clock has shown more. To
    /// add the missed time to that clock's would count twice what it has run while it was cut off.
    pub fn extend(&mut self, proof: &OrderProof, date: Date) -> bool {
        self.segments.back_mut().expect("one is open").signed.add(proof);
        // The batches within a window of a key's may have been signed before that was answered.
        let (mut answered_by, mut in_doubt, mut end) = (date.answered_by, 0, self.segments.len());
        for place in (0..self.segments.len()).rev() {
            in_doubt += self.segments[place].signed.batches;
            while let Signed { batches, elapsed } = self.segments[end - 1].signed
                && in_doubt - batches > IN_DOUBT
            {
                (in_doubt, end) = (in_doubt - batches, end - 1);
                answered_by = answered_by.saturating_sub(elapsed);
            }
            if let Some(earlier) = &mut self.segments[place].date {
                earlier.answered_by = earlier.answered_by.min(answered_by);
            }
        }
        let undated = self.segments.back_mut().filter(|it| it.date.is_none());
        undated.map(|it| it.date = Some(date)).is_some()
    }

    /// Forgets the oldest segment, whose keys have expired.
    pub fn pop_oldest(&mut self) {
        self.segments.pop_front();
        self.has_expired = true;
    }

    /// Keeps so many `segments`, of which the last has what is `signed`.
    pub fn truncate(&mut self, segments: usize, signed: Signed) {
        self.segments.truncate(segments);
        self.segments.back_mut().expect("one is open").signed = signed;
    }

    /// How old the keys are `now` that precede the segment at this `place`.
    pub fn before(&self, place: usize, now: Time) -> Option<Age> {
        let Date { answered_by, beat, .. } = self.segments.get(place)?.date?;
        Some(Age { running: duration(now.saturating_sub(answered_by)), beat })
    }

    /// The same for the first segment.
    pub fn preceding(&self, now: Time) -> Preceding {
        match self.has_expired {
            true => Preceding::Expired,
            false => self.before(0, now).map_or(Preceding::Undated, Preceding::Aged),
        }
    }
}
