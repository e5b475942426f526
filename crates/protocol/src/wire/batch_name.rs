//! The name by which notices and deals refer to a batch.

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Header};

/// Names a batch that may have no slot yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchName {
    /// The digest of its header.
    pub header: Digest,
    /// Its length in bytes.
    pub length: u32,
}

impl BatchName {
    /// That of the batch with this header.
    pub fn of(header: &Header) -> Self {
        Self { header: header.digest(), length: header.length }
    }
}
