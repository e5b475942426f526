//! A payer that signs ahead, and chooses the carrier of each batch itself.

use std::collections::{BTreeMap, VecDeque};

use tidelog_chain::CallId;
use tidelog_core::{Account, SignedBatch, ValidatorId};

/// One copy of such a payer. Copies of one account sign rivals, and never the same key.
#[derive(Clone, Debug)]
pub struct Scatterer {
    pub(super) account: Account,
    pub(super) client: u64,
    /// Its stream at each validator that it has used.
    pub(super) streams: BTreeMap<ValidatorId, CallId>,
    pub(super) calls: u64,
    /// What it has signed on top of the account's chain, lowest first.
    pub(super) uncounted: VecDeque<SignedBatch>,
}

impl Scatterer {
    /// The batches that it has signed and that may still count, lowest first, as of its last look.
    pub fn uncounted(&self) -> Vec<SignedBatch> {
        self.uncounted.iter().cloned().collect()
    }

    pub(crate) fn account(&self) -> Account {
        self.account
    }
}
