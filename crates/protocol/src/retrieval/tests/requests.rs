//! Rule R10: which parts count towards an answer.

use tidelog_core::{
    BlockNumber, Digest, FullBlock, Leaf, Peer, Slot, Thresholds, ValidatorId, codec,
};

use crate::retrieval::requests::{Received, Requests};
use crate::wire::retrieval::{Answer, Form, Holding, Part, Question, Request, RequestId};

const PEER: Peer = Peer::Validator(ValidatorId(2));
const ID: RequestId = RequestId(0);

fn about(slot: u64) -> Question {
    Question::Batches { form: Form::Chunk, slots: vec![Slot(slot)], bytes: 100 }
}

fn asking(question: Question) -> Requests {
    let mut requests = Requests::new(0);
    requests.open(PEER, &Request { id: ID, question });
    requests
}

fn whole(question: &Question, answer: &Answer) -> Part {
    let (question, bytes) = (question.digest(), codec::encode(answer));
    Part { id: ID, question, serial: 0, offset: 0, last: true, bytes }
}

#[test]
fn an_answer_counts_only_for_the_question_that_it_names() {
    let (mut requests, invalid) =
        (asking(about(1)), Answer::Holdings(vec![Holding::Invalid(None)]));
    assert!(requests.handle_part(PEER, whole(&about(0), &invalid)).is_none());
    let received = requests.handle_part(PEER, whole(&about(1), &invalid));
    assert!(matches!(received, Some(Received::Complete)));
}

#[test]
fn the_parts_of_two_answers_to_one_question_are_not_joined() {
    let mut requests = asking(about(0));
    let part = whole(&about(0), &Answer::Holdings(vec![Holding::Missing]));
    let start = Part { last: false, bytes: part.bytes.slice(..1), ..part.clone() };
    let end = Part { offset: 1, bytes: part.bytes.slice(1..), ..part };
    assert!(matches!(requests.handle_part(PEER, start), Some(Received::Part)));
    assert!(requests.handle_part(PEER, Part { serial: 1, ..end.clone() }).is_none());
    assert!(matches!(requests.handle_part(PEER, end), Some(Received::Complete)));
}

/// The byte at `offset` of an answer of three bytes.
fn byte(serial: u64, offset: usize) -> Part {
    let part = whole(&about(0), &Answer::Holdings(vec![Holding::Missing]));
    let (last, bytes) = (offset + 1 == part.bytes.len(), part.bytes.slice(offset..=offset));
    Part { serial, offset: offset as u32, last, bytes, ..part }
}

#[test]
fn a_newer_answer_takes_the_place_of_one_that_broke_off_once_for_each_repetition() {
    let mut requests = asking(about(0));
    assert!(matches!(requests.handle_part(PEER, byte(5, 0)), Some(Received::Part)));
    assert!(requests.handle_part(PEER, byte(6, 0)).is_none());
    requests.repeat(PEER, ID);
    assert!(requests.handle_part(PEER, byte(4, 0)).is_none());
    assert!(matches!(requests.handle_part(PEER, byte(6, 0)), Some(Received::Again)));
    assert!(requests.handle_part(PEER, byte(7, 0)).is_none());
    assert!(requests.handle_part(PEER, byte(5, 1)).is_none());
    assert!(matches!(requests.handle_part(PEER, byte(6, 1)), Some(Received::Part)));
    assert!(matches!(requests.handle_part(PEER, byte(6, 2)), Some(Received::Complete)));
}

#[test]
fn an_answer_that_was_only_slow_goes_on_after_a_repetition() {
    let mut requests = asking(about(0));
    requests.handle_part(PEER, byte(0, 0));
    requests.repeat(PEER, ID);
    requests.handle_part(PEER, byte(0, 1));
    assert!(matches!(requests.handle_part(PEER, byte(0, 2)), Some(Received::Complete)));
}

#[test]
fn an_answer_is_taken_only_if_its_kind_and_its_count_fit_the_question() {
    let (number, slot) = (BlockNumber(1), Slot(0));
    let holdings = |count| Answer::Holdings(vec![Holding::Missing; count]);
    let blocks = |count| Answer::Blocks(vec![FullBlock::genesis(Thresholds::of(4)); count]);
    let leaf = Answer::Leaf(
        Leaf {
            time: Default::default(),
            slot,
            header: Digest::ZERO,
            contents: None,
            kind: Default::default(),
        },
        Vec::new(),
    );
    let fitting = [
        (about(0), holdings(1)),
        (Question::Blocks { first: BlockNumber(0), last: number }, blocks(2)),
        (Question::BlockHash(number), Answer::BlockHash(Digest::ZERO)),
        (Question::Leaf { slot, slots: slot.next() }, leaf),
    ];
    for (question, own) in &fitting {
        let is_taken = |answer: &Answer| {
            let received = asking(question.clone()).handle_part(PEER, whole(question, answer));
            matches!(received, Some(Received::Complete))
        };
        assert!(is_taken(&Answer::Nothing));
        assert!(![holdings(0), holdings(2), blocks(3)].iter().any(is_taken), "{question:?}");
        assert!(fitting.iter().all(|(_, answer)| is_taken(answer) == (answer == own)));
    }
}
