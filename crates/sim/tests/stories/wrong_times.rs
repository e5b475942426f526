//! Stalls, and clocks that are wrong for a while, give no payment a wrong time (rule X16). Every story also fails if
//! the log's time gets ahead of the true time.

use std::time::Duration;

use tidelog_core::{BlockNumber, Minute, Protocol};
use tidelog_sim::{Cluster, Shape};

use crate::SECOND;
use crate::time::{MINUTE, YEAR, founding, is_offer, time_when_saved, timed};

/// A cluster with time, and a gateway at validator 0 that has paid once.
fn paying(seed: u64) -> (Cluster, u64) {
    let mut shape = Shape { seed, ..Shape::of(4) }.with_payers(1);
    shape.rules.protocol = Protocol::TIMED;
    let mut cluster = Cluster::of(shape);
    let gateway = cluster.run_until_on_time().start_gateway(0, 0);
    pay(&mut cluster, gateway, 0);
    (cluster, gateway)
}

/// Pays `key`, and returns how long that took and the time that the payment got.
fn pay(cluster: &mut Cluster, gateway: u64, key: u32) -> (Duration, Option<Minute>) {
    let began = cluster.now();
    while !cluster.pay(gateway, key) {
        assert!(cluster.run_for(SECOND / 20).now() < began + 2 * MINUTE, "it is never saved");
    }
    let took = cluster.now() - began;
    let blocks = cluster.run_for(SECOND).stores(0).store().blocks();
    let numbers = (1..=blocks.newest_number().unwrap().0).rev();
    let mut newest_first = numbers.map(|it| blocks.get(BlockNumber(it)).unwrap().unwrap());
    let paid = newest_first.find(|it| it.headers.iter().any(|it| it.payer().is_some()));
    (took, paid.unwrap().block.time())
}

#[test]
fn a_payment_that_is_sent_late_in_a_stall_is_not_backdated() {
    for seed in 0..10 {
        let (mut cluster, gateway) = paying(seed);
        let sent = cluster.kill(2).kill(3).run_for(3 * MINUTE).true_time();
        assert!(!cluster.pay(gateway, 1));
        let (_, time) = pay(cluster.run_for(SECOND / 2).start(2), gateway, 1);
        assert!(time >= Some(sent), "seed {seed}: it was sent at {sent}, and has {time:?}");
    }
}

#[test]
fn a_carrier_whose_clock_is_behind_cannot_backdate_a_payment_after_a_stall() {
    for seed in 0..10 {
        let (mut cluster, gateway) = paying(seed);
        let sent = cluster.set_clock(0, -YEAR).kill(2).kill(3).run_for(3 * MINUTE).true_time();
        assert!(!cluster.pay(gateway, 1));
        let (_, time) = pay(cluster.start(2).start(3), gateway, 1);
        assert!(time >= Some(sent), "seed {seed}: {time:?} for {sent}");
    }
}

