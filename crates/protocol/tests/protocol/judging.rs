//! From chunks or bytes to an entry of the log (rules R1 to R3 and F6).

use tidelog_core::{Digest, Header, Slot, ValidatorId};
use tidelog_protocol::retrieval::Event;
use tidelog_protocol::wire::retrieval::{Form, Holding, Message};

use crate::any;
use crate::harness::*;

#[test]
fn k_true_chunks_rebuild_a_batch_and_one_is_not_enough() {
    let (stored, other) = (Stored::of(b"pay alice 10"), Stored::of(b"pay bob 10"));
    let mut reader = Reader::new(stored.header);
    // Validator 2 sends the chunk of validator 1 as its own, and 3 sends one of another batch.
    let lying = |peer: ValidatorId, _| {
        if peer.0 < 3 { stored.chunk(ValidatorId(1)) } else { other.chunk(peer) }
    };
    reader.run(5 * SECOND, holding(lying));
    assert_eq!(reader.entry(), None);

    reader.run(60 * SECOND, holding(|peer, form| stored.chunk(form.owner(peer))));
    let entry = reader.entry().unwrap();
    assert_eq!((entry.batch.as_ref(), entry.leaf), (Some(&stored.batch), stored.leaf()));
    assert_eq!((&entry.evidence, entry.downloaded), (&None, stored.header.length as usize));
}

#[test]
fn its_own_chunk_or_batch_is_used_first() {
    let stored = Stored::of(&[7; 997]);
    for (own, downloaded) in
        [(stored.chunk(ValidatorId(0)), 500), (Holding::Whole(stored.batch.bytes().clone()), 0)]
    {
        let mut reader = Reader::new(stored.header);
        reader.own = own;
        reader.run(SECOND, holding(|peer, form| stored.chunk(form.owner(peer))));
        assert_eq!(reader.entry().unwrap().downloaded, downloaded);
    }
}

#[test]
fn a_clean_batch_is_valid_whatever_its_prints_and_needs_no_second_path() {
    let stored = Stored::of(b"pay alice 10");
    let mut reader = Reader::new(Header { prints: Digest::of(b"false"), ..stored.header });
    reader.run(
        SECOND,
        holding(|peer, form| {
            assert_ne!(form, Form::Unclean);
            stored.chunk(form.owner(peer))
        }),
    );
    let entry = reader.entry().unwrap();
    assert_eq!((entry.batch.as_ref(), &entry.recoding), (Some(&stored.batch), &None));
}

#[test]
fn whole_bytes_count_if_they_pass_and_prove_nothing_if_they_fail() {
    let (stored, other) = (Stored::of(b"pay alice 10"), Stored::of(b"pay carol 10"));
    for (whole, is_true) in [(&stored, true), (&other, false)] {
        let mut reader = Reader::new(stored.header);
        reader.peers_have_whole = Slot(0)..Slot(1);
        OTHERS.into_iter().for_each(|id| reader.send(id, Message::Progress));
        let only_whole = |_, form| match form {
            Form::Whole => Holding::Whole(whole.batch.bytes().clone()),
            _ => Holding::Missing,
        };
        reader.run(5 * SECOND, holding(only_whole));
        assert_eq!(reader.entry().is_some(), is_true);
        reader.run(60 * SECOND, holding(|peer, form| stored.chunk(form.owner(peer))));
        assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
    }
}

#[test]
fn a_slot_is_retrieved_only_once_it_is_durable() {
    let mut reader = Reader::new(opening(1, 1));
    reader.appends_fail = true;
    reader.wait(5 * SECOND);
    assert!(reader.entry().is_none() && !any!(&reader.events, Event::Retrieved(_)));

    reader.appends_fail = false;
    reader.wait(5 * SECOND);
    assert!(reader.entry().is_some() && any!(&reader.events, Event::Retrieved(_)));
}
