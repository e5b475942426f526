//! A shard's store, as its retrieval and its readers use it (rule U8).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_api::{State, Status};
use tidelog_core::{
    BlockNumber, Digest, Epoch, FullBlock, Peer, Sizes, Slot, TopicIndex, TopicProof, ValidatorId,
};
use tidelog_protocol::retrieval::{Entry, Event, Outcome, Storage, Task};
use tidelog_protocol::wire::dealing::{Progress, SURVEY_SLOTS, Standing};
use tidelog_protocol::wire::retrieval::{Answer, Holding, Question, share_weight};
use tidelog_store::{LogEntry, ShardStore};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::entries::{clean_bytes, entry_of, log_entry, share_of};
use crate::store_notes;

/// While a write takes longer than this, the coordinator prefers other shards.
const SLOW_WRITE: Duration = Duration::from_millis(300);
/// It also does so for this long after a write has failed. Only another batch shows if the disk works.
const RETRY: Duration = Duration::from_secs(2);
/// How many threads read the disk for readers, and how many may wait for the archive.
const READING_THREADS: [usize; 2] = [4, 4];
/// How long what is on the disk waits for the archive's part of an answer.
const FOR_THE_ARCHIVE: Duration = Duration::from_millis(100);
/// After this time, the rest of a request for shares is said to be missing. That bounds what a
/// request can cost in reads of the archive (rule R9).
const CODING_TIME: Duration = Duration::from_millis(1500);
/// A coordinator says something ten times a second.
const SILENCE: Duration = Duration::from_secs(6);

/// What a shard has of one slot, as it was asked for.
#[derive(Serialize, Deserialize)]
pub enum Found {
    Topic(TopicProof),
    Whole(Box<LogEntry>),
}

impl Found {
    fn bytes(&self) -> usize {
        match self {
            Self::Topic(proof) => proof.payments.iter().map(|it| 32 + it.transaction.len()).sum(),
            Self::Whole(entry) => entry.bytes.len(),
        }
    }
}

/// The batches of these slots are wanted, or else what they list under the topic, up to about so
/// many bytes.
#[derive(Default)]
pub(super) struct Search {
    pub slots: Vec<Slot>,
    pub topic: Option<Bytes>,
    pub room: usize,
}

/// What has been found, and what is left to search for.
type Findings = (Vec<(Slot, Found)>, Search);

#[derive(Default)]
struct Notes {
    /// The first slot of each epoch but the first.
    epoch_starts: Vec<Slot>,
    sizes: Option<Sizes>,
    /// When each write that is under way began, by its first slot.
    writes: BTreeMap<Slot, Instant>,
    /// Why the last write failed, if it did, and when.
    failure: Option<(String, Instant)>,
    /// The last that the coordinator has said, and when.
    coordinator: Option<(Progress, Instant)>,
    bytes_kept: u64,
}

/// Any thread may use it, and all but [`Self::find`] may block.
pub struct ShardStores {
    pub(super) store: ShardStore,
    me: Peer,
    /// Tells this process from earlier ones, whose disk may have been another.
    process: u64,
    notes: Mutex<Notes>,
    turns: [Arc<Semaphore>; 2],
}

impl ShardStores {
    pub(super) fn new(store: ShardStore, me: Peer) -> Self {
        let turns = READING_THREADS.map(|threads| Arc::new(Semaphore::new(threads)));
        Self { store, me, process: rand::random(), notes: Mutex::default(), turns }
    }

    pub(super) fn enter(&self, epoch: &Epoch) {
        self.store.learn_sizes(epoch.verifier.sizes());
        let starts = epoch.handovers.iter().map(|it| it.proof.block.end_slot());
        let mut notes = self.notes.lock();
        (notes.epoch_starts, notes.sizes) =
            (starts.collect(), Some(epoch.verifier.sizes().clone()));
    }

    pub(super) fn perform(&self, task: Task) -> Outcome {
        match task {
            Task::Judge(gathered) => {
                Outcome::Judged(gathered.into_iter().map(|it| it.judge(self.me)).collect())
            }
            // It has a batch already only if its report was lost. Whatever it finds is judged again.
            Task::LookUp(wanted) => {
                let whole = |slot| {
                    let stored = (!self.store.needs_archive(slot)).then(|| self.store.read(slot));
                    clean_bytes(stored?.ok()??).map(Holding::Whole)
                };
                let look_up = |(slot, _)| (slot, whole(slot).unwrap_or(Holding::Missing));
                Outcome::LookedUp(wanted.into_iter().map(look_up).collect())
            }
            Task::Repair(entries) => {
                let kept = entries.iter().map(|it| it.leaf);
                let kept = if self.keep(&entries) { kept.collect() } else { Vec::new() };
                Outcome::Kept(entries.iter().map(Entry::slot).collect(), kept)
            }
            Task::Survey(slots, with_leaves) => {
                // Saying that it has none would have all of them fetched again, so it says nothing.
                match self.store.leaves(slots.clone(), SURVEY_SLOTS) {
                    Ok(mut leaves) => {
                        leaves.retain(|it| !self.store.lacks_chunks_of(it.slot));
                        Outcome::Surveyed(slots, leaves, with_leaves)
                    }
                    Err(_) => Outcome::Surveyed(Range::default(), Vec::new(), false),
                }
            }
            Task::Serve(peer, Question::Shares { seat, slots, bytes }) => {
                Outcome::Served(peer, self.shares(seat, slots, bytes as usize))
            }
            Task::Serve(peer, _) => Outcome::Served(peer, Answer::Nothing),
            Task::Append(_) | Task::KeepShares(_) | Task::Backfill(_) | Task::FindBare(_) => {
                unreachable!("a shard has no blocks, no shares and no prefix")
            }
        }
    }

