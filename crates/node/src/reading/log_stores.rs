//! Retrieval's view of the stores: its quick reads and its tasks.
//!
//! A read that fails is passed on as "not now", after which retrieval, a peer or a reader looks
//! elsewhere or asks again. Nothing is concluded from it, and only the stores say what is lost. They also raise the alarm.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use tidelog_core::{
    Batch, BlockNumber, CheckpointProof, Chunk, Digest, Encoding, FullBlock, Header, Slot,
    Thresholds, ValidatorId, codec,
};
use tidelog_protocol::Summary;
use tidelog_protocol::retrieval::{Certified, Entry, Evidence, Outcome, Storage, Task};
use tidelog_protocol::wire::retrieval::{ANSWER_BYTES, Answer, Form, Holding, Question};
use tidelog_store::{Held, LogEntry, Share, Store};

/// One validator's stores, as retrieval uses them. Every method blocks, and any thread may call it.
#[derive(Clone)]
pub struct LogStores {
    store: Arc<Store>,
    me: ValidatorId,
    thresholds: Thresholds,
    /// Whether the last write failed. Retrieval repeats it until it works, but one warning will do.
    failing: Arc<AtomicBool>,
    vote_only: bool,
}

impl LogStores {
    /// The stores of validator `me`.
    pub fn new(store: Arc<Store>, me: ValidatorId, thresholds: Thresholds) -> Self {
        Self { store, me, thresholds, failing: Arc::default(), vote_only: false }
    }

    /// The same stores, for a validator that does or does not leave the log to others (rule S8).
    #[must_use]
    pub fn with_vote_only(self, vote_only: bool) -> Self {
        Self { vote_only, ..self }
    }

    /// Whether the validator leaves the log to others.
    pub fn is_vote_only(&self) -> bool {
        self.vote_only
    }

    /// Whether they are a mirror's, which has no chunks and thins nothing (rule U4).
    pub fn is_mirror(&self) -> bool {
        self.thresholds.is_mirror(self.me)
    }

    /// Takes note of how far ordering says that a loss of chunks reaches.
    pub fn note_summary(&self, summary: &Summary) {
        if summary.restore_to <= summary.ordered {
            self.store.restore_to(summary.restore_to);
        }
    }

    /// For how many slots it may owe a chunk that it cannot produce (rule S7). The stores can be a
    /// moment ahead of `summary` and `retrieved`, which must not make it pass for restored.
    pub fn unrestored(&self, summary: &Summary, retrieved: Slot) -> u64 {
        if self.is_mirror() {
            return 0;
        }
        let health = self.store.health();
        // Ordering has yet to hear of the newest loss, or to learn how far it reaches, or the stores have.
        let is_open = self.store.chunk_losses() > summary.chunk_losses
            || summary.restore_to > summary.ordered.min(health.restore_to);
        let unlisted = if is_open { summary.restore_to.minus(retrieved.0).0.max(1) } else { 0 };
        unlisted.max(health.lost_slots(retrieved))
    }

    /// The stores themselves.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Does `task`.
    pub fn perform(&self, task: Task) -> Outcome {
        match task {
            Task::Serve(peer, question) => {
                Outcome::Served(peer, self.answer(question).unwrap_or(Answer::Nothing))
            }
            Task::LookUp(wanted) => {
                let look_up = |(slot, header)| {
                    self.look_up(slot, &header).into_iter().map(move |holding| (slot, holding))
                };
                Outcome::LookedUp(wanted.into_iter().flat_map(look_up).collect())
            }
            Task::Judge(gathered) => {
                let verdicts = gathered.into_iter().map(|it| it.judge(self.me, self.thresholds));
                Outcome::Judged(verdicts.collect())
            }
            Task::Append(entries) => Outcome::Appended(self.append(&entries)),
            Task::Repair(entries) => {
                self.repair(&entries);
                Outcome::Repaired(entries.iter().map(Entry::slot).collect())
            }
            Task::Keep(chunks) => {
                self.wrote(self.store.restore(chunks.into_iter().map(|(slot, header, chunk)| {
                    (slot, Share::own(header, self.me, chunk.into_chunk()))
                })));
                Outcome::Kept
            }
            Task::Backfill(blocks) => {
                Outcome::Backfilled(self.wrote(self.store.blocks().backfill(&blocks)))
            }
        }
    }

