//! The ages in folders of formats 1 and 2. Releases before protocol 5 wrote the first.
//!
//! The charter now says how long their keys are kept, so only their dates are taken over.

use std::time::Duration;

use serde::Deserialize;
use tidelog_chain::Tip;
use tidelog_core::{Beat, KeyNumber, Slot, Term, Timestamp};

use super::ages::{Ages, Date, Time};

/// The last record in a label of c7995528.
#[derive(Deserialize)]
pub struct FormerAges {
    clock: Time,
    _promised: Promise,
    _tip: Tip,
    _trust: (KeyNumber, Slot),
    _doubted_until: Time,
    /// Each one's name, with when the keys before it had been answered, and had been read.
    segments: Vec<(Time, Option<(Time, Time)>)>,
}

#[derive(Deserialize)]
struct Promise {
    _keep: Duration,
    _expired_by: Option<KeyNumber>,
    _unstated_from: Option<Slot>,
    _unstated_term: Option<Term>,
    _covered: Option<(Slot, Option<(KeyNumber, Slot)>)>,
    _lowered: Option<(KeyNumber, Slot, Duration, Duration)>,
}

/// The last record in a label of format 2.
#[derive(Deserialize)]
pub struct SecondAges {
    clock: Time,
    has_expired: bool,
    _conversion: (Time, Option<Beat>),
    segments: Vec<(Time, Option<SecondDate>)>,
}

#[derive(Clone, Copy, Deserialize)]
struct SecondDate {
    answered_by: Time,
    beat: Beat,
    /// When a release before protocol 5 had read the keys.
    read_by: Option<Time>,
    _counted_by: Option<Timestamp>,
}

fn date(answered_by: Time, beat: Beat) -> Date {
    Date { answered_by, beat, is_earlier: beat == Beat(0) }
}

impl From<FormerAges> for Ages {
    fn from(former: FormerAges) -> Self {
        let mut ages = Self::new(former.clock, false);
        for (name, times) in former.segments {
            ages.push(name, times.map(|(answered_by, _)| date(answered_by, Beat(0))));
        }
        ages
    }
}

impl SecondAges {
    /// Its release could be told to believe the clocks from before protocol 5. So if the history
    /// `lacks_batches` of that time, the beats must show once more that those have expired.
    pub fn convert(self, lacks_batches: bool) -> Ages {
        let first = self.segments.first().and_then(|(_, date)| *date);
        let is_doubted = lacks_batches && first.is_some_and(|it| it.read_by.is_some());
        let mut ages = Ages::new(self.clock, self.has_expired && !is_doubted);
        for (name, former) in self.segments {
            ages.push(name, former.map(|it| date(it.answered_by, it.beat)));
        }
        ages
    }
}

/// The ages of a history of ec3b636a, whose label has none. Each of its `openings` has the time by
/// which the keys before it had been answered, and so has its `end`. `first` is that time for the
/// keys before the history, if it has a batch.
pub fn infer(openings: impl Iterator<Item = Time>, end: Time, first: Option<Time>) -> Ages {
    let mut ages = Ages::new(end.max(0), false);
    for (at, name) in openings.enumerate() {
        let answered_by = if at == 0 { first } else { Some(name) };
        ages.push(name, answered_by.map(|it| date(it, Beat(0))));
    }
    ages
}
