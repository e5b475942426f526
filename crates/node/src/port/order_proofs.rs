//! Proofs of the order, made from the block store and order acks (rule O7).
//!
//! One chain covers as much of a read as is sure to be wanted, up to a bound. So a read of old
//! slots asks the peers for acks once in hundreds of blocks, and no block is sent twice.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Ack, Block, BlockNumber, ChainLink, ChainProof, FullBlock, OrderProof, Slot};
use tidelog_store::Store;

use super::order_acks::OrderAcks;
use super::permit::Permit;
use super::rejection::Rejection;
use crate::reading::Reader;

/// A chain ends with the block that takes it to this many blocks or slots.
const CHAIN_BLOCKS: usize = 256;
const CHAIN_SLOTS: u64 = 8192;
/// The acks on a block are in by the time that this many have followed it, as a rule.
const SETTLED_BLOCKS: u64 = 4;
/// How often a block is looked for that is damaged or unreadable, and so being fetched again.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

/// What is left of a read.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub from: Slot,
    /// The end of what can be served now.
    pub until: Slot,
    pub transactions: u64,
    /// Whether it will go on beyond `until`.
    pub follow: bool,
}

/// The two ends of a chain, with the acks on the last. It takes little memory while a read waits.
pub struct Span {
    from: Slot,
    first: BlockNumber,
    last: Block,
    acks: Vec<Ack>,
}

impl Span {
    /// The first slot that it does not cover.
    pub fn end(&self) -> Slot {
        self.last.end_slot()
    }
}

pub struct OrderProofs {
    pub store: Arc<Store>,
    pub acks: Arc<OrderAcks>,
    pub log: Reader,
}

impl OrderProofs {
    /// The proof of the header at one ordered slot.
    pub async fn slot(&self, slot: Slot, permit: &Permit) -> Result<OrderProof, Rejection> {
        let (full, newest) = self.find(slot, move |store| block_of(store, slot)).await?;
        let acks = self.acks.on(&full.block, newest, permit).await?;
        full.prove(slot, acks).ok_or_else(Rejection::away)
    }

    /// The same, but with no acks if they would have to wait for a turn.
    pub async fn slot_sparingly(
        &self,
        slot: Slot,
        permit: &Permit,
    ) -> Result<OrderProof, Rejection> {
        let (full, newest) = self.find(slot, move |store| block_of(store, slot)).await?;
        let is_spared = self.acks.are_scarce(&full.block, newest);
        let acks =
            if is_spared { Vec::new() } else { self.acks.on(&full.block, newest, permit).await? };
        full.prove(slot, acks).ok_or_else(Rejection::away)
    }

    /// The block of `slot` and those after it, with the acks on the last.
    pub async fn descendants(
        &self,
        slot: Slot,
        permit: &Permit,
    ) -> Result<(Vec<Block>, Vec<Ack>), Rejection> {
        let (blocks, newest) = self.find(slot, move |store| descendants(store, slot)).await?;
        let acks = self.acks.on(&blocks[blocks.len() - 1], newest, permit).await?;
        Ok((blocks, acks))
    }

    /// Chooses the next chain of a read, and waits for its acks.
    pub async fn span(&self, wanted: Wanted, permit: &Permit) -> Result<Span, Rejection> {
        let (first, last, newest) =
            self.find(wanted.from, move |store| plan(store, wanted)).await?;
        Ok(Span {
            from: wanted.from,
            first,
            last,
            acks: self.acks.on(&last, newest, permit).await?,
        })
    }

    pub async fn chain(&self, span: Span) -> Result<ChainProof, Rejection> {
        let (links, acks) = self.along(span, ChainLink::of).await?;
        Ok(ChainProof { links, acks })
    }

    /// That `part` of each block of `span`, and the acks on the last.
    pub async fn along<T: Send + 'static>(
        &self,
        span: Span,
        part: fn(&FullBlock) -> T,
    ) -> Result<(Vec<T>, Vec<Ack>), Rejection> {
        let (store, Span { from, first, last, acks }) = (self.store.clone(), span);
        let part = move |number| block(&store, BlockNumber(number)).map(|it| part(&it));
        let parts: Option<_> =
            self.log.on_index(from, move |_| (first.0..=last.number.0).map(part).collect()).await?;
        let lost = || Rejection::Unavailable("a block cannot be read here just now".into());
        Ok((parts.ok_or_else(lost)?, acks))
    }

    /// Refuses a slot whose block this mirror lacks and will never fetch, since its log begins later (rule U3).
    pub async fn require_kept(&self, slot: Slot) -> Result<(), Rejection> {
        let first = self.store.first_slot();
        if slot < first
            && self.find(slot, move |store| Some(block_of(store, slot).is_none())).await?
        {
            return Err(Rejection::BeforeFirstSlot(first));
        }
        Ok(())
    }

    /// The block of an ordered slot.
    pub async fn block(&self, slot: Slot) -> Result<Block, Rejection> {
        self.find(slot, move |store| Some(block_of(store, slot)?.0.block)).await
    }

    async fn find<T: Send + 'static>(
        &self,
        slot: Slot,
        look: impl Fn(&Store) -> Option<T> + Copy + Send + 'static,
    ) -> Result<T, Rejection> {
        loop {
            match self.log.on_index(slot, move |stores| look(stores.store())).await? {
                Some(found) => return Ok(found),
                None => tokio::time::sleep(LOOK_AGAIN).await,
            }
        }
    }
}

fn block(store: &Store, number: BlockNumber) -> Option<Arc<FullBlock>> {
    store.blocks().get(number).ok()?
}

/// The block that holds `slot`, and the number of the newest.
fn block_of(store: &Store, slot: Slot) -> Option<(Arc<FullBlock>, BlockNumber)> {
    Some((store.blocks().containing(slot).ok()??, store.blocks().newest_number()?))
}

/// The block of `slot` and those after it, of which the last has a slot, and the number of the newest.
fn descendants(store: &Store, slot: Slot) -> Option<(Vec<Block>, BlockNumber)> {
    let (first, newest) = block_of(store, slot)?;
    let blocks = std::iter::successors(Some(first), |full| block(store, full.block.number.next()));
    let mut blocks = Vec::from_iter(blocks.take(CHAIN_BLOCKS).map(|full| full.block));
    blocks.truncate(blocks.iter().rposition(|it| it.slot_count > 0)? + 1);
    Some((blocks, newest))
}

/// The first block of the next chain, its last, which has a slot, and the number of the newest.
fn plan(store: &Store, wanted: Wanted) -> Option<(BlockNumber, Block, BlockNumber)> {
    let (first, newest) = block_of(store, wanted.from)?;
    let number = first.block.number;
    let (mut last, mut transactions) = (first.block, 0);
    let blocks = std::iter::successors(Some(first), |full| block(store, full.block.number.next()));
    for full in blocks.take(CHAIN_BLOCKS) {
        let unread = full.slots().filter(|(slot, _)| *slot >= wanted.from);
        transactions += unread.map(|(_, header)| u64::from(header.count)).sum::<u64>();
        if full.block.slot_count > 0 {
            last = full.block;
        }
        // A follower of a validator that lags is sent the order ahead of the download, where the
        // acks are at hand. Otherwise every block would have to be asked about.
        let ahead = wanted.follow && full.block.number.plus(SETTLED_BLOCKS) < newest;
        if transactions >= wanted.transactions
            || last.end_slot() >= wanted.from.plus(CHAIN_SLOTS)
            || (last.end_slot() >= wanted.until && !ahead)
        {
            break;
        }
    }
    Some((number, last, newest))
}
