//! Beats go on wherever the log does, no clock hurries them, and their ticks slow nobody (rule T5).

use std::num::NonZero;
use std::time::Duration;

use tidelog_core::{Beat, Protocol, Slot, SlotTime};
use tidelog_sim::{Cluster, Conditions, Shape};

use super::{
    ALL, DAY, MINUTE, YEAR, assert_saves, each, is_offer, paying, seeded, set_clocks, timed,
};
use crate::delays::REGIONS;
use crate::{MOMENT, SECOND};

fn ticks(cluster: &Cluster, lane: u16) -> u64 {
    cluster.ordered_in_lane(0, lane).iter().filter(|it| it.beat().is_some()).count() as u64
}

#[test]
fn an_idle_log_keeps_time_with_one_tick_for_each_beat() {
    for leader_views in [3, 0] {
        let mut shape = Shape::of(4);
        shape.rules.leader_views = leader_views;
        let mut cluster = timed(shape);
        for _ in 0..300 {
            let lag = cluster.true_time().since(cluster.agreed_time().unwrap());
            assert!(lag < 13 * SECOND, "the time lags by {lag:?}");
            cluster.run_for(SECOND);
        }
        let beats = cluster.summary(0).beat.0;
        assert!(beats >= 26, "only {beats} beats in five minutes");
        assert!((0..4).map(|lane| ticks(&cluster, lane)).sum::<u64>() <= beats + 3);
    }
}

#[test]
fn a_stall_adds_at_most_one_beat_however_long_it_lasts() {
    for lasts in [10 * MINUTE, 7 * DAY] {
        let mut cluster = timed(Shape::of(4));
        let before = cluster.run_for(SECOND).kill(2).kill(3).run_for(10 * MINUTE).beat();
        each(cluster.skip_time(lasts).start(2).start(3), ALL, Cluster::confirm_clock);
        assert_saves(&mut cluster, 0);
        assert!(cluster.run_for(9 * SECOND).beat() <= before.next());
        assert!(ticks(&cluster, 0) <= before.0 + 1, "ticks have piled up");
        assert!(cluster.run_for(MINUTE).beat() >= before.plus(5));
    }
}

#[test]
fn beats_go_on_while_every_clock_is_in_doubt() {
    for error in [YEAR, -YEAR] {
        let mut cluster = timed(Shape::of(4));
        let before = set_clocks(&mut cluster, ALL, error).beat();
        let beats = cluster.run_for(5 * MINUTE).beat().0 - before.0;
        assert!((22..=30).contains(&beats), "{beats} beats in five minutes");
    }
}

#[test]
fn beats_go_on_while_validators_restart_in_turn() {
    let mut cluster = timed(Shape::of(4));
    for id in (0..4).cycle().take(20) {
        cluster.restart(id).run_for(15 * SECOND);
    }
    assert!(cluster.beat() >= Beat(15), "only {} beats in five minutes", cluster.beat());
}

/// Every message takes longer than the 2 s in which a leader's cut gets votes, and in the end
/// longer than a beat.
#[test]
fn payments_count_and_beats_go_on_under_delays_that_keep_growing() {
    for (seed, leader_views) in [(0, 3), (1, 3), (2, 0), (3, 0)] {
        let mut shape = seeded(4, seed);
        shape.rules.leader_views = leader_views;
        let (mut cluster, gateway) = paying(shape);
        cluster.kill(3);
        for (key, seconds) in (1..).zip([3, 6, 12, 25, 50, 100]) {
            let trip = 2000 * seconds;
            let row = |own| [0, 1, 2, 3].map(|other| if other == own { 0 } else { trip });
            let (beat, began) = (cluster.set_regions([0, 1, 2, 3].map(row)).beat(), cluster.now());
            while !cluster.pay(gateway, key) || cluster.beat() < beat.plus(2) {
                let trips = (cluster.run_for(SECOND).now() - began).as_secs() / (2 * seconds);
                let is_paid = cluster.pay(gateway, key);
                assert!(trips < 200, "seed {seed}, {seconds} s: {is_paid}, {}", cluster.beat());
            }
        }
    }
}

#[test]
fn old_slots_have_no_time_and_a_validator_that_is_upgraded_after_the_cut_over_joins_in() {
    let mut cluster = Cluster::of(Shape::of(4).founded_under(Protocol::SIGNED));
    cluster.install(3, Protocol::SIGNED).run_for_blocks(0, 3).kill(3).cut_over(0);
    assert_saves(&mut cluster, 0);
    assert_eq!(cluster.time_of(Slot(0)), SlotTime::Unknown);
    let beat = cluster.install(3, Protocol::CURRENT).run_until_quiet().kill(1).beat();
    assert_saves(cluster.run_until("two more beats", |it| it.beat() >= beat.plus(2)), 3);
}