#[test]
fn clocks_that_are_set_right_just_after_a_start_backdate_no_payment() {
    let (mut cluster, gateway) = paying(0);
    (0..4).fold(&mut cluster, Cluster::kill).skip_time(24 * 60 * MINUTE);
    (0..4).for_each(|id| _ = cluster.step_clock(id, -YEAR / 365).start(id));
    cluster.run_for(5 * SECOND);
    (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
    let sent = cluster.run_for(10 * SECOND).true_time();
    let (_, time) = pay(&mut cluster, gateway, 1);
    assert!(time >= Some(sent), "{time:?} for {sent}");
}

#[test]
fn a_validator_that_stayed_up_waits_for_those_that_doubt_their_clocks_after_a_long_stall() {
    let (mut cluster, gateway) = paying(0);
    let sent = cluster.kill(1).kill(2).kill(3).skip_time(60 * MINUTE).run_for(MINUTE).true_time();
    let (took, time) = pay(cluster.start(1).start(2), gateway, 1);
    assert!(took < MINUTE && time >= Some(sent), "{time:?} after {took:?}");
}

#[test]
fn a_gateway_soon_leaves_a_validator_that_has_started_with_a_wrong_clock() {
    let (mut cluster, gateway) = paying(0);
    cluster.kill(0).step_clock(0, YEAR).start(0).run_for(SECOND);
    let (took, _) = pay(&mut cluster, gateway, 1);
    assert!(took < 10 * SECOND, "{took:?}");
}

#[test]
fn clocks_that_hold_the_time_back_cost_payments_one_short_wait() {
    let (mut cluster, gateway) = paying(0);
    cluster.set_clock(2, -YEAR).kill(3);
    let waits = Vec::from_iter((1..200).map(|key| pay(&mut cluster, gateway, key).0));
    let long = Vec::from_iter(waits.into_iter().filter(|it| *it > SECOND));
    assert!(long.len() <= 1 && long.iter().all(|it| *it < 15 * SECOND), "{long:?}");
}

#[test]
fn all_clocks_can_be_far_ahead_for_minutes_while_payments_get_the_true_time() {
    // Until then, a step is taken for a clock that is being set right.
    step_all_clocks_after(10 * MINUTE);
}

#[test]
#[should_panic(expected = "known issue")]
fn clocks_can_be_far_ahead_for_minutes_soon_after_a_start_too() {
    let outcome = std::panic::catch_unwind(|| step_all_clocks_after(Duration::ZERO));
    assert!(outcome.is_ok(), "known issue: the step is believed after 40 s");
}

fn step_all_clocks_after(uptime: Duration) {
    let (mut cluster, gateway) = paying(0);
    cluster.run_for(uptime);
    (0..4).for_each(|id| _ = cluster.step_clock(id, YEAR));
    let now = cluster.run_for(5 * MINUTE).true_time();
    let (took, time) = pay(&mut cluster, gateway, 1);
    assert!(took < SECOND && time == Some(now), "{time:?} after {took:?}");
    (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
    cluster.run_for(20 * MINUTE).run_until_on_time();
}

#[test]
fn most_validators_can_start_with_clocks_that_are_soon_put_right() {
    let mut cluster = timed(4);
    cluster.run_for(5 * SECOND);
    (0..3).for_each(|id| _ = cluster.kill(id).step_clock(id, YEAR).start(id));
    cluster.run_for(30 * SECOND);
    (0..3).for_each(|id| _ = cluster.step_clock(id, 0));
    cluster.run_for(2 * MINUTE).run_until_on_time();
}

#[test]
fn the_first_payment_after_a_week_off_has_the_true_time() {
    let (mut cluster, gateway) = paying(0);
    (0..4).for_each(|id| _ = cluster.kill(id));
    let sent = cluster.skip_time(7 * 24 * 60 * MINUTE).true_time();
    (0..4).for_each(|id| _ = cluster.start(id));
    let (took, time) = pay(&mut cluster, gateway, 1);
    assert!(took < MINUTE && time >= Some(sent), "{time:?} after {took:?}");
}

#[test]
fn clocks_that_never_stop_leaping_do_not_stop_payments() {
    let (mut cluster, gateway) = paying(0);
    (0..4).for_each(|id| _ = cluster.kill(id).step_clock(id, YEAR).start(id));
    let is_paid_after = |leaps: i64| {
        (0..4).for_each(|id| _ = cluster.step_clock(id, leaps * YEAR));
        cluster.run_for(SECOND).pay(gateway, 1)
    };
    assert!((1..60).any(is_paid_after));
}

#[test]
fn false_ticks_that_were_sealed_one_after_another_in_a_stall_do_not_add_up() {
    let mut cluster = timed(4);
    cluster.run_for(5 * SECOND).hold(|_| true);
    for id in 1..4 {
        cluster.set_clock(id, YEAR).run_for(3 * SECOND).set_clock(id, 0).run_for(3 * SECOND);
    }
    cluster.release().run_for(MINUTE).run_until_on_time();
}

#[test]
fn a_second_restart_after_a_day_off_backdates_no_payment() {
    let (mut cluster, gateway) = paying(0);
    (0..4).fold(&mut cluster, Cluster::kill).skip_time(24 * 60 * MINUTE);
    let sent = cluster.start(0).run_for(45 * SECOND).true_time();
    assert!(!(1..4).fold(&mut cluster, Cluster::start).pay(gateway, 1));
    for _ in 0..3 {
        (1..4).fold(cluster.run_for(30 * SECOND), Cluster::restart);
    }
    let (took, time) = pay(&mut cluster, gateway, 1);
    assert!(took < MINUTE && time >= Some(sent), "{time:?} after {took:?}");
}

/// Stalls a busy log for minutes, and keeps submitting at every running validator until it has long gone on again.
fn stall_under_load(mut shape: Shape, down: &[u16], stay_down: usize, lasts: Duration) {
    shape.rules.protocol = Protocol::TIMED;
    let (n, seed) = (shape.n as u16, shape.seed);
    let (mut cluster, mut sent) = (Cluster::of(shape), Vec::new());
    let mut load = |cluster: &mut Cluster, down: &[u16], rounds: u64| {
        for _ in 0..rounds {
            let now = cluster.run_for(SECOND / 10).true_time();
            let running = (0..n).filter(|id| !down.contains(id));
            sent.extend(running.map(|id| (cluster.submit_any(id, 100), now)));
        }
    };
    load(cluster.run_until_on_time(), &[], 5);
    cluster.run_for(Duration::from_millis(3 * seed));
    down.iter().for_each(|id| _ = cluster.kill(*id));
    load(cluster.skip_time(lasts).run_for(45 * SECOND), down, 2);
    down[stay_down..].iter().for_each(|id| _ = cluster.start(*id));
    load(&mut cluster, &down[..stay_down], 420);
    cluster.run_for(MINUTE);
    sent.retain(|(request, _)| cluster.is_saved(*request));
    assert!(sent.len() > 30, "seed {seed}: only {} were saved", sent.len());
    for (request, sent) in sent {
        let time = time_when_saved(&mut cluster, request);
        assert!(time >= Some(sent), "seed {seed}: {time:?} for {sent}");
    }
}

#[test]
fn no_plain_transaction_is_backdated_by_a_stall_under_load() {
    for seed in 0..16 {
        let mut shape = Shape { seed, ..Shape::of(4) };
        shape.rules.leader_views = if seed & 1 == 0 { 3 } else { 0 };
        let lasts = if seed & 2 == 0 { 2 * MINUTE } else { 60 * MINUTE };
        stall_under_load(shape, &[3, 2], usize::from(seed & 4 == 0), lasts);
    }
    stall_under_load(Shape::of(7), &[1, 2, 3], 2, 60 * MINUTE);
}

#[test]
fn a_validator_that_stops_with_a_wrong_clock_leaves_no_false_tick_behind() {
    let mut cluster = timed(4);
    cluster.set_clock(0, YEAR).set_clock(3, YEAR).run_for(50 * SECOND);
    cluster.kill(0).set_clock(1, YEAR).run_for(3 * MINUTE);
    (0..4).for_each(|id| _ = cluster.set_clock(id, 0));
    cluster.start(0).run_until_on_time();
}

#[test]
fn a_new_cluster_can_start_on_clocks_that_are_soon_set_right() {
    for error in [YEAR, -YEAR] {
        let mut cluster = founding(4, 0);
        (0..4).for_each(|id| _ = cluster.kill(id).step_clock(id, error).start(id));
        cluster.run_for(10 * SECOND);
        (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
        let (sent, request) = (cluster.true_time(), cluster.submit_any(0, 100));
        assert!(time_when_saved(&mut cluster, request) >= Some(sent));
    }
}

#[test]
fn nothing_waits_for_a_minute_that_half_of_the_clocks_deny() {
    for (ahead, down) in [(&[0, 1][..], None), (&[0], Some(3))] {
        let (mut cluster, gateway) = paying(0);
        ahead.iter().for_each(|id| _ = cluster.set_clock(*id, YEAR));
        down.into_iter().fold(&mut cluster, Cluster::kill);
        let longest = (1..70).map(|key| pay(&mut cluster, gateway, key).0).max();
        assert!(longest < Some(3 * SECOND), "{longest:?}");
    }
}

#[test]
fn clocks_that_are_ahead_help_the_right_ones_over_a_long_stall() {
    let (mut cluster, gateway) = paying(0);
    cluster.set_clock(2, YEAR).set_clock(3, YEAR).run_for(5 * SECOND);
    let sent = cluster.skip_time(24 * 60 * MINUTE).true_time();
    let (took, time) = pay(&mut cluster, gateway, 1);
    assert!(took < 5 * SECOND && time >= Some(sent), "{time:?} after {took:?}");
}

#[test]
fn a_tick_that_is_slow_to_disperse_backdates_no_payment() {
    let (mut cluster, gateway) = paying(0);
    let sent =
        cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it)).run_for(40 * SECOND).true_time();
    assert!(!cluster.pay(gateway, 1));
    let (took, time) = pay(cluster.run_for(30 * SECOND).release(), gateway, 1);
    assert!(took < 5 * SECOND && time >= Some(sent), "{time:?} after {took:?}");
}

#[test]
fn a_hung_disk_uses_up_no_patience() {
    let (mut cluster, _) = paying(0);
    cluster.kill(3).slow_disk(2, 1000 * MINUTE).run_for(4 * MINUTE);
    let (sent, request) = (cluster.true_time(), cluster.submit_any(1, 100));
    // With a late clock it holds nothing back itself, and its lane names no later minute.
    cluster.set_clock(3, -YEAR).start(3).run_for(5 * SECOND).set_clock(3, 0);
    assert!(!cluster.is_saved(request), "it was saved before the log had the time {sent}");
    cluster.run_until("a receipt", |it| it.is_saved(request));
}

#[test]
fn a_late_clock_that_never_stops_stepping_does_not_stop_payments() {
    for every in [8, 20] {
        let (mut cluster, gateway) = paying(0);
        cluster.kill(3);
        let mut step = |at: i64| {
            cluster.step_clock(2, -300 - 3 * (at % 2)).run_for(every * SECOND);
            at > 8 && cluster.pay(gateway, 1)
        };
        assert!((0..18).any(&mut step));
    }
}

#[test]
fn a_liar_and_a_wrong_clock_end_no_doubt_while_a_peer_is_silent() {
    let mut cluster = timed(4);
    cluster.set_clock(0, YEAR).set_clock(3, YEAR).run_for(5 * SECOND);
    cluster.kill(2).kill(1).step_clock(1, YEAR).start(1).run_for(10 * SECOND);
    (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
    cluster.start(2).run_for(MINUTE).run_until_on_time();
}

#[test]
#[should_panic(expected = "known issue")]
fn clocks_that_are_set_right_long_after_a_start_backdate_no_payment() {
    let (mut cluster, gateway) = paying(0);
    (0..4).fold(&mut cluster, Cluster::kill).skip_time(24 * 60 * MINUTE);
    (0..4).for_each(|id| _ = cluster.step_clock(id, -YEAR / 365).start(id));
    cluster.run_for(11 * MINUTE);
    (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
    let sent = cluster.run_for(10 * SECOND).true_time();
    let (_, time) = pay(&mut cluster, gateway, 1);
    assert!(
        time >= Some(sent),
        "known issue: no entry waits for a step that is doubted for minutes"
    );
}

#[test]
fn a_late_clock_in_a_bare_quorum_backdates_no_entry() {
    for seed in 0..30 {
        let mut shape = Shape { seed, ..Shape::of(7) };
        (shape.rules.protocol, shape.rules.leader_views) = (Protocol::TIMED, 0);
        let mut cluster = Cluster::of(shape);
        (0..7).fold(cluster.run_until_on_time(), Cluster::kill).skip_time(60 * MINUTE);
        let sent = (0..5).fold(cluster.set_clock(0, -YEAR), Cluster::start).true_time();
        let request = cluster.run_for(5 * SECOND).submit_any(1, 100);
        let time = time_when_saved(&mut cluster, request);
        assert!(time >= Some(sent), "seed {seed}: {time:?} for {sent}");
    }
}

/// A cluster that has been off for as long as the clocks of `late` now lag, and has since run for `uptime`.
fn started_late(late: &[u16], seconds: i64, uptime: Duration) -> Cluster {
    let mut cluster = timed(4);
    (0..4).fold(&mut cluster, Cluster::kill).skip_time(SECOND * seconds as u32);
    step_clocks(&mut cluster, late, -seconds);
    (0..4).fold(&mut cluster, Cluster::start).run_for(uptime);
    cluster
}

fn step_clocks<'a>(cluster: &'a mut Cluster, of: &[u16], seconds: i64) -> &'a mut Cluster {
    of.iter().fold(cluster, |it, id| it.step_clock(*id, seconds))
}

/// Submits twice a second for so many `seconds`. All must be saved, with at least the minute of 5 s before their sending.
#[track_caller]
fn assert_no_backdating(cluster: &mut Cluster, seconds: u32) {
    let submit = |_| {
        let least = Minute::at(cluster.unix_time() - 5 * SECOND);
        let request = cluster.submit_any(0, 100);
        cluster.run_for(SECOND / 2);
        (request, least)
    };
    let mut sent = Vec::from_iter((0..2 * seconds).map(submit));
    cluster.run_for(MINUTE);
    sent.retain(|(request, _)| cluster.outcome(*request).refused.is_none());
    assert!(!sent.is_empty());
    for (request, least) in sent {
        let time = time_when_saved(cluster, request);
        assert!(time >= Some(least), "{time:?} for {least}");
    }
}

const ALL: &[u16] = &[0, 1, 2, 3];

#[test]
fn small_steps_before_clocks_are_set_right_backdate_no_entry() {
    for every in [20, 4] {
        let mut cluster = started_late(ALL, 300, MINUTE);
        for step in 1..=12 {
            step_clocks(&mut cluster, ALL, 3 * step - 300).run_for(every * SECOND);
        }
        assert_no_backdating(step_clocks(&mut cluster, ALL, 0), 30);
    }
}

#[test]
fn small_steps_after_clocks_are_set_right_backdate_no_entry() {
    let mut cluster = started_late(ALL, 300, MINUTE);
    let (sent, request) = (cluster.true_time(), step_clocks(&mut cluster, ALL, 0).submit_any(0, 9));
    for step in 1..=12 {
        step_clocks(&mut cluster, ALL, -3 * (step % 2)).run_for(4 * SECOND);
    }
    assert!(cluster.is_saved(request) && time_when_saved(&mut cluster, request) >= Some(sent));
}

#[test]
fn entries_wait_again_as_soon_as_one_of_two_late_clocks_is_set_right() {
    let mut cluster = started_late(&[2, 3], 300, 3 * MINUTE);
    assert_no_backdating(cluster.step_clock(2, 0), 30);
}

#[test]
fn a_late_step_backdates_no_entry_if_an_honest_peer_has_had_that_time_all_along() {
    for (set_right, down) in [(&[2, 3][..], None), (&[2], None), (&[2], Some(3))] {
        let mut cluster = started_late(&[2, 3], 86_400, 11 * MINUTE);
        down.into_iter().fold(&mut cluster, Cluster::kill).run_for(MINUTE);
        assert_no_backdating(step_clocks(&mut cluster, set_right, 0), 60);
    }
}

#[test]
fn a_needed_clock_that_is_seconds_late_pauses_saving_only_at_first() {
    for seconds in [8, 12, 14, 30] {
        let (mut cluster, gateway) = paying(0);
        cluster.set_clock(2, -seconds).kill(3).run_for(5 * MINUTE);
        let longest = (1..130).map(|key| pay(&mut cluster, gateway, key).0).max();
        assert!(longest < Some(SECOND), "{longest:?} with a clock that is {seconds} s late");
    }
}

#[test]
fn a_short_stall_soon_after_entries_went_on_with_an_old_time_backdates_no_entry() {
    let mut cluster = timed(4);
    // Minutes begin 30 s after the founding, and every 60 s from then on.
    cluster.kill(3).hold(|it| it.from.0 == 2 && is_offer(it)).run_for(3 * MINUTE);
    cluster.release().start(3).run_until_on_time();
    cluster.run_for(209 * SECOND - cluster.now()).hold(|it| it.from.0 > 0 && is_offer(it));
    let (sent, request) = (cluster.run_for(7 * SECOND).true_time(), cluster.submit_any(0, 100));
    assert_eq!(time_when_saved(cluster.run_for(SECOND).release(), request), Some(sent));
}

#[test]
fn a_proposal_from_before_a_stall_costs_an_asynchronous_view_no_wait() {
    for seed in 0..24 {
        let mut shape = Shape { seed, ..Shape::of(4) };
        (shape.rules.protocol, shape.rules.leader_views) = (Protocol::TIMED, 0);
        let mut cluster = Cluster::of(shape);
        let early = cluster.run_until_on_time().kill(3).run_for(SECOND).submit_any(0, 100);
        cluster.run_for(Duration::from_millis(3 * seed)).kill(2).run_for(2 * MINUTE);
        let (sent, late) = (cluster.true_time(), cluster.submit_any(1, 100));
        cluster.start(2).run_for(10 * SECOND);
        assert!(cluster.is_saved(early) && cluster.is_saved(late), "seed {seed}");
        assert!(time_when_saved(&mut cluster, late) >= Some(sent), "seed {seed}");
    }
}

#[test]
fn full_chunk_stores_use_up_no_patience() {
    for full in [ALL, &[2, 3]] {
        let mut shape = Shape::of(4);
        let quota = &mut shape.rules.default_quota;
        (quota.unordered_bytes, quota.batches_per_s) = (48_000, 20);
        (shape.rules.protocol, shape.vote_only) =
            (Protocol::TIMED, shape.thresholds().validators().collect());
        let mut cluster = Cluster::of(shape.with_least_chunk_budget());
        full.iter().for_each(|id| cluster.disk(*id).fail_writes(Some("archive")));
        for at in (0..4).cycle().take(400) {
            cluster.run_for(SECOND / 20).submit_any(at, 20_000);
        }
        let stalled_at = cluster.run_for(4 * MINUTE).agreed_time();
        let (sent, request) = (cluster.true_time(), cluster.submit_any(0, 100));
        assert!(stalled_at < Some(sent));
        full.iter().for_each(|id| cluster.disk(*id).fail_writes(None));
        let time = time_when_saved(&mut cluster, request);
        assert!(time >= Some(sent), "{time:?} for {sent}");
    }
}

/// The quorum needs a clock that is right for 12 s and 5 minutes late for 2 s, again and again.
fn with_a_flapping_clock() -> Cluster {
    let mut cluster = started_late(&[2], 300, MINUTE);
    cluster.kill(3).run_for(7 * MINUTE);
    for _ in 0..10 {
        cluster.step_clock(2, 0).run_for(12 * SECOND).step_clock(2, -300).run_for(2 * SECOND);
    }
    cluster
}

#[test]
fn a_clock_that_keeps_leaping_to_and_fro_stops_pausing_entries() {
    let mut cluster = with_a_flapping_clock();
    let request = cluster.step_clock(2, 0).submit_any(0, 100);
    assert!(cluster.run_for(2 * SECOND).is_saved(request));
    cluster.step_clock(2, -300).run_for(2 * MINUTE);
    assert_no_backdating(cluster.step_clock(2, 0), 20);
}

#[test]
fn voters_that_have_used_up_their_patience_wait_again_when_the_ticks_come() {
    for seed in 0..8 {
        let mut cluster = founding(4, seed);
        cluster.run_until_on_time().kill(2).kill(3).skip_time(24 * 60 * MINUTE);
        let (sent, request) = (cluster.true_time(), cluster.start(2).submit_any(0, 100));
        cluster.run_for(36 * SECOND).restart(2).run_for(45 * SECOND);
        assert!(cluster.is_saved(request), "seed {seed}");
        assert!(time_when_saved(&mut cluster, request) >= Some(sent), "seed {seed}");
    }
}

#[test]
fn founders_that_start_late_and_apart_give_the_first_entry_a_time() {
    for seed in 0..8 {
        let mut cluster = founding(4, seed);
        (0..4).fold(&mut cluster, Cluster::kill).skip_time(10 * MINUTE).start(0).start(1);
        let request = cluster.run_for(16 * SECOND).start(2).run_for(SECOND).submit_any(0, 100);
        assert!(time_when_saved(&mut cluster, request).is_some(), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_clock_that_has_just_leapt_to_and_fro_backdates_no_entry_once_it_stays_right() {
    let mut cluster = with_a_flapping_clock();
    let (sent, request) = (cluster.true_time(), cluster.step_clock(2, 0).submit_any(0, 100));
    let time = time_when_saved(&mut cluster, request);
    assert!(time >= Some(sent), "known issue: its last leap looks like the others");
}

#[test]
fn a_voter_that_alone_waits_for_the_time_holds_up_an_asynchronous_view_only_briefly() {
    let mut shape = Shape::of(4);
    (shape.rules.protocol, shape.rules.leader_views) = (Protocol::TIMED, 0);
    let mut cluster = Cluster::of(shape);
    cluster.run_until_on_time().kill(3).hold(|it| it.from.0 == 2 && is_offer(it));
    // All have used up their patience, and the restart renews that of one.
    let request = cluster.run_for(3 * MINUTE).restart(2).run_for(SECOND).submit_any(0, 100);
    cluster.run_for(SECOND).release().run_for(25 * SECOND);
    assert!(cluster.is_saved(request));
}
