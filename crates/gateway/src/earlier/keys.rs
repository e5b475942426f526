//! The list of an earlier outbox's keys, and how far its import has come. Both are kept in `imported/`.
//!
//! The list is held in memory, at 16 bytes for each key, so that a new key costs no read of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_chain::Outbox;
use tidelog_core::{Digest, Envelope, Payment, Position, Receipt, Slot, Thresholds, Validity};
use tidelog_store::{Disk, Error, Location, RecordLog};

use super::error::ImportError;
use super::files::{self, Label, Pending, SETTLED, Settled};
use super::seals::{Made, Sealer};
use super::settlement::Settlement;
use crate::key_header::key_in_header;

const FOLDER: &str = "imported";
const SEGMENT_BYTES: u64 = 32 << 20;
/// How many payments one record holds. They may have a megabyte each.
const PER_RECORD: usize = 16;

/// A settled payment under one of its names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Row {
    name: u64,
    /// Its settlement's place among them all, and its own in that.
    settlement: u32,
    offset: u32,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// The listing begins, and whatever an earlier attempt has written is void.
    Begun,
    Settled(Vec<Location>, Vec<Row>),
    /// Payments without a settlement, each with its position if the log has it.
    Unsettled(Vec<(Bytes, Option<Position>)>),
    Reached(Step),
    Strays(Vec<Stray>),
}

/// A payment in the outbox's name, which the outbox does not know, and which a stranger may have made.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Stray {
    /// The hashes of its key and of its data.
    key: u64,
    data: u64,
    position: Position,
}

/// How far the import has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Step {
    /// Its keys are listed, and the log has yet to show whether it is a backup.
    Unchecked(Search, Sealer, Made),
    Listed(Search),
    Searched,
    /// Releases before protocol 5 went on to pay what the search had not found.
    Paid,
}

/// What to look for in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Search {
    /// Those that may hold an unsettled payment.
    pub slots: Option<Range<Slot>>,
    /// Whether they also hold keys that the outbox does not know.
    lacks_keys: Lacks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Lacks {
    #[default]
    No,
    /// It has no seals, so a payment in its name may be its original's or a stranger's.
    Perhaps,
    Yes,
}

impl Search {
    fn include(&mut self, more: Range<Slot>) {
        let slots = self.slots.get_or_insert(more.clone());
        *slots = slots.start.min(more.start)..slots.end.max(more.end);
    }

    /// Makes it look for every payment that the outbox lacks, of those that were valid in `slot` or later.
    pub fn include_missing(&mut self, slot: Slot, lacks_keys: Lacks) {
        self.include(slot.minus(Validity::LONGEST.into())..Slot(u64::MAX));
        self.lacks_keys = self.lacks_keys.max(lacks_keys);
    }
}

/// What has become of an earlier payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It counts, as an unsigned payment with a valid copy at this position.
    Saved(Position),
    /// Its own release has answered that it never counts.
    Expired,
    /// It has not counted unsigned. It is this envelope now, and the chain has its outcome.
    Signed(Envelope),
    /// That is known once the search has ended.
    Undecided,
}

/// A payment of the earlier outbox.
#[derive(Debug)]
pub struct Known {
    /// What has become of it.
    pub fate: Fate,
    payment: Payment,
    settlement: Option<(Arc<Settlement>, u32)>,
}

impl Known {
    /// Whether `request` is a retry of it: it has the same data, and names no other topic.
    pub fn answers(&self, request: &Envelope) -> bool {
        answers(&self.payment, request)
    }

    /// Its receipt, if the outbox holds one. That of any other saved payment comes from the log.
    pub fn receipt(&self, thresholds: Thresholds) -> Option<Receipt> {
        let (settlement, offset) = self.settlement.as_ref()?;
        settlement.receipt(thresholds, *offset)
    }
}

