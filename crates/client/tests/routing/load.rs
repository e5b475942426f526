//! Every validator is honest and up, but some or all are slow.

use crate::validator::Manner;
use crate::world::World;

#[test]
fn on_a_good_day_everything_goes_home_and_nobody_else_is_called() {
    let mut world = World::roaming(128);
    let load = world.offer(2000, 60);
    world.settle();
    assert_eq!((world.share_at_home(&load), world.streams_opened()), (1.0, 1));
}

#[test]
fn a_home_that_takes_less_than_twice_as_long_as_the_others_keeps_its_load() {
    let mut world = World::roaming(16);
    world.change_all(|validator| validator.delay_ms = 1250);
    world.home().delay_ms = 2400;
    let load = world.offer(2000, 40);
    world.settle();
    assert!(world.share_at_home(&load) > 0.999);
    assert_eq!(world.repeats(), 0);
}

#[test]
fn load_leaves_a_much_slower_home_with_no_repeat_and_is_back_when_it_keeps_up() {
    let mut world = World::roaming(16);
    world.home().delay_ms = 2400;
    world.offer(2000, 8);
    let slow = world.offer(2000, 40);
    world.home().delay_ms = 800;
    world.offer(2000, 10);
    let afterwards = world.offer(2000, 10);
    world.settle();
    assert!(world.share_within(&slow, 1000) > 0.999, "{}", world.share_at_home(&slow));
    assert_eq!((world.share_at_home(&afterwards), world.repeats()), (1.0, 0));
}

#[test]
fn a_slow_home_gets_its_load_back_when_the_quicker_ones_are_gone() {
    let mut world = World::roaming(4);
    world.home().delay_ms = 1700;
    world.offer(2000, 20);
    world.validators[1..].iter_mut().for_each(|validator| validator.manner = Manner::Dead);
    world.offer(2000, 10);
    let alone = world.offer(2000, 10);
    world.offer(0, 2);
    assert_eq!(world.share_within(&alone, 2000), 1.0);
}

#[test]
fn what_home_cannot_carry_goes_to_others_with_no_refusal_and_no_repeat() {
    let mut world = World::roaming(16);
    world.change_all(|validator| validator.per_second = 3000);
    world.offer(10_000, 5);
    let load = world.offer(10_000, 20);
    world.settle();
    assert_eq!(world.share_within(&load, 1500), 1.0);
    assert!(world.share_at_home(&load) > 0.27, "home still does all that it can");
    assert_eq!((world.refused(), world.repeats()), (0, 0));
}

#[test]
fn load_leaves_a_throttled_home_and_is_back_as_soon_as_it_recovers() {
    let mut world = World::roaming(16);
    world.offer(4000, 10);
    world.home().per_second = 1000;
    world.offer(4000, 3);
    let throttled = world.offer(4000, 40);
    world.home().per_second = 40_000;
    world.offer(4000, 1);
    let afterwards = world.offer(4000, 10);
    world.settle();
    assert_eq!(world.share_within(&throttled, 1500), 1.0);
    assert_eq!((world.share_at_home(&afterwards), world.repeats()), (1.0, 0));
}

#[test]
fn idle_validators_on_thin_links_get_nothing_from_a_busy_one() {
    let mut world = World::with_gateways(16, 10);
    world.change_all(|validator| validator.per_second = 3000);
    world.validators[10..].iter_mut().for_each(|validator| validator.per_second = 1000);
    world.offer(4000, 30);
    assert!(world.validators[10..].iter().all(|validator| validator.received == 0));
}

#[test]
fn an_overloaded_cluster_saves_all_that_it_can_and_everybody_waits_at_home() {
    let mut world = World::with_gateways(16, 16);
    world.change_all(|validator| validator.per_second = 1000);
    let load = world.offer(3000, 40);
    assert!(world.saved() >= 16 * 1000 * 39, "{}", world.saved());
    assert_eq!((world.refused(), world.repeats()), (0, 0));
    assert!(world.streams_opened() < 16 * 40, "{}", world.streams_opened());
    world.settle();
    assert!(world.share_at_home(&load) > 0.99);
}

#[test]
fn a_cluster_that_takes_many_seconds_for_everything_is_no_reason_to_move() {
    let mut world = World::with_gateways(16, 16);
    let load = world.offer(500, 5).start;
    for (validator, delay_ms) in world.validators.iter_mut().zip((6000..).step_by(350)) {
        validator.delay_ms = delay_ms;
    }
    let load = load..world.offer(500, 60).end;
    assert_eq!(world.repeats(), 0);
    world.settle();
    assert!(world.share_at_home(&load) > 0.998, "all but a probe every two seconds");
}

#[test]
fn a_very_slow_home_loses_new_load_but_keeps_what_it_is_delivering() {
    let mut world = World::roaming(16);
    world.offer(2000, 5);
    for delay_ms in (1000..=8000).step_by(500) {
        world.home().delay_ms = delay_ms;
        world.offer(2000, 1);
    }
    let slow = world.offer(2000, 60);
    world.settle();
    assert!(world.share_at_home(&slow) < 0.2);
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_home_that_is_working_off_a_backlog_is_waited_for() {
    let mut world = World::roaming(16);
    world.offer(10, 5);
    world.home().manner = Manner::Trickles;
    let load = world.offer(5, 30);
    world.settle();
    assert!(world.share_at_home(&load) < 0.5);
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_very_slow_home_is_still_used_when_nobody_has_room_to_spare() {
    let mut world = World::with_gateways(4, 4);
    world.change_all(|validator| validator.per_second = 1000);
    world.home().delay_ms = 4000;
    world.offer(1500, 60);
    assert!(world.saved() > 4 * 1000 * 57, "{}", world.saved());
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_stall_of_the_whole_cluster_repeats_nothing() {
    let mut world = World::roaming(16);
    world.offer(2000, 10);
    world.stalled = true;
    let load = world.offer(2000, 20);
    world.stalled = false;
    world.offer(2000, 10);
    world.settle();
    assert!(world.share_at_home(&load) > 0.999);
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_stall_repeats_only_probes_for_a_gateway_with_nothing_new_to_send() {
    let mut world = World::roaming(16);
    world.stalled = true;
    world.offer(2000, 1);
    world.offer(0, 20);
    world.stalled = false;
    world.settle();
    assert!(world.repeats() <= 5, "{}", world.repeats());
}

#[test]
fn a_pinned_client_keeps_its_overloaded_validator_busy_and_is_never_refused() {
    let mut world = World::pinned(4);
    world.home().per_second = 1800;
    world.offer(3800, 60);
    assert!(world.saved() >= 1800 * 59, "{}", world.saved());
    world.settle();
    assert_eq!((world.refused(), world.streams_opened()), (0, 1));
}

#[test]
fn a_backlog_is_not_dumped_on_a_spare_whose_path_is_untried() {
    let mut world = World::roaming(4);
    world.change_all(|validator| validator.manner = Manner::Drops);
    world.home().manner = Manner::Dead;
    (0..1000).for_each(|_| _ = world.submit(100));
    world.offer(0, 1);
    assert!(world.validators[1..].iter().all(|validator| (1..600).contains(&validator.received)));
}
