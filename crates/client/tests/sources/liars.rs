//! Liars cost a read a bounded time, and hedging costs an honest read a bounded share of its link.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_client::sources::Failure;

use crate::world::Conduct::{self, *};
use crate::world::{LARGEST, World, seconds};

#[test]
fn a_quick_read_asks_nobody_but_home() {
    assert_eq!(World { slots: 20, ..World::of(&[Honest; 4]) }.read().asked, [0]);
}

#[test]
fn on_any_link_little_is_downloaded_twice() {
    for link_bytes_per_s in [1000, 3000, 100_000, 600_000, 10_000_000] {
        for page_bytes in [20_000, 500_000, 16_000_000] {
            let slots = (600 * link_bytes_per_s / page_bytes).clamp(1, 10_000);
            let world = World { link_bytes_per_s, page_bytes, slots, ..World::of(&[Honest; 16]) };
            let outcome = world.read();
            let twice = outcome.bytes as f64 / (slots * page_bytes) as f64 - 1.0;
            println!("{link_bytes_per_s} B/s, pages of {page_bytes}: {:.1}%", 100.0 * twice);
            outcome.assert_complete(&world, world.ideal().mul_f64(1.07));
            assert!(twice < 0.07, "{twice}: {world:?}");
        }
    }
}

#[test]
fn liars_in_a_row_cost_at_most_20_s_each() {
    let just_in_time = JustInTime(Duration::from_millis(1900));
    for liar in [Hangs, Trickles(100), Trickles(5000), Jams, just_in_time, Fails(Failure::Lied)] {
        let world = World::of(&[[liar; 5].as_slice(), &[Honest; 11]].concat());
        let outcome = world.read();
        println!("{liar:?}: {:?}", outcome.took - world.ideal());
        outcome.assert_complete(&world, world.ideal() + seconds(5 * 20));
    }
}

#[test]
fn a_page_of_minutes_arrives_though_liars_take_the_link_whenever_they_are_asked() {
    for validators in [[Jams, Jams, Honest], [Honest, Jams, Jams], [Jams, Honest, Jams]] {
        let world = World::of(&[validators.as_slice(), &[Fails(Failure::VoteOnly); 4]].concat());
        let world = World { link_bytes_per_s: 100_000, page_bytes: 16_000_000, slots: 1, ..world };
        let outcome = world.read();
        println!("{validators:?}: {:?} for {:?}", outcome.took, world.ideal());
        outcome.assert_complete(&world, 8 * world.ideal());
    }
}

#[test]
fn a_liar_that_fills_a_thin_link_with_padding_is_left() {
    let world = World::of(&[Pads(16_000_000), Honest, Honest, Honest]);
    let world = World { link_bytes_per_s: 100_000, page_bytes: 500_000, ..world };
    world.read().assert_complete(&world, world.ideal() + seconds(5 * LARGEST / 100_000));
}

fn liar(random: &mut ChaCha8Rng, link_bytes_per_s: u64) -> Conduct {
    let time = Duration::from_millis(random.random_range(500..6000));
    match random.random_range(0..7) {
        0 => Hangs,
        1 => Trickles(random.random_range(0..link_bytes_per_s)),
        2 => Trickles(random.random_range(0..5000)),
        3 => Jams,
        4 => JustInTime(time),
        5 => Late(time),
        _ => Fails([Failure::Lied, Failure::Denied, Failure::NotFound][random.random_range(0..3)]),
    }
}

/// Nothing shows that a quick download is false before its end. So each liar can cost some of the largest answers.
/// On a full link comparisons are up to a minute apart, so each can cost that too.
#[test]
fn every_read_completes_in_seeded_worlds_with_f_liars_first() {
    for seed in 0..1000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (f, link_bytes_per_s) =
            (random.random_range(1..6), 50_000 << random.random_range(0..9));
        let mut validators = Vec::from_iter((0..f).map(|_| liar(&mut random, link_bytes_per_s)));
        let senders = validators.iter().filter(|it| matches!(it, Jams | Trickles(5000..))).count();
        validators.push(Honest);
        validators.resize(3 * f + 1, [Honest, Fails(Failure::VoteOnly)][seed as usize % 2]);
        let page_bytes = 2000 << random.random_range(0..13);
        let slots = (100 * link_bytes_per_s / page_bytes).clamp(1, 1000);
        let world = World { link_bytes_per_s, page_bytes, slots, ..World::of(&validators) };
        let junk = seconds(4 * senders as u64 * LARGEST / link_bytes_per_s);
        world.read().assert_complete(&world, 2 * world.ideal() + seconds(60 * f as u64) + junk);
    }
}
