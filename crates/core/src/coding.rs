//! From a batch to what its header commits to (rules F4, P2 and P4): n chunks, of which any k give it
//! back, under one root, and their fingerprints under another. Chunks 0 to k − 1 are the batch itself,
//! cut up and padded with zeros.

use std::sync::OnceLock;

use bytes::Bytes;

use crate::erasure::{STRIPE_BYTES, parity};
use crate::fingerprint::{Fingerprinter, Row, code_rows, row_tree};
use crate::merkle::{self, Tree};
use crate::{Chunk, Commitment, Digest, Layout, Thresholds, ValidatorId, VerifiedChunk};

/// Pages are hashed 16 at a time, and a stripe with fewer than this would leave many of those places idle.
const LEAST_STRIPE_PAGES: usize = 64;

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
        let data = DataChunks::new(&layout, bytes);
        parity(thresholds, size, data.iter(), |coded| {
            data.iter().chain(coded).for_each(|chunk| chunks.extend_from_slice(chunk));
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
            let data = &self.chunks[..self.layout.thresholds.k * self.layout.chunk_bytes];
            let rows = codeword_rows(&self.layout, &self.root(), data);
            let tree = row_tree(&rows);
            (rows, tree)
        })
    }
}

impl Commitment {
    /// The [`Encoding::commitment`] of `bytes`, with less work, for whoever needs no chunk.
    pub fn of(thresholds: Thresholds, bytes: &[u8]) -> Self {
        let layout = Layout::new(thresholds, bytes.len() as u32);
        let root = root_of(thresholds, bytes, &[]).expect("no known chunk can differ");
        let rows = (!bytes.is_empty()).then(|| codeword_rows(&layout, &root, bytes));
        Self { root, prints: rows.map_or(Digest::ZERO, |rows| row_tree(&rows).root()) }
    }
}

/// The k data chunks of a batch that is not empty. Only those with padding are copied.
struct DataChunks<'a> {
    size: usize,
    full: &'a [u8],
    padded: Vec<u8>,
}

impl<'a> DataChunks<'a> {
    fn new(layout: &Layout, bytes: &'a [u8]) -> Self {
        let size = layout.chunk_bytes;
        let (full, rest) = bytes.split_at(bytes.len() / size * size);
        let mut padded = rest.to_vec();
        padded.resize(layout.thresholds.k * size - full.len(), 0);
        Self { size, full, padded }
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.full.chunks(self.size).chain(self.padded.chunks(self.size))
    }
}

/// The [`Encoding::root`] of `bytes`, with less work. It codes one stripe of all chunks at a time, which stays in the
/// cache, and compares the `known` chunks instead of hashing them. It is `None` if one of those differs. They must have
/// been verified for a batch of the same length.
pub(crate) fn root_of(
    thresholds: Thresholds,
    bytes: &[u8],
    known: &[&VerifiedChunk],
) -> Option<Digest> {
    let (layout, n) = (Layout::new(thresholds, bytes.len() as u32), thresholds.n);
    let size @ 1.. = layout.chunk_bytes else { return Some(Digest::ZERO) };
    let data = DataChunks::new(&layout, bytes);

    let mut leaves = vec![None; n];
    known.iter().for_each(|it| leaves[it.holder().index()] = Some(it.leaf));
    let others = Vec::from_iter((0..n).filter(|at| leaves[*at].is_none()));
    let pages = (STRIPE_BYTES / layout.page_bytes).max(LEAST_STRIPE_PAGES);
    let (width, mut hashes) = (pages.div_ceil(n) * layout.page_bytes, Vec::new());
    for start in (0..size).step_by(width) {
        let end = size.min(start + width);
        let data = data.iter().map(|it| &it[start..end]);
        let fits = parity(thresholds, end - start, data.clone(), |coded| {
            let stripe = [Vec::from_iter(data), coded].concat();
            hashes
                .extend(page_hashes(&layout, &Vec::from_iter(others.iter().map(|at| stripe[*at]))));
            known.iter().all(|it| it.chunk().data[start..end] == *stripe[it.holder().index()])
        });
        if !fits {
            return None;
        }
    }
    for (at, pages) in others.iter().zip(trees_over(&hashes, others.len())) {
        leaves[*at] = Some(layout.chunk_leaf(&pages.root()));
    }
    Some(Tree::new(leaves.into_iter().flatten().collect()).root())
}

/// The n rows of the codeword whose k data chunks are `data`, padded with zeros as far as it is shorter.
pub(crate) fn codeword_rows(layout: &Layout, root: &Digest, data: &[u8]) -> Vec<Row> {
    let fingerprinter = Fingerprinter::new(layout, root);
    let data = DataChunks::new(layout, data);
    code_rows(layout.thresholds, data.iter().map(|chunk| fingerprinter.row(chunk)).collect())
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
    trees_over(&page_hashes(layout, chunks), chunks.len())
}

/// The hashes of the first page of each of `chunks`, then those of the second, and so on. They have one size.
fn page_hashes(layout: &Layout, chunks: &[&[u8]]) -> Vec<Digest> {
    let size = chunks.first().map_or(0, |it| it.len());
    let column =
        |start| chunks.iter().map(move |it| &it[start..size.min(start + layout.page_bytes)]);
    merkle::leaves((0..size).step_by(layout.page_bytes).flat_map(column))
}

/// The tree of each of so many `chunks`, from their [`page_hashes`].
fn trees_over(hashes: &[Digest], chunks: usize) -> Vec<Tree> {
    let pages = |chunk| hashes[chunk..].iter().step_by(chunks).copied().collect();
    (0..chunks).map(pages).map(Tree::new).collect()
}
