//! The table of accounts (rule X3), and which signed batches count (rule X4).
//!
//! Only one batch can extend a chain hash, and that hash covers all that the account did before. So
//! whoever signs a batch that counts has known every earlier one. Rows are never dropped or reset,
//! since anybody could then replay the whole chain.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Account, Digest, Hasher, PayerHeader, Payers, Slot, Term, Thresholds, Verifier};

/// All of a cluster that decides whether a signed batch counts.
#[derive(Clone, Copy, Debug)]
pub struct Counting<'a> {
    /// The cluster's identity.
    pub cluster: Digest,
    /// Its size.
    pub thresholds: Thresholds,
    /// Who may pay.
    pub payers: &'a Payers,
    /// Whether every block has a table, also before any signed batch has counted (rule X17).
    pub is_signed_only: bool,
}

impl<'a> Counting<'a> {
    /// That of a cluster which is before its cut-over, and stays there since nobody may pay.
    pub const NO_PAYERS: Counting<'static> = Counting {
        cluster: Digest::ZERO,
        thresholds: Thresholds { n: 4, f: 1, q: 3, k: 2 },
        payers: &Payers::NONE,
        is_signed_only: false,
    };

    /// That of the verifier's cluster.
    pub fn of(verifier: &'a dyn Verifier) -> Self {
        let rules = verifier.rules();
        Self {
            cluster: verifier.cluster(),
            thresholds: verifier.thresholds(),
            payers: &rules.payers,
            is_signed_only: rules.protocol.is_signed_only(),
        }
    }
}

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Accounts(BTreeMap<Account, ChainTip>);

impl Accounts {
    /// The row of `account`, if any of its batches has counted.
    pub fn get(&self, account: Account) -> Option<&ChainTip> {
        self.0.get(&account)
    }

    /// Every row, by rising account.
    pub fn iter(&self) -> impl Iterator<Item = (Account, &ChainTip)> {
        self.0.iter().map(|(account, tip)| (*account, tip))
    }

    /// Whether no batch has counted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
        if !(extends || takes_over) || !header.is_signed(counting) {
            return None;
        }
        let before = row.map_or(Digest::ZERO, |row| row.chain);
        let chain = header.chain_after(counting, &before);
        self.0.insert(part.account, ChainTip { term: part.term, slot, chain });
        Some(before)
    }

    /// What a block has as its `accounts_root`.
    pub fn root(&self) -> Digest {
        let add = |hasher: Hasher, (account, tip): (Account, &ChainTip)| {
            let hasher = hasher.number(account.0).number(tip.term.key.0).number(tip.term.counter);
            hasher.number(tip.slot.0).digest(&tip.chain)
        };
        let start = Hasher::new(b"tidelog/accounts/").number(self.0.len() as u64);
        self.iter().fold(start, add).finish()
    }
}