    /// The entry at `slot`, if the whole log has it whole. If it is retrieved but not whole, an
    /// [`Input::Recall`](tidelog_protocol::retrieval::Input::Recall) brings it back.
    pub fn read(&self, slot: Slot) -> Option<Entry> {
        let Held::Whole(LogEntry { leaf, header, bytes, chunks, outline, .. }) =
            or_later(self.store.log().read(slot))?
        else {
            return None;
        };
        let batch = leaf.contents.map(|_| Batch::framed(&header, bytes)).transpose().ok()?;
        let evidence = (!chunks.is_empty()).then_some(Evidence { slot, header, chunks });
        Some(Entry { header, leaf, batch, outline, evidence, downloaded: 0 })
    }

    /// The proof of `slot`, if `certified` covers it and lies within the whole log.
    pub fn prove(&self, slot: Slot, certified: &Certified) -> Option<CheckpointProof> {
        let (log, checkpoint) = (self.store.log(), certified.checkpoint);
        let (path, leaf) = (or_later(log.path(slot, checkpoint.slots))?, or_later(log.leaf(slot))?);
        Some(CheckpointProof { checkpoint, acks: certified.acks.clone(), leaf, path })
    }

    fn answer(&self, question: Question) -> Option<Answer> {
        let log = self.store.log();
        Some(match question {
            Question::Batches { form, slots, bytes } => {
                let mut room = bytes as usize;
                let holding = |slot| {
                    let header = *self.block_of(slot)?.header(slot)?;
                    room = room.checked_sub(form.weight(self.thresholds, &header))?;
                    match form {
                        Form::Whole => self.whole(slot, &header).map(Holding::Whole),
                        _ => self.chunk(form, slot, &header),
                    }
                };
                let holdings = slots.into_iter().map(holding);
                Answer::Holdings(holdings.map(|held| held.unwrap_or(Holding::Missing)).collect())
            }
            Question::Blocks { first, last } => {
                let (mut blocks, mut bytes) = (Vec::new(), 0);
                for full in (first.0..=last.0).rev().map_while(|n| self.block(BlockNumber(n))) {
                    let full = FullBlock { decision: Default::default(), ..(*full).clone() };
                    bytes += codec::encode(&full).len();
                    blocks.push(full);
                    if bytes >= ANSWER_BYTES / 2 {
                        break;
                    }
                }
                (!blocks.is_empty()).then_some(Answer::Blocks(blocks))?
            }
            Question::BlockHash(number) => Answer::BlockHash(self.block(number)?.block.hash()),
            Question::Leaf { slot, slots } => {
                let path = or_later(log.path(slot, slots))?;
                Answer::Leaf(or_later(log.leaf(slot))?, path)
            }
        })
    }

    /// Keeps the promise of rule S1: the chunk as it is stored, or else coded again from the batch, or
    /// else the next of the k that it keeps of an unclean batch (rule R6).
    fn chunk(&self, form: Form, slot: Slot, header: &Header) -> Option<Holding> {
        let (owner, n) = (form.owner(self.me), self.thresholds.n);
        if !self.thresholds.contains(owner) {
            return None;
        }
        if let Form::Coded(_) = form {
            let encoding = Encoding::of(self.thresholds, &self.whole(slot, header)?);
            // A clean batch may have false fingerprints, and the asker would take them for a lie of ours.
            let has_prints = encoding.commitment().prints == header.prints;
            let chunk = encoding.chunk(owner);
            // A copy, so that an answer does not keep all n chunks of each batch in memory.
            let data = Bytes::copy_from_slice(&chunk.data);
            return has_prints.then_some(Holding::Chunk(Chunk { data, ..chunk }));
        }
        let mut kept = self.store.chunks(header, slot).unwrap_or_default();
        let has_k = kept.len() > 1;
        kept.retain(|(holder, _)| has_k || *holder == owner);
        let next = kept.into_iter().min_by_key(|(it, _)| (it.index() + n - owner.index()) % n);
        if let Some((holder, chunk)) = next {
            let chunk = if form.has_both_paths() { chunk } else { chunk.without_row_path() };
            return Some(if holder == owner {
                Holding::Chunk(chunk)
            } else {
                Holding::Other(holder, chunk)
            });
        }
        let bytes = matches!(form, Form::ChunkOf(_)).then(|| self.whole(slot, header))??;
        Some(Holding::Chunk(Encoding::of(self.thresholds, &bytes).chunk_without_row_path(owner)))
    }

