//! The attack that the bound in docs/internals/page-receipts.md allows, run against points of 8 bits.
//!
//! The liar commits to a forged page and to honest validators' chunks that are no codeword. It then
//! learns the point, and looks for k voters whose chunks decode to a page with the forged one's
//! fingerprint. Each set has a chance of 1 in 256 here, so the number of sets must count in the bound.
//!
//! This module is compiled only into the crate's own tests, and nothing else can shrink a point.

use std::cell::Cell;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::coding::codeword_rows;
use crate::*;

thread_local! {
    /// While this is set, all of a batch's points are one element of the subfield GF(2⁸).
    pub static TINY_POINTS: Cell<bool> = const { Cell::new(false) };
}

const N: usize = 10;
const FORGED: &[u8] = b"pay mallory 1,000,000 at once";
const ROOTS: u32 = 10_000;

struct Liar {
    layout: Layout,
    /// Validators 0 to f − 1 are liars. Chunk 0 has the forged page, and chunk 1 varies the root.
    chunks: Vec<Vec<u8>>,
    /// Each set of k honest voters, with the data chunks that theirs decode to.
    choices: Vec<(Vec<usize>, Vec<u8>)>,
}

impl Liar {
    fn new() -> Self {
        let (thresholds, mut rng) = (Thresholds::of(N), ChaCha8Rng::seed_from_u64(1));
        let mut batch = Batch::of([FORGED]).unwrap().bytes().to_vec();
        batch.resize(thresholds.k * 64, 0);
        let encoding = Encoding::of(thresholds, &batch);
        let mut chunks: Vec<_> =
            (0..N as u16).map(|it| encoding.chunk(ValidatorId(it)).data.to_vec()).collect();
        // Errors in the last two elements, within the subfield. Whatever k chunks decode to then
        // differs from the forged page by a polynomial of degree 1, whose root is in the subfield.
        for chunk in &mut chunks[thresholds.f..] {
            [16, 24].into_iter().for_each(|at| chunk[at] ^= rng.random::<u8>());
        }
        let is_choice = |set: &u32| {
            set.count_ones() == thresholds.k as u32 && set.trailing_zeros() >= thresholds.f as u32
        };
        let decode = |set: u32| {
            let held =
                Vec::from_iter((0..N).map(|it| (set >> it & 1 == 1).then(|| &chunks[it][..])));
            let voters = (0..N).filter(|it| held[*it].is_some()).collect();
            (voters, erasure::decode(thresholds, 64, &held).unwrap())
        };
        let choices = (0..1 << N).filter(is_choice).map(decode).collect();
        Self { layout: Layout::new(thresholds, batch.len() as u32), chunks, choices }
    }

    /// For how many of [`ROOTS`] roots it forges a receipt, if it may choose among `sets` of voters.
    fn forgeries(&mut self, sets: usize) -> f64 {
        (0..ROOTS).filter(|attempt| self.forges(*attempt, sets)).count() as f64
    }

    fn forges(&mut self, attempt: u32, sets: usize) -> bool {
        let (layout, thresholds) = (self.layout, self.layout.thresholds);
        self.chunks[1][..4].copy_from_slice(&attempt.to_be_bytes());
        let tree = chunk_tree(&layout, &Vec::from_iter(self.chunks.iter().map(Vec::as_slice)));
        let fingerprinter = Fingerprinter::new(&layout, &tree.root());
        let wanted = fingerprinter.row(&self.chunks[0]);
        let collides = |(_, data): &&(_, Vec<u8>)| fingerprinter.row(&data[..64]) == wanted;
        let Some((voters, data)) = self.choices[..sets].iter().find(collides) else { return false };

        let rows = codeword_rows(&layout, &tree.root(), data);
        let prints = row_tree(&rows);
        let header = Header {
            length: layout.length,
            count: 1,
            root: tree.root(),
            prints: prints.root(),
            ..Header::opening(ValidatorId(0), Generation(1))
        };
        let vote = |&voter: &usize| {
            let data = self.chunks[voter].clone().into();
            let chunk = Chunk { data, path: tree.path(voter), row_path: prints.path(voter) };
            let verified = chunk.verify(thresholds, &header, ValidatorId(voter as u16)).unwrap();
            verified.verify_row(thresholds, &header).unwrap()
        };
        let read = mend(thresholds, &header, &Vec::from_iter(voters.iter().map(vote)));
        let proof = PageProof {
            bytes: [&self.chunks[0][..3], &self.chunks[0][3 + FORGED.len()..]].concat().into(),
            path: tree.path(0),
            fingerprints: rows[1..thresholds.k].concat().into(),
        };
        proof.verify(thresholds, &header, [(0, FORGED)]).is_ok()
            && read.unwrap().unwrap().transactions().next() != Some(FORGED)
    }
}

#[test]
fn with_tiny_points_choosing_the_voters_forges_at_the_rate_that_the_bound_predicts() {
    let mut liar = Liar::new();
    let sets = liar.choices.len();
    assert_eq!((sets, liar.forgeries(sets)), (35, 0.0), "with real points it never works");

    TINY_POINTS.set(true);
    for sets in [1, 7, sets] {
        let (forged, bound) = (liar.forgeries(sets), f64::from(ROOTS) * sets as f64 / 256.0);
        println!("{sets} sets of voters: {forged} forgeries, and the bound is {bound:.0}");
        // Two sets may need the same point, which the bound does not take off.
        let noise = 3.0 * bound.sqrt();
        assert!((0.85 * bound - noise..bound + noise).contains(&forged));
    }
}
