//! Rules P7 and P8: a page proof is small, and each of the verifier's checks stops a lie that would
//! pass all the others.

use std::collections::BTreeSet;

use bytes::Bytes;
use proptest::prelude::*;
use tidelog_core::*;

use crate::fixture::{self, header_of};

const PAYMENT: &[u8] = b"pay alice 10";

fn payments(count: usize, bytes: usize) -> Batch {
    let payment = |number: usize| Vec::from_iter((0..bytes).map(|at| (number * 7 + at) as u8));
    Batch::of((0..count).map(payment)).unwrap()
}

proptest! {
    #[test]
    fn any_transactions_can_be_proven_together_and_then_each_alone(
        n in prop_oneof![4..20usize, Just(40), Just(128), Just(129), Just(1000)],
        sizes in prop::collection::vec(prop_oneof![9 => 1..300usize, 1 => 1..9000usize], 1..120),
        chosen in prop::collection::vec(any::<prop::sample::Index>(), 1..12),
    ) {
        let thresholds = Thresholds::of(n);
        let all = Vec::from_iter(sizes.iter().enumerate().map(|(at, size)| vec![at as u8; *size]));
        let batch = Batch::of(&all).unwrap();
        let (header, owner) = (header_of(thresholds, &batch).0, Pages::of(thresholds, &batch));
        let indices = Vec::from_iter(chosen.iter().map(|it| it.index(all.len()) as u32));
        let claim = |index: &u32| (*index, &all[*index as usize][..]);
        let proof = owner.prove(indices.clone()).unwrap();
        let client = proof.verify(thresholds, &header, indices.iter().map(claim)).unwrap();
        for index in BTreeSet::from_iter(indices) {
            let alone = client.prove([index]).unwrap();
            prop_assert_eq!(Some(alone.clone()), owner.prove([index]));
            prop_assert!(alone.verify(thresholds, &header, [claim(&index)]).is_ok());
        }
        prop_assert_eq!(owner.prove([batch.count()]), None);
    }
}

#[test]
fn a_payment_among_700_at_128_validators_takes_about_7_kb_and_half_of_them_no_more() {
    let pages = Pages::of(Thresholds::of(128), &payments(700, 250));
    let size = |indices| codec::encode(&pages.prove(indices).unwrap()).len();
    assert!((0..700).map(|index| size(index..index + 1)).sum::<usize>() / 700 < 7500);
    assert!(size(175..525) < 7500);
    assert!(size(0..700) < 3 * 700 + 200, "a client is not sent back what it submitted");
}

/// What a lying owner of four validators can commit to. Batches have up to 128 bytes, so there are two
/// data chunks, each of one page.
struct Liar {
    header: Header,
    chunks: Vec<Bytes>,
    path: Vec<Digest>,
    rows: Vec<Row>,
}

const FOUR: Thresholds = Thresholds { n: 4, f: 1, q: 3, k: 2 };

fn chunks_of(bytes: &[u8]) -> Vec<Bytes> {
    let encoding = Encoding::of(FOUR, bytes);
    FOUR.validators().map(|id| encoding.chunk(id).data).collect()
}

impl Liar {
    /// Puts `chunks` under `root`, and the rows of `fingerprinted` under `prints`.
    fn new(length: usize, count: u32, chunks: Vec<Bytes>, fingerprinted: &[Bytes]) -> Self {
        let layout = Layout::new(FOUR, length as u32);
        let tree = chunk_tree(&layout, &Vec::from_iter(chunks.iter().map(|it| &it[..])));
        let fingerprinter = Fingerprinter::new(&layout, &tree.root());
        let rows = Vec::from_iter(fingerprinted.iter().map(|chunk| fingerprinter.row(chunk)));
        let (length, root, prints) = (layout.length, tree.root(), row_tree(&rows).root());
        let header = Header { length, count, root, prints, ..header_of(FOUR, &Batch::default()).0 };
        Self { header, chunks, path: tree.path(0), rows }
    }

    /// Codes `bytes` truly, whatever they are.
    fn framing(count: u32, bytes: &[u8]) -> Self {
        Self::new(bytes.len(), count, chunks_of(bytes), &chunks_of(bytes))
    }