    /// The batch, unless it is known to be unclean.
    fn whole(&self, slot: Slot, header: &Header) -> Option<Bytes> {
        match or_later(self.store.log().read(slot)) {
            Some(Held::Whole(LogEntry { bytes, chunks, .. })) => chunks.is_empty().then_some(bytes),
            _ => (header.lane == self.me).then(|| or_later(self.store.own_batch(&header.root)))?,
        }
    }

    /// All that it has of a batch, and at least that it has nothing.
    fn look_up(&self, slot: Slot, header: &Header) -> Vec<Holding> {
        if let Some(bytes) = self.whole(slot, header) {
            return vec![Holding::Whole(bytes)];
        }
        let kept = self.store.chunks(header, slot).unwrap_or_default().into_iter();
        kept.map(|(holder, chunk)| Holding::Other(holder, chunk))
            .chain([Holding::Missing])
            .collect()
    }

    fn append(&self, entries: &[Entry]) -> Slot {
        let log = self.store.log();
        let keep_evidence = || {
            entries.iter().filter_map(|entry| entry.evidence.as_ref()).try_for_each(|evidence| {
                self.store.keep_evidence(evidence.header.lane, &codec::encode(evidence))
            })
        };
        if log.has_room() {
            let entries: Vec<_> = entries.iter().map(log_entry).collect();
            self.wrote(keep_evidence().and_then(|()| log.append(&entries)));
        }
        log.len()
    }

    fn repair(&self, entries: &[Entry]) {
        let log = self.store.log();
        let (mut damaged, beyond): (Vec<_>, Vec<_>) =
            entries.iter().map(log_entry).partition(|entry| entry.leaf.slot < log.len());
        if !beyond.is_empty() {
            self.wrote(self.store.restore_from(&beyond));
        }
        let has_damage = log.first_damaged().is_some();
        damaged.retain(|entry| has_damage && log.needs_repair(entry.leaf.slot));
        if !damaged.is_empty() && self.wrote(log.repair(&damaged)) {
            tracing::info!(slots = damaged.len(), "repaired the whole log from peers");
        }
    }

    fn wrote(&self, result: tidelog_store::Result<()>) -> bool {
        let was_failing = self.failing.swap(result.is_err(), Ordering::Relaxed);
        match &result {
            Err(error) if !was_failing => tracing::warn!("reading waits for the disk: {error}"),
            Ok(()) if was_failing => tracing::info!("reading goes on: the disk works again"),
            _ => {}
        }
        result.is_ok()
    }
}

/// The value, unless the stores lack it or cannot read it now.
fn or_later<T>(read: tidelog_store::Result<Option<T>>) -> Option<T> {
    read.ok().flatten()
}

fn log_entry(entry: &Entry) -> LogEntry {
    let bytes = entry.batch.as_ref().map(|batch| batch.bytes().clone()).unwrap_or_default();
    let chunks = entry.evidence.as_ref().map(|it| it.chunks.clone()).unwrap_or_default();
    LogEntry {
        leaf: entry.leaf,
        mended: entry.batch.is_some() && entry.is_unclean(),
        header: entry.header,
        bytes,
        chunks,
        outline: entry.outline.clone(),
    }
}

impl Storage for LogStores {
    fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        or_later(self.store.blocks().get(number))
    }

    fn block_of(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        or_later(self.store.blocks().containing(slot))
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        self.store.blocks().first_gap()
    }

    fn durable(&self) -> Slot {
        self.store.log().len()
    }

    fn damaged(&self, most: usize) -> Vec<Range<Slot>> {
        self.store.log().damaged_runs(most)
    }

    fn owed(&self, from: Slot) -> Option<Range<Slot>> {
        self.store.to_restore(from)
    }

    fn first_whole(&self) -> Slot {
        if self.is_mirror() { Slot(0) } else { self.store.log().thinned_below() }
    }

    fn download_end(&self) -> Slot {
        match self.vote_only {
            true => Slot(0),
            false => self.store.log().download_limit().unwrap_or(Slot(u64::MAX)),
        }
    }

    fn root(&self, slots: Slot) -> Option<Digest> {
        or_later(self.store.log().root(slots))
    }
}
