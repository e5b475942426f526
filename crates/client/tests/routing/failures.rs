//! Validators die or freeze, and come back.

use tidelog_api::Window;

use crate::link::Link;
use crate::validator::Manner;
use crate::world::{HOME, World};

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
fn a_gateway_with_no_home_gets_its_share_although_everybody_refuses_some() {
    let mut world = World::with_gateways(4, 4);
    let too_large = Window { bytes: 300_000, spare_bytes: 0 };
    world.change_all(|it| (it.per_second, it.claim) = (1000, Some(too_large)));
    world.home().manner = Manner::Dead;
    world.offer(2000, 60);
    assert!(world.refused() > 0);
    assert!(world.saved_for(HOME) >= world.saved() / 4, "{}", world.saved_for(HOME));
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

#[test]
fn a_busy_gateway_has_left_a_lost_home_after_two_seconds() {
    for manner in [Manner::Dead, Manner::Frozen] {
        let mut world = World::roaming(16);
        let before = world.offer(50_000, 3);
        world.home().manner = manner;
        let at_first = world.offer(50_000, 2);
        let later = world.offer(50_000, 3);
        world.settle();
        assert!(world.longest_wait_ms(&(before.start..at_first.end)) <= 3600);
        assert!(world.longest_wait_ms(&later) <= 1500);
    }
}

#[test]
fn a_spare_that_is_lost_just_after_home_costs_no_more_than_home_did() {
    let mut world = World::roaming(16);
    world.offer(3000, 20);
    world.home().manner = Manner::Frozen;
    world.offer(3000, 3);
    let before = world.offer(3000, 1);
    let busiest = world.validators[1..].iter_mut().max_by_key(|it| it.received);
    busiest.unwrap().manner = Manner::Swallows;
    let all = before.start..world.offer(3000, 10).end;
    world.settle();
    assert!(world.longest_wait_ms(&all) <= 4500, "{}", world.longest_wait_ms(&all));
}

#[test]
fn a_stranger_that_keeps_its_first_flight_is_given_up_whatever_has_been_copied_before() {
    let mut world = World::roaming(4);
    let before = world.offer(10_000, 1);
    (world.home().manner, world.validators[1].manner) = (Manner::Dead, Manner::Swallows);
    let all = before.start..world.offer(10_000, 10).end;
    world.settle();
    assert!(world.longest_wait_ms(&all) <= 4500, "{}", world.longest_wait_ms(&all));
}

#[test]
fn a_home_that_hangs_and_stalls_the_log_costs_one_more_saving_than_the_stall() {
    let mut world = World::roaming(16);
    let before = world.offer(1200, 10);
    (world.home().manner, world.stalled) = (Manner::Frozen, true);
    world.offer(1200, 3);
    world.stalled = false;
    let all = before.start..world.offer(1200, 10).end;
    world.settle();
    assert!(world.longest_wait_ms(&all) <= 800 + 3000 + 900);
}

#[test]
fn a_gateway_whose_own_link_collapses_does_not_fill_it_with_copies() {
    let mut world = World::roaming(128);
    world.offer(4000, 10);
    world.link = Some(Link::outside(1000));
    world.offer(4000, 40);
    assert!(world.saved() >= 4000 * 10 + 1000 * 38, "{}", world.saved());
    assert!(world.repeats() <= 400, "{}", world.repeats());
}

#[test]
fn a_member_whose_link_collapses_queues_only_a_few_seconds_on_it_for_spares() {
    let mut world = World::roaming(128);
    world.offer(4000, 10);
    world.link = Some(Link::beside_home(1000));
    (world.home().per_second, world.home().delay_ms) = (400, 2700);
    let mut most = 0;
    for _ in 0..40 {
        world.offer(4000, 1);
        most = most.max(world.link.as_ref().unwrap().queued());
    }
    assert!(most <= 3000, "{most}");
    assert!(world.repeats() <= world.link.as_ref().unwrap().carried / 50, "{}", world.repeats());
}
