//! The retry cache: where the transactions are that this validator accepted most recently.
//!
//! It holds every batch that is not yet ordered, and the newest ones up to [`BYTES`],
//! [`TRANSACTIONS`] or [`BATCHES`], whichever comes first. The store keeps at least those, so the
//! cache is the same after a restart. Time plays no part: an outage does not use it up, and heavy
//! traffic does so in seconds. [`tidelog_api::RETRY_ADVICE`] tells clients these three numbers.

use std::collections::{HashMap, HashSet, VecDeque};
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
    /// Fills the cache from the store. The batches that it cannot read or finds damaged keep their places, and are returned.
    pub fn load(store: &Store) -> (Self, Vec<OwnBatch>) {
        let (mut cache, mut lacking) = (Self::default(), Vec::new());
        for own in store.own_batches() {
            let Some(batch) = from_store(store, own).transpose() else { continue };
            cache.add(own.root, 0, Vec::new(), 0);
            match batch {
                Ok(batch) => cache.fill(own.root, &batch),
                Err(Unreadable) => lacking.push(own),
            }
            own.slot.into_iter().for_each(|slot| cache.ordered(own.root, slot));
        }
        lacking.retain(|it| cache.serials.contains_key(&it.root));
        (cache, lacking)
    }

    /// Notes the transactions of a batch that has a place in the cache, and has lacked them so far.
    pub fn fill(&mut self, root: Digest, batch: &Batch) {
        let entry = |serial: &Serial| &self.batches[serial.wrapping_sub(self.oldest) as usize];
        if self.serials.get(&root).is_some_and(|it| entry(it).ids.is_empty()) {
            self.add(root, 0, batch.transactions().map(Id::of).collect(), batch.bytes().len());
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
        let rank = |serial: Serial| serial.wrapping_sub(self.oldest);
        for (id, index) in ids.iter().zip(first_index..) {
            // A batch that is filled late must not hide a newer copy, which stays for longer.
            let place = self.places.entry(*id).or_insert((serial, index));
            if rank(place.0) < rank(serial) {
                *place = (serial, index);
            }
        }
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
        }
        self.add(root, 0, Vec::new(), 0);
        self.fill(root, batch);
    }

    /// Notes a batch's slot.
    pub fn ordered(&mut self, root: Digest, slot: Slot) {
        let Some(serial) = self.serials.get(&root) else { return };
        self.batches[serial.wrapping_sub(self.oldest) as usize].slot = Some(slot);
        self.evict();
    }

    /// A batch goes as a whole, and so only once its newest transaction is beyond a limit. The size
    /// of that is known only if it is the batch's only one.
    fn is_oldest_beyond_limits(&self) -> bool {
        let Some(oldest) = self.batches.front() else { return false };
        let newest_bytes = if oldest.ids.len() == 1 { oldest.bytes } else { 1 };
        self.bytes - oldest.bytes + newest_bytes > BYTES
            || self.places.len() >= TRANSACTIONS + oldest.ids.len()
            || self.batches.len() > BATCHES
    }

    fn evict(&mut self) {
        while self.is_oldest_beyond_limits() {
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

/// Which transactions may be in the batches that the cache lacks. They must wait, or a retry would be saved twice.
pub enum Doubted {
    All,
    /// Those with these checksums.
    Some(HashSet<u32>),
    None,
}

impl Doubted {
    pub fn of(store: &Store, lacking: &[OwnBatch]) -> Self {
        if lacking.is_empty() {
            return Self::None;
        }
        let mut kept = store.own_sums();
        let sums: Option<Vec<_>> = lacking.iter().map(|it| kept.remove(&it.root)).collect();
        sums.map_or(Self::All, |sums| Self::Some(sums.into_iter().flatten().collect()))
    }

    pub fn has(&self, transaction: &[u8]) -> bool {
        match self {
            Self::All => true,
            Self::Some(sums) => sums.contains(&Store::sum_of(transaction)),
            Self::None => false,
        }
    }
}

/// Waits for the `lacking` batches, unless `is_needless` says so first. They come from the store after all, from
/// the `log`, or at a validator that only votes from its peers.
pub async fn fetch(
    store: &Arc<Store>,
    log: &Reader,
    lacking: Vec<OwnBatch>,
    is_needless: impl Fn() -> bool,
) -> Option<Vec<(Digest, Batch)>> {
    let at_once = if log.stores().is_vote_only() { FETCHES } else { 1 };
    let shares = Vec::from_iter((0..at_once).map(|_| Share::default()));
    let fetch = |(number, own)| wait_for(store, log, &shares[number % at_once], own, &is_needless);
    let mut fetched = stream::iter(lacking).enumerate().map(fetch).buffered(at_once);
    let mut batches = Vec::new();
    while let Some(next) = fetched.next().await {
        let (own, batch) = next?;
        batches.extend(batch.map(|it| (own.root, it)));
    }
    Some(batches)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_transaction_within_the_limits_is_found_wherever_they_cut_a_batch() {
        for (count, size) in [(1, 1_000_003), (7, 1_000_003), (9973, 8), (31_001, 250), (61, 8)] {
            let id = |number: usize| Id::of(&number.to_be_bytes());
            let within = (BYTES / size).min(TRANSACTIONS).min(BATCHES * count);
            let mut cache = RetryCache::default();
            for batch in 0..within / count + 3 {
                let (root, end) = (Digest::of(&batch.to_be_bytes()), (batch + 1) * count);
                cache.add(root, 0, (end - count..end).map(id).collect(), count * size);
                cache.ordered(root, Slot(batch as u64));
                assert!(cache.find(&id(end.saturating_sub(within))).is_some(), "{count} of {size}");
            }
            assert!(cache.find(&id(0)).is_none(), "{count} of {size}");
        }
    }
}
