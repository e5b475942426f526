//! Collecting view changes, and entering the next view with them (rules A7, A8, V1 and V2).

use tidelog_core::View;
use tidelog_protocol::wire::{ViewChange, ViewChangeCertificate, ViewMessage};

use crate::any;
use crate::harness::*;

fn leave(solo: &mut Solo, from: u16, view: u32, view_change: ViewChange) -> Answers {
    solo.say(from, view, ViewMessage::ViewChange(Box::new(view_change)))
}

#[test]
fn q_view_changes_its_own_included_open_the_next_view() {
    let mut solo = Solo::new();
    let entered = [1, 1, 2].map(|id| leave(&mut solo, id, 0, view_change(id, 0, None)).new_view());
    let votes = vec![(None, votes(&[0, 1, 2], leaving(0, None)))];
    assert_eq!(entered, [None, None, Some(ViewChangeCertificate { votes, lock: None })]);
}

#[test]
fn a_validator_counts_once_whatever_locks_it_reports() {
    let mut solo = Solo::new();
    leave(&mut solo, 1, 0, view_change(1, 0, None));
    let second = view_change(1, 0, Some(elected(0, winner(0), &cut(1))));
    assert_eq!(leave(&mut solo, 1, 0, second).new_view(), None);
}

#[test]
fn the_highest_lock_that_anybody_reports_dictates_the_next_proposal() {
    let mut solo = Solo::new();
    solo.enter(1, 1, new_view(1, None));
    leave(&mut solo, 1, 1, view_change(1, 1, Some(elected(1, winner(1), &cut(2)))));
    let answers = leave(&mut solo, 2, 1, view_change(2, 1, Some(elected(0, winner(0), &cut(1)))));

    assert_eq!(answers.proposed(), Some(cut(2).digest()));
    assert!(answers.new_view().unwrap().opens(&*verifier(asynchronous()), FIRST, View(2)));
}

#[test]
fn a_false_view_change_does_not_count() {
    let true_one = || view_change(1, 0, None);
    for (fault, false_one) in [
        ("no coin", ViewChange { coin: None, ..true_one() }),
        ("another view's coin", ViewChange { coin: Some(coin(1)), ..true_one() }),
        ("another's vote", view_change(2, 0, None)),
        ("a vote on another view", ViewChange { vote: view_change(1, 1, None).vote, ..true_one() }),
        ("a loser's lock", view_change(1, 0, Some(elected(0, loser(0), &cut(1))))),
        ("a later view's lock", view_change(1, 0, Some(elected(1, winner(1), &cut(1))))),
    ] {
        let mut solo = Solo::new();
        leave(&mut solo, 1, 0, false_one);
        assert_eq!(leave(&mut solo, 2, 0, view_change(2, 0, None)).new_view(), None, "{fault}");
        assert_eq!(solo.ignored(), [1], "{fault}");
        assert!(leave(&mut solo, 3, 0, view_change(3, 0, None)).new_view().is_some(), "{fault}");
    }
}

#[test]
fn a_leader_view_is_left_when_f_plus_one_have_left_it() {
    let mut solo = Solo::with(with_leaders());
    assert!(!leave(&mut solo, 3, 0, view_change(3, 0, None)).has_view_change());
    assert_eq!(solo.ignored(), [3], "a leader view has no coin");

    let left = [1, 2].map(|id| {
        leave(&mut solo, id, 0, ViewChange { coin: None, ..view_change(id, 0, None) })
            .has_view_change()
    });
    assert_eq!(left, [false, true]);
}

#[test]
fn the_view_timer_ends_a_leader_view_and_never_an_asynchronous_one() {
    for (view, leaves) in [(1, true), (3, false)] {
        let mut solo = Solo::with(with_leaders());
        assert!(solo.propose(1, view, &cut(1), Some(new_view(view, None))).has_lock_vote());
        solo.announce(2, certificate(opening(2, 1)));
        let answers = solo.wait(10 * SECOND);
        let first = answers.agreement().filter(|it| it.instance == FIRST).map(|it| &it.body);
        assert_eq!(any!(first, ViewMessage::ViewChange(_)), leaves);
    }
}

#[test]
fn messages_of_a_later_view_wait_until_it_is_entered() {
    let mut solo = Solo::new();
    assert!(!solo.show_lock_certificate(2, 1, &cut(1)).has_commit_vote());
    assert!(solo.enter(1, 1, new_view(1, None)).has_commit_vote());
}

#[test]
fn any_true_certificate_of_the_view_may_allow_a_proposal() {
    let mut solo = Solo::new();
    solo.enter(1, 1, new_view(1, Some(elected(0, winner(0), &cut(1)))));
    assert!(solo.propose(2, 1, &cut(2), Some(new_view(1, None))).has_lock_vote());
}

#[test]
fn a_restart_repeats_the_certificate_of_its_view() {
    let mut solo = Solo::new();
    solo.enter(1, 2, new_view(2, None));
    assert!(any!(solo.restart().said(), ViewMessage::NewView(it) if **it == new_view(2, None)));
}

/// With f liars, only two honest validators need hold the winner's commit certificate. If a liar
/// can make them drop it by showing them the next view first, no view ever decides.
#[test]
fn a_commit_certificate_still_decides_when_the_coin_comes_after_the_next_view() {
    let mut solo = Solo::new();
    let winner = winner(0);
    solo.propose(winner, 0, &cut(1), None);
    solo.say(
        winner,
        0,
        ViewMessage::CommitCertificate(commit_certificate(ballot(0, winner, &cut(1)))),
    );

    solo.enter(1, 1, new_view(1, Some(elected(0, winner, &cut(1)))));
    solo.show_coin(0);
    assert_eq!(solo.summary().block, FIRST);
}

#[test]
fn q_true_view_changes_open_the_next_view_though_a_false_one_comes_with_them() {
    let mut solo = Solo::new();
    leave(&mut solo, 1, 0, view_change(1, 0, Some(elected(0, winner(0), &cut(1)))));
    let both_signed_by_3 = |_| ViewMessage::ViewChange(Box::new(view_change(3, 0, None)));
    let new_view = solo.say_at_once(&[2, 3], both_signed_by_3).new_view().unwrap();
    assert!(new_view.opens(&*verifier(asynchronous()), FIRST, View(1)));
}
