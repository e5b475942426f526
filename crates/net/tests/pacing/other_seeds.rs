//! Stories whose end depends on which packets are lost, each with many seeds.

use std::panic::catch_unwind;

use crate::cluster::SEED;
use crate::{capacity, liars};

fn always_ends_well(story: fn()) -> bool {
    (1..24).all(|seed| {
        SEED.set(seed);
        catch_unwind(story).is_ok()
    })
}

#[test]
#[should_panic(expected = "known issue")]
fn a_shallow_uplink_is_filled_with_any_seed() {
    let story = capacity::an_uplink_with_a_queue_of_10_ms_is_filled;
    assert!(always_ends_well(story), "known issue: a shallow uplink is not filled");
}

#[test]
fn a_fall_of_a_shallow_uplink_is_followed_with_any_seed() {
    assert!(always_ends_well(
        capacity::a_tenfold_fall_of_an_uplink_with_a_queue_of_50_ms_is_followed
    ));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_lossy_link_is_filled_after_a_fall_with_any_seed() {
    let story = capacity::the_losses_of_a_collapse_do_not_keep_the_estimate_down;
    assert!(always_ends_well(story), "known issue: a lossy link is not filled after a fall");
}

#[test]
#[should_panic(expected = "known issue")]
fn readers_keep_their_share_and_the_queue_is_short_after_a_fall_with_any_seed() {
    let story = liars::lying_readers_neither_slow_the_others_nor_hide_a_queue;
    assert!(always_ends_well(story), "known issue: a share or a queue stays bad for seconds");
}
