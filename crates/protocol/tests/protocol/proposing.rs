//! One view from its proposal to its decision (rules A2 to A6, A10 and A11).

use std::time::Duration;

use tidelog_core::{Ballot, BlockNumber, Digest, Statement, ValidatorId, View};
use tidelog_protocol::Input;
use tidelog_protocol::wire::{
    AvailabilityCertificate, Cut, LedgerMessage, Message, QuorumCertificate, ViewMessage,
};

use crate::harness::*;
use crate::{any, find};

/// Validator 0, which has proposed an opening of lane 1 in the first view, and its ballot.
fn proposer(mut solo: Solo) -> (Solo, Ballot) {
    let proposed = solo.announce(1, certificate(opening(1, 1))).proposed().unwrap();
    (solo, Ballot { cut: proposed, ..ballot(0, 0, &cut(0)) })
}

fn cut_of(statement: Statement) -> Digest {
    let (Statement::Lock(ballot) | Statement::Commit(ballot)) = statement else { unreachable!() };
    ballot.cut
}

fn lock_vote(solo: &mut Solo, from: u16, on: Statement) -> Option<QuorumCertificate> {
    let answers = solo.say(from, 0, ViewMessage::LockVote(cut_of(on), signer(from).vote(&on)));
    find!(answers.said(), ViewMessage::LockCertificate(it) => it.clone())
}

fn commit_vote(solo: &mut Solo, from: u16, on: Statement) -> Option<QuorumCertificate> {
    let answers = solo.say(from, 0, ViewMessage::CommitVote(cut_of(on), signer(from).vote(&on)));
    find!(answers.said(), ViewMessage::CommitCertificate(it) => it.clone())
}

fn share(solo: &mut Solo, from: u16, view: u32) -> Answers {
    let share = signer(from).share(&Statement::Coin { instance: FIRST, view: View(view) }).unwrap();
    solo.say(from, 0, ViewMessage::CoinShare(share))
}

fn show_commit_certificate(solo: &mut Solo, proposer: u16) -> Answers {
    let certificate = commit_certificate(ballot(0, proposer, &cut(1)));
    solo.say(proposer, 0, ViewMessage::CommitCertificate(certificate))
}

#[test]
fn a_leader_decides_with_q_lock_votes_and_q_commit_votes_its_own_included() {
    let (mut solo, ballot) = proposer(Solo::with(with_leaders()));
    let (lock, commit) = (Statement::Lock(ballot), Statement::Commit(ballot));
    let of = |statement| Some(QuorumCertificate { ballot, votes: votes(&[0, 1, 2], statement) });

    assert_eq!([1, 1, 2, 3].map(|id| lock_vote(&mut solo, id, lock)), [None, None, of(lock), None]);
    assert_eq!([1, 1].map(|id| commit_vote(&mut solo, id, commit)), [None, None]);
    assert_eq!(solo.summary().block, BlockNumber(0));
    assert_eq!(commit_vote(&mut solo, 2, commit), of(commit));
    assert_eq!(solo.summary().block, FIRST);
}

#[test]
fn a_leaders_own_vote_enters_no_certificate_before_its_witness_has_it() {
    let mut solo = Solo::with(with_leaders());
    solo.witness_hangs = true;
    let (mut solo, ballot) = proposer(solo);
    let (lock, commit) = (Statement::Lock(ballot), Statement::Commit(ballot));
    assert_eq!([1, 2].map(|id| lock_vote(&mut solo, id, lock)), [None, None]);
    assert_eq!(lock_vote(&mut solo, 3, lock).unwrap().votes, votes(&[1, 2, 3], lock));
    assert_eq!([1, 2].map(|id| commit_vote(&mut solo, id, commit)), [None, None]);
    assert_eq!(solo.summary().block, BlockNumber(0));

    solo.witness_hangs = false;
    assert!(any!(solo.wait(MOMENT).said(), ViewMessage::CommitCertificate(_)));
    assert_eq!(solo.summary().block, FIRST);
}

#[test]
fn only_the_first_leader_proposes_ahead_of_its_witness_and_for_a_second_at_most() {
    let proposes_at_once = |rules, hung_for| {
        let mut solo = Solo::with(rules);
        solo.witness_hangs = true;
        solo.offer(&opening(2, 1).tip(), b"a vote that the witness never gets");
        solo.wait(hung_for);
        let answers = solo.announce(1, certificate(opening(1, 1)));
        assert!(answers.proposed().is_some());
        any!(answers.0.now.iter().map(|it| &it.message), Message::Agreement(_))
    };
    assert!(proposes_at_once(with_leaders(), MOMENT));
    assert!(!proposes_at_once(with_leaders(), Duration::from_secs(1)));
    assert!(!proposes_at_once(asynchronous(), MOMENT));
}