    /// The chunks of `seat` in those of `slots` that it has, in an answer of so many `bytes` (rule S7).
    fn shares(&self, seat: ValidatorId, slots: Vec<Slot>, bytes: usize) -> Answer {
        let sizes = self.notes.lock().sizes.clone().filter(|it| it.largest().contains(seat));
        // Each slot takes a byte even if it is missing, which its weight includes.
        let Some((sizes, mut room)) = sizes.zip(bytes.checked_sub(slots.len())) else {
            return Answer::Nothing;
        };
        let mut end = Instant::now() + CODING_TIME;
        let share = |slot| {
            // The catalogue tells without a listing whether the slot is here.
            (Instant::now() < end).then(|| self.store.leaf(slot).ok()?)??;
            let stored = self.store.read(slot).ok()??;
            let (code, header) = (sizes.at(slot), stored.header);
            let Some(left) = room.checked_sub(share_weight(code, &header) - 1) else {
                end = Instant::now();
                return None;
            };
            room = left;
            share_of(seat, code, &header, &clean_bytes(stored)?)
        };
        let shares = slots.into_iter().map(share);
        Answer::Holdings(shares.map(|it| it.map_or(Holding::Missing, Holding::Chunk)).collect())
    }

    /// Says whether all `entries` are durable.
    fn keep(&self, entries: &[Entry]) -> bool {
        let Some(first) = entries.first().map(Entry::slot) else { return true };
        if !self.store.has_room() {
            return false;
        }
        let starts = {
            let mut notes = self.notes.lock();
            notes.writes.insert(first, Instant::now());
            notes.epoch_starts.clone()
        };
        let epoch = |it: &LogEntry| starts.partition_point(|start| *start <= it.leaf.slot) as u64;
        let stored = Vec::from_iter(entries.iter().map(log_entry));
        let mut runs = stored.chunk_by(|one, next| epoch(one) == epoch(next));
        let result = runs.try_for_each(|run| self.store.put(epoch(&run[0]), run));
        let mut notes = self.notes.lock();
        notes.writes.remove(&first);
        match (&result, &notes.failure) {
            (Err(error), None) => tracing::warn!("it cannot keep batches: {error}"),
            (Ok(()), Some(_)) => tracing::info!("it keeps batches again"),
            _ => {}
        }
        notes.failure = result.as_ref().err().map(|it| (it.to_string(), Instant::now()));
        let bytes = stored.iter().map(|it| it.bytes.len() as u64);
        notes.bytes_kept += if result.is_ok() { bytes.sum() } else { 0 };
        result.is_ok()
    }

    pub(super) fn note(&self, event: &Event) {
        if let Event::Coordinator(progress) = event {
            self.notes.lock().coordinator = Some((*progress, Instant::now()));
        }
    }

    /// What it has of `slots`: their batches, or else what those list under `topic`. It stops once it
    /// has found `enough` bytes, or rather than hold back what it has found, and then also returns
    /// `true`. Most of the slots that the disk lacks are at other shards, and not in the archive.
    pub async fn find(
        self: &Arc<Self>,
        slots: Vec<Slot>,
        topic: Option<Bytes>,
        enough: usize,
    ) -> (Vec<(Slot, Found)>, bool) {
        let (mut found, rest) = self.find_on_disk(Search { slots, topic, room: enough }).await;
        let longest = match found.is_empty() {
            true => Duration::MAX,
            false if self.turns[1].available_permits() == 0 => {
                return (found, !rest.slots.is_empty());
            }
            false => FOR_THE_ARCHIVE,
        };
        let Ok((more, rest)) = timeout(longest, self.find_archived(rest)).await else {
            return (found, true);
        };
        found.extend(more);
        (found, !rest.slots.is_empty())
    }

    /// What the disk has for `search`, and what is left of that.
    pub(super) async fn find_on_disk(self: &Arc<Self>, search: Search) -> Findings {
        let turn = self.turns[0].clone().acquire_owned().await.ok();
        self.work_on(search, turn, |store, slot| !store.needs_archive(slot)).await
    }

