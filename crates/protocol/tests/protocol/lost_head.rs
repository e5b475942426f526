//! A start that has all its records, and lacks one of its recent blocks (rule K2).

use std::sync::Arc;

use tidelog_core::{BlockNumber, FullBlock, Slot};
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::{LedgerMessage, RecoveryMessage};

use crate::harness::*;
use crate::{any, find};

const HEAD: u64 = 5;

/// Validator 0 after five blocks, of which the second has fenced it, and the last W = 4 of them.
fn at_the_head() -> (Solo, Vec<Arc<FullBlock>>) {
    let mut solo = Solo::with(with_leaders());
    (1..=2).for_each(|generation| _ = solo.order(&[opening(0, generation)]));
    (3..=HEAD).for_each(|_| _ = solo.order(&[]));
    let recent = (2..=HEAD).map(|number| solo.block(number)).collect();
    (solo, recent)
}

/// Starts it without one block. Its peers know no forgotten stamp, and some make `claims` of a block.
fn restart_without(solo: &mut Solo, lost: u64, claims: &[u64]) {
    let statement = solo.block(HEAD).block.statement();
    solo.disk.contents().blocks.remove(&BlockNumber(lost));
    let questions = solo.reboot().unwrap();
    let nonce = find!(questions.recovery(), RecoveryMessage::WantStamp(it) => *it).unwrap();
    OTHERS.into_iter().for_each(|id| solo.send(id, RecoveryMessage::YourStamp(nonce, None)));
    for (id, claim) in OTHERS.into_iter().zip(claims) {
        solo.send(id, LedgerMessage::Newest(BlockNumber(*claim), signer(id).sign(&statement)));
    }
    solo.wait(MOMENT);
}

/// All its peers send the `recent` blocks, and those that are `acking` ack the last.
fn serve(solo: &mut Solo, recent: &[Arc<FullBlock>], acking: &[u16]) {
    let head = &recent[recent.len() - 1].block;
    for (id, block) in OTHERS.into_iter().flat_map(|id| recent.iter().map(move |it| (id, it))) {
        solo.send(id, LedgerMessage::RecentBlock(Box::new((**block).clone())));
    }
    for &id in acking {
        solo.send(id, LedgerMessage::Ack(head.number, signer(id).sign(&head.statement())));
    }
    solo.wait(MOMENT);
}

#[test]
fn it_takes_no_part_until_it_has_the_blocks_and_then_stands_by_its_votes() {
    for lost in 2..=HEAD {
        let (mut solo, recent) = at_the_head();
        assert!(solo.propose_in(HEAD + 1, 1, &cut(1)).has_lock_vote());
        restart_without(&mut solo, lost, &[HEAD; 3]);

        serve(&mut solo, &recent, &[1]);
        for instance in 1..=HEAD + 1 {
            assert_eq!(solo.propose_in(instance, 1, &cut(2)).agreement().count(), 0);
        }
        assert!(!solo.make_offer(empty_offer(opening(1, 1))).has_lane_vote());
        assert_eq!(solo.summary().state, VotingState::Checking);

        serve(&mut solo, &recent, &[2]);
        assert_eq!(solo.summary().state, VotingState::Voting);
        assert_eq!(solo.block(lost), recent[lost as usize - 2]);
        for instance in 1..=HEAD + 1 {
            assert!(!solo.propose_in(instance, 1, &cut(2)).has_lock_vote());
        }
        assert!(solo.propose_in(HEAD + 1, 1, &cut(1)).has_lock_vote(), "it knows the leader");
    }
}

#[test]
fn a_fence_in_those_blocks_does_not_make_up_for_chunks_that_were_lost_since() {
    let (mut solo, recent) = at_the_head();
    solo.disk.contents().chunk_losses += 1;
    restart_without(&mut solo, HEAD, &[HEAD; 3]);
    serve(&mut solo, &recent, &OTHERS);
    (0..8).for_each(|_| _ = solo.order(&[]));
    assert_eq!((solo.summary().ordered, solo.summary().restore_to), (Slot(2), Slot(3)));
}

#[test]
fn it_recovers_if_nobody_sends_them_and_a_quorum_takes_part_without_it() {
    let (behind, ahead) = ([HEAD - 1; 3], [HEAD + 1; 3]);
    for (claims, recovers) in [(&behind[..], true), (&ahead, true), (&ahead[..2], false)] {
        let (mut solo, _) = at_the_head();
        restart_without(&mut solo, 2, claims);
        let questions = solo.wait(60 * SECOND);
        assert_eq!(any!(questions.recovery(), RecoveryMessage::WantNewest(_)), recovers);
        assert_ne!(solo.summary().state, VotingState::Voting);
    }
}
