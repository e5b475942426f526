//! A validator's own batches, from their submission to their slots (rules L1, L2, L4, L6, L9, L11, O6).

use std::time::Duration;

use tidelog_core::{BlockNumber, Digest, Generation, Header, Slot, Statement, ValidatorId};
use tidelog_protocol::wire::{AvailabilityCertificate, DispersalMessage, SignedHeader};
use tidelog_protocol::{Event, Input, Refusal, Ticket};

use crate::harness::*;
use crate::{any, find};

/// Validator 0, and the batch with its first payment. That follows the opening of generation 1.
fn owner() -> (Solo, Header) {
    let mut solo = Solo::with(with_leaders());
    let offered = solo.submit(1, &[b"pay alice 10"]).offered();
    assert_eq!((offered.len(), offered[0]), (2, opening(0, 1)));
    (solo, offered[1])
}

fn vote(solo: &mut Solo, from: u16, on: &Header, block: u64) -> Option<AvailabilityCertificate> {
    let as_of = BlockNumber(block);
    let vote = signer(from).vote(&Statement::Batch { tip: on.tip(), as_of });
    let answers = solo.tell(from, DispersalMessage::vote(&on.tip(), as_of, vote));
    find!(answers.dispersal(), DispersalMessage::Certified(it) => it.clone())
}

#[test]
fn a_vote_on_a_forgotten_header_is_dropped_without_blame_and_a_false_one_is_not() {
    let (mut solo, header) = owner();
    let forgotten = Header { nonce: Digest([7; 32]), ..header };
    assert_eq!([1, 2].map(|from| vote(&mut solo, from, &forgotten, 0)), [None, None]);

    let as_of = BlockNumber(0);
    let misnamed = signer(3).vote(&Statement::Batch { tip: forgotten.tip(), as_of });
    solo.tell(3, DispersalMessage::vote(&header.tip(), as_of, misnamed));
    vote(&mut solo, 1, &header, 0);
    assert_eq!(vote(&mut solo, 2, &header, 0).map(|it| it.header), Some(header));
    assert_eq!(solo.summary().ignored, [ValidatorId(3)]);
}

#[test]
fn submissions_share_a_batch_in_their_order() {
    let mut solo = Solo::new();
    solo.input(Input::Submit {
        ticket: Ticket(1),
        client: 0,
        session: 0,
        transactions: vec!["a".into(), "b".into()],
    });
    let events = solo.submit(2, &[b"c"]).0.events;
    let [
        Event::Sealed(header, batch, _),
        Event::Accepted { ticket: Ticket(1), first_index: 0, .. },
        Event::Accepted { ticket: Ticket(2), first_index: 2, root },
    ] = &events[..]
    else {
        panic!("{events:?}")
    };
    assert_eq!(Vec::from_iter(batch.transactions()), [b"a", b"b", b"c"]);
    assert_eq!(solo.disk.contents().own_batches[root], batch.bytes());
    assert_eq!((header.root, header.parent_tip()), (*root, opening(0, 1).tip()));
}

#[test]
fn the_submissions_of_one_session_go_together_in_the_place_of_its_first() {
    let mut solo = Solo::new();
    for (ticket, session, text) in [(1, 7, "a"), (2, 0, "b"), (3, 7, "c")] {
        solo.input(Input::Submit {
            ticket: Ticket(ticket),
            client: 0,
            session,
            transactions: vec![text.into()],
        });
    }
    let events = solo.submit(4, &[b"d"]).0.events;
    let Event::Sealed(_, batch, _) = &events[0] else { panic!("{events:?}") };
    assert_eq!(Vec::from_iter(batch.transactions()), [b"a", b"c", b"b", b"d"]);
    assert!(any!(&events, Event::Accepted { ticket: Ticket(3), first_index: 1, .. }));
}