    /// Opens chunk 0, and claims that its bytes at `span` are the transaction at `index`.
    fn claim(&self, index: u32, span: std::ops::Range<usize>) -> Result<(), ProofError> {
        let (page, length) = (&self.chunks[0], self.header.length as usize);
        let rest = page.get(span.end..length.min(64)).unwrap_or_default();
        let proof = PageProof {
            bytes: [&page[..span.start], rest].concat().into(),
            path: self.path.clone(),
            fingerprints: if length > 64 { self.rows[1].clone().into() } else { Bytes::new() },
        };
        proof.verify(FOUR, &self.header, [(index, &page[span])]).map(drop)
    }
}

fn batch_paying(payment: &[u8]) -> Bytes {
    Batch::of([payment, &[7; 60]]).unwrap().bytes().clone()
}

#[test]
fn a_page_under_the_root_is_no_receipt_if_the_chunks_are_no_codeword() {
    let batch = batch_paying(PAYMENT);
    assert_eq!(Liar::framing(2, &batch).claim(0, 6..18), Ok(()));

    // Every validator would vote, and the batch would turn out invalid.
    let mut chunks = chunks_of(&batch);
    chunks[3] = vec![9; 64].into();
    let liar = Liar::new(batch.len(), 2, chunks.clone(), &chunks);
    assert_eq!(liar.claim(0, 6..18), Err(Invalid::Prints.into()));
}

#[test]
fn a_page_under_the_root_is_no_receipt_if_readers_will_mend_it_to_other_bytes() {
    let batch = batch_paying(b"pay carol 10");
    let mut chunks = chunks_of(&batch);
    chunks[0] = chunks_of(&batch_paying(PAYMENT)).remove(0);
    let liar = Liar::new(batch.len(), 2, chunks, &chunks_of(&batch));
    assert_eq!(liar.claim(0, 6..18), Err(Invalid::Prints.into()));
}

#[test]
fn a_receipt_stays_true_if_the_owner_lied_about_another_chunk() {
    let batch = batch_paying(PAYMENT);
    let mut chunks = chunks_of(&batch);
    chunks[1] = vec![9; 64].into();
    let liar = Liar::new(batch.len(), 2, chunks, &chunks_of(&batch));
    assert_eq!(liar.claim(0, 6..18), Ok(()));

    let layout = Layout::new(FOUR, liar.header.length);
    let tree = chunk_tree(&layout, &Vec::from_iter(liar.chunks.iter().map(|it| &it[..])));
    let verify = |id: ValidatorId| {
        let [path, row_path] = [&tree, &row_tree(&liar.rows)].map(|it| it.path(id.index()));
        let chunk = Chunk { data: liar.chunks[id.index()].clone(), path, row_path };
        chunk.verify(FOUR, &liar.header, id).unwrap()
    };
    let under_root = Vec::from_iter(FOUR.validators().map(verify));
    assert_eq!(rebuild(FOUR, &liar.header, &under_root), Some(Err(Invalid::Root)));
    let both =
        Vec::from_iter(under_root.into_iter().filter_map(|it| it.verify_row(FOUR, &liar.header)));
    for chosen in both.windows(FOUR.k) {
        assert_eq!(mend(FOUR, &liar.header, chosen).unwrap().unwrap().bytes(), &batch);
    }
}

#[test]
fn bytes_that_are_chosen_after_the_points_have_the_fingerprint_and_are_no_receipt() {
    let batch = batch_paying(&[1; 58]);
    let mut liar = Liar::framing(2, &batch);
    let fingerprinter =
        Fingerprinter::new(&Layout::new(FOUR, liar.header.length), &liar.header.root);
    // A page of the elements 0, 0, e and 0 has the fingerprint e·a and e·b, at the points a and b.
    let page = |elements: [&[u8]; 4]| [0, 8].map(|at| elements.map(|it| &it[at..at + 8]).concat());
    let (zero, one) = (&[0; 16][..], &1_u128.to_le_bytes()[..]);
    let times_points = |element| fingerprinter.row(&page([zero, zero, element, zero]).concat());
    let points = times_points(one);
    let (a, b) = points.split_at(16);
    let xor = |one: &[u8], other: &[u8]| Vec::from_iter(one.iter().zip(other).map(|(x, y)| x ^ y));
    let vanishing = page([zero, one, &xor(a, b), &times_points(a)[16..]]).concat();

    liar.chunks[0] = xor(&liar.chunks[0], &vanishing).into();
    assert_eq!(fingerprinter.row(&liar.chunks[0]), liar.rows[0]);
    assert_eq!(liar.claim(0, 6..64), Err(ProofError::Path("pages")));
}

