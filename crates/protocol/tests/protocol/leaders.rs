//! Who leads, and when leader views are left (rules V1 to V4, and O4 for hidden decisions).

use std::time::Duration;

use tidelog_core::{BlockNumber, Signature, Statement, ValidatorId, ValidatorSet, View};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Complaint, ComplaintReport, DispersalMessage,
    LedgerMessage, LinkMessage, Message, QuorumCertificate, RoundTrips, ViewChange,
    ViewChangeCertificate, ViewMessage,
};

use tidelog_protocol::Input;

use crate::harness::*;
use crate::{any, find};

/// With no round trip measured: the slack, and the least block interval of four validators.
const TIMEOUT: Duration = Duration::from_millis(358);

/// Validator 0 after four blocks, which have named validator 1 for instances 5 to 8.
pub fn follower() -> Solo {
    let mut solo = Solo::with(with_leaders());
    (0..4).for_each(|_| _ = solo.order(&[]));
    solo
}

/// The same with another `leader`. Validator 1 then leads view 1, and not validator 0, whose view
/// changes would go only to itself.
fn follower_of(leader: u16) -> Solo {
    let mut solo = Solo::with(with_leaders());
    (1..=4).for_each(|instance| _ = solo.decide(instance, &cut(leader), &[]));
    solo
}

/// Waits for its next ping, and returns the nonce.
pub fn next_ping(solo: &mut Solo) -> u64 {
    loop {
        if let Some(nonce) = find!(solo.wait(MOMENT / 10).link(), LinkMessage::Ping(it, _) => *it) {
            return nonce;
        }
    }
}

/// The last instances of its newest complaint.
fn complaint(answers: &Answers) -> Option<[u64; 3]> {
    let complaints = answers.link().filter_map(|it| find!([it], LinkMessage::Complaint(it) => it));
    complaints.last().map(|it| it.made.0.map(|last| last.0))
}

pub fn complain(solo: &mut Solo, from: u16, last: u64) -> Answers {
    complain_of(solo, from, [last, 0, 0])
}

fn complain_of(solo: &mut Solo, from: u16, last: [u64; 3]) -> Answers {
    let report = ComplaintReport { made: Complaint(last.map(BlockNumber)), ..Default::default() };
    solo.tell(from, LinkMessage::Complaint(report))
}

/// Who is sent its view changes.
pub fn told(answers: &Answers) -> ValidatorSet {
    let is_view_change = |message: &Message| matches!(message, Message::Agreement(it) if matches!(it.body, ViewMessage::ViewChange(_)));
    answers.sent().filter(|it| is_view_change(&it.message)).flat_map(|it| it.to.iter()).collect()
}

/// Has `id` say that a leader's messages would take its uplink a second.
fn report_thin(solo: &mut Solo, id: u16) -> Answers {
    let report = RoundTrips::from_iter((0..4).map(|it| (it == id).then_some(SECOND)));
    solo.tell(id, LinkMessage::Ping(0, report))
}

fn left(answers: &Answers) -> Vec<u64> {
    let left = answers.agreement().filter(|it| matches!(it.body, ViewMessage::ViewChange(_)));
    left.map(|it| it.instance.0).collect()
}

pub fn in_first_view(instance: u64, body: ViewMessage) -> AgreementMessage {
    AgreementMessage { instance: BlockNumber(instance), view: View(0), body }
}

/// The view change with which `from` leaves view 0 of `instance`, and has no lock.
pub fn leave(solo: &mut Solo, instance: u64, from: u16) -> Answers {
    let left = Statement::ViewChange { instance: BlockNumber(instance), view: View(0), lock: None };
    let view_change = ViewChange { coin: None, lock: None, vote: signer(from).vote(&left) };
    solo.send(from, in_first_view(instance, ViewMessage::ViewChange(Box::new(view_change))));
    solo.wait(MOMENT / 10)
}

