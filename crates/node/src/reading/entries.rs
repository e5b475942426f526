//! A judged slot as retrieval has it, and as the stores have it.

use bytes::Bytes;
use tidelog_core::{Batch, Chunk, Encoding, Header, Thresholds, ValidatorId};
use tidelog_protocol::retrieval::{Entry, Evidence};
use tidelog_store::LogEntry;

pub(super) fn log_entry(entry: &Entry) -> LogEntry {
    let bytes = entry.batch.as_ref().map(|batch| batch.bytes().clone()).unwrap_or_default();
    let chunks = entry.evidence.as_ref().map(|it| it.chunks.clone()).unwrap_or_default();
    LogEntry {
        leaf: entry.leaf,
        recoding: entry.recoding.clone(),
        header: entry.header,
        bytes,
        chunks,
        outline: entry.outline.clone(),
    }
}

/// The batch, unless it is known to be unclean.
pub(super) fn clean_bytes(LogEntry { leaf, recoding, bytes, .. }: LogEntry) -> Option<Bytes> {
    (leaf.contents.is_some() && recoding.is_none()).then_some(bytes)
}

/// The chunk of `seat` with both paths, if the clean `batch` codes to both roots of its header (rule S7).
pub(super) fn share_of(
    seat: ValidatorId,
    code: Thresholds,
    header: &Header,
    batch: &Bytes,
) -> Option<Chunk> {
    let encoding = Encoding::of(code, batch);
    (encoding.commitment().prints == header.prints).then(|| encoding.chunk(code.chunk_of(seat)))
}

/// `None` if the bytes of a valid batch are not framed as its header says.
pub(super) fn entry_of(stored: LogEntry) -> Option<Entry> {
    let LogEntry { leaf, recoding, header, bytes, chunks, outline } = stored;
    let batch = leaf.contents.map(|_| Batch::framed(&header, bytes)).transpose().ok()?;
    let evidence = (!chunks.is_empty()).then_some(Evidence { slot: leaf.slot, header, chunks });
    Some(Entry { header, leaf, batch, outline, recoding, evidence, downloaded: 0 })
}
