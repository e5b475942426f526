//! A gateway's folder (rule X12): a cache of its account's chain, and its pending keys.
//!
//! | | holds | if it is lost or damaged |
//! | --- | --- | --- |
//! | `label` | the account, where the history begins, and its ages | the history is read from the log again |
//! | `journal/` | pending keys and signed batches | slight damage is repaired, and otherwise those keys are paid when they are retried |
//! | `links/` | each batch's order proof and keys | they are read from the log again |
//! | `keys/` | an index of those keys | it is made again from `links/` |
//! | `acks/` | the acks that some of those proofs came without | they are fetched again |
//! | `former-acks/` | those of a history that is being read again | its receipts may get other acks |
//! | `batches/` | the batches, while there is room | they are fetched when a receipt is asked for |
//! | `exposed` | which payments were sent for a former list of parties | their answers no longer say so |
//! | `receipts/` | receipts that an earlier outbox lacked | they are fetched again |
//!
//! One invariant makes all of that safe: **the index has every key from the history's beginning to its tip.**
//! An old tip does no harm, since nothing that is signed on it counts.
//!
//! The folder has no thread or clock. It queues most of its [`Writes`], for its user to make on any thread.
//! After any error it must be dropped, and opened again.

mod ages;
mod entry;
mod filter;
mod former_acks;
mod former_ages;
mod former_journal;
mod frames;
mod history;
mod index;
mod journal;
mod label;
mod parity;
mod repeats;
mod replay;
mod reserved;
mod run;
mod write_queue;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_chain::{
    Backlog, Horizon, KEY_BYTES, KeyHash, Link, Number, Pending, Postponed, Predecessors, Reach,
    Request, Signing, Stated, Tip,
};
use tidelog_core::{Ack, Batch, OrderProof, Position, Receipt, SlotTime};
use tidelog_store::Disk;

use self::former_acks::FormerAcks;
use self::frames::{Appender, Files};
use self::history::History;
use self::index::Index;
pub use self::index::{Merge, Merged};
use self::journal::Journal;
pub(crate) use self::label::PATH as LABEL;
pub use self::label::{Glance, Owner};
use self::reserved::Reserved;
pub use self::reserved::room_for;
pub use self::run::Record;
pub use self::write_queue::Writes;
use crate::Error;

const EXPOSED: &str = "exposed";
/// A segment takes this part of the budget, within these bounds.
const SEGMENTS: u64 = 64;
const SEGMENT_BYTES: std::ops::RangeInclusive<u64> = 64_000..=64_000_000;
/// It is full once only this part of the budget is left. Half of that is kept for merges.
const MARGIN: u64 = 12;
/// This part is kept for what no key has reserved: labels, order proofs and the acks of receipts.
const SLACK: u64 = 96;
/// The pending keys take at most this part.
const JOURNAL: u64 = 8;
/// The journal is wasteful once it takes this many times the pending keys and a segment, and so
/// is memory.
const WASTE: u64 = 3;
/// On a disk with less room than this, the queued writes are made before it is measured. On any
/// other, to be wrong by one segment does no harm, and waiting would hold up every payment.
const AMPLE_BYTES: u64 = 4 * *SEGMENT_BYTES.end();
/// How often the clock is written down while nothing happens.
const CLOCK_STEP: Duration = Duration::from_secs(10);
/// How often the files that other threads write are measured.
const ACKS_STEP: Duration = Duration::from_secs(1);

/// How full a folder is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Its files, but for the next.
    pub bytes: u64,
    /// What keys from before protocol 5 take. Nothing proves any of them old until one retention
    /// after the cut-over, so they are kept beside the limit, as far as the disk has room.
    pub earlier_bytes: u64,
    /// The part of that which is batches, and can be dropped.
    pub batch_bytes: u64,
    /// The limit, or what its disk allows if that is less.
    pub budget: u64,
    /// How far it may read beyond that. Only reading on frees a journal with pending keys, so that
    /// does not count against it while the disk has room.
    pub overdraft: u64,
    /// The room on its disk.
    pub free_bytes: u64,
    /// Whether it has no room for new keys, since all that it has are too young to forget.
    pub is_full: bool,
    /// The age of the keys that it would forget next.
    pub oldest_age: Option<Duration>,
}

impl Usage {
    /// How many more bytes it takes of other gateways' batches. That lasts a little beyond being full, so that a
    /// standby keeps up with a writer that has the same budget.
    pub fn room(&self) -> u64 {
        (self.budget - self.budget / MARGIN / 2 + self.overdraft).saturating_sub(self.bytes)
    }
}

