//! Batches that no bytes code to: mended or invalid, and always from k chunks
//! (rules F6, R2 and R6).

use tidelog_core::{Header, Slot, ValidatorId};
use tidelog_protocol::wire::retrieval::{Form, Holding, Message};

use crate::harness::*;

const PAYMENT: &[u8] = b"pay alice 10";
const LIAR: ValidatorId = ValidatorId(1);

/// What a validator gives for `form` if it keeps the chunks with these `numbers`, which rise.
fn keeping(stored: &Stored, numbers: [u16; 2], peer: ValidatorId, form: Form) -> Holding {
    let next = numbers.into_iter().find(|it| *it >= form.owner(peer).0).unwrap_or(numbers[0]);
    let chunk = stored.chunks[usize::from(next)].clone();
    let chunk = if form.has_both_paths() { chunk } else { chunk.without_row_path() };
    match ValidatorId(next) {
        _ if form == Form::Whole => Holding::Missing,
        next if next == form.owner(peer) => Holding::Chunk(chunk),
        next => Holding::Other(next, chunk),
    }
}

#[test]
fn a_batch_is_mended_if_its_rows_are_a_codeword_and_the_chunks_are_the_evidence_either_way() {
    for mended in [true, false] {
        let stored = Stored::unclean(PAYMENT, mended);
        let mut reader = Reader::new(stored.header);
        reader.run(SECOND, holding(|peer, form| stored.voted(peer, form)));
        let entry = reader.entry().unwrap();
        assert_eq!(entry.batch.as_ref(), mended.then_some(&stored.batch));
        assert_eq!(entry.leaf.contents.is_some(), mended);

        let mut evidence = entry.evidence.clone().unwrap();
        assert!(evidence.holds(THRESHOLDS));
        evidence.header = Stored::of(PAYMENT).header;
        assert!(!evidence.holds(THRESHOLDS), "it can be turned against an honest batch");
        (evidence.header, _) = (entry.header, evidence.chunks.pop());
        assert!(!evidence.holds(THRESHOLDS), "fewer than k prove nothing");
    }
}

#[test]
fn a_garbage_leaf_under_the_root_does_not_make_a_mended_batch_invalid() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = Reader::new(stored.header);
    reader.own = stored.voted(ValidatorId(0), Form::BothPaths(ValidatorId(0)));
    reader.run(SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

#[test]
fn a_chunk_without_a_good_second_path_does_not_block_a_later_copy_with_one() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = Reader::new(stored.header);
    let one_path = |peer: ValidatorId, form| match peer.0 {
        1 => stored.chunk(peer),
        2 => stored.voted(peer, form),
        _ => Holding::Missing,
    };
    reader.run(10 * SECOND, holding(one_path));
    assert_eq!(reader.entry(), None);

    let both = |peer: ValidatorId, form| match peer.0 {
        1 => stored.voted(peer, form),
        _ => Holding::Missing,
    };
    reader.run(60 * SECOND, holding(both));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

#[test]
fn the_whole_bytes_of_a_mended_batch_prove_nothing() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = Reader::new(stored.header);
    reader.peers_have_whole = Slot(0)..Slot(1);
    OTHERS.into_iter().for_each(|id| reader.send(id, Message::Progress));
    let only_whole = |_, form| match form {
        Form::Whole => Holding::Whole(stored.batch.bytes().clone()),
        _ => Holding::Missing,
    };
    reader.run(5 * SECOND, holding(only_whole));
    assert_eq!(reader.entry(), None);
    reader.run(60 * SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

#[test]
fn one_validator_that_keeps_any_k_chunks_is_enough_beside_a_liar_that_repeats_one() {
    for mended in [true, false] {
        let stored = Stored::unclean(PAYMENT, mended);
        // If the batch is mended, chunk 0 has no second path.
        let pairs = [[1, 2], [1, 3], [2, 3], [0, 1], [0, 2], [0, 3]];
        for &numbers in &pairs[..if mended { 3 } else { 6 }] {
            let mut reader = Reader::new(stored.header);
            let peers = |peer: ValidatorId, form| match peer {
                LIAR => keeping(&stored, [numbers[0]; 2], peer, form),
                ValidatorId(2) => keeping(&stored, numbers, peer, form),
                _ => Holding::Missing,
            };
            reader.run(5 * SECOND, holding(peers));
            let entry = reader.entry().unwrap_or_else(|| panic!("not judged by {numbers:?}"));
            assert_eq!(entry.batch.as_ref(), mended.then_some(&stored.batch));
            assert!(entry.evidence.as_ref().unwrap().holds(THRESHOLDS));
        }
    }
}

#[test]
fn a_chunk_under_another_number_counts_for_nothing() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = Reader::new(stored.header);
    let peers =
        |peer: ValidatorId, _| Holding::Other(ValidatorId(peer.0 + 1), stored.chunks[2].clone());
    reader.run(60 * SECOND, holding(peers));
    assert_eq!(reader.entry(), None);
}

#[test]
fn broken_framing_leaves_a_batch_valid_with_empty_indices() {
    // As two indices, this has one of 12 bytes that overruns it, and one that is far too long.
    let stored = Stored::of(PAYMENT);
    let mut reader = Reader::new(Header { count: 2, ..stored.header });
    reader.run(SECOND, holding(|peer, form| stored.voted(peer, form)));
    let batch = reader.entry().unwrap().batch.as_ref().unwrap();
    assert_eq!(Vec::from_iter(batch.transactions()), [b""; 2]);
}