#[test]
fn clients_that_send_too_much_get_only_their_own_submissions_refused() {
    const LIGHT: u64 = 5;
    for bytes in [10_000, 1_000_000] {
        let mut solo = Solo::new();
        let mut submit = |ticket, client, transaction: Vec<u8>| {
            let (ticket, transactions) = (Ticket(ticket), vec![transaction.into()]);
            solo.input(Input::Submit { ticket, client, session: client, transactions });
        };
        let count = 20_000_000 / bytes as u64;
        (1..=count).for_each(|ticket| submit(ticket, ticket % LIGHT, vec![7; bytes]));
        submit(count + 1, LIGHT, b"pay alice 10".into());
        let events = solo.submit(count + 2, &[b"more from a heavy client"]).0.events;
        let is_refused =
            |number| any!(&events, Event::Refused { ticket, .. } if *ticket == Ticket(number));
        assert!(is_refused(count), "the queue is not full");
        assert!(!is_refused(count + 1), "beside transactions of {bytes} bytes");
    }
}

#[test]
fn a_submission_is_one_byte_to_two_megabytes_in_transactions_of_up_to_one() {
    let refusal = |sizes: &[usize]| {
        let transactions = Vec::from_iter(sizes.iter().map(|size| vec![7; *size]));
        Solo::new().submit(1, &Vec::from_iter(transactions.iter().map(Vec::as_slice))).refusal()
    };
    for sizes in [&[1][..], &[1_000_000, 999_994]] {
        assert_eq!(refusal(sizes), None, "{sizes:?}");
    }
    for sizes in [&[][..], &[1, 0], &[1_000_001], &[1_000_000, 999_995]] {
        assert_eq!(refusal(sizes), Some(Refusal::Malformed), "{sizes:?}");
    }
}

#[test]
fn q_votes_make_a_certificate_that_is_repeated_until_the_batch_is_ordered() {
    let (mut solo, header) = owner();
    assert_eq!([1, 1].map(|id| vote(&mut solo, id, &header, 0)), [None, None]);
    assert_eq!(vote(&mut solo, 3, &header, 1), None, "no round is as of that block");
    let certificate = vote(&mut solo, 2, &header, 0).unwrap();
    assert_eq!(certificate.votes, votes(&[0, 1, 2], certificate.statement()));

    let repeats = |solo: &mut Solo| {
        solo.input(Input::Connected(ValidatorId(3)));
        [MOMENT, 3 * SECOND].map(|time| any!(solo.wait(time).dispersal(), DispersalMessage::Certified(it) if *it == certificate))
    };
    assert_eq!(repeats(&mut solo), [true, true]);
    solo.order(&[opening(0, 1), header]);
    assert_eq!(repeats(&mut solo), [false, false]);
}

#[test]
fn an_ordered_batch_is_reported_proved_and_retired() {
    let (mut solo, header) = owner();
    let events = solo.order(&[opening(0, 1), header]).0.events;
    assert!(any!(&events, Event::Ordered { root, slot: Slot(1) } if *root == header.root));
    assert!(any!(&events, Event::Saved(proof) if proof.header == header));
    assert!(solo.disk.contents().own_batches.is_empty());
    assert_eq!(solo.restart().offered(), []);
    assert_eq!(solo.submit(2, &[b"pay bob 10"]).offered()[0].parent_tip(), header.tip());
}

#[test]
fn a_restart_offers_the_same_headers_again_and_extends_them() {
    let (mut solo, header) = owner();
    assert_eq!(solo.restart().offered(), [opening(0, 1), header]);
    assert_eq!(
        solo.submit(2, &[b"pay bob 10"]).offered().pop().unwrap().parent_tip(),
        header.tip()
    );
}

#[test]
fn a_damaged_batch_ends_its_generation() {
    let (mut solo, _) = owner();
    solo.disk.contents().own_batches.clear();
    assert!(solo.restart().offered().iter().all(|it| it.generation > Generation(1)));
    assert!(solo.summary().generation > Generation(1));
}

