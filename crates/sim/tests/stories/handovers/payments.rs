//! Signed batches across a handover (rules H6, X1 and X6).

use tidelog_sim::{Cluster, Shape};

use super::{all_save, founded, renew};
use crate::MOMENT;
use crate::listening::Listen;

#[track_caller]
pub fn pay_all(cluster: &mut Cluster, gateway: u64, keys: u32) -> &mut Cluster {
    cluster.run_until("all to be paid", |it| {
        (0..keys).filter(|key| !it.pay(gateway, *key)).count() == 0
    })
}

#[test]
fn each_payment_counts_once_if_its_gateway_fails_over_at_any_step_of_a_handover() {
    const KEYS: u32 = 30;
    for step in 1..KEYS {
        let mut cluster = founded(Shape { seed: step.into(), ..Shape::of(4).with_payers(1) });
        let (first, standby) = (cluster.start_gateway(0, 1), cluster.start_gateway(0, 2));
        let mut terms = pay_all(&mut cluster, first, 1).draft();
        let approved = cluster.rotate(1, &mut terms).approve(&terms);
        cluster.propose(3, &approved);
        (0..step).for_each(|key| _ = cluster.run_for(MOMENT / 10).pay(first, key));

        pay_all(cluster.stop_gateway(first), standby, KEYS);
        assert_eq!(cluster.run_until_quiet().payments_read(), u64::from(KEYS));
        assert_eq!(cluster.epoch().number(), 1);
    }
}

#[test]
fn a_key_that_is_struck_off_blocks_no_lane_and_a_new_account_pays() {
    for seed in 0..8 {
        let mut shape = Shape { seed, ..Shape::of(4).with_payers(1) };
        // Batches then wait for their turn when the epoch ends.
        shape.rules.default_quota.batches_per_s = 4;
        let mut cluster = founded(shape);
        let (thief, mut terms) = (cluster.start_gateway(0, 1), cluster.draft());
        let approved = cluster.change_payers(&mut terms).approve(&terms);
        for key in 0..400 {
            cluster.run_for(MOMENT / 10).pay(thief, key);
            cluster.submit_any(1, 100);
            if key == 200 + 7 * seed as u32 {
                cluster.propose(3, &approved);
            }
        }
        assert!(!all_save(&mut cluster, 0..4).pay(thief, 399));

        let (spare, newcomer) = (cluster.start_gateway(0, 1), cluster.start_gateway(1, 1));
        pay_all(pay_all(&mut cluster, spare, 400), newcomer, 5);
        assert_eq!(cluster.run_until_quiet().payments_read(), 405);
    }
}

#[test]
fn a_signed_batch_that_a_handover_voids_is_sealed_again_without_its_gateway() {
    let mut cluster = founded(Shape::of(4).with_payers(1));
    let gateway = cluster.start_gateway(0, 1);
    pay_all(&mut cluster, gateway, 1)
        .lose(|it| it.epoch == 0 && it.from.0 == 1 && it.offer().is_some());
    cluster.pay(gateway, 1);
    assert_eq!(cluster.run_for(5 * MOMENT).stop_gateway(gateway).payments_read(), 1);
    assert_eq!(renew(&mut cluster, 0).run_for(10 * MOMENT).payments_read(), 2);
}
