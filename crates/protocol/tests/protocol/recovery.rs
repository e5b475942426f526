//! Checking the disk at a start, and recovering from an old or empty one (rules K2 to K6).

use std::time::Duration;

use tidelog_core::{BlockNumber, Generation, Slot};
use tidelog_protocol::wire::{
    ElectedCertificate, Message, Newest, RecoveryMessage, SignedHeader, Stamp,
};
use tidelog_protocol::{Input, Refusal, Testimony, VotingState};

use crate::harness::*;
use crate::{any, find};

const ASKING: VotingState = VotingState::Recovering { horizon: None };

fn abstaining_up_to(horizon: u64) -> VotingState {
    VotingState::Recovering { horizon: Some(BlockNumber(horizon)) }
}

/// Validator 0 that has just started on an intact disk, and the nonce of its question.
fn checking() -> (Solo, u64) {
    let mut solo = Solo::new();
    let nonce = find!(solo.reboot().unwrap().recovery(), RecoveryMessage::WantStamp(it) => *it);
    (solo, nonce.unwrap())
}

/// The same on an empty disk, with W = 4.
fn wiped() -> (Solo, u64) {
    let mut solo = Solo::with(with_leaders());
    *solo.disk.contents() = Default::default();
    let nonce = find!(solo.reboot().unwrap().recovery(), RecoveryMessage::WantNewest(it) => *it);
    (solo, nonce.unwrap())
}

/// The same, once it has learned that block `newest` is the cluster's newest.
fn recovered(newest: u64) -> Solo {
    let (mut solo, nonce) = wiped();
    OTHERS.into_iter().for_each(|id| _ = answer(&mut solo, id, nonce, at_block(newest)));
    solo
}

fn at_block(number: u64) -> Newest {
    Newest { decision: Some(decision(number, &cut(1)).proof), header: None, stamp: None }
}

fn answer(solo: &mut Solo, from: u16, nonce: u64, newest: Newest) -> VotingState {
    solo.tell(from, RecoveryMessage::Newest(nonce, Box::new(newest)));
    solo.summary().state
}

/// A stamp from before the first block.
fn stamp(of: u16, incarnation: u64, counter: u64) -> Stamp {
    stamp_at(0, of, incarnation, counter)
}

fn stamp_at(block: u64, of: u16, incarnation: u64, counter: u64) -> Stamp {
    let mac = signer(of).mac([incarnation, counter, block].map(u64::to_be_bytes).as_flattened());
    Stamp { incarnation, counter, block: BlockNumber(block), mac }
}

#[test]
fn it_takes_part_once_q_have_answered_this_incarnation_itself_included() {
    let (mut solo, nonce) = checking();
    for (from, nonce) in [(1, nonce), (1, nonce), (2, nonce + 1)] {
        solo.tell(from, RecoveryMessage::YourStamp(nonce, None));
        assert_eq!(solo.summary().state, VotingState::Checking);
    }
    assert!(!solo.propose(1, 0, &cut(1), None).has_lock_vote());
    assert!(any!(
        solo.tell(2, RecoveryMessage::YourStamp(nonce, None)).recovery(),
        RecoveryMessage::Resend
    ));
    assert!(solo.propose(1, 0, &cut(1), None).has_lock_vote());
}

#[test]
fn a_peer_gets_no_stamp_or_vote_until_it_has_shown_the_stamp_that_it_keeps() {
    let (mut solo, nonce) = checking();
    [1, 2].into_iter().for_each(|id| solo.send(id, RecoveryMessage::YourStamp(nonce, None)));
    let mut answers = solo.propose(3, 0, &cut(1), None);
    answers.add(solo.wait(3 * SECOND).0);
    let to_3 = Vec::from_iter(
        answers.sent().filter(|it| it.to.iter().any(|id| id.0 == 3)).map(|it| &it.message),
    );
    assert!(!any!(
        &to_3,
        Message::Agreement(_) | Message::Ledger(_) | Message::Recovery(RecoveryMessage::Stamp(_))
    ));
    assert!(any!(&to_3, Message::Recovery(RecoveryMessage::WantStamp(_))));

    assert!(any!(
        solo.tell(3, RecoveryMessage::YourStamp(nonce, None)).recovery(),
        RecoveryMessage::Resend
    ));
    assert!(solo.propose(3, 0, &cut(1), None).has_lock_vote());
}

