//! Getting to a recent block without the blocks before it (rule O5).

use tidelog_core::{BlockNumber, Counting, FullBlock, Rules, codec};
use tidelog_protocol::Event;
use tidelog_protocol::wire::{Decision, LedgerMessage};

use crate::any;
use crate::harness::*;

const TARGET: BlockNumber = BlockNumber(100);

/// Blocks 99 and 100, of which the first keeps `kept` as its decision.
fn recent_blocks(kept: &Decision) -> [FullBlock; 2] {
    let mut parent = FullBlock::genesis(THRESHOLDS);
    parent.block.number = TARGET.minus(2);
    let child = |parent: &FullBlock, decision: &Decision| {
        parent.child(
            &Counting::NO_PAYERS,
            cut(1).digest(),
            None,
            Vec::new(),
            parent.tips.clone(),
            codec::encode(decision),
        )
    };
    let first = child(&parent, kept);
    let last = child(&first, &decision(100, &cut(1)));
    [first, last]
}

fn true_blocks() -> [FullBlock; 2] {
    recent_blocks(&decision(99, &cut(1)))
}

/// Validator 0 with W = 2 that has heard of block 100, and the peers that it asks for that.
fn behind(peers_ahead: &[u16]) -> (Solo, Vec<u16>) {
    let mut solo = Solo::with(Rules { window: 2, ..with_leaders() });
    for id in peers_ahead {
        solo.send(
            *id,
            LedgerMessage::Newest(TARGET, signer(*id).sign(&true_blocks()[1].block.statement())),
        );
    }
    let (answers, request) = (solo.wait(MOMENT), LedgerMessage::WantRecentBlocks(TARGET).into());
    let asked = answers.sent().filter(|it| it.message == request).flat_map(|it| it.to.iter());
    (solo, asked.map(|id| id.0).collect())
}

fn send_blocks(solo: &mut Solo, from: u16, blocks: [FullBlock; 2]) {
    blocks.into_iter().for_each(|it| solo.send(from, LedgerMessage::RecentBlock(Box::new(it))));
}

/// Whether it is at block 100 after this ack.
fn ack(solo: &mut Solo, from: u16, on: &FullBlock) -> bool {
    solo.tell(from, LedgerMessage::Ack(TARGET, signer(from).sign(&on.block.statement())));
    solo.summary().block == TARGET
}

#[test]
fn only_a_block_that_f_plus_one_claim_is_a_target() {
    assert!(behind(&[1]).1.is_empty());
    assert!(!behind(&[1, 2]).1.is_empty());
}

#[test]
fn w_blocks_and_f_plus_one_true_acks_on_the_last_make_a_new_head() {
    let ((mut solo, asked), [first, last]) = (behind(&OTHERS), true_blocks());
    send_blocks(&mut solo, asked[0], true_blocks());
    let acks = [(1, &last), (1, &last), (2, &first), (3, &last)];
    assert_eq!(acks.map(|(from, on)| ack(&mut solo, from, on)), [false, false, false, true]);

    solo.restart();
    assert_eq!(solo.summary().block, TARGET);
    let answers = solo.tell(1, LedgerMessage::WantRecentBlocks(TARGET));
    let served = [first, last].map(|it| LedgerMessage::RecentBlock(Box::new(it)));
    assert_eq!(Vec::from_iter(answers.ledger().cloned()), served);
}

#[test]
fn the_last_block_alone_is_not_enough() {
    let ((mut solo, asked), [_, last]) = (behind(&OTHERS), true_blocks());
    send_blocks(&mut solo, asked[0], [last.clone(), last.clone()]);
    assert!(!OTHERS.into_iter().any(|id| ack(&mut solo, id, &last)));
}

#[test]
fn every_recent_block_is_consistent_chained_and_decided() {
    let [first, last] = true_blocks();
    let mut locked = decision(99, &cut(1));
    locked.proof.certificate = lock_certificate(*locked.proof.ballot());
    let mut unchained = first.clone();
    unchained.block.parent = cut(1).digest();
    for (fault, first) in [
        (
            "a header that it does not commit to",
            FullBlock { headers: vec![opening(1, 1)], ..first },
        ),
        ("not the parent of the next", unchained),
        ("a lock certificate", recent_blocks(&locked)[0].clone()),
        ("another instance's decision", recent_blocks(&decision(98, &cut(1)))[0].clone()),
        ("another cut's decision", recent_blocks(&decision(99, &cut(2)))[0].clone()),
        (
            "another cut",
            recent_blocks(&Decision { cut: cut(2), ..decision(99, &cut(1)) })[0].clone(),
        ),
    ] {
        let (mut solo, asked) = behind(&OTHERS);
        send_blocks(&mut solo, asked[0], [first, last.clone()]);
        assert!(!OTHERS.into_iter().any(|id| ack(&mut solo, id, &last)), "{fault}");
        assert_eq!(solo.ignored(), asked[..1], "{fault}");
    }
}

