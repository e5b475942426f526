//! What a seat's former holder has told retrieval does not add to the words of today's liars (rule H7).

use tidelog_core::{Protocol, Rules, Slot, ValidatorId};
use tidelog_protocol::retrieval::{Event, Input};
use tidelog_protocol::wire::retrieval::{Envelope, Holding, Legacy, Message};

use crate::harness::*;

const EXPELLED: ValidatorId = ValidatorId(3);

#[test]
fn the_claim_of_an_expelled_liar_does_not_count_towards_a_release() {
    let stored = Stored::of(b"pay alice 10");
    let rules = Rules { protocol: Protocol::UNSIGNED, ..with_leaders() };
    let mut reader = Reader::under(rules, stored.header);
    let is_believed_after = |reader: &mut Reader, seat: ValidatorId| {
        let legacy = Legacy { end: Some(Slot(99)), confirmed: Slot(99), released: Slot(99) };
        let envelope = Envelope { legacy, ..Message::Progress.into() };
        reader.input(Input::Message { from: seat.into(), envelope });
        reader.wait(5 * SECOND);
        reader.events.iter().any(|it| matches!(it, Event::Legacy(it) if it.confirmed > Slot(0)))
    };
    // With nothing left to fetch, no answer replaces a claim.
    reader.run(SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert!(!is_believed_after(&mut reader, EXPELLED));
    reader.input(Input::NewHolders([EXPELLED].into_iter().collect()));
    assert!(!is_believed_after(&mut reader, ValidatorId(2)));
    assert!(is_believed_after(&mut reader, ValidatorId(1)));
}

#[test]
fn the_verdict_of_an_expelled_liar_does_not_help_to_call_a_sound_batch_invalid() {
    let stored = Stored::of(b"pay alice 10");
    let mut reader = Reader::new(stored.header);
    let said_by = |liar| {
        holding(move |peer, _| if peer == liar { Holding::Invalid(None) } else { Holding::Missing })
    };
    reader.run(30 * SECOND, said_by(EXPELLED));
    reader.input(Input::NewHolders([EXPELLED].into_iter().collect()));
    reader.run(60 * SECOND, said_by(ValidatorId(2)));
    assert_eq!(reader.entry(), None);
    reader.run(60 * SECOND, holding(|peer, form| stored.voted(peer, form)));
    assert_eq!(reader.entry().unwrap().leaf, stored.leaf());
}

/// A new disk names the k-th highest end that it has heard, and counts one that it has not as infinite.
#[test]
#[should_panic(expected = "known issue")]
fn a_liar_and_a_new_disk_that_repeats_its_end_confirm_no_legacy_slots() {
    let stored = Stored::of(b"pay alice 10");
    let rules = Rules { protocol: Protocol::UNSIGNED, ..with_leaders() };
    let learnt_from = |ends: &[(u16, Slot)]| {
        let mut reader = Reader::under(rules.clone(), stored.header);
        reader.run(SECOND, holding(|peer, form| stored.voted(peer, form)));
        for (seat, end) in ends {
            let legacy = Legacy { end: Some(*end), ..Legacy::default() };
            let envelope = Envelope { legacy, ..Message::Progress.into() };
            reader.input(Input::Message { from: ValidatorId(*seat).into(), envelope });
        }
        reader.wait(5 * SECOND);
        let legacy = |event: &Event| if let Event::Legacy(it) = event { Some(*it) } else { None };
        reader.events.iter().rev().find_map(legacy).unwrap()
    };
    let (true_end, lie) = (Slot(0), Slot(99));
    let of_new_disk = learnt_from(&[(1, true_end), (2, true_end), (3, lie)]).end.unwrap();
    let confirmed = learnt_from(&[(1, true_end), (2, of_new_disk), (3, lie)]).confirmed;
    assert_eq!(confirmed, true_end, "known issue: one lie counts twice");
}
