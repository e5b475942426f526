//! The retry cache: where the transactions are that this validator accepted most recently.
//!
//! It holds every batch that is not yet ordered, and the newest ones up to [`BYTES`],
//! [`TRANSACTIONS`] or [`BATCHES`], whichever comes first. The store keeps at least those, so the
//! cache is the same after a restart. Time plays no part: an outage does not use it up, and heavy
//! traffic does so in seconds. [`tidelog_api::RETRY_ADVICE`] tells clients these three numbers.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidelog_core::{Batch, Digest, Slot};
use tidelog_store::{OwnBatch, Store};
use tokio::time::{sleep, timeout};

use crate::port::storage::off_runtime;
use crate::reading::{Payer, Reader, Share};

const BYTES: usize = 64_000_000;
const TRANSACTIONS: usize = 400_000;
const BATCHES: usize = 8192;
/// How soon a batch that could not be read is tried again.
const READ_AGAIN: Duration = Duration::from_secs(1);
/// How long the log may take to give it, before the store has another turn.
const LOG_PATIENCE: Duration = Duration::from_secs(10);
/// How many batches a validator that only votes fetches at once. Each takes round trips, and a segment can hold
/// 2,048. Such a validator has no readers whose room for recalls this would take.
const FETCHES: usize = 16;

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
    /// be taken for new and saved twice. A validator that only votes gets it from its peers.
    pub async fn load(
        store: &Arc<Store>,
        log: &Reader,
        is_needless: impl Fn() -> bool,
    ) -> Option<Self> {
        let stored = store.clone();
        let (mut cache, left) = off_runtime(move || Self::readable_part(&stored)).await.ok()?;
        let at_once = if log.stores().is_vote_only() { FETCHES } else { 1 };
        let shares = Vec::from_iter((0..at_once).map(|_| Share::default()));
        let fetch =
            |(number, own)| wait_for(store, log, &shares[number % at_once], own, &is_needless);
        let mut fetched = stream::iter(left).enumerate().map(fetch).buffered(at_once);
        while let Some(next) = fetched.next().await {
            let (own, batch) = next?;
            let take = move || {
                cache.take(own, batch);
                cache
            };
            cache = off_runtime(take).await.ok()?;
        }
        Some(cache)
    }

    /// The cache up to the first batch that the store does not give, and the batches from there on.
    fn readable_part(store: &Store) -> (Self, VecDeque<OwnBatch>) {
        let (mut cache, mut left) = (Self::default(), VecDeque::from(store.own_batches()));
        while let Some(&own) = left.front()
            && let Ok(batch) = from_store(store, own)
        {
            cache.take(own, batch);
            left.pop_front();
        }
        (cache, left)
    }

    fn take(&mut self, own: OwnBatch, batch: Option<Batch>) {
        let Some(batch) = batch else { return };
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

    /// Notes that `batch` has this `root` in place of the `former`. A load at that moment may have found neither.
    pub fn rename(&mut self, former: Digest, root: Digest, batch: &Batch) {
        if let Some(serial) = self.serials.remove(&former) {
            self.batches[serial.wrapping_sub(self.oldest) as usize].root = root;
            self.serials.insert(root, serial);
        } else if !self.serials.contains_key(&root) {
            self.take(OwnBatch { root, slot: None }, Some(batch.clone()));
        }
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

/// The store lists a batch, but cannot read it or finds it damaged.
struct Unreadable;

/// The batch, unless it has expired meanwhile.
fn from_store(store: &Store, own: OwnBatch) -> Result<Option<Batch>, Unreadable> {
    match store.own_batch(&own.root).map_err(|_| Unreadable)? {
        None if store.own_batches().iter().any(|it| it.root == own.root) => Err(Unreadable),
        bytes => Ok(bytes.and_then(Batch::parse)),
    }
}

/// Asks the store and the log in turn for `own`, until one answers or it `is_needless`.
async fn wait_for(
    store: &Arc<Store>,
    log: &Reader,
    share: &Share,
    own: OwnBatch,
    is_needless: impl Fn() -> bool,
) -> Option<(OwnBatch, Option<Batch>)> {
    while !is_needless() {
        let stored = store.clone();
        if let Ok(batch) = off_runtime(move || from_store(&stored, own)).await.ok()? {
            return Some((own, batch));
        }
        match timeout(LOG_PATIENCE, from_log(store, log, share, own)).await {
            Ok(Some(batch)) => return Some((own, Some(batch))),
            _ => sleep(READ_AGAIN).await,
        }
    }
    None
}

/// The batch as the log has it, if it is ordered.
async fn from_log(store: &Store, log: &Reader, share: &Share, own: OwnBatch) -> Option<Batch> {
    let ordered_since = || store.own_batches().into_iter().find(|it| it.root == own.root)?.slot;
    let slot = own.slot.or_else(ordered_since)?;
    let entry = log.entry(slot, Payer { share, bytes_per_s: None }).await.ok()?;
    entry.batch.filter(|_| entry.header.root == own.root)
}
