//! Every way to disperse a batch other than by the rules, and what readers must make of each.
//!
//! | flaw | its chunk gets a vote | the batch is |
//! | --- | --- | --- |
//! | a false row | no | clean, and has no page receipts |
//! | a garbage leaf, with the codeword's row | no | mended |
//! | padding that is not zero | yes | mended |
//! | a garbage leaf, with its own row | yes | invalid |
//!
//! A batch with a false row and any other flaw is invalid. Broken framing changes no verdict.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::merkle::{self, Branch, Tree};
use tidelog_core::{
    Batch, Chunk, Commitment, Digest, Encoding, Fingerprinter, Generation, Header, Layout,
    PageProof, Pages, Row, Thresholds, ValidatorId, ValidatorSet, chunk_tree, row_tree,
};
use tidelog_store::Judged;

/// What is wrong with a [`Miscoding`].
#[derive(Clone, Debug, Default)]
pub struct Flaws {
    /// The chunks whose rows under `prints` are false.
    pub false_rows: ValidatorSet,
    /// The chunks that are garbage under `root`, while their rows are those of the codeword.
    pub garbage_leaves: ValidatorSet,
    /// Whether the padding, if there is any, is not zero.
    pub padding: bool,
    /// The chunks that are garbage under both roots.
    pub spoiled: ValidatorSet,
}

impl Flaws {
    /// Any mixture that a quorum would vote for. Half of them hit only data chunks.
    pub(super) fn draw(thresholds: Thresholds, rng: &mut ChaCha8Rng) -> Self {
        let among = if rng.random() { thresholds.k } else { thresholds.n };
        let count = rng.random_range(1..=thresholds.f);
        let chosen = thresholds.validators().take(among).sample(rng, count);
        let mut some = |odds| chosen.iter().copied().filter(|_| rng.random_bool(odds)).collect();
        let (false_rows, garbage_leaves, spoiled) = (some(0.25), some(0.5), some(0.15));
        Self { false_rows, garbage_leaves, padding: rng.random_ratio(1, 4), spoiled }
    }
}

/// All chunks and rows of a batch, which were changed before their trees were built.
pub struct Miscoding {
    layout: Layout,
    batch: Batch,
    chunks: Vec<Bytes>,
    tree: Tree,
    rows: Vec<Row>,
    row_tree: Tree,
    voters: ValidatorSet,
    verdict: Judged,
}

impl Miscoding {
    /// Codes `batch`, which is not empty, with `flaws` in at most f chunks.
    pub fn of(thresholds: Thresholds, batch: &Batch, flaws: &Flaws) -> Self {
        let layout = Layout::new(thresholds, batch.bytes().len() as u32);
        let mut padded = batch.bytes().to_vec();
        padded.resize(thresholds.k * layout.chunk_bytes, u8::from(flaws.padding));
        let encoding = Encoding::of(thresholds, &padded);
        let ids = || thresholds.validators();
        let codeword: Vec<_> = ids().map(|id| encoding.chunk_without_row_path(id).data).collect();
        let chunk = |id: ValidatorId| {
            let is_garbage = flaws.garbage_leaves.contains(id) || flaws.spoiled.contains(id);
            let true_chunk = &codeword[id.index()];
            if is_garbage {
                true_chunk.iter().map(|byte| !byte).collect()
            } else {
                true_chunk.clone()
            }
        };
        let chunks: Vec<Bytes> = ids().map(chunk).collect();
        let tree = chunk_tree(&layout, &chunks.iter().map(|it| &it[..]).collect::<Vec<_>>());

        let fingerprinter = Fingerprinter::new(&layout, &tree.root());
        let row = |id: ValidatorId| {
            let of = if flaws.spoiled.contains(id) { &chunks } else { &codeword };
            let mut row = fingerprinter.row(&of[id.index()]);
            row[0] ^= u8::from(flaws.false_rows.contains(id));
            row
        };
        let rows: Vec<_> = ids().map(row).collect();

        let has_true_row = |id: &ValidatorId| {
            !flaws.false_rows.contains(*id)
                && (flaws.spoiled.contains(*id) || !flaws.garbage_leaves.contains(*id))
        };
        let has_zeros = !padded[batch.bytes().len()..].contains(&1);
        let verdict = match (has_zeros && chunks == codeword, &flaws.false_rows, &flaws.spoiled) {
            (true, ..) => Judged::Clean,
            (_, rows, spoiled) if rows.is_empty() && spoiled.is_empty() => Judged::Mended,
            _ => Judged::Invalid,
        };
        let voters = ids().filter(has_true_row).collect();
        Self {
            layout,
            batch: batch.clone(),
            chunks,
            tree,
            row_tree: row_tree(&rows),
            rows,
            voters,
            verdict,
        }
    }

