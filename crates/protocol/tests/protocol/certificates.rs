//! When each kind of certificate is true, with one thing wrong at a time (rules L4, L10, A6 to A8).

use tidelog_core::{Ballot, BlockNumber, Fences, Statement, Tip, View};
use tidelog_protocol::wire::{
    AvailabilityCertificate, ElectedCertificate, QuorumCertificate, SignedHeader,
    ViewChangeCertificate,
};

use crate::harness::*;

/// The fences after block 5 has fenced `validator`.
fn fencing(validator: u16) -> Fences {
    let tips = |generation| -> Vec<Tip> {
        (0..4).map(|id| opening(id, if id == validator { generation } else { 1 }).tip()).collect()
    };
    Fences::none(THRESHOLDS).after(BlockNumber(5), &tips(1), &tips(2))
}

fn all_hold(fences: &Fences, certificates: &[&AvailabilityCertificate]) -> bool {
    let verifier = verifier(asynchronous());
    AvailabilityCertificate::verify_all(&*verifier, fences, certificates.iter().copied())
}

#[test]
fn a_header_is_signed_by_the_owner_of_its_lane() {
    let (verifier, header) = (verifier(asynchronous()), opening(1, 1));
    assert!(signed(header).verify(&*verifier));
    assert!(!SignedHeader::new(header, &*signer(2)).verify(&*verifier));
    assert!(!SignedHeader { header: opening(1, 2), ..signed(header) }.verify(&*verifier));
}

#[test]
fn an_availability_certificate_needs_q_votes_on_its_header_and_block() {
    let (fences, whole) = (Fences::none(THRESHOLDS), certificate(opening(1, 1)));
    assert!(all_hold(&fences, &[&whole, &certificate(opening(2, 1))]));

    let mut unsigned = votes(&[1, 2], whole.statement());
    unsigned.signers = set(&OTHERS);
    for false_one in [
        AvailabilityCertificate { votes: votes(&[1, 2], whole.statement()), ..whole.clone() },
        AvailabilityCertificate { votes: unsigned, ..whole.clone() },
        AvailabilityCertificate { header: opening(1, 2), ..whole.clone() },
        AvailabilityCertificate { as_of: FIRST, ..whole.clone() },
    ] {
        assert!(!all_hold(&fences, &[&false_one]), "{false_one:?}");
        assert!(!all_hold(&fences, &[&whole, &false_one]), "{false_one:?}");
    }
}

#[test]
fn a_lane_vote_counts_unless_its_voter_was_fenced_after_the_block_that_it_names() {
    let [before, since] = [4, 5].map(|block| certificate_as_of(opening(1, 1), block));
    let spare = AvailabilityCertificate {
        votes: votes(&[0, 1, 2, 3], before.statement()),
        ..before.clone()
    };
    let cases = [(&before, 3, false), (&before, 0, true), (&since, 3, true), (&spare, 3, true)];
    for (certificate, fenced, counts) in cases {
        assert_eq!(certificate.counts(THRESHOLDS, &fencing(fenced)), counts);
        assert_eq!(all_hold(&fencing(fenced), &[certificate]), counts);
    }
}

#[test]
fn an_elected_certificate_needs_the_winner_its_coin_and_q_votes_of_the_right_kind() {
    let (verifier, winners) = (verifier(asynchronous()), ballot(0, winner(0), &cut(1)));
    let kinds: [fn(Ballot) -> Statement; 2] = [Statement::Lock, Statement::Commit];
    for (kind, roles) in kinds.into_iter().zip([(true, false), (false, true)]) {
        let roles_of = |ballot, signed, voters: &[u16], coin| {
            let certificate = QuorumCertificate { ballot, votes: votes(voters, kind(signed)) };
            let it = ElectedCertificate { certificate, coin };
            (it.is_lock(&*verifier), it.is_decision(&*verifier))
        };
        assert_eq!(roles_of(winners, winners, &OTHERS, Some(coin(0))), roles);

        let losers = ballot(0, loser(0), &cut(1));
        let (later_view, later_instance) =
            (Ballot { view: View(1), ..winners }, Ballot { instance: FIRST.next(), ..winners });
        let false_ones = [
            roles_of(winners, winners, &[1, 2], Some(coin(0))),
            roles_of(winners, winners, &OTHERS, None),
            roles_of(winners, ballot(0, winner(0), &cut(2)), &OTHERS, Some(coin(0))),
            roles_of(losers, losers, &OTHERS, Some(coin(0))),
            roles_of(later_view, later_view, &OTHERS, Some(coin(0))),
            roles_of(later_instance, later_instance, &OTHERS, Some(coin(0))),
        ];
        assert_eq!(false_ones, [(false, false); 6]);
    }
}

#[test]
fn a_leader_view_has_no_coin_and_the_view_after_the_last_needs_one() {
    let verifier = verifier(with_leaders());
    let with_and_without_a_coin = [2, 3].map(|view| {
        let lock = elected(view, winner(view), &cut(1));
        (lock.is_lock(&*verifier), ElectedCertificate { coin: None, ..lock }.is_lock(&*verifier))
    });
    assert_eq!(with_and_without_a_coin, [(false, true), (true, false)]);
}

/// Whether view 2 is opened by these view changes, each with the lock that it reports, and `lock`.
fn opens(reports: &[(Option<u32>, &[u16])], lock: Option<ElectedCertificate>) -> bool {
    let votes =
        reports.iter().map(|(lock, voters)| (lock.map(View), votes(voters, leaving(1, *lock))));
    let certificate = ViewChangeCertificate { votes: votes.collect(), lock };
    certificate.opens(&*verifier(asynchronous()), FIRST, View(2))
}

fn lock_of(view: u32) -> Option<ElectedCertificate> {
    Some(elected(view, winner(view), &cut(1)))
}

#[test]
fn a_view_change_certificate_needs_q_different_signers() {
    assert!(opens(&[(None, &OTHERS)], None));
    assert!(opens(&[(None, &[1, 2]), (Some(0), &[3])], lock_of(0)));
    assert!(!opens(&[(None, &[1, 2])], None));
    assert!(!opens(&[(None, &[1, 2]), (Some(0), &[2])], lock_of(0)));
}

#[test]
fn a_view_change_certificate_carries_the_highest_reported_lock_and_no_other() {
    let reports: [(_, &[u16]); 3] = [(None, &[1]), (Some(0), &[2]), (Some(1), &[3])];
    assert!(opens(&reports, lock_of(1)));
    assert!(!opens(&reports, lock_of(0)));
    assert!(!opens(&reports, None));
    assert!(!opens(&reports, Some(elected(1, loser(1), &cut(1)))));
    assert!(!opens(&[(None, &OTHERS)], lock_of(0)));
    assert!(!opens(&[(Some(2), &OTHERS)], lock_of(2)), "a lock from the view that it opens");
}

#[test]
fn a_view_change_certificate_opens_the_next_view_of_its_own_instance_only() {
    let (verifier, certificate) = (verifier(asynchronous()), new_view(1, None));
    let opened = [0, 1, 2].map(|view| certificate.opens(&*verifier, FIRST, View(view)));
    assert_eq!(opened, [false, true, false]);
    assert!(!certificate.opens(&*verifier, FIRST.next(), View(1)));
}
