//! The payments that are not settled yet: all in memory, and in a log from which a start reads them.
//!
//! Nothing is written here when a payment is settled. A start leaves out those that the history
//! has, and a segment is deleted once all its payments are there.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Payment, Slot, Validity};
use tidelog_store::{Disk, Location, RecordLog};
use tokio::sync::SetOnce;

use super::identity::Draft;
use super::index::KeyHash;
use super::settlement::Outcome;
use crate::Error;

pub const FOLDER: &str = "pending";
/// About what a payment takes in memory beside its bytes.
const OVERHEAD_BYTES: u64 = 256;
/// How much is stamped at a time, so that the rest does not age while the validator is behind.
const STAMPED_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Record {
    /// A group of drafts.
    Accepted(Vec<Bytes>),
    /// The validity of each group up to `through` that had none.
    Stamped { through: Location, expiry: Slot, lifetime: u16 },
}

/// The future outcome of a pending payment.
#[derive(Clone, Debug, Default)]
pub struct Promise(Arc<SetOnce<Option<Outcome>>>);

impl Promise {
    /// Waits until the outcome is durable. `None` if the outbox was closed first.
    pub async fn outcome(&self) -> Option<Outcome> {
        *self.0.wait().await
    }
}

#[derive(PartialEq)]
enum Stage {
    Accepted,
    Stamped,
    /// Its settlement waits for the next sync.
    Settling,
}

struct Entry {
    payment: Payment,
    stage: Stage,
    group: Location,
    /// Its place in that group.
    place: usize,
    promise: Promise,
}

impl Drop for Entry {
    fn drop(&mut self) {
        let _ = self.promise.0.set(None);
    }
}

pub struct Pending {
    log: RecordLog,
    entries: HashMap<KeyHash, Entry>,
    unstamped: VecDeque<(Location, Vec<KeyHash>)>,
    /// How many entries each segment has, if any.
    in_segment: BTreeMap<u32, usize>,
    segment_bytes: u64,
    weight: u64,
}

impl Pending {
    pub fn open(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        mut is_settled: impl FnMut(KeyHash) -> Result<bool, Error>,
    ) -> Result<Self, Error> {
        let log = RecordLog::open(disk, FOLDER, segment_bytes)?;
        let (entries, unstamped, in_segment) = Default::default();
        let mut pending = Self { log, entries, unstamped, in_segment, segment_bytes, weight: 0 };
        for segment in pending.log.segments() {
            for (location, record) in pending.log.scan(segment)? {
                match record {
                    Record::Accepted(envelopes) => {
                        let mut open = Vec::new();
                        for payment in envelopes.into_iter().filter_map(Payment::parse) {
                            let key = KeyHash::of(payment.key());
                            open.extend((!is_settled(key)?).then_some((key, Draft(payment))));
                        }
                        pending.insert(location, open);
                    }
                    Record::Stamped { through, expiry, lifetime } => {
                        pending.apply(through, Validity { expiry, lifetime });
                    }
                }
            }
        }
        Ok(pending)
    }

    pub fn get(&self, key: KeyHash) -> Option<(&Payment, &Promise)> {
        self.entries.get(&key).map(|entry| (&entry.payment, &entry.promise))
    }

    /// Adds payments whose keys are new, and differ from each other.
    pub fn accept(&mut self, drafts: Vec<(KeyHash, Draft)>) -> Result<(), Error> {
        if !drafts.is_empty() {
            let envelopes = drafts.iter().map(|(_, draft)| draft.0.bytes().clone()).collect();
            let group = self.log.push(&Record::Accepted(envelopes))?;
            self.insert(group, drafts);
        }
        Ok(())
    }

    fn insert(&mut self, group: Location, drafts: Vec<(KeyHash, Draft)>) {
        let keys: Vec<_> = drafts.iter().map(|(key, _)| *key).collect();
        for (place, (key, Draft(payment))) in drafts.into_iter().enumerate() {
            // A start can meet a key twice: it was settled, forgotten, and then used again.
            self.remove(key);
            self.weight += weight(&payment);
            *self.in_segment.entry(group.segment).or_default() += 1;
            let entry = Entry {
                payment,
                stage: Stage::Accepted,
                group,
                place,
                promise: Promise::default(),
            };
            self.entries.insert(key, entry);
        }
        self.unstamped.extend((!keys.is_empty()).then_some((group, keys)));
    }

