//! Clocks that are wrong cost at most a pause, and give no entry a wrong time (rules T1, T2 and T4).

use std::time::Duration;

use tidelog_protocol::Refusal;
use tidelog_sim::{Cluster, Shape};

use super::{
    ALL, DAY, Deed, MINUTE, YEAR, assert_paid, assert_payments_pause, assert_saved, assert_saves,
    doubters, each, pay, paying, seeded, set_clocks, timed,
};
use crate::SECOND;

/// Steps these clocks, and has their operators confirm them all the same.
fn insist<'a>(cluster: &'a mut Cluster, of: &[u16], seconds: i64) -> &'a mut Cluster {
    each(set_clocks(cluster, of, seconds), of, Cluster::confirm_clock).run_for(5 * SECOND)
}

#[test]
fn f_liars_and_f_wrong_clocks_cannot_move_time_ahead() {
    for (n, f) in [(4, 1), (5, 1), (6, 1), (7, 2)] {
        for seconds in [1, 50, YEAR] {
            let (mut cluster, fast) = (timed(Shape::of(n)), Vec::from_iter(0..2 * f));
            insist(&mut cluster, &fast, seconds);
            for at in (0..n as u16).cycle().take(60) {
                cluster.run_for(SECOND).submit_any(at, 100);
            }
            assert_saves(insist(&mut cluster, &fast[f.into()..], 0), n as u16 - 1);
        }
    }
}

#[test]
#[should_panic(expected = "is of the future")]
fn a_quorum_of_clocks_that_step_by_under_a_minute_does_move_time_ahead() {
    set_clocks(&mut timed(Shape::of(4)), &[0, 1, 2], 50).run_for(MINUTE);
}

#[test]
fn clocks_that_creep_ahead_together_move_time_by_a_minute_at_most() {
    for (creeping, step) in [(&[0, 1, 2][..], 50), (ALL, 50), (ALL, 7)] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        cluster.excuse_lead(MINUTE);
        for steps in 1..=200 / step {
            for id in creeping {
                cluster.set_clock(*id, steps * step).run_for(2 * SECOND).pay(gateway, 1);
            }
        }
        assert_eq!(doubters(cluster.run_for(MINUTE), ALL), creeping);
        assert!(cluster.agreed_time() <= Some(cluster.true_time().plus(MINUTE)));
    }
}

#[test]
fn clocks_that_creep_ahead_from_different_bases_move_time_by_two_minutes_at_most() {
    let mut cluster = timed(Shape::of(4));
    set_clocks(cluster.excuse_lead(DAY), ALL, 50).run_for(5 * SECOND);
    for id in [0, 1] {
        cluster.restart(id).run_for(5 * SECOND);
    }
    for steps in 2..=8 {
        set_clocks(&mut cluster, ALL, steps * 50).run_for(20 * SECOND);
    }
    let is_bounded = cluster.agreed_time() <= Some(cluster.true_time().plus(2 * MINUTE));
    assert!(is_bounded, "the two pairs take turns at vouching for each other");
}

#[test]
fn a_time_that_all_clocks_have_moved_ahead_stands_still_until_the_true_time_catches_up() {
    let mut cluster = timed(Shape::of(4));
    set_clocks(cluster.excuse_lead(50 * SECOND), ALL, 50).run_for_blocks(0, 3).run_until_quiet();
    let ahead = set_clocks(&mut cluster, ALL, 0).agreed_time();
    while Some(cluster.true_time().plus(2 * SECOND)) < ahead {
        assert_eq!(assert_saves(cluster.run_for(SECOND), 0).get(), ahead);
    }
    assert_saves(cluster.run_for(5 * SECOND).excuse_lead(Duration::ZERO), 0);
}

#[test]
fn f_validators_that_are_late_or_down_cannot_hold_time_back() {
    let mut cluster = timed(Shape::of(7));
    insist(&mut cluster, &[1], -YEAR).kill(2).run_for(2 * MINUTE);
    assert!(cluster.agreed_time() > Some(cluster.true_time().minus(12 * SECOND)));
}

#[test]
fn clocks_that_were_ahead_one_after_another_do_not_add_up() {
    for seconds in [50, YEAR] {
        let mut cluster = timed(Shape::of(4));
        for id in 0..4 {
            insist(&mut cluster, &[id], seconds).submit_any(id, 100);
            insist(cluster.run_for(5 * SECOND), &[id], 0);
        }
        cluster.run_until_quiet().run_until_on_time();
    }
}

