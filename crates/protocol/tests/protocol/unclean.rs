//! Batches that no bytes code to: mended or invalid, from chunks or on the word of those who have
//! judged them (rules F6, R2 and R6).

use tidelog_core::{Batch, Header, Leaf, Recoding, Slot, SlotKind, SlotTime, ValidatorId};
use tidelog_protocol::wire::retrieval::{Form, Holding, Message, Recoded};

use crate::harness::*;

const PAYMENT: &[u8] = b"pay alice 10";
const LIAR: ValidatorId = ValidatorId(1);

/// What `holder` gives for `form` once it has read the batch as `stored`, and is released from it.
fn released(stored: &Stored, holder: ValidatorId, form: Form) -> Holding {
    recoded(stored, stored.leaf(), holder, form)
}

/// The same if its disk has this `leaf`, and its archive a chunk of `archived`.
fn recoded(archived: &Stored, leaf: Leaf, holder: ValidatorId, form: Form) -> Holding {
    let recoding = Recoding::of(THRESHOLDS, archived.batch.bytes(), holder);
    let recoded = Box::new(Recoded { leaf: leaf.hash(), recoding });
    Holding::Mended(None, (form == Form::Unclean).then_some(recoded))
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
        let recoding = Recoding::of(THRESHOLDS, stored.batch.bytes(), ValidatorId(0));
        assert_eq!(entry.recoding, mended.then_some(recoding.into()));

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
    reader.own = stored.voted(ValidatorId(0), Form::Unclean);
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
fn it_takes_f_plus_one_validators_or_the_own_log_to_call_a_batch_invalid() {
    let header = Stored::unclean(PAYMENT, false).header;
    let said_by = |last: u16| {
        holding(
            move |peer, _| if peer.0 <= last { Holding::Invalid(None) } else { Holding::Missing },
        )
    };
    let mut reader = Reader::new(header);
    reader.run(30 * SECOND, said_by(1));
    assert_eq!(reader.entry(), None);
    reader.run(60 * SECOND, said_by(2));
    assert_eq!(reader.entry().unwrap().leaf.contents, None);

    let mut reader = Reader::new(header);
    reader.own = Holding::Invalid(None);
    reader.wait(SECOND);
    assert_eq!(reader.entry().unwrap().leaf.contents, None);
}

#[test]
fn f_validators_cannot_send_the_reader_of_a_clean_batch_after_second_paths() {
    let stored = Stored::of(PAYMENT);
    let mut reader = Reader::new(stored.header);
    let peers = |peer, form| {
        assert_ne!(form, Form::Unclean);
        if peer == LIAR { Holding::Mended(None, None) } else { Holding::Missing }
    };
    reader.run(30 * SECOND, holding(peers));
    reader.run(60 * SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

#[test]
fn a_released_batch_is_rebuilt_only_under_a_root_that_k_validators_give_with_their_own_chunks() {
    let (stored, forged) = (Stored::unclean(PAYMENT, true), Stored::of(b"pay carol 10"));
    let mut reader = Reader::new(stored.header);
    // The liar gives chunks of other bytes: its own, and then that of validator 3.
    for holder in [LIAR, ValidatorId(3)] {
        let peers = |peer: ValidatorId, form| match peer.0 {
            1 => released(&forged, holder, form),
            2 => released(&stored, peer, form),
            _ => Holding::Missing,
        };
        reader.run(30 * SECOND, holding(peers));
        assert_eq!(reader.entry(), None);
    }
    reader.run(
        60 * SECOND,
        holding(|peer, form| released(if peer == LIAR { &forged } else { &stored }, peer, form)),
    );
    let entry = reader.entry().unwrap();
    assert_eq!((entry.batch.as_ref(), entry.leaf), (Some(&stored.batch), stored.leaf()));
    assert!(entry.recoding.is_some() && entry.evidence.is_none());
}

/// The archives of honest validators are forged, and the liar may name the leaf of the forgery.
#[test]
fn a_forged_recoding_misleads_nobody_however_many_give_it() {
    let (stored, forged) = (Stored::unclean(PAYMENT, true), Stored::of(b"pay carol 10"));
    let false_leaf = Leaf::new(
        Slot(0),
        &stored.header,
        SlotKind::Legacy,
        SlotTime::Unknown,
        &Ok(forged.batch.clone()),
    );
    for liars_leaf in [stored.leaf(), false_leaf] {
        let mut reader = Reader::new(stored.header);
        let leaf = |peer| if peer == LIAR { liars_leaf } else { stored.leaf() };
        reader.run(60 * SECOND, holding(|peer, form| recoded(&forged, leaf(peer), peer, form)));
        assert_eq!(reader.entry(), None);
    }
}

/// A liar's batch ends with bytes of no transaction, which no leaf covers, and archives have others there.
#[test]
fn forged_recodings_that_give_the_true_leaf_change_no_transaction() {
    let plain = Stored::of(PAYMENT);
    let ending_with = |filler: &[u8]| {
        let bytes = [plain.batch.bytes(), filler].concat();
        let header = Header { length: bytes.len() as u32, ..plain.header };
        Stored::of_batch(Batch::framed(&header, bytes.into()).unwrap())
    };
    let (stored, forged) = (ending_with(b"filler").spoilt(true), ending_with(b"forged"));
    let mut reader = Reader::new(stored.header);
    reader.run(60 * SECOND, holding(|peer, form| recoded(&forged, stored.leaf(), peer, form)));
    let entry = reader.entry().unwrap();
    assert_eq!(entry.leaf, stored.leaf());
    assert_eq!(Vec::from_iter(entry.batch.as_ref().unwrap().transactions()), [PAYMENT]);
}

#[test]
fn k_true_recodings_are_found_behind_k_forged_ones() {
    let (stored, forged) = (Stored::unclean(PAYMENT, true), Stored::of(b"pay carol 10"));
    let me = ValidatorId(0);
    for other in OTHERS {
        let held = |id: ValidatorId, form| {
            let archived = if id == me || id.0 == other { &forged } else { &stored };
            recoded(archived, stored.leaf(), id, form)
        };
        let mut reader = Reader::new(stored.header);
        reader.own = held(me, Form::Unclean);
        reader.run(60 * SECOND, holding(held));
        assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
    }
}

#[test]
fn a_voter_that_gave_its_chunk_is_asked_again_in_case_it_has_judged_the_batch_since() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = Reader::new(stored.header);
    // Both are voters in the first pass. Validator 2 is released before the second.
    let before = |peer: ValidatorId, form| match (peer.0, form) {
        (2, Form::Unclean) => released(&stored, peer, form),
        (1 | 2, _) => stored.voted(peer, form),
        _ => Holding::Missing,
    };
    reader.run(5 * SECOND, holding(before));
    assert_eq!(reader.entry(), None);

    let after = |peer: ValidatorId, form| match peer.0 {
        1 | 2 => released(&stored, peer, form),
        _ => Holding::Missing,
    };
    reader.run(60 * SECOND, holding(after));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

/// With the liar silent, there are at first neither k chunks nor f + 1 verdicts.
#[test]
fn a_signer_that_gives_only_its_stored_chunk_at_first_is_asked_again_for_its_verdict() {
    for mended in [true, false] {
        let stored = Stored::unclean(PAYMENT, mended);
        let mut reader = Reader::new(stored.header);
        let peers = |peer: ValidatorId, form| match (peer.0, form) {
            (1, _) => Holding::Missing,
            (2, Form::Chunk) => stored.chunk(peer),
            _ if mended => released(&stored, peer, form),
            _ => Holding::Invalid(None),
        };
        reader.run(60 * SECOND, holding(peers));
        assert_eq!(reader.entry().unwrap().batch.as_ref(), mended.then_some(&stored.batch));
    }
}

#[test]
fn f_validators_cannot_make_a_valid_batch_invalid_however_often_they_say_so() {
    for stored in [Stored::of(PAYMENT), Stored::unclean(PAYMENT, true)] {
        let mut reader = Reader::new(stored.header);
        let peers = |voters: u16| {
            let stored = &stored;
            holding(move |peer, form| match peer {
                LIAR => Holding::Invalid(None),
                _ if peer.0 <= voters => stored.voted(peer, form),
                _ => Holding::Missing,
            })
        };
        reader.run(60 * SECOND, peers(2));
        assert_eq!(reader.entry(), None);
        reader.run(60 * SECOND, peers(3));
        assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
    }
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
