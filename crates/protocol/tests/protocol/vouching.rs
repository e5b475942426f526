//! Which certificates a validator keeps, and which tips it vouches for with them (rules L5 and L6).

use tidelog_core::{Digest, Header};
use tidelog_protocol::wire::{AvailabilityCertificate, DispersalMessage, ViewMessage};

use crate::find;
use crate::harness::*;

/// Validator 0 after its own proposal, so that only the proposals of others make it verify anything.
fn voter() -> Solo {
    let mut solo = Solo::new();
    assert!(solo.announce(3, certificate(opening(3, 1))).proposed().is_some());
    solo
}

/// The first batch of lane 1, and another at the same height.
fn forks() -> [Header; 2] {
    [b"a", b"b"].map(|bytes| offer_after(&opening(1, 1).tip(), bytes).signed.header)
}

fn forged(header: Header) -> AvailabilityCertificate {
    AvailabilityCertificate { header, ..certificate(opening(2, 1)) }
}

fn vouches_for(solo: &mut Solo, header: Header) -> bool {
    solo.propose(2, 0, &cut_at(&[header]), None).has_lock_vote()
}

#[test]
fn a_relayed_certificate_is_verified_at_once_and_the_owners_only_when_it_is_relied_on() {
    let (mut solo, [header, _]) = (voter(), forks());
    solo.announce(3, forged(header));
    solo.announce(1, forged(header));
    assert_eq!(solo.ignored(), [3]);
    assert!(!vouches_for(&mut solo, header));
    assert_eq!(solo.ignored(), [1, 3]);
}

#[test]
fn a_claim_gives_way_to_a_verified_certificate_or_a_new_one_for_its_batch_and_to_nothing_else() {
    let [header, fork] = forks();
    for announcements in [
        [(1, forged(fork)), (3, certificate(header))],
        [(1, forged(header)), (1, certificate(header))],
        [(1, forged(header)), (3, certificate(header))],
        [(1, certificate(header)), (1, forged(fork))],
        [(1, certificate(header)), (3, forged(header))],
        [(3, certificate(header)), (1, forged(fork))],
        [(3, certificate(header)), (1, forged(header))],
    ] {
        let mut solo = voter();
        for (from, certificate) in announcements.clone() {
            solo.announce(from, certificate);
        }
        assert!(vouches_for(&mut solo, header), "{announcements:?}");
    }
}

#[test]
fn a_batch_whose_parent_only_claims_to_be_an_opening_is_not_vouched_for() {
    let (mut solo, header) = (voter(), Header { parent: Digest([1; 32]), ..child(&opening(1, 1)) });
    assert!(solo.make_offer(empty_offer(header)).has_lane_vote());
    solo.announce(1, certificate(header));
    assert!(!vouches_for(&mut solo, header));
}

#[test]
fn a_waiting_proposal_gets_its_vote_when_anybody_brings_the_certificate() {
    let [header, _] = forks();
    let mut solo = voter();
    assert!(!vouches_for(&mut solo, header));
    assert!(solo.announce(1, certificate(header)).has_lock_vote());

    let (mut solo, cut) = (voter(), cut_at(&[header]));
    assert!(!vouches_for(&mut solo, header));
    solo.propose(3, 0, &cut, None);
    let answers = solo.say(3, 0, ViewMessage::Cut(cut, vec![certificate(header)]));
    assert_eq!(answers.said().filter(|it| matches!(it, ViewMessage::LockVote(..))).count(), 2);
}

#[test]
fn what_a_block_has_ordered_needs_no_vouching() {
    let (mut solo, [header, _]) = (Solo::with(with_leaders()), forks());
    (0..4).for_each(|_| _ = solo.order(&[]));
    assert!(!solo.propose_in(6, 1, &cut_at(&[header])).has_lock_vote());
    assert!(solo.order(&[opening(1, 1), header]).has_lock_vote());
    solo.make_offer(empty_offer(child(&header)));
    assert!(solo.propose_in(7, 1, &cut_at(&[child(&header)])).has_lock_vote());
}

fn proposed_height(answers: &Answers) -> Option<usize> {
    let cut = find!(answers.said(), ViewMessage::Propose(it) => it.compact.clone())??;
    Some(cut.tips[0].1.height.0 as usize)
}

#[test]
fn a_cut_rests_on_one_allowance_of_a_lane_and_one_more_is_kept_only_if_it_is_verified() {
    let mut rules = with_leaders();
    rules.default_quota.batches_per_s = 8;
    let lane = chain(1, 1, 40);
    for (from, expected) in [(1, &[18][..]), (2, &[18, 35])] {
        let (mut solo, mut proposed) = (Solo::with(rules.clone()), Vec::new());
        for header in &lane[1..] {
            solo.send(from, DispersalMessage::Certified(certificate(*header)));
        }
        let mut answers = solo.wait(MOMENT);
        while let Some(height) = proposed_height(&answers) {
            proposed.push(height);
            answers = solo.order(&lane[..height]);
            answers.add(solo.wait(2 * MOMENT).0);
        }
        assert_eq!(proposed, expected);
    }
}

#[test]
fn a_proposal_that_is_repeated_keeps_the_full_cut_that_was_shown_for_it() {
    let (mut solo, [header, fork]) = (voter(), forks());
    solo.announce(1, certificate(fork));
    vouches_for(&mut solo, header);
    solo.say(2, 0, ViewMessage::Cut(cut_at(&[header]), Vec::new()));
    let answers = solo.propose(2, 0, &cut_at(&[header]), None);
    assert!(answers.said().any(|it| *it == ViewMessage::WantCut(set(&[1]))));
}

/// The leader does not answer a question about early tips alone (rule V5), so the first may have
/// brought nothing.
#[test]
fn a_voter_asks_again_when_the_last_unknown_tip_comes_and_it_still_cannot_vote() {
    let (header, early) = (child(&opening(1, 1)), child(&opening(2, 1)));
    let fork = Header { nonce: Digest([1; 32]), ..header };
    let asked = |answers: Answers| find!(answers.said(), ViewMessage::WantCut(it) => it.clone());
    let after_a_gap = child(&header);
    for (tip, known, lacking) in [(header, fork, set(&[])), (after_a_gap, after_a_gap, set(&[1]))] {
        let mut solo = voter();
        solo.make_offer(empty_offer(known));
        assert_eq!(asked(solo.propose(2, 0, &cut_at(&[tip, early]), None)), Some(set(&[2])));
        assert_eq!(asked(solo.make_offer(empty_offer(early))), Some(lacking));
        assert_eq!(asked(solo.make_offer(empty_offer(child(&early)))), None);
    }
}
