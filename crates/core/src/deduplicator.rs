//! The counting rule (E3): a payment counts at its first valid copy, and nowhere else.
//!
//! A payment is remembered from that copy until its expiry. A later copy is invalid by its slot alone,
//! and a copy that comes too early is invalid too, so it is not remembered and voids nothing. Hence
//! the memory holds only payments of the last [`Validity::LONGEST`](crate::Validity::LONGEST) slots.

use std::collections::{BTreeMap, HashSet};

use crate::{Digest, Hasher, Payment, Slot};

/// Payments are forgotten together if their expiries lie in one stretch of this many slots.
const STRETCH: u64 = 64;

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
        let Some((stretch, hash)) = self.name(slot, payment) else { return false };
        self.by_expiry.entry(stretch).or_default().insert(hash)
    }

    /// Forgets the payment of a copy in `slot`, if that copy is valid, and says whether it was remembered.
    pub fn take(&mut self, slot: Slot, payment: &Payment) -> bool {
        let Some((stretch, hash)) = self.name(slot, payment) else { return false };
        self.by_expiry.get_mut(&stretch).is_some_and(|seen| seen.remove(&hash))
    }

    /// Where and as what a payment is remembered, if its copy in `slot` is valid.
    fn name(&self, slot: Slot, payment: &Payment) -> Option<(u64, u128)> {
        let validity = payment.validity();
        validity.contains(slot).then(|| {
            let hash = Hasher::new(&self.salt.0).bytes(payment.bytes()).finish();
            let half = hash.0.first_chunk().expect("a digest has 32 bytes");
            (validity.expiry.0 / STRETCH, u128::from_be_bytes(*half))
        })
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
