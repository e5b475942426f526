//! Page proofs (rules P7 and P8): that some transactions are in an ordered batch, without the batch.
//!
//! A proof *opens* the pages that hold those transactions, and those that hold the table of lengths
//! up to the last of them. Paths show that these pages are under the header's `root`. That alone would
//! prove nothing, since a liar can commit to chunks that decode to other bytes. So the proof also has
//! the fingerprints of the other data pages, from which the verifier sees that `prints` is over a
//! codeword with the opened pages in it. Voters have checked their own chunks against `prints`, and so
//! every reader will decode these very pages. docs/internals/page-receipts.md has the proof.
//!
//! Nothing is sent that the verifier knows: no sizes, no padding, and not the transactions themselves.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::spans;
use crate::codec::blob;
use crate::fingerprint::fingerprint_bytes;
use crate::merkle::{self, Branch};
use crate::{
    Batch, Commitment, Digest, Encoding, Fingerprinter, Header, Invalid, Layout, ProofError,
    Thresholds, code_rows, row_tree,
};

/// That some transactions are at some indices of a header's batch, if that header is ordered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageProof {
    /// The opened pages in order, without the transactions that are proven, and without padding.
    #[serde(with = "blob")]
    pub bytes: Bytes,
    /// For each chunk with opened pages, their joint path in its tree. Then that of those chunks.
    pub path: Vec<Digest>,
    /// Those of the other data pages in order, apart from pages that are all padding.
    #[serde(with = "blob")]
    pub fingerprints: Bytes,
}

/// Some pages of a batch, with all that it takes to prove the transactions in them. An owner has all
/// pages, and a client those of a proof that it has verified.
#[derive(Clone, Debug)]
pub struct Pages {
    layout: Layout,
    count: u32,
    /// Runs of consecutive pages, by the place of their first byte. Padding may be left out.
    runs: BTreeMap<usize, Bytes>,
    /// For each chunk with such pages, the tree above them.
    page_trees: BTreeMap<usize, Branch>,
    chunk_tree: Branch,
    /// Those of all data pages: the first k rows, joined.
    fingerprints: Vec<u8>,
}

impl Pages {
    /// All pages of `batch`, which has to be coded for that.
    pub fn of(thresholds: Thresholds, batch: &Batch) -> Self {
        Self::coded(batch, &Encoding::of(thresholds, batch.bytes()))
    }

    /// All pages of `batch`, if an honest owner would have given it this `header`. A liar's batch can be
    /// valid without that, and then no proof from its bytes would verify.
    pub fn under(thresholds: Thresholds, header: &Header, batch: &Batch) -> Option<Self> {
        let encoding = Encoding::of(thresholds, batch.bytes());
        let Commitment { root, prints } = encoding.commitment();
        (root == header.root && prints == header.prints).then(|| Self::coded(batch, &encoding))
    }

    /// All pages of `batch`, whose `encoding` is at hand. They keep only hashes of its chunks.
    pub fn coded(batch: &Batch, encoding: &Encoding) -> Self {
        let Encoding { layout, page_trees, tree, .. } = encoding;
        Self {
            layout: *layout,
            count: batch.count(),
            runs: BTreeMap::from([(0, batch.bytes().clone())]),
            page_trees: (0..).zip(page_trees.iter().map(Branch::from)).collect(),
            chunk_tree: tree.into(),
            fingerprints: encoding.data_rows(),
        }
    }

    /// The proof of the transactions at `indices`. `None` if there are none, or if one of them is empty
    /// or not in these pages.
    pub fn prove(&self, indices: impl IntoIterator<Item = u32>) -> Option<PageProof> {
        let mut indices: Vec<_> = indices.into_iter().collect();
        indices.sort_unstable();
        indices.dedup();
        let shape = Shape::new(self.layout, self.count, self.runs.get(&0)?, &indices)?;

        let mut bytes = Vec::with_capacity(shape.gaps.iter().map(Range::len).sum());
        for gap in &shape.gaps {
            let (start, run) = self.runs.range(..=gap.start).next_back()?;
            bytes.extend_from_slice(run.get(gap.start - start..gap.end - start)?);
        }
        let (mut path, mut chunks) = (Vec::new(), Vec::new());
        for (chunk, pages) in shape.chunks() {
            let columns = pages.iter().map(|page| page % self.layout.width);
            path.extend(self.page_trees.get(&chunk)?.joint_path(columns)?);
            chunks.push(chunk);
        }
        path.extend(self.chunk_tree.joint_path(chunks)?);
        let size = fingerprint_bytes(self.layout.thresholds);
        let fingerprint = |page: usize| &self.fingerprints[page * size..][..size];
        let fingerprints = shape.unopened().map(fingerprint).collect::<Vec<_>>().concat();
        Some(PageProof { bytes: bytes.into(), path, fingerprints: fingerprints.into() })
    }
}

