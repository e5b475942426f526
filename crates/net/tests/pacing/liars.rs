//! The last f validators put what they like in their stamps.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_net::Channel;
use tidelog_net::pacing::{Action, Stamp};

use crate::cluster::Direction::{Down, Up};
use crate::cluster::*;
use crate::network::MBPS;

const GLOOM: Lie =
    |it, _| Some(Stamp { sent_us: 0, echo_us: Some(it.sent_us), heavy_loss: true, ..it });
const DENIAL: Lie = |it, _| Some(Stamp { echo_us: Some(0), credit: 0, ..it });

const LIES: [(&str, Lie); 21] = [
    ("no queue anywhere", |it, _| {
        let sent_us = it.sent_us.wrapping_mul(2);
        Some(Stamp { sent_us, echo_us: Some(0), heavy_loss: false, is_busy: false, ..it })
    }),
    ("a queue everywhere", GLOOM),
    ("chunks reported in lumps", |it, _| {
        let is_time = (it.sent_us / 1_000_000).is_multiple_of(5);
        Some(Stamp { received: if is_time { u32::MAX } else { 0 }, ..it })
    }),
    ("silence", |_, _| None),
    ("a frozen clock", |it, _| Some(Stamp { sent_us: 0, ..it })),
    ("a racing clock", |it, _| Some(Stamp { sent_us: it.sent_us.wrapping_mul(2), ..it })),
    ("ever longer echoes", |it, _| Some(Stamp { echo_us: Some(it.sent_us), ..it })),
    ("echoes without a queue", |it, _| Some(Stamp { echo_us: Some(0), ..it })),
    ("heavy loss", |it, _| Some(Stamp { heavy_loss: true, ..it })),
    ("no loss", |it, _| Some(Stamp { heavy_loss: false, ..it })),
    ("nothing received", |it, _| Some(Stamp { received: 0, ..it })),
    ("nothing downloaded", |it, _| Some(Stamp { downloaded: 0, ..it })),
    ("too much received", |it, _| Some(Stamp { received: u32::MAX, downloaded: it.credit, ..it })),
    ("endless credit", |it, _| Some(Stamp { credit: it.credit.wrapping_add(1 << 30), ..it })),
    ("no downlink", |it, _| Some(Stamp { downlink_kb: 0, pace_kb: 0, ..it })),
    ("a vast downlink", |it, _| Some(Stamp { downlink_kb: u32::MAX, pace_kb: u32::MAX, ..it })),
    ("endless credit, and no downloads", |it, _| {
        Some(Stamp { credit: 1 << 30, downloaded: 0, pace_kb: u32::MAX, ..it })
    }),
    ("downloads reported in lumps", |it, _| {
        let credit = it.credit.wrapping_add(1 << 30);
        Some(Stamp { downloaded: it.downloaded & !0xf_ffff, credit, pace_kb: u32::MAX, ..it })
    }),
    ("a full link", |it, _| Some(Stamp { is_full: true, ..it })),
    ("a full link, and no queue", |it, _| Some(Stamp { is_full: true, echo_us: Some(0), ..it })),
    ("noise", |_, rng| Some(Stamp::decode(&rng.random()))),
];

/// The share of the link that the honest peers' downloads get, and the median queue in
/// milliseconds, before and after the link falls to a fifth.
fn beside_liars(direction: Direction, lie: Option<Lie>) -> [(f64, u128); 2] {
    let mut cluster = Cluster::through(7, direction, 50.0);
    cluster.load = Some(Load { direction, share: 0.2, is_seen: true });
    (5..7).for_each(|liar| cluster[liar].lie = lie);
    [(50.0, 5), (10.0, 6)].map(|(mbps, settling)| {
        cluster.link(direction).mbps = mbps;
        cluster.watch(direction, settling);
        let seen = cluster.watch(direction, 5);
        (seen.shares[1..5].iter().sum(), seen.median_queue_ms)
    })
}

fn no_lie_does_much_harm(direction: Direction) {
    let fair = beside_liars(direction, None).map(|(share, _)| share);
    assert!(fair.iter().all(|share| *share > 0.4), "{fair:?}");
    for (name, lie) in LIES {
        for (fair, (share, queue_ms)) in fair.into_iter().zip(beside_liars(direction, Some(lie))) {
            assert!(share > fair * 2.0 / 3.0, "{name} left {share:.2} in place of {fair:.2}");
            assert!(queue_ms < 60, "{name} hid a queue of {queue_ms} ms");
        }
    }
}

#[test]
fn lying_sources_neither_slow_the_others_nor_hide_a_queue() {
    no_lie_does_much_harm(Down);
}

#[test]
pub fn lying_readers_neither_slow_the_others_nor_hide_a_queue() {
    no_lie_does_much_harm(Up);
}

