//! The batches that validators have lately given notice of, and who has (rule U4).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{ValidatorId, ValidatorSet};

use crate::wire::retrieval::{BatchName, PREFETCH_TIME};

/// Of how many of the known batches one validator may have been the first to tell.
const FIRST_NOTICES: usize = 4096;

/// Who was the first to tell of a batch: a validator, or else its block.
type Teller = Option<ValidatorId>;

#[derive(Default)]
pub(super) struct Known {
    pub holders: ValidatorSet,
    /// Whether it has been fetched or ordered, so that further notices begin nothing.
    is_taken: bool,
    /// The memory that is set aside for it, from its first request until it is ordered.
    pub reserved: usize,
}

#[derive(Default)]
pub(super) struct Noticed {
    pub known: BTreeMap<BatchName, Known>,
    /// The same batches by when they were first told of, and by whom.
    arrivals: VecDeque<(Duration, Teller, BatchName)>,
    first_notices: BTreeMap<Teller, usize>,
}

impl Noticed {
    /// `from` says that it has its chunk of this batch. Returns whether to begin fetching it, which
    /// takes `k` who say so. One of them is honest, so liars alone begin nothing.
    pub fn add(&mut self, now: Duration, from: ValidatorId, name: BatchName, k: usize) -> bool {
        let Some(known) = self.learn_of(now, name, Some(from)) else { return false };
        known.holders.insert(from);
        known.holders.len() >= k && !std::mem::replace(&mut known.is_taken, true)
    }

    /// The batch is ordered. Notices can come after its block, and must not have it fetched again.
    pub fn take(&mut self, now: Duration, name: BatchName) -> Option<&mut Known> {
        let known = self.learn_of(now, name, None)?;
        known.is_taken = true;
        Some(known)
    }

    /// `None` if the batch is new, and the `teller` has been the first too often.
    fn learn_of(&mut self, now: Duration, name: BatchName, teller: Teller) -> Option<&mut Known> {
        if let Entry::Vacant(entry) = self.known.entry(name) {
            let count = Some(self.first_notices.entry(teller).or_default());
            *count.filter(|it| **it < FIRST_NOTICES)? += 1;
            self.arrivals.push_back((now, teller, name));
            entry.insert(Known::default());
        }
        self.known.get_mut(&name)
    }

    /// Forgets the oldest batch, if it is old enough.
    pub fn pop_expired(&mut self, now: Duration) -> Option<(BatchName, Known)> {
        let (_, first, name) = self.arrivals.pop_front_if(|it| now >= it.0 + PREFETCH_TIME)?;
        self.first_notices.entry(first).and_modify(|count| *count -= 1);
        self.known.remove_entry(&name)
    }
}
