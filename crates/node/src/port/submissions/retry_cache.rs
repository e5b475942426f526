//! The retry cache: where the transactions are that this validator accepted most recently.
//!
//! It holds every batch that is not yet ordered, and the newest ones up to [`BYTES`],
//! [`TRANSACTIONS`] or [`BATCHES`], whichever comes first. The store keeps at least those, so the
//! cache is the same after a restart. Time plays no part: an outage does not use it up, and heavy
//! traffic does so in seconds. [`tidelog_api::RETRY_ADVICE`] tells clients these three numbers.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Batch, Digest, Slot};
use tidelog_store::{OwnBatch, Store};
use tokio::time::{sleep, timeout};

use crate::port::storage::{entry, off_runtime, require_log};
use crate::reading::{Payer, Reader, Share};

const BYTES: usize = 64_000_000;
const TRANSACTIONS: usize = 400_000;
const BATCHES: usize = 8192;
/// How soon a batch that could not be read is tried again.
const READ_AGAIN: Duration = Duration::from_secs(1);
/// How long the log may take to give it, before the store has another turn.
const LOG_PATIENCE: Duration = Duration::from_secs(10);

/// The first 128 bits of a transaction's hash. A second preimage is still out of reach, so nobody
/// can collide with another's transaction. A client that makes two of its own collide only gets a
/// receipt that does not verify.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Id([u8; 16]);

impl Id {
    pub fn of(transaction: &[u8]) -> Self {
        let id = Digest::of(transaction);
        Self(std::array::from_fn(|at| id.0[at]))
    }
}

/// Counts the batches that enter the cache. Each transaction refers to its batch by this, which is
/// much smaller than a root.
type Serial = u32;

pub struct Entry {
    pub root: Digest,
    pub slot: Option<Slot>,
    ids: Vec<Id>,
    bytes: usize,
}

#[derive(Default)]
pub struct RetryCache {
    batches: VecDeque<Entry>,
    oldest: Serial,
    serials: HashMap<Digest, Serial>,
    places: HashMap<Id, (Serial, u32)>,
    bytes: usize,
}

impl RetryCache {
    /// Fills the cache from the store, unless `is_needless` says so first.
    ///
    /// A batch that cannot be read or seems damaged is taken from the `log`, or else waited for, or a retry would
    /// be taken for new and saved twice. Only a validator without a log leaves a damaged one out.
    pub async fn load(
        store: &Arc<Store>,
        log: &Reader,
        is_needless: impl Fn() -> bool,
    ) -> Option<Self> {
        let (mut cache, mut left) = (Self::default(), VecDeque::from(store.own_batches()));
        let share = Share::default();
        loop {
            let (stored, has_log) = (store.clone(), require_log(log).is_ok());
            let read_on = move || {
                cache.take_readable(&stored, &mut left, has_log);
                (cache, left)
            };
            (cache, left) = off_runtime(read_on).await.ok()?;
            let Some(&own) = left.front() else { return Some(cache) };
            if is_needless() {
                return None;
            }
            match timeout(LOG_PATIENCE, from_log(store, log, &share, own)).await {
                Ok(Some(batch)) => {
                    let take = move || {
                        cache.take(own, &batch);
                        cache
                    };
                    cache = off_runtime(take).await.ok()?;
                    left.pop_front();
                }
                _ => sleep(READ_AGAIN).await,
            }
        }
    }

    /// Takes the batches that are `left` from the store, up to the first that cannot be read.
    fn take_readable(&mut self, store: &Store, left: &mut VecDeque<OwnBatch>, has_log: bool) {
        while let Some(&own) = left.front()
            && let Ok(bytes) = store.own_batch(&own.root)
        {
            // The read may have been bad, unless the batch has expired meanwhile.
            if bytes.is_none()
                && has_log
                && store.own_batches().iter().any(|it| it.root == own.root)
            {
                return;
            }
            if let Some(batch) = bytes.and_then(Batch::parse) {
                self.take(own, &batch);
            }
            left.pop_front();
        }
    }

    fn take(&mut self, own: OwnBatch, batch: &Batch) {
        self.add(own.root, 0, batch.transactions().map(Id::of).collect(), batch.bytes().len());
        if let Some(slot) = own.slot {
            self.ordered(own.root, slot);
        }
    }

    /// The batch that holds a transaction, and its index there.
    pub fn find(&self, id: &Id) -> Option<(&Entry, u32)> {
        let (serial, index) = self.places.get(id)?;
        Some((&self.batches[serial.wrapping_sub(self.oldest) as usize], *index))
    }

    /// Notes transactions of `bytes` in all, from `first_index` on in the batch with `root`.
    pub fn add(&mut self, root: Digest, first_index: u32, ids: Vec<Id>, bytes: usize) {
        let serial = *self.serials.entry(root).or_insert_with(|| {
            self.batches.push_back(Entry { root, slot: None, ids: Vec::new(), bytes: 0 });
            self.oldest.wrapping_add(self.batches.len() as Serial - 1)
        });
        self.places.extend(ids.iter().copied().zip((first_index..).map(|index| (serial, index))));
        let entry = &mut self.batches[serial.wrapping_sub(self.oldest) as usize];
        entry.ids.extend(ids);
        entry.bytes += bytes;
        self.bytes += bytes;
    }

    /// Notes a batch's slot.
    pub fn ordered(&mut self, root: Digest, slot: Slot) {
        let Some(serial) = self.serials.get(&root) else { return };
        self.batches[serial.wrapping_sub(self.oldest) as usize].slot = Some(slot);
        self.evict();
    }

    fn evict(&mut self) {
        while self.bytes > BYTES || self.places.len() > TRANSACTIONS || self.batches.len() > BATCHES
        {
            let Some(entry) = self.batches.pop_front_if(|entry| entry.slot.is_some()) else {
                break;
            };
            for id in &entry.ids {
                if self.places.get(id).is_some_and(|(serial, _)| *serial == self.oldest) {
                    self.places.remove(id);
                }
            }
            self.serials.remove(&entry.root);
            self.bytes -= entry.bytes;
            self.oldest = self.oldest.wrapping_add(1);
        }
    }
}

/// The batch as the log has it, if it is ordered and this validator keeps a log.
async fn from_log(store: &Store, log: &Reader, share: &Share, own: OwnBatch) -> Option<Batch> {
    let ordered_since = || store.own_batches().into_iter().find(|it| it.root == own.root)?.slot;
    let slot = own.slot.or_else(ordered_since)?;
    let entry = entry(log, slot, Payer { share, bytes_per_s: None }).await.ok()?;
    entry.batch.filter(|_| entry.header.root == own.root)
}