fn show_certificates(solo: &mut Solo, lanes: &[u16]) {
    for &lane in lanes {
        solo.send(lane, DispersalMessage::Certified(certificate(opening(lane, 1))));
    }
}

#[test]
fn a_validator_joins_the_complaint_of_f_plus_one_and_leaves_the_views_that_q_complain_of() {
    let mut solo = follower_of(2);
    let alone = complain(&mut solo, 2, 1_000_000);
    assert_eq!((complaint(&alone), left(&alone)), (None, vec![]));
    let joined = complain(&mut solo, 3, 6);
    assert_eq!((complaint(&joined), left(&joined)), (Some([6, 0, 0]), vec![5, 6]));
    assert!(!solo.propose_in(6, 2, &cut(1)).has_lock_vote());
    assert!(solo.propose_in(7, 2, &cut(1)).has_lock_vote());
    assert_eq!(left(&solo.wait(2 * SECOND)), [5, 6]);
}

#[test]
fn a_validator_that_is_overdue_too_extends_a_short_complaint_that_it_joins() {
    let mut solo = follower();
    show_certificates(&mut solo, &[2, 3]);
    solo.wait(TIMEOUT * 9 / 10);
    assert_eq!(complaint(&complain(&mut solo, 2, 5)), None);
    assert_eq!(complaint(&complain(&mut solo, 3, 5)), Some([12, 0, 0]));
}

#[test]
fn a_view_change_goes_to_the_next_leader_and_to_everybody_if_that_fails_too() {
    for repeated in [false, true] {
        let mut solo = Solo::with(with_leaders());
        complain(&mut solo, 2, 1);
        assert_eq!(told(&complain(&mut solo, 3, 1)), set(&[1]));
        if repeated {
            assert_eq!(told(&solo.wait(2 * SECOND)), set(&OTHERS));
        } else {
            complain_of(&mut solo, 2, [1, 1, 0]);
            assert_eq!(told(&complain_of(&mut solo, 3, [1, 1, 0])), set(&[2, 3]));
        }
    }
}

#[test]
fn the_view_change_of_its_leader_ends_a_view_and_that_of_another_does_not() {
    for (from, votes) in [(2, true), (1, false)] {
        let mut solo = follower();
        let (instance, view) = (BlockNumber(5), View(0));
        let vote = signer(from).vote(&Statement::ViewChange { instance, view, lock: None });
        let view_change = ViewChange { coin: None, lock: None, vote };
        solo.say_in(5, from, ViewMessage::ViewChange(Box::new(view_change)));
        assert_eq!(solo.propose_in(5, 1, &cut(1)).has_lock_vote(), votes);
    }
}

#[test]
fn a_leader_that_says_its_link_is_thin_is_complained_of_by_those_with_better_ones() {
    for (uplink, expected) in [(1e8, Some([8, 0, 0])), (1e4, None)] {
        let mut solo = follower();
        solo.input(Input::Bandwidth { uplink, downlink: uplink, downlinks: Vec::new() });
        assert_eq!(complaint(&report_thin(&mut solo, 1)), expected);
    }
}

#[test]
fn a_validator_whose_uplink_collapses_says_so_before_its_next_ping_is_due() {
    let mut solo = follower();
    while !any!(solo.wait(MOMENT / 10).link(), LinkMessage::Ping(..)) {}
    solo.input(Input::Bandwidth { uplink: 2e4, downlink: 2e4, downlinks: Vec::new() });
    let report = find!(solo.wait(MOMENT / 10).link(), LinkMessage::Ping(_, it) => it.clone());
    assert_eq!(report.unwrap().get(ValidatorId(0)), Some(8 * MOMENT));
}

#[test]
fn the_last_fit_leader_is_left_by_no_complaint() {
    let mut solo = Solo::with(with_leaders());
    report_thin(&mut solo, 3);
    show_certificates(&mut solo, &[2, 3]);
    assert_eq!(complaint(&solo.wait(TIMEOUT * 3)).map(|it| it[..2].to_vec()), Some(vec![8, 0]));
}

