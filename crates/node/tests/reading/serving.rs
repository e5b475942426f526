//! What a peer can make a validator do by asking.

use tidelog_core::{BlockNumber, Slot, ValidatorId};
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::{Form, Message, Part, Question, Request, RequestId};

use crate::cluster::{Cluster, seconds};
use crate::validator::Manner;

fn from_liar(message: Message) -> Input {
    Input::Message { from: ValidatorId(3).into(), envelope: message.into() }
}

fn request(id: u64, question: Question) -> Input {
    from_liar(Message::Request(Request { id: RequestId(id), question }))
}

#[test]
fn a_flood_of_requests_is_served_only_as_far_as_the_line_is_long() {
    let mut cluster = Cluster::new(4);
    cluster.grow(1, 100_000).run_for(seconds(5));
    cluster[3].manner = Manner::Away;
    let before = cluster.network.up[0].carried;
    for id in 0..10_000 {
        cluster.tell(
            0,
            request(
                id,
                Question::Batches { form: Form::Chunk, slots: vec![Slot(0)], bytes: 60_000 },
            ),
        );
    }
    let served = (cluster.run_for(seconds(10)).network.up[0].carried - before) / 50_000;
    assert!((1..=32).contains(&served), "{served}");
}

#[test]
fn an_answer_is_no_larger_than_its_request_admits() {
    let mut cluster = Cluster::new(4);
    cluster.grow(1, 100_000).run_for(seconds(5));
    let before = cluster.network.up[0].carried;
    cluster.tell(
        0,
        request(
            0,
            Question::Batches { form: Form::Chunk, slots: vec![Slot(0); 1000], bytes: 60_000 },
        ),
    );
    assert!(cluster.run_for(seconds(2)).network.up[0].carried - before < 62_000);
}

#[test]
fn a_flood_of_wishes_for_acks_is_rationed() {
    let mut cluster = Cluster::new(4);
    cluster.grow(1, 100).run_for(seconds(5));
    let before = cluster[0].acks_sent;
    for _ in 0..1000 {
        cluster.tell(0, from_liar(Message::WantAck { slots: Slot(4), oldest: Slot(0) }));
        cluster.run_for(seconds(1) / 1000);
    }
    assert!((1..200).contains(&(cluster[0].acks_sent - before)));
}

#[test]
fn absurd_messages_do_no_harm() {
    let mut cluster = Cluster::new(4);
    let (far, last) = (Slot(u64::MAX), BlockNumber(u64::MAX));
    let questions = [
        Question::Batches { form: Form::Chunk, slots: vec![], bytes: 0 },
        Question::Batches { form: Form::Chunk, slots: vec![far, Slot(0)], bytes: 100 },
        Question::Batches { form: Form::Chunk, slots: vec![Slot(0)], bytes: u32::MAX },
        Question::Blocks { first: BlockNumber(0), last },
        Question::Blocks { first: last, last: BlockNumber(1) },
        Question::BlockHash(last),
        Question::Leaf { slot: far, slots: Slot(0) },
        Question::Leaf { slot: Slot(0), slots: far },
    ];
    for (id, question) in (0..).zip(questions) {
        cluster.grow(1, 1000).tell(0, request(id, question.clone()));
        let bytes = vec![255; 100_000].into();
        let question = question.digest();
        let part = Part { id: RequestId(id), question, serial: 0, offset: 0, last: true, bytes };
        cluster.tell(0, from_liar(Message::Part(part)));
        cluster.tell(0, from_liar(Message::WantAck { slots: far.minus(id), oldest: Slot(0) }));
        cluster.tell(0, from_liar(Message::WantAck { slots: Slot(0), oldest: far }));
        cluster.tell(0, Input::Connected(ValidatorId(u16::MAX).into()));
    }
    cluster.run_for(seconds(3)).assert_has_log(0);
}