impl PageProof {
    /// Succeeds only if every validator will read each of `transactions` at its index, provided that
    /// `header` is ordered, which the caller must check.
    pub fn verify<'a>(
        &self,
        thresholds: Thresholds,
        header: &Header,
        transactions: impl IntoIterator<Item = (u32, &'a [u8])>,
    ) -> Result<Pages, ProofError> {
        if !header.is_well_formed() {
            return Err(Invalid::Header.into());
        }
        let mut claimed: Vec<_> = transactions.into_iter().collect();
        claimed.sort_by_key(|(index, _)| *index);
        // The same bytes, submitted twice, are claimed at one index twice.
        claimed.dedup();
        let (indices, bodies): (Vec<_>, Vec<_>) = claimed.into_iter().unzip();

        // The table is at the start of the first page, so the paths below vouch for it too.
        let layout = Layout::new(thresholds, header.length);
        let shape = Shape::new(layout, header.count, &self.bytes, &indices)
            .filter(|shape| {
                shape.bodies.iter().map(Range::len).eq(bodies.iter().map(|it| it.len()))
            })
            .ok_or(ProofError::Elsewhere)?;
        let runs = self.restore(&shape, &bodies).ok_or(ProofError::Size("pages"))?;
        let page = |page: usize| {
            let span = layout.span(page);
            let (start, run) = runs.range(..=span.start).next_back().expect("it is in a run");
            &run[span.start - start..span.end - start]
        };

        // Without this check the next is worthless: anybody can find bytes for a given fingerprint.
        let (page_trees, chunk_tree) = self
            .trees(&shape, page)
            .filter(|(_, chunk_tree)| chunk_tree.root() == header.root)
            .ok_or(ProofError::Path("pages"))?;

        let fingerprints = self.data_rows(&shape, header, page)?;
        let rows = fingerprints.chunks(fingerprints.len() / thresholds.k).map(<[u8]>::to_vec);
        if row_tree(&code_rows(thresholds, rows.collect())).root() != header.prints {
            return Err(Invalid::Prints.into());
        }
        Ok(Pages { layout, count: header.count, runs, page_trees, chunk_tree, fingerprints })
    }

    /// The opened pages, with `bodies` and the padding put back.
    fn restore(&self, shape: &Shape, bodies: &[&[u8]]) -> Option<BTreeMap<usize, Bytes>> {
        let zeros = |run: &Range<usize>| (run.start, vec![0; run.len()]);
        let mut runs: BTreeMap<_, _> = shape.runs.iter().map(zeros).collect();
        let mut write = |span: &Range<usize>, bytes: &[u8]| {
            let (start, run) = runs.range_mut(..=span.start).next_back().expect("it is in a run");
            run[span.start - start..span.end - start].copy_from_slice(bytes);
        };
        shape.bodies.iter().zip(bodies).for_each(|(span, body)| write(span, body));
        let mut rest = &self.bytes[..];
        for gap in &shape.gaps {
            write(gap, rest.split_off(..gap.len())?);
        }
        rest.is_empty().then(|| runs.into_iter().map(|(start, run)| (start, run.into())).collect())
    }

