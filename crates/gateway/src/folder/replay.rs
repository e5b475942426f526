//! Finds the pending keys from the entries of a journal, oldest first.
//!
//! An entry that is beyond repair costs the keys that it took, which were not saved yet, and those
//! behind them in their lists. If it had changes, it costs all earlier keys too, since any of them
//! may have been withdrawn, cancelled, or paid in a batch that is forgotten by now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidelog_chain::{Backlog, Change, Number, Predecessors, Request, Signing};
use tidelog_core::{Envelope, Timestamp};

use super::entry::{Entry, Progress};

struct Key {
    /// `None` once it is no longer pending. It may still link its successors to an earlier key.
    envelope: Option<Bytes>,
    is_cancelled: bool,
    predecessors: Predecessors,
}

/// Where a copy stood after the entries so far.
#[derive(Default)]
pub struct Replay {
    pub progress: Progress,
    pub clock: Duration,
    pub change_count: u64,
    taken_by: Timestamp,
    keys: BTreeMap<Number, Key>,
    signings: Vec<Signing>,
}

impl Replay {
    pub fn apply(&mut self, entry: Entry) {
        let Entry { clock, progress, taken, taken_by, changes_before, changes, signings, .. } =
            entry;
        self.taken_by = taken_by;
        if changes_before != self.change_count {
            self.keys.clear();
        }
        (self.progress, self.clock) = (progress, self.clock.max(clock));
        self.change_count = changes_before + changes.len() as u64;
        let first = progress.next_number - taken.len() as u64;
        // Numbers are used again if the entries that took them were lost.
        drop(self.keys.split_off(&first));
        for (number, (envelope, predecessors)) in (first..).zip(taken) {
            let key = Key { envelope: Some(envelope), is_cancelled: false, predecessors };
            self.keys.insert(number, key);
        }
        for change in changes {
            match change {
                Change::Removed(it) => self.keys.entry(it).and_modify(|it| it.envelope = None),
                Change::Cancelled(it) => {
                    self.keys.entry(it).and_modify(|it| it.is_cancelled = true)
                }
            };
        }
        self.keys = self.keys.split_off(&progress.first_pending);
        self.signings.extend(signings);
    }

    /// Takes out the keys of which `is_pending` is false.
    pub fn retain(&mut self, is_pending: impl Fn(Number) -> bool) {
        let removed = self.keys.iter_mut().filter(|(number, _)| !is_pending(**number));
        removed.for_each(|(_, key)| key.envelope = None);
    }

    pub fn pending_numbers(&self) -> Vec<Number> {
        self.keys.iter().filter(|(_, it)| it.envelope.is_some()).map(|it| *it.0).collect()
    }

    pub fn into_backlog(self) -> Backlog {
        let Self { progress, taken_by, keys, mut signings, .. } = self;
        let Progress { first_pending, next_number, absent_before } = progress;
        let lost = (first_pending..next_number).filter(|it| !keys.contains_key(it));
        let lost = BTreeSet::from_iter(lost);
        signings.retain(|it| it.numbers.end >= first_pending);
        let mut backlog =
            Backlog { taken_by, absent_before, next_number, signings, ..Backlog::default() };
        for (number, Key { envelope, is_cancelled, predecessors }) in keys {
            let request = envelope.and_then(Envelope::parse).map(Request::new);
            backlog.requests.extend(request.map(|it| (number, it)));
            backlog.cancelled.extend(is_cancelled.then_some(number));
            backlog.lists.insert(number, predecessors);
        }
        backlog.withdraw_behind(lost);
        backlog
    }
}