#[test]
fn a_validator_whose_timer_runs_out_complains_and_goes_on_voting() {
    let mut solo = follower_of(2);
    show_certificates(&mut solo, &[2, 3]);
    assert_eq!(complaint(&solo.wait(TIMEOUT * 14 / 10)), None);
    assert_eq!(complaint(&solo.wait(TIMEOUT * 2 / 10)), Some([12, 0, 0]));
    assert_eq!(left(&complain(&mut solo, 2, 12)), []);
    assert!(solo.propose_in(5, 2, &cut(1)).has_lock_vote());
    let second = solo.wait(TIMEOUT / 2);
    assert_eq!((complaint(&second), left(&second)), (Some([12, 8, 0]), vec![]));
    let last = solo.wait(2 * TIMEOUT);
    assert_eq!(complaint(&last), Some([12, 8, 0]), "the last is only refused");
    assert_eq!(left(&last), [5, 6, 7, 8]);
}

/// A censor that is a little faster than all complaints and view changes could otherwise get a lock
/// certificate in a view that it opens itself, and that would bind the asynchronous views.
#[test]
fn in_the_end_it_refuses_leaders_on_its_own_even_in_a_view_that_a_proposal_opens() {
    for (waited, votes) in [(TIMEOUT * 38 / 10, true), (TIMEOUT * 42 / 10, false)] {
        let mut solo = Solo::with(with_leaders());
        show_certificates(&mut solo, &[2]);
        assert_eq!(left(&solo.wait(waited)).is_empty(), votes);
        assert_eq!(solo.propose(1, 1, &cut(1), Some(new_view(1, None))).has_lock_vote(), votes);
    }
}

#[test]
fn claims_to_be_ahead_stop_no_timer() {
    let mut solo = follower();
    for from in [2, 3] {
        solo.send(from, LedgerMessage::Newest(BlockNumber(1000), Signature([0; 64])));
    }
    show_certificates(&mut solo, &[2, 3]);
    assert!(complaint(&solo.wait(2 * TIMEOUT)).is_some());
}

/// The lanes of the certificates that it sends, all of which must go to validator 1.
fn forwarded(answers: &Answers) -> Vec<u16> {
    let lanes = answers.sent().filter_map(|sent| {
        let Message::Dispersal(DispersalMessage::Certified(it)) = &sent.message else {
            return None;
        };
        assert_eq!(sent.to, set(&[1]));
        Some(it.header.lane.0)
    });
    lanes.collect()
}

#[test]
fn one_late_certificate_is_forwarded_and_the_leader_then_gets_a_whole_timeout() {
    let mut solo = follower();
    show_certificates(&mut solo, &[2]);
    assert_eq!(forwarded(&solo.wait(TIMEOUT * 3 / 10)), []);
    assert_eq!(forwarded(&solo.wait(TIMEOUT / 10)), [2]);
    assert_eq!(complaint(&solo.wait(TIMEOUT * 14 / 10)), None);
    assert!(complaint(&solo.wait(TIMEOUT / 10)).is_some());
}

#[test]
fn a_leader_is_sent_only_the_oldest_late_certificate_until_it_leaves_others_out() {
    for (is_left_out, expected) in [(false, &[][..]), (true, &[2])] {
        let (mut solo, mut cut) = (follower(), cut(1));
        show_certificates(&mut solo, &[3]);
        solo.wait(MOMENT / 10);
        show_certificates(&mut solo, &[2]);
        assert_eq!(forwarded(&solo.wait(TIMEOUT)), [3]);
        cut.tips.extend((!is_left_out).then(|| opening(2, 1).tip()));
        assert_eq!(forwarded(&solo.propose_in(5, 1, &cut)), expected);
        assert_eq!(forwarded(&solo.wait(2 * TIMEOUT)), []);
    }
}

