//! Chunks that fit their root and are no codeword.

use bytes::Bytes;
use tidelog_core::merkle::Tree;
use tidelog_core::{
    Batch, Chunk, Commitment, Encoding, Fingerprinter, Layout, Thresholds, ValidatorId, chunk_tree,
    row_tree,
};

/// All chunks of a batch of which one has been changed before the trees were built. Any k of the
/// others decode to the batch, and any k with the changed one to something else. Each has its true
/// fingerprints, so all get votes, and the rows are no codeword either.
pub struct Miscoding {
    chunks: Vec<Bytes>,
    tree: Tree,
    row_tree: Tree,
}

impl Miscoding {
    /// Codes `batch`, which is not empty, and spoils the chunk of `holder`.
    pub fn of(thresholds: Thresholds, batch: &Batch, holder: ValidatorId) -> Self {
        let encoding = Encoding::of(thresholds, batch.bytes());
        let mut chunks: Vec<_> =
            thresholds.validators().map(|id| encoding.chunk_without_row_path(id).data).collect();
        chunks[holder.index()] = chunks[holder.index()].iter().map(|byte| !byte).collect();
        let layout = Layout::new(thresholds, batch.bytes().len() as u32);
        let tree = chunk_tree(&layout, &chunks.iter().map(|it| &it[..]).collect::<Vec<_>>());
        let fingerprinter = Fingerprinter::new(&layout, &tree.root());
        let rows: Vec<_> = chunks.iter().map(|chunk| fingerprinter.row(chunk)).collect();
        Self { chunks, tree, row_tree: row_tree(&rows) }
    }

    /// The roots of the trees over the chunks and their rows.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.tree.root(), prints: self.row_tree.root() }
    }

    /// The chunk of `holder`, with true paths.
    pub fn chunk(&self, holder: ValidatorId) -> Chunk {
        let [path, row_path] = [&self.tree, &self.row_tree].map(|it| it.path(holder.index()));
        Chunk { data: self.chunks[holder.index()].clone(), path, row_path }
    }
}
