//! Homomorphic fingerprints of pages (rules P3 to P5), after Hendricks, Ganger and Reiter.
//!
//! A page is read as a polynomial, and its fingerprint is the value at a few points that follow from
//! the batch's root. That is linear, so the fingerprints of a codeword of chunks are a codeword too,
//! and whoever has those of the k data chunks can compute the rest without seeing any chunk.
//!
//! A fingerprint is no hash. Once the points are known, it is easy to find bytes with any given one.
//! It means something only for a page that is under the root.

use crate::erasure::Coder;
use crate::field::{self, ELEMENT_BYTES, Element, Multiplier};
use crate::layout::GROUP_BYTES;
use crate::merkle::{self, Tree};
use crate::{Digest, Hasher, Layout, Thresholds};

/// The fingerprints of one chunk's pages, joined.
pub type Row = Vec<u8>;

/// The bytes of one page's fingerprint. A liar can choose among almost 2ⁿ sets of voters after it has
/// seen the points, so there is one more point for every 128 validators.
pub(crate) fn fingerprint_bytes(thresholds: Thresholds) -> usize {
    (1 + thresholds.n.div_ceil(128)) * ELEMENT_BYTES
}

/// From this many bytes on, large tables save more time than they take to build
/// (journal/decisions/agreement/cheaper-fingerprints.md).
const LARGE_TABLES_FROM_BYTES: usize = 6 << 10;

/// Takes the fingerprints of one batch.
pub struct Fingerprinter {
    page_bytes: usize,
    points: Vec<Point>,
}

impl Fingerprinter {
    /// For the batch whose chunks have `root`.
    pub fn new(layout: &Layout, root: &Digest) -> Self {
        Self::for_bytes(layout, root, layout.length as usize)
    }

    /// The same, but quickest if it is given about so many `bytes` in all.
    pub(crate) fn for_bytes(layout: &Layout, root: &Digest, bytes: usize) -> Self {
        let point = |index| Point::new(point(layout, root, index), bytes);
        let count = fingerprint_bytes(layout.thresholds) / ELEMENT_BYTES;
        Self { page_bytes: layout.page_bytes, points: (0..count).map(point).collect() }
    }

    /// The row of a chunk. Of a single page, this is its fingerprint.
    pub fn row(&self, chunk: &[u8]) -> Row {
        let mut row = Row::new();
        for page in chunk.chunks(self.page_bytes) {
            for point in &self.points {
                row.extend(point.value_of(page).to_le_bytes());
            }
        }
        row
    }
}

/// Evaluates pages at one point.
struct Point {
    once: Multiplier<16>,
    /// By the point's fourth power, if that is worth its tables.
    four_times: Option<Multiplier<256>>,
}

impl Point {
    fn new(point: Element, bytes: usize) -> Self {
        let once = Multiplier::new(point);
        let four_times = (bytes >= LARGE_TABLES_FROM_BYTES)
            .then(|| Multiplier::new((1..4).fold(point, |power, _| once.times(power))));
        Self { once, four_times }
    }

    /// Each step of Horner's rule waits for the one before. So a long page is read as four polynomials in
    /// the fourth power, one for each place in a group, whose steps the processor can overlap.
    fn value_of(&self, page: &[u8]) -> Element {
        let step = |value, element: Element| self.once.times(value) ^ element;
        let groups = page.as_chunks().0.iter().map(field::elements);
        let Some(four_times) = &self.four_times else { return groups.flatten().fold(0, step) };
        let mut values = [0; 4];
        for group in groups {
            for (value, element) in values.iter_mut().zip(group) {
                *value = four_times.times(*value) ^ element;
            }
        }
        values[1..].iter().copied().fold(values[0], step)
    }
}

fn point(layout: &Layout, root: &Digest, index: usize) -> Element {
    #[cfg(test)]
    if crate::forgery::TINY_POINTS.get() {
        return root.0[0].into();
    }
    let hasher = Hasher::new(b"tidelog/point/").number(layout.thresholds.n as u64);
    let hash = hasher.number(layout.length).digest(root).number(index as u64).finish();
    Element::from_le_bytes(hash.0.as_chunks().0[0])
}

/// All n rows, from the k rows of the data chunks (rule P5).
///
/// # Panics
///
/// Unless those are k rows of one size, which is not zero.
pub fn code_rows(thresholds: Thresholds, mut rows: Vec<Row>) -> Vec<Row> {
    let row_bytes = rows[0].len();
    let to_groups = |row: &Row| {
        let elements = row.as_chunks().0.iter().map(|bytes| Element::from_le_bytes(*bytes));
        elements.collect::<Vec<_>>().chunks(4).flat_map(field::group).collect::<Vec<u8>>()
    };
    let data: Vec<_> = rows.iter().map(to_groups).collect();
    let size = row_bytes.next_multiple_of(GROUP_BYTES);
    Coder::new(thresholds).parity(size, data.iter().map(Vec::as_slice), |coded| {
        for groups in coded {
            let elements = groups.as_chunks().0.iter().flat_map(field::elements);
            rows.push(elements.flat_map(Element::to_le_bytes).take(row_bytes).collect());
        }
    });
    rows
}

/// The tree over n rows, whose root is a header's `prints` (rule P4).
pub fn row_tree(rows: &[Row]) -> Tree {
    Tree::new(rows.iter().map(|row| merkle::leaf(row)).collect())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn large_tables_give_the_rows_of_horner_s_plain_rule() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for n in [4, 129] {
            let (layout, root) = (Layout::new(Thresholds::of(n), 100_000), Digest(rng.random()));
            let [small, large] =
                [0, usize::MAX].map(|it| Fingerprinter::for_bytes(&layout, &root, it));
            let bytes = Vec::from_iter((0..3 * layout.page_bytes).map(|_| rng.random::<u8>()));
            for chunk in (0..=bytes.len()).step_by(GROUP_BYTES).map(|end| &bytes[..end]) {
                assert_eq!(small.row(chunk), large.row(chunk));
            }
        }
    }
}
