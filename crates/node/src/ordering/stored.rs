//! Between the orderer and the stores, in both directions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Header, Quota, Room, Thresholds};
use tidelog_protocol::wire::last_counter;
use tidelog_protocol::{Orderer, Setup, Storage, Unreadable, Write};
use tidelog_store::{
    Archive, AtHand, BlockSource, Commit, Disk, FolderArchive, Found, Result, Settings, Store,
};

/// Writes the genesis record of a validator that has never signed anything (rule K2). Never call it
/// to replace a lost disk.
pub fn create(disk: Arc<dyn Disk>, settings: &Settings) -> Result<()> {
    Store::create(disk.clone(), settings)?;
    let (store, _) = Store::open(disk.clone(), Arc::new(FolderArchive::new(disk)), *settings)?;
    let mut commit = Commit::default();
    Orderer::genesis().into_iter().for_each(|write| stage(&mut commit, write));
    store.commit(&commit)
}

/// Takes the operator's word that a stopped validator's folder is its newest, though it was copied or its witness
/// is lost (rules X18 and X19). `tell_witness` gets the counter of its last stamp.
///
/// Returns `false`, and takes no word, if the folder must recover anyway.
pub fn note_moved<E: From<tidelog_store::Error>>(
    disk: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    settings: Settings,
    tell_witness: impl FnOnce(&Store, u64, &mut Commit) -> Result<(), E>,
) -> Result<bool, E> {
    // Opening the stores would mark a newcomer's folder as one that has lost its journal.
    let Some(last) = last_counter(&Store::peek_records(disk.clone())?) else { return Ok(false) };
    let (store, Found::Intact(_)) = Store::open(disk, archive, settings)? else { return Ok(false) };
    store.keep_bookmark()?;
    let mut commit = Commit::default();
    commit.bind();
    tell_witness(&store, last, &mut commit)?;
    store.commit(&commit)?;
    Ok(true)
}

/// The orderer that goes on from what was `found` in `store`, or recovers if that is nothing. With it
/// comes the newest block for retrieval, since a commit that failed may have left one unannounced.
/// After an error, reopen the store and try again.
pub fn open(
    store: &Arc<Store>,
    found: Found,
    setup: &Setup,
    now: Duration,
) -> Result<(Orderer, Option<Arc<FullBlock>>), Unreadable> {
    let records = match found {
        Found::Intact(records) => records,
        Found::Empty | Found::Damaged => Default::default(),
    };
    let newest = store.blocks().newest().map_err(unreadable)?;
    Ok((
        Orderer::new(setup, now, records.into_values(), Box::new(Stored(AtHand::of(store))))?,
        newest,
    ))
}

/// Adds one of a step's writes to `commit`.
pub fn stage(commit: &mut Commit, write: Write) {
    match write {
        Write::Record { key, value } => commit.put_record(key, value),
        Write::Forget { key } => commit.delete_record(key),
        Write::Chunk(header, chunk) => commit.put_chunk(header, chunk),
        Write::Block(block) => commit.put_block(block),
        Write::OwnBatch(header, bytes) => commit.put_own_batch(header.root, bytes),
        Write::Retire { root, slot } => commit.retire_own_batch(root, slot),
        Write::TakeOverLosses(count) => commit.take_over_chunk_losses(count),
        Write::Bind => commit.bind(),
        Write::ForgetOwnBatch(root) => commit.forget_own_batch(root),
        Write::Sizes(sizes) => commit.put_sizes(sizes),
    }
}

pub(super) struct Stored(pub AtHand);

impl Storage for Stored {
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>, Unreadable> {
        self.0.block(number).map_err(unreadable)
    }

    fn lost_blocks(&self) -> Vec<BlockNumber> {
        self.0.lost_decisions()
    }

    fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>, Unreadable> {
        self.0.own_batch(root).map_err(unreadable)
    }

    fn has_chunk(&self, header: &Header) -> bool {
        self.0.has_chunk(header)
    }

    fn chunk_losses(&self) -> u64 {
        self.0.chunk_losses()
    }

    fn has_room_for_chunks(&self) -> bool {
        self.0.has_room_for_chunks()
    }

    fn has_room_for_parking(&self, thresholds: Thresholds, quota: Quota, parked: Room) -> bool {
        tidelog_store::Settings { thresholds, ..*self.0.settings() }.has_room_beside(quota, parked)
    }

    fn is_copy(&self) -> bool {
        self.0.is_copy()
    }
}

pub(super) fn unreadable(error: tidelog_store::Error) -> Unreadable {
    Unreadable(error.to_string())
}