#[test]
fn only_a_stamp_with_its_own_mac_that_the_disk_lacks_starts_a_recovery() {
    let mut solo = Solo::new();
    let last = find!(solo.restart().recovery(), RecoveryMessage::Stamp(it) => *it).unwrap();
    let (name, counter, disk) = (last.incarnation, last.counter, solo.disk.contents().clone());
    for (shown, state) in [
        (last, VotingState::Checking),
        (stamp(0, name, counter + 1), ASKING),
        (stamp(0, name + 1, counter), ASKING),
        (stamp(1, name, counter + 1), VotingState::Checking),
    ] {
        *solo.disk.contents() = disk.clone();
        solo.reboot().unwrap();
        solo.tell(1, RecoveryMessage::YourStamp(0, Some(shown)));
        assert_eq!(solo.summary().state, state, "{shown:?}");
        solo.reboot().unwrap();
        assert_eq!(solo.summary().state, state, "a restart does not forget it (rule K3)");
    }
}

#[test]
fn it_keeps_a_peers_highest_stamp_through_a_restart_and_shows_it_to_one_that_goes_back() {
    let (mut solo, highest) = (Solo::new(), stamp(1, 7, 20));
    solo.tell(1, RecoveryMessage::Stamp(stamp(1, 7, 19)));
    assert_eq!(solo.tell(1, RecoveryMessage::Stamp(highest)).recovery().count(), 0);
    solo.wait(SECOND);
    solo.restart();

    let mut shown = |from, message| find!(solo.tell(from, message).recovery(), RecoveryMessage::YourStamp(_, it) => *it);
    assert_eq!(shown(1, RecoveryMessage::Stamp(highest)), None);
    assert_eq!(shown(1, RecoveryMessage::Stamp(stamp(1, 8, 20))), Some(Some(highest)));
    assert_eq!(shown(1, RecoveryMessage::WantStamp(5)), Some(Some(highest)));
    assert_eq!(shown(2, RecoveryMessage::WantStamp(5)), Some(None));
}

#[test]
fn the_horizon_is_twice_w_beyond_the_highest_block_among_q_fresh_answers_of_others() {
    let (mut solo, nonce) = wiped();
    assert_eq!(solo.submit(1, &[b"pay alice 10"]).refusal(), Some(Refusal::Recovering));
    for (from, nonce, block) in [(1, nonce, 3), (1, nonce, 50), (3, nonce + 1, 50), (2, nonce, 7)] {
        assert_eq!(answer(&mut solo, from, nonce, at_block(block)), ASKING);
    }
    assert_eq!(answer(&mut solo, 3, nonce, at_block(5)), abstaining_up_to(15));
    solo.restart();
    assert_eq!(solo.summary().state, abstaining_up_to(15));
}

#[test]
fn a_false_answer_does_not_count() {
    let certificate = lock_certificate(*decision(9, &cut(1)).proof.ballot());
    let forged = SignedHeader::new(opening(0, 9), &*signer(3));
    for false_one in [
        Newest { decision: Some(ElectedCertificate { certificate, coin: None }), ..at_block(1) },
        Newest { header: Some(forged), ..at_block(1) },
        Newest { header: Some(signed(opening(3, 9))), ..at_block(1) },
    ] {
        let (mut solo, nonce) = wiped();
        [1, 2].into_iter().for_each(|id| _ = answer(&mut solo, id, nonce, at_block(1)));
        assert_eq!(answer(&mut solo, 3, nonce, false_one), ASKING);
        assert_eq!(solo.ignored(), [3]);
    }
}

