//! The payments that are not settled yet: all in memory, and in a log from which a start reads them.
//!
//! Nothing is written here when a payment is settled. A start leaves out those that the history
//! has, and a segment is deleted once all its payments are there.

mod deleting;
mod record;
mod stamping;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::Payment;
use tidelog_store::{Disk, Location, RecordLog};
use tokio::sync::SetOnce;

use self::record::{Carriers, Record};
use super::identity::Draft;
use super::index::KeyHash;
use super::progress::Progress;
use super::seal::{Seal, Sealer};
use super::settlement::Outcome;
use crate::Error;

pub const FOLDER: &str = "pending";
/// About what a payment takes in memory beside its bytes.
const OVERHEAD_BYTES: u64 = 256;
/// What is reserved for the proof of a group, whose payments mostly share one. It is no bound: a group
/// can be scattered, and in a large batch of small transactions a proof has tens of KB, or even megabytes.
pub const PROOF_BYTES: u64 = 16 << 10;

/// The future outcome of a pending payment.
#[derive(Clone, Debug, Default)]
pub struct Promise(Arc<SetOnce<Option<Outcome>>>);

impl Promise {
    /// Waits until the outcome is durable. `None` if the outbox was closed first.
    pub async fn outcome(&self) -> Option<Outcome> {
        *self.0.wait().await
    }
}

#[derive(Clone, Copy, PartialEq)]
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
    /// Whether [`PROOF_BYTES`] are reserved with it, as with the first of each group that was accepted.
    has_proof: bool,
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
    /// The keys that have each alias, some of which may be settled by now. Only earlier versions took any.
    aliases: HashMap<KeyHash, Vec<KeyHash>>,
    unstamped: VecDeque<(Location, Vec<KeyHash>)>,
    /// How many entries each segment has, if any.
    in_segment: BTreeMap<u32, usize>,
    /// For each segment, the first one of the history that has a payment of it, if any.
    settled_in: BTreeMap<u32, u32>,
    segment_bytes: u64,
    weight: u64,
    /// How many entries have a proof reserved.
    proofs: u64,
    sealer: Sealer,
    /// The run and the number of the next stamping.
    next_serial: (u64, u64),
    /// The latest second of the outbox's time in which anything was stamped, and how many bytes.
    stamped_in: (u64, usize),
    pub progress: Progress,
    has_progress: bool,
}

impl Pending {
    /// `settled_in` tells which segment of the history has a key, if any.
    pub fn open(
        disk: Arc<dyn Disk>,
        sealer: Sealer,
        segment_bytes: u64,
        mut settled_in: impl FnMut(KeyHash) -> Result<Option<u32>, Error>,
    ) -> Result<Self, Error> {
        let mut pending = Self {
            log: RecordLog::open(disk, FOLDER, segment_bytes)?,
            entries: HashMap::new(),
            aliases: HashMap::new(),
            unstamped: VecDeque::new(),
            in_segment: BTreeMap::new(),
            settled_in: BTreeMap::new(),
            segment_bytes,
            weight: 0,
            proofs: 0,
            sealer,
            next_serial: (rand::random(), 0),
            stamped_in: (0, 0),
            progress: Progress::default(),
            has_progress: false,
        };
        for segment in pending.log.segments() {
            for (location, record) in pending.log.scan(segment)? {
                pending.replay(location, record, &mut settled_in)?;
            }
        }
        Ok(pending)
    }

    fn replay(
        &mut self,
        location: Location,
        record: Record,
        mut settled_in: impl FnMut(KeyHash) -> Result<Option<u32>, Error>,
    ) -> Result<(), Error> {
        let (envelopes, stage) = match record {
            Record::Accepted(envelopes) => (envelopes, Stage::Accepted),
            Record::Kept(envelopes) => (envelopes, Stage::Stamped),
            Record::Sealed { stamp, serial, binding, carriers } => {
                let seal = Seal { serial, binding: Some(binding) };
                self.give_seal(stamp, seal, carriers);
                let lone = (carriers == Carriers::None).then(|| self.sealer.alone(seal));
                (Vec::from_iter(lone.map(|it| it.bytes().clone())), Stage::Stamped)
            }
            Record::Unbound { stamp, serial, carrier } => {
                let seal = Seal { serial, binding: None };
                let open =
                    self.give_seal(stamp, seal, carrier.map_or(Carriers::None, Carriers::One));
                let lone = (carrier.is_none() && !open.is_empty()).then(|| self.sealer.alone(seal));
                (Vec::from_iter(lone.map(|it| it.bytes().clone())), Stage::Stamped)
            }
            Record::Stamped(stamp) => {
                self.give_validity(stamp, |_, _, _| None);
                return Ok(());
            }
            Record::Progress(progress) => {
                (self.progress, self.has_progress) = (progress, true);
                return Ok(());
            }
        };
        let mut open = Vec::new();
        for payment in envelopes.into_iter().filter_map(Payment::parse) {
            let key = KeyHash::of(payment.key());
            match settled_in(key)? {
                Some(history) => self.note_settled(location.segment, history),
                None => open.push((key, payment)),
            }
        }
        self.insert(location, open, stage);
        Ok(())
    }

