//! The loads of `scenarios/main-job`, and some of other shapes.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use super::firm::Load;
use super::world::{Figures, World};
use super::*;

const HUBS: [usize; 8] = [14, 17, 54, 85, 94, 96, 116, 118];
/// The bytes in its batch of a sealed payment of 250 bytes, and of one of 2,000.
const SHORT: usize = 370;
const LONG: usize = 2120;

/// The second, the validator, its Mbps up and down, and its extra delay.
static TRACE: LazyLock<Vec<Vec<u64>>> = LazyLock::new(|| {
    let lines = include_str!("../../../../../scenarios/traces/tidewater-128.csv").lines().skip(1);
    lines.map(|line| line.split(',').map(|it| it.parse().unwrap()).collect()).collect()
});

fn swing(second: u64, world: &mut World) {
    for row in TRACE.iter().filter(|row| row[0] == second) {
        let lane = &mut world.lanes[row[1] as usize];
        (lane.link, lane.delay) = (row[2] as f64 * MBPS, ms(row[4]) / 2);
    }
}

fn steady(now: Duration) -> f64 {
    f64::from(now >= ms(2000))
}

/// Firms at these `homes`, which share so many payments a second by Zipf's law.
fn firms(homes: impl IntoIterator<Item = usize>, per_s: f64, zipf: f64) -> Vec<Load> {
    let weights = Vec::from_iter(
        homes.into_iter().zip(1..).map(|(it, rank)| (it, f64::from(rank).powf(-zipf))),
    );
    let each = per_s / weights.iter().map(|it| it.1).sum::<f64>();
    let load = |(home, weight)| Load {
        home,
        per_s: each * weight,
        shape: steady,
        bytes: SHORT,
        link: None,
        stall: Duration::ZERO,
    };
    weights.into_iter().map(load).collect()
}

fn members() -> Vec<Load> {
    firms((0..34).filter(|it| !HUBS.contains(it)), 78_000.0, 0.4)
}

fn outside(load: Load) -> Load {
    Load { link: Some(1000.0 * MBPS), ..load }
}

/// Prints and returns the figures of `period`, for as many histories as `HISTORIES` says, or one.
fn measure(name: &str, loads: &[Load], period: Range<u64>, links: fn(u64, &mut World)) -> Figures {
    let histories = std::env::var("HISTORIES").map_or(1, |it| it.parse().expect("a number"));
    let all = Vec::from_iter((1..=histories).map(|seed| {
        let mut world = World::new(seed, loads.iter().copied());
        world.run(period.end + 5, links);
        let (figures, start) = (world.figures(period.clone()), world.figures(0..10).longest);
        println!("{name}: {figures}; start {}", start.as_millis());
        figures
    }));
    all.into_iter().next().expect("there is one")
}

impl Figures {
    #[track_caller]
    fn assert_within(&self, p99: u64, longest: u64, lanes: usize) {
        assert!(self.p99 <= ms(p99) && self.longest <= ms(longest), "{self}");
        assert!(self.lanes <= lanes && self.repeated_share < 0.005, "{self}");
    }
}

#[test]
fn forty_firms_on_swinging_links_keep_to_few_lanes() {
    let loads = [firms(HUBS, 72_000.0, 0.5), members()].concat();
    measure("firms", &loads, 10..70, swing).assert_within(1500, 2500, 70);
}

#[test]
fn thin_lanes_are_left_at_once_and_for_long_when_a_third_of_the_links_drop() {
    let loads = [firms(43..70, 130_500.0, 0.4), firms(0..13, 19_500.0, 0.0)].concat();
    let links: fn(u64, &mut World) = |second, world| {
        let mbps = if (20..80).contains(&second) { 10.0 } else { 200.0 };
        world.lanes[..43].iter_mut().for_each(|it| it.link = mbps * MBPS);
    };
    measure("drop", &loads, 10..90, links).assert_within(1700, 3500, 65);
}

