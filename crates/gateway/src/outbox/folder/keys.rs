//! The earlier keys: for each, two digests and an outcome, in a log that is forgotten from its old end.
//!
//! Each segment here is made at once, from the segment of `settled/` that has the same number. So the
//! last one is empty, or holds the start of an attempt that a crash has cut short.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_store::{Disk, Location, RecordLog};

use super::index::{Index, Summary};
use crate::outbox::digests::{Fingerprint, KeyHash};
use crate::outbox::settlement::Outcome;
use crate::outbox::usage::KEY_BYTES;
use crate::{Error, Refusal};

pub const FOLDER: &str = "keys";
/// A lookup reads one record, and damage to it costs the answers for all its keys.
const KEYS_IN_A_RECORD: usize = 64;

/// All that is kept of a settled payment.
#[derive(Clone, Copy)]
pub struct Entry {
    pub fingerprint: Fingerprint,
    pub outcome: Outcome,
    /// Where its settlement is in `settled/`, or was.
    pub settlement: Location,
}

#[derive(Serialize, Deserialize)]
struct Record {
    /// When the last payment of its segment was settled.
    time: u64,
    runs: Vec<Run>,
}

/// Keys that follow each other in one settlement.
#[derive(Serialize, Deserialize)]
struct Run {
    settlement: Location,
    first: Outcome,
    keys: Vec<(KeyHash, Fingerprint)>,
}

pub struct Keys {
    log: RecordLog,
    index: Index,
    /// The closed segments, all of which are in the index. The first `old` may be forgotten.
    segments: VecDeque<Summary>,
    old: usize,
    count: u64,
    old_count: u64,
    /// A retry of a group asks for one record many times.
    last_read: Option<(Location, Record)>,
}

impl Keys {
    pub fn open(disk: Arc<dyn Disk>, index_path: &Path, name: u64) -> Result<Self, Error> {
        let log = RecordLog::open(disk, FOLDER, u64::MAX)?;
        let (first, last) = log.segments().into_inner();
        let mut index = Index::open(index_path, name)?;
        // The records were put back from a backup, and the index was not.
        if index.summary(last)?.is_some() {
            index.discard();
            index = Index::open(index_path, name)?;
        }
        index.forget_before(first);
        let mut keys = Self {
            log,
            index,
            segments: VecDeque::new(),
            old: 0,
            count: 0,
            old_count: 0,
            last_read: None,
        };
        for segment in first..last {
            match keys.index.summary(segment)? {
                Some(summary) => keys.count_in(summary),
                None => keys.add_to_index(segment, &keys.log.scan(segment)?)?,
            }
        }
        Ok(keys)
    }

    /// The numbers of the closed segments. The end is the one that [`add`](Self::add) makes next.
    pub fn segments(&self) -> std::ops::Range<u32> {
        let (first, last) = self.log.segments().into_inner();
        first..last
    }

    /// Durably adds a segment with `entries`, which are in the order in which they were settled.
    pub fn add(&mut self, time: u64, entries: &[(KeyHash, Entry)]) -> Result<(), Error> {
        let run = |same: &[(KeyHash, Entry)]| Run {
            settlement: same[0].1.settlement,
            first: same[0].1.outcome,
            keys: same.iter().map(|(key, entry)| (*key, entry.fingerprint)).collect(),
        };
        let (segment, mut records) = (self.segments().end, Vec::new());
        for entries in entries.chunks(KEYS_IN_A_RECORD) {
            let runs = entries.chunk_by(|a, b| a.1.settlement == b.1.settlement).map(run).collect();
            let record = Record { time, runs };
            records.push((self.log.push(&record)?, record));
        }
        self.log.roll()?;
        self.add_to_index(segment, &records)
    }

    fn add_to_index(&mut self, segment: u32, records: &[(Location, Record)]) -> Result<(), Error> {
        let places = records.iter().flat_map(|(location, record)| {
            record.runs.iter().flat_map(|run| &run.keys).map(|(key, _)| (*key, *location))
        });
        let time = records.last().map_or(0, |(_, record)| record.time);
        let summary = Summary { time, count: places.clone().count() as u64 };
        self.index.add(segment, summary, places)?;
        self.count_in(summary);
        Ok(())
    }

    fn count_in(&mut self, summary: Summary) {
        self.count += summary.count;
        self.segments.push_back(summary);
    }

    /// The record that has `key`, if there is one.
    pub fn place(&mut self, key: KeyHash) -> Result<Option<Location>, Error> {
        self.index.place(key)
    }

    /// The entry of `key` at its `place`. One bad record must not stop the answers about all others.
    pub fn read(&mut self, key: KeyHash, place: Location) -> Result<Entry, Refusal> {
        let record = match self.last_read.take().filter(|(last, _)| *last == place) {
            Some((_, record)) => record,
            None => self.log.read(place).map_err(|error| Refusal::Unreadable(error.to_string()))?,
        };
        let (_, record) = self.last_read.insert((place, record));
        let entry = record.runs.iter().find_map(|Run { settlement, first, keys }| {
            let offset = keys.iter().position(|(other, _)| *other == key)?;
            let (fingerprint, outcome) = (keys[offset].1, first.shifted(offset));
            Some(Entry { fingerprint, outcome, settlement: *settlement })
        });
        entry.ok_or_else(|| Refusal::Unreadable("the index does not match the records".into()))
    }

    /// Lets the keys that were settled before `time` be forgotten.
    pub fn release_before(&mut self, time: u64) {
        while let Some(summary) = self.segments.get(self.old).filter(|it| it.time < time) {
            self.old += 1;
            self.old_count += summary.count;
        }
    }

    /// Forgets the first segment, if it has been released. Returns whether it did.
    pub fn forget_oldest(&mut self) -> Result<bool, Error> {
        let Some(summary) = self.segments.pop_front_if(|_| self.old > 0) else { return Ok(false) };
        self.old -= 1;
        self.old_count -= summary.count;
        self.count -= summary.count;
        self.log.delete_first()?;
        self.index.forget_before(self.segments().start);
        Ok(true)
    }

    /// What all keys take of the disk, at the most.
    pub fn bytes(&self) -> u64 {
        self.count * KEY_BYTES
    }

    /// The same for those that may not be forgotten yet.
    pub fn young_bytes(&self) -> u64 {
        (self.count - self.old_count) * KEY_BYTES
    }
}
