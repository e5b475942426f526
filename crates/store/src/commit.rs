//! What the ordering of a validator asks to have made durable.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidelog_core::{Chunk, Digest, FullBlock, Header, Sizes, Slot};

use crate::safety::journal::Witnessed;

/// The writes of any number of steps, for [`Store::commit`](crate::Store::commit).
///
/// Records and own batches change all together or not at all, and only once the chunks and blocks
/// are durable. Putting what is already there changes nothing.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    pub(crate) records: BTreeMap<Vec<u8>, Option<Bytes>>,
    pub(crate) chunks: Vec<(Header, Chunk)>,
    pub(crate) blocks: Vec<Arc<FullBlock>>,
    pub(crate) own: Vec<(Digest, OwnChange)>,
    pub(crate) chunk_losses: u64,
    pub(crate) binds: bool,
    /// What the journal is to say of its witness from now on.
    pub witnessed: Option<Witnessed>,
    /// The counter of the last stamp among its steps, which gets a [mark](crate::Store::mark_of).
    pub stamp: Option<u64>,
    pub(crate) sizes: Option<Sizes>,
}

#[derive(Clone, Debug)]
pub(crate) enum OwnChange {
    Put(Bytes),
    Retire(Slot),
    Forget,
}

impl Commit {
    /// Sets a safety record.
    pub fn put_record(&mut self, key: impl Into<Vec<u8>>, value: impl Into<Bytes>) {
        self.records.insert(key.into(), Some(value.into()));
    }

    /// Deletes a safety record.
    pub fn delete_record(&mut self, key: impl Into<Vec<u8>>) {
        self.records.insert(key.into(), None);
    }

    /// Keeps this validator's chunk of a batch that it votes for.
    pub fn put_chunk(&mut self, header: Header, chunk: Chunk) {
        self.chunks.push((header, chunk));
    }

    /// Keeps a decided block.
    pub fn put_block(&mut self, block: Arc<FullBlock>) {
        self.blocks.push(block);
    }

    /// Keeps a batch that this validator has accepted, under the root of its chunks.
    pub fn put_own_batch(&mut self, root: Digest, bytes: Bytes) {
        self.own.push((root, OwnChange::Put(bytes)));
    }

    /// Notes that an own batch has its slot, so that it need not be kept for ever.
    pub fn retire_own_batch(&mut self, root: Digest, slot: Slot) {
        self.own.push((root, OwnChange::Retire(slot)));
    }

    /// Drops an own batch that is kept under another root from now on.
    pub fn forget_own_batch(&mut self, root: Digest) {
        self.own.push((root, OwnChange::Forget));
    }

    /// Keeps the codes of all slots so far. They are durable before its chunks and blocks are.
    pub fn put_sizes(&mut self, sizes: Sizes) {
        self.sizes = Some(sizes);
    }

    /// Says that its records answer for the first `count` of the [losses of
    /// chunks](crate::Store::chunk_losses), so that the store need not remember them (rule K6).
    pub fn take_over_chunk_losses(&mut self, count: u64) {
        self.chunk_losses = self.chunk_losses.max(count);
    }

    /// Ends the folder's being [a copy](crate::Store::is_copy), together with the records (rule X19).
    pub fn bind(&mut self) {
        self.binds = true;
    }

    /// Whether there is nothing to write.
    pub fn is_empty(&self) -> bool {
        let Self {
            records,
            chunks,
            blocks,
            own,
            chunk_losses: _,
            witnessed: _,
            stamp: _,
            binds,
            sizes,
        } = self;
        records.is_empty()
            && chunks.is_empty()
            && blocks.is_empty()
            && own.is_empty()
            && !binds
            && sizes.is_none()
    }
}
