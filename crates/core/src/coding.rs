//! From a batch to what its header commits to (rules F4, P2 and P4): n chunks, of which any k give it
//! back, under one root, and their fingerprints under another. Chunks 0 to k − 1 are the batch itself,
//! cut up and padded with zeros.

use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;

use crate::erasure::{Coder, STRIPE_BYTES};
use crate::fingerprint::{Fingerprinter, Row, code_rows, row_tree};
use crate::merkle::{self, Tree};
use crate::{Chunk, Commitment, Digest, Layout, Thresholds, ValidatorId, VerifiedChunk, in_parts};

/// Pages are hashed 16 at a time, and a stripe with fewer than this would leave many of those places idle.
const LEAST_STRIPE_PAGES: usize = 64;

/// All n chunks of a batch, with their trees. Fingerprints are taken only once they are asked for, so
/// that checking a batch against its root does not pay for them.
#[derive(Clone, Debug)]
pub struct Encoding {
    pub(crate) layout: Layout,
    chunks: Vec<Bytes>,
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
            return Self {
                layout,
                chunks: vec![Bytes::new(); thresholds.n],
                page_trees: Vec::new(),
                tree,
                rows,
            };
        }
        let mut chunks = Vec::from_iter((0..thresholds.n).map(|_| Vec::with_capacity(size)));
        let (data, mut hashes) = (DataChunks::new(&layout, bytes), Vec::new());
        data.code(&data.stripes(), |_, stripe| {
            chunks.iter_mut().zip(stripe).for_each(|(chunk, it)| chunk.extend_from_slice(it));
            hashes.extend(page_hashes(&layout, stripe));
        });
        let mut page_trees = trees_over(&hashes, thresholds.n);
        let tree = tree_above(&layout, &page_trees);
        page_trees.truncate(thresholds.k);
        let chunks = chunks.into_iter().map(Bytes::from).collect();
        Self { layout, chunks, page_trees, tree, rows: OnceLock::new() }
    }

    /// The root of its chunks. For an empty batch it is [`Digest::ZERO`].
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// What its header commits to.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.root(), prints: self.rows().1.root() }
    }

    /// The chunk of `holder`, a member, with both paths.
    pub fn chunk(&self, holder: ValidatorId) -> Chunk {
        let data = self.chunks[holder.index()].clone();
        let [path, row_path] = [&self.tree, &self.rows().1].map(|tree| self.path(tree, holder));
        Chunk { data, path, row_path }
    }

    /// The chunk of `holder`, without its row's path. That is all that a reader of a clean
    /// batch needs, and all that can be made again from one: its `prints` may be false.
    pub fn chunk_without_row_path(&self, holder: ValidatorId) -> Chunk {
        let data = self.chunks[holder.index()].clone();
        Chunk { data, path: self.path(&self.tree, holder), row_path: Vec::new() }
    }

    fn path(&self, tree: &Tree, holder: ValidatorId) -> Vec<Digest> {
        if self.layout.length == 0 { Vec::new() } else { tree.path(holder.index()) }
    }

    /// The rows of the data chunks, joined.
    pub(crate) fn data_rows(&self) -> Vec<u8> {
        self.rows().0[..self.page_trees.len()].concat()
    }

    fn rows(&self) -> &(Vec<Row>, Tree) {
        self.rows.get_or_init(|| {
            let (code, points) =
                (self.layout.thresholds, Fingerprinter::new(&self.layout, &self.root()));
            let rows =
                code_rows(code, self.chunks[..code.k].iter().map(|it| points.row(it)).collect());
            let tree = row_tree(&rows);
            (rows, tree)
        })
    }
}

