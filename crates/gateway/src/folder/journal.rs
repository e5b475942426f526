//! `journal/`: the pending keys and the batches that were signed, so that a start can finish them.
//!
//! Each entry says which keys are pending after it. So the last one that can be read is enough, and any
//! other is as good as an older backup. A damaged entry costs the keys that it took, which were not saved yet,
//! and those behind them in their lists.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_chain::{Backlog, Number, Predecessors, Request, Signing};
use tidelog_core::{Envelope, Slot, codec};

use super::frames::{Appender, Files, numbered};
use super::label::Owner;
use crate::Error;

const FOLDER: &str = "journal";

/// Where a copy stands after one round of work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The numbers of the pending keys.
    pub pending: Vec<Range<Number>>,
    /// The number of the next new key.
    pub next_number: Number,
    /// No batch before this slot has a pending key.
    pub absent_before: Slot,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    owner: Owner,
    clock: Duration,
    progress: Progress,
    /// The envelopes of the keys that were taken since the last entry, and whether each has predecessors.
    /// They have the highest numbers.
    taken: Vec<(Bytes, bool)>,
    signings: Vec<Signing>,
}

/// The predecessors of the keys that the next entry takes. Journals of ec3b636a lack this record.
/// Without it, a key that has predecessors waits for all earlier keys.
#[derive(Serialize, Deserialize)]
struct Order {
    /// No entry begins with this, since its last bytes are no account.
    mark: [[u8; 18]; 2],
    /// Those of each key that has any.
    predecessors: BTreeMap<Number, Predecessors>,
}

const ORDER_MARK: [[u8; 18]; 2] = [[0xff; 18]; 2];

enum Record {
    Order(Order),
    Entry(Entry),
}

impl Record {
    fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.starts_with(ORDER_MARK.as_flattened()) {
            true => codec::decode(bytes).ok().map(Self::Order),
            false => codec::decode(bytes).ok().map(Self::Entry),
        }
    }
}

/// A file that is no longer written to.
struct Closed {
    number: u32,
    bytes: u64,
    /// All its keys have lower numbers.
    next_number: Number,
}

pub struct Journal {
    files: Files,
    owner: Owner,
    closed: VecDeque<Closed>,
    /// Made when it is first needed, so that opening takes no room.
    open: Option<Appender>,
    open_number: u32,
    progress: Progress,
    clock: Duration,
    taken: Vec<(Bytes, Predecessors)>,
    signings: Vec<Signing>,
}

impl Journal {
    /// Some keys of the backlog may have been settled since its last entry.
    pub fn open(files: &Files, owner: Owner) -> Result<(Self, Backlog), Error> {
        let (mut progress, mut clock, mut closed) =
            (Progress::default(), Duration::ZERO, VecDeque::new());
        let (mut envelopes, mut signings) = (BTreeMap::new(), Vec::<Signing>::new());
        for number in files.numbers(FOLDER)? {
            let path = numbered(FOLDER, number);
            files.make_durable(&path)?;
            let (mut scan, mut has_bad_entry, mut has_entry) = (files.scan(&path)?, false, false);
            let mut order = BTreeMap::new();
            while let Some(record) = scan.next_with(Record::decode) {
                let entry = match record {
                    Some(Record::Entry(entry)) => entry,
                    Some(Record::Order(next)) => {
                        order = next.predecessors;
                        continue;
                    }
                    None => {
                        has_bad_entry = true;
                        continue;
                    }
                };
                if std::mem::take(&mut has_bad_entry) {
                    tracing::warn!(
                        "{path} is damaged, so some pending keys are paid only when they are retried"
                    );
                }
                owner.check(entry.owner)?;
                has_entry = true;
                (progress, clock) = (entry.progress, clock.max(entry.clock));
                let first = progress.next_number - entry.taken.len() as u64;
                // Numbers are used again if the entries that took them were lost.
                drop(envelopes.split_off(&first));
                for (number, (envelope, waits)) in (first..).zip(entry.taken) {
                    let all_earlier = || Vec::from_iter(waits.then_some(0..number));
                    envelopes.insert(
                        number,
                        (envelope, order.remove(&number).unwrap_or_else(all_earlier)),
                    );
                }
                envelopes = envelopes.split_off(&progress.first_pending());
                signings.extend(entry.signings);
                signings.retain(|it| it.numbers.end >= progress.first_pending());
            }
            if !has_entry {
                files.remove(&path)?;
                continue;
            }
            let (bytes, next_number) = (files.size(&path)?, progress.next_number);
            closed.push_back(Closed { number, bytes, next_number });
        }
        let pending = progress.pending.iter().flat_map(|it| envelopes.range(it.clone()));
        let request = |(number, (bytes, _)): (&Number, &(Bytes, _))| {
            Some((*number, Request::new(Envelope::parse(bytes.clone())?)))
        };
        let Progress { next_number, absent_before, .. } = progress;
        let requests = pending.filter_map(request).collect();
        let mut backlog =
            Backlog { requests, absent_before, next_number, signings, ..Backlog::default() };
        let lost = (progress.first_pending()..next_number)
            .filter(|it| !envelopes.contains_key(it))
            .collect();
        for (number, (_, predecessors)) in envelopes {
            backlog.lists.insert(number, predecessors);
        }
        backlog.withdraw_behind(lost);
        let open_number = closed.back().map_or(0, |last| last.number.saturating_add(1));
        let (files, (open, taken, signings)) = (files.clone(), Default::default());
        let journal =
            Self { files, owner, closed, open, open_number, progress, clock, taken, signings };
        Ok((journal, backlog))
    }

