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
    body.judge(Thresholds::of(7), header)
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

/// A server may send any chunks of any of these batches, with or without their second paths. Or it may send the
/// bytes that were coded, or those that were dispersed.
#[test]
fn no_choice_of_chunks_or_bytes_changes_a_verdict() {
    let (thresholds, batch) = (Thresholds::of(7), fixture::log().batch);
    let (valid, honest) = (Some(batch.clone()), Flaws { garbage_leaf: false, false_row: false });
    let kinds = [(honest, &valid), (FALSE_PRINTS, &valid), (MENDED, &valid), (INVALID, &None)];
    let dispersed = kinds.map(|(flaws, _)| disperse(7, &batch, flaws));
    for ((flaws, verdict), (header, own)) in kinds.into_iter().zip(&dispersed) {
        let (mut bodies, data) = (Vec::new(), own[..thresholds.k].iter());
        for ((_, chunks), set) in dispersed.iter().flat_map(|it| (0..128).map(move |set| (it, set)))
        {
            let some = || chunks.iter().filter(|(id, _)| set >> id.0 & 1 == 1).cloned();
            bodies.push(Body::Chunks(some().collect()));
            bodies.push(Body::Chunks(some().map(|(id, it)| (id, it.without_row_path())).collect()));
        }
        let as_dispersed = data.flat_map(|(_, it)| it.data.clone()).take(batch.bytes().len());
        bodies.push(Body::Batch(as_dispersed.collect()));
        let found = Vec::from_iter(bodies.into_iter().filter_map(|it| judge(header, it).ok()));
        assert!(!found.is_empty() && found.iter().all(|found| found == verdict));
        let passes_for_clean = judge(header, Body::Batch(batch.bytes().clone())).is_ok();
        assert_eq!(passes_for_clean, !flaws.garbage_leaf);
    }
}

#[test]
fn a_reader_can_make_page_receipts_from_an_honest_owners_batch_only() {
    let batch = fixture::log().batch;
    let has_pages = |flaws| Pages::under(Thresholds::of(7), &disperse(7, &batch, flaws).0, &batch);
    assert!(has_pages(Flaws { garbage_leaf: false, false_row: false }).is_some());
    assert!(has_pages(FALSE_PRINTS).is_none() && has_pages(MENDED).is_none());
}
