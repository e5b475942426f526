//! What a reader makes of the body of a slot (rule O7), whatever the batch's owner has done.

use bytes::Bytes;
use tidelog_core::*;

use crate::fixture;

/// How an owner departs from the rules. Either flaw is in the first chunk, which then gets no vote.
#[derive(Clone, Copy)]
pub struct Flaws {
    pub garbage_leaf: bool,
    pub false_row: bool,
}

pub const MENDED: Flaws = Flaws { garbage_leaf: true, false_row: false };
pub const INVALID: Flaws = Flaws { garbage_leaf: true, false_row: true };
pub const FALSE_PRINTS: Flaws = Flaws { garbage_leaf: false, false_row: true };

/// The header of `batch` with `flaws`, and all its chunks.
pub fn disperse(n: usize, batch: &Batch, flaws: Flaws) -> (Header, Vec<(ValidatorId, Chunk)>) {
    let thresholds = Thresholds::of(n);
    let layout = Layout::new(thresholds, batch.bytes().len() as u32);
    let encoding = Encoding::of(thresholds, batch.bytes());
    let codeword: Vec<_> = thresholds.validators().map(|id| encoding.chunk(id).data).collect();
    let mut data = codeword.clone();
    if flaws.garbage_leaf {
        data[0] = data[0].iter().map(|byte| !byte).collect();
    }
    let tree = chunk_tree(&layout, &data.iter().map(|it| &it[..]).collect::<Vec<_>>());
    let fingerprinter = Fingerprinter::new(&layout, &tree.root());
    let mut rows: Vec<_> = codeword.iter().map(|chunk| fingerprinter.row(chunk)).collect();
    rows[0][0] ^= u8::from(flaws.false_row);
    let rows = row_tree(&rows);
    let commitment = Commitment { root: tree.root(), prints: rows.root() };
    let header = Header::after(&Tip::none(ValidatorId(0)), batch, commitment, Digest::ZERO);
    let chunk = |(id, data): (ValidatorId, Bytes)| {
        (id, Chunk { data, path: tree.path(id.index()), row_path: rows.path(id.index()) })
    };
    (header, thresholds.validators().zip(data).map(chunk).collect())
}

fn judge(header: &Header, body: Body) -> Result<Option<Batch>, ProofError> {
    body.judge(Thresholds::of(7), Slot(0), header)
}

#[test]
fn any_k_chunks_with_both_paths_give_the_verdict_of_the_validators() {
    let batch = fixture::log().batch;
    let valid = Some(batch.clone());
    for (flaws, verdict) in [(MENDED, valid.clone()), (INVALID, None), (FALSE_PRINTS, valid)] {
        let (header, chunks) = disperse(7, &batch, flaws);
        for three in chunks[1..].windows(3) {
            assert_eq!(judge(&header, Body::Chunks(three.into())), Ok(verdict.clone()));
        }
    }
}

#[test]
fn a_mended_batch_is_not_made_invalid_by_a_chunk_that_no_voter_would_take() {
    let (header, chunks) = disperse(7, &fixture::log().batch, MENDED);
    assert_eq!(judge(&header, Body::Chunks(chunks[..3].into())), Err(ProofError::Path("chunk")));
}

#[test]
fn fewer_than_k_different_chunks_prove_nothing() {
    let (header, chunks) = disperse(7, &fixture::log().batch, INVALID);
    let twice = vec![chunks[1].clone(), chunks[2].clone(), chunks[2].clone()];
    assert_eq!(judge(&header, Body::Chunks(twice)), Err(ProofError::Size("chunks")));
}

#[test]
fn a_leaf_vouches_for_exactly_its_slot_and_its_transactions() {
    let batch = Batch::of(["pay alice 10", "pay bob 20"]).unwrap();
    let (header, _) = disperse(7, &batch, MENDED);
    let with = |slot, verdict: Verdict, bytes: &Bytes| {
        let leaf = Leaf::new(Slot(slot), &header, SlotKind::Legacy, SlotTime::Unknown, &verdict);
        let tree = merkle::Tree::new(vec![leaf.hash(); 2]);
        let checkpoint = Checkpoint { slots: Slot(2), root: tree.root() };
        let log = CheckpointProof { checkpoint, acks: vec![], leaf, path: tree.path(0) };
        judge(&header, Body::Checkpoint { log, batch: bytes.clone() })
    };
    let other = Batch::of(["pay alice 20", "pay bob 10"]).unwrap();
    assert_eq!(with(0, Ok(batch.clone()), batch.bytes()), Ok(Some(batch.clone())));
    assert_eq!(with(0, Ok(batch.clone()), other.bytes()), Err(ProofError::Elsewhere));
    assert_eq!(with(0, Err(Invalid::Prints), &Bytes::new()), Ok(None));
    assert_eq!(with(1, Err(Invalid::Prints), &Bytes::new()), Err(ProofError::Elsewhere));
}

#[test]
fn a_reader_can_make_page_receipts_from_an_honest_owners_batch_only() {
    let batch = fixture::log().batch;
    let has_pages = |flaws| Pages::under(Thresholds::of(7), &disperse(7, &batch, flaws).0, &batch);
    assert!(has_pages(Flaws { garbage_leaf: false, false_row: false }).is_some());
    assert!(has_pages(FALSE_PRINTS).is_none() && has_pages(MENDED).is_none());
}
