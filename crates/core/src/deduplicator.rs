//! The counting rule (E3): a payment counts at its first valid copy, and nowhere else.
//!
//! A payment is remembered from that copy until its expiry. A later copy is invalid by its slot alone,
//! and a copy that comes too early is invalid too, so it is not remembered and voids nothing. Hence
//! the memory holds only payments of the last [`Validity::LONGEST`](crate::Validity::LONGEST) slots.

use std::collections::{BTreeMap, HashSet};

use crate::{Digest, Hasher, Payment, Slot};

/// Payments are forgotten together if their expiries lie in one stretch of this many slots.
const STRETCH: u64 = 64;

/// All that the rule needs to know of a copy that is valid where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValidCopy {
    /// Where it is.
    pub slot: Slot,
    /// The last slot in which another would be valid.
    pub expiry: Slot,
    /// The digest of the payment's bytes.
    pub id: Digest,
}

impl ValidCopy {
    /// A copy of `payment` in `slot`, if it is valid there.
    pub fn of(slot: Slot, payment: &Payment) -> Option<Self> {
        let validity = payment.validity();
        let copy = || Self { slot, expiry: validity.expiry, id: Digest::of(payment.bytes()) };
        validity.contains(slot).then(copy)
    }
}

/// What a reader remembers in order to count each payment once: 20 to 40 bytes for each.
#[derive(Clone, Debug)]
pub struct Deduplicator {
    salt: Digest,
    by_expiry: BTreeMap<u64, HashSet<u128>>,
}

impl Deduplicator {
    /// One that has seen nothing. It keeps only half of each payment's hash. The `salt` must be random
    /// and secret, or a liar could search for two payments that this reader takes for one.
    pub fn new(salt: Digest) -> Self {
        Self { salt, by_expiry: BTreeMap::new() }
    }

    /// Takes note of a copy in `slot`, and says whether it is valid and the first valid one seen. That
    /// is whether it counts, if all earlier copies from its validity's first slot on were shown before.
    pub fn counts(&mut self, slot: Slot, payment: &Payment) -> bool {
        ValidCopy::of(slot, payment).is_some_and(|copy| self.note(&copy))
    }

    /// The same for a copy that is known to be valid.
    pub fn note(&mut self, copy: &ValidCopy) -> bool {
        let (stretch, hash) = self.name(copy);
        self.by_expiry.entry(stretch).or_default().insert(hash)
    }

    /// Forgets the payment of `copy`, and says whether it was remembered.
    pub fn take(&mut self, copy: &ValidCopy) -> bool {
        let (stretch, hash) = self.name(copy);
        self.by_expiry.get_mut(&stretch).is_some_and(|seen| seen.remove(&hash))
    }

    /// Where and as what a payment is remembered.
    fn name(&self, copy: &ValidCopy) -> (u64, u128) {
        let hash = Hasher::new(&self.salt.0).digest(&copy.id).finish();
        let half = hash.0.first_chunk().expect("a digest has 32 bytes");
        (copy.expiry.0 / STRETCH, u128::from_be_bytes(*half))
    }

    /// Forgets payments that expire before `slot`. No copy from an earlier slot may be judged after this.
    pub fn forget_before(&mut self, slot: Slot) {
        self.by_expiry = self.by_expiry.split_off(&(slot.0 / STRETCH));
    }

    /// How many payments it remembers.
    pub fn remembered(&self) -> usize {
        self.by_expiry.values().map(HashSet::len).sum()
    }
}