/// Just after a beat, these are the 4 s around the next tick, and 4 s that have none.
const WITH_A_TICK: Duration = Duration::from_secs(10);
const WITHOUT: Duration = Duration::from_secs(5);

/// How many batches a light lane beside a heavy one gets ordered in the 4 s `from` some time after a beat.
fn batches_in_four_seconds(from: Duration) -> usize {
    let mut shape = Shape::of(16);
    shape.tuning.cluster_batches_per_s = NonZero::new(40);
    let mut cluster = Cluster::of(shape);
    while cluster.run_for(MOMENT).beat() < Beat(1) {}
    cluster.run_for(from).submit_any(1, 900_000);
    // It is then the turn of an idle lane.
    while cluster.run_for(MOMENT).beat() < Beat(3) {}
    cluster.run_for(from - 4 * SECOND);
    let [before, after] = [(); 2].map(|()| {
        for _ in 0..400 {
            cluster.run_for(SECOND / 100).submit_any(0, 16);
            cluster.submit_any(1, 16);
        }
        cluster.ordered_in_lane(0, 0).iter().filter(|it| it.count > 0).count()
    });
    assert_eq!(cluster.beat() > Beat(3), from == WITH_A_TICK);
    after - before
}

#[test]
fn the_ticks_of_idle_lanes_do_not_slow_a_busy_one() {
    let [without, with] = [WITHOUT, WITH_A_TICK].map(batches_in_four_seconds);
    assert!(100 * with >= 95 * without, "{with} batches with ticks, and {without} without");
}

/// What has become of the last f validators' links since their first ticks.
#[derive(Clone, Copy, Debug)]
enum IdleLinks {
    Sound,
    Slow,
    /// Their offers reach only half of the validators.
    Failing,
    Dead,
}

/// The 99th percentile of the payments' latency on four continents, in 4 s without a tick and in
/// the 4 s in which it is the turn of the last f lanes. The first four lanes have a gateway each.
fn latencies_around_a_beat(links: IdleLinks) -> [Duration; 2] {
    let (n, first_poor) = (16, 11);
    let mut shape = Shape::of(n.into()).with_payers(4);
    shape.vote_only = shape.thresholds().validators().collect();
    let mut cluster = Cluster::starting(shape);
    cluster.set_conditions(Conditions { latency: MOMENT / 33, ..Conditions::CALM });
    cluster.set_regions(REGIONS).run_for(10 * SECOND);
    for id in first_poor..n {
        match links {
            IdleLinks::Sound => continue,
            IdleLinks::Slow => cluster.set_lag(id, SECOND / 2),
            IdleLinks::Failing => {
                cluster.hold(move |it| it.from.0 == id && it.to.0 >= n / 2 && is_offer(it))
            }
            IdleLinks::Dead => cluster.kill(id),
        };
    }
    cluster.run_until("the beat before", |it| it.beat().0 + 1 >= first_poor.into());
    let gateways = Vec::from_iter((0..4).map(|it| cluster.start_gateway(it, it)));
    let (mut beat_at, mut open, mut times) = (None, Vec::new(), Vec::new());
    for key in 0.. {
        let now = cluster.run_for(SECOND / 50).now();
        beat_at = beat_at.or((cluster.beat().0 >= first_poor.into()).then_some(now));
        assert!(key < 3000, "{} payments are never saved", open.len());
        let is_over = beat_at.is_some_and(|it| now >= it + WITH_A_TICK + 4 * SECOND);
        open.extend(gateways.iter().filter(|_| !is_over).map(|it| (*it, key, now)));
        let paid = open.extract_if(.., |(gateway, key, _)| cluster.pay(*gateway, *key));
        times.extend(paid.map(|(.., since)| (now - since, since)));
        if is_over && open.is_empty() {
            break;
        }
    }
    times.sort();
    [WITHOUT, WITH_A_TICK].map(|from| {
        let from = beat_at.unwrap() + from;
        let own = times.iter().filter(|(_, sent)| (from..from + 4 * SECOND).contains(sent));
        let own = Vec::from_iter(own.map(|(took, _)| *took));
        own[own.len() * 99 / 100]
    })
}

#[test]
fn ticks_on_poor_links_do_not_delay_the_payments_of_other_lanes() {
    for links in [IdleLinks::Sound, IdleLinks::Slow, IdleLinks::Failing, IdleLinks::Dead] {
        let [without, with] = latencies_around_a_beat(links);
        assert!(
            with <= without * 11 / 10,
            "{links:?}: {with:?} with ticks, and {without:?} without"
        );
    }
}
