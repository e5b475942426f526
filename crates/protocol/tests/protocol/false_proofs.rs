//! True signatures that do not prove what they are shown for. Each test ends with the true proof,
//! from another peer, to show that nothing else stood in the way.

use tidelog_core::{Ballot, BlockNumber, Header, Height, Statement, ValidatorId, View};
use tidelog_protocol::wire::{
    AvailabilityCertificate, Cut, Decision, DispersalMessage, ElectedCertificate, LedgerMessage,
    QuorumCertificate, ViewChange, ViewMessage,
};

use crate::harness::*;

/// Whether validator 0 takes `proof` for the decision of `cut(1)`.
fn decides(solo: &mut Solo, from: u16, certificate: QuorumCertificate) -> bool {
    let proof = ElectedCertificate { certificate, coin: Some(coin(0)) };
    solo.tell(from, LedgerMessage::Decided(Box::new(Decision { proof, cut: cut(1) }), Vec::new()));
    solo.summary().block == FIRST
}

#[test]
fn a_winners_lock_certificate_is_no_decision() {
    let mut solo = Solo::new();
    let winners = ballot(0, winner(0), &cut(1));
    let (lock, commit) = (lock_certificate(winners), commit_certificate(winners));
    assert!(!decides(&mut solo, 1, lock));
    assert!(decides(&mut solo, 2, commit));
}

#[test]
fn a_losers_commit_certificate_is_no_decision() {
    let mut solo = Solo::new();
    let [losers, winners] =
        [loser(0), winner(0)].map(|proposer| commit_certificate(ballot(0, proposer, &cut(1))));
    assert!(!decides(&mut solo, 1, losers));
    assert!(decides(&mut solo, 2, winners));
}

#[test]
fn fewer_than_q_commit_votes_are_no_decision() {
    let mut solo = Solo::new();
    let ballot = ballot(0, winner(0), &cut(1));
    let too_few = QuorumCertificate { ballot, votes: votes(&[1, 2], Statement::Commit(ballot)) };
    let commit = commit_certificate(ballot);
    assert!(!decides(&mut solo, 1, too_few));
    assert!(decides(&mut solo, 2, commit));
}

#[test]
fn only_q_lock_votes_on_that_very_ballot_get_a_commit_vote() {
    let mut solo = Solo::new();
    let [first, second] = [1, 2].map(|proposer| ballot(0, proposer, &cut(1)));
    let too_few =
        QuorumCertificate { ballot: first, votes: votes(&[1, 2], Statement::Lock(first)) };
    let borrowed = QuorumCertificate { ballot: second, ..lock_certificate(first) };
    assert!(!solo.say(1, 0, ViewMessage::LockCertificate(too_few)).has_commit_vote());
    assert!(!solo.say(2, 0, ViewMessage::LockCertificate(borrowed)).has_commit_vote());
    assert!(solo.show_lock_certificate(3, 0, &cut(1)).has_commit_vote());
}

#[test]
fn of_lock_certificates_that_come_together_only_the_true_ones_get_commit_votes() {
    let mut solo = Solo::new();
    let answers = solo.say_at_once(&OTHERS, |proposer| {
        let ballot = ballot(0, proposer, &cut(1));
        ViewMessage::LockCertificate(match proposer {
            2 => commit_certificate(ballot),
            _ => lock_certificate(ballot),
        })
    });
    let votes = answers.agreement().filter(|it| matches!(it.body, ViewMessage::CommitVote(..)));
    assert_eq!((votes.count(), solo.ignored()), (2, vec![2]));
}

/// The leader's lock of `cut(1)` in the first view of `instance`.
fn leaders_lock(instance: BlockNumber) -> ElectedCertificate {
    ElectedCertificate {
        certificate: lock_certificate(Ballot { instance, ..ballot(0, 0, &cut(1)) }),
        coin: None,
    }
}

#[test]
fn the_lock_of_another_instance_dictates_no_cut() {
    let mut solo = Solo::with(with_leaders());
    let [foreign, own] =
        [FIRST.next(), FIRST].map(|instance| new_view(1, Some(leaders_lock(instance))));
    solo.enter(2, 1, foreign);
    assert_eq!(solo.summary().ignored, [ValidatorId(2)]);
    assert!(solo.propose(1, 1, &cut(1), Some(own)).has_lock_vote());
}

#[test]
fn a_view_change_with_the_lock_of_another_instance_does_not_count() {
    let mut solo = Solo::with(with_leaders());
    for (from, instance) in [(1, FIRST.next()), (2, FIRST)] {
        let statement =
            Statement::ViewChange { instance: FIRST, view: View(0), lock: Some(View(0)) };
        let (lock, vote) = (leaders_lock(instance), signer(from).vote(&statement));
        solo.say(
            from,
            0,
            ViewMessage::ViewChange(Box::new(ViewChange { coin: None, lock: Some(lock), vote })),
        );
    }
    assert_eq!(solo.summary().ignored, [ValidatorId(1)]);
}

#[test]
fn fewer_than_q_lane_votes_are_no_certificate() {
    let mut solo = Solo::new();
    let whole = certificate(opening(1, 1));
    let too_few =
        AvailabilityCertificate { votes: votes(&[1, 2], whole.statement()), ..whole.clone() };
    assert_eq!(solo.announce(2, too_few).proposed(), None);
    assert!(solo.announce(3, whole).proposed().is_some());
}

/// Such a cut in its compact form means nothing to the voter, so the proposer must show it in full.
#[test]
fn a_cut_that_is_shown_in_full_gets_no_vote_for_the_other_side_of_a_fork() {
    let mut solo = Solo::new();
    solo.offer(&opening(1, 1).tip(), b"pay alice 10");
    let (fork, _) = solo.offer(&opening(1, 1).tip(), b"pay bob 10");

    let across = Cut { tips: vec![fork.tip()], ..cut(0) };
    solo.propose(2, 0, &across, None);
    assert!(!solo.say(2, 0, ViewMessage::Cut(across.clone(), Vec::new())).has_lock_vote());
    assert!(solo.say(2, 0, ViewMessage::Cut(across, vec![certificate(fork)])).has_lock_vote());
}

/// Each aggregate costs a pairing, and whoever enters a view passes its certificate on to everybody.
#[test]
fn a_view_change_certificate_that_is_padded_with_repeats_opens_no_view() {
    let mut solo = Solo::new();
    let mut padded = new_view(1, None);
    padded.votes = vec![padded.votes[0].clone(); 4];
    assert_eq!(solo.enter(1, 1, padded).proposed(), None);
    assert!(solo.enter(2, 1, new_view(1, None)).proposed().is_some());
}

/// Or the leader would seem to censor, and would verify the certificate each time that it came.
#[test]
fn an_owner_cannot_crowd_its_true_certificate_out_of_the_leaders_memory() {
    let mut solo = Solo::with(with_leaders());
    let allowance = with_leaders().default_quota.unordered_batches() as u64;
    let true_one = certificate(opening(1, 1));
    for height in (0..3 * allowance).map(|above| Height(3 + above)) {
        // These have no parents, so nobody ever looks at their votes.
        let claim = AvailabilityCertificate {
            header: Header { height, ..opening(1, 9) },
            ..true_one.clone()
        };
        solo.send(1, DispersalMessage::Certified(claim));
    }
    assert_eq!(solo.wait(MOMENT).proposed(), None);
    assert!(solo.announce(2, true_one).proposed().is_some());
}
