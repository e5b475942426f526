//! Timestamps on batches and cuts, while the validator believes its clock (rules T1 and T2).

use std::time::Duration;

use tidelog_core::{
    Batch, BlockNumber, Digest, DropReason, Encoding, Header, HeaderPart, PayerHeader, Timestamp,
    ValidatorId, codec,
};
use tidelog_protocol::wire::{Cut, Decision, Offer, Proposal, ViewMessage};
use tidelog_protocol::{CarryNews, Input, StreamId, Ticket, VotingState};

use crate::carrying::{STREAM, hand, news, rules, signed_at};
use crate::harness::*;
use crate::leaders::follower;
use crate::{any, find};

const HOUR: Duration = Duration::from_secs(3600);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A plain batch of lane 1, right after its opening.
pub fn plain_at(timestamp: Timestamp) -> Offer {
    offer_with(&opening(1, 1).tip(), b"plain", Some(HeaderPart::Plain(timestamp)))
}

pub fn cut_of(timestamp: Timestamp) -> Cut {
    Cut { timestamp, ..cut(1) }
}

/// With a clock that runs from noon.
fn running(mut solo: Solo) -> Solo {
    solo.set_clock(noon());
    solo
}

fn offer_of(header: &PayerHeader, transactions: &[&[u8]]) -> Offer {
    let encoding = Encoding::of(THRESHOLDS, Batch::of(transactions).unwrap().bytes());
    let signed = signed(Header::carrying(&opening(1, 1).tip(), header, Digest::ZERO));
    Offer { signed, chunk: encoding.chunk(ValidatorId(0)), as_of: BlockNumber(0) }
}

#[test]
fn an_owner_puts_its_clock_on_a_plain_batch_and_nothing_on_its_opening() {
    let offered = Solo::new().submit(1, &[b"plain"]).offered();
    assert_eq!(Vec::from_iter(offered.iter().map(Header::timestamp)), [None, Some(noon())]);
}

/// Otherwise a liar that ticks first, with no timestamp, would stop the time of an idle log.
#[test]
fn a_barrier_brings_the_time_if_no_leader_does() {
    for (rules, timestamp) in [(with_leaders(), None), (asynchronous(), Some(noon()))] {
        let mut solo = Solo::with(rules);
        solo.input(Input::Barrier { ticket: Ticket(1), nonce: Digest([7; 32]) });
        let barrier = solo.wait(MOMENT).offered().pop().unwrap();
        assert_eq!((barrier.nonce, barrier.timestamp()), (Digest([7; 32]), timestamp));
    }
}

#[test]
fn no_vote_waits_for_a_timestamp_that_is_at_most_half_a_second_ahead() {
    let (mut solo, ahead) = (follower(), noon().plus(ms(500)));
    assert!(solo.make_offer(plain_at(ahead)).has_lane_vote());
    assert!(solo.propose_in(5, 1, &cut_of(ahead)).has_lock_vote());
}

#[test]
fn a_lane_vote_waits_until_the_timestamp_is_half_a_second_ahead() {
    let ahead = noon().plus(3 * SECOND);
    for offer in [plain_at(ahead), offer_of(&signed_at(ahead, 0, &[b"pay"]).header, &[b"pay"])] {
        let mut solo = running(Solo::with(rules()));
        assert!(!solo.make_offer(offer).has_lane_vote());
        assert!(!solo.wait(ms(2399)).has_lane_vote());
        assert!(solo.wait(ms(2)).has_lane_vote());
    }
}

#[test]
fn an_old_batch_gets_its_vote() {
    assert!(Solo::new().make_offer(plain_at(noon().minus(HOUR))).has_lane_vote());
}

#[test]
fn no_vote_waits_for_a_time_that_the_log_has_reached() {
    let (mut solo, ahead) = (follower(), noon().plus(30 * SECOND));
    assert!(!solo.make_offer(plain_at(ahead)).has_lane_vote());
    assert!(!solo.propose_in(6, 1, &cut_of(ahead)).has_lock_vote());
    let answers = solo.decide(5, &cut_of(ahead), &[]);
    assert!(answers.has_lane_vote() && answers.has_lock_vote());
}

#[test]
fn a_batch_with_transactions_and_no_timestamp_gets_no_vote() {
    let undated = signed_at(Timestamp::NONE, 0, &[b"pay"]).header;
    let tick = HeaderPart::Tick { beat: Default::default(), timestamp: noon() };
    let offers = [
        offer_with(&opening(1, 1).tip(), b"plain", None),
        offer_with(&opening(1, 1).tip(), b"plain", Some(tick)),
        plain_at(Timestamp::NONE),
        offer_of(&undated, &[b"pay"]),
    ];
    for offer in offers {
        assert!(!Solo::with(rules()).make_offer(offer).has_lane_vote());
    }
}

#[test]
fn a_takeover_needs_no_timestamp_but_gets_no_vote_in_format_1() {
    let current = signed_at(Timestamp::NONE, 0, &[]).header;
    let mut former = current;
    former.part.context = None;
    let votes = |header| Solo::with(rules()).make_offer(offer_of(&header, &[])).has_lane_vote();
    assert_eq!([current, former].map(votes), [true, false]);
}

