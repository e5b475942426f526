//! Whatever a stall has left in lanes and views, no entry is backdated and the log goes on (rules T1
//! to T3).

use std::time::Duration;

use tidelog_protocol::wire::ViewMessage;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Shape};

use super::{
    ALL, HOUR, MINUTE, STOPS, YEAR, assert_paid, assert_saved, assert_saves, each, is_offer,
    paying, seeded, timed,
};
use crate::SECOND;
use crate::listening::Listen;

fn with_leader_views(leader_views: u8, mut shape: Shape) -> Shape {
    shape.rules.leader_views = leader_views;
    shape
}

#[test]
fn a_payment_that_is_sent_late_in_a_stall_is_not_backdated() {
    for seed in 0..10 {
        let (mut cluster, gateway) = paying(seeded(4, seed));
        let sent = cluster.kill(2).kill(3).run_for(3 * MINUTE).true_time();
        assert!(!cluster.pay(gateway, 1));
        assert_paid(cluster.run_for(SECOND / 2).start(2), (gateway, 1), sent, 2 * MINUTE);
    }
}

#[test]
fn a_carrier_whose_clock_is_behind_cannot_backdate_a_payment_after_a_stall() {
    for seed in 0..10 {
        let (mut cluster, gateway) = paying(seeded(4, seed));
        let sent = cluster.set_clock(0, -YEAR).kill(2).kill(3).run_for(3 * MINUTE).true_time();
        assert!(!cluster.pay(gateway, 1));
        assert_paid(cluster.start(2).start(3), (gateway, 1), sent, 2 * MINUTE);
    }
}

/// Stalls a busy log, and keeps submitting at every running validator until it has long gone on
/// again. Operators confirm their clocks as it resumes.
fn stall_under_load(shape: Shape, down: &[u16], stay_down: usize, lasts: Duration) {
    let (n, seed) = (shape.n as u16, shape.seed);
    let (mut cluster, mut sent) = (timed(shape), Vec::new());
    let mut load = |cluster: &mut Cluster, down: &[u16], rounds: u64| {
        for _ in 0..rounds {
            let now = cluster.run_for(SECOND / 10).true_time();
            let running = (0..n).filter(|id| !down.contains(id));
            sent.extend(running.map(|id| (cluster.submit_any(id, 100), now)));
        }
    };
    load(&mut cluster, &[], 5);
    each(cluster.run_for(Duration::from_millis(3 * seed)), down, Cluster::kill);
    load(cluster.skip_time(lasts).run_for(45 * SECOND), down, 2);
    (0..n).fold(each(&mut cluster, &down[stay_down..], Cluster::start), Cluster::confirm_clock);
    load(&mut cluster, &down[..stay_down], 420);
    cluster.run_for(MINUTE);
    sent.retain(|(request, _)| cluster.is_saved(*request));
    assert!(sent.len() > 30, "seed {seed}: only {} were saved", sent.len());
    for (request, sent) in sent {
        assert_saved(&mut cluster, request, sent);
    }
}

#[test]
fn no_plain_transaction_is_backdated_by_a_stall_under_load() {
    for seed in 0..16 {
        let shape = with_leader_views(if seed & 1 == 0 { 3 } else { 0 }, seeded(4, seed));
        let lasts = if seed & 2 == 0 { 2 * MINUTE } else { HOUR };
        stall_under_load(shape, &[3, 2], usize::from(seed & 4 == 0), lasts);
    }
    stall_under_load(Shape::of(7), &[1, 2, 3], 2, HOUR);
}

#[test]
fn a_lane_that_cannot_disperse_its_ticks_delays_no_payment() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it)).run_for(40 * SECOND);
    for key in 1..30 {
        let sent = cluster.true_time();
        assert_paid(&mut cluster, (gateway, key), sent, 5 * SECOND);
    }
}

#[test]
fn an_entry_needs_no_tick_of_another_lane_for_its_time() {
    let mut cluster = timed(Shape::of(4));
    cluster.hold(|it| it.from.0 > 0 && is_offer(it)).run_for(3 * MINUTE + 7 * SECOND);
    let time = assert_saves(&mut cluster, 0);
    assert!(time.exact().is_some_and(|it| it.checked));
}

#[test]
fn a_proposal_from_before_a_stall_costs_an_asynchronous_view_no_wait() {
    for seed in 0..24 {
        let mut cluster = timed(with_leader_views(0, seeded(4, seed)));
        let early = cluster.kill(3).run_for(SECOND).submit_any(0, 100);
        cluster.run_for(Duration::from_millis(3 * seed)).kill(2).run_for(2 * MINUTE);
        let (sent, late) = (cluster.true_time(), cluster.submit_any(1, 100));
        cluster.start(2).run_for(10 * SECOND);
        assert!(cluster.is_saved(early) && cluster.is_saved(late), "seed {seed}");
        assert_saved(&mut cluster, late, sent);
    }
}

