//! A disk in memory, on which every write is durable at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Header, Quota, Room, Thresholds};
use tidelog_protocol::{Storage, Unreadable, Write};

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
pub struct Contents {
    pub records: BTreeMap<Vec<u8>, Bytes>,
    pub blocks: BTreeMap<BlockNumber, Arc<FullBlock>>,
    pub own_batches: BTreeMap<Digest, Bytes>,
    /// The headers of the chunks.
    pub chunks: Vec<Header>,
    pub chunk_losses: u64,
    pub is_full: bool,
    /// Whether the chunk store cannot hold the accounts' rooms.
    pub is_small: bool,
    pub is_copy: bool,
    pub reads_fail: bool,
}

impl Disk {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap()
    }

    pub fn write(&self, writes: &[Write]) {
        let mut disk = self.contents();
        for write in writes.iter().cloned() {
            match write {
                Write::Record { key, value } => _ = disk.records.insert(key, value),
                Write::Forget { key } => _ = disk.records.remove(&key),
                Write::Chunk(header, _) => disk.chunks.push(header),
                Write::Block(block) => _ = disk.blocks.insert(block.block.number, block),
                Write::OwnBatch(header, bytes) => _ = disk.own_batches.insert(header.root, bytes),
                Write::Retire { root, .. } | Write::ForgetOwnBatch(root) => {
                    _ = disk.own_batches.remove(&root)
                }
                Write::TakeOverLosses(_) | Write::Sizes(_) => {}
                Write::Bind => disk.is_copy = false,
            }
        }
    }

    fn read(&self) -> Result<MutexGuard<'_, Contents>, Unreadable> {
        Some(self.contents()).filter(|it| !it.reads_fail).ok_or(Unreadable("I/O error".into()))
    }
}

impl Storage for Disk {
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>, Unreadable> {
        Ok(self.read()?.blocks.get(&number).cloned())
    }

    fn lost_blocks(&self) -> Vec<BlockNumber> {
        Vec::new()
    }

    fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>, Unreadable> {
        Ok(self.read()?.own_batches.get(root).cloned())
    }

    fn has_chunk(&self, header: &Header) -> bool {
        self.contents().chunks.contains(header)
    }

    fn chunk_losses(&self) -> u64 {
        self.contents().chunk_losses
    }

    fn has_room_for_chunks(&self) -> bool {
        !self.contents().is_full
    }

    fn has_room_for_parking(&self, _: Thresholds, _: Quota, _: Room) -> bool {
        !self.contents().is_small
    }

    fn is_copy(&self) -> bool {
        self.contents().is_copy
    }
}
