//! A judged slot as retrieval has it, and as the stores have it.

use tidelog_core::Batch;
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

/// `None` if the bytes of a valid batch are not framed as its header says.
pub(super) fn entry_of(stored: LogEntry) -> Option<Entry> {
    let LogEntry { leaf, recoding, header, bytes, chunks, outline } = stored;
    let batch = leaf.contents.map(|_| Batch::framed(&header, bytes)).transpose().ok()?;
    let evidence = (!chunks.is_empty()).then_some(Evidence { slot: leaf.slot, header, chunks });
    Some(Entry { header, leaf, batch, outline, recoding, evidence, downloaded: 0 })
}