#[test]
fn false_timestamps_that_were_sealed_one_after_another_in_a_stall_do_not_add_up() {
    let mut cluster = timed(Shape::of(4));
    cluster.run_for(5 * SECOND).hold(|_| true);
    for id in 1..4 {
        insist(&mut cluster, &[id], YEAR).submit_any(id, 100);
        insist(cluster.run_for(3 * SECOND), &[id], 0);
    }
    cluster.release().run_until_quiet().run_for(MINUTE).run_until_on_time();
}

#[test]
fn false_clocks_of_one_epoch_do_not_add_to_those_of_the_next() {
    let mut cluster = timed(Shape::of(7));
    insist(&mut cluster, &[5, 6], YEAR).run_for(MINUTE);
    let (terms, before) = (cluster.kill(5).kill(6).draft(), cluster.agreed_time());
    assert!(cluster.hand_over(0, &terms).agreed_time() >= before);
    set_clocks(&mut cluster, &[0, 1, 2], YEAR).run_for(MINUTE).run_until_on_time();
}

fn resize(cluster: &mut Cluster, n: usize) -> &mut Cluster {
    let mut terms = cluster.run_until_quiet().draft();
    cluster.resize(n, &mut terms).hand_over(0, &terms)
}

#[test]
fn after_growing_three_founders_clocks_neither_move_time_ahead_nor_hold_it_back() {
    let mut cluster = timed(Shape { spares: 3, ..Shape::of(4) });
    resize(resize(&mut cluster, 5), 7).run_until_quiet();
    for error in [YEAR, -YEAR] {
        set_clocks(&mut cluster, &[0, 1, 2], error).run_for(MINUTE).run_until_on_time();
    }
}

#[test]
fn after_shrinking_the_removed_seats_do_not_hold_time_back() {
    let mut cluster = timed(Shape::of(7));
    resize(&mut cluster, 5).run_until_quiet().kill(5).kill(6);
    set_clocks(&mut cluster, &[3, 4], -YEAR).run_for(MINUTE).run_until_on_time();
}

#[test]
fn a_needed_clock_that_is_seconds_late_makes_each_payment_wait_by_that_much() {
    for seconds in [1, 8, 14, 30] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        cluster.set_clock(2, -seconds).kill(3).run_for(MINUTE);
        let late = SECOND * seconds as u32;
        for key in 1..6 {
            let (took, _) = pay(&mut cluster, gateway, key);
            assert!(took + SECOND / 2 >= late && took < late + 10 * SECOND, "{took:?}, {late:?}");
        }
        cluster.set_clock(2, 0).run_for(MINUTE);
        assert!(pay(&mut cluster, gateway, 6).0 < SECOND);
    }
}

#[test]
fn a_needed_clock_that_leaps_is_seconded_by_two_peers_and_pauses_nothing() {
    for seconds in [-YEAR, -90, 90, YEAR] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        cluster.set_clock(2, seconds).kill(3);
        let waits = Vec::from_iter((1..200).map(|key| pay(&mut cluster, gateway, key).0));
        let long = Vec::from_iter(waits.into_iter().filter(|it| *it > SECOND));
        assert!(long.len() <= 1 && long.iter().all(|it| *it < 15 * SECOND), "{long:?}");
        assert!(cluster.summary(2).clock_doubt.is_some_and(|it| it.is_seconded));
    }
}

#[test]
fn a_validator_that_doubts_its_clock_refuses_plain_transactions_until_that_is_set_right() {
    let mut cluster = timed(Shape::of(4));
    let request = cluster.set_clock(2, YEAR).submit_any(2, 100);
    assert_eq!(cluster.run_for(MINUTE).outcome(request).refused, Some(Refusal::ClockInDoubt));
    assert_saves(cluster.set_clock(2, 0), 2);
}