#[test]
fn a_voter_that_has_restarted_holds_up_no_asynchronous_view() {
    let mut cluster = timed(with_leader_views(0, Shape::of(4)));
    cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it));
    let request = cluster.run_for(3 * MINUTE).restart(2).run_for(SECOND).submit_any(0, 100);
    assert!(cluster.run_for(SECOND).release().run_for(25 * SECOND).is_saved(request));
}

#[test]
fn a_time_that_lags_releases_no_coin_share() {
    for (leader_views, entries) in [(0, 0), (0, 1), (1, 1)] {
        let mut cluster = timed(with_leader_views(leader_views, Shape::of(4)));
        let says = |packet: &_, what: fn(&ViewMessage) -> bool| {
            Listen::agreement(packet).is_some_and(|it| what(&it.body))
        };
        cluster
            .run_for(SECOND)
            .lose(move |it| says(it, |it| matches!(it, ViewMessage::LockVote(..))));
        cluster.overhear();
        (0..entries).for_each(|_| _ = cluster.submit_any(0, 100));
        let packets = cluster.run_for(2 * MINUTE).overhear();
        assert!(packets.iter().any(|it| says(it, |it| matches!(it, ViewMessage::Propose(_)))));
        assert!(!packets.iter().any(|it| says(it, |it| matches!(it, ViewMessage::CoinShare(_)))));
    }
}

#[test]
fn a_stall_of_full_chunk_stores_backdates_no_entry() {
    for full in [ALL, &[2, 3]] {
        let mut shape = Shape::of(4);
        let quota = &mut shape.rules.default_quota;
        (quota.unordered_bytes, quota.batches_per_s) = (48_000, 20);
        shape.vote_only = shape.thresholds().validators().collect();
        let mut cluster = Cluster::of(shape.with_least_chunk_budget());
        full.iter().for_each(|id| cluster.disk(*id).fail_writes(Some("archive")));
        for at in (0..4).cycle().take(400) {
            cluster.run_for(SECOND / 20).submit_any(at, 20_000);
        }
        let stalled_at = cluster.run_for(4 * MINUTE).agreed_time();
        let (sent, request) = (cluster.true_time(), cluster.submit_any(0, 100));
        assert!(stalled_at < Some(sent.minus(MINUTE)));
        full.iter().for_each(|id| cluster.disk(*id).fail_writes(None));
        assert_saved(&mut cluster, request, sent);
    }
}

/// Ends a stall by starting validator 2. An entry that is sent to validator `at` meanwhile gets the
/// true time, and beats go on.
#[track_caller]
fn resume_on_time(cluster: &mut Cluster, at: u16) {
    let (sent, began, request) = (cluster.true_time(), cluster.now(), cluster.submit_any(at, 100));
    assert_saved(cluster.start(2), request, sent);
    assert!(cluster.now() < began + 30 * SECOND, "it took {:?}", cluster.now() - began);
    let beat = cluster.beat();
    cluster.run_until("two more beats", |it| it.beat() >= beat.plus(2));
}

#[test]
fn the_log_goes_on_after_a_carrier_was_restarted_in_a_stall() {
    for seed in 0..8 {
        let (mut cluster, gateway) = paying(seeded(4, seed));
        cluster.kill(3).run_for(SECOND).kill(2).pay(gateway, 1);
        // Its lane has a signed batch, so the restart makes it open a generation.
        cluster.run_for(3 * MINUTE).restart(0).run_for(20 * SECOND);
        resume_on_time(&mut cluster, 0);
    }
}

#[test]
fn the_log_goes_on_though_a_lane_was_full_when_a_stall_began() {
    for seed in 0..8 {
        let mut shape = with_leader_views(if seed & 1 == 0 { 3 } else { 0 }, seeded(4, seed));
        shape.rules.default_quota.batches_per_s = 8;
        let mut cluster = timed(shape);
        // The order stands still first, so that the batches get their certificates.
        cluster.kill(3).run_for(31 * SECOND).break_on(|it| it.agreement().is_some());
        let mut earlier =
            Vec::from_iter((0..200).map(|_| cluster.run_for(SECOND / 4).submit_any(0, 100)));
        cluster.kill(2).release().run_for(3 * MINUTE);
        resume_on_time(&mut cluster, 1);
        earlier.retain(|it| cluster.outcome(*it).refused.is_none());
        cluster.run_until_quiet();
        assert!(earlier.iter().all(|it| cluster.positions_of(*it).len() == 1), "seed {seed}");
    }
}

/// Sends an entry to each of these validators, and again whenever one is refused. All
/// must be saved within `limit`, and none backdated. Returns the number of refusals.
#[track_caller]
fn refusals_before_all_save(cluster: &mut Cluster, at: &[u16], limit: Duration) -> usize {
    let send = |it: &mut Cluster, id: u16| (id, it.true_time(), it.submit_any(id, 100));
    let mut entries = Vec::from_iter(at.iter().map(|id| send(cluster, *id)));
    let (end, mut refusals) = (cluster.now() + limit, 0);
    while !entries.iter().all(|it| cluster.is_saved(it.2)) {
        let is_in_time = cluster.run_for(SECOND / 20).now() < end;
        assert!(is_in_time, "{:?}", Vec::from_iter(entries.iter().map(|it| cluster.outcome(it.2))));
        for entry in &mut entries {
            if cluster.outcome(entry.2).refused.is_some() {
                (*entry, refusals) = (send(cluster, entry.0), refusals + 1);
            }
        }
    }
    for (_, sent, request) in entries {
        assert_saved(cluster, request, sent);
    }
    refusals
}

