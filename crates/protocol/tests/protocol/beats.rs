//! Ticks, and the beats that they name (rule T5).

use std::time::Duration;

use tidelog_core::{Beat, Header, HeaderPart, Timestamp, ValidatorId};
use tidelog_protocol::Input;
use tidelog_protocol::wire::{ClockReport, LinkMessage};

use crate::any;
use crate::harness::*;

fn tick(lane: u16, beat: u64) -> Header {
    let part = HeaderPart::Tick { beat: Beat(beat), timestamp: Timestamp::NONE };
    Header { part: Some(part), ..child(&opening(lane, 1)) }
}

/// Validator 0, a moment after a block has brought `beat`.
fn at_beat(beat: u64) -> Solo {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[opening(3, 1), tick(3, beat)]);
    assert_eq!(solo.summary().beat, Beat(beat));
    solo
}

/// Has `peers` say that they would vote for `beat`, and returns the tick that it then offers.
fn ticks_for(solo: &mut Solo, peers: &[u16], beat: u64) -> Option<Header> {
    let mut answers = solo.report_clocks(peers, ClockReport { time: None, beat: Beat(beat) });
    answers.add(solo.wait(MOMENT / 10).0);
    answers.offered().into_iter().find(|it| it.beat().is_some())
}

/// After how many tenths of a second it ticks, if all peers are ready all the time.
fn tenths_until_tick(solo: &mut Solo) -> usize {
    let has_ticked = |_: &usize| {
        solo.wait(MOMENT * 9 / 10);
        ticks_for(solo, &OTHERS, u64::MAX).is_some()
    };
    (1..1000).find(has_ticked).unwrap()
}

#[test]
fn the_next_beat_gets_a_vote_once_the_head_has_had_its_own_for_10_s() {
    let mut solo = at_beat(7);
    assert!(!solo.make_offer(empty_offer(tick(1, 8))).has_lane_vote());
    assert!(!solo.wait(Duration::from_millis(9799)).has_lane_vote());
    assert_eq!(solo.clock_report().beat, Beat(7));
    assert!(solo.wait(Duration::from_millis(2)).has_lane_vote());
    assert_eq!(solo.clock_report().beat, Beat(8));
}

#[test]
fn a_beat_that_the_head_has_reached_gets_its_vote_at_once() {
    assert!(at_beat(7).make_offer(empty_offer(tick(1, 7))).has_lane_vote());
}

#[test]
fn no_stall_and_no_leap_lets_a_beat_be_skipped() {
    let mut solo = at_beat(7);
    solo.make_offer(empty_offer(tick(1, 9)));
    solo.suspend(600 * SECOND);
    assert!(!solo.wait(600 * SECOND).has_lane_vote());
}

#[test]
fn a_restart_counts_the_10_s_anew() {
    let mut solo = at_beat(7);
    solo.wait(60 * SECOND);
    solo.restart();
    assert!(!solo.make_offer(empty_offer(tick(1, 8))).has_lane_vote());
    assert!(solo.wait(10 * SECOND).has_lane_vote());
}

#[test]
fn a_tick_waits_for_its_timestamp_too() {
    let part = HeaderPart::Tick { beat: Beat(7), timestamp: noon().plus(SECOND) };
    let early = Header { part: Some(part), ..tick(1, 7) };
    assert!(!at_beat(7).make_offer(empty_offer(early)).has_lane_vote());
}

#[test]
fn the_seats_take_turns_from_the_one_with_the_beats_number() {
    let tenths = [4, 3, 2, 5].map(|beat| tenths_until_tick(&mut at_beat(beat)));
    assert_eq!(tenths, [105, 107, 109, 111]);
}

#[test]
fn another_lanes_tick_puts_its_own_off_once() {
    let mut solo = at_beat(4);
    for lane in [1, 2] {
        solo.make_offer(empty_offer(tick(lane, 5)));
    }
    assert_eq!(tenths_until_tick(&mut solo), 203);
}

#[test]
fn it_seals_no_tick_until_a_quorum_would_vote_for_it_and_keeps_asking() {
    let mut solo = at_beat(4);
    assert_eq!(ticks_for(&mut solo, &OTHERS, 5), None, "it is too early");
    solo.wait(60 * SECOND);
    assert!(any!(solo.wait(SECOND).link(), LinkMessage::Ping(..)));
    assert_eq!(ticks_for(&mut solo, &[1], 5), None);
    assert_eq!(ticks_for(&mut solo, &[2], 4), None);
    solo.input(Input::Connected(ValidatorId(1)));
    assert_eq!(ticks_for(&mut solo, &[3], 5), None, "validator 1 may have restarted");
    let tick = ticks_for(&mut solo, &[1], 5).unwrap();
    assert_eq!((tick.beat(), tick.timestamp()), (Some(Beat(5)), Some(noon())));
}

#[test]
fn a_lane_has_one_tick_however_long_a_stall_lasts() {
    let mut solo = at_beat(4);
    solo.wait(11 * SECOND);
    let first = ticks_for(&mut solo, &OTHERS, 5).unwrap();
    solo.wait(60 * SECOND);
    assert!(ticks_for(&mut solo, &OTHERS, 5).is_none_or(|it| it == first));
}

#[test]
fn a_validator_in_doubt_ticks_without_a_timestamp() {
    let mut solo = at_beat(4);
    solo.confirm_clock();
    solo.set_clock(noon().plus(3600 * SECOND));
    solo.wait(11 * SECOND);
    assert_eq!(ticks_for(&mut solo, &OTHERS, 5).map(|it| it.timestamp()), Some(None));
}

#[test]
fn a_validator_whose_clock_is_ahead_of_its_peers_ticks_without_a_timestamp() {
    let mut solo = at_beat(4);
    solo.wait(11 * SECOND);
    let nonce = crate::leaders::next_ping(&mut solo);
    let clock = ClockReport { time: Some(noon().minus(SECOND)), beat: Beat(5) };
    OTHERS.into_iter().for_each(|id| solo.send(id, LinkMessage::Pong { nonce, clock }));
    let tick = solo.wait(MOMENT).offered().pop().unwrap();
    assert_eq!((tick.beat(), tick.timestamp()), (Some(Beat(5)), None));
}
