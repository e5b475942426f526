//! A chunk as the chunk store and the archive have it.

use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Chunk, Header};

/// A frame of the chunk store.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub header: Header,
    /// No block up to this one orders the batch on the strength of this validator's vote.
    pub unordered_at: BlockNumber,
    pub chunk: Chunk,
}

impl Stored {
    /// No block has this number.
    const NO_CHUNK: BlockNumber = BlockNumber(u64::MAX);

    /// What a [full share](crate::share) begins with, in the place of a chunk.
    pub fn without_chunk(header: Header) -> Self {
        Self { header, unordered_at: Self::NO_CHUNK, chunk: Chunk::default() }
    }

    pub fn is_chunk_of(&self, header: &Header) -> bool {
        self.header == *header && self.unordered_at != Self::NO_CHUNK
    }
}
