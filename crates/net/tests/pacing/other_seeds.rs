//! Stories that end well with their own seed, and badly with the one named here.

use std::panic::catch_unwind;

use crate::cluster::SEED;
use crate::{capacity, liars};

fn ends_well(seed: u64, story: fn()) -> bool {
    SEED.set(seed);
    catch_unwind(story).is_ok()
}

#[test]
#[should_panic(expected = "known issue")]
fn a_shallow_uplink_is_filled_with_any_seed() {
    let story = capacity::an_uplink_with_a_queue_of_10_ms_is_filled;
    assert!(ends_well(14, story), "known issue: a shallow uplink is not filled");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_fall_of_a_shallow_uplink_is_followed_with_any_seed() {
    let story = capacity::a_tenfold_fall_of_an_uplink_with_a_queue_of_50_ms_is_followed;
    assert!(ends_well(2, story), "known issue: a shallow uplink is hardly used after a fall");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_lossy_link_is_filled_after_a_fall_with_any_seed() {
    let story = capacity::the_losses_of_a_collapse_do_not_keep_the_estimate_down;
    assert!(ends_well(5, story), "known issue: a lossy link is not filled after a fall");
}

#[test]
#[should_panic(expected = "known issue")]
fn readers_keep_their_share_after_a_fall_with_any_seed() {
    let story = liars::lying_readers_neither_slow_the_others_nor_hide_a_queue;
    assert!(ends_well(7, story), "known issue: honest readers get half of their share");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_queue_is_short_after_a_fall_with_any_seed() {
    let story = liars::lying_readers_neither_slow_the_others_nor_hide_a_queue;
    assert!(ends_well(19, story), "known issue: a queue of over 60 ms stays for seconds");
}
