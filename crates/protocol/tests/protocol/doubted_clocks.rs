//! When a validator believes its wall clock, and what it does while it does not (rule T4).

use std::time::Duration;

use tidelog_core::{Digest, DropReason, Timestamp, ValidatorId};
use tidelog_protocol::wire::{ClockReport, Cut, LinkMessage};
use tidelog_protocol::{CarryNews, Input, Refusal, Ticket};

use crate::carrying::{STREAM, hand, news, rules, signed_at};
use crate::find;
use crate::harness::*;
use crate::timestamps::{cut_of, plain_at};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// Validator 0 after four blocks of noon, which have named `leader` for instances 5 to 8.
fn at_noon(leader: u16) -> Solo {
    let mut solo = Solo::with(rules());
    (1..=4).for_each(|instance| _ = solo.decide(instance, &led(cut(leader)), &[]));
    solo
}

/// A follower whose clock has just been set from noon to `wall`.
fn stepped_to(wall: Timestamp) -> Solo {
    let mut solo = at_noon(1);
    solo.set_clock(noon());
    solo.set_clock(wall);
    solo
}

/// A follower whose machine has booted with a clock that showed `wall`.
fn started_at(wall: Timestamp) -> Solo {
    let mut solo = stepped_to(wall);
    solo.restart();
    solo
}

fn doubts(solo: &Solo) -> bool {
    solo.summary().clock_doubt.is_some()
}

fn name(solo: &mut Solo, peers: &[u16], time: Timestamp) {
    let nonce = crate::leaders::next_ping(solo);
    answer(solo, peers, nonce, time);
}

fn answer(solo: &mut Solo, peers: &[u16], nonce: u64, time: Timestamp) {
    let clock = ClockReport { time: Some(time), ..Default::default() };
    peers.iter().for_each(|id| solo.send(*id, LinkMessage::Pong { nonce, clock }));
    solo.wait(Duration::ZERO);
}

#[test]
fn a_step_is_believed_up_to_a_minute_in_either_direction() {
    for (step, expected) in [(MINUTE, false), (MINUTE + SECOND, true)] {
        for wall in [noon().plus(step), noon().minus(step)] {
            assert_eq!(doubts(&stepped_to(wall)), expected, "{wall}");
        }
    }
}

#[test]
fn the_steps_of_one_day_are_believed_up_to_a_minute_in_all() {
    for (minutes, expected) in [(0, true), (23 * 60, true), (24 * 60, false)] {
        let mut solo = stepped_to(noon().plus(40 * SECOND));
        (0..minutes / 20).for_each(|_| solo.suspend(20 * MINUTE));
        solo.set_clock(solo.wall().plus(40 * SECOND));
        assert_eq!(doubts(&solo), expected, "after {minutes} minutes");
    }
}

#[test]
fn peers_vouch_for_a_sum_of_steps_only_if_they_believe_such_a_sum_themselves() {
    for (named, expected) in [(50, true), (100, false)] {
        let mut solo = stepped_to(noon().plus(50 * SECOND));
        solo.set_clock(noon().plus(100 * SECOND));
        name(&mut solo, &OTHERS, noon().plus(named * SECOND));
        assert_eq!(doubts(&solo), expected);
    }
}

#[test]
fn a_clock_that_has_swung_back_behind_the_log_may_not_leap_as_at_a_start() {
    let mut solo = stepped_to(noon().plus(55 * SECOND));
    solo.decide(5, &cut_of(solo.wall()), &[]);
    for wall in [noon(), noon().minus(55 * SECOND)] {
        solo.set_clock(wall);
        assert!(!doubts(&solo));
    }
    solo.set_clock(noon().plus(25 * MINUTE));
    assert!(doubts(&solo));
}

#[test]
fn a_leap_is_never_believed_for_lasting_and_the_doubt_ends_when_it_is_taken_back() {
    let mut solo = stepped_to(noon().plus(10 * MINUTE));
    solo.wait(HOUR);
    solo.wait(Duration::ZERO);
    assert_eq!(solo.summary().clock_doubt.unwrap().count, Some(noon().plus(HOUR)));
    solo.set_clock(noon().plus(HOUR));
    assert!(!doubts(&solo));
}

