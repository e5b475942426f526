//! The payments that are not settled yet: all in memory, and in a log from which a start reads them.
//!
//! Nothing is written here when a payment is settled. A start leaves out those that the history
//! has, and a segment is deleted once all its payments are there. Payments that stay pending for long
//! are written again at the end, or one of them could keep all later segments on the disk.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Payment, Slot, Validity};
use tidelog_store::{Disk, Location, RecordLog};

use super::progress::Progress;
use crate::Error;
use crate::outbox::digests::{Fingerprint, KeyHash};
use crate::outbox::identity::{Draft, Identity, Seal};
use crate::outbox::promise::{Pledge, Promise};
use crate::outbox::settlement::Outcome;

pub const FOLDER: &str = "pending";
/// About what a payment takes in memory beside its bytes.
const OVERHEAD_BYTES: u64 = 256;
/// How much is stamped at a time, so that the rest does not age while the validator is behind.
const STAMPED_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Change {
    /// A group of drafts.
    Accepted(Vec<Bytes>),
    /// The validity of each group up to `through` that had none, and the payment that carries a seal.
    Stamped { through: Location, expiry: Slot, lifetime: u16, sealed: Option<(KeyHash, Seal)> },
    /// Stamped payments from a segment that is about to be deleted, each with when it was accepted.
    Moved(Vec<(u64, Bytes)>),
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Accepted,
    Stamped,
    /// Its settlement waits for the next sync.
    Settling,
}

struct Entry {
    /// From stamping on, its payment is the envelope that is sent.
    draft: Draft,
    stage: Stage,
    /// When it was accepted, and how many were before it.
    order: (u64, u64),
    segment: u32,
    pledge: Pledge,
}

/// How often each value occurs.
#[derive(Default)]
struct Tally<T>(BTreeMap<T, usize>);

impl<T: Ord + Copy> Tally<T> {
    fn add(&mut self, value: T) {
        *self.0.entry(value).or_default() += 1;
    }

    fn remove(&mut self, value: T) {
        if self.0.get_mut(&value).is_some_and(|count| std::mem::replace(count, *count - 1) == 1) {
            self.0.remove(&value);
        }
    }

    fn least(&self) -> Option<T> {
        self.0.keys().next().copied()
    }
}

pub struct Pending {
    log: RecordLog,
    identity: Identity,
    entries: HashMap<KeyHash, Entry>,
    unstamped: VecDeque<(Location, Vec<KeyHash>)>,
    /// Of the entries.
    segments: Tally<u32>,
    times: Tally<u64>,
    inserted: u64,
    segment_bytes: u64,
    weight: u64,
}

impl Pending {
    /// Also brings `progress` up to that of the records.
    pub fn open(
        disk: Arc<dyn Disk>,
        identity: Identity,
        segment_bytes: u64,
        progress: &mut Progress,
        mut is_settled: impl FnMut(KeyHash) -> Result<bool, Error>,
    ) -> Result<Self, Error> {
        let log = RecordLog::open(disk, FOLDER, segment_bytes)?;
        let (entries, unstamped, segments, times, inserted, weight) = Default::default();
        let mut pending = Self {
            log,
            identity,
            entries,
            unstamped,
            segments,
            times,
            inserted,
            segment_bytes,
            weight,
        };
        let mut if_open = |envelope| -> Result<Option<Draft>, Error> {
            let Some(payment) = Payment::parse(envelope) else { return Ok(None) };
            Ok((!is_settled(KeyHash::of(payment.key()))?).then(|| Draft::of(payment)))
        };
        for segment in pending.log.segments() {
            for (location, (then, change)) in pending.log.scan::<(Progress, Change)>(segment)? {
                progress.include(then);
                match change {
                    Change::Accepted(envelopes) => {
                        let open = envelopes.into_iter().filter_map(|it| if_open(it).transpose());
                        pending.add_group(location, then.time, open.collect::<Result<_, _>>()?);
                    }
                    Change::Stamped { through, expiry, lifetime, sealed } => {
                        pending.apply(through, Validity { expiry, lifetime }, sealed);
                    }
                    Change::Moved(envelopes) => {
                        for (time, envelope) in envelopes {
                            if let Some(draft) = if_open(envelope)? {
                                pending.insert(draft, Stage::Stamped, time, segment);
                            }
                        }
                    }
                }
            }
        }
        Ok(pending)
    }

    pub fn get(&self, key: KeyHash) -> Option<(Fingerprint, Promise)> {
        self.entries.get(&key).map(|entry| (entry.draft.fingerprint, entry.pledge.promise()))
    }

    /// Adds payments whose keys are new, and differ from each other.
    pub fn accept(&mut self, drafts: Vec<Draft>, progress: Progress) -> Result<(), Error> {
        if !drafts.is_empty() {
            let envelopes = drafts.iter().map(|draft| draft.payment.bytes().clone()).collect();
            let group = self.log.push(&(progress, Change::Accepted(envelopes)))?;
            self.add_group(group, progress.time, drafts);
        }
        Ok(())
    }

    fn add_group(&mut self, group: Location, time: u64, drafts: Vec<Draft>) {
        let keys: Vec<_> = drafts.iter().map(|draft| draft.key).collect();
        drafts.into_iter().for_each(|it| self.insert(it, Stage::Accepted, time, group.segment));
        self.unstamped.extend((!keys.is_empty()).then_some((group, keys)));
    }

