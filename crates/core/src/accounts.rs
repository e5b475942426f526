//! The table of accounts (rule X3), and which signed batches count (rule X4).
//!
//! Only one batch can extend a chain hash, and that hash covers all that the account did before. So
//! whoever signs a batch that counts has known every earlier one. Rows are never dropped or reset,
//! since anybody could then replay the whole chain.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Account, Counting, Digest, Hasher, PayerHeader, Payers, Slot, Term};

/// The end of one account's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainTip {
    /// The term of its newest batch.
    pub term: Term,
    /// The slot of that batch.
    pub slot: Slot,
    /// The hash of all its batches.
    pub chain: Digest,
}

/// The end of every account's chain, after some block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Accounts {
    rows: BTreeMap<Account, ChainTip>,
    /// The hash of the payers' names of those rows.
    names: Digest,
}

impl Default for Accounts {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), names: Digest::ZERO }
    }
}

impl Accounts {
    /// A table as somebody has sent it. Only its [root](Self::root) shows whether it is a block's.
    pub fn new(rows: BTreeMap<Account, ChainTip>, names: Digest) -> Self {
        Self { rows, names }
    }

    /// The hash of the names under which its accounts have paid.
    pub fn names(&self) -> Digest {
        self.names
    }

    /// The row of `account`, if any of its batches has counted.
    pub fn get(&self, account: Account) -> Option<&ChainTip> {
        self.rows.get(&account)
    }

    /// Every row, by rising account.
    pub fn iter(&self) -> impl Iterator<Item = (Account, &ChainTip)> {
        self.rows.iter().map(|(account, tip)| (*account, tip))
    }

    /// Whether no batch has counted.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Judges the signed batch at `slot`, which must follow all that were judged before. If it counts,
    /// this moves its account's row, and returns the chain hash before it.
    pub fn count(
        &mut self,
        counting: &Counting,
        slot: Slot,
        header: &PayerHeader,
    ) -> Option<Digest> {
        let (part, row) = (&header.part, self.get(header.part.account));
        let extends = row.is_some_and(|row| row.term == part.term && row.chain == part.previous);
        let takes_over = header.length == 0 && row.is_none_or(|row| row.term < part.term);
        if !(extends || takes_over) || !header.is_current(counting) || !header.is_signed(counting) {
            return None;
        }
        let before = row.map_or(Digest::ZERO, |row| row.chain);
        let chain = header.chain_after(counting, &before);
        if self.rows.insert(part.account, ChainTip { term: part.term, slot, chain }).is_none() {
            self.names = self.names_in(counting.payers);
        }
        Some(before)
    }

    /// Whether `payers` gives each account in use the name under which it has paid.
    pub fn is_named_by(&self, payers: &Payers) -> bool {
        self.names == self.names_in(payers)
    }

    fn names_in(&self, payers: &Payers) -> Digest {
        self.rows.keys().fold(Digest::ZERO, |earlier, account| {
            let name = payers.name(*account).unwrap_or_default();
            Hasher::new(b"tidelog/names/").digest(&earlier).bytes(name.as_bytes()).finish()
        })
    }

    /// What a block has as its `accounts_root`.
    pub fn root(&self) -> Digest {
        let add = |hasher: Hasher, (account, tip): (Account, &ChainTip)| {
            let hasher = hasher.number(account.0).number(tip.term.key.0).number(tip.term.counter);
            hasher.number(tip.slot.0).digest(&tip.chain)
        };
        let start = Hasher::new(b"tidelog/accounts/").number(self.rows.len() as u64);
        self.iter().fold(start, add).digest(&self.names).finish()
    }
}
