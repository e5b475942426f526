//! Rules F2 to F6: every choice of chunks gives the same verdict.

use bytes::Bytes;
use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::merkle::{self, Tree};
use tidelog_core::*;

use crate::fixture::header_of;

fn random_batch(rng: &mut ChaCha8Rng, count: usize) -> Batch {
    let mut transaction =
        || (0..rng.random_range(1..600)).map(|_| rng.random()).collect::<Vec<u8>>();
    Batch::of((0..count).map(|_| transaction())).unwrap()
}

/// What a liar can do: commit to any chunks at all, with true paths.
fn commit_to(
    thresholds: Thresholds,
    header: &mut Header,
    chunks: &[Bytes],
) -> Vec<Option<VerifiedChunk>> {
    let layout = Layout::new(thresholds, header.length);
    let tree = chunk_tree(&layout, &chunks.iter().map(|it| &it[..]).collect::<Vec<_>>());
    header.root = tree.root();
    let chunk = |id: ValidatorId| Chunk {
        data: chunks[id.index()].clone(),
        path: tree.path(id.index()),
        row_path: Vec::new(),
    };
    thresholds.validators().map(|id| chunk(id).verify(thresholds, header, id)).collect()
}

fn chunks_of(thresholds: Thresholds, bytes: &[u8]) -> Vec<Bytes> {
    let encoding = Encoding::of(thresholds, bytes);
    thresholds.validators().map(|id| encoding.chunk_without_row_path(id).data).collect()
}

fn sizes() -> impl Strategy<Value = usize> {
    prop_oneof![4..20usize, Just(128), Just(257), Just(1000)]
}