#[test]
fn a_full_lane_and_a_late_clock_backdate_no_entry_however_long_the_view_timeout_is() {
    for late in [0, 1, 3] {
        let [after_kills, _] = STOPS.map(|stop| {
            let mut shape = Shape::of(4);
            (shape.rules.default_quota.batches_per_s, shape.tuning.view_timeout_ms) =
                (8, Some(60_000));
            let mut cluster = timed(shape);
            cluster.run_for(31 * SECOND).break_on(|it| it.agreement().is_some());
            (0..248).for_each(|_| _ = cluster.run_for(SECOND / 4).submit_any(1, 100));
            each(&mut cluster, ALL, stop).release().skip_time(3 * MINUTE);
            each(cluster.set_clock(late, -YEAR), ALL, Cluster::start);
            // The opening and the entry may each wait for the leader views.
            refusals_before_all_save(&mut cluster, &[2], 8 * MINUTE)
        });
        assert_eq!(after_kills, 0);
    }
}

/// All stop for 3 minutes, in each of the ways of [`STOPS`]. Then they start again, one of them
/// with a `late` clock, and the others are sent an entry each. Returns the number of refusals
/// after the power cut. After the kills there must be none.
#[track_caller]
fn resume_beside_a_late_clock(shape: Shape, conditions: Conditions, late: u16) -> usize {
    let [after_kills, after_boots] = STOPS.map(|stop| {
        let (n, mut cluster) = (shape.n as u16, timed(shape.clone()));
        (0..n).fold(cluster.run_for(SECOND), stop).skip_time(3 * MINUTE);
        (0..n).fold(cluster.set_conditions(conditions).set_clock(late, -YEAR), Cluster::start);
        let right = Vec::from_iter((0..n).filter(|id| *id != late));
        refusals_before_all_save(&mut cluster, &right, 3 * MINUTE)
    });
    assert_eq!(after_kills, 0);
    after_boots
}

#[test]
fn a_leader_with_a_late_clock_backdates_no_entry_however_long_the_view_timeout_is() {
    for seconds in [10, 30, 60] {
        for late in 0..4 {
            let mut shape = Shape::of(4);
            shape.tuning.view_timeout_ms = Some(1000 * seconds);
            resume_beside_a_late_clock(shape, Conditions::CALM, late);
        }
    }
}

fn resume_on_slow_links(seed: u64) -> usize {
    let shape = seeded(if seed & 2 == 0 { 4 } else { 7 }, seed);
    let shape = with_leader_views(if seed & 1 == 0 { 3 } else { 0 }, shape);
    let slow = Conditions { latency: 2 * SECOND, ..Conditions::CALM };
    resume_beside_a_late_clock(shape, slow, (seed % 3) as u16)
}

#[test]
fn a_late_clock_backdates_no_entry_on_slow_links() {
    (0..24).for_each(|seed| _ = resume_on_slow_links(seed));
}

#[test]
#[should_panic(expected = "known issue")]
fn right_clocks_refuse_no_entry_after_a_short_power_cut_of_all() {
    for seed in 0..24 {
        assert_eq!(resume_on_slow_links(seed), 0, "known issue, with seed {seed}");
    }
}

#[test]
fn the_first_transaction_of_a_new_cluster_has_the_true_time() {
    for seed in 0..10 {
        assert_saves(&mut Cluster::starting(seeded(4, seed)), 0);
    }
}

#[test]
fn founders_that_start_late_and_apart_give_the_first_entry_the_true_time() {
    for seed in 0..8 {
        let mut cluster = Cluster::starting(seeded(4, seed));
        each(&mut cluster, ALL, Cluster::kill).skip_time(10 * MINUTE).start(0).start(1);
        assert_saves(cluster.run_for(16 * SECOND).start(2).run_for(SECOND), 0);
    }
}

#[test]
fn a_new_cluster_saves_with_the_true_time_though_a_needed_voter_never_ticks() {
    let mut cluster = Cluster::starting(Shape::of(4));
    assert_saves(cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it)), 0);
    assert!(cluster.now() < 15 * SECOND);
}

/// Its offers use up its budget of requests at every peer.
#[test]
fn a_new_cluster_saves_with_the_true_time_though_a_needed_voter_asks_too_much_of_its_peers() {
    let mut cluster = Cluster::starting(Shape::of(4).with_liar(2));
    assert_saves(cluster.kill(3).lie(2, [Lie::Squat { batch_bytes: 1000, bare_quorum: false }]), 0);
    assert!(cluster.now() < 15 * SECOND, "{:?}", cluster.now());
}
