//! An account's chain, read backwards from the block store (rule X9). Each block's table names the slot of the
//! account's newest batch, so a step takes at most two blocks however long the account was idle.
//!
//! It blocks on the disk, and is synchronous so that the simulator runs it too.

use tidelog_core::{
    Account, BlockNumber, ChainQuery, CountedBatch, Digest, FullBlock, PayerHeader, Room, Slot,
    Verifier,
};
use tidelog_store::{AtHand, BlockSource};

/// How far back a batch that is sent again is looked for: twice as far as a gateway has batches unanswered.
const RESENT_BATCHES: usize = 2 * Room::MOST_AHEAD as usize;

/// A block that the chain leads to is not here: it was skipped and is not fetched yet, or it cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBlock;

/// The batches that `query` asks for, newest first. After an error there are no more.
///
/// It reads no block of the batch that is `known`, which for a dormant account is in the archive.
pub fn list_chain<'a>(
    blocks: &'a dyn BlockSource,
    cluster: &'a dyn Verifier,
    query: ChainQuery,
) -> impl Iterator<Item = Result<CountedBatch, MissingBlock>> + 'a {
    let is_known = move |batch: &CountedBatch| batch.after(cluster) == query.known;
    let batches = backwards(blocks, query.account, query.below, query.known);
    batches.take_while(move |it| !it.as_ref().is_ok_and(is_known)).take(query.limit as usize)
}

/// The slot at which the batch of `header` and `digest` has counted, if it is among its account's newest.
/// A payment waits for this, so it never waits for the archive.
pub fn find_counted(
    store: &AtHand,
    cluster: &dyn Verifier,
    header: &PayerHeader,
    digest: Digest,
) -> Option<Slot> {
    let rank = |it: &PayerHeader| (it.part.term, it.part.context.map(|it| it.height));
    let mut batches = backwards(store, header.part.account, None, Digest::ZERO)
        .take(RESENT_BATCHES)
        .map_while(Result::ok);
    let is_it = |it: &CountedBatch| it.digest(cluster) == digest;
    batches.find(|it| is_it(it) || rank(&it.header) < rank(header)).filter(is_it).map(|it| it.slot)
}

/// The batches below that slot, back to where the chain had the hash that is `known`.
fn backwards(
    blocks: &dyn BlockSource,
    account: Account,
    below: Option<Slot>,
    known: Digest,
) -> impl Iterator<Item = Result<CountedBatch, MissingBlock>> {
    let mut next = Some(below.unwrap_or(Slot(u64::MAX)));
    std::iter::from_fn(move || {
        let found = newest_below(blocks, account, next.take()?, known).transpose()?;
        next = found.ok().filter(|batch| batch.before != known).map(|batch| batch.slot);
        Some(found)
    })
}

/// `None` also if the table of accounts shows that this batch ends with the hash that is `known`.
fn newest_below(
    blocks: &dyn BlockSource,
    account: Account,
    below: Slot,
    known: Digest,
) -> Result<Option<CountedBatch>, MissingBlock> {
    let Some(newest) = blocks.newest_block().map_err(|_| MissingBlock)? else { return Ok(None) };
    let Some(last) = below.min(newest.block.end_slot()).0.checked_sub(1) else { return Ok(None) };
    let containing = |slot| blocks.block_of(slot).ok().flatten().ok_or(MissingBlock);
    let full = if below > newest.block.first_slot { newest } else { containing(Slot(last))? };
    if let Some(batch) = newest_in(&full, account, below) {
        return Ok(Some(batch));
    }
    let row = match full.accounts.get(account).copied() {
        Some(row) if row.slot < below => Some(row),
        Some(_) if full.block.number > BlockNumber(1) => {
            let parent = blocks.block(full.block.number.minus(1));
            parent.ok().flatten().ok_or(MissingBlock)?.accounts.get(account).copied()
        }
        _ => None,
    };
    let Some(row) = row.filter(|it| it.chain != known) else { return Ok(None) };
    newest_in(&*containing(row.slot)?, account, below).map(Some).ok_or(MissingBlock)
}

fn newest_in(full: &FullBlock, account: Account, below: Slot) -> Option<CountedBatch> {
    let mut counted = full.counted.iter().rev().filter_map(|(offset, before)| {
        let slot = full.block.first_slot.plus((*offset).into());
        Some(CountedBatch { slot, header: full.header(slot)?.payer()?, before: *before })
    });
    counted.find(|it| it.slot < below && it.header.part.account == account)
}
