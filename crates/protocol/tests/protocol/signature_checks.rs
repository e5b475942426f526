//! No peer can make a validator verify without end (rule M5). Each test repeats a message 1,000 times.

use std::time::Duration;

use tidelog_core::{BlockNumber, Header, Statement, View};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, DispersalMessage, Message, Proposal, ViewChange,
    ViewMessage,
};

use crate::harness::*;

/// How many checks of BLS signatures a peer may cause in vain at once, and the one that overdraws that.
const BURST: usize = 32 + 1;
/// A proposer's first message of each kind in a view is bounded by the views, and not charged.
const FIRST_IN_VIEW: usize = 1;

/// How many signatures it verifies for the `messages`, which come in turn with no time between.
fn checks_for(solo: &mut Solo, from: u16, messages: &[Message]) -> usize {
    let before = signature_checks();
    for message in messages.iter().cycle().take(1000) {
        solo.send(from, message.clone());
        solo.wait(Duration::ZERO);
    }
    signature_checks() - before
}

fn in_view(instance: BlockNumber, view: u32, body: ViewMessage) -> Message {
    AgreementMessage { instance, view: View(view), body }.into()
}

#[test]
fn one_true_certificate_after_another_is_charged_to_the_owner_alone() {
    let (mut solo, first) = (Solo::new(), certificate(opening(1, 1)));
    let votes = votes(&[0, 1, 2], first.statement());
    let second = AvailabilityCertificate { votes, ..first.clone() };
    solo.announce(2, first.clone());

    let both = [second, first].map(|it| DispersalMessage::Certified(it).into());
    assert_eq!(checks_for(&mut solo, 1, &both), BURST);
    let relayed = DispersalMessage::Certified(certificate(opening(3, 1))).into();
    assert_eq!(checks_for(&mut solo, 2, &[relayed]), 1);
}

#[test]
fn certificates_that_are_shown_with_a_cut_and_not_kept_are_charged_unless_it_gets_a_vote() {
    let mut solo = Solo::with(with_leaders());
    // The second block fences validator 3, whose vote still counts in the fifth instance.
    (1..=2).for_each(|generation| _ = solo.order(&[opening(3, generation)]));
    let (fifth, tips) = (BlockNumber(5), [opening(1, 1), opening(2, 1)]);
    let show = |tips: &[Header], certified: &[Header]| {
        ViewMessage::Cut(led(cut_at(tips)), certified.iter().copied().map(certificate).collect())
    };
    solo.propose_in(fifth.0, 1, &cut_at(&tips));

    assert_eq!(
        checks_for(&mut solo, 1, &[in_view(fifth, 0, show(&tips, &tips[..1]))]),
        FIRST_IN_VIEW + BURST
    );
    solo.wait(MOMENT);
    assert!(solo.say_in(fifth.0, 1, show(&tips, &tips)).has_lock_vote());
}

#[test]
fn a_false_coin_for_a_view_that_it_has_left_is_verified_once() {
    let mut solo = Solo::new();
    solo.enter(1, 1, new_view(1, None));
    let false_one = ViewChange { coin: Some(coin(1)), ..view_change(2, 0, None) };
    let late = in_view(FIRST, 0, ViewMessage::ViewChange(Box::new(false_one)));
    assert_eq!((checks_for(&mut solo, 2, &[late]), solo.ignored()), (1, vec![2]));
}

#[test]
fn the_view_change_certificate_of_a_proposal_that_waits_is_charged() {
    let (mut solo, unknown) = (Solo::new(), cut_at(&[opening(1, 1)]));
    solo.enter(1, 1, new_view(1, Some(elected(0, winner(0), &cut(1)))));
    let (cut, compact) = (unknown.digest(), Some(unknown.compact()));
    let proposal = Proposal { cut, compact, new_view: Some(new_view(1, None)) };
    let waiting = in_view(FIRST, 1, ViewMessage::Propose(Box::new(proposal)));
    assert_eq!(checks_for(&mut solo, 2, &[waiting]), FIRST_IN_VIEW + BURST);
}

#[test]
fn a_false_coin_share_makes_it_verify_no_true_one_twice() {
    let mut solo = Solo::new();
    let share = |id: u16, view| {
        let statement = Statement::Coin { instance: FIRST, view: View(view) };
        in_view(FIRST, 0, ViewMessage::CoinShare(signer(id).share(&statement).unwrap()))
    };
    solo.tell(1, share(1, 0));
    solo.tell(2, share(2, 1));
    let coin_and_share = 2;
    assert_eq!(checks_for(&mut solo, 3, &[share(3, 1)]), coin_and_share);
}

#[test]
fn offers_that_lead_to_no_new_vote_are_charged_and_late_ones_are_not_verified() {
    let (mut solo, lane) = (Solo::with(with_leaders()), chain(1, 1, 2));
    let offer = |header| [DispersalMessage::Offer(Box::new(empty_offer(header))).into()];
    solo.order(&lane[..1]);
    assert_eq!(checks_for(&mut solo, 1, &offer(lane[0])), 0);
    let (voted_for, free, paid) = (1, 8, 51);
    assert_eq!(checks_for(&mut solo, 1, &offer(lane[1])), voted_for + free + paid);
}

#[test]
fn a_header_of_its_own_that_it_has_lost_is_verified_within_the_senders_budget() {
    let mut solo = Solo::new();
    let conflict = DispersalMessage::Conflict(signed(opening(0, 9))).into();
    assert!(checks_for(&mut solo, 1, &[conflict]) <= 51);
}

#[test]
fn certificates_that_it_has_no_need_to_verify_cost_an_honest_proposer_nothing() {
    let (mut solo, tips) = (Solo::new(), [opening(1, 1), opening(2, 1)]);
    solo.make_offer(empty_offer(tips[0]));
    solo.propose(3, 0, &cut_at(&tips), None);
    let show = |shown: &[Header]| {
        let certificates = shown.iter().copied().map(certificate).collect();
        in_view(FIRST, 0, ViewMessage::Cut(cut_at(&tips), certificates))
    };
    assert_eq!(checks_for(&mut solo, 3, &[show(&tips[..1])]), 0);
    assert!(solo.tell(3, show(&tips)).has_lock_vote());
}

/// Its first question was about the lanes that it did not know at all, so one answer was not enough.
#[test]
fn an_honest_proposer_whose_certificates_a_later_fence_has_spoilt_still_gets_its_vote() {
    let mut solo = Solo::with(with_leaders());
    (1..=2).for_each(|generation| _ = solo.order(&[opening(3, generation)]));
    let (spoilt, other) = (chain(1, 1, 2 * BURST), opening(2, 1));
    let cut = led(cut_at(&[spoilt[spoilt.len() - 1], other]));
    let mut certificates = Vec::from_iter(spoilt.iter().copied().map(certificate));
    solo.propose_in(5, 1, &cut);
    let answers = solo.say_in(5, 1, ViewMessage::Cut(cut.clone(), certificates.clone()));
    let question = in_view(BlockNumber(5), 0, ViewMessage::WantCut(set(&[1, 2])));
    assert!(answers.sent().any(|it| it.message == question));
    certificates.push(certificate(other));
    assert!(solo.say_in(5, 1, ViewMessage::Cut(cut, certificates)).has_lock_vote());
}