#[test]
fn a_validator_whose_clock_is_fast_holds_up_nothing_in_its_lane() {
    let wrongs: [fn(&mut Cluster, i64) -> &mut Cluster; 4] = [
        |it, seconds| it.set_clock(0, seconds),
        |it, seconds| it.set_clock(0, seconds).confirm_clock(0),
        |it, seconds| it.kill(0).set_clock(0, seconds).start(0).run_for(SECOND),
        |it, seconds| it.cut_power(0).set_clock(0, seconds).start(0).run_for(SECOND),
    ];
    for (wrong, seconds) in wrongs.into_iter().flat_map(|it| [10, 50, 1200].map(|by| (it, by))) {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let request = wrong(cluster.run_for(MINUTE), seconds).submit_any(0, 100);
        assert_eq!(cluster.run_for(SECOND).outcome(request).refused, Some(Refusal::ClockInDoubt));
        let sent = cluster.true_time();
        assert_paid(&mut cluster, (gateway, 1), sent, 5 * SECOND);
        assert_saves(cluster.set_clock(0, 0).run_for(5 * SECOND), 0);
    }
}

#[test]
fn nothing_waits_while_half_of_the_clocks_have_leapt() {
    for (ahead, down) in [(&[0, 1][..], &[][..]), (&[0], &[3])] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        each(set_clocks(&mut cluster, ahead, YEAR), down, Cluster::kill);
        let longest = (1..70).map(|key| pay(&mut cluster, gateway, key).0).max();
        assert!(longest < Some(3 * SECOND), "{longest:?}");
    }
}

#[test]
fn all_clocks_can_be_far_ahead_for_an_hour_while_payments_get_the_true_time() {
    for uptime in [Duration::ZERO, 10 * MINUTE] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        set_clocks(cluster.run_for(uptime), ALL, YEAR);
        for (key, minutes) in [(1, 5), (2, 55)] {
            let sent = cluster.run_for(minutes * MINUTE).true_time();
            assert_paid(&mut cluster, (gateway, key), sent, SECOND);
        }
        assert_saves(set_clocks(&mut cluster, ALL, 0), 0);
    }
}

/// The leader of view 1 enters that view alone, since only it is sent the view changes.
#[test]
fn leaders_that_doubt_their_clocks_pass_the_lead_on_without_any_timeout() {
    for seed in 0..4 {
        let (mut cluster, gateway) = paying(seeded(4, seed));
        set_clocks(&mut cluster, ALL, YEAR).run_for(MINUTE);
        let waits = Vec::from_iter((1..=40).map(|key| pay(&mut cluster, gateway, key).0));
        assert!(waits.iter().all(|it| *it < SECOND / 2), "{waits:?} with seed {seed}");
    }
}

#[test]
fn clocks_that_never_stop_leaping_do_not_stop_payments_while_their_validators_run() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let is_paid_after =
        |leaps: i64| set_clocks(&mut cluster, ALL, leaps * YEAR).run_for(SECOND).pay(gateway, 1);
    assert!((1..60).any(is_paid_after));
}

#[test]
fn a_late_clock_that_never_stops_stepping_does_not_stop_payments() {
    for every in [8, 20] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        cluster.kill(3);
        let mut step = |at: i64| {
            cluster.set_clock(2, -300 - 3 * (at % 2)).run_for(every * SECOND);
            at > 8 && cluster.pay(gateway, 1)
        };
        assert!((0..18).any(&mut step));
    }
}

#[test]
fn validators_that_restart_with_clocks_far_ahead_go_on_by_their_counts() {
    for wrong in [&[0, 1, 2][..], ALL] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        set_clocks(each(&mut cluster, wrong, Cluster::kill), wrong, YEAR);
        let sent = each(&mut cluster, wrong, Cluster::start).true_time();
        assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
        assert_eq!(doubters(cluster.run_for(5 * MINUTE), ALL), wrong);
        assert_saves(set_clocks(&mut cluster, wrong, 0), 0);
    }
}

#[test]
fn a_validator_that_stops_with_a_wrong_clock_leaves_no_false_timestamp_behind() {
    let mut cluster = timed(Shape::of(4));
    insist(&mut cluster, &[0], YEAR).set_clock(3, YEAR).submit_any(0, 100);
    cluster.run_for(50 * SECOND).kill(0).set_clock(1, YEAR).run_for(3 * MINUTE);
    set_clocks(&mut cluster, ALL, 0).start(0).run_until_quiet().run_until_on_time();
}

/// Validator 1 starts with the wrong time to which two clocks have leapt, while a peer is silent.
/// The log must keep the true time. Returns whether that validator doubted its clock.
fn doubts_beside_two_leapt_clocks(stop: Deed) -> bool {
    let mut cluster = timed(Shape::of(4));
    set_clocks(&mut cluster, &[0, 3], YEAR).run_for(5 * SECOND);
    each(&mut cluster, &[2, 1], stop).set_clock(1, YEAR).start(1).run_for(10 * SECOND);
    let doubts = doubters(&cluster, &[1]) == [1];
    set_clocks(&mut cluster, ALL, 0).start(2).run_for(MINUTE).run_until_on_time();
    doubts
}