impl Commitment {
    /// The [`Encoding::commitment`] of `bytes`, with less work, for whoever needs no chunk. A large
    /// batch is shared among threads.
    pub fn of(thresholds: Thresholds, bytes: &[u8]) -> Self {
        if bytes.is_empty() {
            return Self { root: Digest::ZERO, prints: Digest::ZERO };
        }
        let layout = Layout::new(thresholds, bytes.len() as u32);
        let data = DataChunks::new(&layout, bytes);
        let hashes = in_parts(&data.stripes(), bytes.len(), |stripes| {
            let mut hashes = Vec::new();
            data.code(stripes, |_, stripe| hashes.extend(page_hashes(&layout, stripe)));
            hashes
        });
        let root = tree_above(&layout, &trees_over(&hashes.concat(), thresholds.n)).root();
        let points = Fingerprinter::new(&layout, &root);
        let rows = in_parts(&Vec::from_iter(data.iter()), bytes.len() / 2, |chunks| {
            Vec::from_iter(chunks.iter().map(|it| points.row(it)))
        });
        let rows = code_rows(thresholds, rows.into_iter().flatten().collect());
        Self { root, prints: row_tree(&rows).root() }
    }
}

/// The k data chunks of a batch that is not empty. Only those with padding are copied.
struct DataChunks<'a> {
    layout: Layout,
    full: &'a [u8],
    padded: Vec<u8>,
}

impl<'a> DataChunks<'a> {
    fn new(layout: &Layout, bytes: &'a [u8]) -> Self {
        let size = layout.chunk_bytes;
        let (full, rest) = bytes.split_at(bytes.len() / size * size);
        let mut padded = rest.to_vec();
        padded.resize(layout.thresholds.k * size - full.len(), 0);
        Self { layout: *layout, full, padded }
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> + Clone {
        let size = self.layout.chunk_bytes;
        self.full.chunks(size).chain(self.padded.chunks(size))
    }

    /// Cuts a chunk into *stripes* of whole pages. One stripe of all n chunks stays in the cache.
    fn stripes(&self) -> Vec<Range<usize>> {
        let Layout { thresholds, chunk_bytes, page_bytes, .. } = self.layout;
        let pages = (STRIPE_BYTES / page_bytes).max(LEAST_STRIPE_PAGES);
        let width = pages.div_ceil(thresholds.n) * page_bytes;
        (0..chunk_bytes).step_by(width).map(|start| start..chunk_bytes.min(start + width)).collect()
    }

    /// Gives `take` each of `stripes`, with that part of all n chunks.
    fn code<'s>(
        &self,
        stripes: impl IntoIterator<Item = &'s Range<usize>>,
        mut take: impl FnMut(&Range<usize>, &[&[u8]]),
    ) {
        let mut coder = Coder::new(self.layout.thresholds);
        for stripe in stripes {
            let data = self.iter().map(|it| &it[stripe.clone()]);
            coder.parity(stripe.len(), data.clone(), |coded| {
                take(stripe, &[Vec::from_iter(data), coded].concat());
            });
        }
    }
}

/// The [`Encoding::root`] of `bytes`, with less work. It keeps no chunk, and compares the `known` ones instead of
/// hashing them. It is `None` if one of those differs. They must have been verified for a batch of the same length.
pub(crate) fn root_of(
    thresholds: Thresholds,
    bytes: &[u8],
    known: &[&VerifiedChunk],
) -> Option<Digest> {
    let (layout, n) = (Layout::new(thresholds, bytes.len() as u32), thresholds.n);
    if bytes.is_empty() {
        return Some(Digest::ZERO);
    }
    let data = DataChunks::new(&layout, bytes);

    let mut leaves = vec![None; n];
    known.iter().for_each(|it| leaves[it.holder().index()] = Some(it.leaf));
    let others = Vec::from_iter((0..n).filter(|at| leaves[*at].is_none()));
    let (mut hashes, fits) = (Vec::new(), Cell::new(true));
    data.code(data.stripes().iter().take_while(|_| fits.get()), |span, stripe| {
        hashes.extend(page_hashes(&layout, &Vec::from_iter(others.iter().map(|at| stripe[*at]))));
        fits.set(
            known.iter().all(|it| it.chunk().data[span.clone()] == *stripe[it.holder().index()]),
        );
    });
    if !fits.get() {
        return None;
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
    tree_above(layout, &trees_over(&page_hashes(layout, chunks), chunks.len()))
}

fn tree_above(layout: &Layout, page_trees: &[Tree]) -> Tree {
    Tree::new(page_trees.iter().map(|pages| layout.chunk_leaf(&pages.root())).collect())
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
