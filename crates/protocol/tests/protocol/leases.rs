//! A leaver's piece is ordered by the last block of its lease, or never (rules L5 and H14).

use tidelog_core::{Batch, BlockNumber, Digest, Header, Lease, NodeId};
use tidelog_protocol::{Input, Ticket};

use crate::harness::*;

fn lease(last: u64) -> Digest {
    Lease { leaver: NodeId(9), last: BlockNumber(last) }.nonce()
}

fn piece(last: u64) -> Header {
    Header { nonce: lease(last), ..child(&opening(1, 1)) }
}

#[test]
fn no_cut_with_an_expired_piece_gets_a_vote_unless_that_is_ordered_already() {
    for (last, votes) in [(6, true), (5, false)] {
        for has_voted in [true, false] {
            let (mut solo, piece) = (Solo::with(with_leaders()), piece(last));
            (0..4).for_each(|_| _ = solo.order(&[]));
            for header in [piece, child(&piece)] {
                match has_voted {
                    true => solo.make_offer(empty_offer(header)),
                    false => solo.announce(1, certificate(header)),
                };
            }
            let cut = led(cut_at(&[child(&piece)]));
            let shown = Vec::from([piece, child(&piece)].map(certificate));
            let mut answers = solo.propose_in(6, 1, &cut);
            answers.add(solo.say_in(6, 1, tidelog_protocol::wire::ViewMessage::Cut(cut, shown)).0);
            assert_eq!(answers.has_lock_vote(), votes, "{last} {has_voted}");
            assert!(votes || solo.order(&[opening(1, 1), piece]).has_lock_vote());
            assert!(solo.ignored().is_empty());
        }
    }
}

#[test]
fn a_piece_is_proposed_only_if_it_is_good_in_every_open_instance() {
    let is_proposed = |last| {
        let mut solo = Solo::with(with_leaders());
        let mut answers = solo.announce(1, certificate(piece(last)));
        answers.add(solo.wait(MOMENT).0);
        answers.proposed().is_some()
    };
    assert_eq!([3, 4].map(is_proposed), [false, true]);
}

/// Validator 0 at block 1, and what it does with a piece that is good for so many more `blocks`.
fn take_on(blocks: u64) -> (Solo, Answers) {
    let mut solo = Solo::with(with_leaders());
    let own = solo.submit(1, &[b"pay alice 10"]).offered();
    solo.order(&own);
    let batch = Batch::of(["a leaver's"]).unwrap();
    solo.input(Input::TakeOn { ticket: Ticket(2), batch, nonce: lease(1 + blocks) });
    let answers = solo.wait(SECOND);
    (solo, answers)
}

#[test]
fn a_lease_that_is_nearly_over_is_refused() {
    let (_, answers) = take_on(Lease::LEAST_BLOCKS - 1);
    assert!(answers.refusal().is_some() && answers.offered().is_empty());
}

#[test]
fn a_lane_gets_past_an_expired_piece_and_seals_only_what_was_behind_it_again() {
    let (mut solo, answers) = take_on(Lease::LEAST_BLOCKS);
    assert_eq!(answers.offered().len(), 1);
    let behind = solo.submit(3, &[b"pay bob 20"]).offered()[0];
    let offered = (0..Lease::LEAST_BLOCKS).flat_map(|_| solo.order(&[]).offered());
    assert!(Vec::from_iter(offered).contains(&opening(0, 2)));

    let mut answers = solo.order(&[opening(0, 2)]);
    answers.add(solo.wait(SECOND).0);
    assert!(answers.refusal().is_some());
    assert_eq!(Vec::from_iter(answers.offered().iter().map(|it| it.root)), [behind.root]);
}

#[test]
fn a_leaver_whose_piece_has_expired_must_give_twice_the_lease_and_no_other_must() {
    let (mut solo, _) = take_on(Lease::LEAST_BLOCKS);
    (0..Lease::LEAST_BLOCKS).for_each(|_| _ = solo.order(&[]));
    solo.order(&[opening(0, 2)]);
    solo.wait(SECOND);
    let (head, least) = (solo.summary().block, Lease::LEAST_BLOCKS);
    for (leaver, blocks, is_taken) in
        [(9, 2 * least - 1, false), (9, 2 * least, true), (8, least, true)]
    {
        let nonce = Lease { leaver: NodeId(leaver), last: head.plus(blocks) }.nonce();
        solo.input(Input::TakeOn { ticket: Ticket(3), batch: Batch::of(["more"]).unwrap(), nonce });
        assert_eq!(solo.wait(SECOND).offered().iter().any(|it| it.nonce == nonce), is_taken);
    }
}