/// A decision names a cut, and says nothing about the block that comes of it.
#[test]
fn a_recent_block_with_a_true_decision_needs_acks_on_its_contents() {
    let mut solo = Solo::with(Rules { window: 1, ..with_leaders() });
    let decision = decision(100, &cut(1));
    let mut parent = FullBlock::genesis(THRESHOLDS);
    parent.block.number = TARGET.minus(1);
    let [real, made_up] = [Vec::new(), vec![opening(1, 1)]].map(|headers| {
        parent.child(
            &Counting::NO_PAYERS,
            cut(1).digest(),
            None,
            headers,
            parent.tips.clone(),
            codec::encode(&decision),
        )
    });

    // Validator 0 tries again when a fast-forward fails.
    let mut fast_forwards_to = |block: &FullBlock| {
        let acks = OTHERS.map(|id| (id, signer(id).sign(&real.block.statement())));
        acks.into_iter().for_each(|(id, ack)| solo.send(id, LedgerMessage::Newest(TARGET, ack)));
        let request = LedgerMessage::WantRecentBlocks(TARGET).into();
        let asked = (0..100).find_map(|_| {
            solo.wait(MOMENT).sent().find(|it| it.message == request)?.to.iter().next()
        });
        solo.tell(asked.unwrap().0, LedgerMessage::RecentBlock(Box::new(block.clone())));
        acks.into_iter().for_each(|(id, ack)| _ = solo.tell(id, LedgerMessage::Ack(TARGET, ack)));
        solo.summary().block == TARGET
    };
    assert!(!fast_forwards_to(&made_up));
    assert!(fast_forwards_to(&real));
}

#[test]
fn an_own_batch_that_a_skipped_block_may_hold_is_sealed_again_only_if_that_block_lacks_it() {
    for is_ordered in [true, false] {
        let mut solo = Solo::with(Rules { window: 1, ..with_leaders() });
        let own = solo.submit(1, &[b"pay alice 10"]).offered();
        let mut blocks = vec![FullBlock::genesis(THRESHOLDS)];
        for number in 1..=20 {
            let parent = &blocks[blocks.len() - 1];
            let headers = match number {
                2 if is_ordered => own.clone(),
                3 => vec![opening(0, 2)],
                _ => Vec::new(),
            };
            let mut tips = parent.tips.clone();
            tips[0] = headers.last().map_or(tips[0], |it| it.tip());
            blocks.push(parent.child(
                &Counting::NO_PAYERS,
                cut(1).digest(),
                None,
                headers,
                tips,
                codec::encode(&decision(number, &cut(1))),
            ));
        }
        let head = blocks.pop().unwrap();
        let ack =
            |id| LedgerMessage::Newest(head.block.number, signer(id).sign(&head.block.statement()));
        OTHERS.into_iter().for_each(|id| solo.send(id, ack(id)));
        solo.wait(MOMENT);
        for id in OTHERS {
            solo.send(id, LedgerMessage::RecentBlock(Box::new(head.clone())));
            solo.send(id, ack(id));
        }
        let is_sealed = |answers: Answers| any!(answers.0.events, Event::Sealed(..));
        assert!(!is_sealed(solo.wait(SECOND)));
        assert_eq!(solo.summary().block, head.block.number);

        solo.disk
            .contents()
            .blocks
            .extend(blocks.into_iter().map(|it| (it.block.number, it.into())));
        let answers = solo.wait(SECOND);
        assert_eq!(any!(&answers.0.events, Event::Ordered { .. }), is_ordered);
        assert_eq!(is_sealed(answers), !is_ordered);
    }
}

#[test]
fn the_acks_may_come_before_the_blocks() {
    let ((mut solo, asked), [_, last]) = (behind(&OTHERS), true_blocks());
    assert!(![1, 2].into_iter().any(|id| ack(&mut solo, id, &last)));
    send_blocks(&mut solo, asked[0], true_blocks());
    solo.wait(MOMENT);
    assert_eq!(solo.summary().block, TARGET);
}

#[test]
fn those_whose_acks_are_missing_are_asked_again() {
    let ((mut solo, _), [_, last]) = (behind(&OTHERS), true_blocks());
    ack(&mut solo, 1, &last);
    let request = LedgerMessage::WantAck(TARGET).into();
    assert!(solo.wait(SECOND).sent().any(|it| it.message == request && it.to == set(&[2, 3])));
}
