//! A leader proposes batches before their certificates exist (rule V5).

use std::time::Duration;

use tidelog_core::{Ballot, BlockNumber, Header, Height, Statement, View};
use tidelog_protocol::Input;
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Cut, DispersalMessage, Message, ViewMessage,
};

use crate::harness::*;
use crate::leaders::{answer_ping, complain, follower, in_first_view, leave};
use crate::{any, find};

/// With no round trip measured.
const TIMEOUT: Duration = Duration::from_millis(358);
const INSTANT: Duration = Duration::from_millis(10);

/// The height that its first proposal has for the one lane in use.
fn proposed(answers: &Answers) -> Option<Height> {
    let compact = find!(answers.said(), ViewMessage::Propose(it) => it.compact.clone())??;
    Some(compact.tips.first()?.1.height)
}

fn offer(solo: &mut Solo, header: Header) -> Answers {
    solo.send(2, DispersalMessage::Offer(Box::new(empty_offer(header))));
    solo.wait(INSTANT)
}

fn announce(solo: &mut Solo, header: Header) -> Answers {
    solo.send(2, DispersalMessage::Certified(certificate(header)));
    solo.wait(INSTANT)
}

/// Validator 0, which leads, and lane 2, whose newest certificate has followed its chunk by `delay`.
fn leader(delay: Duration) -> (Solo, Vec<Header>) {
    let (mut solo, lane) = (Solo::with(with_leaders()), chain(2, 1, 9));
    announce(&mut solo, lane[0]);
    solo.decide(1, &naming_itself(lane[0]), &[]);
    assert_eq!(proposed(&offer(&mut solo, lane[1])), None, "the lane has yet to be prompt");
    solo.wait(delay);
    announce(&mut solo, lane[1]);
    solo.decide(2, &naming_itself(lane[1]), &[]);
    (solo, lane)
}

fn naming_itself(tip: Header) -> Cut {
    Cut { tips: vec![tip.tip()], ..cut(0) }
}

#[test]
fn a_leader_proposes_what_it_has_voted_for_if_the_last_certificate_of_the_lane_was_prompt() {
    for (delay, height) in [(INSTANT, Some(Height(3))), (TIMEOUT / 3, None)] {
        let (mut solo, lane) = leader(delay);
        assert_eq!(proposed(&offer(&mut solo, lane[2])), height);
    }
}

#[test]
fn an_early_tip_ends_below_a_batch_that_the_leader_lacks() {
    let (mut solo, lane) = leader(INSTANT);
    assert_eq!(proposed(&offer(&mut solo, lane[3])), None);
}

#[test]
fn when_votes_are_late_it_proposes_again_shows_the_certificates_to_those_that_ask_and_pauses() {
    let (mut solo, lane) = leader(INSTANT);
    offer(&mut solo, lane[2]);
    announce(&mut solo, lane[2]);
    let answers = solo.wait(TIMEOUT * 3 / 4);
    let is_proposal = |message: &Message| matches!(message, Message::Agreement(it) if matches!(it.body, ViewMessage::Propose(_)));
    assert!(answers.sent().any(|it| is_proposal(&it.message) && it.to == set(&OTHERS)));
    assert!(!answers.has_view_change());
    let body = ViewMessage::WantCut(set(&[2]));
    solo.send(1, AgreementMessage { instance: BlockNumber(3), view: View(0), body });
    let shown = find!(solo.wait(INSTANT).said(), ViewMessage::Cut(_, shown) => shown.clone());
    assert_eq!(shown, Some(vec![certificate(lane[2])]));

    solo.decide(3, &naming_itself(lane[2]), &[]);
    assert_eq!(proposed(&offer(&mut solo, lane[3])), None);
}

#[test]
fn without_the_certificate_of_that_very_tip_it_withdraws_and_pauses_for_longer() {
    let (mut solo, lane) = leader(INSTANT);
    offer(&mut solo, lane[2]);
    announce(&mut solo, offer_after(&lane[1].tip(), b"a fork").signed.header);
    let answers = solo.wait(TIMEOUT * 2 / 3);
    assert!(any!(answers.said(), ViewMessage::ViewChange(_)));

    solo.decide(3, &naming_itself(lane[2]), &[]);
    solo.decide(4, &cut(0), &[]);
    let mut is_early_after = |wait, next: usize| {
        solo.wait(wait);
        let is_early = proposed(&offer(&mut solo, lane[next])).is_some();
        announce(&mut solo, lane[next]);
        solo.decide(next as u64 + 2, &naming_itself(lane[next]), &[]);
        is_early
    };
    assert!(!is_early_after(5 * SECOND, 3) && !is_early_after(INSTANT, 4));
    assert!(is_early_after(5 * SECOND, 5));
}

/// It has voted for a batch of a lane that is not prompt, and has proposed it on its owner's claim.
fn proposing_on(claim: impl Fn(Header) -> AvailabilityCertificate) -> (Solo, Header) {
    let (mut solo, lane) = leader(TIMEOUT / 3);
    assert_eq!(proposed(&offer(&mut solo, lane[2])), None);
    let answers = solo.tell(2, DispersalMessage::Certified(claim(lane[2])));
    assert_eq!(proposed(&answers), Some(Height(3)));
    (solo, lane[2])
}