#[test]
fn two_clocks_that_have_leapt_alike_end_no_doubt_of_a_third_while_a_peer_is_silent() {
    assert!(doubts_beside_two_leapt_clocks(Cluster::kill));
}

#[test]
#[should_panic(expected = "known issue")]
fn two_clocks_that_have_leapt_alike_end_no_doubt_of_a_third_whose_machine_has_booted() {
    assert!(doubts_beside_two_leapt_clocks(Cluster::cut_power), "known issue");
}

#[test]
fn a_needed_validator_that_boots_in_1970_needs_no_operator_once_its_clock_is_set() {
    let mut cluster = timed(Shape::of(4));
    cluster.cut_power(3).slow_disk(2, 1000 * MINUTE).run_for(4 * MINUTE);
    let (sent, request) = (cluster.true_time(), cluster.submit_any(1, 100));
    assert!(!cluster.set_clock(3, i64::MIN).start(3).run_for(MINUTE).is_saved(request));
    assert_saved(cluster.set_clock(3, 0), request, sent);
}

/// A cluster that has been off for as long as the clocks of `late` now lag, and has since run for
/// `uptime`. The other clocks are right, and confirmed.
fn started_late(late: &[u16], seconds: i64, uptime: Duration) -> Cluster {
    let mut cluster = timed(Shape::of(4));
    each(&mut cluster, ALL, Cluster::cut_power).skip_time(SECOND * seconds as u32);
    each(set_clocks(&mut cluster, late, -seconds), ALL, Cluster::start);
    let right = Vec::from_iter(ALL.iter().copied().filter(|id| !late.contains(id)));
    each(&mut cluster, &right, Cluster::confirm_clock).run_for(uptime);
    cluster
}

/// Submits twice a second for so many `seconds`. All must be saved, and none backdated.
#[track_caller]
fn assert_no_backdating(cluster: &mut Cluster, seconds: u32) {
    let submit = |_| (cluster.run_for(SECOND / 2).true_time(), cluster.submit_any(0, 100));
    for (sent, request) in Vec::from_iter((0..2 * seconds).map(submit)) {
        assert_saved(cluster, request, sent);
    }
}

/// Every validator refuses for five minutes. Then f + 1 operators confirm, and that is enough.
#[track_caller]
fn assert_pause_until_confirmed(cluster: &mut Cluster) {
    for at in (0..4).cycle().take(30) {
        let request = cluster.submit_any(at, 100);
        let refusal = cluster.run_for(10 * SECOND).outcome(request).refused;
        assert_eq!(refusal, Some(Refusal::ClockInDoubt));
    }
    assert_no_backdating(cluster.confirm_clock(0).confirm_clock(1), 30);
    assert!(doubters(cluster, ALL).is_empty());
}

#[test]
fn late_clocks_that_are_all_set_right_after_small_steps_pause_entries_until_confirmed() {
    for every in [20, 4] {
        let mut cluster = started_late(ALL, 300, MINUTE);
        for step in 1..=12 {
            set_clocks(&mut cluster, ALL, 3 * step - 300).run_for(every * SECOND);
        }
        assert_pause_until_confirmed(set_clocks(&mut cluster, ALL, 0));
    }
}

#[test]
fn small_steps_after_all_clocks_are_set_right_end_no_doubt() {
    let mut cluster = started_late(ALL, 300, MINUTE);
    for step in 0..=12 {
        set_clocks(&mut cluster, ALL, -3 * (step % 2)).run_for(4 * SECOND);
    }
    assert_pause_until_confirmed(&mut cluster);
}

#[test]
fn clocks_that_are_all_set_right_after_a_start_need_confirming_once_a_block_has_their_time() {
    for uptime in [5 * SECOND, 11 * MINUTE] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        set_clocks(each(&mut cluster, ALL, Cluster::cut_power).skip_time(DAY), ALL, -86_400);
        each(&mut cluster, ALL, Cluster::start).run_for(uptime);
        let sent = set_clocks(&mut cluster, ALL, 0).run_for(10 * SECOND).true_time();
        if uptime > MINUTE {
            assert_payments_pause(&mut cluster, gateway, 1).confirm_clock(2).confirm_clock(3);
        }
        assert_paid(&mut cluster, (gateway, 1), sent, MINUTE);
    }
}

