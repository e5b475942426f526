//! Where the bytes of a batch lie: in k data chunks (rule F4), each cut into pages (rule P2).
//!
//! All of it follows from n and the header's length, so nobody ever takes a size from a proof.

use std::ops::Range;

use crate::{Digest, Thresholds, merkle};

/// Implementations of the code agree on whole groups of this size, and differ on a ragged tail.
pub(crate) const GROUP_BYTES: usize = 64;

/// The size of every chunk of a batch of `length` bytes.
pub fn chunk_size(thresholds: Thresholds, length: u32) -> usize {
    (length as usize).div_ceil(thresholds.k).next_multiple_of(GROUP_BYTES)
}

/// The sizes of one batch's chunks and pages. Pages are numbered through all chunks, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The number of chunks, and of data chunks.
    pub thresholds: Thresholds,
    /// The batch's bytes, without padding.
    pub length: u32,
    /// S: the bytes of a chunk.
    pub chunk_bytes: usize,
    /// P: the bytes of a page. The last page of each chunk may be shorter.
    pub page_bytes: usize,
    /// W: the pages of a chunk.
    pub width: usize,
}

impl Layout {
    /// The layout of a batch of `length` bytes.
    pub fn new(thresholds: Thresholds, length: u32) -> Self {
        let chunk_bytes = chunk_size(thresholds, length);
        // A receipt holds a few pages and a fingerprint of every other. The square root makes those
        // two parts about equal, which is when their sum is least.
        let mut page_bytes = GROUP_BYTES;
        while (page_bytes as u64).pow(2) < 16 * u64::from(length) {
            page_bytes *= 2;
        }
        Self {
            thresholds,
            length,
            chunk_bytes,
            page_bytes,
            width: chunk_bytes.div_ceil(page_bytes),
        }
    }

    /// Where `page` lies in the chunks, when those are joined.
    pub fn span(&self, page: usize) -> Range<usize> {
        let (chunk, start) = (page / self.width, page % self.width * self.page_bytes);
        let end = self.chunk_bytes.min(start + self.page_bytes);
        chunk * self.chunk_bytes + start..chunk * self.chunk_bytes + end
    }

    /// The pages that hold some of `bytes`, which is not empty.
    pub fn pages_of(&self, bytes: Range<usize>) -> Range<usize> {
        let page =
            |at| at / self.chunk_bytes * self.width + at % self.chunk_bytes / self.page_bytes;
        page(bytes.start)..page(bytes.end - 1) + 1
    }

    /// The leaf under a header's `root` of the chunk whose pages have the root `pages`.
    ///
    /// It holds the length because two batches can differ only in zeros at the end, which padding
    /// hides. A client could make an honest owner seal both, and owners know their batches by root.
    pub(crate) fn chunk_leaf(&self, pages: &Digest) -> Digest {
        merkle::leaf(&[&u64::from(self.length).to_be_bytes()[..], &pages.0].concat())
    }
}
