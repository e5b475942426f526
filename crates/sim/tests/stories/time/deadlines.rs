//! A payment with a deadline counts by then or never, wherever a stall finds it (rule T7).

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_core::{SlotTime, Timestamp};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};

use super::{ALL, HOUR, YEAR, assert_paid, pay, paying, seeded, set_clocks};
use crate::SECOND;
use crate::listening::Listen;

const LIMIT: Duration = Duration::from_secs(5);
const STALL: Duration = Duration::from_secs(20);
/// Shorter than any message takes. A payment needs fewer than `STEPS` of them.
const STEP: Duration = Duration::from_millis(4);
const STEPS: u32 = 60;

/// Offers `key` until readers have its verdict. Returns whether it has paid, and its slot's time.
#[track_caller]
fn verdict(cluster: &mut Cluster, gateway: u64, key: u32, deadline: Timestamp) -> (bool, SlotTime) {
    cluster.run_until("a verdict", |it| it.pay_by(gateway, key, deadline).verdict(key).is_some());
    let (position, has_paid) = cluster.verdict(key).unwrap();
    let time = cluster.time_of(position.slot);
    assert_eq!(has_paid, time.get() <= Some(deadline), "{time:?} for {deadline}");
    (has_paid, time)
}

type Fault = fn(&mut Cluster) -> &mut Cluster;

/// Ways to stall the log, each with its end.
const STALLS: [(Fault, Fault); 4] = [
    (|it| it.hold(|_| true), Cluster::release),
    (|it| it.break_on(|_| true), Cluster::release),
    // Batches still get their certificates.
    (|it| it.hold(|packet| packet.agreement().is_some()), Cluster::release),
    (|it| it.cut_power(2).cut_power(3), |it| it.start(2).start(3)),
];

/// Validator 0 leads and tells these `lies`, and validator 1 carries the payments.
fn stall_at_each_step(lies: &[Lie]) {
    let mut seen = BTreeSet::new();
    for (step, (stall, resume)) in (0..STEPS).flat_map(|step| STALLS.map(|it| (step, it))) {
        let shape = seeded(4, step.into()).with_payers(1);
        let mut cluster = Cluster::of(if lies.is_empty() { shape } else { shape.with_liar(0) });
        let gateway = cluster.start_gateway(0, 1);
        pay(&mut cluster, gateway, 0);
        if !lies.is_empty() {
            cluster.lie(0, lies.to_vec()).run_for(SECOND / 4);
        }
        let sent = cluster.true_time();
        let (near, far) = (sent.plus(LIMIT), sent.plus(HOUR));
        cluster.pay_by(gateway, 1, near).pay_by(gateway, 2, far).pay(gateway, 3);
        let was_ordered = cluster.ordered();
        let stalled_at = stall(cluster.run_for(step * STEP)).true_time();
        let was_known = cluster.run_for(STALL).verdict(1).is_some();

        let (has_paid, time) = verdict(resume(&mut cluster), gateway, 1, near);
        assert!(cluster.verdict(1).unwrap().0.slot >= was_ordered);
        // Only a cut from before the stall can count, and a liar can date that 0.5 s ahead.
        assert!(!has_paid || time.get() <= Some(stalled_at.plus(SECOND)), "step {step}: {time:?}");
        seen.insert((has_paid, was_known));
        assert_paid(&mut cluster, (gateway, 3), sent, 2 * STALL);
        assert!(verdict(&mut cluster, gateway, 2, far).0, "step {step}");
        let paid = cluster.run_until_quiet().payments_read();
        assert_eq!(paid, 3 + u64::from(has_paid), "step {step}");
    }
    // Some expire, and some that were locked before the stall count and are learned after it.
    assert!(seen.contains(&(false, false)) && seen.contains(&(true, false)), "{seen:?}");
}

#[test]
fn a_stall_at_any_step_makes_no_payment_count_late_under_an_honest_leader() {
    stall_at_each_step(&[]);
}

#[test]
fn a_stall_at_any_step_makes_no_payment_count_late_under_a_leader_with_false_timestamps() {
    stall_at_each_step(&[Lie::FalseClock]);
}

#[test]
fn a_stall_at_any_step_makes_no_payment_count_late_under_a_leader_that_equivocates() {
    stall_at_each_step(&[Lie::Equivocate]);
}

#[test]
fn a_stall_at_any_step_makes_no_payment_count_late_under_a_leader_that_hides_decisions() {
    stall_at_each_step(&[Lie::HideDecision]);
}

#[test]
fn a_calm_log_pays_by_a_deadline_that_is_ahead_and_expires_one_that_has_passed() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let now = cluster.true_time();
    assert!(verdict(&mut cluster, gateway, 1, now.plus(SECOND)).0);
    assert!(!verdict(&mut cluster, gateway, 2, now).0);
}

#[test]
fn a_payer_whose_clock_is_late_cannot_make_a_late_payment_count() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let deadline = cluster.set_gateway_clock(gateway, -3600).true_time().plus(SECOND);
    assert!(!verdict(cluster.run_for(2 * SECOND), gateway, 1, deadline).0);
}

#[test]
fn a_leader_whose_clock_is_late_cannot_make_a_payment_count_over_two_seconds_late() {
    for late_ms in [1900, 2100, 30_000] {
        let mut cluster = Cluster::of(Shape::of(4).with_liar(0).with_payers(1));
        let gateway = cluster.start_gateway(0, 0);
        pay(&mut cluster, gateway, 0);
        let deadline = cluster.set_gateway_clock(gateway, -3600).true_time();
        cluster.set_clock_ms(0, -late_ms).run_for(2 * SECOND + STEP);
        assert!(!verdict(&mut cluster, gateway, 1, deadline).0, "{late_ms} ms");
    }
}

#[test]
fn deadlines_expire_once_they_have_passed_while_no_block_is_checked() {
    for has_leaders in [true, false] {
        let mut shape = Shape::of(4);
        shape.rules.leader_views = if has_leaders { 3 } else { 0 };
        let (mut cluster, gateway) = paying(shape);
        let deadline = set_clocks(&mut cluster, ALL, YEAR).true_time().plus(LIMIT);
        let (has_paid, time) = verdict(&mut cluster, gateway, 1, deadline);
        assert!(!has_paid && time.exact().is_some_and(|it| !it.checked));
        assert!(cluster.true_time() < deadline.plus(3 * LIMIT));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_needed_validator_whose_clock_is_off_by_seconds_expires_no_payment() {
    let has_paid = [-2500, 2500].map(|ms| {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let deadline = cluster.kill(3).set_clock_ms(2, ms).run_for(STALL).true_time().plus(STALL);
        verdict(&mut cluster, gateway, 1, deadline).0
    });
    assert_eq!(has_paid, [true; 2], "known issue: every block is unchecked");
}
