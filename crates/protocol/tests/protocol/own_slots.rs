//! Learning the slots of own batches from the peers, when their blocks were skipped (rule O5).

use tidelog_core::{
    Ack, BlockNumber, Counting, FullBlock, Header, OrderProof, Rules, Slot, ValidatorId, codec,
};
use tidelog_protocol::Event;
use tidelog_protocol::wire::LedgerMessage;

use crate::harness::*;
use crate::{any, find};

fn child_with(parent: &FullBlock, headers: &[Header]) -> FullBlock {
    let mut tips = parent.tips.clone();
    headers.iter().for_each(|header| tips[header.lane.index()] = header.tip());
    let decision = codec::encode(&decision(parent.block.number.next().0, &cut(1)));
    parent.child(&Counting::NO_PAYERS, cut(1).digest(), None, headers.to_vec(), tips, decision)
}

/// Validator 0 that has fast-forwarded over the first block, which has its opening and its payment.
fn skipped() -> (Solo, FullBlock) {
    let mut solo = Solo::with(Rules { window: 1, ..with_leaders() });
    let own = solo.submit(1, &[b"pay alice 10"]).offered();
    skip(solo, own)
}

fn skip(mut solo: Solo, own: Vec<tidelog_core::Header>) -> (Solo, FullBlock) {
    let first = child_with(&FullBlock::genesis(THRESHOLDS), &own);
    let head = (1..20).fold(first.clone(), |parent, _| child_with(&parent, &[]));
    let ack =
        |id| LedgerMessage::Newest(head.block.number, signer(id).sign(&head.block.statement()));
    OTHERS.into_iter().for_each(|id| solo.send(id, ack(id)));
    solo.wait(MOMENT);
    for id in OTHERS {
        solo.send(id, LedgerMessage::RecentBlock(Box::new(head.clone())));
        solo.send(id, ack(id));
    }
    let question = LedgerMessage::WantSlot(own[1].id(), BlockNumber(0));
    assert!(!solo.wait(SECOND).ledger().any(|it| *it == question));
    assert!(solo.wait(2 * SECOND).ledger().any(|it| *it == question));
    (solo, first)
}

/// The answer that the payment is in the second slot of `block`, with the ack of `by`.
fn answer(by: u16, block: &FullBlock) -> OrderProof {
    let signature = signer(by).sign(&block.block.statement());
    block.prove(Slot(1), vec![Ack { signer: ValidatorId(by), signature, epoch: 0 }]).unwrap()
}

fn saved_after(solo: &mut Solo, from: u16, answer: OrderProof) -> Option<OrderProof> {
    let events = solo.tell(from, LedgerMessage::Slot(Box::new(answer))).0.events;
    let saved = find!(&events, Event::Saved(proof) => proof.clone());
    assert_eq!(any!(&events, Event::Ordered { .. }), saved.is_some());
    saved
}

#[test]
fn f_plus_one_equal_answers_settle_the_batch_and_no_liar_adds_to_them() {
    let lies: [fn(&FullBlock) -> OrderProof; 4] = [
        |block| OrderProof { slot: Slot(0), ..answer(1, block) },
        |block| OrderProof { path: Vec::new(), ..answer(1, block) },
        |block| answer(2, block),
        |block| OrderProof { acks: answer(1, &other(block)).acks, ..answer(1, block) },
    ];
    fn other(block: &FullBlock) -> FullBlock {
        let mut other = block.clone();
        other.block.number = BlockNumber(2);
        other
    }
    for lie in lies {
        let (mut solo, block) = skipped();
        assert_eq!(saved_after(&mut solo, 1, lie(&block)), None);
        assert_eq!(saved_after(&mut solo, 2, answer(2, &block)), None);
        assert_eq!(saved_after(&mut solo, 2, answer(2, &block)), None);
        let proof = saved_after(&mut solo, 3, answer(3, &block)).expect("two honest answers");
        assert_eq!((proof.slot, proof.verify(&*verifier(with_leaders()))), (Slot(1), Ok(())));
    }
}

#[test]
fn it_tells_a_peer_the_slot_of_each_of_that_peers_ordered_batches_and_of_no_other() {
    let (mut solo, lane) = (Solo::with(with_leaders()), chain(1, 1, 8));
    for header in &lane[..7] {
        solo.order(&[*header]);
        solo.order(&[]);
    }
    let mut slot_for = |from, header: &Header, searched| {
        let answers = solo.tell(from, LedgerMessage::WantSlot(header.id(), BlockNumber(searched)));
        find!(answers.ledger(), LedgerMessage::Slot(proof) => proof.slot.0)
    };
    let slots = Vec::from_iter(lane.iter().map(|header| slot_for(1, header, 0)));
    assert_eq!(slots, Vec::from_iter((0..7).map(Some).chain([None])));
    assert_eq!([slot_for(2, &lane[0], 0), slot_for(1, &lane[0], u64::MAX)], [None; 2]);
}

#[test]
fn an_owner_accepts_nothing_while_over_half_its_allowance_is_in_doubt() {
    let mut rules = Rules { window: 1, ..with_leaders() };
    rules.default_quota.unordered_bytes = 4_000_000;
    let (mut solo, mut own) = (Solo::with(rules), Vec::new());
    for ticket in 0..3 {
        own.extend(solo.submit(ticket, &[&vec![ticket as u8; 700_000]]).offered());
        own.extend(solo.wait(SECOND).offered());
    }
    own.sort_by_key(|it| it.id());
    own.dedup();
    assert_eq!(own.len(), 4);
    let (mut solo, block) = skip(solo, own);
    assert!(any!(solo.submit(3, &[b"one more"]).0.events, Event::Refused { .. }));

    (1..3).for_each(|id| solo.send(id, LedgerMessage::Slot(Box::new(answer(id, &block)))));
    solo.wait(SECOND);
    assert!(any!(solo.submit(4, &[b"one more"]).0.events, Event::Accepted { .. }));
}
