//! After a long outage, f + 1 validators must believe their clocks before entries go on (rule T4).

use tidelog_sim::{Cluster, Shape};

use super::{
    ALL, DAY, HOUR, MINUTE, YEAR, assert_paid, assert_payments_pause, assert_saved, assert_saves,
    doubters, each, paying, seeded, set_clocks, timed,
};
use crate::SECOND;

#[test]
fn after_an_outage_of_under_half_an_hour_no_operator_is_needed() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = each(&mut cluster, ALL, Cluster::kill).skip_time(29 * MINUTE).true_time();
    assert_paid(each(&mut cluster, ALL, Cluster::start), (gateway, 1), sent, 10 * SECOND);
}

#[test]
fn after_a_week_off_payments_pause_until_f_plus_one_operators_confirm() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = each(&mut cluster, ALL, Cluster::kill).skip_time(7 * DAY).true_time();
    assert_payments_pause(each(&mut cluster, ALL, Cluster::start), gateway, 1).confirm_clock(3);
    assert_eq!(doubters(assert_payments_pause(&mut cluster, gateway, 1), ALL), [0, 1, 2]);
    assert_paid(cluster.confirm_clock(2), (gateway, 1), sent, MINUTE);
    assert!(doubters(&cluster, ALL).is_empty());
}

#[test]
fn one_validator_that_stayed_up_cannot_vouch_for_the_clocks_of_the_others() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = each(&mut cluster, &[1, 2, 3], Cluster::kill).run_for(HOUR).true_time();
    assert_payments_pause(cluster.start(1).start(2), gateway, 1);
    assert_paid(cluster.confirm_clock(1), (gateway, 1), sent, MINUTE);
}

#[test]
fn f_plus_one_validators_that_stayed_up_vouch_for_the_clocks_of_the_others() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = cluster.kill(2).kill(3).run_for(HOUR).true_time();
    assert_paid(cluster.start(2), (gateway, 1), sent, 10 * SECOND);
}

#[test]
fn a_single_validator_that_comes_back_with_an_old_or_an_empty_disk_needs_no_operator() {
    for is_wiped in [false, true] {
        let mut cluster = timed(Shape::of(4));
        cluster.kill(3).run_for(HOUR);
        if is_wiped {
            cluster.wipe(3);
        }
        assert_saves(cluster.start(3).run_until_restored().kill(0), 3);
    }
}

#[test]
fn machines_that_were_all_suspended_or_frozen_pause_payments_until_confirmed() {
    for pause in [Cluster::skip_time, Cluster::freeze_machines] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let sent = pause(&mut cluster, DAY).true_time();
        assert_payments_pause(&mut cluster, gateway, 1).confirm_clock(0).confirm_clock(1);
        assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
    }
}

#[test]
fn clocks_that_are_ahead_after_a_long_stall_pause_payments_until_one_is_set_right() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = set_clocks(&mut cluster, &[2, 3], YEAR).skip_time(DAY).true_time();
    assert_payments_pause(cluster.confirm_clock(0).confirm_clock(1), gateway, 1);
    assert_paid(cluster.set_clock(2, 0), (gateway, 1), sent, 5 * SECOND);
}

#[test]
fn restarts_after_a_day_off_need_no_second_confirmation_once_a_block_has_the_new_time() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    each(&mut cluster, ALL, Cluster::kill).skip_time(DAY);
    cluster.start(0).confirm_clock(0).run_for(45 * SECOND);
    each(&mut cluster, &[1, 2, 3], Cluster::start).confirm_clock(1);
    for _ in 0..3 {
        each(cluster.run_for(30 * SECOND), &[1, 2, 3], Cluster::restart);
    }
    let sent = cluster.true_time();
    assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
}

#[test]
fn a_needed_voter_that_restarts_just_after_a_day_off_backdates_no_entry() {
    for seed in 0..8 {
        let mut cluster = timed(seeded(4, seed));
        cluster.kill(2).kill(3).skip_time(DAY).confirm_clock(0).confirm_clock(1);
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
        (0..7).fold(&mut cluster, Cluster::kill).skip_time(HOUR).set_clock(0, -YEAR);
        each((0..5).fold(&mut cluster, Cluster::start), &[1, 2, 3], Cluster::confirm_clock);
        let (sent, request) = (cluster.run_for(5 * SECOND).true_time(), cluster.submit_any(1, 100));
        assert!(!cluster.run_for(2 * MINUTE).is_saved(request), "seed {seed}");
        assert_saved(cluster.set_clock(0, 0), request, sent);
    }
}