    /// Gives the oldest groups that have no validity this one, and returns their payments.
    pub fn stamp(&mut self, validity: Validity) -> Result<Vec<Payment>, Error> {
        let (mut through, mut bytes) = (None, 0);
        for (group, keys) in &self.unstamped {
            through = Some(*group);
            bytes += keys.iter().map(|key| self.entries[key].payment.bytes().len()).sum::<usize>();
            if bytes >= STAMPED_BYTES {
                break;
            }
        }
        let Some(through) = through else { return Ok(Vec::new()) };
        let Validity { expiry, lifetime } = validity;
        self.log.push(&Record::Stamped { through, expiry, lifetime })?;
        Ok(self.apply(through, validity))
    }

    fn apply(&mut self, through: Location, validity: Validity) -> Vec<Payment> {
        let mut stamped = Vec::new();
        while let Some((_, keys)) = self.unstamped.pop_front_if(|(group, _)| *group <= through) {
            for key in keys {
                let entry = self.entries.get_mut(&key).expect("only stamped payments are settled");
                let draft = &entry.payment;
                entry.payment = Payment::new(validity, draft.key(), draft.topics(), &draft.data())
                    .expect("the lifetime was checked at the start, and the rest in the draft");
                entry.stage = Stage::Stamped;
                stamped.push(entry.payment.clone());
            }
        }
        stamped
    }

    /// All that may have been sent and has no settlement, in the order in which it was sent. In any other,
    /// payments that are sent again would lie scattered in their batches, and each need a proof of its own.
    pub fn stamped(&self) -> Vec<Payment> {
        let mut entries =
            Vec::from_iter(self.entries.values().filter(|it| it.stage == Stage::Stamped));
        entries.sort_by_key(|entry| (entry.group, entry.place));
        entries.into_iter().map(|entry| entry.payment.clone()).collect()
    }

    /// Notes that `envelope` has a settlement. False if it was not waiting for one.
    pub fn begin_settling(&mut self, envelope: &Bytes) -> bool {
        let key = Payment::parse(envelope.clone()).map(|payment| KeyHash::of(payment.key()));
        let entry = key.and_then(|key| self.entries.get_mut(&key));
        let entry = entry.filter(|it| it.stage == Stage::Stamped && it.payment.bytes() == envelope);
        entry.map(|entry| entry.stage = Stage::Settling).is_some()
    }

    /// Tells those who wait for a payment its `outcome`, which is durable now.
    pub fn finish(&mut self, key: KeyHash, outcome: Outcome) {
        if let Some(entry) = self.remove(key) {
            let _ = entry.promise.0.set(Some(outcome));
        }
    }

    fn remove(&mut self, key: KeyHash) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.weight -= weight(&entry.payment);
        let count = self.in_segment.get_mut(&entry.group.segment)?;
        *count -= 1;
        if *count == 0 {
            self.in_segment.remove(&entry.group.segment);
        }
        Some(entry)
    }

    /// Makes all that was accepted and stamped durable, and deletes the segments that are done with.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.log.sync()?;
        let (first, last) = self.log.segments().into_inner();
        let needed = self.in_segment.first_key_value().map_or(last, |(segment, _)| *segment);
        Ok((first..needed).try_for_each(|_| self.log.delete_first())?)
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn has_unstamped(&self) -> bool {
        !self.unstamped.is_empty()
    }

    /// About how many bytes of memory the payments take.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// About how many bytes of the disk the log takes.
    pub fn bytes(&self) -> u64 {
        let (first, last) = self.log.segments().into_inner();
        u64::from(last - first) * self.segment_bytes + self.log.last_size()
    }
}

fn weight(payment: &Payment) -> u64 {
    payment.bytes().len() as u64 + OVERHEAD_BYTES
}