#[test]
fn it_answers_with_its_newest_decision_and_the_askers_highest_header_and_stamp() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[]);
    let (header, _) = solo.offer(&opening(2, 1).tip(), b"pay alice 10");
    solo.send(2, RecoveryMessage::Stamp(stamp(2, 7, 20)));
    let newest =
        Newest { header: Some(signed(header)), stamp: Some(stamp(2, 7, 20)), ..at_block(1) };
    let answers = solo.tell(2, RecoveryMessage::WantNewest(5));
    assert!(any!(answers.recovery(), RecoveryMessage::Newest(5, it) if **it == newest));
}

#[test]
fn up_to_its_horizon_it_neither_votes_in_agreement_nor_answers_for_the_newest_block() {
    let mut solo = recovered(2);
    for head in 1..=10 {
        assert!(solo.order(&[]).agreement().all(|it| it.instance.0 > 10));
        assert_eq!(solo.propose_in(head + 1, 1, &cut(1)).has_lock_vote(), head == 10);
        let answers = solo.tell(2, RecoveryMessage::WantNewest(5));
        assert_eq!(any!(answers.recovery(), RecoveryMessage::Newest(..)), head == 10);
    }
}

#[test]
fn a_roll_back_that_shows_while_it_votes_closes_the_open_instances_at_once() {
    let mut solo = Solo::with(with_leaders());
    (0..4).for_each(|_| _ = solo.order(&[]));
    assert!(solo.propose_in(5, 1, &cut(1)).has_lock_vote());
    solo.announce(2, certificate(opening(2, 1)));
    assert!(solo.wait(10 * SECOND).agreement().count() > 0, "it gives up on the leader");
    let shown = solo.tell(1, RecoveryMessage::YourStamp(0, Some(stamp(0, 7, 1 << 40))));
    let nonce = find!(shown.recovery(), RecoveryMessage::WantNewest(it) => *it).unwrap();
    for from in OTHERS {
        let answers = solo.tell(from, RecoveryMessage::Newest(nonce, Box::new(at_block(4))));
        assert_eq!(answers.agreement().count(), 0);
    }
    assert_eq!(solo.summary().state, abstaining_up_to(12));
}

#[test]
fn lanes_wait_for_the_block_that_the_horizon_was_counted_from() {
    let (mut solo, nonce) = wiped();
    for (from, generation) in [(1, 2), (2, 5), (3, 3)] {
        let header = Some(signed(opening(0, generation)));
        answer(&mut solo, from, nonce, Newest { header, ..at_block(2) });
    }
    assert!(!solo.offer(&opening(1, 1).tip(), b"pay alice 10").1.has_lane_vote());
    let [first, second] = [(); 2].map(|()| solo.order(&[]));
    assert!(!first.has_lane_vote() && first.offered().is_empty());
    assert!(second.has_lane_vote() && second.offered()[0] == opening(0, 6));
}

/// Orders the openings that `solo` makes, one a block, until it has restored all that it must.
/// Returns the block that fenced it last, and the head by then.
fn restore(solo: &mut Solo) -> (u64, u64) {
    for _ in 0..30 {
        let summary = solo.summary();
        if summary.restore_to <= summary.ordered {
            assert_eq!(summary.restore_to, summary.ordered);
            return (solo.block(summary.block.0).fences.newest().0, summary.block.0);
        }
        solo.order(&[opening(0, summary.generation.0)]);
    }
    panic!("it is never fenced");
}

#[test]
fn after_a_recovery_it_has_itself_fenced_beyond_the_horizon_and_restores_w_blocks_more() {
    let mut solo = recovered(1);
    solo.order(&[]);
    assert_eq!(restore(&mut solo), (10, 14));
}

#[test]
fn a_lost_chunk_withdraws_its_vote_and_gets_the_voter_fenced() {
    let mut solo = Solo::with(with_leaders());
    let (header, _) = solo.offer(&opening(1, 1).tip(), b"pay alice 10");
    solo.restart();
    assert_eq!((solo.summary().restore_to, solo.summary().generation), (Slot(0), Generation(1)));

    solo.disk.contents().chunks.clear();
    solo.restart();
    let request = tidelog_protocol::wire::DispersalMessage::WantVote(header.id(), BlockNumber(0));
    assert!(!solo.tell(1, request).has_lane_vote());
    assert_eq!(restore(&mut solo), (2, 6));

    solo.disk.contents().chunk_losses += 1;
    solo.wait(MOMENT);
    assert_eq!(restore(&mut solo), (7, 11));
}

