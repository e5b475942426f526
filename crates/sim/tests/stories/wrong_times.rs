//! Stalls, and clocks that are wrong for a while, give no payment a wrong time (rule X16). Every story also fails if
//! the log's time gets ahead of the true time.

use std::time::Duration;

use tidelog_core::{BlockNumber, Minute, Protocol};
use tidelog_sim::{Cluster, Shape};

use crate::SECOND;
use crate::time::{MINUTE, YEAR, timed};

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
#[should_panic(expected = "known issue")]
fn a_carrier_whose_clock_is_behind_cannot_backdate_a_payment_after_a_stall() {
    for seed in 0..10 {
        let (mut cluster, gateway) = paying(seed);
        let sent = cluster.set_clock(0, -YEAR).kill(2).kill(3).run_for(3 * MINUTE).true_time();
        assert!(!cluster.pay(gateway, 1));
        let (_, time) = pay(cluster.start(2).start(3), gateway, 1);
        assert!(time >= Some(sent), "known issue: only the carrier checks the log's time");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn clocks_that_are_set_right_just_after_a_start_backdate_no_payment() {
    let (mut cluster, gateway) = paying(0);
    (0..4).fold(&mut cluster, Cluster::kill).skip_time(24 * 60 * MINUTE);
    (0..4).for_each(|id| _ = cluster.step_clock(id, -YEAR / 365).start(id));
    cluster.run_for(5 * SECOND);
    (0..4).for_each(|id| _ = cluster.step_clock(id, 0));
    let sent = cluster.run_for(10 * SECOND).true_time();
    let (_, time) = pay(&mut cluster, gateway, 1);
    assert!(
        time >= Some(sent),
        "known issue: a doubted step holds no payment: {time:?} for {sent}"
    );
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
    let (mut cluster, gateway) = paying(0);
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