#[test]
fn firms_with_long_payments_keep_up() {
    let long = |it| outside(Load { bytes: LONG, ..it });
    let loads = Vec::from_iter(firms(0..40, 150_000.0, 0.5).into_iter().map(long));
    measure("long", &loads, 15..65, swing).assert_within(2000, 3000, 75);
    measure("long-slow", &loads, 15..65, |second, world| {
        swing(second, world);
        world.rounds = ms(900 + second * 370 % 700);
    })
    .assert_within(4000, 5000, 78);
}

#[test]
fn gateways_on_machines_that_keep_stalling_keep_up_with_a_slow_order() {
    let long = |it| outside(Load { bytes: LONG, ..it });
    let mut loads = Vec::from_iter(firms(0..40, 150_000.0, 0.5).into_iter().map(long));
    loads.iter_mut().skip(1).step_by(4).for_each(|it| it.stall = ms(700));
    let figures = measure("robbed", &loads, 15..45, |second, world| {
        swing(second, world);
        world.rounds = ms(1600 + second * 370 % 700);
    });
    assert!(figures.p99 <= ms(7000), "{figures}");
}

#[test]
fn a_step_to_twice_the_load_delays_little() {
    let rush =
        |it| Load { shape: |now| steady(now) * if now < ms(20_000) { 1.0 } else { 3.1 }, ..it };
    let hubs = Vec::from_iter(firms(HUBS, 72_000.0, 0.2).into_iter().map(rush));
    measure("peak", &[hubs, members()].concat(), 10..50, swing).assert_within(1800, 2800, 72);
}

#[test]
fn one_account_brings_a_hundred_thousand_a_second() {
    let giant = vec![outside(firms([34], 100_000.0, 0.0)[0])];
    measure("giant", &[giant, members()].concat(), 10..50, swing).assert_within(2500, 3000, 68);
}

/// That is 80% of what its link carries, from the first second on.
#[test]
fn one_account_brings_750_mbps_of_long_payments() {
    let mut giant = outside(Load { bytes: LONG, ..firms([0], 44_000.0, 0.0)[0] });
    (giant.shape, giant.link) = (|now| f64::from(now >= ms(15_000)), Some(940.0 * MBPS));
    let mut world = World::new(1, [vec![giant], firms(1..40, 60_000.0, 0.3)].concat());
    world.run(60, swing);
    let (start, later) = (world.figures_of(0..1, 15..25), world.figures_of(0..1, 25..55));
    println!("long giant: {later}; start {}", start.longest.as_millis());
    assert!(start.longest <= ms(4000), "{start}");
    later.assert_within(2500, 3000, 80);
}

#[test]
fn bursts_after_idle_times_delay_little() {
    let bursts =
        |it| outside(Load { shape: |now| 8.0 * f64::from(now.as_secs() % 16 >= 14), ..it });
    let hubs = Vec::from_iter(firms(HUBS, 40_000.0, 0.5).into_iter().map(bursts));
    measure("bursts", &[hubs, members()].concat(), 10..65, swing).assert_within(2600, 3200, 70);
}

#[test]
fn many_firms_at_few_homes_find_other_lanes() {
    let loads = firms((0..60).map(|it| it % 6), 150_000.0, 0.8);
    measure("crowd", &Vec::from_iter(loads.into_iter().map(outside)), 10..40, swing)
        .assert_within(1450, 2500, 75);
}

#[test]
fn validators_that_hang_in_turn_cost_a_hedge() {
    let loads = [firms(HUBS, 72_000.0, 0.5), members()].concat();
    measure("hangs", &loads, 10..50, |second, world| {
        swing(second, world);
        let hangs = |id: u64| second >= 10 && id % 13 == second / 8;
        (0..).zip(&mut world.lanes).for_each(|(id, it)| it.hangs = hangs(id));
    })
    .assert_within(1650, 2600, 72);
}