#[test]
fn a_forgotten_stamp_starts_no_recovery_once_a_later_fence_has_withdrawn_its_votes() {
    for (is_restored, state) in [(false, ASKING), (true, VotingState::Voting)] {
        let mut solo = recovered(1);
        (0..9).for_each(|_| _ = solo.order(&[]));
        if is_restored {
            restore(&mut solo);
        }
        solo.tell(1, RecoveryMessage::YourStamp(0, Some(stamp(0, 7, 1 << 40))));
        assert_eq!(solo.summary().state, state);
    }
}

#[test]
fn a_stamp_from_the_very_block_of_the_fence_still_starts_a_recovery() {
    let mut solo = recovered(1);
    solo.order(&[]);
    let (fence, _) = restore(&mut solo);
    solo.tell(1, RecoveryMessage::YourStamp(0, Some(stamp_at(fence - 1, 0, 7, 1 << 40))));
    let next = find!(solo.order(&[]).recovery(), RecoveryMessage::Stamp(it) => it.counter);
    assert!(next > Some(1 << 40), "or that peer would keep the old stamp for good");
    solo.tell(1, RecoveryMessage::YourStamp(0, Some(stamp_at(fence, 0, 7, 1 << 41))));
    assert_eq!(solo.summary().state, ASKING);
}

#[test]
fn a_recovery_leaps_over_the_stamp_that_started_it_and_that_starts_no_second_one() {
    let (mut solo, forgotten) = (Solo::with(with_leaders()), Some(stamp(0, 7, 1 << 40)));
    solo.restart();
    let answers = solo.tell(1, RecoveryMessage::YourStamp(0, forgotten));
    let nonce = find!(answers.recovery(), RecoveryMessage::WantNewest(it) => *it).unwrap();
    assert!(solo.summary().restore_to > solo.summary().ordered);
    OTHERS.into_iter().for_each(|id| _ = answer(&mut solo, id, nonce, at_block(1)));

    let next = find!(solo.restart().recovery(), RecoveryMessage::Stamp(it) => it.counter);
    assert!(next > Some((1 << 40) + (1 << 24)));
    solo.tell(1, RecoveryMessage::YourStamp(0, forgotten));
    assert_eq!(solo.summary().state, abstaining_up_to(9));
}

#[test]
fn answers_to_an_earlier_incarnation_do_not_count() {
    let (mut solo, earlier) = checking();
    solo.reboot().unwrap();
    OTHERS.into_iter().for_each(|id| solo.send(id, RecoveryMessage::YourStamp(earlier, None)));
    assert_eq!(solo.summary().state, VotingState::Checking);
}

#[test]
fn a_peers_stamp_is_written_with_the_next_record_or_else_after_a_while() {
    let delays: [fn(&mut Solo) -> Answers; 2] = [|it| it.wait(SECOND), |it| it.show_coin(0)];
    for delay in delays {
        let (mut solo, kept) = (Solo::new(), stamp(1, 7, 20));
        assert!(solo.tell(1, RecoveryMessage::Stamp(kept)).0.writes.is_empty());
        delay(&mut solo);
        solo.restart();
        let answers = solo.tell(1, RecoveryMessage::WantStamp(5));
        assert!(answers.recovery().any(|it| *it == RecoveryMessage::YourStamp(5, Some(kept))));
    }
}

#[test]
fn a_validator_that_has_lost_nothing_has_nothing_to_restore() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[opening(1, 1)]);
    solo.restart();
    assert_eq!(solo.summary().restore_to, Slot(0));
}

/// How a peer answers a validator at its first start with a witness.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Peer {
    Dead,
    /// It has lost its journal, so it shows no stamp, and vouches for nothing.
    Doubting,
    /// It is at its own first start.
    Starting,
    Voting,
    /// It votes, and keeps a stamp from a history that the disk has lost.
    Exposing,
}