#[test]
fn only_what_readers_take_for_a_transaction_has_a_receipt() {
    let liar = Liar::framing(3, b"\0\0\x03\0\0\0\0\0\x09\0\0\x01abcde");
    assert_eq!(liar.claim(0, 9..12), Ok(()));
    assert_eq!(liar.claim(0, 9..11), Err(ProofError::Elsewhere), "a part of one");
    assert_eq!(liar.claim(1, 12..12), Err(ProofError::Elsewhere), "an index of no bytes");
    assert_eq!(liar.claim(2, 12..21), Err(ProofError::Elsewhere), "one that ends in the padding");

    let liar = Liar::framing(1, b"\0\0\x03\0\0\x01a");
    assert_eq!(liar.claim(1, 6..7), Err(ProofError::Elsewhere), "an index beyond the count");
    let liar = Liar::framing(2, b"\0\0\x01\0\0\x01a");
    assert_eq!(liar.claim(0, 6..7), Err(Invalid::Header.into()), "more indices than fit");
}

#[test]
fn a_transaction_above_the_largest_has_no_receipt() {
    let body = vec![7; MAX_TRANSACTION_BYTES + 1];
    let bytes = Bytes::from([&(body.len() as u32).to_be_bytes()[1..], &body].concat());
    let (empty, _) = header_of(FOUR, &Batch::default());
    let header = Header { length: bytes.len() as u32, count: 1, root: Digest::of(b""), ..empty };
    assert_eq!(Pages::of(FOUR, &Batch::framed(&header, bytes).unwrap()).prove([0]), None);
}

#[test]
fn one_index_cannot_be_claimed_for_two_transactions_and_a_proof_is_of_something() {
    let batch = Batch::of([PAYMENT]).unwrap();
    let (header, proof) = (header_of(FOUR, &batch).0, Pages::of(FOUR, &batch).prove([0]).unwrap());
    let verify = |claims: &[&[u8]]| proof.verify(FOUR, &header, claims.iter().map(|it| (0, *it)));
    assert!(verify(&[PAYMENT, PAYMENT]).is_ok());
    assert_eq!(verify(&[PAYMENT, b"pay carol 10"]).err(), Some(ProofError::Elsewhere));
    assert_eq!(verify(&[]).err(), Some(ProofError::Elsewhere));
}

#[test]
fn each_part_of_a_proof_has_exactly_one_size() {
    let (thresholds, batch) = (Thresholds::of(16), payments(300, 100));
    let (header, pages) = (header_of(thresholds, &batch).0, Pages::of(thresholds, &batch));
    let (proof, payment) = (pages.prove([150]).unwrap(), batch.transactions().nth(150).unwrap());
    let error = |proof: PageProof| proof.verify(thresholds, &header, [(150, payment)]).err();
    let resized = |bytes: &Bytes, by: usize| {
        [bytes.slice(..bytes.len() - by), [bytes, &vec![0; by][..]].concat().into()]
    };
    for bytes in resized(&proof.bytes, 1) {
        assert_eq!(error(PageProof { bytes, ..proof.clone() }), Some(ProofError::Size("pages")));
    }
    for fingerprints in [1, 32].into_iter().flat_map(|by| resized(&proof.fingerprints, by)) {
        let found = error(PageProof { fingerprints, ..proof.clone() });
        assert_eq!(found, Some(ProofError::Size("fingerprints")));
    }
    for path in [proof.path[1..].to_vec(), [&proof.path[..], &[Digest::ZERO]].concat()] {
        assert_eq!(error(PageProof { path, ..proof.clone() }), Some(ProofError::Path("pages")));
    }
}

#[test]
fn true_pages_are_no_receipt_without_the_order_of_their_header_at_that_slot() {
    let log = fixture::log();
    let changed = |change: fn(&mut Slot, &mut OrderProof)| {
        let mut receipt = log.page_receipt.clone();
        let Proof::Pages { order, .. } = &mut receipt.proof else { panic!("a page receipt") };
        change(&mut receipt.slot, order);
        receipt.verify(&*log.committee).err()
    };
    let too_few = ProofError::TooFewAcks { held: 1, needed: 2 };
    assert_eq!(changed(|_, order| order.acks.truncate(1)), Some(too_few));
    assert_eq!(changed(|_, order| order.header.nonce.0[0] ^= 1), Some(ProofError::Path("header")));
    assert_eq!(changed(|slot, _| *slot = Slot(0)), Some(ProofError::Elsewhere));
}
