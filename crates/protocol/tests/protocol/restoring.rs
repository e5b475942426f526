//! Getting the own chunk of a batch back after a loss (rule S7).

use std::cell::RefCell;

use tidelog_core::{Slot, ValidatorId};
use tidelog_protocol::retrieval::{Entry, Event};
use tidelog_protocol::wire::retrieval::{Form, Holding, Message};

use crate::find;
use crate::harness::*;

const PAYMENT: &[u8] = b"pay alice 10";
const ME: ValidatorId = ValidatorId(0);

/// Validator 0 after a loss, to which these `helpers` say that they have the batch whole.
fn helped_by(stored: &Stored, helpers: &[u16]) -> Reader {
    let mut reader = Reader::restoring(stored.header);
    reader.peers_have_whole = Slot(0)..Slot(1);
    helpers.iter().for_each(|id| reader.send(*id, Message::Progress));
    reader
}

fn rebuilt(reader: &Reader) -> Option<Entry> {
    find!(&reader.events, Event::Recalled(entries) => entries[0].clone())
}

#[test]
fn it_asks_one_mirror_for_its_own_chunk_and_nobody_for_more() {
    let (stored, asked) = (Stored::of(PAYMENT), RefCell::new(Vec::new()));
    let mut reader = helped_by(&stored, &[4, 5]);
    let peers = |peer: ValidatorId, form| {
        asked.borrow_mut().push((peer.0, form));
        Holding::Chunk(stored.chunks[0].clone())
    };
    reader.run(60 * SECOND, holding(peers));
    assert_eq!((asked.take(), &reader.kept[..]), (vec![(4, Form::Coded(ME))], &stored.chunks[..1]));
}

#[test]
fn it_goes_past_any_number_of_helpers_that_lie_to_one_that_does_not() {
    let stored = Stored::of(PAYMENT);
    let mut reader = helped_by(&stored, &[4, 5, 6, 7, 8, 2]);
    let peers = |peer: ValidatorId, _| match peer.0 {
        2 => Holding::Chunk(stored.chunks[0].clone()),
        4 => Holding::Chunk(stored.chunks[1].clone()),
        5 => Holding::Other(ValidatorId(1), stored.chunks[1].clone()),
        6 => Stored::of(b"pay carol 10").voted(ME, Form::BothPaths(ME)),
        _ => Holding::Missing,
    };
    reader.run(SECOND, holding(peers));
    assert_eq!((&reader.kept[..], rebuilt(&reader)), (&stored.chunks[..1], None));
}

/// With the path to the root alone, nobody could ever judge the batch by this chunk.
#[test]
fn a_chunk_without_its_second_path_restores_nothing_and_k_chunks_are_kept_instead() {
    let stored = Stored::unclean(PAYMENT, true);
    let mut reader = helped_by(&stored, &[4]);
    let peers = |peer: ValidatorId, form| match form {
        Form::Coded(owner) => stored.chunk(owner),
        _ if peer.0 == 4 => Holding::Missing,
        _ => stored.voted(peer, form),
    };
    reader.run(10 * SECOND, holding(peers));
    assert!(reader.kept.is_empty() && reader.entry().is_none());
    assert!(rebuilt(&reader).unwrap().evidence.unwrap().holds(THRESHOLDS));
}

#[test]
fn with_no_helper_it_rebuilds_the_batch_but_first_gives_one_time_to_speak_up() {
    let stored = Stored::of(PAYMENT);
    let peers = |peer, form| match form {
        Form::Coded(_) => Holding::Chunk(stored.chunks[0].clone()),
        _ => stored.voted(peer, form),
    };
    let mut alone = Reader::restoring(stored.header);
    alone.run(5 * SECOND, holding(peers));
    assert_eq!(rebuilt(&alone).unwrap().batch.as_ref(), Some(&stored.batch));

    let mut reader = Reader::restoring(stored.header);
    reader.run(SECOND, holding(peers));
    reader.peers_have_whole = Slot(0)..Slot(1);
    reader.send(4, Message::Progress);
    reader.run(5 * SECOND, holding(peers));
    assert_eq!((&reader.kept[..], rebuilt(&reader)), (&stored.chunks[..1], None));
}
