//! From decisions to blocks, and what peers may ask about them (rules O1 to O4, L10 and V1).

use std::sync::Arc;

use tidelog_core::{BlockNumber, Digest, FullBlock, Header, Height, Slot, Tip, ValidatorId};
use tidelog_protocol::wire::{Cut, Decision, LedgerMessage, Message, ViewMessage};
use tidelog_protocol::{Event, Input, Outgoing};

use crate::harness::*;
use crate::{any, find};

fn blocks(answers: &Answers) -> Vec<Arc<FullBlock>> {
    answers.0.events.iter().filter_map(|it| find!([it], Event::Block(it) => it.clone())).collect()
}

#[test]
fn slots_go_lane_after_lane_and_block_i_starts_with_lane_i() {
    let mut solo = Solo::with(with_leaders());
    let [a, b, c] = [1, 2, 3].map(|lane| chain(lane, 1, 4));
    solo.order(&[a[0], a[1], b[0], c[0]]);
    solo.order(&[a[2], b[1], b[2], c[1]]);

    assert_eq!(solo.block(1).headers, [a[0], a[1], b[0], c[0]]);
    assert_eq!(solo.block(2).headers, [b[1], b[2], c[1], a[2]]);
    assert_eq!(solo.block(2).tips[1..], [a[2], b[2], c[1]].map(|it| it.tip()));
    assert_eq!(solo.block(2).block.parent, solo.block(1).block.hash());
    assert_eq!(solo.summary().ordered, Slot(8));
}

#[test]
fn a_lower_tip_and_a_tie_keep_the_ordered_tip() {
    let mut solo = Solo::with(with_leaders());
    let lane = chain(1, 2, 2);
    let fork = offer_after(&lane[0].tip(), b"a fork").signed.header;
    solo.order(&lane);
    for stale in [lane[0], fork, chain(1, 1, 5)[4]] {
        let block = blocks(&solo.order(&[stale])).remove(0);
        assert_eq!((block.headers.len(), block.tips[1]), (0, lane[1].tip()));
    }
}

#[test]
fn a_higher_generation_is_ordered_from_its_opening_and_fences_its_owner() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&chain(1, 1, 3));
    solo.order(&chain(1, 2, 2));
    assert_eq!(solo.block(2).headers, chain(1, 2, 2));
    assert_eq!([1, 2].map(|it| solo.block(it).fences.of(ValidatorId(1)).0), [0, 2]);
}

#[test]
fn a_fence_spoils_certificates_from_w_blocks_later() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[opening(3, 1)]);
    solo.order(&[opening(3, 2)]);
    let header = child(&opening(2, 1));
    let mut votes_in = |instance, as_of| {
        solo.propose_in(instance, 1, &cut_at(&[header]));
        let shown =
            ViewMessage::Cut(led(cut_at(&[header])), vec![certificate_as_of(header, as_of)]);
        let answers = solo.say_in(instance, 1, shown);
        solo.restart();
        OTHERS.into_iter().for_each(|id| _ = solo.ack(id, 2));
        answers.has_lock_vote()
    };
    assert_eq!([votes_in(5, 1), votes_in(6, 1), votes_in(6, 2)], [true, false, true]);
}

#[test]
fn a_certificate_that_a_fence_has_spoilt_is_not_proposed() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[opening(3, 1)]);
    solo.order(&[opening(3, 2)]);
    assert_eq!(solo.announce(2, certificate_as_of(opening(2, 1), 1)).proposed(), None);
    assert!(solo.announce(2, certificate_as_of(opening(2, 1), 2)).proposed().is_some());
}

#[test]
fn a_cut_names_the_leaders_of_the_instance_w_later() {
    let mut solo = Solo::with(with_leaders());
    solo.decide(1, &cut(3), &[]);
    solo.decide(2, &cut(2), &[]);
    for (instance, leader, other) in [(5, 3, 1), (6, 2, 3)] {
        OTHERS.into_iter().for_each(|id| _ = solo.ack(id, 2));
        assert!(solo.propose_in(instance, leader, &cut(1)).has_lock_vote());
        assert!(!solo.propose_in(instance, other, &cut(1)).has_lock_vote());
        solo.restart();
    }
}

#[test]
fn decisions_become_blocks_in_order_and_the_newest_is_acked() {
    let mut solo = Solo::with(with_leaders());
    assert!(blocks(&solo.decide(2, &cut(1), &[])).is_empty());
    let answers = solo.decide(1, &cut(2), &[]);
    assert_eq!(blocks(&answers), [solo.block(1), solo.block(2)]);
    let ack = signer(0).sign(&solo.block(2).block.statement());
    assert_eq!(answers.ledger().last(), Some(&LedgerMessage::Newest(BlockNumber(2), ack)));
}