/// A lying owner has given the leader a fork of that batch, which it has proposed early and withdrawn.
#[test]
fn a_certificate_is_forwarded_once_the_proposal_that_seemed_to_have_it_has_failed() {
    let (mut solo, lane) = (follower(), chain(2, 1, 2));
    solo.order(&lane[..1]);
    solo.send(2, DispersalMessage::Certified(certificate(lane[1])));
    solo.wait(Duration::ZERO);
    let fork = offer_after(&lane[0].tip(), b"a fork").signed.header;
    solo.propose_in(6, 1, &cut_at(&[fork]));
    assert_eq!(forwarded(&solo.wait(TIMEOUT / 2)), []);
    assert_eq!(forwarded(&solo.order(&[])), [2]);
}

/// Its own vote may be the last. On a slow disk that is not yet durable (rules K1 and K7).
#[test]
fn a_certificate_with_an_own_vote_is_neither_announced_nor_forwarded_before_that_is_covered() {
    let (mut solo, as_of) = (follower(), BlockNumber(0));
    solo.witness_hangs = true;
    let tip = solo.submit(1, &[b"pay alice 10"]).offered()[0].tip();
    for from in [2, 3] {
        let vote = signer(from).vote(&Statement::Batch { tip, as_of });
        solo.send(from, DispersalMessage::vote(&tip, as_of, vote));
    }
    assert!(!any!(solo.wait(TIMEOUT / 2).dispersal(), DispersalMessage::Certified(_)));
    solo.witness_hangs = false;
    solo.wait(Duration::ZERO);
    assert_eq!(forwarded(&solo.wait(TIMEOUT / 2)), [0]);
}

/// Liars can give their votes only to a relay of theirs, which then has the decision first. If the leader kept that
/// to itself, everybody would take it for one that hides its decisions.
#[test]
fn a_leader_that_is_told_its_own_decision_still_sends_everybody_the_commit_certificate() {
    for proposer in [0, 1] {
        let mut solo = Solo::with(with_leaders());
        show_certificates(&mut solo, &[2]);
        let mut decided = decision(1, &cut(0));
        decided.proof.certificate = commit_certificate(ballot(proposer.into(), proposer, &cut(0)));
        let answers = solo.tell(3, LedgerMessage::Decided(Box::new(decided), Vec::new()));
        assert_eq!(solo.summary().block, FIRST);
        let is_commit = |it: &Message| matches!(it, Message::Agreement(it) if matches!(it.body, ViewMessage::CommitCertificate(_)));
        let told = answers.sent().find(|it| is_commit(&it.message)).map(|it| it.to.clone());
        assert_eq!(told, (proposer == 0).then(|| set(&OTHERS)));
    }
}

/// Otherwise liars could hide more certificates than an honest leader may be sent.
#[test]
fn forwarded_certificates_that_are_news_cost_their_sender_no_budget() {
    let (mut solo, headers) = (Solo::new(), chain(3, 1, 150));
    for header in &headers {
        solo.send(2, DispersalMessage::Certified(certificate(*header)));
    }
    let compact = find!(solo.wait(MOMENT).said(), ViewMessage::Propose(it) => it.compact.clone());
    assert_eq!(compact.unwrap().unwrap().tips, [(ValidatorId(3), headers[149].id())]);
}

#[test]
fn a_leader_that_is_always_a_little_late_is_complained_of() {
    let (mut solo, lanes) = (follower(), [2, 3].map(|lane| chain(lane, 1, 10)));
    let complaints = (0..10).map(|height| {
        let headers = lanes.each_ref().map(|lane| lane[height]);
        for header in headers {
            solo.send(header.lane.0, DispersalMessage::Certified(certificate(header)));
        }
        let answers = solo.wait(TIMEOUT * 14 / 10);
        solo.order(&headers);
        complaint(&answers).is_some()
    });
    assert_eq!(complaints.take(3).collect::<Vec<_>>(), [false, false, true]);
}