    /// The batch that was coded.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// What every reader must find, by the table above.
    pub fn verdict(&self) -> Judged {
        self.verdict
    }

    /// The validators whose chunks pass both paths. Any other would stop listening to the owner.
    pub fn voters(&self) -> &ValidatorSet {
        &self.voters
    }

    /// The roots of the trees over the chunks and their rows.
    pub fn commitment(&self) -> Commitment {
        Commitment { root: self.tree.root(), prints: self.row_tree.root() }
    }

    /// The chunk of `holder`, with the paths of its leaves.
    pub fn chunk(&self, holder: ValidatorId) -> Chunk {
        let [path, row_path] = [&self.tree, &self.row_tree].map(|it| it.path(holder.index()));
        Chunk { data: self.chunks[holder.index()].clone(), path, row_path }
    }

    /// The best page proofs that the owner can make: of each transaction that the pages under `root`
    /// spell, garbage or not, with true paths and the fingerprints that are under `prints`.
    pub(crate) fn page_proofs(&self, header: &Header) -> Vec<(u32, Bytes, PageProof)> {
        let Self { layout, .. } = self;
        let data = Bytes::from(self.chunks.concat()).slice(..layout.length as usize);
        let shown = Batch::framed(header, data.clone()).expect("it is this batch's header");
        let honest = Pages::of(layout.thresholds, &shown);
        let fingerprints = self.rows.concat();
        let size = self.rows[0].len() / layout.width;
        let prove = |(index, transaction): (u32, &[u8])| {
            let bytes = honest.prove([index])?.bytes;
            let start = transaction.as_ptr().addr() - data.as_ptr().addr();
            let table = 0..Batch::LENGTH_BYTES * (index as usize + 1);
            let spans = [table, start..start + transaction.len()];
            let opened: BTreeSet<_> =
                spans.into_iter().flat_map(|it| layout.pages_of(it)).collect();
            let others = layout.pages_of(0..data.len()).filter(|page| !opened.contains(page));
            let fingerprints = others.flat_map(|page| &fingerprints[page * size..][..size]);
            let (path, fingerprints) = (self.path_of(&opened)?, fingerprints.copied().collect());
            Some((index, data.slice_ref(transaction), PageProof { bytes, path, fingerprints }))
        };
        (0..).zip(shown.transactions()).filter_map(prove).collect()
    }

    fn path_of(&self, pages: &BTreeSet<usize>) -> Option<Vec<Digest>> {
        let Layout { width, page_bytes, .. } = self.layout;
        let chunks: BTreeSet<_> = pages.iter().map(|page| page / width).collect();
        let mut path = Vec::new();
        for chunk in &chunks {
            let tree =
                Tree::new(self.chunks[*chunk].chunks(page_bytes).map(merkle::leaf).collect());
            let columns = pages.range(chunk * width..(chunk + 1) * width).map(|page| page % width);
            path.extend(Branch::from(&tree).joint_path(columns)?);
        }
        path.extend(Branch::from(&self.tree).joint_path(chunks)?);
        Some(path)
    }
}

/// The bytes of `batch` under a table of lengths of which some are zero, too large or overrun it.
pub(super) fn misframe(batch: &Batch, rng: &mut ChaCha8Rng) -> Batch {
    let mut bytes = batch.bytes().to_vec();
    let length = bytes.len() as u32;
    let count = rng.random_range(0..=(length / 4).min(20));
    for entry in bytes.chunks_mut(Batch::LENGTH_BYTES).take(count as usize) {
        let claimed = match rng.random_range(0..20) {
            0..4 => 0,
            4 => u32::MAX,
            _ => rng.random_range(1..=2 * length / count),
        };
        entry.copy_from_slice(&claimed.to_be_bytes()[1..]);
    }
    let header = Header { length, count, ..Header::opening(ValidatorId(0), Generation(1)) };
    Batch::framed(&header, bytes.into()).expect("every index has four bytes")
}
