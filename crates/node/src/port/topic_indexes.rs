//! The topic indexes of retrieved slots, made when a reader first wants them.
//!
//! Making one takes the whole batch, however little of it the reader is sent, so the reader's link
//! is no limit on this work. These are:
//!
//! - The indexes of the highest slots that anybody has asked for are kept. So all who follow the log
//!   share one pass over it, on one thread, and no reader of old slots can push those out.
//! - Older slots are indexed on one more thread, for which clients take turns. It rests for as long as it
//!   has worked, which leaves half of the disk's time to the writes that saving waits for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{Leaf, Slot, TopicIndex};
use tidelog_protocol::retrieval::Entry;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard};
use tokio::time::{Instant, sleep_until};

use super::metrics::Metrics;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;
use crate::reading::Reader;

/// What is kept, with the batches. That is over a second of the log at 150,000 transactions a second.
const KEPT_BYTES: usize = 64 << 20;
/// How much of the log is indexed in one turn, or else one batch.
const TURN_BYTES: usize = 1 << 20;
/// What a slot weighs beyond its batch and its index.
const SLOT_BYTES: usize = 1024;

pub struct Indexed {
    pub leaf: Leaf,
    pub index: TopicIndex,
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
    kept: Mutex<Kept>,
    new: Arc<Queue<Instant>>,
    old: Arc<Queue<Instant>>,
}

impl TopicIndexes {
    pub fn new(log: Reader, metrics: Arc<Metrics>) -> Self {
        let queue = || Arc::new(Queue::new(Instant::now()));
        Self { log, metrics, kept: Mutex::default(), new: queue(), old: queue() }
    }

    /// The indexes of one or more slots from `from` on, which must be retrieved.
    pub async fn get(&self, from: Slot, permit: &Permit) -> Result<Vec<Arc<Indexed>>, Rejection> {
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
