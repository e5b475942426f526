//! Agreed time (rule X16). Every story also fails if the log's time falls, or gets ahead of the true time.

use std::num::NonZero;
use std::time::Duration;

use tidelog_core::{Minute, Protocol, Terms};
use tidelog_protocol::wire::DispersalMessage;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Packet, Request, Shape};

use crate::delays::REGIONS;
use crate::listening::Listen;
use crate::{MOMENT, SECOND};

pub const MINUTE: Duration = Minute::LENGTH;
pub const YEAR: i64 = 365 * 86_400;

pub fn timed(n: usize) -> Cluster {
    with_spare_seats(n, 0)
}

fn with_spare_seats(n: usize, spares: usize) -> Cluster {
    let mut shape = Shape { hands_over: true, spares, ..Shape::of(n) };
    shape.rules.protocol = Protocol::TIMED;
    let mut cluster = Cluster::of(shape);
    cluster.run_until_on_time();
    cluster
}

fn set_clocks(cluster: &mut Cluster, of: impl IntoIterator<Item = u16>, seconds: i64) {
    of.into_iter().for_each(|id| _ = cluster.set_clock(id, seconds));
    cluster.run_for(5 * SECOND);
}

fn ticks(cluster: &Cluster, lane: u16) -> usize {
    cluster.ordered_in_lane(0, lane).iter().filter(|it| it.minute().is_some()).count()
}

#[test]
fn an_idle_log_keeps_time_with_one_tick_a_minute_in_each_lane() {
    let mut cluster = timed(4);
    for _ in 0..5 {
        assert_eq!(cluster.run_for(MINUTE).agreed_time(), Some(cluster.true_time()));
    }
    assert_eq!([0, 1, 2, 3].map(|lane| ticks(&cluster, lane)), [6; 4]);
}

#[test]
fn f_liars_and_one_wrong_clock_cannot_move_time_ahead() {
    for (n, f) in [(4, 1), (5, 1), (6, 1), (7, 2)] {
        let mut cluster = timed(n);
        set_clocks(&mut cluster, 0..=f, YEAR);
        assert_eq!(cluster.run_for(MINUTE).agreed_time(), Some(cluster.true_time()));
    }
}

#[test]
#[should_panic(expected = "is of the future")]
fn a_majority_of_fast_clocks_does_move_time_ahead() {
    set_clocks(&mut timed(4), 0..3, YEAR);
}

#[test]
fn f_validators_that_are_late_or_down_cannot_hold_time_back() {
    let mut cluster = timed(7);
    cluster.set_clock(1, -YEAR).kill(2).run_for(2 * MINUTE);
    assert_eq!(cluster.agreed_time(), Some(cluster.true_time()));
}

#[test]
fn clocks_that_were_ahead_one_after_another_do_not_add_up() {
    let mut cluster = timed(4);
    for id in 0..4 {
        set_clocks(&mut cluster, [id], YEAR);
        set_clocks(&mut cluster, [id], 0);
    }
    cluster.run_until_on_time();
}

#[test]
fn false_minutes_of_one_epoch_do_not_add_to_those_of_the_next() {
    let mut cluster = timed(7);
    set_clocks(&mut cluster, [5, 6], YEAR);
    let (terms, before) = (cluster.kill(5).kill(6).draft(), cluster.agreed_time());
    assert!(cluster.hand_over(0, &terms).agreed_time() >= before);
    set_clocks(&mut cluster, 0..3, YEAR);
    cluster.run_for(MINUTE).run_until_on_time();
}

fn resize(cluster: &mut Cluster, n: usize) -> &mut Cluster {
    let mut terms = cluster.run_until_quiet().draft();
    cluster.resize(n, &mut terms).hand_over(0, &terms)
}

#[test]
fn after_growing_the_founders_clocks_are_no_majority() {
    let mut cluster = with_spare_seats(4, 3);
    resize(resize(&mut cluster, 5), 7).run_until_quiet();
    for error in [YEAR, -YEAR] {
        set_clocks(&mut cluster, 0..3, error);
        cluster.run_for(MINUTE).run_until_on_time();
    }
}

