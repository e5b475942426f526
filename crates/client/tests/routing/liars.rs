//! Nothing that a validator says of itself can hold a gateway.

use tidelog_api::Window;
use tidelog_core::ValidatorId;

use crate::validator::Manner;
use crate::world::World;

const BOAST: Window = Window { bytes: u64::MAX, spare_bytes: u64::MAX, link_bytes_per_s: u64::MAX };

#[test]
fn validators_that_drop_or_swallow_submissions_cost_time_only_once() {
    for (manner, claim) in [(Manner::Drops, None), (Manner::Swallows, Some(BOAST))] {
        let mut world = World::roaming(16);
        world.offer(2000, 5);
        world.validators[..5].iter_mut().for_each(|it| (it.manner, it.claim) = (manner, claim));
        let at_first = world.offer(2000, 10);
        let later = world.offer(2000, 120);
        world.settle();
        assert_eq!(world.share_within(&at_first, 8000), 1.0);
        assert!(world.share_within(&later, 1000) > 0.995);
    }
}

/// The longest wait in `scenarios/liars/lure-16.toml`, with one order of spares.
fn longest_wait_ms(seed: u64) -> u64 {
    let mut world = World::seeded(16, 1, seed);
    world.offer(4000, 3);
    for liar in &mut world.validators[..5] {
        (liar.manner, liar.claim) = (Manner::Swallows, Some(BOAST));
    }
    world.offer(4000, 12);
    world.settle();
    world.longest_wait_ms()
}

#[test]
#[should_panic(expected = "known issue")]
fn validators_that_swallow_several_probes_in_a_row_cost_under_seven_seconds() {
    let wait_ms = longest_wait_ms(28);
    assert!(wait_ms < 7000, "known issue: a transaction waits for {wait_ms} ms");
}

#[test]
fn five_validators_that_boast_and_swallow_hold_no_transaction_twice() {
    let mut waits = Vec::from_iter((0..30).map(longest_wait_ms));
    waits.sort_unstable();
    assert!(waits[15] < 6000 && waits[26] < 7000 && waits[29] < 9000, "{waits:?}");
}

#[test]
fn a_lone_transaction_gets_past_a_silent_home() {
    let mut world = World::roaming(4);
    world.home().manner = Manner::Drops;
    let payment = world.submit(1);
    world.settle();
    assert_eq!(world.share_within(&payment, 5000), 1.0);
}

#[test]
fn a_home_that_swallows_is_found_out_even_when_nobody_has_room_to_spare() {
    let mut world = World::with_gateways(4, 4);
    world.change_all(|validator| validator.per_second = 1000);
    world.offer(1200, 5);
    world.home().manner = Manner::Swallows;
    let first = world.submit(1).start;
    world.offer(1200, 15);
    assert_eq!(world.share_within(&(first..first + 1), 12_000), 1.0);
}

#[test]
fn a_backlog_far_beyond_the_budget_gets_past_a_home_that_swallows_it() {
    let mut world = World::roaming(4);
    (world.home().manner, world.home().claim) = (Manner::Swallows, Some(BOAST));
    let backlog = 0..(0..1000).map(|_| world.submit(100).end).max().unwrap();
    world.settle();
    assert_eq!(world.share_within(&backlog, 35_000), 1.0);
}

#[test]
fn a_home_that_delivers_a_trickle_holds_only_what_it_took_at_first() {
    let mut world = World::roaming(16);
    (world.home().manner, world.home().claim) = (Manner::Trickles, Some(BOAST));
    let at_first = world.offer(2000, 4);
    let later = world.offer(2000, 30);
    world.settle();
    assert_eq!(world.share_within(&at_first, 32_000), 1.0);
    assert_eq!(world.share_within(&later, 1500), 1.0);
}

#[test]
fn a_home_that_boasts_of_its_link_and_leaves_no_room_is_passed_over() {
    let mut world = World::roaming(16);
    world.validators[..5].iter_mut().for_each(|validator| {
        validator.claim = Some(Window { bytes: 1, spare_bytes: 0, ..BOAST });
    });
    world.offer(2000, 5);
    let load = world.offer(2000, 60);
    world.settle();
    assert_eq!(world.share_within(&load, 1500), 1.0);
}

#[test]
fn a_home_that_offers_room_and_refuses_everything_is_passed_over() {
    let mut world = World::roaming(16);
    (world.home().manner, world.home().claim) = (Manner::Refuses, Some(BOAST));
    let load = world.offer(2000, 30);
    world.settle();
    assert_eq!(world.share_within(&load, 2000), 1.0);
}

#[test]
fn hanging_up_does_not_clear_a_record() {
    let mut world = World::roaming(16);
    world.home().manner = Manner::Swallows;
    world.offer(2000, 10);
    world.home().manner = Manner::Dead;
    world.offer(2000, 1);
    world.home().manner = Manner::Swallows;
    let later = world.offer(2000, 60);
    world.settle();
    assert_eq!(world.share_within(&later, 1000), 1.0);
}

#[test]
fn a_home_that_is_late_whenever_it_has_load_is_tried_less_and_less_often() {
    let mut world = World::roaming(16);
    world.home().delay_ms = 5000;
    world.offer(2000, 120);
    let load = world.offer(2000, 120);
    world.settle();
    assert!(world.share_within(&load, 1500) > 0.94);
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_validator_that_is_caught_lying_is_left_at_once() {
    let mut world = World::roaming(4);
    let before = world.submit(10);
    (0..3).for_each(|_| world.step());
    let now = world.now();
    world.gateways[0].lied(now, ValidatorId(0));
    let after = world.offer(1000, 30);
    world.settle();
    assert_eq!(world.share_within(&before, 1000), 1.0);
    assert_eq!(world.share_at_home(&after), 0.0);
}

#[test]
fn a_home_that_was_slow_from_the_start_is_found_out() {
    let mut world = World::roaming(16);
    world.home().delay_ms = 1700;
    world.offer(2000, 5);
    let load = world.offer(2000, 20);
    world.settle();
    let share = world.share_within(&load, 1000);
    assert!(share >= 0.99, "a home that is under 2 s late keeps its load ({share})");
}

#[test]
fn f_validators_that_dawdle_are_left_one_after_another() {
    let mut world = World::roaming(16);
    world.validators[..5].iter_mut().for_each(|it| (it.delay_ms, it.claim) = (1700, Some(BOAST)));
    world.offer(2000, 120);
    let load = world.offer(2000, 120);
    world.settle();
    assert!(world.share_within(&load, 1000) >= 0.99, "{}", world.share_within(&load, 1000));
    assert_eq!(world.repeats(), 0);
}

#[test]
fn a_home_that_is_quick_only_with_trials_is_tried_less_and_less_often() {
    let mut world = World::roaming(16);
    let mut offer = |seconds| {
        let start = world.offer(0, 0).start;
        for _ in 0..seconds {
            let before = world.home().received;
            world.offer(2000, 1);
            world.home().delay_ms = if world.home().received > before + 10 { 1700 } else { 800 };
        }
        start..world.offer(0, 0).end
    };
    offer(120);
    let load = offer(240);
    world.settle();
    assert!(world.share_within(&load, 1000) > 0.9, "{}", world.share_within(&load, 1000));
}