#[test]
fn votes_for_a_proposal_that_a_leader_has_forgotten_earn_no_blame() {
    let (mut solo, ballot) = proposer(Solo::with(with_leaders()));
    let forgotten = Ballot { cut: cut(2).digest(), ..ballot };
    for id in OTHERS {
        assert_eq!(lock_vote(&mut solo, id, Statement::Lock(forgotten)), None);
        assert_eq!(commit_vote(&mut solo, id, Statement::Commit(forgotten)), None);
    }
    assert!(solo.ignored().is_empty());
}

#[test]
fn a_false_vote_is_thrown_out_and_spoils_no_certificate() {
    let (mut solo, ballot) = proposer(Solo::new());
    assert_eq!(lock_vote(&mut solo, 1, Statement::Commit(ballot)), None);
    assert_eq!(lock_vote(&mut solo, 2, Statement::Lock(ballot)), None);
    assert_eq!(solo.ignored(), [1]);
    let certificate = lock_vote(&mut solo, 3, Statement::Lock(ballot)).unwrap();
    assert_eq!(certificate.votes, votes(&[0, 2, 3], Statement::Lock(ballot)));
}

#[test]
fn a_proposer_repeats_its_latest_step_to_those_that_have_not_answered_it() {
    let (mut solo, ballot) = proposer(Solo::new());
    let repeated = |solo: &mut Solo| {
        OTHERS.into_iter().for_each(|id| solo.input(Input::Connected(ValidatorId(id))));
        let answers = solo.wait(MOMENT);
        let steps = answers.sent().filter(|it| matches!(it.message, Message::Agreement(_)));
        let to = Vec::from_iter(steps.flat_map(|it| it.to.iter()).map(|id| id.0));
        (answers.said().next().unwrap().clone(), to)
    };
    lock_vote(&mut solo, 1, Statement::Lock(ballot));
    assert!(matches!(repeated(&mut solo), (ViewMessage::Propose(_), to) if to == [2, 3]));
    lock_vote(&mut solo, 2, Statement::Lock(ballot));
    commit_vote(&mut solo, 3, Statement::Commit(ballot));
    assert!(matches!(repeated(&mut solo), (ViewMessage::LockCertificate(_), to) if to == [1, 2]));
    commit_vote(&mut solo, 2, Statement::Commit(ballot));
    assert!(matches!(repeated(&mut solo), (ViewMessage::CommitCertificate(_), to) if to == OTHERS));
    assert!(any!(solo.wait(2 * SECOND).said(), ViewMessage::CommitCertificate(_)));
}

#[test]
fn a_fresh_cut_ends_where_the_true_certificates_of_a_lane_end() {
    let mut solo = Solo::new();
    let [second, other] = [1, 2].map(|lane| child(&opening(lane, 1)));
    let (third, fifth) = (child(&second), child(&child(&child(&second))));
    let forged = AvailabilityCertificate { header: other, ..certificate(second) };
    for it in [second, third, fifth].map(certificate).into_iter().chain([forged]) {
        solo.send(it.header.lane.0, tidelog_protocol::wire::DispersalMessage::Certified(it));
    }
    solo.wait(MOMENT);
    assert_eq!(solo.ignored(), [2]);

    for (lanes, shown) in [(set(&[1]), vec![third, second]), (set(&[2]), vec![])] {
        let answers = solo.say(3, 0, ViewMessage::WantCut(lanes));
        let (cut, certificates) = find!(answers.said(), ViewMessage::Cut(a, b) => (a, b)).unwrap();
        assert_eq!(cut.tips, [third.tip()]);
        assert_eq!(*certificates, Vec::from_iter(shown.into_iter().map(certificate)));
    }
}

#[test]
fn a_voter_asks_for_the_lanes_that_it_lacks_and_votes_when_it_can_vouch_for_them() {
    let mut solo = Solo::new();
    let (held, _) = solo.offer(&opening(1, 1).tip(), b"pay alice 10");
    let lacking = child(&opening(2, 1));
    let answers = solo.propose(3, 0, &cut_at(&[held, lacking]), None);
    assert!(any!(answers.said(), ViewMessage::WantCut(lanes) if *lanes == set(&[2])));
    assert!(!answers.has_lock_vote());
    assert!(solo.make_offer(empty_offer(lacking)).has_lock_vote());
}

#[test]
fn a_full_cut_must_be_the_proposed_one_and_come_with_true_certificates() {
    let (mut solo, header) = (Solo::new(), child(&opening(1, 1)));
    let show = |solo: &mut Solo, from, cut: Cut, certificate| {
        solo.propose(from, 0, &cut_at(&[header]), None);
        solo.say(from, 0, ViewMessage::Cut(cut, vec![certificate])).has_lock_vote()
    };
    let forged = AvailabilityCertificate { header, ..certificate(opening(1, 1)) };
    assert!(!show(&mut solo, 1, cut_at(&[header]), forged));
    assert!(!show(&mut solo, 2, cut(2), certificate(header)));
    assert_eq!(solo.ignored(), [1]);
    assert!(show(&mut solo, 3, cut_at(&[header]), certificate(header)));
}

