//! Listing an account's chain (rule X9). A marked order proof fixes the chain hash before its batch, and
//! that hash fixes every earlier batch. So a list that verifies has no gap, and nothing that did not count.

use crate::{Account, Counting, Digest, OrderProof, PayerHeader, ProofError, Slot, Verifier};

/// Which of an account's counted batches to list, newest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainQuery {
    /// Whose.
    pub account: Account,
    /// Only those before this slot. Without it the list begins with the newest that the validator knows.
    pub below: Option<Slot>,
    /// The list ends where the chain had this hash. [`Digest::ZERO`] is its beginning.
    pub known: Digest,
    /// At most this many, from 1 to [`ChainPage::MAX_BATCHES`].
    pub limit: u32,
}

/// A signed batch that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CountedBatch {
    /// Where it is. That is only a hint, unless an order proof shows it.
    pub slot: Slot,
    /// What its payer signed. The chain hash covers all of it but the signature.
    pub header: PayerHeader,
    /// The chain hash before it.
    pub before: Digest,
}

impl CountedBatch {
    /// The batch that `proof` marks, if it marks one.
    pub fn of(proof: &OrderProof) -> Option<Self> {
        Some(Self { slot: proof.slot, header: proof.header.payer()?, before: proof.before? })
    }

    /// Its name in its chain.
    pub fn digest(&self, cluster: &dyn Verifier) -> Digest {
        self.header.digest(&Counting::at(cluster, self.slot))
    }

    /// The chain hash after it.
    pub fn after(&self, cluster: &dyn Verifier) -> Digest {
        self.header.chain_after(&Counting::at(cluster, self.slot), &self.before)
    }
}

/// Consecutive batches of one account's chain. Nothing shows that the first is the newest there is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainPage {
    /// The marked order proof of the newest.
    pub newest: OrderProof,
    /// Those before it, newest first.
    pub earlier: Vec<CountedBatch>,
}

impl ChainPage {
    /// The most batches on one page.
    pub const MAX_BATCHES: u32 = 512;

    /// All its batches, newest first.
    pub fn batches(&self) -> impl Iterator<Item = CountedBatch> {
        CountedBatch::of(&self.newest).into_iter().chain(self.earlier.iter().copied())
    }

    /// Checks that it answers `query`, and all else but the acks of `newest`.
    pub fn verify_links(
        &self,
        cluster: &dyn Verifier,
        query: &ChainQuery,
    ) -> Result<(), ProofError> {
        self.newest.verify_path()?;
        let is_asked_for = |it: &CountedBatch| {
            it.header.part.account == query.account && query.below.is_none_or(|end| it.slot < end)
        };
        let newest = CountedBatch::of(&self.newest).filter(is_asked_for);
        let mut later = newest.ok_or(ProofError::Elsewhere)?;
        if self.earlier.len() >= query.limit as usize {
            return Err(ProofError::Elsewhere);
        }
        for batch in &self.earlier {
            if batch.slot >= later.slot || batch.after(cluster) != later.before {
                return Err(ProofError::BrokenChain);
            }
            later = *batch;
        }
        Ok(())
    }
}