#[test]
fn a_failed_write_neither_ends_a_doubt_nor_begins_one() {
    let (mut leapt, mut stalled) = (stepped_to(noon().plus(20 * MINUTE)), stepped_to(noon()));
    (0..3).for_each(|_| stalled.suspend(20 * MINUTE));
    leapt.resume();
    stalled.resume();
    assert_eq!([&leapt, &stalled].map(doubts), [true, false]);
}

#[test]
fn after_a_boot_it_believes_a_clock_that_is_over_a_minute_from_the_log_once_a_quorum_has_answered()
{
    assert!(!doubts(&started_at(noon().plus(MINUTE - SECOND))));
    let mut solo = started_at(noon().plus(MINUTE + SECOND));
    solo.report_clocks(&[1], ClockReport::default());
    assert_eq!(solo.summary().clock_doubt.map(|it| it.count), Some(None));
    solo.report_clocks(&[2], ClockReport::default());
    assert!(!doubts(&solo) && solo.clock_report().time.is_none());
}

#[test]
fn after_a_boot_it_doubts_a_clock_that_f_plus_one_peers_contradict_until_they_take_that_back() {
    let mut solo = started_at(noon().plus(HOUR));
    name(&mut solo, &[1, 2], noon());
    solo.wait(HOUR);
    solo.wait(Duration::ZERO);
    assert!(doubts(&solo));
    // On a very slow link, no answer is to a recent ping.
    let clock = ClockReport { time: Some(solo.wall()), ..Default::default() };
    solo.report_clocks(&[1], clock);
    assert!(!doubts(&solo));
}

#[test]
fn f_liars_and_one_late_clock_do_not_make_it_refuse_plain_transactions() {
    let mut solo = stepped_to(noon());
    name(&mut solo, &[3], noon());
    name(&mut solo, &[1, 2], noon().minus(10 * SECOND));
    assert_eq!(solo.submit(1, &[b"plain"]).refusal(), None);
}

#[test]
fn it_names_no_time_that_would_take_a_peer_further_than_it_may_go_itself() {
    let named = |wall| stepped_to(wall).clock_report().time.unwrap();
    assert_eq!(named(noon().plus(MINUTE)), noon().plus(55 * SECOND));
    assert_eq!(named(noon().minus(MINUTE)), noon().minus(55 * SECOND));
}

#[test]
fn a_doubt_from_the_start_ends_when_the_validator_has_caught_up_with_a_log_of_that_time() {
    let mut solo = started_at(noon().plus(HOUR));
    solo.decide(5, &cut_of(solo.wall()), &[]);
    assert!(!doubts(&solo));
}

#[test]
fn the_genesis_on_a_lost_disk_vouches_for_no_clock() {
    let mut solo = at_noon(1);
    *solo.disk.contents() = Default::default();
    solo.reboot().unwrap();
    assert!(doubts(&solo));
    solo.report_clocks(&OTHERS, ClockReport::default());
    assert_eq!(solo.clock_report().time, None);
}

/// A founder that has been started with a clock that showed `wall`, and has no block.
fn blind_at(wall: Timestamp) -> Solo {
    let mut solo = Solo::with(rules());
    solo.set_clock(wall);
    solo.restart();
    solo
}

#[test]
fn a_founder_without_a_block_believes_any_clock_but_names_it_only_once_something_vouches_for_it() {
    let vouchers: [fn(&mut Solo); 3] = [
        |solo| solo.confirm_clock(),
        |solo| name(solo, &[1, 2], noon().plus(HOUR)),
        |solo| _ = solo.decide(1, &cut_of(noon().plus(HOUR - 59 * SECOND)), &[]),
    ];
    for vouch in vouchers {
        let mut solo = blind_at(noon().plus(HOUR));
        assert!(!doubts(&solo) && solo.clock_report().time.is_none());
        vouch(&mut solo);
        assert!(solo.clock_report().time.is_some());
    }
}

