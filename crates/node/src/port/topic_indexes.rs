//! Finding what retrieved slots list under a topic, and sharing the disk among those who ask.
//!
//! A slot's index is made from its whole batch, however little of that the reader is sent, so the reader's
//! link is no limit on this work. These are:
//!
//! - The indexes of the newest slots are kept. So all who follow the log share one pass over it, on
//!   one thread, and no reader of old slots can push those out.
//! - Of an older slot, only its outline and the topic's own payments are read. A few more threads do
//!   that, and clients take turns at them.
//! - An older slot without an outline is indexed anew, on one more thread. So is a slot in the archive, on
//!   yet another. Each kind has its own queue, so a costly batch or a hung bucket holds up no other client's cheaper read.
//!
//! At a validator, the threads for old slots rest for as long as they have worked, and leave that
//! time to the writes that saving waits for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_core::{Leaf, Slot, TopicIndex, TopicSlot};
use tidelog_protocol::retrieval::Entry;
use tokio::runtime::Handle;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard, Semaphore};

use super::Right;
use super::metrics::Metrics;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::{off_runtime, retrieved};
use crate::reading::{Portion, Reader};

/// What is kept, with the batches. That is over a second of the log at 150,000 transactions a second.
const KEPT_BYTES: usize = 64 << 20;
/// A slot that so many have followed is old, whether or not anybody has asked for those. Otherwise
/// a lone reader that is behind would have all of the log indexed.
const NEW_SLOTS: u64 = 256;
/// How many threads read by outlines. A disk serves several small reads at once.
const OUTLINE_THREADS: usize = 4;
/// A turn that took longer was held up, and its readers should not wait for as long again.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// How much of the log is read in one turn, or else one batch.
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
        let index = TopicIndex::of(&batch, entry.leaf.kind, entry.leaf.time);
        let bytes = batch.bytes().len() + index.bytes() + SLOT_BYTES;
        Arc::new(Self { leaf: entry.leaf, index, bytes })
    }

    fn slot(&self, topic: &[u8]) -> TopicSlot {
        TopicSlot::new(&self.leaf, &self.index, topic)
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

/// How slots are read whose indexes are not kept.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Outlines,
    WholeBatches,
    Archive,
}

pub struct TopicIndexes {
    log: Reader,
    metrics: Arc<Metrics>,
    kept: Mutex<Kept>,
    /// The turns at the thread for new slots, and at those of each [`Way`]. A thread holds its turn itself, so
    /// that a reader that hangs up does not free it while the work goes on.
    new: Arc<Queue<()>>,
    outlines: Arc<Semaphore>,
    whole_batches: Arc<Semaphore>,
    archive: Arc<Semaphore>,
}

impl TopicIndexes {
    pub fn new(log: Reader, metrics: Arc<Metrics>) -> Self {
        let [outlines, whole_batches, archive] =
            [OUTLINE_THREADS, 1, 1].map(|threads| Arc::new(Semaphore::new(threads)));
        let (kept, new) = Default::default();
        Self { log, metrics, kept, new, outlines, whole_batches, archive }
    }

    /// What the first one or more of `slots` list under `topic`. They must be retrieved. Old slots are
    /// read only until about `enough` bytes are found.
    pub async fn find(
        &self,
        topic: &[u8],
        slots: Range<Slot>,
        enough: usize,
        permit: &Permit,
    ) -> Result<Vec<TopicSlot>, Rejection> {
        let from = slots.start;
        let find_old = |way| self.find_old(way, topic, slots.clone(), enough, permit);
        if self.look_up(from).0.is_none() {
            let relayed = self.log.relay_topic(topic, slots.clone()).await?;
            if !relayed.is_empty() {
                return Ok(relayed);
            }
        }
        let mut is_archived = from < self.thinned_below();
        loop {
            let found = match self.look_up(from) {
                (Some(kept), _) => vec![kept.slot(topic)],
                (None, _) if is_archived => find_old(Way::Archive).await?,
                (None, true) => match find_old(Way::Outlines).await? {
                    found if found.is_empty() => find_old(Way::WholeBatches).await?,
                    found => found,
                },
                (None, false) => {
                    let turn = self.new.clone().lock_owned().await;
                    // Whoever had the turn before may have wanted the same slot, or have made it old.
                    let (None, false) = self.look_up(from) else { continue };
                    self.index_new(from, turn).await?.iter().map(|it| it.slot(topic)).collect()
                }
            };
            if !found.is_empty() {
                return Ok(found);
            }
            // It is thinned or damaged here. Nobody else should wait while peers send it.
            self.log.read(from, Portion::ONE, permit.payer(Right::Read)).await?;
            // `thinned_below` can be too low, as after the loss of the log's manifest.
            is_archived = self.log.needs_archive(from).await?;
        }
    }