#[test]
fn with_nothing_to_order_no_leader_is_complained_of() {
    let mut solo = follower();
    solo.propose_in(6, 1, &cut(1));
    let answers = solo.wait(10 * SECOND);
    assert_eq!((complaint(&answers), left(&answers)), (None, vec![]));
}

#[test]
fn the_proof_of_a_decision_is_asked_of_f_plus_one_that_claim_it_and_served() {
    let mut solo = Solo::with(with_leaders());
    for from in OTHERS {
        solo.send(from, LedgerMessage::Newest(FIRST, Signature([0; 64])));
    }
    let wanted = Message::from(LedgerMessage::WantProofs(FIRST));
    let asked = |answers: Answers| {
        Vec::from_iter(answers.sent().filter(|it| it.message == wanted).map(|it| it.to.len()))
    };
    solo.wait(10 * SECOND + MOMENT);
    assert_eq!(asked(solo.wait(SECOND)), [2; 5], "no less often for having asked in vain");

    let proofs = LedgerMessage::Proofs(vec![decision(1, &cut(1)).proof]);
    assert!(any!(solo.tell(2, proofs.clone()).ledger(), LedgerMessage::WantCut(..)));
    solo.tell(2, LedgerMessage::Cut(FIRST, cut(1)));
    assert!(solo.tell(3, wanted).ledger().any(|it| *it == proofs));
}

#[test]
fn a_false_proof_decides_nothing() {
    let (mut solo, mut proof) = (Solo::with(with_leaders()), decision(1, &cut(1)).proof);
    proof.certificate = lock_certificate(*proof.ballot());
    let answers = solo.tell(2, LedgerMessage::Proofs(vec![proof]));
    assert!(!any!(answers.ledger(), LedgerMessage::WantCut(..)));
    assert_eq!(solo.ignored(), [2]);
}

#[test]
fn a_commit_certificate_decides_also_when_its_view_has_been_left() {
    let mut solo = Solo::new();
    solo.enter(1, 1, new_view(1, None));
    solo.show_coin(0);
    let late =
        |proposer| ViewMessage::CommitCertificate(commit_certificate(ballot(0, proposer, &cut(1))));
    let decides = |answers: Answers| any!(answers.ledger(), LedgerMessage::WantCut(..));
    assert!(!decides(solo.say(loser(0), 0, late(loser(0)))));
    assert!(!decides(solo.say(loser(0), 0, late(winner(0)))));
    assert!(decides(solo.say(winner(0), 0, late(winner(0)))));
}

/// Whom validator 0 names when every peer takes 200 ms to answer and `reports` so, in ms. The block
/// before has come from `proposer`, with the commit votes of `voters`.
fn named_after(proposer: u16, voters: [u16; 3], reports: [[u64; 4]; 3]) -> u16 {
    let (mut solo, mut decision) = (Solo::with(with_leaders()), decision(1, &cut(0)));
    let ballot = ballot(0, proposer, &cut(0));
    decision.proof.certificate =
        QuorumCertificate { ballot, votes: votes(&voters, Statement::Commit(ballot)) };
    solo.tell(1, LedgerMessage::Decided(Box::new(decision), Vec::new()));
    for _ in 0..8 {
        let nonce = next_ping(&mut solo);
        solo.wait(2 * MOMENT);
        for (from, report) in OTHERS.into_iter().zip(reports) {
            let report = RoundTrips::from_iter(report.map(|ms| Some(Duration::from_millis(ms))));
            solo.send(from, LinkMessage::Ping(0, report));
            solo.send(from, pong(nonce));
        }
    }
    let answers = solo.announce(1, certificate(opening(1, 1)));
    find!(answers.said(), ViewMessage::Propose(it) => it.compact.clone()).unwrap().unwrap().leader.0
}

