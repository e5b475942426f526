//! Downloads take what other traffic leaves of a link, and share that among them (rules B4 and B5).

use crate::cluster::Direction::{Down, Up};
use crate::cluster::*;

#[test]
fn downloads_take_what_chunks_leave() {
    for direction in [Down, Up] {
        let mut cluster = Cluster::through(7, direction, 20.0);
        cluster.load = Some(Load { direction, share: 0.4, is_seen: true });
        cluster.watch(direction, 6);
        let seen = cluster.watch(direction, 5);
        assert!((0.5..0.62).contains(&seen.share) && seen.median_queue_ms < 60, "{seen:?}");
    }
}

#[test]
fn downloads_give_way_to_chunks_that_want_all_of_a_link_but_never_stop() {
    for direction in [Down, Up] {
        let mut cluster = Cluster::through(7, direction, 10.0);
        cluster.watch(direction, 1);
        cluster.load = Some(Load { direction, share: 1.2, is_seen: true });
        cluster.watch(direction, 10);
        for _ in 0..4 {
            let seen = cluster.watch(direction, 5);
            assert!((0.005..0.08).contains(&seen.share), "{seen:?}");
        }
    }
}

#[test]
fn uploads_take_what_another_program_leaves() {
    let mut cluster = Cluster::through(7, Up, 20.0);
    cluster.load = Some(Load { direction: Up, share: 0.4, is_seen: false });
    cluster.watch(Up, 6);
    let seen = cluster.watch(Up, 5);
    assert!((0.5..0.62).contains(&seen.share) && seen.median_queue_ms < 60, "{seen:?}");
}

/// That is a gateway with a backlog, behind the same link.
#[test]
fn uploads_yield_to_a_program_that_keeps_the_queue_full_and_return_after_it() {
    let mut cluster = Cluster::through(7, Up, 16.0);
    cluster.watch(Up, 4);
    cluster.link(Up).flood = ms(80);
    cluster.watch(Up, 2);
    let seen = cluster.watch(Up, 10);
    assert!(seen.share < 0.03, "{seen:?}");
    cluster.link(Up).flood = ms(0);
    cluster.watch(Up, 6);
    let seen = cluster.watch(Up, 3);
    assert!(seen.share > 0.8, "{seen:?}");
}

/// A route that is longer in one direction looks the same, and readers may need those seats.
#[test]
fn uploads_do_not_yield_while_more_than_f_seats_would() {
    let mut cluster = Cluster::through(7, Up, 16.0);
    for busy in [1, 2] {
        cluster[busy].up.mbps = 16.0;
        cluster.serve(busy, 3);
        cluster[3].pacing.expect(id(busy), 1 << 22);
    }
    cluster.watch(Up, 4);
    (0..3).for_each(|seat| cluster[seat].up.flood = ms(80));
    cluster.watch(Up, 2);
    let seen = cluster.watch(Up, 8);
    assert!(seen.share > 0.2, "{seen:?}");
}

#[test]
fn readers_that_keep_up_go_first_and_the_others_still_progress() {
    let mut cluster = Cluster::new(7);
    cluster.link(Up).mbps = 10.0;
    (4..7).for_each(|laggard| cluster[laggard].keeps_up = false);
    cluster.download_through(Up, 1..7);
    cluster.watch(Up, 8);
    let shares = cluster.watch(Up, 8).shares;
    assert!(shares[1..4].iter().all(|share| *share > 0.2), "{shares:?}");
    assert!(shares[4..].iter().all(|share| (0.02..0.07).contains(share)), "{shares:?}");
}

#[test]
fn sources_that_do_not_use_their_credit_cost_the_others_nothing() {
    let mut cluster = Cluster::new(7);
    cluster.link(Down).mbps = 20.0;
    cluster.download_through(Down, 1..3);
    (3..7).for_each(|idle| cluster[0].pacing.expect(id(idle), 1 << 30));
    cluster.watch(Down, 5);
    let seen = cluster.watch(Down, 5);
    assert!(seen.share > 0.9 && seen.median_queue_ms < 60, "{seen:?}");
}

#[test]
fn a_reader_with_a_slow_downlink_does_not_slow_the_others() {
    let mut cluster = Cluster::through(7, Up, 50.0);
    cluster[1].down.mbps = 2.0;
    cluster.watch(Up, 6);
    let seen = cluster.watch(Up, 5);
    assert!(seen.share > 0.9 && seen.median_queue_ms < 60, "{seen:?}");
}