#[test]
fn a_founder_doubts_its_clock_once_a_block_shows_that_it_had_started_far_ahead() {
    let mut solo = blind_at(noon().plus(HOUR));
    solo.decide(1, &cut_of(noon()), &[]);
    assert_eq!(solo.summary().clock_doubt.map(|it| it.count), Some(None));
    name(&mut solo, &OTHERS, noon());
    assert_eq!(solo.summary().clock_doubt.map(|it| it.count), Some(None));
}

#[test]
fn a_founder_without_a_block_follows_a_leap_but_still_judges_it_later() {
    let mut solo = blind_at(noon());
    solo.set_clock(noon().plus(HOUR));
    assert!(!doubts(&solo) && solo.clock_report().time.is_none());
    solo.decide(1, &cut_of(noon()), &[]);
    assert!(doubts(&solo));
    name(&mut solo, &OTHERS, noon());
    assert!(doubts(&solo));
}

#[test]
fn neither_a_late_first_block_nor_a_liars_old_timestamp_makes_a_founder_doubt() {
    let mut solo = blind_at(noon());
    solo.report_clocks(&[1, 2], ClockReport::default());
    solo.wait(HOUR);
    let old = plain_at(Timestamp::at(MINUTE)).signed.header;
    let headers = [opening(old.lane.0, 1), old];
    solo.decide(1, &Cut { timestamp: Timestamp::NONE, ..cut_at(&[old]) }, &headers);
    assert_eq!((solo.summary().time, doubts(&solo)), (Some(Timestamp::at(MINUTE)), false));
    solo.decide(2, &cut_of(noon()), &[]);
    assert!(!doubts(&solo));
    solo.decide(3, &cut_of(solo.wall()), &[]);
    assert!(solo.clock_report().time.is_some());
}

#[test]
fn a_machine_that_has_booted_in_1970_believes_its_clock_once_that_is_set_right() {
    let mut solo = started_at(Timestamp::at(MINUTE));
    solo.set_clock(noon().plus(MINUTE));
    assert!(!doubts(&solo));
}

#[test]
fn a_suspension_neither_begins_a_doubt_nor_ends_one() {
    for (wall, expected) in [(noon(), false), (noon().plus(10 * MINUTE), true)] {
        let mut solo = stepped_to(wall);
        solo.suspend(1000 * HOUR);
        assert_eq!(doubts(&solo), expected);
    }
}

#[test]
fn it_believes_a_clock_that_f_plus_one_peers_have_recently_named() {
    let mut solo = stepped_to(noon().plus(HOUR));
    name(&mut solo, &[1], noon().plus(HOUR));
    name(&mut solo, &[2], noon().plus(HOUR + 2 * MINUTE));
    assert!(doubts(&solo));
    solo.wait(MINUTE);
    let (nonce, wall) = (crate::leaders::next_ping(&mut solo), solo.wall());
    answer(&mut solo, &[3], nonce, wall);
    assert!(doubts(&solo), "what validator 1 has said is too old");
    answer(&mut solo, &[2], nonce, wall.plus(MINUTE));
    assert_eq!(solo.clock_report().time, Some(wall));
}

#[test]
fn answers_that_were_long_on_their_way_do_not_vouch_for_a_clock_that_was_set_back() {
    let mut solo = stepped_to(noon());
    let nonce = crate::leaders::next_ping(&mut solo);
    solo.wait(10 * MINUTE);
    solo.set_clock(noon());
    answer(&mut solo, &OTHERS, nonce, noon());
    assert!(doubts(&solo));
}

#[test]
fn a_peer_that_has_come_to_doubt_its_clock_no_longer_counts() {
    let mut solo = stepped_to(noon().plus(HOUR));
    name(&mut solo, &[1], noon().plus(HOUR));
    solo.report_clocks(&[1], ClockReport::default());
    name(&mut solo, &[2], noon().plus(HOUR));
    assert!(doubts(&solo));
}