#[test]
fn entries_go_on_as_soon_as_one_of_two_late_clocks_is_set_right() {
    let mut cluster = started_late(&[2, 3], 300, 3 * MINUTE);
    assert_no_backdating(cluster.set_clock(2, 0), 30);
}

#[test]
fn a_late_clock_that_is_set_right_needs_no_operator_if_two_peers_have_that_time() {
    for (set_right, down) in [(&[2, 3][..], &[][..]), (&[2], &[]), (&[2], &[3])] {
        let mut cluster = started_late(&[2, 3], 86_400, 11 * MINUTE);
        each(&mut cluster, down, Cluster::kill).run_for(MINUTE);
        assert_no_backdating(set_clocks(&mut cluster, set_right, 0), 60);
    }
}

#[test]
fn a_needed_clock_that_keeps_leaping_to_and_fro_neither_pauses_nor_backdates_entries() {
    let mut cluster = started_late(&[2], 300, MINUTE);
    cluster.kill(3).run_for(7 * MINUTE);
    for _ in 0..10 {
        cluster.set_clock(2, 0).run_for(12 * SECOND).set_clock(2, -300).run_for(2 * SECOND);
    }
    let (sent, request) = (cluster.true_time(), cluster.set_clock(2, 0).submit_any(0, 100));
    assert!(cluster.run_for(2 * SECOND).is_saved(request));
    assert_saved(&mut cluster, request, sent);
    cluster.set_clock(2, -300).run_for(2 * MINUTE);
    assert_no_backdating(cluster.set_clock(2, 0), 20);
}

#[test]
fn a_founder_without_a_block_and_one_confirmation_end_no_doubt() {
    let mut cluster = Cluster::of(Shape::of(4));
    assert_saves(cluster.kill(3), 0);
    set_clocks(each(&mut cluster, &[0, 1, 2], Cluster::kill), ALL, 25 * 3600);
    each(&mut cluster, ALL, Cluster::start).confirm_clock(0).submit_any(0, 100);
    assert_eq!(doubters(cluster.run_for(MINUTE), ALL), [1, 2]);
    assert_eq!(cluster.summary(3).clock_memory, None, "it would name its time");
    assert!(cluster.agreed_time() <= Some(cluster.true_time()));
}

#[test]
fn a_new_cluster_needs_no_operator_however_many_clocks_are_set_right_just_after_its_start() {
    for wrong in 1..=4 {
        for error in [3600, -3600] {
            let mut cluster = Cluster::starting(Shape::of(4));
            set_clocks(each(&mut cluster, ALL, Cluster::kill), &ALL[..wrong], error);
            each(&mut cluster, ALL, Cluster::start).run_for(2 * SECOND);
            set_clocks(&mut cluster, ALL, 0).run_for(MINUTE);
            assert!(doubters(&cluster, ALL).is_empty(), "{wrong} were off by {error} s");
            assert_saves(&mut cluster, 3);
        }
    }
}

#[test]
fn a_new_cluster_can_start_on_clocks_that_are_soon_set_right() {
    for error in [YEAR, -YEAR] {
        let mut cluster = Cluster::starting(Shape::of(4));
        set_clocks(each(&mut cluster, ALL, Cluster::kill), ALL, error);
        each(&mut cluster, ALL, Cluster::start).run_for(10 * SECOND);
        each(set_clocks(&mut cluster, ALL, 0), ALL, Cluster::confirm_clock);
        assert_saves(&mut cluster, 0);
    }
}

#[test]
fn a_new_cluster_saves_once_a_quorum_runs_whose_clocks_are_not_late() {
    let mut cluster = Cluster::starting(seeded(7, 0));
    each(&mut cluster, &[0, 1, 2, 4, 5, 6], Cluster::kill);
    cluster.set_clock(0, i64::MIN).set_clock(1, 1 << 40).set_clock(2, YEAR);
    let request = each(&mut cluster, &[0, 1, 2, 4], Cluster::start).submit_any(3, 100);
    let sent = cluster.true_time();
    assert!(!cluster.run_for(5 * MINUTE).is_saved(request));
    assert_saved(cluster.start(5), request, sent);
}