#[test]
fn after_shrinking_the_removed_lanes_do_not_hold_time_back() {
    let mut cluster = timed(7);
    resize(&mut cluster, 5).run_until_quiet().kill(5).kill(6);
    set_clocks(&mut cluster, [3, 4], -YEAR);
    cluster.run_for(MINUTE).run_until_on_time();
}

#[test]
fn a_stalled_lane_holds_one_tick_and_names_the_present_minute_afterwards() {
    let mut cluster = timed(4);
    cluster.run_for(SECOND).kill(2).kill(3).run_for(10 * MINUTE);
    cluster.start(2).start(3).run_until_on_time().run_for(10 * SECOND);
    assert_eq!(ticks(&cluster, 0), 3);
}

#[test]
fn nothing_ticks_before_the_charter_and_a_validator_that_is_upgraded_late_joins_in() {
    let mut shape = Shape { hands_over: true, ..Shape::of(4) };
    shape.rules.protocol = Protocol::SIGNED;
    let mut cluster = Cluster::of(shape);
    cluster.install(3, Protocol::SIGNED).run_for_blocks(0, 3).run_for(2 * MINUTE);
    assert_eq!((cluster.agreed_time(), ticks(&cluster, 0)), (None, 0));

    let terms = Terms { protocol: Protocol::TIMED, ..cluster.draft() };
    cluster.hand_over(0, &terms).run_until_on_time();
    cluster
        .install(3, Protocol::TIMED)
        .run_until_quiet()
        .kill(1)
        .run_for(MINUTE)
        .run_until_on_time();
}

/// How many batches a light lane beside a heavy one gets ordered in the 4 s around the start of a minute.
fn batches_around_a_minute(n: usize, protocol: Protocol) -> usize {
    let mut shape = Shape::of(n);
    shape.rules.protocol = protocol;
    shape.tuning.cluster_batches_per_s = NonZero::new(40);
    let mut cluster = Cluster::of(shape);
    cluster.submit_any(1, 900_000);
    // The first new minute begins 30 s after the founding.
    cluster.run_for(25 * SECOND - cluster.now());
    let [before, after] = [(); 2].map(|()| {
        for _ in 0..400 {
            cluster.run_for(SECOND / 100).submit_any(0, 16);
            cluster.submit_any(1, 16);
        }
        cluster.ordered_in_lane(0, 0).iter().filter(|it| it.count > 0).count()
    });
    after - before
}

#[test]
fn the_ticks_of_idle_lanes_do_not_slow_a_busy_one() {
    let [without, with] =
        [Protocol::SIGNED, Protocol::TIMED].map(|it| batches_around_a_minute(16, it));
    assert!(100 * with >= 95 * without, "{with} batches with ticks, and {without} without");
}