/// An open folder. Its times are [running times](tidelog_chain::Payer::running_time).
pub struct Folder {
    files: Files,
    owner: Owner,
    stated: Stated,
    disk_bytes: u64,
    journal: Journal,
    history: Option<History>,
    former_acks: FormerAcks,
    reserved: Reserved,
    /// The room that it was last asked for and could not make.
    lacked_bytes: u64,
    /// What the keys of the next batch that it is to read will take.
    expected_bytes: u64,
    /// What `acks/` takes, and when that is next measured.
    ack_bytes: (u64, Duration),
    usage: Usage,
    /// How many changes [`Self::take_writes`] has handed out.
    taken_writes: u64,
}

impl Drop for Folder {
    /// A write that came later could damage what has been opened anew.
    fn drop(&mut self) {
        self.files.queue.abandon();
    }
}

/// Has what receipts are made of, on any thread.
#[derive(Clone)]
pub struct Evidence {
    disk: Arc<dyn Disk>,
    writing: Arc<parking_lot::Mutex<()>>,
}

impl Evidence {
    /// For the folder on `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, writing: Arc::default() }
    }

    /// The order proof and the batch of a key, as far as the folder still has them.
    pub fn read(&self, record: &Record) -> Result<(Option<OrderProof>, Option<Bytes>), Error> {
        history::evidence(&Files::new(self.disk.clone()), record)
    }

    /// The time of a key's block, if the folder still has its order proof.
    pub fn time(&self, record: &Record) -> Result<Option<SlotTime>, Error> {
        let proof = repeats::proof(&Files::new(self.disk.clone()), record)?;
        Ok(proof.map(|it| it.block.slot_time()))
    }

    /// Keeps `acks` for a key whose order proof has none. It returns those that were kept first.
    pub fn keep_acks(&self, record: &Record, acks: Vec<Ack>) -> Result<Vec<Ack>, Error> {
        let _turn = self.writing.lock();
        history::keep_acks(&Files::new(self.disk.clone()), record, acks)
    }

    /// The receipt that is kept for a payment from before the chain.
    pub fn kept_receipt(&self, position: Position) -> Result<Option<Receipt>, Error> {
        Files::new(self.disk.clone()).record(&receipt_path(position), 0)
    }

    /// Keeps such a receipt. It returns the one that was kept first.
    pub fn keep_receipt(&self, receipt: Receipt) -> Result<Receipt, Error> {
        let _turn = self.writing.lock();
        if let Some(kept) = self.kept_receipt(receipt.position())? {
            return Ok(kept);
        }
        let files = Files::new(self.disk.clone());
        let mut file = Appender::open(&files, receipt_path(receipt.position()), 0)?;
        file.push(&receipt);
        file.sync();
        files.flush().map(|()| receipt)
    }
}

fn receipt_path(position: Position) -> String {
    format!("receipts/{position}")
}

impl Folder {
    /// Opens the folder on `disk`, which may be empty, and returns it with what is left to do. All its files
    /// together keep to `disk_bytes`, or to less if the disk has less room.
    pub fn open(
        disk: Arc<dyn Disk>,
        owner: Owner,
        stated: &Stated,
        disk_bytes: u64,
    ) -> Result<(Self, Backlog), Error> {
        let files = Files::new(disk);
        loop {
            match Self::try_open(&files, owner, stated, disk_bytes) {
                // The run has been deleted, and is made again.
                Err(damage @ Error::DamagedIndex(_)) => tracing::warn!("{damage}"),
                opened => return opened,
            }
        }
    }

