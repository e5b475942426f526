//! The settled payments. Each is first written whole, with its proof, to a log of settlements.
//!
//! When a segment of that log is closed, the little that must be remembered of its payments is copied
//! to [`Keys`]. From then on the segment only saves fetching receipts, and goes when its room is needed.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_store::{Disk, Location, RecordLog};

use super::keys::{self, Entry, Keys};
use super::progress::Progress;
use crate::outbox::digests::{Fingerprint, KeyHash};
use crate::outbox::settlement::{Outcome, Settlement};
use crate::{Error, Refusal};

pub const FOLDER: &str = "settled";

#[derive(Serialize, Deserialize)]
struct Record {
    progress: Progress,
    /// A record without one only notes the time.
    settlement: Option<Settlement>,
}

pub struct History {
    log: RecordLog,
    keys: Keys,
    /// The sizes of the segments that have been copied to `keys`, and their sum.
    closed: VecDeque<u64>,
    closed_bytes: u64,
    /// The synced payments of the segment after those, in order, and where each key is among them.
    recent: Vec<(KeyHash, Entry)>,
    recent_places: HashMap<KeyHash, usize>,
    /// As of the last record that is synced.
    progress: Progress,
    unsynced: Vec<(Location, Record)>,
}

impl History {
    pub fn open(
        disk: Arc<dyn Disk>,
        index_path: &Path,
        name: u64,
        segment_bytes: u64,
    ) -> Result<Self, Error> {
        let log = RecordLog::open(disk.clone(), FOLDER, segment_bytes)?;
        let keys = Keys::open(disk, index_path, name)?;
        let ((first, last), open) = (log.segments().into_inner(), keys.segments().end);
        if !log.segments().contains(&open) {
            let older = if open < first { keys::FOLDER } else { FOLDER };
            return Err(tidelog_store::Error::Damaged(older.into()).into());
        }
        let closed: VecDeque<_> = (first..open).map(|it| log.size(it)).collect::<Result<_, _>>()?;
        let (recent, recent_places, progress, unsynced) = Default::default();
        let closed_bytes = closed.iter().sum();
        let mut history =
            Self { log, keys, closed, closed_bytes, recent, recent_places, progress, unsynced };
        for segment in open..=last {
            for (location, record) in history.log.scan(segment)? {
                history.remember(location, &record, |_, _| {})?;
            }
        }
        Ok(history)
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// Whether `key` has a settlement that is synced.
    pub fn has(&mut self, key: KeyHash) -> Result<bool, Error> {
        Ok(self.recent_places.contains_key(&key) || self.keys.place(key)?.is_some())
    }

    /// What is kept of `key`. The inner error is about that key alone.
    pub fn find(&mut self, key: KeyHash) -> Result<Option<Result<Entry, Refusal>>, Error> {
        if let Some(place) = self.recent_places.get(&key) {
            return Ok(Some(Ok(self.recent[*place].1)));
        }
        Ok(self.keys.place(key)?.map(|place| self.keys.read(key, place)))
    }

    /// The settlement of `entry`, unless it is gone or damaged. The log has its receipt too.
    pub fn settlement(&self, entry: &Entry) -> Option<Settlement> {
        let is_kept = self.log.segments().contains(&entry.settlement.segment);
        is_kept.then(|| self.log.read::<Record>(entry.settlement).ok()?.settlement)?
    }

    pub fn push(
        &mut self,
        settlement: Option<Settlement>,
        progress: Progress,
    ) -> Result<(), Error> {
        let record = Record { progress, settlement };
        self.unsynced.push((self.log.push(&record)?, record));
        Ok(())
    }

    /// Makes all that was pushed durable, and reports each of its payments to `settled`.
    pub fn sync(&mut self, mut settled: impl FnMut(KeyHash, Outcome)) -> Result<(), Error> {
        self.log.sync()?;
        for (location, record) in std::mem::take(&mut self.unsynced) {
            self.remember(location, &record, &mut settled)?;
        }
        Ok(())
    }

    /// A segment is closed only once a later one has a record, so that a start always finds the progress.
    fn remember(
        &mut self,
        location: Location,
        record: &Record,
        mut settled: impl FnMut(KeyHash, Outcome),
    ) -> Result<(), Error> {
        while location.segment > self.keys.segments().end {
            self.close_recent()?;
        }
        self.progress.include(record.progress);
        let Some(settlement) = &record.settlement else { return Ok(()) };
        for (offset, payment) in settlement.payments().enumerate() {
            let (key, outcome) = (KeyHash::of(payment.key()), settlement.outcome(offset));
            let fingerprint = Fingerprint::of(&payment);
            self.recent_places.insert(key, self.recent.len());
            self.recent.push((key, Entry { fingerprint, outcome, settlement: location }));
            settled(key, outcome);
        }
        Ok(())
    }

    fn close_recent(&mut self) -> Result<(), Error> {
        let bytes = self.log.size(self.keys.segments().end)?;
        self.keys.add(self.progress.time, &self.recent)?;
        self.recent.clear();
        self.recent_places.clear();
        self.closed.push_back(bytes);
        self.closed_bytes += bytes;
        Ok(())
    }

    /// Lets the keys that were settled before `time` be forgotten.
    pub fn release_before(&mut self, time: u64) {
        self.keys.release_before(time);
    }

    /// What it takes of the disk.
    pub fn bytes(&self) -> u64 {
        self.keys.bytes() + self.closed_bytes + self.log.last_size()
    }

    /// The part of that which [`shrink`](Self::shrink) cannot free.
    pub fn needed_bytes(&self) -> u64 {
        self.keys.young_bytes() + self.closed.back().unwrap_or(&0) + self.log.last_size()
    }

    /// Deletes the oldest keys if they are old enough, and otherwise the oldest receipts. The last closed
    /// segment stays, since the answers for its payments may still be on their way. Returns whether
    /// anything was deleted.
    pub fn shrink(&mut self) -> Result<bool, Error> {
        let has_spare_receipts = self.closed.len() > 1;
        let are_orphans = *self.log.segments().start() < self.keys.segments().start;
        if !(has_spare_receipts && are_orphans) && self.keys.forget_oldest()? {
            return Ok(true);
        }
        let Some(bytes) = self.closed.pop_front_if(|_| has_spare_receipts) else {
            return Ok(false);
        };
        self.closed_bytes -= bytes;
        self.log.delete_first()?;
        Ok(true)
    }
}