proptest! {
    #[test]
    fn a_commitment_made_without_chunks_is_that_of_the_encoding(
        n in sizes(), count in prop_oneof![0..80usize, Just(2000)], seed: u64
    ) {
        let batch = random_batch(&mut ChaCha8Rng::seed_from_u64(seed), count);
        let (thresholds, bytes) = (Thresholds::of(n), batch.bytes());
        prop_assert_eq!(Commitment::of(thresholds, bytes), Encoding::of(thresholds, bytes).commitment());
    }

    #[test]
    fn any_k_chunks_rebuild_the_batch_and_fewer_do_not(n in sizes(), count in 1..80usize, seed: u64) {
        let (thresholds, mut rng) = (Thresholds::of(n), ChaCha8Rng::seed_from_u64(seed));
        let batch = random_batch(&mut rng, count);
        let (header, encoding) = header_of(thresholds, &batch);
        let verify = |id| encoding.chunk(id).verify(thresholds, &header, id).unwrap();
        let all: Vec<_> = thresholds.validators().map(verify).collect();
        let chosen: Vec<_> = all.sample(&mut rng, thresholds.k).collect();
        prop_assert_eq!(rebuild(thresholds, &header, chosen.clone()), Some(Ok(batch)));
        let one_twice = chosen[1..].iter().chain(&chosen[1..2]).copied();
        prop_assert_eq!(rebuild(thresholds, &header, one_twice), None);
    }

    #[test]
    fn chunks_that_are_no_codeword_are_invalid_from_every_choice(n in sizes(), seed: u64) {
        let (thresholds, mut rng) = (Thresholds::of(n), ChaCha8Rng::seed_from_u64(seed));
        let batch = random_batch(&mut rng, 20);
        let (mut header, _) = header_of(thresholds, &batch);
        let mut chunks = chunks_of(thresholds, batch.bytes());
        let victim = rng.random_range(0..n);
        let mut spoiled = chunks[victim].to_vec();
        let at = rng.random_range(0..spoiled.len());
        spoiled[at] ^= 1;
        chunks[victim] = spoiled.into();
        let all: Vec<_> = commit_to(thresholds, &mut header, &chunks).into_iter().flatten().collect();
        for _ in 0..4 {
            let verdict = rebuild(thresholds, &header, all.sample(&mut rng, thresholds.k));
            prop_assert_eq!(verdict, Some(Err(Invalid::Root)));
        }
    }

    #[test]
    fn a_second_implementation_of_the_code_makes_the_same_parity(n in sizes(), seed: u64) {
        let thresholds = Thresholds::of(n);
        let batch = random_batch(&mut ChaCha8Rng::seed_from_u64(seed), 40);
        let chunks = chunks_of(thresholds, batch.bytes());
        let (data, parity) = chunks.split_at(thresholds.k);
        prop_assert_eq!(reed_solomon_simd::encode(data.len(), parity.len(), data).unwrap(), parity);
    }

    #[test]
    fn trees_split_as_rfc_6962_says_and_a_path_fits_one_index(size in 1..70usize, index: prop::sample::Index) {
        fn by_definition(leaves: &[Digest]) -> Digest {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            if left.is_empty() { right[0] } else { merkle::node(&by_definition(left), &by_definition(right)) }
        }
        let leaves: Vec<_> = (0..size).map(|leaf| merkle::leaf(&leaf.to_be_bytes())).collect();
        let (tree, index) = (Tree::new(leaves.clone()), index.index(size));
        prop_assert_eq!(tree.root(), by_definition(&leaves));
        for claimed in 0..=size {
            let root = merkle::root_from_path(leaves[index], claimed as u64, size as u64, &tree.path(index));
            prop_assert_eq!(root == Some(tree.root()), claimed == index);
        }
    }

    #[test]
    fn one_path_proves_a_range_of_leaves_at_its_own_place_only(size in 1..70usize, ends: [prop::sample::Index; 2]) {
        let leaves: Vec<_> = (0..size).map(|leaf| merkle::leaf(&leaf.to_be_bytes())).collect();
        let [one, other] = ends.map(|end| end.index(size));
        let (tree, range) = (Tree::new(leaves.clone()), one.min(other)..one.max(other) + 1);
        let path = tree.range_path(range.clone());
        let branch = |first| merkle::Branch::new(first, leaves[range.clone()].to_vec(), size, &path);
        for claimed in 0..=size {
            let root = branch(claimed).map(|branch| branch.root());
            prop_assert_eq!(root == Some(tree.root()), claimed == range.start);
        }
        for index in range.clone() {
            prop_assert_eq!(branch(range.start).unwrap().path(index), tree.path(index));
            prop_assert_eq!(tree.range_path(index..index + 1), tree.path(index));
        }
    }
}

#[test]
fn two_batches_that_differ_only_in_zeros_at_the_end_have_different_roots() {
    let thresholds = Thresholds::of(7);
    let short = Batch::of([b"\0\0\x01ab"]).unwrap();
    let long = Batch::of([&b"ab\0\0\0"[..], b"\0"]).unwrap();
    assert_eq!(chunks_of(thresholds, short.bytes()), chunks_of(thresholds, long.bytes()));
    let [header, other] = [&short, &long].map(|batch| header_of(thresholds, batch).0);
    assert_ne!(header.root, other.root);
    assert_eq!(check(thresholds, &other, short.bytes().clone()), Err(Invalid::Length));
    let other = Header { root: header.root, ..other };
    assert_eq!(check(thresholds, &other, long.bytes().clone()), Err(Invalid::Root));
}

#[test]
fn an_impossible_length_empties_its_own_index_and_spoils_no_other() {
    let thresholds = Thresholds::of(4);
    let bytes = Bytes::from_static(b"\0\0\x02\0\0\0\0\0\x01\0\0\x09abcde");
    let commitment = Encoding::of(thresholds, &bytes).commitment();
    let header =
        Header::after(&Tip::none(ValidatorId(0)), &Batch::default(), commitment, Digest::ZERO);
    let header = Header { length: 17, count: 4, ..header };
    let batch = check(thresholds, &header, bytes.clone()).unwrap();
    assert_eq!(Vec::from_iter(batch.transactions()), [&b"ab"[..], b"", b"c", b""]);
    assert_eq!(Batch::parse(bytes.clone()), None);

    let (contents, tree) =
        (Contents::of(&batch, SlotKind::Legacy, SlotTime::Unknown), batch.tree());
    assert_eq!(contents.verify(2, b"c", &tree.path(2)), Ok(()));
    assert_eq!(contents.verify(1, b"", &tree.path(1)), Err(ProofError::Path("transaction")));
    assert_eq!(check(thresholds, &Header { count: 5, ..header }, bytes), Err(Invalid::Header));
}