    fn try_open(
        files: &Files,
        owner: Owner,
        stated: &Stated,
        disk_bytes: u64,
    ) -> Result<(Self, Backlog), Error> {
        label::read(files, owner)?;
        history::make_room_to_open(files, MARGIN)?;
        let (journal, mut backlog) = Journal::open(files, owner)?;
        let run_bytes = disk_bytes.min(files.call("", |disk| disk.room())?) / MARGIN / 2;
        let first_pending = backlog.requests.first().map_or(Number::MAX, |(number, _)| *number);
        let unsettled = backlog.signings.iter().filter(|it| it.numbers.start >= first_pending);
        let unsettled = Vec::from_iter(unsettled.map(|it| it.header));
        let history = History::open(files, owner, stated, journal.clock(), run_bytes, &unsettled)?;
        let (former_acks, files) = (FormerAcks::open(files)?, files.clone());
        let (reserved, lacked_bytes, ack_bytes, usage, taken_writes) = Default::default();
        let mut folder = Self {
            files,
            owner,
            stated: stated.clone(),
            disk_bytes,
            journal,
            history,
            former_acks,
            reserved,
            lacked_bytes,
            expected_bytes: 0,
            ack_bytes,
            usage,
            taken_writes,
        };
        // The history can be ahead of the journal, which then lacks the withdrawals too.
        let mut conflicts = BTreeSet::new();
        for (number, request) in std::mem::take(&mut backlog.requests) {
            match folder.get(request.key())? {
                Some(record) => {
                    conflicts.extend(request.differs_from(record.verdict).then_some(number))
                }
                None => backlog.requests.push((number, request)),
            }
        }
        backlog.withdraw_behind(conflicts);
        folder.reserved = Reserved::of_backlog(&backlog.requests);
        folder.measure(folder.clock())?;
        backlog.running_time = folder.clock();
        backlog.answered_at = folder.history.as_ref().and_then(History::answered_at);
        Ok((folder, backlog))
    }

    /// For how long gateways had run on it when it was last written to.
    fn clock(&self) -> Duration {
        self.journal.clock().max(self.history.as_ref().map_or(Duration::ZERO, History::clock))
    }

    /// The end of its history, if it has one.
    pub fn tip(&self) -> Option<Tip> {
        self.history.as_ref().map(History::tip)
    }

    /// How far back its history reaches, if it has one.
    pub fn reach(&self, now: Duration) -> Option<Reach> {
        // Only keys from before protocol 5 can be lacking, and those may take all of the disk.
        let Usage { bytes, earlier_bytes, free_bytes, .. } = self.usage;
        let capacity = (bytes + earlier_bytes).saturating_add(free_bytes);
        self.history.as_ref().map(|it| it.reach(now, capacity - capacity / MARGIN))
    }

    /// Notes what the charters say of its account's retention, once there is a new one.
    pub fn follow_charters(&mut self, stated: &Stated) {
        self.stated = stated.clone();
        self.history.iter_mut().for_each(|it| it.index.repeats.stated = stated.clone());
    }

    /// What has become of `key` up to the tip.
    pub fn get(&self, key: KeyHash) -> Result<Option<Record>, Error> {
        self.history.as_ref().map_or(Ok(None), |it| it.index.get(key))
    }

    /// For each of `keys`, whether [`get`](Self::get) may find it. That is rare if it does not.
    pub fn may_have(&self, keys: &[KeyHash]) -> Vec<bool> {
        self.history.as_ref().map_or_else(|| vec![false; keys.len()], |it| it.index.may_have(keys))
    }

    /// As of the last [`make_room`](Self::make_room).
    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Whether it needs the log's beat, so as to forget keys (rule T6).
    pub fn awaits_beats(&self) -> bool {
        self.is_short_of(self.lacked_bytes)
    }

    /// The most that pending keys should take.
    pub fn pending_limit(&self) -> u64 {
        self.usage.budget / JOURNAL
    }

    /// How much new keys may [take](room_for) now, so that no later write finds the budget used up.
    pub fn spare_bytes(&self) -> u64 {
        let merges = self.history.as_ref().map_or(0, |it| it.index.passing_bytes());
        self.unreserved_bytes().saturating_sub(merges.saturating_sub(self.merge_bytes()))
    }

    /// Whether it may have more to spare once its pending keys are settled and its merges have ended.
    pub fn is_settling(&self) -> bool {
        self.reserved.bytes() > 0 || self.history.as_ref().is_some_and(|it| it.index.is_merging())
    }

    /// Whether the `pending` keys should be stored again, since they hold on to much that later ones
    /// have left in the journal or in memory. That takes room on the disk for a moment.
    pub fn is_wasteful(&self, pending: &Pending) -> bool {
        let taken = self.journal.bytes().max(pending.memory_bytes() as u64);
        let needed = pending.bytes() as u64;
        // Only the next entry shows what postponing has freed, and many turns may come before it.
        !self.journal.has_postponed()
            && taken > WASTE * (needed + self.segment_bytes())
            && self.usage.free_bytes > 2 * needed
    }

    /// Adds the key that has just become pending. A new one must fit into the [spare bytes](Self::spare_bytes).
    pub fn take(&mut self, request: &Request, predecessors: Predecessors) {
        self.reserved.take(request);
        self.journal.take(request, predecessors);
    }

    /// Adds a key that has just been postponed.
    pub fn take_again(&mut self, key: Postponed) {
        self.reserved.take(&key.request);
        self.journal.take_again(&key.request, key.predecessors);
    }