    /// The folder's clock at the last entry.
    pub fn clock(&self) -> Duration {
        self.clock
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn bytes(&self) -> u64 {
        self.closed.iter().map(|it| it.bytes).chain(self.open.as_ref().map(Appender::size)).sum()
    }

    pub fn take(&mut self, request: &Request, predecessors: Predecessors) {
        self.taken.push((request.envelope().bytes().clone(), predecessors));
    }

    pub fn sign(&mut self, signing: Signing) {
        self.signings.push(signing);
    }

    /// Whether a batch has been signed since the last entry.
    pub fn has_signed(&self) -> bool {
        !self.signings.is_empty()
    }

    /// Writes an entry. A file ends once it has `file_bytes`, and is deleted once its keys are settled.
    pub fn write(&mut self, clock: Duration, progress: Progress, file_bytes: u64) {
        if self.open.as_ref().is_some_and(|it| it.size() >= file_bytes) {
            self.sync();
            let bytes = self.open.take().map_or(0, |it| it.size());
            let (number, next_number) = (self.open_number, self.progress.next_number);
            self.closed.push_back(Closed { number, bytes, next_number });
            self.open_number += 1;
        }
        let create = || Appender::create(&self.files, numbered(FOLDER, self.open_number));
        let open = self.open.get_or_insert_with(create);
        let first = progress.next_number - self.taken.len() as u64;
        let (mut taken, mut predecessors) = (Vec::with_capacity(self.taken.len()), BTreeMap::new());
        for (number, (envelope, own)) in (first..).zip(self.taken.drain(..)) {
            taken.push((envelope, !own.is_empty()));
            predecessors.extend((!own.is_empty()).then_some((number, own)));
        }
        if !predecessors.is_empty() {
            open.push(&Order { mark: ORDER_MARK, predecessors });
        }
        let signings = std::mem::take(&mut self.signings);
        let entry = Entry { owner: self.owner, clock, progress, taken, signings };
        open.push(&entry);
        (self.progress, self.clock) = (entry.progress, clock);
        let first_pending = self.progress.first_pending();
        // A batch is signed after its keys are taken, so its file is kept as long as theirs.
        while let Some(settled) = self.closed.pop_front_if(|it| it.next_number <= first_pending) {
            open.sync();
            self.files.remove_later(&numbered(FOLDER, settled.number));
        }
    }

    pub fn sync(&mut self) {
        self.open.iter_mut().for_each(Appender::sync);
    }
}

impl Progress {
    fn first_pending(&self) -> Number {
        self.pending.first().map_or(self.next_number, |it| it.start)
    }
}
