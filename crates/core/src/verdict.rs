//! Judging a batch (rule F6), in a way that gives every validator the same result.

use bytes::Bytes;

use crate::coding::{codeword_rows, root_of};
use crate::{
    Batch, FingerprintedChunk, Header, Invalid, Layout, Thresholds, VerifiedChunk, erasure,
    row_tree,
};

/// What the log holds at a slot: the batch, or the mark that it is invalid and empty.
pub type Verdict = Result<Batch, Invalid>;

/// Whether `bytes` are the clean batch that `header` names. It takes no fingerprints.
///
/// At most one string of bytes passes for a header. A failure proves the *header* unclean only if
/// the bytes were decoded from its chunks, which is what [`rebuild`] does.
pub fn check(thresholds: Thresholds, header: &Header, bytes: Bytes) -> Verdict {
    check_knowing(thresholds, header, bytes, &[])
}

/// The same, given some chunks that are `known` to be under the header's root.
fn check_knowing(
    thresholds: Thresholds,
    header: &Header,
    bytes: Bytes,
    known: &[&VerifiedChunk],
) -> Verdict {
    let batch = Batch::framed(header, bytes)?;
    let is_clean = root_of(thresholds, batch.bytes(), known) == Some(header.root);
    is_clean.then_some(batch).ok_or(Invalid::Root)
}

/// The batch if `header` is clean, and otherwise an error, whichever k of its chunks are given. `None`
/// with fewer than k different ones. A header of length zero needs none.
pub fn rebuild<'a>(
    thresholds: Thresholds,
    header: &Header,
    chunks: impl IntoIterator<Item = &'a VerifiedChunk>,
) -> Option<Verdict> {
    let layout = Layout::new(thresholds, header.length);
    let chunks = Vec::from_iter(chunks.into_iter().filter(|it| it.is_under(&layout, header)));
    let mut bytes = decode(&layout, header, chunks.iter().copied())?;
    bytes.truncate(header.length as usize);
    Some(check_knowing(thresholds, header, bytes.into(), &chunks))
}

/// The verdict on a `header` that [`rebuild`] has found unclean, whichever k of its chunks are given:
/// the decoded bytes if they have its `prints`. `None` with fewer than k different chunks.
pub fn mend<'a>(
    thresholds: Thresholds,
    header: &Header,
    chunks: impl IntoIterator<Item = &'a FingerprintedChunk>,
) -> Option<Verdict> {
    let layout = Layout::new(thresholds, header.length);
    let chunks = chunks.into_iter().filter(|chunk| chunk.prints == header.prints);
    let mut bytes = decode(&layout, header, chunks.map(FingerprintedChunk::verified))?;
    // The padding is as it was decoded. A liar's need not be zeros, and its voters' rows cover it.
    if header.length > 0
        && row_tree(&codeword_rows(&layout, &header.root, &bytes)).root() != header.prints
    {
        return Some(Err(Invalid::Prints));
    }
    bytes.truncate(header.length as usize);
    Some(Batch::framed(header, bytes.into()))
}

/// The data chunks of the codeword through k of `chunks`. Those of another header do not count.
fn decode<'a>(
    layout: &Layout,
    header: &Header,
    chunks: impl IntoIterator<Item = &'a VerifiedChunk>,
) -> Option<Vec<u8>> {
    if layout.length == 0 {
        return Some(Vec::new());
    }
    let mut held: Vec<Option<&[u8]>> = vec![None; layout.thresholds.n];
    for verified in chunks.into_iter().filter(|chunk| chunk.is_under(layout, header)) {
        *held.get_mut(verified.holder().index())? = Some(&verified.chunk().data);
    }
    erasure::decode(layout.thresholds, layout.chunk_bytes, &held)
}