#[test]
fn a_proposer_may_show_only_its_own_certificates_of_the_current_view() {
    let own = ballot(0, 1, &cut(1));
    for foreign in
        [ballot(0, 2, &cut(1)), ballot(1, 1, &cut(1)), Ballot { instance: FIRST.next(), ..own }]
    {
        let mut solo = Solo::new();
        assert!(
            !solo
                .say(1, 0, ViewMessage::LockCertificate(lock_certificate(foreign)))
                .has_commit_vote()
        );
        assert_eq!(solo.ignored(), [1]);
    }
}

#[test]
fn a_proposer_gets_a_commit_vote_for_one_cut_only_and_as_often_as_it_asks() {
    let mut solo = Solo::new();
    for _before_and_after_a_restart in 0..2 {
        assert!(solo.show_lock_certificate(1, 0, &cut(1)).has_commit_vote());
        solo.restart();
        assert!(!solo.show_lock_certificate(1, 0, &cut(2)).has_commit_vote());
    }
}

#[test]
fn a_false_commit_certificate_does_not_help_to_release_the_coin_share() {
    let ballot = ballot(0, 1, &cut(1));
    let too_few = QuorumCertificate { ballot, votes: votes(&[1, 2], Statement::Commit(ballot)) };
    for false_one in [too_few, lock_certificate(ballot)] {
        let mut solo = Solo::new();
        solo.say(1, 0, ViewMessage::CommitCertificate(false_one));
        assert!(
            ![2, 3].into_iter().any(|id| show_commit_certificate(&mut solo, id).has_coin_share())
        );
        assert_eq!(solo.ignored(), [1]);
    }
}

#[test]
fn f_plus_one_coin_shares_release_its_own_and_the_winners_commit_certificate_decides() {
    let mut solo = Solo::new();
    solo.propose(winner(0), 0, &cut(1), None);
    show_commit_certificate(&mut solo, loser(0));
    assert_eq!([1, 1, 2].map(|id| share(&mut solo, id, 0).has_coin_share()), [false, false, true]);
    assert_eq!(solo.summary().block, BlockNumber(0));
    show_commit_certificate(&mut solo, winner(0));
    assert_eq!(solo.summary().block, FIRST);
}

#[test]
fn a_false_coin_share_is_thrown_out() {
    let mut solo = Solo::new();
    share(&mut solo, 1, 7);
    assert!(!share(&mut solo, 2, 0).has_view_change());
    assert_eq!(solo.ignored(), [1]);
    assert!(share(&mut solo, 3, 0).has_view_change());
}

#[test]
fn a_leader_view_releases_no_coin_share() {
    let mut solo = Solo::with(with_leaders());
    assert!(!OTHERS.into_iter().any(|id| share(&mut solo, id, 0).has_coin_share()));
}

#[test]
fn an_instance_opens_with_the_block_w_before_it_and_early_messages_wait() {
    let mut solo = Solo::with(with_leaders());
    assert!(!solo.propose_in(5, 2, &cut(1)).has_lock_vote());
    assert!(!solo.propose_in(6, 2, &cut(1)).has_lock_vote());

    let voted_in = |block| {
        let answers = solo.decide(block, &cut(2), &[]);
        let votes = answers.agreement().filter(|it| matches!(it.body, ViewMessage::LockVote(..)));
        Vec::from_iter(votes.map(|it| it.instance.0))
    };
    assert_eq!([1, 2].map(voted_in), [[5], [6]]);
}

#[test]
fn commit_certificates_that_are_all_too_thin_release_no_coin_share() {
    let mut solo = Solo::new();
    for id in OTHERS {
        let ballot = ballot(0, id, &cut(1));
        let thin = QuorumCertificate { ballot, votes: votes(&[1, 2], Statement::Commit(ballot)) };
        assert!(!solo.say(id, 0, ViewMessage::CommitCertificate(thin)).has_coin_share());
    }
    assert_eq!(solo.ignored(), OTHERS);
}

#[test]
fn more_than_q_commit_certificates_or_coin_shares_at_once_do_what_q_do() {
    let (mut solo, own) = proposer(Solo::new());
    [1, 2].into_iter().for_each(|id| _ = lock_vote(&mut solo, id, Statement::Lock(own)));
    [1, 2].into_iter().for_each(|id| _ = commit_vote(&mut solo, id, Statement::Commit(own)));
    let commit = |id| ViewMessage::CommitCertificate(commit_certificate(ballot(0, id, &cut(1))));
    assert!(solo.say_at_once(&OTHERS, commit).has_coin_share());

    let coin = Statement::Coin { instance: FIRST, view: View(0) };
    let answers =
        solo.say_at_once(&OTHERS, |id| ViewMessage::CoinShare(signer(id).share(&coin).unwrap()));
    assert!(any!(answers.ledger(), LedgerMessage::WantCut(..)), "it knows the decision");
}

#[test]
fn in_an_asynchronous_view_that_another_has_begun_it_proposes_even_an_empty_cut() {
    assert!(Solo::new().propose(1, 0, &cut(1), None).proposed().is_some());
}