#[test]
fn a_claim_that_it_has_proposed_is_shown_to_a_voter_that_asks_and_is_not_withdrawn() {
    let (mut solo, header) = proposing_on(certificate);
    let answers = solo.say_in(3, 1, ViewMessage::WantCut(set(&[2])));
    let shown = find!(answers.said(), ViewMessage::Cut(_, shown) => shown.clone());
    assert_eq!(shown, Some(vec![certificate(header)]));
    assert!(!solo.wait(TIMEOUT * 3 / 4).has_view_change());
}

fn false_claim(header: Header) -> AvailabilityCertificate {
    let votes = certificate(opening(1, 1)).votes;
    AvailabilityCertificate { votes, ..certificate(header) }
}

#[test]
fn a_false_claim_is_shown_to_nobody_and_costs_one_withdrawal_and_its_owners_standing() {
    let (mut solo, _) = proposing_on(false_claim);
    let answers = solo.say_in(3, 1, ViewMessage::WantCut(set(&[2])));
    assert!(!any!(answers.said(), ViewMessage::Cut(_, shown) if !shown.is_empty()));
    assert_eq!(solo.ignored(), vec![2]);
    assert!(answers.has_view_change(), "its votes are late by now, and no certificate will come");

    let other = chain(3, 1, 1)[0];
    solo.decide(3, &cut(0), &[]);
    solo.make_offer(empty_offer(other));
    let answers = solo.tell(3, DispersalMessage::Certified(false_claim(other)));
    assert_eq!((proposed(&answers), solo.ignored()), (None, vec![2, 3]));
}

#[test]
fn an_overloaded_leader_that_trusts_nobody_verifies_and_proposes_a_backlog_in_equal_parts() {
    let mut solo = Solo::with(with_leaders());
    solo.tell(3, DispersalMessage::Certified(false_claim(opening(3, 1))));
    assert_eq!(solo.ignored(), [3]);
    solo.input(Input::Busy(SECOND));
    for (lane, length) in [(1, 2), (2, 20)] {
        for header in chain(lane, 1, length) {
            solo.send(lane, DispersalMessage::Certified(certificate(header)));
        }
    }
    let answers = solo.wait(2 * INSTANT);
    let cuts = answers.said().filter_map(|it| find!([it], ViewMessage::Propose(it) => it));
    let tips = cuts.map(|it| &it.compact.as_ref().unwrap().tips);
    let heights = tips.map(|tips| Vec::from_iter(tips.iter().map(|it| it.1.height.0)));
    assert_eq!(Vec::from_iter(heights), [[2, 12], [2, 20]], "an opening needs no certificate");
}

/// Validator 0 leads view 1 of instance 5, and proposes in the very poll that opens it.
#[test]
fn a_withdrawal_ends_the_next_leaders_trust_before_it_proposes() {
    let (mut solo, header) = (follower(), chain(3, 1, 1)[0]);
    solo.make_offer(empty_offer(header));
    solo.send(3, DispersalMessage::Certified(false_claim(header)));
    assert_eq!((leave(&mut solo, 5, 1).proposed(), solo.ignored()), (None, vec![]));
    let answers = leave(&mut solo, 5, 2);
    assert!(answers.proposed().is_some());
    assert_eq!((proposed(&answers), solo.ignored()), (None, vec![3]));
}

/// Validators that answer pings need not vote, so it cannot know beforehand.
#[test]
fn an_overloaded_leader_casts_its_own_vote_as_soon_as_that_alone_is_missing() {
    for (voters, verifies) in [(&OTHERS[..1], false), (&OTHERS[..2], true), (&OTHERS, false)] {
        let (mut solo, lane) = leader(TIMEOUT / 3);
        answer_ping(&mut solo, &OTHERS);
        solo.input(Input::Busy(SECOND));
        offer(&mut solo, lane[2]);
        let cut = announce(&mut solo, lane[2]).proposed().unwrap();
        let ballot = Ballot { instance: BlockNumber(3), cut, ..ballot(0, 0, &cut_at(&[])) };
        let mut signers = None;
        for (&voter, gap) in voters.iter().zip([8 * INSTANT, INSTANT / 10, Duration::ZERO]) {
            let vote = signer(voter).vote(&Statement::Lock(ballot));
            solo.send(voter, in_first_view(3, ViewMessage::LockVote(cut, vote)));
            let answers = solo.wait(if voters.last() == Some(&voter) { 2 * INSTANT } else { gap });
            signers =
                find!(answers.said(), ViewMessage::LockCertificate(it) => it.votes.signers.clone());
        }
        assert_eq!(signers.is_some(), voters.len() > 1);
        assert_eq!(signers.is_some_and(|it| it.contains(ballot.proposer)), verifies);
    }
}

#[test]
fn nothing_is_proposed_early_for_three_seconds_after_a_leader_has_been_deposed() {
    for (wait, is_early) in [(2 * SECOND, false), (3 * SECOND, true)] {
        let (mut solo, lane) = leader(INSTANT);
        for from in [2, 3] {
            complain(&mut solo, from, 3);
            leave(&mut solo, 3, from);
        }
        solo.wait(INSTANT);
        solo.decide(3, &cut(0), &[]);
        solo.wait(wait);
        assert_eq!(proposed(&offer(&mut solo, lane[2])).is_some(), is_early);
    }
}
