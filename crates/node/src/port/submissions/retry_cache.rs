//! The retry cache: where the transactions are that this validator accepted most recently.
//!
//! It holds every batch that is not yet ordered, and the newest ones up to [`BYTES`],
//! [`TRANSACTIONS`] or [`BATCHES`], whichever comes first. The store keeps at least those, so the
//! cache is the same after a restart. Time plays no part: an outage does not use it up, and heavy
//! traffic does so in seconds. [`tidelog_api::RETRY_ADVICE`] tells clients these three numbers.

use std::collections::{HashMap, VecDeque};

use tidelog_core::{Batch, Digest, Slot};
use tidelog_store::Store;

const BYTES: usize = 64_000_000;
const TRANSACTIONS: usize = 400_000;
const BATCHES: usize = 8192;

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
    /// Fills the cache from the store. A batch that is damaged is left out.
    pub fn load(store: &Store) -> tidelog_store::Result<Self> {
        let mut retry_cache = Self::default();
        for own in store.own_batches() {
            let Some(batch) = store.own_batch(&own.root)?.and_then(Batch::parse) else { continue };
            let ids = batch.transactions().map(Id::of).collect();
            retry_cache.add(own.root, 0, ids, batch.bytes().len());
            if let Some(slot) = own.slot {
                retry_cache.ordered(own.root, slot);
            }
        }
        Ok(retry_cache)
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