#[test]
fn a_missing_cut_and_missing_headers_are_asked_for_and_recognised_by_their_digests() {
    let mut solo = Solo::with(with_leaders());
    let lane = chain(1, 1, 3);
    let decided = cut_at(&lane[2..]);
    let other_cut = Decision { cut: cut(2), ..decision(1, &decided) };
    let answers = solo.tell(1, LedgerMessage::Decided(Box::new(other_cut), Vec::new()));
    assert!(answers.ledger().any(|it| *it == LedgerMessage::WantCut(FIRST, decided.digest())));

    let wants = |tip: Tip| LedgerMessage::WantHeaders(FIRST, vec![tip]);
    assert!(
        solo.tell(2, LedgerMessage::Cut(FIRST, decided))
            .ledger()
            .any(|it| *it == wants(lane[2].tip()))
    );
    let fork = offer_after(&lane[0].tip(), b"a fork").signed.header;
    solo.tell(2, LedgerMessage::Headers(FIRST, vec![lane[2], fork]));
    assert!(solo.wait(2 * SECOND).ledger().any(|it| *it == wants(lane[1].tip())));
    solo.tell(3, LedgerMessage::Headers(FIRST, vec![lane[1]]));
    assert_eq!(solo.block(1).headers, lane);
}

/// Voters who have block 1 do not look at a tip below it (rule A2), so a leader can put anything
/// there. To a validator that is still behind, that tip looks new.
#[test]
fn a_stale_tip_that_borrows_a_digest_does_not_change_a_laggards_block() {
    let mut solo = Solo::with(with_leaders());
    let honest = opening(2, 1);
    let stale = Tip { digest: honest.digest(), ..opening(1, 1).tip() };
    solo.decide(2, &Cut { tips: vec![stale, honest.tip()], ..cut(1) }, &[]);
    solo.decide(1, &cut_at(&[opening(1, 2)]), &[opening(1, 2)]);
    assert_eq!(solo.block(2).headers, [honest]);
}

#[test]
fn headers_are_served_from_its_votes_and_then_from_the_block() {
    let mut solo = Solo::with(with_leaders());
    let lane = chain(1, 1, 2);
    solo.make_offer(empty_offer(lane[1]));
    let served = |solo: &mut Solo| {
        let answers = solo.tell(2, LedgerMessage::WantHeaders(FIRST, vec![lane[1].tip()]));
        find!(answers.ledger(), LedgerMessage::Headers(FIRST, it) => it.clone())
    };
    assert_eq!(served(&mut solo), Some(vec![lane[1], lane[0]]));
    solo.order(&[lane[0], lane[1], opening(2, 1)]);
    assert_eq!(served(&mut solo), Some(lane.clone()));
}

#[test]
fn old_blocks_are_served_from_the_disk_as_acks_cuts_and_sixteen_decisions() {
    let mut solo = Solo::with(with_leaders());
    (0..20).for_each(|_| _ = solo.order(&[]));
    solo.restart();
    let ack = signer(0).sign(&solo.block(1).block.statement());
    let mut ask = |request| Vec::from_iter(solo.tell(2, request).ledger().cloned());

    assert_eq!(ask(LedgerMessage::WantAck(FIRST)), [LedgerMessage::Ack(FIRST, ack)]);
    assert_eq!(ask(LedgerMessage::WantAck(BlockNumber(21))), []);
    assert_eq!(
        ask(LedgerMessage::WantCut(FIRST, cut(1).digest())),
        [LedgerMessage::Cut(FIRST, cut(1))]
    );
    let decided = |it| LedgerMessage::Decided(Box::new(decision(it, &cut(1))), Vec::new());
    assert_eq!(
        ask(LedgerMessage::WantDecisions(BlockNumber(2))),
        Vec::from_iter((2..18).map(decided))
    );
}

#[test]
fn an_ack_beyond_its_head_makes_it_ask_that_peer_for_decisions() {
    let mut solo = Solo::with(with_leaders());
    solo.send(2, LedgerMessage::Newest(FIRST, signer(2).sign(&leaving(0, None))));
    let (answers, request) = (solo.wait(SECOND), LedgerMessage::WantDecisions(FIRST).into());
    assert!(answers.sent().any(|it| it.message == request && it.to == set(&[2])));
    assert_eq!(solo.summary().cluster_block, BlockNumber(0), "one peer may be lying");
}

