//! From a batch to what its header commits to (rules F4, P2 and P4): n chunks, of which any k give it
//! back, under one root, and their fingerprints under another. Chunks 0 to k − 1 are the batch itself,
//! cut up and padded with zeros.

use std::sync::OnceLock;

use bytes::Bytes;

use crate::erasure::parity;
use crate::fingerprint::{Fingerprinter, Row, code_rows, row_tree};
use crate::merkle::{self, Tree};
use crate::{Chunk, Commitment, Digest, Layout, Thresholds, ValidatorId, VerifiedChunk};

/// All n chunks of a batch, with their trees. Fingerprints are taken only once they are asked for, so
/// that checking a batch against its root does not pay for them.
#[derive(Clone, Debug)]
pub struct Encoding {
    pub(crate) layout: Layout,
    chunks: Bytes,
    /// Over the pages of each data chunk.
    pub(crate) page_trees: Vec<Tree>,
    pub(crate) tree: Tree,
    rows: OnceLock<(Vec<Row>, Tree)>,
}

impl Encoding {
    /// Codes `bytes`.
    pub fn of(thresholds: Thresholds, bytes: &[u8]) -> Self {
        let layout = Layout::new(thresholds, bytes.len() as u32);
        let size = layout.chunk_bytes;
        if size == 0 {
            let tree = Tree::new(vec![Digest::ZERO]);
            let rows = OnceLock::from((Vec::new(), tree.clone()));
            return Self { layout, chunks: Bytes::new(), page_trees: Vec::new(), tree, rows };
        }
        let mut chunks = Vec::with_capacity(thresholds.n * size);
        chunks.extend_from_slice(bytes);
        chunks.resize(thresholds.n * size, 0);
        let (data, rest) = chunks.split_at_mut(thresholds.k * size);
        let mut rest = rest.chunks_mut(size);
        parity(thresholds, size, data.chunks(size), |chunk| {
            rest.next().expect("there is room for n − k").copy_from_slice(chunk);
        });
        let mut page_trees = page_trees(&layout, &chunks.chunks(size).collect::<Vec<_>>());
        let tree = tree_above(&layout, &page_trees);
        page_trees.truncate(thresholds.k);
        Self { layout, chunks: chunks.into(), page_trees, tree, rows: OnceLock::new() }
    }

    /// The root of its chunks. For an empty batch it is [`Digest::ZERO`].
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// What its header commits to.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.root(), prints: self.rows().1.root() }
    }

    /// The chunk of `holder`, a member, with both paths. It shares, and so keeps alive, the memory of
    /// all n.
    pub fn chunk(&self, holder: ValidatorId) -> Chunk {
        let data = self.chunks.slice_ref(self.data(holder.index()));
        let [path, row_path] = [&self.tree, &self.rows().1].map(|tree| self.path(tree, holder));
        Chunk { data, path, row_path }
    }

    /// A copy of the chunk of `holder`, without its row's path. That is all that a reader of a clean
    /// batch needs, and all that can be made again from one: its `prints` may be false.
    pub fn chunk_without_row_path(&self, holder: ValidatorId) -> Chunk {
        let data = Bytes::copy_from_slice(self.data(holder.index()));
        Chunk { data, path: self.path(&self.tree, holder), row_path: Vec::new() }
    }

    fn path(&self, tree: &Tree, holder: ValidatorId) -> Vec<Digest> {
        if self.layout.length == 0 { Vec::new() } else { tree.path(holder.index()) }
    }

    /// The rows of the data chunks, joined.
    pub(crate) fn data_rows(&self) -> Vec<u8> {
        self.rows().0[..self.page_trees.len()].concat()
    }

    pub(crate) fn data(&self, chunk: usize) -> &[u8] {
        &self.chunks[chunk * self.layout.chunk_bytes..][..self.layout.chunk_bytes]
    }

    fn rows(&self) -> &(Vec<Row>, Tree) {
        self.rows.get_or_init(|| {
            let rows = codeword_rows(&self.layout, &self.root(), &self.chunks);
            let tree = row_tree(&rows);
            (rows, tree)
        })
    }
}

/// The same as [`Encoding::root`] for `bytes`, with less work: it keeps no chunks, and does not hash those
/// that turn out equal to one of the `known`. Those must have been verified for a batch of the same length.
pub(crate) fn coded_root(thresholds: Thresholds, bytes: &[u8], known: &[&VerifiedChunk]) -> Digest {
    let (layout, Thresholds { n, k, .. }) =
        (Layout::new(thresholds, bytes.len() as u32), thresholds);
    let size @ 1.. = layout.chunk_bytes else { return Digest::ZERO };
    let (full, rest) = bytes.split_at(bytes.len() / size * size);
    let mut padded = rest.to_vec();
    padded.resize(k * size - full.len(), 0);
    let (data, mut coded) =
        (full.chunks(size).chain(padded.chunks(size)), Vec::with_capacity((n - k) * size));
    parity(thresholds, size, data.clone(), |chunk| coded.extend_from_slice(chunk));
    let chunks = Vec::from_iter(data.chain(coded.chunks(size)));

    let mut leaves = vec![None; n];
    for verified in known {
        let at = verified.holder().index();
        if chunks.get(at) == Some(&&verified.chunk().data[..]) {
            leaves[at] = Some(verified.leaf);
        }
    }
    let others = Vec::from_iter((0..n).filter(|at| leaves[*at].is_none()));
    let trees = page_trees(&layout, &Vec::from_iter(others.iter().map(|at| chunks[*at])));
    others
        .into_iter()
        .zip(trees)
        .for_each(|(at, pages)| leaves[at] = Some(layout.chunk_leaf(&pages.root())));
    Tree::new(leaves.into_iter().flatten().collect()).root()
}

/// The n rows of the codeword whose k data chunks, padding included, are at the start of `data`.
pub(crate) fn codeword_rows(layout: &Layout, root: &Digest, data: &[u8]) -> Vec<Row> {
    let fingerprinter = Fingerprinter::new(layout, root);
    let data = data.chunks(layout.chunk_bytes).take(layout.thresholds.k);
    code_rows(layout.thresholds, data.map(|chunk| fingerprinter.row(chunk)).collect())
}

/// The tree whose root is a header's `root`, over any n chunks of the layout's size.
pub fn chunk_tree(layout: &Layout, chunks: &[&[u8]]) -> Tree {
    tree_above(layout, &page_trees(layout, chunks))
}

fn tree_above(layout: &Layout, page_trees: &[Tree]) -> Tree {
    Tree::new(page_trees.iter().map(|pages| layout.chunk_leaf(&pages.root())).collect())
}

/// The tree over the pages of each of `chunks`.
fn page_trees(layout: &Layout, chunks: &[&[u8]]) -> Vec<Tree> {
    // Pages at one place in their chunks have one size, and so can be hashed side by side.
    let column = |page| chunks.iter().map(move |chunk| &chunk[layout.span(page)]);
    let leaves = merkle::leaves((0..layout.width).flat_map(column));
    let pages = |chunk| leaves[chunk..].iter().step_by(chunks.len()).copied().collect();
    (0..chunks.len()).map(pages).map(Tree::new).collect()
}