#[test]
fn only_a_true_header_that_the_owner_lacks_makes_it_open_a_generation() {
    let (mut solo, header) = owner();
    let forgotten = child(&header);
    let forged = SignedHeader::new(forgotten, &*signer(1));
    for (from, shown) in [(1, forged), (2, signed(header)), (2, signed(opening(2, 7)))] {
        solo.tell(from, DispersalMessage::Conflict(shown));
        assert_eq!(solo.summary().generation, Generation(1));
    }
    assert_eq!(solo.ignored(), [1]);
    assert_eq!(
        solo.tell(2, DispersalMessage::Conflict(signed(forgotten))).offered(),
        [opening(0, 2)]
    );
    assert_eq!(solo.tell(3, DispersalMessage::Conflict(signed(forgotten))).offered(), []);
    assert_eq!(
        solo.tell(3, DispersalMessage::Conflict(signed(opening(0, 7)))).offered(),
        [opening(0, 8)]
    );
}

#[test]
fn a_batch_is_sealed_again_only_once_it_is_void() {
    let (mut solo, header) = owner();
    solo.tell(2, DispersalMessage::Conflict(signed(child(&header))));
    assert!(solo.wait(SECOND).offered().iter().all(|it| it.length == 0));

    let again = solo.order(&[opening(0, 2)]).offered().pop().unwrap();
    assert_eq!((again.root, again.parent_tip()), (header.root, opening(0, 2).tip()));
}

#[test]
fn a_forgotten_header_in_a_block_voids_the_batch_at_its_height() {
    let (mut solo, header) = owner();
    let answers = solo.order(&[opening(0, 1), child(&opening(0, 1))]);
    assert!(!any!(&answers.0.events, Event::Ordered { .. }));
    let again = answers.offered().pop().unwrap();
    assert_eq!((again.root, again.parent_tip()), (header.root, opening(0, 2).tip()));
}

#[test]
fn a_certificate_that_a_fence_spoils_is_made_again_without_that_voter() {
    let (mut solo, header) = owner();
    vote(&mut solo, 1, &header, 0);
    assert!(vote(&mut solo, 2, &header, 0).is_some());
    solo.order(&[opening(2, 1)]);
    solo.order(&[opening(2, 2)]);

    assert_eq!(vote(&mut solo, 2, &header, 0), None);
    assert_eq!(vote(&mut solo, 3, &header, 0).unwrap().votes.signers, set(&[0, 1, 3]));
}

#[test]
fn a_fenced_voter_is_asked_in_a_new_round_and_the_old_round_stays_open() {
    for (last_voter, as_of) in [(3, 0), (2, 2)] {
        let (mut solo, header) = owner();
        solo.order(&[opening(2, 1)]);
        solo.order(&[opening(2, 2)]);
        vote(&mut solo, 1, &header, 0);
        let request = DispersalMessage::WantVote(header.id(), BlockNumber(2));
        assert!(solo.wait(20 * SECOND).dispersal().any(|it| *it == request));
        vote(&mut solo, 1, &header, 2);
        assert_eq!(vote(&mut solo, last_voter, &header, as_of).unwrap().as_of, BlockNumber(as_of));
    }
}

#[test]
fn a_barrier_passes_at_the_slot_of_a_new_batch_with_its_nonce() {
    let (mut solo, earlier) = owner();
    let nonce = Digest([9; 32]);
    solo.input(Input::Barrier { ticket: Ticket(2), nonce });
    let barrier = solo.wait(MOMENT).offered().pop().unwrap();
    assert_eq!((barrier.nonce, barrier.parent_tip()), (nonce, earlier.tip()));

    let mut passed = |headers| find!(solo.order(headers).0.events, Event::BarrierPassed { ticket: Ticket(2), slot } => slot);
    let (before, after) = ([opening(0, 1), earlier], [barrier]);
    assert_eq!([passed(&before), passed(&after)], [None, Some(Slot(2))]);
}

#[test]
fn only_a_batch_with_bytes_is_reported_as_certified_and_an_ordered_one_is_offered_no_more() {
    let (mut solo, header) = owner();
    let reports = [opening(0, 1), header].map(|on| {
        vote(&mut solo, 1, &on, 0);
        let vote = signer(2).vote(&Statement::Batch { tip: on.tip(), as_of: BlockNumber(0) });
        let answers = solo.tell(2, DispersalMessage::vote(&on.tip(), BlockNumber(0), vote));
        any!(answers.0.events, Event::Certified { .. })
    });
    assert_eq!(reports, [false, true]);

    let (mut solo, header) = owner();
    solo.order(&[opening(0, 1), header]);
    assert_eq!(solo.wait(20 * SECOND).offered(), []);
}

