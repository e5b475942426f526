//! Signing checkpoints, collecting acks on them, and proving slots with them (rules C1 to C5).

use tidelog_core::{Checkpoint, Leaf, Slot, ValidatorId};
use tidelog_protocol::retrieval::{Event, Input};
use tidelog_protocol::wire::retrieval::{Answer, Holding, Message, Question};

use crate::harness::*;
use crate::{any, find};

const WANT_ACK: Message = Message::WantAck { slots: Slot(1), oldest: Slot(1) };

fn payment() -> Stored {
    Stored::of(b"pay alice 10")
}

/// The leaf that says that the payment's batch is invalid.
fn invalid() -> Leaf {
    Leaf { contents: None, ..payment().leaf() }
}

/// The checkpoint of a log with this one leaf.
fn checkpoint(leaf: Leaf) -> Checkpoint {
    Checkpoint { slots: Slot(1), root: leaf.hash() }
}

fn ack(signed_by: u16, leaf: Leaf) -> Message {
    Message::Ack(checkpoint(leaf), signer(signed_by).sign(&checkpoint(leaf).statement()))
}

/// Validator 0 that has retrieved the payment from its own disk.
fn up_to_date() -> Reader {
    let mut reader = Reader::new(payment().header);
    reader.own = Holding::Whole(payment().batch.bytes().clone());
    reader
}

fn asked(sent: Vec<(u16, Message)>) -> Vec<u16> {
    sent.into_iter().filter(|(_, message)| *message == WANT_ACK).map(|(to, _)| to).collect()
}

#[test]
fn a_request_for_an_ack_waits_until_the_prefix_is_durable() {
    let mut reader = up_to_date();
    reader.appends_fail = true;
    reader.send(2, WANT_ACK);
    reader.send(3, Message::WantAck { slots: Slot(2), oldest: Slot(2) });
    assert!(!any!(reader.wait(5 * SECOND), (_, Message::Ack(..))));

    reader.appends_fail = false;
    let mut sent = reader.wait(5 * SECOND);
    sent.retain(|(_, message)| matches!(message, Message::Ack(..)));
    assert_eq!(sent, [(2, ack(0, payment().leaf()))]);
}

#[test]
fn acks_are_collected_only_for_a_proof_and_f_plus_one_certify_a_checkpoint() {
    let (mut reader, leaf) = (up_to_date(), payment().leaf());
    assert_eq!(asked(reader.wait(60 * SECOND)), [0; 0]);
    reader.input(Input::Prove(Slot(0)));
    assert_eq!(asked(reader.wait(MOMENT)), OTHERS);
    assert!(!any!(&reader.events, Event::Certified(_)));

    reader.send(1, ack(1, leaf));
    reader.wait(MOMENT);
    let certified = find!(&reader.events, Event::Certified(it) => (it.checkpoint, it.acks.len()));
    assert_eq!(certified, Some((checkpoint(leaf), 2)));
}

#[test]
fn a_false_ack_and_an_ack_on_another_root_do_not_count() {
    let mut reader = up_to_date();
    reader.input(Input::Prove(Slot(0)));
    reader.wait(SECOND);
    reader.send(1, ack(3, payment().leaf()));
    reader.send(2, ack(2, invalid()));
    reader.send(4, ack(3, payment().leaf()));
    reader.wait(SECOND);
    assert!(!any!(&reader.events, Event::Certified(_)));
}

#[test]
fn those_that_have_not_signed_are_asked_again_on_a_new_connection_and_after_a_while() {
    let mut reader = up_to_date();
    reader.input(Input::Prove(Slot(0)));
    reader.wait(MOMENT);
    reader.send(1, ack(1, invalid()));
    [1, 2].into_iter().for_each(|id| reader.input(Input::Connected(ValidatorId(id).into())));
    assert_eq!(asked(reader.wait(MOMENT)), [2]);
    assert_eq!(asked(reader.wait(60 * SECOND))[..2], [2, 3]);
}

/// Validator 0 that cannot get the batch, once validators 1 and 2 have signed `signed`. Then all
/// peers show `shown` as the leaf.
fn lagging(signed: Leaf, shown: Leaf) -> Reader {
    let mut reader = Reader::new(payment().header);
    reader.input(Input::Prove(Slot(0)));
    reader.wait(MOMENT);
    [1, 2].into_iter().for_each(|id| reader.send(id, ack(id, signed)));
    reader.run(10 * SECOND, |_, question| match question {
        Question::Leaf { .. } => Answer::Leaf(shown, Vec::new()),
        _ => Answer::Holdings(vec![Holding::Missing]),
    });
    reader
}

#[test]
fn a_slot_that_is_not_retrieved_is_proved_by_a_leaf_under_f_plus_one_acks() {
    let leaf = payment().leaf();
    let reader = lagging(leaf, leaf);
    let proof = find!(&reader.events, Event::Proved(it) => it).unwrap();
    assert!(proof.leaf == leaf && proof.verify(&*verifier(with_leaders())).is_ok());
    assert!(reader.entry().is_none() && !any!(&reader.events, Event::Certified(_)));

    assert!(!any!(lagging(leaf, invalid()).events, Event::Proved(_)));
}