    pub fn get(&self, key: KeyHash) -> Option<(&Payment, &Promise)> {
        self.entries.get(&key).map(|entry| (&entry.payment, &entry.promise))
    }

    /// A pending key that is `key` with outer white space.
    pub fn padded(&self, key: KeyHash) -> Option<KeyHash> {
        self.aliases.get(&key.padded())?.iter().copied().find(|it| self.entries.contains_key(it))
    }

    /// Adds payments whose keys are new, and differ from each other.
    pub fn accept(&mut self, drafts: Vec<(KeyHash, Draft)>) -> Result<(), Error> {
        if !drafts.is_empty() {
            let envelopes = drafts.iter().map(|(_, draft)| draft.0.bytes().clone()).collect();
            let group = self.log.push(&Record::Accepted(envelopes))?;
            let payments = drafts.into_iter().map(|(key, draft)| (key, draft.0)).collect();
            self.insert(group, payments, Stage::Accepted);
        }
        Ok(())
    }

    fn insert(&mut self, group: Location, payments: Vec<(KeyHash, Payment)>, stage: Stage) {
        if stage == Stage::Accepted && !payments.is_empty() {
            self.unstamped.push_back((group, payments.iter().map(|(key, _)| *key).collect()));
        }
        for (place, (key, payment)) in payments.into_iter().enumerate() {
            // A key comes twice if it is kept, or at a start if it was forgotten and used again.
            let (stage, promise, has_proof) = match self.remove(key) {
                Some(mut kept) if stage == Stage::Stamped => {
                    (kept.stage, std::mem::take(&mut kept.promise), kept.has_proof)
                }
                _ => (stage, Promise::default(), place == 0),
            };
            if let Some(alias) = KeyHash::alias_of(payment.key()) {
                self.aliases.entry(alias).or_default().push(key);
            }
            self.weight += weight(&payment);
            self.proofs += u64::from(has_proof);
            *self.in_segment.entry(group.segment).or_default() += 1;
            let entry = Entry { payment, stage, group, place, has_proof, promise };
            self.entries.insert(key, entry);
        }
    }

    pub fn is_stamped(&self, key: KeyHash) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.stage != Stage::Accepted)
    }

    /// Tells those who wait for a payment without a validity that it will get none.
    pub fn break_unstamped_promises(&self) {
        for key in self.unstamped.iter().flat_map(|(_, keys)| keys) {
            let _ = self.entries[key].promise.0.set(None);
        }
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

    /// Tells those who wait for a payment its `outcome`, which is durable in the segment `history`.
    pub fn finish(&mut self, key: KeyHash, outcome: Outcome, history: u32) {
        if let Some(entry) = self.remove(key) {
            self.note_settled(entry.group.segment, history);
            let _ = entry.promise.0.set(Some(outcome));
        }
    }

    fn note_settled(&mut self, segment: u32, history: u32) {
        let first = self.settled_in.entry(segment).or_insert(history);
        *first = history.min(*first);
    }

    fn remove(&mut self, key: KeyHash) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.weight -= weight(&entry.payment);
        self.proofs -= u64::from(entry.has_proof);
        let count = self.in_segment.get_mut(&entry.group.segment)?;
        *count -= 1;
        if *count == 0 {
            self.in_segment.remove(&entry.group.segment);
        }
        Some(entry)
    }

    /// Whether the log has a record of progress.
    pub fn has_progress(&self) -> bool {
        self.has_progress
    }

    pub fn note_progress(&mut self) -> Result<(), Error> {
        self.log.push(&Record::Progress(self.progress.clone()))?;
        self.has_progress = true;
        Ok(())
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

    /// About how much of the disk their settlements will take.
    pub fn reserved(&self) -> u64 {
        self.weight + self.proofs * PROOF_BYTES
    }

    /// The part of that which is for `envelope`.
    pub fn reserved_for(&self, envelope: &Bytes) -> u64 {
        let key = Payment::parse(envelope.clone()).map(|payment| KeyHash::of(payment.key()));
        let entry = key.and_then(|key| self.entries.get(&key));
        entry.map_or(0, |it| weight(&it.payment) + u64::from(it.has_proof) * PROOF_BYTES)
    }

    /// The room that it needs in order to shrink: what is left in a segment is written again before that goes.
    pub fn room_to_shrink(&self) -> u64 {
        self.log.largest_size().min(self.weight).max(self.segment_bytes)
    }

    /// How many bytes of the disk the log takes.
    pub fn bytes(&self) -> u64 {
        self.log.bytes()
    }
}

pub fn weight(payment: &Payment) -> u64 {
    payment.bytes().len() as u64 + OVERHEAD_BYTES
}