/// The keys of an earlier outbox. See the [module](super).
pub struct Earlier {
    pub(super) topic: Bytes,
    /// `None` if it is too damaged to be opened.
    settled: Option<RecordLog>,
    settlements: Vec<Location>,
    /// Sorted.
    rows: Vec<Row>,
    /// A retry of a group asks for one settlement many times.
    last_read: Mutex<Option<(u32, Arc<Settlement>)>>,
    log: Mutex<RecordLog>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    step: Option<Step>,
    /// By each of their names, and then by key.
    unsettled: BTreeMap<(u64, Vec<u8>), (Payment, Option<Position>)>,
    strays: BTreeSet<Stray>,
    /// Whether the outbox is known to lack keys. The log has only those of them that were paid.
    is_incomplete: bool,
}

impl Progress {
    fn apply(&mut self, record: Record) {
        match record {
            Record::Reached(step) => {
                if let Step::Unchecked(search, ..) | Step::Listed(search) = &step {
                    self.is_incomplete |= search.lacks_keys == Lacks::Yes;
                }
                self.step = Some(step);
            }
            Record::Unsettled(payments) => {
                for (bytes, position) in payments {
                    let Some(payment) = Payment::parse(bytes) else { continue };
                    for name in names(payment.key()) {
                        let entry = (payment.clone(), position);
                        self.unsettled.insert((name, payment.key().into()), entry);
                    }
                }
            }
            Record::Strays(strays) => self.strays.extend(strays),
            Record::Begun | Record::Settled(..) => {}
        }
    }
}