    /// Adds a batch that has just been signed.
    pub fn sign(&mut self, signing: Signing) {
        self.journal.sign(signing);
    }

    /// What was last [kept](Self::keep_exposed) of the exposed payments, unless that is damaged.
    pub fn exposed<T: DeserializeOwned>(&self) -> Result<Option<T>, Error> {
        self.files.record(EXPOSED, 0)
    }

    /// Replaces that, durably and before any write that is queued later.
    pub fn keep_exposed(&mut self, notes: &impl Serialize) {
        self.files.replace_later(EXPOSED, frames::encode(EXPOSED, 0, notes));
    }

    /// Deletes the history. No merge may be under way.
    pub fn discard(&mut self) -> Result<(), Error> {
        self.history.take().map_or(Ok(()), |it| it.discard(&mut self.former_acks))
    }

    /// Begins the history of an empty folder.
    pub fn begin(&mut self, now: Duration, tip: Tip) -> Result<(), Error> {
        self.history = Some(History::begin(&self.files, self.owner, &self.stated, now, tip)?);
        Ok(())
    }

    /// Adds the next batch of the chain, and returns its keys with their records. If a key is repeated,
    /// its earlier record may hold instead.
    pub fn push(&mut self, now: Duration, mut link: Link) -> Result<Vec<(KeyHash, Record)>, Error> {
        self.former_acks.restore(&mut link.proof)?;
        // Nothing is reserved for another gateway's batch, and only its keys must be kept.
        if !link.tip.is_own {
            let room = Usage { bytes: self.bytes(), ..self.usage }.room();
            if link.batch.bytes().len() as u64 + KEY_BYTES * link.keys.len() as u64 > room {
                link.batch = Batch::default();
            }
        }
        let segment_bytes = self.segment_bytes();
        self.history.as_mut().expect("a history begins before its links").push(
            now,
            link,
            segment_bytes,
        )
    }

    /// Queues the writes that make the new links and signed batches durable. New keys then outlast the process, and a
    /// power cut once they are [synced](Self::sync_pending) or signed.
    pub fn commit(&mut self, now: Duration, pending: &Pending) -> Result<(), Error> {
        if let Some(history) = &mut self.history {
            history.sync();
            history.tick(now);
            self.former_acks.forget_before(history.tip().next_slot);
        }
        self.reserved.commit(pending.first_number(), pending.next_number());
        let absent_before = self.tip().map(|it| it.next_slot);
        let has_signed = self.journal.has_signed();
        // A history keeps the clock too, so an outage adds nothing to a journal that cannot shrink.
        let keeps_clock = pending.is_empty() || self.history.is_none();
        let is_due = keeps_clock && now >= self.journal.clock() + CLOCK_STEP;
        // Settled files go only with an entry.
        let frees = pending.is_empty() && self.journal.bytes() > WASTE * self.segment_bytes();
        if is_due || frees || self.journal.lags(pending, absent_before) {
            self.journal.write(now, pending, absent_before, self.segment_bytes());
        }
        self.journal.catch_up(pending);
        if has_signed {
            self.journal.sync();
        }
        Ok(())
    }

    /// Queues the sync of the keys that were pending at the last commit.
    pub fn sync_pending(&mut self) {
        self.journal.sync();
    }

    /// The queued writes, if there are new ones. Nothing that rests on them may be shown or sent before they are made.
    pub fn take_writes(&mut self) -> Option<Writes> {
        let writes = self.files.queue.writes();
        (std::mem::replace(&mut self.taken_writes, writes.count) < writes.count).then_some(writes)
    }

    /// Has it count as full for as long as it lacks the room for so many `bytes` of another
    /// gateway's keys, so that it makes that room if it can.
    pub fn expect(&mut self, bytes: u64) {
        self.expected_bytes = bytes;
    }

    /// Whether it has no room for those keys, or for any.
    pub fn lacks_room(&self) -> bool {
        self.usage.room() <= self.expected_bytes
    }

    /// Keeps to the budget, once all its links are committed.
    pub fn make_room(&mut self, now: Duration, horizon: &Horizon) -> Result<(), Error> {
        self.make_room_for(now, horizon, 0)
    }

