//! Certificates that somebody other than their leader has made (rule V6).

use std::time::Duration;

use tidelog_core::{Ballot, BlockNumber};
use tidelog_protocol::wire::{LinkMessage, Message, Round, RoundTrips, ViewMessage};

use crate::harness::*;
use crate::leaders::{answer_ping, follower};
use crate::{any, find};

/// The first instance that validator 1 leads.
const INSTANCE: u64 = 5;

fn ballot_of(proposer: u16, named: u16) -> Ballot {
    Ballot { instance: BlockNumber(INSTANCE), ..ballot(0, proposer, &led(cut(named))) }
}

fn copy(solo: &mut Solo, from: u16, round: Round, ballot: Ballot) -> Answers {
    let vote = signer(from).vote(&round.statement(ballot));
    solo.say_in(INSTANCE, from, ViewMessage::VoteCopy(round, ballot.cut, vote))
}

#[test]
fn a_relay_makes_both_certificates_for_its_neighbours_and_acts_on_them() {
    let mut solo = follower();
    (0..2).for_each(|_| answer_ping(&mut solo, &OTHERS));
    solo.propose_in(INSTANCE, 1, &cut(1));
    let [_, two, three] = OTHERS.map(|from| copy(&mut solo, from, Round::Lock, ballot_of(1, 1)));
    assert!(!two.has_commit_vote() && three.has_commit_vote());
    assert!(any!(three.said(), ViewMessage::LockCertificate(_)));
    let [.., three] = OTHERS.map(|from| copy(&mut solo, from, Round::Commit, ballot_of(1, 1)));
    assert!(any!(three.said(), ViewMessage::CommitCertificate(_)));
    assert_eq!(solo.summary().block, BlockNumber(INSTANCE));
}

#[test]
fn a_vote_is_copied_to_the_relays_of_the_other_regions() {
    let mut solo = follower();
    for from in OTHERS {
        let times = (0..4).map(|id| Some(if id == from { Duration::ZERO } else { MOMENT }));
        solo.send(from, LinkMessage::Ping(0, RoundTrips::from_iter(times)));
    }
    answer_ping(&mut solo, &OTHERS);
    let answers = solo.propose_in(INSTANCE, 1, &cut(1));
    let is_copy = |it: &Message| find!([it], Message::Agreement(it) => matches!(it.body, ViewMessage::VoteCopy(..)));
    let copies = answers.sent().filter(|it| is_copy(&it.message) == Some(true));
    assert_eq!(Vec::from_iter(copies.map(|it| it.to.clone())), [set(&[2, 3])]);
}

/// A leader that lies can make honest validators vote so.
#[test]
fn copies_of_votes_for_different_cuts_do_not_add_up_and_are_held_against_nobody() {
    let mut solo = follower();
    for (from, named) in [(1, 1), (2, 1), (3, 2), (3, 1)] {
        assert!(!copy(&mut solo, from, Round::Lock, ballot_of(1, named)).has_commit_vote());
    }
    assert!(solo.ignored().is_empty());
}

#[test]
fn a_false_certificate_is_held_against_the_relay_and_does_not_displace_the_leaders() {
    for false_one in [commit_certificate(ballot_of(1, 1)), lock_certificate(ballot_of(2, 1))] {
        let mut solo = follower();
        assert!(
            !solo.say_in(INSTANCE, 2, ViewMessage::LockCertificate(false_one)).has_commit_vote()
        );
        let true_one = ViewMessage::LockCertificate(lock_certificate(ballot_of(1, 1)));
        assert!(solo.say_in(INSTANCE, 1, true_one).has_commit_vote());
        assert_eq!(solo.ignored(), [2]);
    }
}

#[test]
fn a_false_commit_certificate_from_a_relay_decides_nothing() {
    let mut solo = follower();
    solo.propose_in(INSTANCE, 1, &cut(1));
    solo.say_in(INSTANCE, 2, ViewMessage::CommitCertificate(lock_certificate(ballot_of(1, 1))));
    assert_eq!((solo.summary().block, solo.ignored()), (BlockNumber(INSTANCE - 1), vec![2]));
}

#[test]
fn after_a_relays_certificate_the_commit_vote_is_repeated_only_if_the_leader_asks_twice() {
    let mut solo = follower();
    let lock = ViewMessage::LockCertificate(lock_certificate(ballot_of(1, 1)));
    let votes =
        [2, 3, 1, 1].map(|from| solo.say_in(INSTANCE, from, lock.clone()).has_commit_vote());
    assert_eq!(votes, [true, false, false, true]);
}

/// Its view change has reported no lock (rule A7).
#[test]
fn a_validator_that_has_left_the_view_gives_a_relays_certificate_no_vote() {
    let mut solo = follower();
    [2, 3].into_iter().for_each(|from| _ = crate::leaders::complain(&mut solo, from, INSTANCE));
    let lock = ViewMessage::LockCertificate(lock_certificate(ballot_of(1, 1)));
    assert!(!solo.say_in(INSTANCE, 2, lock).has_commit_vote());
    for from in OTHERS {
        assert!(!copy(&mut solo, from, Round::Lock, ballot_of(1, 1)).has_commit_vote());
    }
}
