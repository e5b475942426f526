//! A handle on the stores through which nothing can wait for the archive (rule S11).
//!
//! Ordering, payments, a start and the state machine of retrieval get this in place of the
//! [`Store`]. It has only methods that end with the disk's answer, and no way back to the store.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Header, Sizes, Slot};

use crate::{Result, Settings, Store};

/// Where blocks are read. The [`Store`] waits for an archived one, and [`AtHand`] never does.
pub trait BlockSource {
    /// The block of this number, if it is held.
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>>;

    /// The block that gave out `slot`, if it is held.
    fn block_of(&self, slot: Slot) -> Result<Option<Arc<FullBlock>>>;

    /// The newest block on the disk.
    fn newest_block(&self) -> Result<Option<Arc<FullBlock>>>;
}

impl BlockSource for Store {
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>> {
        self.blocks.get(number)
    }

    fn block_of(&self, slot: Slot) -> Result<Option<Arc<FullBlock>>> {
        self.blocks.containing(slot)
    }

    fn newest_block(&self) -> Result<Option<Arc<FullBlock>>> {
        self.blocks.newest()
    }
}

/// What a node has in memory and on its disk.
#[derive(Clone)]
pub struct AtHand(Arc<Store>);

/// An archived block gives [`Error::NotAtHand`](crate::Error::NotAtHand), and is fetched for a
/// later call.
impl BlockSource for AtHand {
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>> {
        self.0.blocks.at_hand(number)
    }

    fn block_of(&self, slot: Slot) -> Result<Option<Arc<FullBlock>>> {
        self.0.blocks.containing_at_hand(slot)
    }

    fn newest_block(&self) -> Result<Option<Arc<FullBlock>>> {
        self.0.blocks.newest()
    }
}

/// Each of these is the [`Store`]'s or the [`Blocks`](crate::Blocks)' method of the same name.
#[expect(missing_docs, reason = "the store documents them")]
impl AtHand {
    pub fn of(store: &Arc<Store>) -> Self {
        Self(store.clone())
    }

    pub fn newest_number(&self) -> Option<BlockNumber> {
        self.0.blocks.newest_number()
    }

    pub fn archived_below(&self) -> Slot {
        self.0.blocks.archived_below()
    }

    pub fn is_far(&self, slot: Slot) -> bool {
        self.0.blocks.is_far(slot)
    }

    pub fn keep_at_hand(&self, full: &Arc<FullBlock>) {
        self.0.blocks.keep_at_hand(full);
    }

    pub fn lost_decisions(&self) -> Vec<BlockNumber> {
        self.0.blocks.lost_decisions()
    }

    pub fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>> {
        self.0.own_batch(root)
    }

    pub fn has_chunk(&self, header: &Header) -> bool {
        self.0.has_chunk(header)
    }

    pub fn chunk_losses(&self) -> u64 {
        self.0.chunk_losses()
    }

    pub fn has_room_for_chunks(&self) -> bool {
        self.0.has_room_for_chunks()
    }

    pub fn is_copy(&self) -> bool {
        self.0.is_copy()
    }

    pub fn first_slot(&self) -> Slot {
        self.0.first_slot()
    }

    pub fn sizes(&self) -> Sizes {
        self.0.sizes()
    }

    pub fn settings(&self) -> &Settings {
        self.0.settings()
    }
}