pub fn is_offer(packet: &Packet) -> bool {
    matches!(packet.lane(), Some(DispersalMessage::Offer(_)))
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

/// The median and the 99th percentile of the payments' latency in the 4 s around the start of a minute, on four
/// continents. The first lanes have a gateway each, and the others are idle.
fn latency_around_a_minute(
    n: u16,
    gateways: u16,
    links: IdleLinks,
    protocol: Protocol,
) -> [Duration; 2] {
    let mut shape = Shape::of(n.into()).with_payers(gateways);
    (shape.rules.protocol, shape.vote_only) = (protocol, shape.thresholds().validators().collect());
    let mut cluster = Cluster::starting(shape);
    cluster.set_conditions(Conditions { latency: MOMENT / 33, ..Conditions::CALM });
    cluster.set_regions(REGIONS).run_for(10 * SECOND);
    for id in n - (n - 1) / 3..n {
        match links {
            IdleLinks::Sound => continue,
            IdleLinks::Slow => cluster.set_lag(id, SECOND / 2),
            IdleLinks::Failing => {
                cluster.hold(move |it| it.from.0 == id && it.to.0 >= n / 2 && is_offer(it))
            }
            IdleLinks::Dead => cluster.kill(id),
        };
    }
    cluster.run_for(10 * SECOND);
    let gateways = Vec::from_iter((0..gateways).map(|it| cluster.start_gateway(it, it)));
    let (measured, mut open, mut times) =
        (59 * SECOND / 2..67 * SECOND / 2, Vec::new(), Vec::new());
    for key in 0.. {
        let now = cluster.run_for(SECOND / 50).now();
        assert!(now < 2 * measured.end, "{} payments are never saved", open.len());
        open.extend(gateways.iter().filter(|_| now < measured.end).map(|it| (*it, key, now)));
        let paid = open.extract_if(.., |(gateway, key, _)| cluster.pay(*gateway, *key));
        times.extend(paid.filter(|it| measured.contains(&it.2)).map(|(.., since)| now - since));
        if open.is_empty() {
            break;
        }
    }
    times.sort();
    [50, 99].map(|percent| times[times.len() * percent / 100])
}

#[test]
fn ticks_on_poor_links_do_not_delay_the_payments_of_other_lanes() {
    for links in [IdleLinks::Sound, IdleLinks::Slow, IdleLinks::Failing, IdleLinks::Dead] {
        let [[_, without], [_, with]] =
            [Protocol::SIGNED, Protocol::TIMED].map(|it| latency_around_a_minute(16, 4, links, it));
        assert!(
            with <= without * 11 / 10,
            "{links:?}: {with:?} with ticks, and {without:?} without"
        );
    }
}

pub fn time_when_saved(cluster: &mut Cluster, request: Request) -> Option<Minute> {
    cluster.run_until("a receipt", |it| it.is_saved(request));
    let slot = cluster.outcome(request).saved.unwrap().slot;
    cluster.stores(0).store().blocks().containing(slot).unwrap().unwrap().block.time()
}

pub fn founding(n: usize, seed: u64) -> Cluster {
    let mut shape = Shape { seed, ..Shape::of(n) };
    shape.rules.protocol = Protocol::TIMED;
    Cluster::starting(shape)
}

#[test]
fn the_first_transaction_of_a_new_cluster_has_a_time() {
    for seed in 0..10 {
        let mut cluster = founding(4, seed);
        let request = cluster.submit_any(0, 100);
        assert!(time_when_saved(&mut cluster, request).is_some());
    }
}

#[test]
fn a_new_cluster_saves_once_a_quorum_runs_whatever_its_clocks_show() {
    let mut cluster = founding(7, 0);
    cluster.kill(4).kill(5).kill(6).set_clock(0, i64::MIN).set_clock(1, 1 << 40).set_clock(2, YEAR);
    let request = cluster.submit_any(0, 100);
    assert!(cluster.run_for(5 * MINUTE).summary(0).awaits_first_time);
    assert!(time_when_saved(cluster.start(4), request).is_some());
    assert!(!cluster.summary(0).awaits_first_time);
}

#[test]
fn a_new_cluster_saves_without_a_time_if_its_quorum_has_voters_that_never_tick() {
    let mut cluster = founding(4, 0);
    cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it));
    let request = cluster.submit_any(0, 100);
    assert!(cluster.run_for(5 * SECOND).summary(0).awaits_first_time);
    assert_eq!(time_when_saved(&mut cluster, request), None);
    assert!(cluster.now() < 15 * SECOND);
    cluster.start(3).run_until_on_time();
}

/// Its offers use up its budget of requests at every peer.
#[test]
fn a_voter_that_asks_too_much_of_its_peers_stops_waiting_for_a_time_when_they_do() {
    let mut shape = Shape::of(4).with_liar(2);
    shape.rules.protocol = Protocol::TIMED;
    let mut cluster = Cluster::starting(shape);
    cluster.kill(3).lie(2, [Lie::Squat { batch_bytes: 1000, bare_quorum: false }]);
    let request = cluster.submit_any(0, 100);
    assert_eq!(time_when_saved(&mut cluster, request), None);
    assert!(cluster.now() < 15 * SECOND, "{:?}", cluster.now());
}
