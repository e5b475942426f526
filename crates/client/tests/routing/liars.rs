//! Nothing that a validator says of itself can hold a gateway.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_api::Window;
use tidelog_core::ValidatorId;

use crate::validator::Manner;
use crate::world::{HOME, World};

const BOAST: Window = Window { bytes: u64::MAX, spare_bytes: u64::MAX };

#[test]
fn validators_that_drop_or_swallow_submissions_cost_time_only_once() {
    for (manner, claim) in [(Manner::Drops, None), (Manner::Swallows, Some(BOAST))] {
        let mut world = World::roaming(16);
        world.offer(2000, 5);
        world.validators[..5].iter_mut().for_each(|it| (it.manner, it.claim) = (manner, claim));
        let at_first = world.offer(2000, 10);
        let later = world.offer(2000, 120);
        world.settle();
        assert_eq!(world.share_within(&at_first, 5000), 1.0);
        assert!(world.share_within(&later, 1000) > 0.995);
    }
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
    assert_eq!(world.share_within(&backlog, 10_000), 1.0);
}

#[test]
fn a_home_that_delivers_a_trickle_holds_only_what_it_took_at_first() {
    let mut world = World::roaming(16);
    (world.home().manner, world.home().claim) = (Manner::Trickles, Some(BOAST));
    let at_first = world.offer(2000, 4);
    let later = world.offer(2000, 30);
    world.settle();
    assert_eq!(world.share_within(&at_first, 8000), 1.0);
    assert_eq!(world.share_within(&later, 1500), 1.0);
}

#[test]
fn a_home_that_leaves_next_to_no_room_is_passed_over() {
    let mut world = World::roaming(16);
    world.validators[..5].iter_mut().for_each(|validator| {
        validator.claim = Some(Window { bytes: 1, spare_bytes: 0 });
    });
    world.offer(2000, 5);
    let load = world.offer(2000, 60);
    world.settle();
    assert_eq!(world.share_within(&load, 1500), 1.0);
}

#[test]
fn a_home_that_lets_only_a_trickle_through_cannot_keep_its_gateway_from_its_share_of_a_full_cluster()
 {
    // It gives next to no room, or else refuses nearly everything.
    for claim in [Window { bytes: 1, spare_bytes: 0 }, BOAST] {
        let mut world = World::with_gateways(4, 4);
        let full = Window { bytes: 150_000, spare_bytes: 0 };
        world.change_all(|it| (it.per_second, it.claim) = (2000, Some(full)));
        (world.home().per_second, world.home().claim) = (100, Some(claim));
        world.offer(3000, 60);
        assert!(world.saved_for(HOME) >= world.saved() / 4, "{}", world.saved_for(HOME));
    }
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
    let at_first = world.repeats();
    let load = world.offer(2000, 120);
    world.settle();
    assert!(world.share_within(&load, 1500) > 0.9999);
    // Until its first receipt, it cannot be told from one that keeps nothing.
    assert!(at_first <= 2500 * 2, "{at_first}");
    assert_eq!(world.repeats(), at_first);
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
fn a_home_that_dawdles_is_left_with_no_repeat_and_gets_its_load_back_when_it_stops() {
    let mut world = World::roaming(16);
    world.offer(2000, 5);
    world.validators[..5].iter_mut().for_each(|it| (it.delay_ms, it.claim) = (2400, Some(BOAST)));
    world.offer(2000, 4);
    let dawdling = world.offer(2000, 60);
    (world.home().delay_ms, world.home().claim) = (800, None);
    world.offer(2000, 62);
    let afterwards = world.offer(2000, 5);
    world.settle();
    assert!(world.share_within(&dawdling, 1000) > 0.999);
    assert_eq!((world.share_at_home(&afterwards), world.repeats()), (1.0, 0));
}

#[test]
fn liars_that_keep_changing_their_ways_cost_bounded_time_and_few_repeats() {
    use Manner::*;
    let shy = Window { bytes: 1, spare_bytes: 1 };
    for seed in 0..20 {
        let (mut world, mut rng) = (World::roaming(16), ChaCha8Rng::seed_from_u64(seed));
        let liars = rand::seq::index::sample(&mut rng, 15, 4).into_iter().map(|it| it + 1);
        let liars = Vec::from_iter(liars.chain([HOME]));
        let mut load = 0..0;
        for _ in 0..120 {
            for liar in &liars {
                let liar = &mut world.validators[*liar];
                if rng.random_bool(0.3) {
                    let ways = [Honest, Honest, Dead, Frozen, Drops, Swallows, Trickles, Refuses];
                    liar.manner = *ways.choose(&mut rng).unwrap();
                    liar.delay_ms = *[400, 400, 800, 2400, 6000].choose(&mut rng).unwrap();
                    liar.claim = *[None, Some(BOAST), Some(shy)].choose(&mut rng).unwrap();
                }
            }
            load.end = world.offer(1000, 1).end;
        }
        world.settle();
        let (longest, prompt) = (world.longest_wait_ms(&load), world.share_within(&load, 2000));
        // Each liar that a transaction meets can hold it for 7 s.
        assert!(longest <= 15_000 && prompt >= 0.85, "seed {seed}: {longest} ms, {prompt}");
        assert!(world.repeats() <= load.end / 10, "seed {seed}: {}", world.repeats());
    }
}