#[test]
fn a_chunk_of_a_header_with_impossible_sizes_does_not_verify() {
    let thresholds = Thresholds::of(4);
    let verifies = |header, encoding: &Encoding| {
        encoding.chunk(ValidatorId(1)).verify(thresholds, &header, ValidatorId(1)).is_some()
    };
    let (header, encoding) = header_of(thresholds, &Batch::of(["a", "b"]).unwrap());
    assert!(verifies(header, &encoding) && !verifies(Header { count: 3, ..header }, &encoding));
    let (empty, encoding) = header_of(thresholds, &Batch::default());
    assert!(verifies(empty, &encoding));
    assert!(!verifies(Header { root: header.root, ..empty }, &encoding));
    assert!(!verifies(Header { prints: header.prints, ..empty }, &encoding));
}

#[test]
fn a_row_counts_only_with_its_own_path_to_the_header_s_prints() {
    let (thresholds, id) = (Thresholds::of(7), ValidatorId(5));
    let (header, encoding) = header_of(thresholds, &Batch::of(["pay alice 10"]).unwrap());
    let passes = |chunk: Chunk, header| {
        let verified = chunk.verify(thresholds, &header, id).unwrap();
        verified.verify_row(thresholds, &header).is_some()
    };
    assert!(passes(encoding.chunk(id), header));
    assert!(!passes(encoding.chunk(id).without_row_path(), header));
    assert!(!passes(encoding.chunk(id), Header { prints: header.root, ..header }));
    let row_path = encoding.chunk(ValidatorId(4)).row_path;
    assert!(!passes(Chunk { row_path, ..encoding.chunk(id) }, header));
}

#[test]
fn a_codeword_with_garbage_for_padding_is_unclean_and_is_mended_by_its_prints() {
    let thresholds = Thresholds::of(7);
    let batch = Batch::of(["pay alice 10"]).unwrap();
    let (mut header, _) = header_of(thresholds, &batch);
    let chunks = chunks_of(thresholds, &[batch.bytes(), &b"garbage"[..]].concat());
    let verified: Vec<_> =
        commit_to(thresholds, &mut header, &chunks).into_iter().flatten().collect();
    assert_eq!(rebuild(thresholds, &header, &verified), Some(Err(Invalid::Root)));

    let fingerprinter = Fingerprinter::new(&Layout::new(thresholds, header.length), &header.root);
    let mut rows: Vec<_> = chunks.iter().map(|chunk| fingerprinter.row(chunk)).collect();
    for verdict in [Ok(batch), Err(Invalid::Prints)] {
        let tree = row_tree(&rows);
        header.prints = tree.root();
        let with_row = |it: &VerifiedChunk| {
            let chunk = Chunk { row_path: tree.path(it.holder().index()), ..it.chunk().clone() };
            chunk.verify(thresholds, &header, it.holder())?.verify_row(thresholds, &header)
        };
        let passed: Vec<_> = verified.iter().filter_map(with_row).collect();
        for chosen in passed.windows(thresholds.k) {
            assert_eq!(mend(thresholds, &header, chosen), Some(verdict.clone()));
        }
        rows[3][0] ^= 1;
    }
}

