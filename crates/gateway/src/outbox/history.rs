//! The settled payments: a log of settlements in segments, forgotten from its old end.
//!
//! The keys of the last segment are found in memory, and those of the others in the index.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{Payment, Slot};
use tidelog_store::{Disk, Location, RecordLog};

use super::index::{self, Index, KeyHash, Place};
use super::settlement::{Outcome, Settlement};
use crate::Error;

pub const FOLDER: &str = "settled";

#[derive(Serialize, Deserialize)]
struct Record {
    /// The outbox's own time, in seconds.
    time: u64,
    settlement: Arc<Settlement>,
}

struct ClosedSegment {
    keys: u64,
    end_time: u64,
}

pub struct History {
    log: RecordLog,
    index: Index,
    /// From the log's first segment on. All of them are in the index.
    closed: VecDeque<ClosedSegment>,
    closed_keys: u64,
    /// The synced keys of the segment after those, and the time of its latest record.
    recent: HashMap<KeyHash, Place>,
    recent_time: u64,
    /// The last segment that has a key with an alias. Most outboxes have none, and need not look for one.
    last_with_aliases: Option<u32>,
    unsynced: Vec<(Location, Record)>,
    /// A retry of a group asks for one record many times.
    last_read: Option<(Location, Arc<Settlement>)>,
}

impl History {
    pub fn open(
        disk: Arc<dyn Disk>,
        folder: &Path,
        name: u64,
        segment_bytes: u64,
    ) -> Result<Self, Error> {
        let log = RecordLog::open(disk.clone(), FOLDER, segment_bytes)?;
        let (first, last) = log.segments().into_inner();
        let mut index = Index::open(disk, &folder.join(index::FOLDER), name, first)?;
        // The records were put back from a backup, and the index was not.
        if index.end_time(last)?.is_some() {
            return Err(Error::PutBack(FOLDER));
        }
        index.merge_pile(last)?;
        let mut history = Self {
            log,
            index,
            closed: VecDeque::new(),
            closed_keys: 0,
            recent: HashMap::new(),
            recent_time: 0,
            last_with_aliases: None,
            unsynced: Vec::new(),
            last_read: None,
        };
        for segment in first..=last {
            if let Some(end_time) = history.index.end_time(segment)?
                && let Some(has_aliases) = history.index.has_aliases(segment)?
            {
                if has_aliases {
                    history.last_with_aliases = Some(segment);
                }
                let keys = history.index.keys(segment, last - first)?;
                history.count_closed(end_time, keys);
                continue;
            }
            for (location, record) in history.log.scan(segment)? {
                history.remember(location, &record);
            }
            if segment < last {
                history.close_recent()?;
            }
        }
        Ok(history)
    }

    /// Where the payment with `key` is, if its settlement is synced.
    pub fn place(&mut self, key: KeyHash) -> Result<Option<Place>, Error> {
        self.recent.get(&key).map_or_else(|| self.index.place(key), |place| Ok(Some(*place)))
    }

    /// The same for the latest payment whose key is `key` with outer white space.
    pub fn place_of_padded(&mut self, key: KeyHash) -> Result<Option<Place>, Error> {
        if self.last_with_aliases < Some(self.first_segment()) {
            return Ok(None);
        }
        self.place(key.padded())
    }

    pub fn read(&mut self, location: Location) -> Result<Arc<Settlement>, Error> {
        if let Some((_, settlement)) = self.last_read.as_ref().filter(|it| it.0 == location) {
            return Ok(settlement.clone());
        }
        let Record { settlement, .. } = self.log.read(location)?;
        self.last_read = Some((location, settlement.clone()));
        Ok(settlement)
    }

    pub fn push(&mut self, settlement: Settlement, time: u64) -> Result<(), Error> {
        let record = Record { time, settlement: Arc::new(settlement) };
        self.unsynced.push((self.log.push(&record)?, record));
        Ok(())
    }

