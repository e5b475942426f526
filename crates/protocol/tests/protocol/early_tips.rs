//! A leader proposes batches before their certificates exist (rule V5).

use std::time::Duration;

use tidelog_core::{BlockNumber, Header, Height, View};
use tidelog_protocol::wire::{AgreementMessage, Cut, DispersalMessage, Message, ViewMessage};

use crate::harness::*;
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
    solo.send(header.lane.0, DispersalMessage::Offer(Box::new(empty_offer(header))));
    solo.wait(INSTANT)
}

fn announce(solo: &mut Solo, header: Header) -> Answers {
    solo.send(header.lane.0, DispersalMessage::Certified(certificate(header)));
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

/// Whether the leader proposes the batch at place `next` of the lane early, after this `wait`. The
/// batch is then certified at once, and ordered in block `next + 1`.
fn is_early_after(solo: &mut Solo, lane: &[Header], wait: Duration, next: usize) -> bool {
    solo.wait(wait);
    let is_early = proposed(&offer(solo, lane[next])).is_some();
    announce(solo, lane[next]);
    solo.decide(next as u64 + 1, &naming_itself(lane[next]), &[]);
    is_early
}

#[test]
fn when_votes_are_late_it_shows_the_certificates_to_those_that_asked_and_goes_on() {
    let (mut solo, lane) = leader(INSTANT);
    offer(&mut solo, lane[2]);
    let shown = |answers: &Answers| {
        let is_it = |message: &Message| {
            matches!(message, Message::Agreement(it)
                if matches!(&it.body, ViewMessage::Cut(_, all) if *all == [certificate(lane[2])]))
        };
        Vec::from_iter(answers.sent().filter(|it| is_it(&it.message)).map(|it| it.to.clone()))
    };
    let (instance, body) = (BlockNumber(3), ViewMessage::WantCut(set(&[2])));
    solo.send(1, AgreementMessage { instance, view: View(0), body });
    assert_eq!(shown(&announce(&mut solo, lane[2])), [], "the owner's own may yet do");
    let answers = solo.wait(TIMEOUT / 3);
    assert_eq!(shown(&answers), [set(&[1])]);
    assert_eq!(shown(&solo.say_in(3, 3, ViewMessage::WantCut(set(&[2])))), [set(&[3])]);
    assert!(!answers.has_view_change() && !solo.wait(TIMEOUT / 2).has_view_change());

    solo.decide(3, &naming_itself(lane[2]), &[]);
    assert!(is_early_after(&mut solo, &lane, INSTANT, 3));
}

#[test]
fn a_lane_that_holds_a_proposal_up_sits_out_forty_times_as_long() {
    let (mut solo, lane) = leader(INSTANT);
    offer(&mut solo, lane[2]);
    assert!(!solo.wait(TIMEOUT / 3 + 9 * INSTANT).has_view_change());
    offer(&mut solo, lane[2]);
    announce(&mut solo, lane[2]);
    solo.decide(3, &naming_itself(lane[2]), &[]);
    for next in 3..8 {
        assert!(!is_early_after(&mut solo, &lane, SECOND / 2, next), "{next}");
    }
    assert!(is_early_after(&mut solo, &lane, 2 * SECOND, 8));
}

#[test]
fn without_the_certificate_of_that_very_tip_it_withdraws_and_only_that_lane_sits_out() {
    let ((mut solo, lane), other) = (leader(INSTANT), chain(3, 1, 3));
    offer(&mut solo, lane[2]);
    announce(&mut solo, offer_after(&lane[1].tip(), b"a fork").signed.header);
    let answers = solo.wait(TIMEOUT * 2 / 3);
    assert!(any!(answers.said(), ViewMessage::ViewChange(_)));

    solo.decide(3, &naming_itself(lane[2]), &[]);
    for next in 3..7 {
        assert!(!is_early_after(&mut solo, &lane, 10 * SECOND, next), "{next}");
    }
    announce(&mut solo, other[0]);
    solo.decide(8, &naming_itself(other[0]), &[]);
    offer(&mut solo, other[1]);
    announce(&mut solo, other[1]);
    solo.decide(9, &naming_itself(other[1]), &[]);
    assert!(proposed(&offer(&mut solo, other[2])).is_some());
}
