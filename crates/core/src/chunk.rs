//! One validator's piece of a batch, and the two checks on it (rules F6 and P6).
//!
//! A reader needs only the first, that the chunk is under the header's `root`. A voter also needs the
//! second, that its fingerprints are under `prints`, and so does a reader of an unclean batch.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::blob;
use crate::fingerprint::Fingerprinter;
use crate::merkle::{self, Tree};
use crate::{Digest, Header, Layout, Thresholds, ValidatorId};

/// One validator's piece of a batch, as somebody claims it. That of an empty batch is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chunk {
    /// The coded bytes.
    #[serde(with = "blob")]
    pub data: Bytes,
    /// Their path to the header's `root`.
    pub path: Vec<Digest>,
    /// The path of their row to the header's `prints`. It is empty if it is left out.
    pub row_path: Vec<Digest>,
}

impl Chunk {
    /// The chunk as it is sent to the reader of a clean batch.
    #[must_use]
    pub fn without_row_path(self) -> Self {
        Self { row_path: Vec::new(), ..self }
    }

    /// Accepts the chunk only at its own index and exact size, and only for a header that is
    /// [well formed](Header::is_well_formed). It does not look at the row's path.
    pub fn verify(
        self,
        thresholds: Thresholds,
        header: &Header,
        holder: ValidatorId,
    ) -> Option<VerifiedChunk> {
        let layout = Layout::new(thresholds, header.length);
        if !header.is_well_formed() || self.data.len() != layout.chunk_bytes {
            return None;
        }
        let pages = Tree::new(merkle::leaves(self.data.chunks(layout.page_bytes)));
        let leaf = layout.chunk_leaf(&pages.root());
        let fits = leads_to(&layout, holder, || leaf, &self.path, header.root);
        fits.then_some(VerifiedChunk {
            holder,
            root: header.root,
            length: header.length,
            leaf,
            chunk: self,
        })
    }

    /// Whether it passes both checks, as a voter's chunk must.
    pub fn has_both_paths(
        self,
        thresholds: Thresholds,
        header: &Header,
        holder: ValidatorId,
    ) -> bool {
        let verified = self.verify(thresholds, header, holder);
        verified.and_then(|it| it.verify_row(thresholds, header)).is_some()
    }
}

/// Whether `path` leads from the leaf of `holder` to `root`. An empty batch has no leaves.
fn leads_to(
    layout: &Layout,
    holder: ValidatorId,
    leaf: impl FnOnce() -> Digest,
    path: &[Digest],
    root: Digest,
) -> bool {
    if layout.length == 0 || path.is_empty() {
        return layout.length == 0 && path.is_empty();
    }
    merkle::root_from_path(leaf(), holder.0.into(), layout.thresholds.n as u64, path) == Some(root)
}

/// A chunk that is under its header's `root`. Only [`Chunk::verify`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChunk {
    holder: ValidatorId,
    root: Digest,
    length: u32,
    /// The hash of its bytes under that root.
    pub(crate) leaf: Digest,
    chunk: Chunk,
}

impl VerifiedChunk {
    /// Its index.
    pub fn holder(&self) -> ValidatorId {
        self.holder
    }

    /// Its bytes and paths. The row's path is still only somebody's claim.
    pub fn chunk(&self) -> &Chunk {
        &self.chunk
    }

    /// Gives up the knowledge that it was verified.
    pub fn into_chunk(self) -> Chunk {
        self.chunk
    }

    /// Whether it was verified against the root and the length of `header`.
    pub(crate) fn is_under(&self, layout: &Layout, header: &Header) -> bool {
        (self.root, self.length) == (header.root, header.length)
            && self.chunk.data.len() == layout.chunk_bytes
    }

    /// Takes its fingerprints, and accepts it only if they are at its index under `prints`.
    pub fn verify_row(self, thresholds: Thresholds, header: &Header) -> Option<FingerprintedChunk> {
        let layout = Layout::new(thresholds, header.length);
        let fingerprinter = || Fingerprinter::for_bytes(&layout, &self.root, layout.chunk_bytes);
        let leaf = || merkle::leaf(&fingerprinter().row(&self.chunk.data));
        let fits = self.is_under(&layout, header)
            && leads_to(&layout, self.holder, leaf, &self.chunk.row_path, header.prints);
        fits.then_some(FingerprintedChunk { prints: header.prints, verified: self })
    }
}

/// A chunk that passed both paths. Only [`VerifiedChunk::verify_row`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FingerprintedChunk {
    pub(crate) prints: Digest,
    verified: VerifiedChunk,
}

impl FingerprintedChunk {
    /// The same chunk, as one that is known to be under `root`.
    pub fn verified(&self) -> &VerifiedChunk {
        &self.verified
    }

    /// Gives up the knowledge that it was verified.
    pub fn into_chunk(self) -> Chunk {
        self.verified.chunk
    }
}