    /// Makes all that was pushed durable, and reports each of its payments to `settled`, with its segment.
    pub fn sync(&mut self, mut settled: impl FnMut(KeyHash, Outcome, u32)) -> Result<(), Error> {
        self.log.sync()?;
        for (location, record) in std::mem::take(&mut self.unsynced) {
            if location.segment > self.recent_segment() {
                self.close_recent()?;
            }
            for (offset, key) in self.remember(location, &record).into_iter().enumerate() {
                settled(key, record.settlement.outcome(offset), location.segment);
            }
        }
        Ok(())
    }

    /// Returns the keys of `record`.
    fn remember(&mut self, location: Location, record: &Record) -> Vec<KeyHash> {
        let payments = record.settlement.envelopes.iter().cloned().map_while(Payment::parse);
        let mut keys = Vec::new();
        for (payment, offset) in payments.zip(0..) {
            let (key, place) = (KeyHash::of(payment.key()), Place { record: location, offset });
            keys.push(key);
            self.recent.insert(key, place);
            if let Some(alias) = KeyHash::alias_of(payment.key()) {
                self.recent.insert(alias, place);
                self.last_with_aliases = Some(location.segment);
            }
        }
        self.recent_time = self.recent_time.max(record.time);
        keys
    }

    fn recent_segment(&self) -> u32 {
        self.log.segments().start() + self.closed.len() as u32
    }

    fn close_recent(&mut self) -> Result<(), Error> {
        let (segment, end_time) = (self.recent_segment(), std::mem::take(&mut self.recent_time));
        let has_aliases = self.last_with_aliases == Some(segment);
        let keys = self.recent.len() as u64;
        self.index.add(segment, end_time, has_aliases, self.recent.drain())?;
        self.count_closed(end_time, keys);
        Ok(())
    }

    fn count_closed(&mut self, end_time: u64, keys: u64) {
        self.closed.push_back(ClosedSegment { keys, end_time });
        self.closed_keys += keys;
    }

    pub fn bytes(&self) -> u64 {
        self.log.bytes()
    }

    pub fn keys(&self) -> u64 {
        self.closed_keys + self.recent.len() as u64
    }

    pub fn first_segment(&self) -> u32 {
        *self.log.segments().start()
    }

    /// The last segment and its size.
    pub fn end(&self) -> (u32, u64) {
        (*self.log.segments().end(), self.log.last_size())
    }

    pub fn newest_time(&self) -> u64 {
        self.closed.iter().map(|segment| segment.end_time).fold(self.recent_time, u64::max)
    }

    /// A slot that the log had reached when the latest payments were settled, or the first.
    pub fn newest_slot(&mut self) -> Result<Slot, Error> {
        let Some(newest) = self.recent.values().map(|place| place.record).max() else {
            return Ok(Slot(0));
        };
        Ok(self.read(newest)?.slot())
    }

    /// The slot after that of its oldest record, which forgotten payments may share. The first if none is forgotten.
    pub fn first_remembered_slot(&mut self) -> Slot {
        let oldest = match self.first_segment() {
            0 => None,
            first => self.log.scan::<Record>(first).ok().and_then(|it| it.into_iter().next()),
        };
        oldest.map_or(Slot(0), |(_, record)| record.settlement.slot().next())
    }

    /// A record from the future would keep itself and all later ones until then.
    pub fn date_no_later_than(&mut self, now: u64) {
        let closed = self.closed.iter_mut().map(|segment| &mut segment.end_time);
        closed.chain([&mut self.recent_time]).for_each(|time| *time = now.min(*time));
    }

    /// When the latest of the payments that would be forgotten next was settled.
    pub fn oldest_time(&self) -> Option<u64> {
        self.closed.front().map(|segment| segment.end_time)
    }

    /// Forgets the payments of the first closed segment.
    pub fn forget_oldest(&mut self) -> Result<(), Error> {
        if let Some(segment) = self.closed.pop_front() {
            self.closed_keys -= segment.keys;
            self.log.delete_first()?;
            self.index.forget_before(self.first_segment());
        }
        Ok(())
    }
}