#[test]
fn bytes_that_two_batches_share_are_kept_until_both_are_ordered() {
    let (mut solo, first) = owner();
    let twin = solo.submit(2, &[b"pay alice 10"]).offered().pop().unwrap();
    assert_eq!(twin.root, first.root);
    solo.order(&[opening(0, 1), first]);
    assert_eq!(solo.restart().offered(), [twin]);
}

#[test]
fn a_foreign_header_in_a_block_ends_the_generation_whether_above_its_tip_or_below() {
    let (mut solo, header) = owner();
    solo.order(&[opening(0, 1), header]);
    solo.order(&[child(&header)]);
    assert_eq!(solo.submit(2, &[b"pay bob 10"]).offered()[0], opening(0, 2));

    let (mut solo, _) = owner();
    solo.submit(2, &[b"pay bob 10"]);
    assert_eq!(solo.order(&[opening(0, 1), child(&opening(0, 1))]).offered()[0], opening(0, 2));
}

#[test]
fn a_voter_that_is_fenced_again_and_again_adds_only_one_round() {
    let (mut solo, header) = owner();
    vote(&mut solo, 1, &header, 0);
    solo.order(&[opening(2, 1)]);
    for block in 2..5 {
        solo.order(&[opening(2, block)]);
        let answers = solo.wait(20 * SECOND);
        let rounds = answers
            .dispersal()
            .filter_map(|it| find!([it], DispersalMessage::WantVote(_, as_of) => as_of.0));
        assert_eq!(rounds.min(), Some(block));
    }
}

#[test]
fn a_lowered_quota_ends_the_generation_only_if_the_lane_is_beyond_it() {
    for (batches, allowed_bytes, ends) in [(16, 64, false), (16, 63, true), (17, 68, true)] {
        let mut solo = Solo::with(with_leaders());
        for ticket in 0..batches {
            // A restart forgets that the order lags, which would slow the sealing down.
            let mut offered = solo.restart().offered();
            while let Some(header) = offered.pop() {
                for id in [1, 2] {
                    let (tip, as_of) = (header.tip(), BlockNumber(0));
                    let vote = signer(id).vote(&Statement::Batch { tip, as_of });
                    solo.send(id, DispersalMessage::vote(&header.tip(), as_of, vote));
                }
                offered.extend(solo.wait(Duration::ZERO).offered());
            }
            assert!(any!(solo.submit(ticket, &[&[ticket as u8]]).0.events, Event::Accepted { .. }));
        }
        let mut rules = with_leaders();
        (rules.default_quota.batches_per_s, rules.default_quota.unordered_bytes) =
            (8, allowed_bytes);
        let before = solo.summary().generation;
        solo.restart_with(rules);
        assert_eq!(solo.summary().generation > before, ends, "{batches} {allowed_bytes}");
    }
}

#[test]
fn a_leavers_piece_is_never_offered_again_after_a_restart_and_its_height_is_not_reused() {
    let (mut solo, own) = owner();
    solo.order(&[opening(0, 1), own]);
    let (batch, nonce) = (tidelog_core::Batch::of(["a leaver's"]).unwrap(), Digest([7; 32]));
    solo.input(Input::TakeOn { ticket: Ticket(2), batch, nonce });
    let piece = solo.wait(Duration::from_secs(1)).offered()[0];
    assert_eq!((piece.nonce, piece.parent_tip()), (nonce, own.tip()));

    let mut offered = solo.restart().offered();
    offered.extend(solo.submit(3, &[b"pay bob 20"]).offered());
    offered.extend(solo.wait(Duration::from_secs(1)).offered());
    assert!(offered.iter().any(|it| it.count == 1));
    assert!(offered.iter().all(|it| it.generation > piece.generation && it.root != piece.root));
}
