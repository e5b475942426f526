//! The state of the blocks' move to the archive.

use std::{
    collections::VecDeque,
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64},
    },
};

use lru::LruCache;
use parking_lot::Mutex;
use tidelog_core::{BlockNumber, FullBlock, Slot};

use crate::archive::read_back::Secured;

const FETCHED_BLOCKS: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wish {
    Number(BlockNumber),
    Holding(Slot),
}

/// What the block store knows of its budget, and has fetched.
pub(super) struct Overflow {
    /// The segments below are in the archive.
    pub first_segment: AtomicU32,
    /// The size of the others, once they have been measured.
    pub bytes: Mutex<Option<u64>>,
    /// A smaller budget would only have the newest blocks go round and round.
    pub least_bytes: AtomicU64,
    /// The segment that is in the archive, and that there was no room to delete.
    pub uploaded: Mutex<Secured<u32>>,
    /// Where the archived blocks ended at the last look, by number and by slot.
    pub end: Mutex<(u64, Slot)>,
    pub wishes: Mutex<VecDeque<Wish>>,
    pub fetched: Mutex<LruCache<BlockNumber, Arc<FullBlock>>>,
}

impl Overflow {
    pub fn new() -> Self {
        let (first_segment, bytes, least_bytes, uploaded, end, wishes) = Default::default();
        let fetched = LruCache::new(FETCHED_BLOCKS).into();
        Self { first_segment, bytes, least_bytes, uploaded, end, wishes, fetched }
    }

    pub fn fetched(&self, wish: Wish) -> Option<Arc<FullBlock>> {
        let mut fetched = self.fetched.lock();
        let number = match wish {
            Wish::Number(number) => number,
            Wish::Holding(slot) => *fetched.iter().find(|(_, it)| it.block.contains(slot))?.0,
        };
        fetched.get(&number).cloned()
    }
}