#[test]
fn a_consent_gets_no_vote() {
    let consent = Header { part: Some(HeaderPart::Consent(FIRST)), ..child(&opening(1, 1)) };
    assert!(!Solo::new().make_offer(empty_offer(consent)).has_lane_vote());
}

#[test]
fn a_batch_that_waits_is_vouched_for_only_by_its_certificate() {
    let (mut solo, offer) = (follower(), plain_at(noon().plus(HOUR)));
    let header = offer.signed.header;
    solo.make_offer(offer);
    assert!(!solo.propose_in(5, 1, &cut_at(&[header])).has_lock_vote());
    assert!(solo.announce(1, certificate(header)).has_lock_vote());
}

#[test]
fn a_carrier_seals_a_batch_once_it_is_a_quarter_second_ahead_and_lets_other_streams_pass() {
    let mut solo = running(Solo::with(rules()));
    let fast = hand(&mut solo, STREAM, &signed_at(noon().plus(SECOND), 0, &[b"fast"]));
    let other = StreamId { client: 2, number: 0 };
    let right = hand(&mut solo, other, &signed_at(noon(), 1, &[b"right"]));
    let early = news(&solo.wait(ms(749)));
    assert!(early.contains(&CarryNews::Sealed(right)) && !early.contains(&CarryNews::Sealed(fast)));
    assert!(news(&solo.wait(ms(2))).contains(&CarryNews::Sealed(fast)));
}

#[test]
fn a_carrier_drops_a_batch_that_is_over_5_s_ahead_and_names_its_own_clock() {
    let mut solo = Solo::with(rules());
    let [far, behind] = [5001, 0]
        .map(|ahead| hand(&mut solo, STREAM, &signed_at(noon().plus(ms(ahead)), ahead, &[b"pay"])));
    let dropped = CarryNews::Dropped(far, DropReason::Ahead(noon()));
    assert_eq!(
        news(&solo.wait(MOMENT)),
        [dropped, CarryNews::Sealed(behind), CarryNews::Dispersed(behind)]
    );
    hand(&mut solo, STREAM, &signed_at(noon().plus(ms(5000)), 0, &[b"pay"]));
    assert_eq!(news(&solo.wait(MOMENT)), []);
}

#[test]
fn a_carrier_drops_a_batch_without_a_timestamp_which_would_block_its_lane() {
    let mut solo = Solo::with(rules());
    let digest = hand(&mut solo, STREAM, &signed_at(Timestamp::NONE, 0, &[b"pay"]));
    assert_eq!(news(&solo.wait(MOMENT)), [CarryNews::Dropped(digest, DropReason::Invalid)]);
}

#[test]
fn an_owner_whose_clock_falls_5_s_below_its_batch_seals_that_again_in_a_new_generation() {
    let mut solo = Solo::with(with_leaders());
    let first = solo.submit(1, &[b"plain"]).offered()[1];
    solo.set_clock(noon().minus(5 * SECOND));
    assert!(!solo.wait(MOMENT).offered().contains(&opening(0, 2)));
    solo.set_clock(noon().minus(30 * SECOND));
    assert!(solo.wait(MOMENT).offered().contains(&opening(0, 2)));
    let again = solo.order(&[opening(0, 2)]).offered()[0];
    assert!(again.root == first.root && again.timestamp() <= Some(solo.wall()));
}

#[test]
fn a_cut_has_its_proposers_clock_in_a_leader_view_and_none_in_an_asynchronous_one() {
    for (rules, timestamp) in [(with_leaders(), noon()), (asynchronous(), Timestamp::NONE)] {
        let answers = Solo::with(rules).announce(1, certificate(opening(1, 1)));
        let cut = find!(answers.said(), ViewMessage::Propose(it) => it.compact.clone());
        assert_eq!(cut.flatten().unwrap().timestamp, timestamp);
    }
}

#[test]
fn a_lock_vote_waits_until_the_timestamp_is_half_a_second_ahead_and_asks_for_nothing() {
    let mut solo = running(follower());
    let answers = solo.propose_in(5, 1, &cut_of(noon().plus(SECOND)));
    assert!(!answers.has_lock_vote() && !any!(answers.said(), ViewMessage::WantCut(_)));
    assert!(!solo.wait(ms(399)).has_lock_vote());
    assert!(solo.wait(ms(2)).has_lock_vote());
}

#[test]
fn a_cut_that_comes_over_a_second_early_gets_a_vote_only_once_it_is_repeated() {
    let (mut solo, cut) = (running(follower()), cut_of(noon().plus(ms(1500))));
    assert!(!solo.propose_in(5, 1, &cut).has_lock_vote());
    assert!(!solo.wait(SECOND).has_lock_vote());
    assert!(solo.propose_in(5, 1, &cut).has_lock_vote());
}