    fn thinned_below(&self) -> Slot {
        self.log.stores().store().log().thinned_below()
    }

    /// The index of `slot` if it is kept, and whether the slot is old.
    fn look_up(&self, slot: Slot) -> (Option<Arc<Indexed>>, bool) {
        let kept = self.kept.lock().slots.get(&slot).cloned();
        (kept, slot < self.old_below())
    }

    fn old_below(&self) -> Slot {
        retrieved(&self.log).minus(NEW_SLOTS).max(self.kept.lock().floor)
    }

    async fn index_new(
        &self,
        from: Slot,
        turn: OwnedMutexGuard<()>,
    ) -> Result<Vec<Arc<Indexed>>, Rejection> {
        let (log, metrics) = (self.log.clone(), self.metrics.clone());
        let work = move || {
            let entries = log.at_hand(from, Portion::of_bytes(TURN_BYTES));
            metrics.topic_indexed_bytes.inc_by(entries.iter().map(|it| it.bytes() as u64).sum());
            (Vec::from_iter(entries.into_iter().map(Indexed::of)), turn)
        };
        let (made, _turn) = off_runtime(work).await?;
        let mut kept = self.kept.lock();
        made.iter().for_each(|indexed| kept.add(indexed));
        Ok(made)
    }

    async fn find_old(
        &self,
        way: Way,
        topic: &[u8],
        slots: Range<Slot>,
        enough: usize,
        permit: &Permit,
    ) -> Result<Vec<TopicSlot>, Rejection> {
        let turn = {
            let (_place, threads) = match way {
                Way::Outlines => (permit.turn().await, &self.outlines),
                Way::WholeBatches => (permit.turn().await, &self.whole_batches),
                Way::Archive => (permit.archive_turn().await, &self.archive),
            };
            threads.clone().acquire_owned().await.map_err(|_| Rejection::away())?
        };
        let (log, metrics, topic) = (self.log.clone(), self.metrics.clone(), topic.to_vec());
        let old_below = self.thinned_below().max(self.old_below()).max(slots.start.next());
        let (end, runtime) = (slots.end.min(old_below), Handle::current());
        off_runtime(move || {
            let (mut found, mut read, mut listed) = (Vec::new(), 0, 0);
            let began = Instant::now();
            for slot in (slots.start.0..end.0).map(Slot) {
                let Some((it, bytes)) = read_old(&log, way, slot, &topic) else { break };
                metrics.topic_indexed_bytes.inc_by(bytes as u64);
                read += SLOT_BYTES + bytes;
                listed += SLOT_BYTES + it.payments(slot).map(|(_, it)| it.len()).sum::<usize>();
                found.push(it);
                if read >= TURN_BYTES || listed >= enough {
                    break;
                }
            }
            let is_mirror = log.stores().store().me().is_mirror();
            let rest = if is_mirror { Duration::ZERO } else { began.elapsed().min(LONGEST_REST) };
            runtime.spawn(async move {
                tokio::time::sleep(rest).await;
                drop(turn);
            });
            found
        })
        .await
    }
}

/// What `slot` lists under `topic` and how many bytes were read for it, if it is at hand in that `way` or a cheaper one.
fn read_old(log: &Reader, way: Way, slot: Slot, topic: &[u8]) -> Option<(TopicSlot, usize)> {
    let by_outline = log.stores().store().log().topic(slot, topic);
    if by_outline.is_some() || way == Way::Outlines {
        return by_outline;
    }
    let read = if way == Way::Archive { Reader::at_hand_or_archived } else { Reader::at_hand };
    let entry = read(log, slot, Portion::ONE).pop()?;
    let bytes = entry.bytes();
    Some((Indexed::of(entry).slot(topic), bytes))
}