impl Earlier {
    /// Opens the earlier outbox on `disk`, if there is one. The first time, this reads all of it.
    /// Damage stops no start: the list is made again, and an outbox that cannot be listed whole lacks keys.
    pub fn open(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<Option<Self>, ImportError> {
        let label = match Label::claim(disk, cluster) {
            Ok(None) => return Ok(None),
            Err(ImportError::Store(error)) => unless_damaged(Err(error))?,
            label => label?,
        };
        let mut earlier = match unless_damaged(Self::open_list(disk))? {
            Some(earlier) => earlier,
            None => delete_list(disk).and_then(|()| Ok(Self::open_list(disk)?))?,
        };
        earlier.settled = unless_damaged(files::open(disk, SETTLED))?;
        let progress = earlier.progress.get_mut();
        let Some(label) = label else {
            // Without its name the log cannot be searched, so what is undecided stays unknown.
            if !matches!(progress.step, Some(Step::Searched | Step::Paid)) {
                progress.unsettled.retain(|_, (_, position)| position.is_some());
                (progress.step, progress.is_incomplete) = (Some(Step::Searched), true);
            }
            return Ok(Some(earlier));
        };
        if progress.step.is_none() {
            tracing::info!("importing the keys of an earlier release's outbox");
            list(disk, &label, earlier.settled.as_ref(), earlier.log.get_mut())?;
            earlier.load()?;
        }
        Ok(Some(Self { topic: label.topic, ..earlier }))
    }

    fn open_list(disk: &Arc<dyn Disk>) -> Result<Self, Error> {
        let log = Mutex::new(RecordLog::open(disk.clone(), FOLDER, SEGMENT_BYTES)?);
        let (topic, settled, settlements, rows, last_read, progress) = Default::default();
        let mut earlier = Self { topic, settled, settlements, rows, last_read, log, progress };
        earlier.load().map(|()| earlier)
    }

    /// Only an outbox whose search an earlier release has ended can be whole. A stray may be the
    /// original's payment, so it too shows that keys may be missing.
    pub(super) fn outbox(&self) -> Outbox {
        let progress = self.progress.lock();
        let is_searched = matches!(progress.step, Some(Step::Searched | Step::Paid));
        let is_whole = is_searched && !progress.is_incomplete && progress.strays.is_empty();
        if is_whole { Outbox::Whole } else { Outbox::Partial }
    }

    fn load(&mut self) -> Result<(), Error> {
        let (log, progress) = (self.log.get_mut(), self.progress.get_mut());
        for segment in log.segments() {
            for (_, record) in log.scan(segment)? {
                match record {
                    Record::Begun => (self.settlements, self.rows, *progress) = Default::default(),
                    Record::Settled(settlements, rows) => {
                        self.settlements.extend(settlements);
                        self.rows.extend(rows);
                    }
                    other => progress.apply(other),
                }
            }
        }
        self.rows.sort_unstable();
        Ok(())
    }

    /// Whether [`Self::get`] may find `key`. This reads no disk.
    pub fn may_know(&self, key: &[u8]) -> bool {
        let name = hash(key);
        self.has_name(name) || self.has_name(!name)
    }

    /// Whether a payment has just that key, by its hash alone.
    pub fn has_key(&self, key: &[u8]) -> bool {
        self.has_name(hash(key))
    }

    fn has_name(&self, name: u64) -> bool {
        !self.rows_of(name).is_empty() || !self.unsettled(name).is_empty()
    }

    fn lacks_keys(&self) -> Lacks {
        match &self.progress.lock().step {
            Some(Step::Listed(search)) => search.lacks_keys,
            _ => Lacks::No,
        }
    }

    /// Whether a [`Stray`] has `key`.
    pub(super) fn has_stray(&self, key: &[u8]) -> bool {
        let first = Stray { key: hash(key), ..Stray::default() };
        self.progress.lock().strays.range(first..).next().is_some_and(|it| it.key == first.key)
    }

    /// Where a [`Stray`] may answer `request`, earliest first.
    pub(super) fn strays(&self, request: &Envelope) -> Vec<Position> {
        let strays = &self.progress.lock().strays;
        if strays.is_empty() {
            return Vec::new();
        }
        let (key, data) = (hash(request.key()), hash(&request.data()));
        let from = strays.range(Stray { key, data, ..Stray::default() }..);
        from.take_while(|it| (it.key, it.data) == (key, data)).map(|it| it.position).collect()
    }

    /// Makes a stray one of the outbox's payments, if it answers `request`. Payees have booked it, whoever made it.
    pub(super) fn adopt(&self, stray: Receipt, request: &Envelope) -> Result<bool, ImportError> {
        let position = Some(stray.position());
        let payment = Payment::parse(stray.transaction);
        let Some(payment) = payment.filter(|it| has_key(it, request.key()) && answers(it, request))
        else {
            return Ok(false);
        };
        self.write(Record::Unsettled(vec![(payment.bytes().clone(), position)]))?;
        Ok(true)
    }

    /// The payment with `key`. Earlier releases took outer spaces and quotes for part of a key, and such a
    /// payment also stands for the key that they enclose. Of several, it is one that answers `request`.
    pub fn get(
        &self,
        key: &[u8],
        request: Option<&Envelope>,
    ) -> Result<Option<Known>, ImportError> {
        let names = [hash(key), !hash(key)];
        let settled = names.iter().flat_map(|name| self.rows_of(*name)).map(|row| self.read(row));
        let mut found = settled.collect::<Result<Vec<_>, _>>()?;
        found.extend(names.into_iter().flat_map(|name| self.unsettled(name)));
        found.retain(|it| has_key(&it.payment, key));
        Ok(found.into_iter().min_by_key(|it| {
            let is_other = request.is_some_and(|request| !it.answers(request));
            (it.payment.key() != key, is_other, it.fate == Fate::Expired)
        }))
    }

    fn rows_of(&self, name: u64) -> &[Row] {
        let from = &self.rows[self.rows.partition_point(|row| row.name < name)..];
        &from[..from.iter().take_while(|row| row.name == name).count()]
    }

    fn read(&self, row: &Row) -> Result<Known, Error> {
        let damaged = || Error::Damaged(SETTLED.into());
        let cached = self.last_read.lock().clone().filter(|(place, _)| *place == row.settlement);
        let settlement = match cached {
            Some((_, settlement)) => settlement,
            None => {
                let location = self.settlements.get(row.settlement as usize).ok_or_else(damaged)?;
                Arc::new(self.settled.as_ref().ok_or_else(damaged)?.read::<Settled>(*location)?.1)
            }
        };
        *self.last_read.lock() = Some((row.settlement, settlement.clone()));
        let envelope = settlement.envelopes.get(row.offset as usize).cloned();
        let payment = envelope.and_then(Payment::parse).ok_or_else(damaged)?;
        let fate = settlement.position(row.offset).map_or(Fate::Expired, Fate::Saved);
        Ok(Known { fate, payment, settlement: Some((settlement, row.offset)) })
    }

    fn unsettled(&self, name: u64) -> Vec<Known> {
        let progress = self.progress.lock();
        let named = progress.unsettled.range((name, Vec::new())..).take_while(|it| it.0.0 == name);
        let known = |(_, (payment, position)): (_, &(Payment, Option<Position>))| {
            let fate = match (position, &progress.step) {
                (Some(position), _) => Fate::Saved(*position),
                (None, Some(Step::Unchecked(..) | Step::Listed(_))) => Fate::Undecided,
                (None, _) => Fate::Signed(signed(payment)),
            };
            Known { fate, payment: payment.clone(), settlement: None }
        };
        named.map(known).collect()
    }

    pub(super) fn step(&self) -> Step {
        self.progress.lock().step.clone().expect("it is opened only once it is listed")
    }

    /// Takes note of a valid copy of `payment`. Copies must come in the log's order.
    pub(super) fn note(&self, position: Position, payment: Payment) -> Result<(), ImportError> {
        let is_named = payment.topics().any(|it| it == self.topic);
        let lacks_keys = if is_named { self.lacks_keys() } else { Lacks::No };
        let is_news =
            match self.get(payment.key(), None)?.filter(|it| it.payment.key() == payment.key()) {
                // Seals and salts were added when it was sent, so it may have more topics than its draft.
                Some(Known { fate: Fate::Undecided, payment: draft, .. }) => {
                    let has = |topic| payment.topics().any(|it| it == topic);
                    lacks_keys == Lacks::Yes
                        || (draft.data() == payment.data() && draft.topics().all(has))
                }
                Some(_) => false,
                None if lacks_keys == Lacks::Perhaps => {
                    let keys =
                        [Some(payment.key().into()), alias(payment.key())].into_iter().flatten();
                    let data = hash(&payment.data());
                    let strays = keys.map(|key| Stray { key: hash(&key), data, position });
                    return Ok(self.add(Record::Strays(strays.collect()))?);
                }
                None => lacks_keys == Lacks::Yes,
            };
        if is_news {
            self.add(Record::Unsettled(vec![(payment.bytes().clone(), Some(position))]))?;
        }
        Ok(())
    }

    pub(super) fn mark_checked(&self, search: Search) -> Result<(), ImportError> {
        Ok(self.write(Record::Reached(Step::Listed(search)))?)
    }

    /// Ends the import. A key that got 410 has left no trace in the log, so nothing tells a true
    /// outbox from its backup. It therefore counts as one that lacks keys.
    pub(super) fn mark_searched(&self) -> Result<(), ImportError> {
        self.mark_checked(Search { slots: None, lacks_keys: Lacks::Yes })?;
        Ok(self.write(Record::Reached(Step::Searched))?)
    }

    /// For a record that the search would make again, from the same log, if it were lost.
    fn add(&self, record: Record) -> Result<(), Error> {
        self.log.lock().push(&record)?;
        self.progress.lock().apply(record);
        Ok(())
    }

    fn write(&self, record: Record) -> Result<(), Error> {
        let mut log = self.log.lock();
        log.push(&record)?;
        log.sync()?;
        self.progress.lock().apply(record);
        Ok(())
    }
}

/// `None` for damage, which it logs. A read that has failed is still an error.
fn unless_damaged<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(damage @ Error::Damaged(_)) => {
            tracing::warn!(
                "the gateway goes on without a part of the earlier release's outbox: {damage}"
            );
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn delete_list(disk: &Arc<dyn Disk>) -> Result<(), ImportError> {
    let remove = |name: String| disk.remove(&format!("{FOLDER}/{name}"));
    let is_ours = |name: &String| name.starts_with("manifest") || name.parse::<u32>().is_ok();
    let removed =
        disk.list(FOLDER).and_then(|all| all.into_iter().filter(is_ours).try_for_each(remove));
    removed.and_then(|()| disk.sync_folder(FOLDER)).map_err(ImportError::Undeletable)
}

/// Reads the whole outbox, and writes its keys to `log`.
fn list(
    disk: &Arc<dyn Disk>,
    label: &Label,
    settled: Option<&RecordLog>,
    log: &mut RecordLog,
) -> Result<(), Error> {
    let pending = unless_damaged(Pending::read(disk))?;
    let mut gap = (pending.is_none() || settled.is_none()).then_some(Slot(0));
    let Pending { mut payments, settled_end, seals, .. } = pending.unwrap_or_default();
    log.push(&Record::Begun)?;
    // The slot of the last settlement before any that is missing.
    let (mut reached, mut count) = (Slot(0), 0);
    for records in settled.iter().flat_map(|log| log.segments().map(|it| log.scan::<Settled>(it))) {
        let Some(records) = unless_damaged(records)? else {
            gap.get_or_insert(reached);
            continue;
        };
        let (mut locations, mut rows) = (Vec::new(), Vec::new());
        for (location, (_, settlement)) in records {
            for (offset, bytes) in (0..).zip(&settlement.envelopes) {
                let Some(payment) = Payment::parse(bytes.clone()) else { continue };
                payments.remove(payment.key());
                rows.extend(names(payment.key()).map(|name| Row {
                    name,
                    settlement: count,
                    offset,
                }));
            }
            reached = reached.max(settlement.slot().unwrap_or_default());
            locations.push(location);
            count += 1;
        }
        log.push(&Record::Settled(locations, rows))?;
        log.sync()?;
    }
    let is_cut_short =
        settled.is_some_and(|it| (*it.segments().end(), it.last_size()) < settled_end);
    let marked = label.lacks_key_at.map(|slot| slot.min(reached));
    let gap = [gap, marked, is_cut_short.then_some(reached)].into_iter().flatten().min();

    let unsettled = Vec::from_iter(payments.values().map(|(it, _)| (it.bytes().clone(), None)));
    for some in unsettled.chunks(PER_RECORD) {
        log.push(&Record::Unsettled(some.to_vec()))?;
    }
    let mut search = Search::default();
    payments.into_values().filter_map(|(_, slots)| slots).for_each(|slots| search.include(slots));
    gap.into_iter().for_each(|slot| search.include_missing(slot, Lacks::Yes));
    log.push(&Record::Reached(match label.sealer.clone() {
        Some(sealer) => Step::Unchecked(search, sealer, seals),
        None => {
            search.include_missing(reached, Lacks::Perhaps);
            Step::Listed(search)
        }
    }))?;
    log.sync()
}

fn hash(key: &[u8]) -> u64 {
    u64::from_be_bytes(*Digest::of(key).0.first_chunk().expect("a digest is longer"))
}

fn has_key(payment: &Payment, key: &[u8]) -> bool {
    payment.key() == key || alias(payment.key()).as_deref() == Some(key)
}

fn answers(payment: &Payment, request: &Envelope) -> bool {
    let has = |topic| payment.topics().any(|it| it == topic);
    request.data() == payment.data() && request.topics().all(has)
}

/// The key that a request with this text has today, if that is another.
fn alias(key: &[u8]) -> Option<Vec<u8>> {
    let today = key_in_header(str::from_utf8(key.trim_ascii()).ok()?).ok()?;
    (today.as_bytes() != key).then(|| today.into_bytes())
}

/// The hash of `key`, and that of its alias with every bit turned.
fn names(key: &[u8]) -> impl Iterator<Item = u64> + use<> {
    [Some(hash(key)), alias(key).map(|alias| !hash(&alias))].into_iter().flatten()
}

/// The same payment for a signed batch. The outbox's own topics, which are no text, stay behind.
fn signed(payment: &Payment) -> Envelope {
    let topics = payment.topics().filter(|topic| str::from_utf8(topic).is_ok());
    Envelope::payment(payment.key(), topics, &payment.data())
        .expect("it is smaller than the payment")
}

#[cfg(test)]
mod tests {
    use super::alias;

    #[test]
    fn an_old_key_with_outer_spaces_or_quotes_also_stands_for_what_they_enclose() {
        for old in [" a b", "a b\t ", "\"a b\"", " \"a b\" "] {
            assert_eq!(alias(old.as_bytes()), Some(b"a b".to_vec()), "{old:?}");
        }
        assert_eq!(alias(b"a b"), None);
    }
}