#[test]
fn a_chunk_counts_only_at_its_own_index_and_size() {
    let thresholds = Thresholds::of(4);
    let batch = Batch::of(["pay alice 10"]).unwrap();
    let (mut header, encoding) = header_of(thresholds, &batch);
    assert_eq!(encoding.chunk(ValidatorId(0)).verify(thresholds, &header, ValidatorId(1)), None);
    let mut chunks = chunks_of(thresholds, batch.bytes());
    // Its pages are under the root, but there is one too many.
    chunks[3] = vec![0; 128].into();
    let layout = Layout::new(thresholds, header.length);
    let leaf = |chunk: &Bytes| {
        let pages = Tree::new(chunk.chunks(layout.page_bytes).map(merkle::leaf).collect());
        merkle::leaf(&[&u64::from(header.length).to_be_bytes()[..], &pages.root().0].concat())
    };
    let tree = Tree::new(chunks.iter().map(leaf).collect());
    header.root = tree.root();
    let verifies = |id: ValidatorId| {
        let (data, path) = (chunks[id.index()].clone(), tree.path(id.index()));
        let chunk = Chunk { data, path, row_path: Vec::new() };
        chunk.verify(thresholds, &header, id).is_some()
    };
    assert_eq!(Vec::from_iter(thresholds.validators().map(verifies)), [true, true, true, false]);
}

/// Validators use one library and clients the other, so no size of cluster may be left to chance.
#[test]
fn both_libraries_make_the_same_parity_at_every_size_of_cluster() {
    let bytes: Vec<u8> = (0..40_000).map(|_| rand::random()).collect();
    for thresholds in Thresholds::SIZES.map(Thresholds::of) {
        let chunks = chunks_of(thresholds, &bytes);
        let (data, parity) = chunks.split_at(thresholds.k);
        let other = reed_solomon_simd::encode(data.len(), parity.len(), data).unwrap();
        assert!(other == parity, "they differ at n = {}", thresholds.n);
    }
}

#[test]
fn a_verified_chunk_counts_only_for_the_header_that_it_was_verified_against() {
    let thresholds = Thresholds::of(4);
    let [(header, ours), (other, theirs)] =
        ["pay alice 10", "pay carol 10"].map(|it| header_of(thresholds, &Batch::of([it]).unwrap()));
    let (one, two) = (ValidatorId(1), ValidatorId(2));
    let own = ours.chunk(one).verify(thresholds, &header, one).unwrap();
    let foreign = theirs.chunk(two).verify(thresholds, &other, two).unwrap();
    assert_eq!(rebuild(thresholds, &header, [&own, &foreign]), None);
    assert_eq!((own.holder(), own.chunk()), (one, &ours.chunk(one)));
    assert_eq!(own.into_chunk(), ours.chunk(one));
}

#[test]
fn the_largest_batch_is_valid_and_one_byte_more_is_not() {
    let thresholds = Thresholds::of(4);
    for extra in [0, 1] {
        let eighth = MAX_BATCH_BYTES / 8 - Batch::LENGTH_BYTES;
        let batch = Batch::of((0..8).map(|at| vec![7; eighth + if at == 0 { extra } else { 0 }]));
        let (header, encoding) = header_of(thresholds, batch.as_ref().unwrap());
        let verdict = check(thresholds, &header, batch.unwrap().bytes().clone());
        let chunk = encoding.chunk(ValidatorId(0)).verify(thresholds, &header, ValidatorId(0));
        assert_eq!([verdict.is_ok(), chunk.is_some()], [extra == 0; 2]);
    }
}

#[test]
fn a_batch_that_is_decoded_in_several_stripes_is_rebuilt() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (n, count) in [(4, 1000), (16, 2000), (128, 3000), (1000, 5000)] {
        let (thresholds, batch) = (Thresholds::of(n), random_batch(&mut rng, count));
        let (header, encoding) = header_of(thresholds, &batch);
        let verify =
            |id: &ValidatorId| encoding.chunk(*id).verify(thresholds, &header, *id).unwrap();
        let holders = Vec::from_iter(thresholds.validators());
        let chosen = Vec::from_iter(holders.sample(&mut rng, thresholds.k).map(verify));
        assert!(rebuild(thresholds, &header, &chosen) == Some(Ok(batch)), "with {n} validators");
    }
}
