//! The journal's files in folders of formats 1 and 2. They are read, and go once their keys have.
//!
//! Their records have no parity, and each entry lists all pending keys. A cancelled key was taken
//! again under a new number.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use tidelog_chain::{Number, Predecessors, Signing};
use tidelog_core::{Slot, codec};

use super::entry::{Entry, Progress, warn_of_loss};
use super::frames::Files;
use super::label::Owner;
use super::replay::Replay;
use crate::Error;

#[derive(Deserialize)]
struct FormerEntry {
    owner: Owner,
    clock: Duration,
    pending: Vec<Range<Number>>,
    next_number: Number,
    absent_before: Slot,
    /// Each with whether it has predecessors.
    taken: Vec<(Bytes, bool)>,
    signings: Vec<Signing>,
}

/// The predecessors of the keys that the next entry takes. Journals of ec3b636a lack this record.
/// Without it, a key that has predecessors waits for all earlier keys.
type Order = BTreeMap<Number, Predecessors>;

/// An order begins with this. No entry does, since its last bytes are no account.
const ORDER_MARK: [u8; 36] = [0xff; 36];

enum Record {
    Order(Order),
    Entry(FormerEntry),
}

impl Record {
    fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.strip_prefix(&ORDER_MARK) {
            Some(order) => codec::decode(order).ok().map(Self::Order),
            None => codec::decode(bytes).ok().map(Self::Entry),
        }
    }
}

/// Adds the entries of the file at `path` to `replay`, and says whether it has any.
pub fn read(files: &Files, path: &str, owner: Owner, replay: &mut Replay) -> Result<bool, Error> {
    let (mut scan, mut order, mut last) = (files.scan(path)?, Order::new(), None);
    let mut has_bad_entry = false;
    while let Some(record) = scan.next_with(Record::decode) {
        match record {
            None => has_bad_entry = true,
            Some(Record::Order(next)) => order = next,
            Some(Record::Entry(former)) => {
                if std::mem::take(&mut has_bad_entry) {
                    warn_of_loss(path);
                }
                owner.check(former.owner)?;
                let (entry, pending) = former.convert(&mut order);
                replay.apply(entry);
                last = Some(pending);
            }
        }
    }
    let Some(pending) = last else { return Ok(false) };
    let range_of = |number| pending.get(pending.partition_point(|it| it.end <= number));
    replay.retain(|number| range_of(number).is_some_and(|it| it.contains(&number)));
    Ok(true)
}

impl FormerEntry {
    /// It also returns the numbers of the pending keys.
    fn convert(self, order: &mut Order) -> (Entry, Vec<Range<Number>>) {
        let Self { owner, clock, pending, next_number, absent_before, taken, signings } = self;
        let first_pending = pending.first().map_or(next_number, |it| it.start);
        let numbers = next_number - taken.len() as u64..;
        let taken = numbers.zip(taken).map(|(number, (envelope, waits))| {
            let all_earlier = || Vec::from_iter(waits.then_some(0..number));
            (envelope, order.remove(&number).unwrap_or_else(all_earlier))
        });
        let progress = Progress { first_pending, next_number, absent_before };
        let (taken, changes_before, changes) = (taken.collect(), 0, Vec::new());
        (
            Entry {
                owner,
                clock,
                progress,
                taken,
                taken_by: Default::default(),
                changes_before,
                changes,
                signings,
            },
            pending,
        )
    }
}
