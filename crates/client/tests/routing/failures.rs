//! Validators die or freeze, and come back.

use crate::validator::Manner;
use crate::world::World;

#[test]
fn a_home_that_is_down_is_passed_over_without_waiting() {
    let mut world = World::roaming(4);
    world.home().manner = Manner::Dead;
    let payment = world.submit(1);
    world.settle();
    assert_eq!(world.share_within(&payment, 1000), 1.0);
}

#[test]
fn a_lost_home_costs_a_few_seconds_and_gets_its_load_back_when_it_returns() {
    for (manner, in_flight_ms) in [(Manner::Dead, 800), (Manner::Frozen, 2700)] {
        let mut world = World::roaming(16);
        let before = world.offer(5000, 10);
        world.home().manner = manner;
        let at_first = world.offer(5000, 2);
        let later = world.offer(5000, 60);
        world.home().manner = Manner::Honest;
        world.offer(5000, 4);
        let afterwards = world.offer(5000, 10);
        world.settle();
        assert_eq!(world.share_within(&(before.start..at_first.end), 5000), 1.0);
        assert_eq!(world.share_within(&later, 1500), 1.0);
        assert_eq!(world.share_at_home(&afterwards), 1.0);
        assert!(world.repeats() <= 5 * in_flight_ms + 100, "{}", world.repeats());
    }
}

#[test]
fn three_seconds_after_a_home_is_lost_nothing_is_late() {
    for manner in [Manner::Dead, Manner::Frozen] {
        let mut world = World::roaming(16);
        world.offer(5000, 10);
        world.home().manner = manner;
        world.offer(5000, 3);
        let later = world.offer(5000, 60);
        world.settle();
        assert_eq!(world.share_within(&later, 1000), 1.0);
    }
}

#[test]
fn a_gateway_with_no_home_gets_its_share_of_an_overloaded_cluster() {
    let mut world = World::with_gateways(4, 4);
    world.change_all(|validator| validator.per_second = 1000);
    world.home().manner = Manner::Dead;
    world.offer(2000, 5);
    let first = world.submit(1).start;
    world.offer(2000, 20);
    assert_eq!(world.share_within(&(first..first + 1), 10_000), 1.0);
}

#[test]
fn a_gateway_with_no_home_avoids_thin_links() {
    let mut world = World::roaming(16);
    world.validators[10..].iter_mut().for_each(|validator| validator.per_second = 2000);
    world.home().manner = Manner::Dead;
    let load = world.offer(10_000, 30);
    let thin: u64 = world.validators[10..].iter().map(|validator| validator.received).sum();
    assert!(thin < load.end / 100, "{thin}");
}

#[test]
fn a_gateway_on_a_thin_link_looks_past_others_like_it() {
    let mut world = World::roaming(16);
    world.validators[..6].iter_mut().for_each(|validator| validator.per_second = 1000);
    world.validators[6..].iter_mut().for_each(|validator| validator.per_second = 20_000);
    world.offer(1300, 30);
    assert!(world.validators[1..6].iter().all(|validator| validator.received == 0));
}

#[test]
fn a_spare_that_was_lost_is_used_again_when_it_is_back() {
    let mut world = World::roaming(4);
    world.home().manner = Manner::Dead;
    for spare in [1, 2, 3, 1, 2, 3, 1, 2, 3] {
        let load = world.offer(500, 20);
        world.validators[spare].manner = Manner::Dead;
        world.offer(500, 20);
        world.validators[spare].manner = Manner::Honest;
        assert_eq!(world.share_within(&load, 8000), 1.0);
    }
    world.settle();
}

#[test]
fn after_a_restart_of_everybody_each_transaction_returns_to_where_it_was() {
    let mut world = World::roaming(16);
    world.offer(2000, 10);
    world.change_all(|validator| validator.manner = Manner::Dead);
    world.offer(2000, 4);
    world.change_all(|validator| validator.manner = Manner::Honest);
    world.offer(2000, 10);
    world.settle();
    assert!(world.repeats() <= 2, "only probes: {}", world.repeats());
}

#[test]
fn validators_that_keep_failing_cause_no_more_retries_than_the_budget() {
    let mut world = World::roaming(16);
    let mut offered = 0;
    for _ in 0..20 {
        world.change_all(|validator| validator.manner = Manner::Honest);
        world.offer(10_000, 1);
        for validator in world.validators.iter_mut().filter(|it| !it.streams.is_empty()) {
            validator.manner = Manner::Dead;
        }
        offered = world.offer(10_000, 4).end;
    }
    assert!(world.repeats() <= offered / 10 + (2 << 20) / 250, "{}", world.repeats());
    world.settle();
}

#[test]
fn a_pinned_client_asks_again_when_its_submission_was_dropped() {
    let mut world = World::pinned(4);
    world.home().manner = Manner::Drops;
    let load = world.offer(100, 1);
    world.home().manner = Manner::Honest;
    world.settle();
    assert_eq!(world.share_at_home(&load), 1.0);
}

#[test]
fn a_validator_that_refuses_everything_is_asked_only_as_often_as_it_sends_a_window() {
    let mut world = World::pinned(4);
    world.home().manner = Manner::Refuses;
    world.submit(1);
    world.offer(0, 10);
    assert!(world.refused() <= 41, "{}", world.refused());
}

/// Home is dead, and for 20 s the others refuse everything, as honest ones do in a stall.
fn after_all_have_refused(n: u16) -> World {
    let mut world = World::roaming(n);
    world.change_all(|validator| validator.manner = Manner::Refuses);
    world.home().manner = Manner::Dead;
    world.offer(2000, 20);
    world.validators[1..].iter_mut().for_each(|validator| validator.manner = Manner::Honest);
    world
}

#[test]
fn validators_that_have_refused_in_a_stall_are_used_again_while_home_is_dead() {
    let mut world = after_all_have_refused(4);
    world.offer(2000, 5);
    let later = world.offer(2000, 10);
    world.settle();
    assert_eq!((world.share_within(&later, 4000), world.repeats()), (1.0, 0));
}

#[test]
fn so_they_are_beside_one_that_goes_on_refusing() {
    for liar in 1..7 {
        let mut world = after_all_have_refused(7);
        world.validators[liar].manner = Manner::Refuses;
        world.offer(2000, 15);
        let later = world.offer(2000, 10);
        world.settle();
        assert_eq!(world.share_within(&later, 12_000), 1.0);
    }
}
