//! Proofs of the order, made from the block store and order acks (rule O7).
//!
//! One chain covers as much of a read as is sure to be wanted, up to a bound. So a read of old
//! slots asks the peers for acks once in hundreds of blocks, and no block is sent twice.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Ack, Block, BlockNumber, ChainLink, ChainProof, FullBlock, OrderProof, Slot};
use tidelog_store::{AtHand, BlockSource};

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
    pub store: AtHand,
    pub acks: Arc<OrderAcks>,
    pub log: Reader,
}

impl OrderProofs {
    /// The proof of the header at one ordered slot.
    pub async fn slot(&self, slot: Slot, permit: &Permit) -> Result<OrderProof, Rejection> {
        let (full, newest) = self.holding(slot).await?;
        let acks = self.acks.on(&full.block, newest, permit).await?;
        full.prove(slot, acks).ok_or_else(Rejection::away)
    }

    /// The same, but with no acks if they would have to wait for a turn.
    pub async fn slot_sparingly(
        &self,
        slot: Slot,
        permit: &Permit,
    ) -> Result<OrderProof, Rejection> {
        let (full, newest) = self.holding(slot).await?;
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
        let (blocks, newest) = self.onward(slot, move |it| descendants(it, slot)).await?;
        let acks = self.acks.on(&blocks[blocks.len() - 1], newest, permit).await?;
        Ok((blocks, acks))
    }

    /// Chooses the next chain of a read, and waits for its acks.
    pub async fn span(&self, wanted: Wanted, permit: &Permit) -> Result<Span, Rejection> {
        let from = wanted.from;
        let ((first, last), newest) = self.onward(from, move |it| plan(it, wanted)).await?;
        self.store.keep_at_hand(&last);
        let last = last.block;
        Ok(Span { from, first, last, acks: self.acks.on(&last, newest, permit).await? })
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
        let Span { from, first, last, acks } = span;
        let read = move |blocks: &dyn BlockSource| {
            (first.0..=last.number.0)
                .map(|it| Some(part(&*block(blocks, BlockNumber(it))?)))
                .collect()
        };
        let mut parts: Option<_> = self.log.on_blocks(self.is_old(from), read).await?;
        if parts.is_none() && self.is_old(from) {
            // They may have moved to the archive just now.
            parts = self.log.on_blocks(true, read).await?;
        }
        let lost = || Rejection::Unavailable("a block cannot be read here just now".into());
        Ok((parts.ok_or_else(lost)?, acks))
    }

    /// Refuses a slot whose block this mirror lacks and will never fetch, since its log begins later (rule U3).
    pub async fn require_kept(&self, slot: Slot) -> Result<(), Rejection> {
        let first = self.store.first_slot();
        let lacks = move |blocks: &dyn BlockSource| block_of(blocks, slot).is_none();
        if slot < first && self.log.on_blocks(self.is_old(slot), lacks).await? {
            return Err(Rejection::BeforeFirstSlot(first));
        }
        Ok(())
    }

    /// The block of an ordered slot.
    pub async fn block(&self, slot: Slot) -> Result<Block, Rejection> {
        Ok(self.holding(slot).await?.0.block)
    }

    /// The same with its headers, and the number of the newest. It stays at hand for the orderer,
    /// which is to sign it, and for a client that runs out of time and asks again.
    async fn holding(&self, slot: Slot) -> Result<(Arc<FullBlock>, BlockNumber), Rejection> {
        let store = self.store.clone();
        let look =
            move |it: &dyn BlockSource| block_of(it, slot).inspect(|it| store.keep_at_hand(it));
        self.find(|| self.store.is_far(slot), look).await
    }

    /// What `look` finds in the blocks from that of `slot` on, and the number of the newest.
    async fn onward<T: Send + 'static>(
        &self,
        slot: Slot,
        look: impl Fn(&dyn BlockSource) -> Option<T> + Clone + Send + 'static,
    ) -> Result<(T, BlockNumber), Rejection> {
        self.find(|| self.is_old(slot), look).await
    }

    fn is_old(&self, slot: Slot) -> bool {
        slot < self.store.archived_below()
    }

    async fn find<T: Send + 'static>(
        &self,
        is_far: impl Fn() -> bool,
        look: impl Fn(&dyn BlockSource) -> Option<T> + Clone + Send + 'static,
    ) -> Result<(T, BlockNumber), Rejection> {
        loop {
            let found = self.log.on_blocks(is_far(), look.clone()).await?;
            match found.zip(self.store.newest_number()) {
                Some(found) => return Ok(found),
                None => tokio::time::sleep(LOOK_AGAIN).await,
            }
        }
    }
}

fn block(blocks: &dyn BlockSource, number: BlockNumber) -> Option<Arc<FullBlock>> {
    blocks.block(number).ok()?
}

fn block_of(blocks: &dyn BlockSource, slot: Slot) -> Option<Arc<FullBlock>> {
    blocks.block_of(slot).ok()?
}

/// The `first` block and those after it, as many as one chain may have.
fn following(
    blocks: &dyn BlockSource,
    first: Arc<FullBlock>,
) -> impl Iterator<Item = Arc<FullBlock>> {
    std::iter::successors(Some(first), |it| block(blocks, it.block.number.next()))
        .take(CHAIN_BLOCKS)
}

/// The block of `slot` and those after it, of which the last has a slot.
fn descendants(source: &dyn BlockSource, slot: Slot) -> Option<Vec<Block>> {
    let mut blocks = Vec::from_iter(following(source, block_of(source, slot)?).map(|it| it.block));
    blocks.truncate(blocks.iter().rposition(|it| it.slot_count > 0)? + 1);
    Some(blocks)
}

/// The first block of the next chain, and its last, which has a slot.
fn plan(blocks: &dyn BlockSource, wanted: Wanted) -> Option<(BlockNumber, Arc<FullBlock>)> {
    let first = block_of(blocks, wanted.from)?;
    let (number, newest) = (first.block.number, blocks.newest_block().ok()??.block.number);
    let (mut last, mut transactions) = (first.clone(), 0);
    for full in following(blocks, first) {
        let unread = full.slots().filter(|(slot, _)| *slot >= wanted.from);
        transactions += unread.map(|(_, header)| u64::from(header.count)).sum::<u64>();
        // A follower of a validator that lags is sent the order ahead of the download, where the
        // acks are at hand. Otherwise every block would have to be asked about.
        let ahead = wanted.follow && full.block.number.plus(SETTLED_BLOCKS) < newest;
        if full.block.slot_count > 0 {
            last = full;
        }
        let end = last.block.end_slot();
        if transactions >= wanted.transactions
            || end >= wanted.from.plus(CHAIN_SLOTS)
            || (end >= wanted.until && !ahead)
        {
            break;
        }
    }
    Some((number, last))
}