#[test]
fn liars_and_one_honest_peer_with_heavy_loss_do_not_make_a_link_look_full() {
    let (mut pacing, mut actions) = (pacing_among(16), Vec::new());
    let calm = Stamp::decode(&[0; Stamp::BYTES]);
    let before = pacing.bandwidth().downlink;
    for tick in 1..100 {
        for peer in 1..16 {
            let stamp = Stamp { sent_us: 50_000 * tick, heavy_loss: peer <= 6, ..calm };
            pacing.on_stamp(ms(50) * tick, id(peer), stamp);
        }
        pacing.poll(ms(50) * tick, |_| true, &mut actions);
    }
    assert_eq!(pacing.bandwidth().downlink, before);
}

fn any_count(rng: &mut ChaCha8Rng) -> u32 {
    let edges = [0, 1, i32::MAX as u32, 1 << 31, u32::MAX, rng.random(), rng.random::<u32>() >> 12];
    *edges.choose(rng).unwrap()
}

/// Here even all peers may lie, and at any pace.
#[test]
fn no_stamps_in_any_order_of_events_cause_a_panic_or_an_unusable_rate() {
    for seed in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let n = *[2, 4, 7].choose(rng).unwrap();
        let (mut pacing, mut now, mut actions) = (pacing_among(n), ms(0), Vec::new());
        for _ in 0..20_000 {
            let (peer, bytes) = (id(rng.random_range(1..n)), rng.random_range(0..1 << 20));
            let channel = *[Channel::Control, Channel::Chunks, Channel::Bulk].choose(rng).unwrap();
            now += ms(if rng.random_ratio(1, 2000) { 5_000_000 } else { rng.random_range(0..8) });
            match rng.random_range(0..100) {
                0 => pacing.reset_path(peer),
                1 => pacing.reset_bulk(peer),
                2..5 => pacing.withdraw(peer, rng.random_range(0..3)),
                5..10 => pacing.upload(peer, answer(rng.random_range(0..3), rng.random())),
                10..20 => pacing.expect(peer, bytes * rng.random_range(0..2)),
                20..30 => pacing.on_part(now, peer, bytes),
                30..35 => pacing.on_received(now, peer, bytes, channel, rng.random()),
                35..40 => _ = pacing.on_sent(now, peer, bytes, channel),
                40..45 => pacing.on_packets(peer, any_count(rng), any_count(rng)),
                45..50 => _ = pacing.stamp(now, peer),
                _ => {
                    let mut bytes: [u8; Stamp::BYTES] = rng.random();
                    let (words, _) = bytes.as_chunks_mut();
                    words.fill_with(|| any_count(rng).to_be_bytes());
                    pacing.on_stamp(now, peer, Stamp::decode(&bytes));
                }
            }
            let deadline = pacing.poll(now, |_| true, &mut actions);
            assert!(now < deadline && deadline < now + ms(1000), "seed {seed}");
            let estimates = pacing.bandwidth();
            let mut rates = vec![estimates.uplink, estimates.downlink, pacing.download_budget()];
            for action in actions.drain(..) {
                if let Action::Limit { chunks, bulk, .. } = action {
                    assert!(chunks >= MBPS, "seed {seed}: chunks at {chunks}");
                    rates.push(bulk);
                }
            }
            assert!(rates.iter().all(|it| (1e3..1e12).contains(it)), "seed {seed}: {rates:?}");
        }
    }
}

/// A flood's queue in milliseconds, in each of four seconds. The last one overflows.
const RISING: [u64; 4] = [30, 60, 120, 1000];
const ON_AND_OFF: [u64; 4] = [0, 0, 1000, 1000];

/// Runs for 20 s, while the last f validators tell a `lie` and flood the f before them. The flood is
/// on validator 0's paths to those.
fn run_with_floods(
    cluster: &mut Cluster,
    n: usize,
    direction: Direction,
    lie: Lie,
    floods: [u64; 4],
) {
    let f = (n - 1) / 3;
    cluster.watch(direction, 1);
    for flood_ms in floods.repeat(5) {
        for liar in n - f..n {
            cluster[liar].lie = Some(lie);
            let victim = &mut cluster[liar - f];
            let link = if direction == Up { &mut victim.down } else { &mut victim.up };
            (link.mbps, link.flood) = (200.0, ms(flood_ms));
        }
        cluster.watch(direction, 1);
    }
}

#[test]
fn liars_that_flood_f_others_do_not_make_an_idle_uplink_look_full() {
    for n in [4, 7, 16] {
        let mut cluster = Cluster::through(n, Up, 200.0);
        run_with_floods(&mut cluster, n, Up, GLOOM, RISING);
        let mbps = cluster[0].pacing.bandwidth().uplink / MBPS;
        assert!(mbps > 100.0, "with {n} validators, 200 Mbps are taken for {mbps:.1}");
    }
}

#[test]
fn nor_a_downlink() {
    let mut cluster = Cluster::through(7, Down, 200.0);
    run_with_floods(&mut cluster, 7, Down, GLOOM, RISING);
    let mbps = cluster[0].pacing.bandwidth().downlink / MBPS;
    assert!(mbps > 100.0, "200 Mbps are taken for {mbps:.1}");
}