#[test]
fn a_peer_is_named_for_what_the_others_measure_and_never_for_what_it_says() {
    let named = |reports| named_after(0, OTHERS, reports);
    let far = [[200, 0, 200, 200], [200, 200, 0, 200]];
    assert_eq!(named([far[0], far[1], [0; 4]]), 0);
    let near = [[200, 0, 200, 20], [200, 200, 0, 20]];
    assert_eq!(named([near[0], near[1], [200, 200, 200, 0]]), 3);
    assert_eq!(named([near[0], near[1], [200, 200, 200, 400]]), 0, "it may say that it is slow");
}

#[test]
fn a_leader_hands_over_only_to_a_peer_that_has_voted_for_it() {
    let three_is_near = [[200, 0, 200, 20], [200, 200, 0, 20], [200, 200, 200, 0]];
    assert_eq!(named_after(0, [0, 1, 3], three_is_near), 3);
    assert_eq!(named_after(0, [0, 1, 2], three_is_near), 0);
    assert_eq!(named_after(3, [0, 1, 3], three_is_near), 0, "a new leader waits for its own votes");
}

#[test]
fn a_distant_voter_holds_its_votes_on_batches_but_nothing_that_a_block_waits_for() {
    let mut solo = Solo::new();
    let (first, answers) = solo.offer(&opening(1, 1).tip(), b"no round trip is known");
    assert_eq!(answers.0.allowed_delay(), Duration::ZERO);

    let nonce = next_ping(&mut solo);
    solo.wait(2 * MOMENT);
    OTHERS.into_iter().for_each(|from| solo.send(from, pong(nonce)));
    let (second, answers) = solo.offer(&first.tip(), b"this vote can wait");
    assert!(answers.has_lane_vote());
    assert_eq!(answers.0.allowed_delay(), Duration::from_millis(20));

    let late = offer_after(&second.tip(), b"the proposal overtakes this");
    let answers = solo.propose(2, 0, &cut_at(&[late.signed.header]), None);
    assert!(!answers.has_lock_vote() && answers.0.vote_delay.is_zero());
    let answers = solo.make_offer(late);
    assert!(answers.has_lock_vote() && answers.0.allowed_delay().is_zero());
}

#[test]
fn a_pong_without_the_nonce_measures_nothing() {
    let mut solo = Solo::with(with_leaders());
    OTHERS.into_iter().for_each(|id| solo.send(id, pong(u64::MAX)));
    let report = find!(solo.wait(3 * MOMENT).link(), LinkMessage::Ping(_, it) => it.clone());
    assert_eq!(report.unwrap().get(ValidatorId(1)), None);
}

/// Waits for its next ping, and has `peers` answer it.
pub fn answer_ping(solo: &mut Solo, peers: &[u16]) {
    let nonce = next_ping(solo);
    peers.iter().for_each(|from| solo.send(*from, pong(nonce)));
}

/// Without a quorum's answers, the fault may be at this end.
#[test]
fn a_leader_that_misses_a_roll_call_is_complained_of_if_a_quorum_has_answered() {
    for (answering, complains) in [(&[2, 3][..], true), (&[2], false), (&OTHERS, false)] {
        let mut solo = follower();
        answer_ping(&mut solo, &OTHERS);
        show_certificates(&mut solo, &[2]);
        answer_ping(&mut solo, answering);
        assert_eq!(complaint(&solo.wait(2 * MOMENT)), None);
        assert_eq!(complaint(&solo.wait(MOMENT)).is_some(), complains, "{answering:?}");
    }
}

#[test]
fn any_message_answers_a_roll_call() {
    let mut solo = follower();
    answer_ping(&mut solo, &OTHERS);
    show_certificates(&mut solo, &[2]);
    answer_ping(&mut solo, &[2, 3]);
    solo.wait(2 * MOMENT);
    solo.propose_in(5, 1, &cut(1));
    assert_eq!(complaint(&solo.wait(2 * MOMENT)), None);
}

