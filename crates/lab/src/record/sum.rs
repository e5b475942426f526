//! A digest of a set of placed transactions, which can be added up in any order and anywhere.
//!
//! Each transaction is hashed with its position, and the hashes are added. So the sums of all the
//! receipts for a stretch of the log, from any number of machines, equal the sum of that stretch as
//! a reader read it, unless a transaction moved, changed, vanished or came without a receipt. The
//! hash guards against accidents only: the lab's liars attack the protocol, not the lab.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tidelog_core::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many transactions, and the sum of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many were added.
    pub count: u64,
    /// The sum of their hashes, wrapping.
    pub digest: u64,
}

impl Sum {
    /// The sum of one transaction at one position.
    pub fn of(position: Position, transaction: &[u8]) -> Self {
        let seed = position.slot.0 << 32 | u64::from(position.index);
        Self { count: 1, digest: xxh3_64_with_seed(transaction, seed) }
    }
}

impl AddAssign for Sum {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}