#[test]
fn a_slot_is_proved_by_f_plus_one_true_acks_of_different_validators() {
    let mut solo = Solo::with(with_leaders());
    solo.decide(1, &cut_at(&[opening(1, 1)]), &[]);
    solo.decide(2, &cut(1), &[]);
    solo.input(Input::Prove { slot: Slot(0), block: FIRST });
    assert!(any!(solo.wait(MOMENT).ledger(), LedgerMessage::WantAck(FIRST)));
    assert!(any!(solo.wait(SECOND).ledger(), LedgerMessage::WantAck(FIRST)));

    let mut proof_after = |from, signed_by| {
        let ack = signer(signed_by).sign(&solo.block(1).block.statement());
        find!(solo.tell(from, LedgerMessage::Ack(FIRST, ack)).0.events, Event::Saved(it) => it)
    };
    assert_eq!(proof_after(1, 0), None);
    let proof = proof_after(2, 2).unwrap();
    assert_eq!((proof.header, proof.acks.len()), (opening(1, 1), 2));
    assert!(proof.verify(&*verifier(with_leaders())).is_ok());
    assert_eq!(solo.ignored(), [1]);
}

#[test]
fn a_stale_tip_does_not_lead_a_laggard_down_an_endless_chain() {
    let mut solo = Solo::with(with_leaders());
    let lowest = Header { height: Height(2), parent: Digest::ZERO, ..opening(1, 1) };
    let chain =
        Vec::from_iter(std::iter::successors(Some(lowest), |it| Some(child(it))).take(50_000));
    let stale = cut_at(&chain[chain.len() - 1..]);

    let feed = || chain.rchunks(1000).for_each(|part| _ = solo.decide(2, &stale, part));
    let growth = allocation_counter::measure(feed).bytes_current;
    assert!(growth < 1_500_000, "{growth} more bytes are in use");
}

#[test]
fn a_decided_instance_gets_no_vote_and_no_second_decision_is_looked_at() {
    let mut solo = Solo::with(with_leaders());
    (0..4).for_each(|_| _ = solo.order(&[]));
    solo.decide(7, &cut(1), &[]);
    solo.order(&[]);
    assert_eq!([7, 8].map(|it| solo.propose_in(it, 1, &cut(1)).has_lock_vote()), [false, true]);
    for instance in [5, 7] {
        let mut false_one = decision(instance, &cut(2));
        false_one.proof.certificate.votes = votes(&[1], leaving(0, None));
        solo.tell(2, LedgerMessage::Decided(Box::new(false_one), Vec::new()));
    }
    assert!(solo.ignored().is_empty());
}

#[test]
fn recent_blocks_and_their_acks_prove_a_slot_with_neither_the_disk_nor_a_question() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[opening(1, 1)]);
    (0..3).for_each(|_| _ = solo.order(&[]));
    solo.disk.contents().blocks.clear();
    solo.input(Input::Prove { slot: Slot(0), block: FIRST });
    let answers = solo.wait(MOMENT);
    assert!(any!(&answers.0.events, Event::Saved(_)) && answers.ledger().count() == 0);
}

#[test]
fn an_ack_that_was_asked_for_does_not_set_its_signer_back() {
    let mut solo = Solo::with(with_leaders());
    for id in [1, 2] {
        let signature = signer(id).sign(&leaving(0, None));
        solo.send(id, LedgerMessage::Newest(BlockNumber(3), signature));
        solo.send(id, LedgerMessage::Ack(FIRST, signature));
    }
    assert_eq!(solo.summary().cluster_block, BlockNumber(3));
}

#[test]
fn owners_and_askers_get_an_ack_at_once_and_the_others_only_the_newest_at_intervals() {
    let mut solo = Solo::with(with_leaders());
    solo.send(3, LedgerMessage::WantAck(FIRST));
    let told = |answers: Answers| {
        let ack = |it: &Outgoing| match it.message {
            Message::Ledger(LedgerMessage::Newest(number, _)) => Some((number.0, it.to.clone())),
            _ => None,
        };
        Vec::from_iter(answers.sent().filter_map(ack))
    };
    for (number, cut) in [(1, cut(1)), (2, cut_at(&[opening(2, 1)])), (3, cut(1))] {
        solo.send(1, LedgerMessage::Decided(Box::new(decision(number, &cut)), Vec::new()));
    }
    let at_once = [(1, set(&OTHERS)), (2, set(&[2, 3])), (3, set(&[3]))];
    assert_eq!(told(solo.wait(MOMENT / 10)), at_once);
    assert_eq!(told(solo.wait(MOMENT)), [(3, set(&[1, 2]))]);
}

#[test]
fn acks_on_the_newest_block_are_asked_for_unless_they_come_by_themselves() {
    let mut solo = Solo::with(with_leaders());
    let asks = |(number, lane): (u64, u16)| {
        solo.decide(number, &cut_at(&[opening(lane, 1)]), &[]);
        solo.input(Input::Prove { slot: Slot(number - 1), block: BlockNumber(number) });
        any!(solo.wait(MOMENT).ledger(), LedgerMessage::WantAck(_))
    };
    assert_eq!([(1, 0), (2, 1), (3, 2)].map(asks), [false, true, false]);
}