#[test]
fn after_a_withdrawal_it_does_not_wait_for_a_next_leader_that_it_ignores() {
    let mut solo = follower_of(2);
    let forged = AvailabilityCertificate { header: opening(3, 1), ..certificate(opening(2, 1)) };
    solo.tell(1, DispersalMessage::Certified(forged));
    assert_eq!(solo.ignored(), [1]);
    let vote = signer(2).vote(&Statement::ViewChange {
        instance: BlockNumber(5),
        view: View(0),
        lock: None,
    });
    let withdrawal = Box::new(ViewChange { coin: None, lock: None, vote });
    let answers = solo.say_in(5, 2, ViewMessage::ViewChange(withdrawal));
    assert_eq!(told(&answers), set(&OTHERS));
    assert_eq!(complaint(&solo.wait(Duration::ZERO)).or(complaint(&answers)), Some([0, 5, 0]));
    complain_of(&mut solo, 2, [0, 5, 0]);
    complain_of(&mut solo, 3, [0, 5, 0]);
    // It shows the way into view 1 only when it leaves that.
    assert!(any!(leave(&mut solo, 5, 3).said(), ViewMessage::NewView(_)));
}

#[test]
fn whoever_leaves_a_later_leader_view_shows_everybody_the_way_into_it() {
    let mut solo = Solo::with(with_leaders());
    let votes = vec![(None, votes(&OTHERS, leaving(0, None)))];
    solo.enter(1, 1, ViewChangeCertificate { votes, lock: None });
    complain_of(&mut solo, 2, [1, 1, 0]);
    let answers = complain_of(&mut solo, 3, [1, 1, 0]);
    let is_new_view = |message: &Message| matches!(message, Message::Agreement(it) if matches!(it.body, ViewMessage::NewView(_)));
    assert!(answers.sent().any(|it| is_new_view(&it.message) && it.to == set(&OTHERS)));
}

/// A liar may show its withdrawal to only one validator, and the other liars would join its complaint.
#[test]
fn the_second_view_has_one_timeout_from_when_a_quorum_is_known_to_leave_the_first() {
    type Ending = fn(&mut Solo);
    let endings: [(Ending, bool); 3] = [
        (|solo| [2, 3].into_iter().for_each(|from| _ = complain(solo, from, 5)), true),
        (|solo| [2, 3].into_iter().for_each(|from| _ = leave(solo, 5, from)), true),
        (|solo| _ = leave(solo, 5, 2), false),
    ];
    for (end, is_known) in endings {
        let mut solo = follower_of(2);
        end(&mut solo);
        show_certificates(&mut solo, &[2, 3]);
        let mut complains = |time| complaint(&solo.wait(time)).is_some_and(|it| it[1] > 0);
        assert!(!complains(TIMEOUT * 14 / 10), "it has at least as long as a first view");
        assert_eq!(complains(TIMEOUT * 2 / 10), is_known);
        assert!(complains(TIMEOUT));
    }
}

/// With f validators down, one that is slow makes the quorum seem lost, and then every vote is needed.
#[test]
fn a_proposal_that_grows_old_while_no_quorum_is_heard_is_not_left_by_one_validator_alone() {
    let mut solo = follower_of(2);
    answer_ping(&mut solo, &OTHERS);
    show_certificates(&mut solo, &[2]);
    solo.propose_in(5, 2, &cut(1));
    let alone = solo.wait(2 * SECOND);
    assert_eq!((complaint(&alone), left(&alone)), (Some([5, 0, 0]), vec![]));
    assert_eq!(left(&complain(&mut solo, 3, 5)), [5]);
}

/// Slow processors are idle while no block comes, so an overload ends in the middle of a stall.
#[test]
fn leaders_keep_the_time_that_an_overload_gave_them_when_it_ends() {
    let mut solo = follower_of(2);
    solo.input(Input::Busy(SECOND));
    show_certificates(&mut solo, &[2, 3]);
    assert_eq!(left(&solo.wait(19 * MOMENT)), []);
    assert_eq!(left(&solo.wait(2 * MOMENT)), []);
}