    /// The same, and tries to have so many bytes to spare. Batches go before their keys, and what has
    /// expired goes before anything else. No key goes unless `horizon` allows it.
    pub fn make_room_for(
        &mut self,
        now: Duration,
        horizon: &Horizon,
        wanted: u64,
    ) -> Result<(), Error> {
        self.history.iter_mut().for_each(|it| it.note_expiry(now, horizon));
        self.measure(now)?;
        let oversized = self.segment_bytes().max(self.usage.budget / MARGIN);
        // Keys from before protocol 5 all expire at once, and go one segment at a time.
        let has_expired = self.history.as_ref().is_some_and(|it| it.may_begin_at(1, now, horizon));
        let mut is_overdrawn = has_expired && self.is_overdrawn();
        while (std::mem::take(&mut is_overdrawn) || self.is_short_of(wanted))
            && let Some(history) = &mut self.history
        {
            if history.drop_batches(now, Some(horizon)) {
            } else if history.may_begin_at(1, now, horizon) {
                // The journal must not fall back to a slot that the history no longer has.
                self.journal.sync();
                history.forget_oldest(now);
            } else if !history.drop_batches(now, None)
                // The open segment may date from a larger budget.
                && !history.close_if_full(now, oversized)?
            {
                break;
            }
            self.measure(now)?;
        }
        if wanted > 0 {
            self.lacked_bytes = if self.is_short_of(wanted) { wanted } else { 0 };
        }
        Ok(())
    }

    /// The next merge of the index that is due. Several may be under way, and each must be finished.
    pub fn plan_merge(&mut self) -> Option<Merge> {
        let room = self.merge_bytes().min(self.usage.free_bytes / 2);
        self.history.as_mut()?.index.plan_merge(room)
    }

    /// Takes the result of a merge that this folder has planned.
    pub fn finish_merge(&mut self, merged: Merged) -> Result<(), Error> {
        self.history.as_mut().map_or(Ok(()), |it| it.index.finish_merge(merged))
    }

    /// The room that is kept for merges.
    fn merge_bytes(&self) -> u64 {
        self.usage.budget / MARGIN / 2
    }

    /// Whether it would be full if the keys from before protocol 5 counted.
    fn is_overdrawn(&self) -> bool {
        let Usage { bytes, earlier_bytes, budget, .. } = self.usage;
        earlier_bytes > 0 && bytes + earlier_bytes >= budget - budget / MARGIN
    }

    fn is_short_of(&self, wanted: u64) -> bool {
        self.usage.is_full || self.unreserved_bytes() < wanted
    }

    fn unreserved_bytes(&self) -> u64 {
        let kept = self.merge_bytes() + self.usage.budget / SLACK + self.reserved.bytes();
        self.usage.budget.saturating_sub(self.bytes() + kept)
    }

    /// What counts towards its budget, once the queued writes are made and all keys of the index are
    /// in runs.
    fn bytes(&self) -> u64 {
        self.journal.bytes()
            + self.ack_bytes.0
            + self.former_acks.bytes()
            + self.history.as_ref().map_or(0, |it| it.bytes() - it.earlier_bytes())
    }

    fn measure(&mut self, now: Duration) -> Result<(), Error> {
        if now >= self.ack_bytes.1 {
            self.ack_bytes = (history::ack_bytes(&self.files)?, now + ACKS_STEP);
        }
        let bytes = self.bytes();
        let free_bytes = match self.files.room()? {
            ..AMPLE_BYTES => self.files.flush().and_then(|()| self.files.room())?,
            ample => ample,
        };
        // Only files that are surely on the disk add to its room. Those that a merge writes or
        // deletes may be in the free room already, or still.
        let index = self.history.as_ref().map(|it| &it.index);
        let stored = bytes - index.map_or(0, Index::table_bytes);
        let free_bytes = free_bytes.saturating_add(index.map_or(0, Index::obsolete_bytes));
        let earlier_bytes = self.history.as_ref().map_or(0, History::earlier_bytes);
        let capacity = stored.saturating_add(free_bytes).saturating_sub(earlier_bytes / MARGIN);
        let budget = self.disk_bytes.min(capacity);
        let overdraft = self.journal.pinned_bytes().min(capacity - budget);
        let oldest_age = self.history.as_ref().and_then(|it| it.oldest_age(now));
        let batch_bytes = self.history.as_ref().map_or(0, History::batch_bytes);
        let is_full = bytes >= budget - budget / MARGIN;
        self.usage = Usage {
            bytes,
            earlier_bytes,
            batch_bytes,
            budget,
            overdraft,
            free_bytes,
            is_full,
            oldest_age,
        };
        self.usage.is_full |= self.lacks_room();
        Ok(())
    }

    fn segment_bytes(&self) -> u64 {
        (self.usage.budget / SEGMENTS).clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end())
    }
}
