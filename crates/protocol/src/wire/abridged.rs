//! Blocks that travel without the rows of accounts which their receiver has (rules U1 and R7).
//!
//! Every block has the whole table of accounts, which can be 23 KB, and changes only a few rows of it.
//! No row is ever dropped, and each names the slot that changed it last. So the rows that name a
//! slot from some block's end on make any later table from that block's. The table's root shows
//! whether that has worked.

use bytes::Bytes;
use tidelog_core::{Accounts, FullBlock, Slot};

/// The first wire version that has such blocks.
pub const ABRIDGES_FROM: u16 = 8;

/// `full` without its decision, and without the rows that have not changed `since` that slot.
pub fn abridge(full: &FullBlock, since: Slot) -> FullBlock {
    let changed = full.accounts.iter().filter(|(_, row)| row.slot >= since);
    let rows = changed.map(|(account, row)| (account, *row)).collect();
    let accounts = Accounts::new(rows, full.accounts.names());
    FullBlock { accounts, decision: Bytes::new(), ..full.clone() }
}

/// `abridged` with the rows that it lacks, from the table of an `earlier` block.
pub fn complete(abridged: FullBlock, earlier: &FullBlock) -> FullBlock {
    let unchanged = earlier.accounts.iter().filter(|(it, _)| abridged.accounts.get(*it).is_none());
    let all = unchanged.chain(abridged.accounts.iter());
    let rows = all.map(|(account, row)| (account, *row)).collect();
    FullBlock { accounts: Accounts::new(rows, abridged.accounts.names()), ..abridged }
}
