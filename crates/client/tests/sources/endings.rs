//! When a read ends, and when it gives up.

use tidelog_client::sources::Failure::*;

use crate::world::Conduct::*;
use crate::world::{World, seconds};

#[test]
fn an_answer_that_takes_every_source_25_s_to_make_arrives() {
    let world = World { slots: 1, ..World::of(&[Late(seconds(25)); 16]) };
    world.read().assert_complete(&world, seconds(26));
}

#[test]
fn a_read_gives_up_after_its_patience_if_all_hang() {
    let outcome = World::of(&[Hangs; 16]).read();
    assert!(outcome.gave_up && outcome.took == seconds(30), "{outcome:?}");
}

#[test]
fn one_liar_does_not_hold_a_read_that_the_others_refuse() {
    for (liar, refusal) in [(0, NotFound), (0, Unavailable), (1, Denied)] {
        let mut world = World::of(&[Fails(refusal); 4]);
        world.validators[liar] = Trickles(5000);
        let outcome = world.read();
        assert!(outcome.gave_up && outcome.took < seconds(6), "{outcome:?}");
    }
}

#[test]
fn the_only_validator_that_serves_the_client_is_found() {
    for refusal in [Denied, VoteOnly] {
        let world = World::of(&[[Fails(refusal); 15].as_slice(), &[Honest]].concat());
        world.read().assert_complete(&world, world.ideal() + seconds(1));
    }
}

#[test]
fn a_stranger_that_is_serving_a_long_read_is_not_given_up_for_the_denials_of_the_others() {
    let world = World::of(&[Fails(Denied), Honest, Fails(Denied), Fails(Denied)]);
    let world = World { link_bytes_per_s: 20_000, ..world };
    world.read().assert_complete(&world, world.ideal() + seconds(1));
}

#[test]
fn a_slow_read_at_home_goes_on_though_all_others_are_down() {
    let world = World::of(&[Honest, Fails(Unavailable), Fails(Unavailable), Fails(Unavailable)]);
    let world = World { link_bytes_per_s: 20_000, ..world };
    world.read().assert_complete(&world, world.ideal() + seconds(1));
}

#[test]
fn a_liar_cannot_cut_short_what_a_slow_home_is_serving() {
    for pages in [0, 3] {
        let world =
            World::of(&[JustInTime(seconds(3)), EndsAfter(pages), Fails(Denied), Fails(Denied)]);
        world.read().assert_complete(&world, seconds(400));
    }
}

#[test]
fn a_follower_of_an_idle_log_asks_three_times_a_minute() {
    let world = World { slots: 1, slot_every: Some(seconds(3600)), ..World::of(&[Honest; 16]) };
    let outcome = world.read();
    outcome.assert_complete(&world, seconds(3601));
    assert!(outcome.asked.len() < 190 && outcome.most_open == 2, "{outcome:?}");
}
