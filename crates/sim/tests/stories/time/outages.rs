//! After an outage, entries go on once a quorum's clocks are right (rule T4).

use tidelog_sim::{Cluster, Shape};

use super::{
    ALL, DAY, HOUR, MINUTE, STOPS, YEAR, assert_paid, assert_payments_pause, assert_saved,
    assert_saves, doubters, each, paying, seeded, set_clocks, timed,
};
use crate::SECOND;

#[test]
fn f_plus_one_validators_that_stayed_up_vouch_for_the_clocks_of_the_others() {
    for stop in STOPS {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let sent = each(&mut cluster, &[2, 3], stop).run_for(HOUR).true_time();
        assert_paid(cluster.start(2), (gateway, 1), sent, 10 * SECOND);
    }
}

#[test]
fn a_single_validator_that_comes_back_with_an_old_or_an_empty_disk_needs_no_operator() {
    for (stop, is_wiped) in STOPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = timed(Shape::of(4));
        stop(&mut cluster, 3).run_for(HOUR);
        if is_wiped {
            cluster.wipe(3);
        }
        assert_saves(cluster.start(3).run_until_restored().kill(0), 3);
    }
}

#[test]
fn machines_that_were_all_suspended_need_no_operator() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = cluster.skip_time(DAY).true_time();
    assert_paid(&mut cluster, (gateway, 1), sent, 10 * SECOND);
}

/// Their validators see just what they would see if all clocks had leapt.
#[test]
fn machines_whose_uptimes_all_stood_still_pause_payments_until_confirmed_or_booted() {
    for boots in [false, true] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let sent = cluster.freeze_machines(DAY).true_time();
        match (assert_payments_pause(&mut cluster, gateway, 1), boots) {
            (cluster, true) => each(cluster, &[0, 1, 2], Cluster::restart),
            (cluster, false) => each(cluster, &[0, 1], Cluster::confirm_clock),
        };
        assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
        assert!(doubters(cluster.run_for(MINUTE), ALL).is_empty());
    }
}

#[test]
fn machines_that_boot_with_the_time_of_their_halt_need_no_operator_if_they_are_set_right_in_turn() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    set_clocks(each(&mut cluster, ALL, Cluster::cut_power).skip_time(DAY), ALL, -86_400);
    for id in 0..3 {
        cluster.start(id).run_for(5 * SECOND).set_clock(id, 0);
    }
    let sent = cluster.true_time();
    assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
}

#[test]
fn two_clocks_that_are_ahead_after_a_long_stall_neither_pause_nor_misdate_payments() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = set_clocks(&mut cluster, &[2, 3], YEAR).skip_time(DAY).true_time();
    assert_paid(&mut cluster, (gateway, 1), sent, 5 * SECOND);
    assert_eq!(doubters(cluster.run_for(5 * MINUTE), ALL), [2, 3]);
}

#[test]
fn restarts_after_a_day_off_need_no_second_confirmation_once_a_block_has_the_new_time() {
    for stop in STOPS {
        let (mut cluster, gateway) = paying(Shape::of(4));
        each(&mut cluster, ALL, stop).skip_time(DAY);
        cluster.start(0).confirm_clock(0).run_for(45 * SECOND);
        each(&mut cluster, &[1, 2, 3], Cluster::start).confirm_clock(1);
        for _ in 0..3 {
            each(cluster.run_for(30 * SECOND), &[1, 2, 3], Cluster::restart);
        }
        let sent = cluster.true_time();
        assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
    }
}

#[test]
fn a_needed_voter_that_restarts_just_after_a_day_off_backdates_no_entry() {
    for (seed, stop) in (0..8).flat_map(|seed| STOPS.map(|it| (seed, it))) {
        let mut cluster = timed(seeded(4, seed));
        each(&mut cluster, &[2, 3], stop).skip_time(DAY).confirm_clock(0).confirm_clock(1);
        let (sent, request) = (cluster.true_time(), cluster.start(2).submit_any(0, 100));
        cluster.run_for(seed as u32 * SECOND / 20).restart(2).run_for(45 * SECOND);
        assert!(cluster.is_saved(request), "seed {seed}");
        assert_saved(&mut cluster, request, sent);
    }
}

#[test]
fn a_late_clock_in_a_bare_quorum_pauses_entries_until_it_is_set_right() {
    for seed in 0..30 {
        let mut shape = seeded(7, seed);
        shape.rules.leader_views = if seed & 1 == 0 { 0 } else { 3 };
        let mut cluster = timed(shape);
        (0..7).fold(&mut cluster, Cluster::cut_power).skip_time(HOUR).set_clock(0, -YEAR);
        each((0..5).fold(&mut cluster, Cluster::start), &[1, 2, 3], Cluster::confirm_clock);
        let (sent, request) = (cluster.run_for(5 * SECOND).true_time(), cluster.submit_any(1, 100));
        assert!(!cluster.run_for(2 * MINUTE).is_saved(request), "seed {seed}");
        assert_saved(cluster.set_clock(0, 0), request, sent);
    }
}
