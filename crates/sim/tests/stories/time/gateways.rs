//! A gateway's wrong clock moves no time, and delays only that gateway (rule T1).

use tidelog_sim::Shape;

use super::{MINUTE, STOPS, YEAR, assert_paid, assert_payments_pause, pay, paying};
use crate::SECOND;

#[test]
fn a_gateway_soon_leaves_a_validator_that_has_started_with_a_wrong_clock() {
    for (stop, error) in STOPS.into_iter().flat_map(|it| [(it, YEAR), (it, -YEAR)]) {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let sent = stop(&mut cluster, 0).set_clock(0, error).start(0).run_for(SECOND).true_time();
        assert_paid(&mut cluster, (gateway, 1), sent, 10 * SECOND);
    }
}

#[test]
fn a_gateway_whose_clock_is_far_ahead_pays_nothing_until_that_is_set_right() {
    for error in [20, YEAR] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let sent = cluster.set_gateway_clock(gateway, error).true_time();
        match error {
            YEAR => assert_payments_pause(&mut cluster, gateway, 1),
            _ => (0..10).fold(&mut cluster, |it, _| {
                assert!(!it.pay(gateway, 1));
                it.run_for(SECOND)
            }),
        };
        assert_paid(cluster.set_gateway_clock(gateway, 0), (gateway, 1), sent, MINUTE);
        assert_eq!(cluster.run_until_quiet().payments_read(), 2);
    }
}

#[test]
fn a_gateway_whose_clock_is_ahead_delays_no_other_payer_in_its_lane() {
    for error in [1, 3, 20, YEAR] {
        let (mut cluster, gateway) = paying(Shape::of(4));
        let fast = cluster.start_gateway(1, 0);
        pay(&mut cluster, fast, 0);
        cluster.set_gateway_clock(fast, error);
        for key in 1..20 {
            cluster.pay(fast, key);
            let sent = cluster.run_for(SECOND / 10).true_time();
            assert_paid(&mut cluster, (gateway, key), sent, SECOND / 2);
        }
    }
}

#[test]
fn a_gateway_whose_clock_is_late_gets_the_leaders_time_for_its_payments() {
    let (mut cluster, gateway) = paying(Shape::of(4));
    let sent = cluster.set_gateway_clock(gateway, -YEAR).run_for(5 * SECOND).true_time();
    assert_paid(&mut cluster, (gateway, 1), sent, SECOND);
}