#[test]
fn neither_all_peers_nor_the_log_set_a_clock() {
    let (mut solo, ahead) = (at_noon(1), noon().plus(HOUR));
    name(&mut solo, &OTHERS, ahead);
    solo.decide(5, &cut_of(ahead), &[]);
    assert!(solo.clock_report().time.is_some_and(|it| it < noon().plus(SECOND)));
    assert!(!solo.make_offer(plain_at(ahead.plus(MOMENT))).has_lane_vote());
    assert!(solo.summary().clock_ahead_ms < -3_599_000);
}

#[test]
fn a_confirmation_ends_the_doubt_and_covers_no_later_leap() {
    let mut solo = started_at(noon().plus(HOUR));
    solo.confirm_clock();
    assert!(!doubts(&solo) && solo.submit(1, &[b"plain"]).refusal().is_none());
    solo.set_clock(noon().plus(2 * HOUR));
    assert!(doubts(&solo));
}

#[test]
fn in_doubt_it_refuses_plain_transactions_and_still_passes_barriers() {
    let mut solo = stepped_to(noon().plus(HOUR));
    let answers = solo.submit(1, &[b"plain"]);
    assert_eq!((answers.refusal(), answers.offered()), (Some(Refusal::ClockInDoubt), vec![]));
    solo.input(Input::Barrier { ticket: Ticket(2), nonce: Digest([7; 32]) });
    let barrier = solo.wait(MOMENT).offered().pop().unwrap();
    assert_eq!((barrier.nonce, barrier.timestamp()), (Digest([7; 32]), None));
}

#[test]
fn in_doubt_it_seals_an_accepted_batch_again_with_its_first_timestamp() {
    let mut solo = at_noon(1);
    solo.set_clock(noon().plus(SECOND));
    let first = solo.submit(1, &[b"plain"]).offered()[1];
    solo.set_clock(noon().plus(HOUR));
    // A generation that it has forgotten voids the batch.
    let mut offered = solo.order(&[opening(0, 2)]).offered();
    offered.extend(solo.wait(SECOND).offered());
    let again = offered.iter().find(|it| it.root == first.root && it.id() != first.id());
    assert_eq!(again.unwrap().timestamp(), first.timestamp());
}

#[test]
fn in_doubt_it_names_no_time_says_that_it_is_unfit_to_lead_and_keeps_asking_its_peers() {
    let mut solo = stepped_to(noon().plus(HOUR));
    assert_eq!(solo.clock_report().time, None);
    solo.wait(MINUTE);
    let report = find!(solo.wait(SECOND).link(), LinkMessage::Ping(_, it) => it.clone());
    assert_eq!(report.unwrap().get(ValidatorId(0)), None);
}

#[test]
fn a_leader_in_doubt_proposes_nothing_and_has_everybody_leave_its_view() {
    let mut solo = at_noon(0);
    solo.set_clock(noon().plus(HOUR));
    let answers = solo.announce(1, certificate(opening(1, 1)));
    assert_eq!(answers.proposed(), None);
    assert_eq!(crate::leaders::told(&answers), set(&OTHERS));
}

#[test]
fn in_doubt_it_waits_by_the_earlier_of_count_and_wall_clock() {
    let soon = noon().plus(MOMENT);
    let votes = |wall, time| stepped_to(wall).make_offer(plain_at(time)).has_lane_vote();
    assert!(votes(noon().plus(HOUR), soon));
    assert!(!votes(noon().plus(HOUR), noon().plus(MINUTE)));
    assert!(!votes(noon().minus(HOUR), soon));
}

#[test]
fn in_doubt_it_refuses_by_the_later_of_count_and_wall_clock() {
    let votes = |wall, time| stepped_to(wall).propose_in(5, 1, &cut_of(time)).has_lock_vote();
    assert!(!votes(noon().plus(HOUR), noon()));
    assert!(!votes(noon().minus(HOUR), noon().minus(HOUR)));
    assert!(votes(noon().minus(HOUR), noon()));
}