    fn insert(&mut self, draft: Draft, stage: Stage, time: u64, segment: u32) {
        // A start can meet a key twice: it was moved, or it was settled, forgotten, and then used again.
        self.remove(draft.key);
        self.weight += weight(&draft.payment);
        self.segments.add(segment);
        self.times.add(time);
        self.inserted += 1;
        let (order, pledge) = ((time, self.inserted), Pledge::default());
        self.entries.insert(draft.key, Entry { draft, stage, order, segment, pledge });
    }

    /// Gives the oldest groups that have no validity this one, and returns their payments. The first
    /// of them that has room for it carries `seal`.
    pub fn stamp(
        &mut self,
        validity: Validity,
        seal: Option<Seal>,
        progress: Progress,
    ) -> Result<Vec<Payment>, Error> {
        let (mut through, mut bytes, mut sealed) = (None, 0, None);
        for (group, keys) in &self.unstamped {
            through = Some(*group);
            for Draft { payment, key, .. } in keys.iter().map(|key| &self.entries[key].draft) {
                bytes += payment.bytes().len();
                if let (None, Some(seal)) = (sealed, seal) {
                    sealed = self.identity.seal(payment, seal).map(|_| (*key, seal));
                }
            }
            if bytes >= STAMPED_BYTES {
                break;
            }
        }
        let Some(through) = through else { return Ok(Vec::new()) };
        let Validity { expiry, lifetime } = validity;
        self.log.push(&(progress, Change::Stamped { through, expiry, lifetime, sealed }))?;
        Ok(self.apply(through, validity, sealed))
    }

    fn apply(
        &mut self,
        through: Location,
        validity: Validity,
        sealed: Option<(KeyHash, Seal)>,
    ) -> Vec<Payment> {
        let mut stamped = Vec::new();
        while let Some((_, keys)) = self.unstamped.pop_front_if(|(group, _)| *group <= through) {
            for key in keys {
                let entry = self.entries.get_mut(&key).expect("only stamped payments are settled");
                let mut payment = entry.draft.stamped(validity);
                if let Some((_, seal)) = sealed.filter(|(carrier, _)| *carrier == key) {
                    payment = self.identity.seal(&payment, seal).expect("its draft had room");
                    self.weight += weight(&payment) - weight(&entry.draft.payment);
                }
                (entry.draft.payment, entry.stage) = (payment.clone(), Stage::Stamped);
                stamped.push(payment);
            }
        }
        stamped
    }

    /// All that may have been sent and has no settlement, in the order in which it was.
    pub fn stamped(&self) -> Vec<Payment> {
        let mut entries =
            Vec::from_iter(self.entries.values().filter(|it| it.stage == Stage::Stamped));
        entries.sort_unstable_by_key(|entry| entry.order);
        entries.into_iter().map(|entry| entry.draft.payment.clone()).collect()
    }

    /// Notes that `payment` has a settlement. False if it was not waiting for one.
    pub fn begin_settling(&mut self, payment: &Payment) -> bool {
        let entry = self.entries.get_mut(&KeyHash::of(payment.key()));
        let entry = entry.filter(|it| it.stage == Stage::Stamped && it.draft.payment == *payment);
        entry.map(|entry| entry.stage = Stage::Settling).is_some()
    }

    /// Tells those who wait for a payment its `outcome`, which is durable now.
    pub fn finish(&mut self, key: KeyHash, outcome: Outcome) {
        if let Some(entry) = self.remove(key) {
            entry.pledge.keep(outcome);
        }
    }

    fn remove(&mut self, key: KeyHash) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.weight -= weight(&entry.draft.payment);
        self.segments.remove(entry.segment);
        self.times.remove(entry.order.0);
        Some(entry)
    }

    /// Makes all that was accepted and stamped durable, and deletes the segments that are done with.
    pub fn sync(&mut self, progress: Progress) -> Result<(), Error> {
        self.move_stragglers(progress)?;
        self.log.sync()?;
        let (first, last) = self.log.segments().into_inner();
        let needed = self.segments.least().unwrap_or(last);
        Ok((first..needed).try_for_each(|_| self.log.delete_first())?)
    }

    /// Empties the oldest segment that is in use, if the log from there on is mostly settled payments.
    fn move_stragglers(&mut self, progress: Progress) -> Result<(), Error> {
        let Some(oldest) = self.segments.least() else { return Ok(()) };
        let between = u64::from(self.log.segments().end() - oldest).saturating_sub(1);
        let has_unstamped = self.unstamped.front().is_some_and(|it| it.0.segment == oldest);
        if has_unstamped || between * self.segment_bytes <= 2 * self.weight {
            return Ok(());
        }
        let mut entries =
            Vec::from_iter(self.entries.values_mut().filter(|it| it.segment == oldest));
        entries.sort_unstable_by_key(|entry| entry.order);
        for entries in entries.chunk_by_mut(|a, b| a.order.0 == b.order.0) {
            let moved = entries.iter().map(|it| (it.order.0, it.draft.payment.bytes().clone()));
            let segment = self.log.push(&(progress, Change::Moved(moved.collect())))?.segment;
            for entry in entries {
                self.segments.remove(std::mem::replace(&mut entry.segment, segment));
                self.segments.add(segment);
            }
        }
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn has_unstamped(&self) -> bool {
        !self.unstamped.is_empty()
    }

    /// Whether some payment has been sent, and has no outcome yet.
    pub fn has_stamped(&self) -> bool {
        self.count() > self.unstamped.iter().map(|(_, keys)| keys.len()).sum()
    }

    /// When the oldest payment was accepted.
    pub fn oldest_time(&self) -> Option<u64> {
        self.times.least()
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
