//! SHA-256, the only hash that a client needs.

use sha2::{Digest as _, Sha256};

use crate::codec::byte_array;

byte_array! {
    /// A SHA-256 hash.
    Digest[32]
}

impl Digest {
    /// Stands where there is nothing to hash, such as the parent of a first batch.
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of `bytes`. Of a transaction, this is its id.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

/// Hashes a label and then fields of fixed width, integers as 8 bytes, big-endian (rule F1).
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts with `label`. No label may be the start of another.
    pub fn new(label: &[u8]) -> Self {
        Self(Sha256::new_with_prefix(label))
    }

    /// Adds bytes as they are.
    #[must_use]
    pub fn bytes(self, bytes: &[u8]) -> Self {
        Self(self.0.chain_update(bytes))
    }

    /// Adds an integer.
    #[must_use]
    pub fn number(self, number: impl Into<u64>) -> Self {
        self.bytes(&number.into().to_be_bytes())
    }

    /// Adds another hash.
    #[must_use]
    pub fn digest(self, digest: &Digest) -> Self {
        self.bytes(&digest.0)
    }

    /// The hash of all that was added.
    pub fn finish(self) -> Digest {
        Digest(self.0.finalize().into())
    }
}