/// Validator 0 at its first start with a witness, after its `peers` have answered all that they would.
fn first_start_among(peers: [Peer; 3]) -> VotingState {
    let (mut solo, _) = checking();
    solo.input(Input::Witness(Testimony { is_first: true, ..Testimony::default() }));
    for _ in 0..8 {
        let questions = solo.wait(Duration::from_secs(10));
        for (question, id) in questions.recovery().flat_map(|it| OTHERS.map(|id| (it, id))) {
            let peer = peers[usize::from(id) - 1];
            let stamp = (peer == Peer::Exposing).then(|| stamp(0, 7, 20));
            let answer = match (question, peer) {
                (_, Peer::Dead) => continue,
                (RecoveryMessage::WantStamp(nonce), _) => RecoveryMessage::YourStamp(*nonce, stamp),
                (_, Peer::Doubting) => continue,
                (RecoveryMessage::WantSureStamp(nonce), _) => {
                    RecoveryMessage::SureStamp(*nonce, stamp)
                }
                (RecoveryMessage::WantNewest(nonce), Peer::Voting | Peer::Exposing) => {
                    RecoveryMessage::Newest(
                        *nonce,
                        Box::new(Newest { decision: None, header: None, stamp }),
                    )
                }
                _ => continue,
            };
            solo.send(id, answer);
        }
    }
    solo.summary().state
}

#[test]
fn a_first_start_votes_on_the_word_of_all_peers_or_of_a_quorum_in_which_f_plus_one_vote() {
    let all = [Peer::Dead, Peer::Doubting, Peer::Starting, Peer::Voting, Peer::Exposing];
    for case in 0..125 {
        let peers = [1, 5, 25].map(|digit| all[case / digit % 5]);
        let count = |kind| peers.iter().filter(|it| **it == kind).count();
        let has_word = count(Peer::Voting) + count(Peer::Starting) == 3 || count(Peer::Voting) > 1;
        let votes = first_start_among(peers) == VotingState::Voting;
        assert_eq!(votes, has_word && count(Peer::Exposing) == 0, "{peers:?}");
    }
}

/// Validator 0 at its first start with a witness. For so `long`, validator 3 withholds its word on the disk, and
/// all else is answered. Then that word comes too.
fn first_start_beside_a_word_that_takes(long: Duration) -> VotingState {
    let (mut solo, incarnation) = checking();
    let no_block = || Newest { decision: None, header: None, stamp: None };
    solo.input(Input::Witness(Testimony { is_first: true, ..Testimony::default() }));
    let mut asked = solo.wait(SECOND);
    let word = find!(asked.recovery(), RecoveryMessage::WantSureStamp(it) => *it).unwrap();
    OTHERS.into_iter().for_each(|id| solo.send(id, RecoveryMessage::YourStamp(incarnation, None)));
    [1, 2].into_iter().for_each(|id| solo.send(id, RecoveryMessage::SureStamp(word, None)));
    for _ in 0..long.as_millis() / 250 {
        for question in asked.recovery() {
            let RecoveryMessage::WantNewest(nonce) = *question else { continue };
            for id in OTHERS {
                solo.send(id, RecoveryMessage::Newest(nonce, Box::new(no_block())));
            }
        }
        asked = solo.wait(Duration::from_millis(250));
    }
    assert_eq!(solo.summary().state == VotingState::Voting, long > 4 * SECOND);
    solo.tell(3, RecoveryMessage::SureStamp(word, None));
    solo.summary().state
}

#[test]
fn a_first_start_waits_for_the_word_of_its_slowest_peer() {
    assert_eq!(first_start_beside_a_word_that_takes(2 * SECOND), VotingState::Voting);
}

#[test]
fn a_first_start_does_not_abstain_for_a_peer_that_withholds_its_word() {
    assert_eq!(first_start_beside_a_word_that_takes(10 * SECOND), VotingState::Voting);
}