    /// The same for the archive. A bucket that hangs holds up no thread that reads the disk.
    pub(super) async fn find_archived(self: &Arc<Self>, search: Search) -> Findings {
        if search.slots.is_empty() || search.room == 0 {
            return (Vec::new(), search);
        }
        let turn = self.turns[1].clone().acquire_owned().await.ok();
        self.work_on(search, turn, |_, _| true).await
    }

    async fn work_on(
        self: &Arc<Self>,
        Search { mut slots, topic, mut room }: Search,
        turn: Option<OwnedSemaphorePermit>,
        is_meant: fn(&ShardStore, Slot) -> bool,
    ) -> Findings {
        let stores = self.clone();
        let work = move || {
            let (_turn, mut found) = (turn, Vec::new());
            slots.retain(|slot| {
                let is_taken = room > 0 && is_meant(&stores.store, *slot);
                if let Some(it) = is_taken.then(|| stores.read(*slot, topic.as_deref())).flatten() {
                    room = room.saturating_sub(it.bytes());
                    found.push((*slot, it));
                }
                !is_taken
            });
            (found, Search { slots, topic, room })
        };
        AbortOnDropHandle::new(tokio::task::spawn_blocking(work)).await.unwrap_or_default()
    }

    fn read(&self, slot: Slot, topic: Option<&[u8]>) -> Option<Found> {
        let whole = || self.store.read(slot).ok()?;
        let Some(topic) = topic else { return Some(Found::Whole(whole()?.into())) };
        let mut proof = match self.store.topic(slot, topic) {
            Some((by_outline, _)) => by_outline.contents?.topic,
            None => {
                let Entry { batch, leaf, .. } = entry_of(whole()?)?;
                TopicIndex::of(&batch?, leaf.kind, leaf.time).prove(topic)
            }
        };
        // A shared slice would keep its whole batch in memory.
        proof
            .payments
            .iter_mut()
            .for_each(|it| it.transaction = Bytes::copy_from_slice(&it.transaction));
        Some(Found::Topic(proof))
    }

    /// For how long its coordinator has been silent, unless that is known to be beyond `epoch`.
    pub fn silence_within(&self, epoch: u64) -> Option<Duration> {
        match self.notes.lock().coordinator {
            Some((progress, at)) => (progress.epoch <= epoch).then(|| at.elapsed()),
            None => Some(SILENCE),
        }
    }

    /// Puts its figures in `status`, and what is wrong in `details`. Returns how long it has been stalled.
    pub fn describe(&self, status: &mut Status, details: &mut Vec<String>) -> Option<Duration> {
        let (health, notes) = (self.store.health(), self.notes.lock());
        let (progress, heard_at) = notes.coordinator.unzip();
        status.set_state(if progress.is_some() { State::Mirroring } else { State::Starting });
        let Progress { ordered, retrieved, .. } = progress.unwrap_or_default();
        (status.ordered, status.retrieved, status.catching_up) = (ordered.0, retrieved.0, false);
        (status.bytes_read, status.useful_download_bytes) = (notes.bytes_kept, notes.bytes_kept);
        (status.whole_log_bytes, status.archive_bytes) = (health.log_bytes, health.archived_bytes);
        status.disk_free_bytes = Some(health.free_bytes);
        store_notes::describe(&health, status, details);
        details
            .extend(notes.failure.iter().map(|(why, _)| format!("it cannot keep batches: {why}")));
        if !self.store.has_room() {
            details.push("it takes no batches until more of its log is archived".into());
        }
        let silence = heard_at.map(|it| it.elapsed());
        if silence.is_none_or(|it| it >= SILENCE) {
            details.push("it does not hear its coordinator".into());
        }
        silence.filter(|it| *it >= SILENCE)
    }
}

/// It has no blocks and no prefix, so retrieval does nothing of its own accord.
impl Storage for ShardStores {
    fn block(&self, _: BlockNumber) -> Option<Arc<FullBlock>> {
        None
    }

    fn block_of(&self, _: Slot) -> Option<Arc<FullBlock>> {
        None
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        None
    }

    fn durable(&self) -> Slot {
        Slot(0)
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        None
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, _: Slot) -> Option<Digest> {
        None
    }

    fn standing(&self) -> Standing {
        let notes = self.notes.lock();
        let is_slow = notes.writes.values().any(|began| began.elapsed() > SLOW_WRITE);
        let has_failed = notes.failure.as_ref().is_some_and(|(_, at)| at.elapsed() < RETRY);
        Standing {
            generation: self.process.wrapping_add(self.store.losses()),
            end: self.store.end(),
            is_ready: !is_slow && !has_failed && self.store.has_room(),
            is_short_of_room: self.store.is_short_of_room(),
            ..Standing::default()
        }
    }
}
