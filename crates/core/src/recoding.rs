//! A mended batch, coded afresh (rule S3).
//!
//! No bytes code to the root of a mended batch, so a reader cannot make its chunk under that root.
//! It codes the mended bytes instead, as an honest owner would have. All readers get the same new
//! root, and under it the batch is kept, thinned and rebuilt like a clean one.

use serde::{Deserialize, Serialize};

use crate::{Chunk, Digest, Encoding, Header, Thresholds, ValidatorId, VerifiedChunk};

/// One validator's chunk of a mended batch's own bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoding {
    /// The root that the bytes code to. No header has it, so it takes f + 1 validators to vouch.
    pub root: Digest,
    /// The chunk, with its path to that root.
    pub chunk: Chunk,
}

impl Recoding {
    /// The chunk of `holder`, for the mended `bytes`.
    pub fn of(thresholds: Thresholds, bytes: &[u8], holder: ValidatorId) -> Self {
        let encoding = Encoding::of(thresholds, bytes);
        Self { root: encoding.root(), chunk: encoding.chunk_without_row_path(holder) }
    }

    /// Accepts the chunk as that of `holder`, in a batch of the `ordered` length with this root.
    pub fn verify(
        self,
        thresholds: Thresholds,
        ordered: &Header,
        holder: ValidatorId,
    ) -> Option<VerifiedChunk> {
        self.chunk.verify(thresholds, &Header { root: self.root, ..*ordered }, holder)
    }
}