/// What is made of a link of 200 Mbps that carries a few chunks and no download.
fn mbps_of_an_unused_link(direction: Direction, floods: [u64; 4]) -> f64 {
    let mut cluster = Cluster::new(7);
    cluster.link(direction).mbps = 200.0;
    cluster.load = Some(Load { direction, share: 0.03, is_seen: true });
    run_with_floods(&mut cluster, 7, direction, GLOOM, floods);
    let bandwidth = cluster[0].pacing.bandwidth();
    if direction == Up { bandwidth.uplink / MBPS } else { bandwidth.downlink / MBPS }
}

#[test]
fn nor_an_uplink_without_downloads() {
    for floods in [RISING, ON_AND_OFF] {
        let mbps = mbps_of_an_unused_link(Up, floods);
        assert!(mbps > 100.0, "200 Mbps are taken for {mbps:.1}");
    }
}

/// This is how `scenarios/liars/floods-16.toml` begins. TCP backs off now and then, so the queues flicker.
#[test]
fn an_idle_uplink_has_its_estimate_back_a_second_after_all_its_peers_were_flooded() {
    let mut cluster = Cluster::new(7);
    cluster.link(Up).mbps = 200.0;
    cluster.load = Some(Load { direction: Up, share: 0.1, is_seen: true });
    cluster.watch(Up, 2);
    for (flood_ms, steps) in [(90, 400), (0, 200)].repeat(5) {
        for peer in 1..7 {
            (cluster[peer].down.mbps, cluster[peer].down.flood) = (200.0, ms(flood_ms));
        }
        (0..steps).for_each(|_| cluster.step());
    }
    cluster.watch(Up, 1);
    let mbps = cluster[0].pacing.bandwidth().uplink / MBPS;
    assert!(mbps > 150.0, "200 Mbps are taken for {mbps:.1}");
}

/// A victim still reports the losses of a flood when it no longer says that its uplink is full.
#[test]
#[should_panic(expected = "known issue")]
fn floods_that_come_and_go_do_not_make_an_idle_downlink_look_slow() {
    let mbps = mbps_of_an_unused_link(Down, ON_AND_OFF);
    assert!(mbps > 100.0, "known issue: 200 Mbps are taken for {mbps:.1}");
}

#[test]
fn a_link_that_is_full_meanwhile_is_used_and_keeps_a_short_queue() {
    for direction in [Down, Up] {
        let mut cluster = Cluster::through(7, direction, 50.0);
        run_with_floods(&mut cluster, 7, direction, GLOOM, RISING);
        let seen = cluster.watch(direction, 3);
        assert!(seen.share > 0.5 && seen.median_queue_ms < 60, "{seen:?}");
    }
}

/// Validator 0's uplink is too thin for its readers, and the last two of them deny its queue.
fn beside_deniers() -> Cluster {
    let mut cluster = Cluster::through(7, Up, 50.0);
    for liar in 5..7 {
        // With another clock, such an echo would be taken for a jump.
        cluster[liar].clock = cluster[0].clock;
        cluster[liar].lie = Some(DENIAL);
    }
    cluster
}

#[test]
fn liars_that_flood_fewer_than_f_others_do_not_hide_a_queue() {
    let mut cluster = beside_deniers();
    (cluster[4].down.mbps, cluster[4].down.flood) = (200.0, ms(100));
    cluster.watch(Up, 20);
    let seen = cluster.watch(Up, 3);
    assert!(seen.median_queue_ms < 60, "{seen:?}");
}

/// The stamps are then just those of an idle link in gloom, with liars and honest peers exchanged.
#[test]
#[should_panic(expected = "known issue")]
fn liars_that_flood_f_others_do_not_hide_a_queue() {
    let mut cluster = beside_deniers();
    run_with_floods(&mut cluster, 7, Up, DENIAL, RISING);
    let seen = cluster.watch(Up, 3);
    assert!(seen.median_queue_ms < 60, "known issue: a queue is hidden: {seen:?}");
}

#[test]
fn nodes_without_a_seat_cannot_make_a_link_look_full_however_many_they_are() {
    let downlink_with = |seats: usize| {
        let (mut pacing, nodes) = (pacing_among(4), Vec::from_iter((0..12).map(id)));
        pacing.set_nodes(&nodes[..seats], &nodes[seats..]);
        let calm = Stamp::decode(&[0; Stamp::BYTES]);
        for tick in 1..100 {
            for peer in 1..12 {
                let stamp = Stamp { sent_us: 50_000 * tick, heavy_loss: peer >= 4, ..calm };
                pacing.on_stamp(ms(50) * tick, id(peer), stamp);
            }
            pacing.poll(ms(50) * tick, |_| true, &mut Vec::new());
        }
        pacing.bandwidth().downlink
    };
    let untested = pacing_among(4).bandwidth().downlink;
    assert_eq!(downlink_with(4), untested);
    assert!(downlink_with(12) < untested, "the same word of validators counts");
}