    /// The trees above the opened pages, if `path` has the one length that fits them.
    fn trees<'a>(
        &self,
        shape: &Shape,
        page: impl Fn(usize) -> &'a [u8],
    ) -> Option<(BTreeMap<usize, Branch>, Branch)> {
        let layout = shape.layout;
        let (mut path, mut page_trees) = (self.path.iter(), BTreeMap::new());
        for (chunk, pages) in shape.chunks() {
            let leaves = merkle::leaves(pages.iter().map(|number| page(*number)));
            let leaves = pages.iter().map(|number| number % layout.width).zip(leaves);
            page_trees.insert(chunk, Branch::over(leaves, layout.width, &mut path)?);
        }
        let leaves = page_trees.iter().map(|(chunk, it)| (*chunk, layout.chunk_leaf(&it.root())));
        let chunk_tree = Branch::over(leaves, layout.thresholds.n, &mut path)?;
        path.next().is_none().then_some((page_trees, chunk_tree))
    }

    /// The fingerprints of all data pages: computed for the opened ones, zero for those that are all
    /// padding, and otherwise as the proof claims them.
    fn data_rows<'a>(
        &self,
        shape: &Shape,
        header: &Header,
        page: impl Fn(usize) -> &'a [u8],
    ) -> Result<Vec<u8>, ProofError> {
        let layout = shape.layout;
        let size = fingerprint_bytes(layout.thresholds);
        if self.fingerprints.len() != shape.unopened().count() * size {
            return Err(ProofError::Size("fingerprints"));
        }
        let mut rows = vec![0; layout.thresholds.k * layout.width * size];
        for (number, claimed) in shape.unopened().zip(self.fingerprints.chunks(size)) {
            rows[number * size..][..size].copy_from_slice(claimed);
        }
        let opened_bytes = shape.runs.iter().map(Range::len).sum();
        let fingerprinter = Fingerprinter::for_bytes(&layout, &header.root, opened_bytes);
        for &number in &shape.opened {
            rows[number * size..][..size].copy_from_slice(&fingerprinter.row(page(number)));
        }
        Ok(rows)
    }
}

/// What the proof of some indices consists of. Prover and verifier each work it out for themselves.
struct Shape {
    layout: Layout,
    /// Where the transactions lie in the batch.
    bodies: Vec<Range<usize>>,
    /// The numbers of the opened pages, rising.
    opened: Vec<usize>,
    /// The bytes of each run of consecutive opened pages.
    runs: Vec<Range<usize>>,
    /// What is left of those without the transactions and the padding.
    gaps: Vec<Range<usize>>,
}

impl Shape {
    /// `None` unless `indices` rise strictly, and the `table` of lengths has a transaction at each.
    fn new(layout: Layout, count: u32, table: &[u8], indices: &[u32]) -> Option<Self> {
        let length = layout.length as usize;
        let mut wanted = indices.iter().peekable();
        let mut bodies = Vec::with_capacity(indices.len());
        for (index, span) in (0..=*indices.last()?).zip(spans(table, count, length)) {
            if wanted.next_if_eq(&&index).is_some() {
                bodies.push(span?);
            }
        }
        if bodies.len() < indices.len() {
            return None;
        }

        let table = 0..Batch::LENGTH_BYTES * (*indices.last()? as usize + 1);
        let mut opened: Vec<usize> = layout.pages_of(table).collect();
        for body in &bodies {
            let (pages, next) = (layout.pages_of(body.clone()), opened.last()? + 1);
            opened.extend(pages.start.max(next)..pages.end);
        }
        let run =
            |pages: &[usize]| layout.span(pages[0]).start..layout.span(pages[pages.len() - 1]).end;
        let runs: Vec<_> = opened.chunk_by(|page, next| page + 1 == *next).map(run).collect();

        let (mut gaps, mut rest) = (Vec::new(), bodies.iter().peekable());
        for run in &runs {
            let mut at = run.start;
            while let Some(body) = rest.next_if(|body| body.start < run.end) {
                gaps.extend((at < body.start).then_some(at..body.start));
                at = body.end;
            }
            gaps.push(at..run.end.min(length));
        }
        Some(Self { layout, bodies, opened, runs, gaps })
    }

    /// Each chunk that has opened pages, with those.
    fn chunks(&self) -> impl Iterator<Item = (usize, &[usize])> {
        let width = self.layout.width;
        let groups = self.opened.chunk_by(move |page, next| page / width == next / width);
        groups.map(move |pages| (pages[0] / width, pages))
    }

    /// The pages that hold some of the batch and are not opened.
    fn unopened(&self) -> impl Iterator<Item = usize> {
        let pages = self.layout.pages_of(0..self.layout.length as usize);
        pages.filter(|page| self.opened.binary_search(page).is_err())
    }
}
