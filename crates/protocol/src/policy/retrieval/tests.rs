//! What mirrors receive and how late they are, among 128 validators. `--nocapture` shows the figures.
//!
//! Paths, envelopes and notices alone make 1.10 bytes for each of the usual log, and 1.055 at the peak.

use std::time::Duration;

use super::model::{Day, Outcome};

fn usual() -> Day {
    Day { downlink_mbps: 2000.0, ..Day::default() }
}

fn peak(downlink_mbps: f64) -> Day {
    Day { peak: true, downlink_mbps, ..usual() }
}

#[track_caller]
fn assert_within(day: Day, bytes: f64, delay_ms: [u128; 2]) -> Outcome {
    let outcome = day.run();
    println!("{day:?}: {outcome:?}");
    let is_prompt = outcome.delay_ms.iter().zip(&delay_ms).all(|(delay, most)| delay <= most);
    assert!(outcome.bytes <= bytes && is_prompt, "{outcome:?}");
    outcome
}

#[test]
fn batches_come_before_their_blocks_when_a_third_of_the_links_drop() {
    assert_within(Day { drop: true, ..usual() }, 1.17, [0, 100]);
}

#[test]
fn at_the_peak_mirrors_leave_the_uplinks_of_heavy_lanes_alone() {
    assert!(assert_within(peak(2000.0), 1.12, [0, 100]).hub_mbps < 3.0);
}

#[test]
fn a_link_with_a_tenth_more_than_the_log_keeps_up_and_with_fewer_requests() {
    assert!(assert_within(peak(800.0), 1.095, [150, 500]).messages_per_s < 1200);
}

#[test]
fn a_link_that_is_thinner_than_the_log_carries_hardly_a_needless_chunk() {
    assert_within(peak(700.0), 1.085, [3500, 6000]);
}

#[test]
fn a_mirror_that_has_fallen_behind_at_the_peak_catches_up() {
    assert_within(Day { outage: Duration::from_secs(3), ..peak(1200.0) }, 1.12, [100, 7000]);
}

#[test]
fn f_validators_that_answer_late_or_never_hold_a_mirror_up_only_briefly() {
    for liars_delay in [Duration::from_millis(700), Duration::from_secs(1000)] {
        assert_within(Day { liars_delay, ..usual() }, 1.19, [100, 600]);
    }
}