#[test]
fn a_cut_that_is_over_2_s_old_gets_no_vote_and_earns_its_leader_no_ban() {
    for (age, votes) in [(2000, true), (2001, false)] {
        let mut solo = follower();
        assert_eq!(solo.propose_in(5, 1, &cut_of(noon().minus(ms(age)))).has_lock_vote(), votes);
        assert!(solo.ignored().is_empty());
    }
}

#[test]
fn a_cut_that_has_grown_old_while_a_certificate_was_missing_gets_no_vote() {
    for (wait, votes) in [(SECOND, true), (2 * SECOND, false)] {
        for is_shown_by_the_leader in [false, true] {
            let (mut solo, header) = (running(follower()), child(&opening(2, 1)));
            let cut = led(cut_at(&[header]));
            solo.propose_in(5, 1, &cut);
            solo.wait(wait);
            let answers = match is_shown_by_the_leader {
                true => solo.say_in(5, 1, ViewMessage::Cut(cut, vec![certificate(header)])),
                false => solo.announce(2, certificate(header)),
            };
            assert_eq!(answers.has_lock_vote(), votes);
        }
    }
}

#[test]
fn a_leaders_cut_without_a_timestamp_gets_no_vote_whatever_its_compact_form_says() {
    for compact in [cut(1), led(cut(1))].map(|it| Some(it.compact())) {
        let mut solo = follower();
        let proposal = Proposal { cut: cut(1).digest(), compact, new_view: None };
        assert!(!solo.say_in(5, 1, ViewMessage::Propose(Box::new(proposal))).has_lock_vote());
        assert!(!solo.say_in(5, 1, ViewMessage::Cut(cut(1), Vec::new())).has_lock_vote());
    }
}

#[test]
fn a_fresh_cut_with_a_timestamp_gets_no_vote_in_an_asynchronous_view() {
    assert!(!Solo::new().propose(1, 0, &led(cut(1)), None).has_lock_vote());
}

#[test]
fn a_dictated_cut_gets_its_vote_however_old_or_new_its_timestamp_is() {
    for timestamp in [noon().minus(HOUR), noon().plus(HOUR)] {
        let (mut solo, cut) = (Solo::new(), cut_of(timestamp));
        let new_view = new_view(1, Some(elected(0, winner(0), &cut)));
        assert!(solo.propose(1, 1, &cut, Some(new_view)).has_lock_vote());
    }
}

#[test]
fn a_validator_that_has_refused_a_cut_applies_it_without_asking_once_the_others_decide_it() {
    let (mut solo, old) = (follower(), cut_of(noon().minus(HOUR)));
    assert!(!solo.propose_in(5, 1, &old).has_lock_vote());
    solo.say_in(5, 1, ViewMessage::CommitCertificate(decision(5, &old).proof.certificate));
    assert_eq!(solo.summary().time, Some(old.timestamp));
}

#[test]
fn a_block_is_checked_only_if_its_cut_has_a_timestamp() {
    let mut solo = Solo::with(with_leaders());
    solo.decide(1, &led(cut(1)), &[]);
    solo.decide(2, &cut(1), &[]);
    let timings = [1, 2].map(|it| solo.block(it).block.timing.map(|it| (it.time, it.checked)));
    assert_eq!(timings, [Some((noon(), true)), Some((noon(), false))]);
    assert_ne!(led(cut(1)).digest(), cut_of(noon().plus(ms(1))).digest());
}

/// The bytes are those of protocol 4, where a cut was its tips and its leader.
#[test]
fn a_disk_with_the_cuts_of_protocol_4_is_not_taken_for_damaged() {
    let (mut solo, cut) = (Solo::with(with_leaders()), cut_at(&[opening(1, 1)]));
    let (untimed, decided) = ((cut.tips.clone(), cut.leader), decision(1, &cut));
    solo.decide(1, &cut, &[opening(1, 1)]);
    let mut block = (*solo.block(1)).clone();
    block.decision = codec::encode(&(&decided.proof, &untimed));
    assert_eq!(Decision::of(&block), Some(decided));
    solo.disk.contents().blocks.insert(FIRST, block.into());

    let on = decision(2, &cut).proof.certificate.ballot;
    let certificates = vec![certificate(opening(1, 1))];
    let records = [
        (
            codec::encode(&(10u8, on.instance)),
            codec::encode(&(10u8, on, Some((&untimed, certificates)))),
        ),
        (
            codec::encode(&(11u8, on.instance, on.view, on.proposer)),
            codec::encode(&(11u8, on, Some(&untimed))),
        ),
    ]
    .map(|(key, value)| (key.to_vec(), value));
    solo.disk.contents().records.extend(records.clone());
    solo.restart();
    assert_eq!((solo.summary().state, solo.summary().block), (VotingState::Voting, FIRST));
    let kept =
        |solo: &Solo| records.each_ref().map(|it| solo.disk.contents().records.contains_key(&it.0));
    assert_eq!(kept(&solo), [true; 2]);
    solo.order(&[]);
    assert_eq!(kept(&solo), [false; 2]);
}
