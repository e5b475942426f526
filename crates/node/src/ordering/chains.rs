//! An account's chain, read backwards from the block store (rule X9). Each block's table names the slot of the
//! account's newest batch, so a step takes at most two blocks however long the account was idle.
//!
//! It blocks on the disk, and is synchronous so that the simulator runs it too.

use tidelog_core::{
    Account, BlockNumber, ChainQuery, CountedBatch, Digest, FullBlock, PayerHeader, Room, Slot,
    Verifier,
};
use tidelog_store::{Blocks, Store};

/// How far back a batch that is sent again is looked for: twice as far as a gateway has batches unanswered.
const RESENT_BATCHES: usize = 2 * Room::MOST_AHEAD as usize;

/// A block that the chain leads to is not here: it was skipped and is not fetched yet, or it cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBlock;

/// The batches that `query` asks for, newest first. After an error there are no more.
pub fn list_chain<'a>(
    store: &'a Store,
    cluster: &'a dyn Verifier,
    query: ChainQuery,
) -> impl Iterator<Item = Result<CountedBatch, MissingBlock>> + 'a {
    let is_known = move |batch: &CountedBatch| batch.after(cluster) == query.known;
    let batches = backwards((store.blocks(), true), query.account, query.below);
    batches.take_while(move |it| !it.as_ref().is_ok_and(is_known)).take(query.limit as usize)
}

/// The slot at which the batch of `header` and `digest` has counted, if it is among its account's newest.
/// A payment waits for this, so it never waits for the archive.
pub fn find_counted(
    store: &Store,
    cluster: &dyn Verifier,
    header: &PayerHeader,
    digest: Digest,
) -> Option<Slot> {
    let rank = |it: &PayerHeader| (it.part.term, it.part.context.map(|it| it.height));
    let mut batches = backwards((store.blocks(), false), header.part.account, None)
        .take(RESENT_BATCHES)
        .map_while(Result::ok);
    let is_it = |it: &CountedBatch| it.digest(cluster) == digest;
    batches.find(|it| is_it(it) || rank(&it.header) < rank(header)).filter(is_it).map(|it| it.slot)
}

/// The blocks, and whether an old one may be waited for.
type Source<'a> = (&'a Blocks, bool);

fn backwards(
    source: Source,
    account: Account,
    below: Option<Slot>,
) -> impl Iterator<Item = Result<CountedBatch, MissingBlock>> {
    let mut next = Some(below.unwrap_or(Slot(u64::MAX)));
    std::iter::from_fn(move || {
        let found = newest_below(source, account, next.take()?).transpose()?;
        next = found.ok().map(|batch| batch.slot);
        Some(found)
    })
}

fn newest_below(
    (blocks, may_wait): Source,
    account: Account,
    below: Slot,
) -> Result<Option<CountedBatch>, MissingBlock> {
    let Some(newest) = blocks.newest().map_err(|_| MissingBlock)? else { return Ok(None) };
    let Some(last) = below.min(newest.block.end_slot()).0.checked_sub(1) else { return Ok(None) };
    let containing = |slot| {
        let found =
            if may_wait { blocks.containing(slot) } else { blocks.containing_at_hand(slot) };
        found.ok().flatten().ok_or(MissingBlock)
    };
    let full = if below > newest.block.first_slot { newest } else { containing(Slot(last))? };
    if let Some(batch) = newest_in(&full, account, below) {
        return Ok(Some(batch));
    }
    let row = match full.accounts.get(account).copied() {
        Some(row) if row.slot < below => Some(row),
        Some(_) if full.block.number > BlockNumber(1) => {
            let number = full.block.number.minus(1);
            let parent = if may_wait { blocks.get(number) } else { blocks.at_hand(number) };
            parent.ok().flatten().ok_or(MissingBlock)?.accounts.get(account).copied()
        }
        _ => None,
    };
    let Some(row) = row else { return Ok(None) };
    newest_in(&*containing(row.slot)?, account, below).map(Some).ok_or(MissingBlock)
}

fn newest_in(full: &FullBlock, account: Account, below: Slot) -> Option<CountedBatch> {
    let mut counted = full.counted.iter().rev().filter_map(|(offset, before)| {
        let slot = full.block.first_slot.plus((*offset).into());
        Some(CountedBatch { slot, header: full.header(slot)?.payer()?, before: *before })
    });
    counted.find(|it| it.slot < below && it.header.part.account == account)
}
