//! The bursts of a lane fit its uplink, whatever was believed of that (rule B6).

use std::mem;

use tidelog_net::pacing::Stamp;

use crate::cluster::Direction::Up;
use crate::cluster::*;
use crate::lane::Lane;
use crate::network::MBPS;

const N: usize = 24;

/// Validator 0 of 24 on four continents. Its uplink has a queue of 50 ms, and every 250 ms it
/// offers each peer a chunk of so many `kilobytes`.
fn owner(mbps: f64, kilobytes: usize) -> Cluster {
    let mut cluster = Cluster::new(N);
    (0..N).for_each(|it| cluster[it].distance = ms([2, 45, 105, 55][it % 4]));
    (cluster[0].up.mbps, cluster[0].up.depth) = (mbps, ms(50));
    cluster.watch(Up, 1);
    cluster.lane = Some(Lane::new(kilobytes * 1000, 250));
    cluster
}

/// The packets that the uplink drops in so many `seconds`, and its least and greatest estimate in Mbps.
fn watch(cluster: &mut Cluster, seconds: u64) -> (usize, f64, f64) {
    let (mut least, mut most) = (f64::INFINITY, 0.0);
    for _ in 0..seconds * 1000 {
        cluster.step();
        let mbps = cluster[0].pacing.bandwidth().uplink / MBPS;
        (least, most) = (mbps.min(least), mbps.max(most));
    }
    (mem::take(&mut cluster[0].up.dropped), least, most)
}

fn tell_neighbours(cluster: &mut Cluster, lie: Lie) {
    (4..N).step_by(4).for_each(|near| cluster[near].lie = Some(lie));
}

#[test]
fn a_lane_on_half_the_link_that_it_assumed_loses_packets_only_at_first() {
    let mut cluster = owner(100.0, 80);
    watch(&mut cluster, 1);
    let (dropped, least, most) = watch(&mut cluster, 12);
    assert!(dropped == 0 && least > 75.0 && most < 135.0, "{:?}", (dropped, least, most));
}

#[test]
fn a_lane_finds_a_link_of_four_times_what_it_assumed_within_two_seconds() {
    let mut cluster = owner(800.0, 400);
    watch(&mut cluster, 2);
    let (dropped, least, _) = watch(&mut cluster, 3);
    assert!(dropped == 0 && least > 640.0, "{:?}", (dropped, least));
}

#[test]
fn downloads_that_fill_a_swinging_link_cost_a_lane_few_of_its_packets() {
    let mut cluster = owner(150.0, 80);
    cluster.download_through(Up, 1..4);
    watch(&mut cluster, 2);
    let mut dropped = 0;
    for mbps in [150.0, 115.0, 140.0, 190.0, 145.0] {
        cluster[0].up.mbps = mbps;
        dropped += watch(&mut cluster, 3).0;
    }
    // The link has passed about 170,000.
    assert!(dropped < 300, "{dropped}");
}

#[test]
fn neighbours_that_all_invent_a_queue_are_found_out() {
    let mut cluster = owner(200.0, 80);
    // It grows by 50 ms in each 50 ms, and then begins anew.
    tell_neighbours(&mut cluster, |it, _| {
        let queue_us = if it.is_answer { it.sent_us % 125_000 } else { 0 };
        Some(Stamp { echo_us: it.echo_us.map(|echo| echo.wrapping_add(queue_us)), ..it })
    });
    watch(&mut cluster, 10);
    let good_seconds = (0..20).filter(|_| watch(&mut cluster, 1).1 > 150.0).count();
    assert!(good_seconds >= 15, "{good_seconds}");
}

#[test]
fn neighbours_that_all_deny_a_queue_leave_it_to_the_regular_stamps() {
    let mut cluster = owner(100.0, 10);
    cluster.link(Up).depth = ms(250);
    cluster.download_through(Up, 1..4);
    tell_neighbours(&mut cluster, |it, _| {
        let echo_us = it.echo_us.map(|echo| echo.wrapping_sub(250_000 * u32::from(it.is_answer)));
        Some(Stamp { echo_us, ..it })
    });
    cluster.watch(Up, 5);
    let seen = cluster.watch(Up, 10);
    assert!(seen.median_queue_ms < 60 && seen.share > 0.75, "{seen:?}");
}

#[test]
fn peers_that_ask_for_echoes_without_end_get_a_small_share_of_the_uplink() {
    let (mut pacing, mut actions) = (pacing_among(128), Vec::new());
    let asking = Stamp { asks_echo: true, ..Stamp::decode(&[0; Stamp::BYTES]) };
    for now in (0..1000).map(ms) {
        (1..43).for_each(|liar| _ = pacing.on_stamp(now, id(liar), asking));
        pacing.poll(now, |_| true, &mut actions);
        (1..43).for_each(|liar| _ = pacing.stamp(now, id(liar)));
    }
    let stamps = actions.iter().filter(|it| matches!(it, tidelog_net::pacing::Action::Stamp(_)));
    // They have asked for 42,000. A twentieth of the link is 11,000.
    assert!((5000..11_000).contains(&stamps.count()));
}
