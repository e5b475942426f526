//! Finding what retrieved slots list under a topic, and sharing the disk among those who ask.
//!
//! As a rule a slot has an outline on the disk, and then only that and the topic's own payments are read.
//! A few threads do that, for which clients take turns.
//!
//! A slot that has moved to the archive has none, and nor has a liar's batch with too many topics. Its index is made
//! from the whole batch, however little of it the reader is sent, so the reader's link is no limit on that work.
//! It gets one thread, which rests for as long as it has worked. That leaves half of the disk's time to the writes
//! that saving waits for. The indexes of the highest such slots are kept, and made on a thread of their own. So all
//! who follow the log share one pass over a liar's batches, and no reader of old slots can push those out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{Leaf, Slot, TopicIndex, TopicSlot};
use tidelog_protocol::retrieval::Entry;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::metrics::Metrics;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;
use crate::reading::Reader;

/// How many threads read by outlines.
const THREADS: usize = 4;
/// What is kept, with the batches.
const KEPT_BYTES: usize = 64 << 20;
/// How much of the log is read in one turn, or else one slot.
const TURN_BYTES: usize = 1 << 20;
/// What a slot weighs beyond its batch and its index.
const SLOT_BYTES: usize = 1024;

struct Indexed {
    leaf: Leaf,
    index: TopicIndex,
    bytes: usize,
}

impl Indexed {
    fn of(entry: Entry) -> Arc<Self> {
        let batch = entry.batch.unwrap_or_default();
        let index = TopicIndex::of(&batch);
        let bytes = batch.bytes().len() + index.bytes() + SLOT_BYTES;
        Arc::new(Self { leaf: entry.leaf, index, bytes })
    }
}

#[derive(Default)]
struct Kept {
    slots: BTreeMap<Slot, Arc<Indexed>>,
    bytes: usize,
    /// Slots below this are old: one of them has had to make way.
    floor: Slot,
}

impl Kept {
    fn add(&mut self, indexed: &Arc<Indexed>) {
        let slot = indexed.leaf.slot;
        if slot >= self.floor && self.slots.insert(slot, indexed.clone()).is_none() {
            self.bytes += indexed.bytes;
        }
        while self.bytes > KEPT_BYTES
            && self.slots.len() > 1
            && let Some((slot, lowest)) = self.slots.pop_first()
        {
            (self.bytes, self.floor) = (self.bytes - lowest.bytes, slot.next());
        }
    }
}

/// The right to use one of the two threads. For that of old slots, it holds when its rest ends.
type Turn = OwnedMutexGuard<Instant>;

pub struct TopicIndexes {
    log: Reader,
    metrics: Arc<Metrics>,
    threads: Arc<Semaphore>,
    kept: Mutex<Kept>,
    new: Arc<Queue<Instant>>,
    old: Arc<Queue<Instant>>,
}

impl TopicIndexes {
    pub fn new(log: Reader, metrics: Arc<Metrics>) -> Self {
        let queue = || Arc::new(Queue::new(Instant::now()));
        let threads = Arc::new(Semaphore::new(THREADS));
        Self { log, metrics, threads, kept: Mutex::default(), new: queue(), old: queue() }
    }

    /// What the first one or more of `slots` list under `topic`. They must be retrieved. It stops
    /// soon after it has found `enough` bytes of payments.
    pub async fn find(
        &self,
        (topic, slots): (&[u8], Range<Slot>),
        enough: usize,
        permit: &Permit,
    ) -> Result<Vec<TopicSlot>, Rejection> {
        let thread = {
            let _place = permit.turn().await;
            self.threads.clone().acquire_owned().await.map_err(|_| Rejection::away())?
        };
        let (log, metrics, wanted) = (self.log.clone(), self.metrics.clone(), topic.to_vec());
        let by_outlines = move || {
            let (_thread, mut found, mut read, mut listed) = (thread, Vec::new(), 0, 0);
            for slot in (slots.start.0..slots.end.0).map(Slot) {
                let Some((it, bytes)) = log.stores().store().log().topic(slot, &wanted) else {
                    break;
                };
                metrics.topic_indexed_bytes.inc_by(bytes as u64);
                read += bytes + SLOT_BYTES;
                listed += it.payments(slot).map(|(_, payment)| payment.len()).sum::<usize>();
                found.push(it);
                if read >= TURN_BYTES || listed >= enough {
                    break;
                }
            }
            found
        };
        let found = off_runtime(by_outlines).await?;
        if !found.is_empty() {
            return Ok(found);
        }
        let indexed = self.get(slots.start, permit).await?;
        let narrow = |it: &Arc<Indexed>| TopicSlot::new(&it.leaf, &it.index, topic);
        Ok(indexed.iter().map(narrow).collect())
    }

    /// The indexes of one or more slots from `from` on, made from their batches.
    async fn get(&self, from: Slot, permit: &Permit) -> Result<Vec<Arc<Indexed>>, Rejection> {
        loop {
            let (kept, is_old) = self.look_up(from);
            if let Some(indexed) = kept {
                return Ok(vec![indexed]);
            }
            let made = if is_old {
                let _place = permit.turn().await;
                let turn = self.old.clone().lock_owned().await;
                sleep_until(*turn).await;
                self.make(from, turn).await?
            } else {
                let turn = self.new.clone().lock_owned().await;
                // Whoever had the turn before may have wanted the same slot, or have made it old.
                let (None, false) = self.look_up(from) else { continue };
                self.make(from, turn).await?
            };
            if !made.is_empty() {
                return Ok(made);
            }
            // It is thinned or damaged here. Nobody else should wait while peers send it.
            self.log.read(from, 1).await?;
        }
    }

    fn look_up(&self, slot: Slot) -> (Option<Arc<Indexed>>, bool) {
        let kept = self.kept.lock();
        (kept.slots.get(&slot).cloned(), slot < kept.floor)
    }

    async fn make(&self, from: Slot, mut turn: Turn) -> Result<Vec<Arc<Indexed>>, Rejection> {
        let (log, metrics) = (self.log.clone(), self.metrics.clone());
        // The thread holds the turn, so that a reader that hangs up does not free it while the work goes on.
        let work = move || {
            let began = Instant::now();
            let entries = log.at_hand(from, TURN_BYTES);
            metrics.topic_indexed_bytes.inc_by(entries.iter().map(|it| it.bytes() as u64).sum());
            let made = Vec::from_iter(entries.into_iter().map(Indexed::of));
            *turn = Instant::now() + began.elapsed();
            (made, turn)
        };
        let (made, _turn) = off_runtime(work).await?;
        let mut kept = self.kept.lock();
        made.iter().for_each(|indexed| kept.add(indexed));
        Ok(made)
    }
}
