//! The ages in folders of format 1, which releases before protocol 5 wrote.
//!
//! The charter now says how long their keys are kept, so only their dates are taken over.

use std::time::Duration;

use serde::Deserialize;
use tidelog_chain::Tip;
use tidelog_core::{Beat, KeyNumber, Slot, Term};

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

fn date(answered_by: Time, read_by: Time) -> Date {
    Date { answered_by, beat: Beat(0), read_by: Some(read_by), counted_by: None }
}

impl From<FormerAges> for Ages {
    fn from(former: FormerAges) -> Self {
        let mut ages = Self::new(former.clock, false);
        for (name, times) in former.segments {
            ages.push(name, times.map(|(answered_by, read_by)| date(answered_by, read_by)));
        }
        ages
    }
}

/// The ages of a history of ec3b636a, whose label has none. `bounds` has the tip before each segment
/// and after the last, each with the time by which its keys had been answered. `first` is that time
/// for the keys before the history, if it has a batch.
pub fn infer(bounds: &[(Tip, Time)], first: Option<Time>) -> Ages {
    let (&(_, end), openings) = bounds.split_last().expect("a history has a segment");
    let mut ages = Ages::new(end.max(0), false);
    // A writer that goes on in its term has dated its link by its own clock.
    let is_live = |[(tip, _), (next, _)]: &&[(Tip, Time); 2]| {
        tip.is_own && next.is_own && tip.term == next.term
    };
    for (at, &(_, name)) in openings.iter().enumerate() {
        let read_by = bounds[at..].array_windows().find(is_live).map_or(ages.clock, |it| it[0].1);
        let answered_by = if at == 0 { first } else { Some(name) };
        ages.push(name, answered_by.map(|it| date(it, read_by)));
    }
    ages
}