#[test]
fn it_votes_by_its_count_alone_while_f_plus_one_peers_name_that() {
    for wall in [noon().plus(HOUR), noon().minus(HOUR)] {
        let (mut solo, soon) = (stepped_to(wall), noon().plus(MOMENT));
        name(&mut solo, &[1], noon());
        assert!(!solo.propose_in(5, 1, &cut_of(soon)).has_lock_vote());
        name(&mut solo, &[2], noon());
        assert!(solo.propose_in(6, 1, &cut_of(soon)).has_lock_vote());
        assert!(solo.make_offer(plain_at(soon)).has_lane_vote() && doubts(&solo));
    }
}

#[test]
fn without_a_count_it_votes_for_no_timestamp_beyond_the_logs_time() {
    let votes = |time| started_at(noon().plus(HOUR)).make_offer(plain_at(time)).has_lane_vote();
    assert_eq!([noon(), noon().plus(MOMENT)].map(votes), [true, false]);
}

#[test]
fn a_carrier_that_is_outvoted_gives_up_the_batch_that_holds_up_its_lane_and_takes_no_other() {
    for (mut solo, has_base) in
        [(started_at(noon().plus(HOUR)), false), (stepped_to(noon().plus(50 * SECOND)), true)]
    {
        let nonce = crate::leaders::next_ping(&mut solo);
        for id in [1, 2] {
            solo.send(id, LinkMessage::Pong { nonce, clock: ClockReport::default() });
        }
        let batch = signed_at(solo.wall(), 0, &[b"pay"]);
        let digest = hand(&mut solo, STREAM, &batch);
        assert!(news(&solo.wait(MOMENT)).contains(&CarryNews::Sealed(digest)));
        let generation = solo.summary().generation;
        name(&mut solo, &[1, 2], noon());
        solo.wait(MOMENT);
        assert!(solo.summary().generation > generation && doubts(&solo) != has_base);

        let batch = signed_at(solo.wall(), 1, &[b"pay"]);
        let dropped = CarryNews::Dropped(hand(&mut solo, STREAM, &batch), DropReason::Unavailable);
        assert_eq!(news(&solo.wait(MOMENT)), [dropped]);
    }
}

#[test]
fn a_carrier_that_does_not_know_the_time_blames_no_gateway() {
    let mut solo = started_at(noon().plus(HOUR));
    let batch = signed_at(solo.wall(), 0, &[b"pay"]);
    let digest = hand(&mut solo, STREAM, &batch);
    assert_eq!(news(&solo.wait(MOMENT)), [CarryNews::Dropped(digest, DropReason::Unavailable)]);
}

#[test]
fn a_slow_answer_does_not_make_a_clock_look_fast() {
    let ahead_ms = |lag, delay| {
        let mut solo = stepped_to(noon());
        let nonce = crate::leaders::next_ping(&mut solo);
        let clock = ClockReport { time: Some(solo.wall().minus(lag)), ..Default::default() };
        solo.wait(delay);
        OTHERS.into_iter().for_each(|id| solo.send(id, LinkMessage::Pong { nonce, clock }));
        solo.summary().clock_ahead_ms
    };
    assert_eq!(ahead_ms(Duration::ZERO, 3 * SECOND), 0);
    assert!((2900..=3000).contains(&ahead_ms(3 * SECOND, Duration::ZERO)));
}

#[test]
fn a_validator_whose_peers_all_name_a_time_20_minutes_earlier_accepts_no_plain_transaction() {
    let mut solo = started_at(noon().plus(20 * MINUTE));
    name(&mut solo, &OTHERS, noon());
    assert!(solo.summary().clock_ahead_ms > 1_190_000);
    let refusal = solo.submit(1, &[b"plain"]).refusal();
    assert!(refusal.is_some(), "it would wait 20 minutes for its votes");
}
