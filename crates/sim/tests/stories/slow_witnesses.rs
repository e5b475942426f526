//! What runs ahead of a slow witness, and disks that are put back to its last stamp (rule K7).

use std::time::Duration;

use tidelog_core::BlockNumber;
use tidelog_protocol::VotingState;
use tidelog_sim::{Cluster, Conditions, Shape};

use crate::{MOMENT, SECOND};

const ALL: [u16; 4] = [0, 1, 2, 3];
const LEADER: u16 = 0;
const CARRIER: u16 = 1;
const MILLISECOND: Duration = Duration::from_millis(1);

/// A cluster whose gateway has lately paid some keys, so that the leader proposes early tips.
fn paying(shape: Shape, one_way: Duration) -> (Cluster, u64) {
    let mut cluster = Cluster::of(Shape { has_witnesses: true, ..shape }.with_payers(1));
    let latency = Duration::from_micros(10);
    cluster.set_conditions(Conditions { latency, ..Conditions::CALM });
    ALL.into_iter().for_each(|id| _ = cluster.set_lag(id, one_way));
    let gateway = cluster.start_gateway(0, CARRIER);
    for key in 1000..1005 {
        cluster.run_until("a payment", |it| it.pay(gateway, key)).run_for(2 * MOMENT);
    }
    (cluster, gateway)
}

/// The median time from a request to its answer, while each payment is alone.
fn time_to_pay(time_of_each_sync: Duration, witness_time: Duration) -> Duration {
    let shape =
        Shape { sync_time: Duration::ZERO, time_of_each_sync, witness_time, ..Shape::of(4) };
    let (mut cluster, gateway) = paying(shape, 30 * MILLISECOND);
    let mut times = Vec::from_iter((0..9).map(|key| {
        let began = cluster.run_for(3 * MOMENT).now();
        while !cluster.pay(gateway, key) {
            assert!(cluster.run_for(MILLISECOND / 10).now() < began + 10 * SECOND);
        }
        cluster.now() - began
    }));
    times.sort();
    times[times.len() / 2]
}

#[test]
fn a_payment_waits_for_two_writes_of_a_witness_in_a_row() {
    let write = 20 * MILLISECOND;
    let added = time_to_pay(Duration::ZERO, write) - time_to_pay(Duration::ZERO, Duration::ZERO);
    assert_eq!(added.div_duration_f64(write).round(), 2.0, "{added:?}");
}

/// A gateway syncs once before it sends and once before it answers. Its folder here takes no time.
#[test]
fn a_payment_waits_for_at_most_seven_syncs_of_validators_in_a_row() {
    let sync = 5 * MILLISECOND;
    let added = time_to_pay(sync, Duration::ZERO) - time_to_pay(Duration::ZERO, Duration::ZERO);
    assert!((4.0..=7.0).contains(&added.div_duration_f64(sync).round()), "{added:?}");
}

/// Pays `keys` at the gateway, and makes sure that nobody has blamed anybody or doubted its disk.
fn finish(cluster: &mut Cluster, gateway: u64, keys: std::ops::Range<u32>) {
    for key in keys {
        cluster.run_until("a payment", |it| it.pay(gateway, key));
    }
    cluster.run_until_quiet().read_everything().payments_read();
    for summary in ALL.map(|id| cluster.summary(id)) {
        assert_eq!((summary.state, summary.disk_was_old), (VotingState::Voting, 0));
        assert!(summary.accused.is_empty() && summary.ignored.is_empty(), "{summary:?}");
    }
}

#[test]
fn disks_that_are_put_back_to_their_witness_at_any_point_of_a_payment_harm_nobody() {
    let witness_time = 50 * MILLISECOND;
    for struck in [&[CARRIER][..], &[LEADER], &[LEADER, CARRIER], &ALL] {
        for millis in (0..240).step_by(8) {
            let shape = Shape { seed: millis, witness_time, ..Shape::of(4) };
            let (mut cluster, gateway) = paying(shape, 5 * MILLISECOND);
            let mut key = 0;
            // The payment may also come after the moment to which the disks go back.
            for _ in 0..millis / 8 {
                cluster.run_for(8 * MILLISECOND).pay(gateway, key);
                key += 1;
            }
            cluster.pay(gateway, key);
            cluster.put_back_to_witness(struck, witness_time - MILLISECOND);
            struck.iter().for_each(|id| _ = cluster.start(*id));
            // A new key makes the carrier seal, and the leader propose, what they did not before.
            cluster.pay(gateway, key + 1);
            finish(&mut cluster, gateway, 0..key + 2);
        }
    }
}

#[test]
fn a_saved_payment_keeps_its_position_when_every_disk_loses_its_block() {
    let witness_time = 50 * MILLISECOND;
    let mut lost_everywhere = 0;
    for millis in (0..200).step_by(4) {
        let (mut cluster, gateway) = paying(Shape { witness_time, ..Shape::of(4) }, MILLISECOND);
        let head = |cluster: &Cluster| ALL.map(|id| cluster.summary(id).block).into_iter().max();
        cluster.run_for(SECOND).pay(gateway, 0);
        let before: Option<BlockNumber> = head(cluster.run_for(millis * MILLISECOND));
        let was_ordered = cluster.verdict(0).is_some();
        let newest = cluster.put_back_to_witness(&ALL, witness_time - MILLISECOND).newest_block();
        let Some(position) = cluster.answer(gateway, 0) else { continue };
        lost_everywhere += usize::from(!was_ordered && before < Some(newest));

        // Another gateway has never heard of the key, and its own batches compete for the slot.
        cluster.stop_gateway(gateway);
        ALL.into_iter().for_each(|id| _ = cluster.start(id));
        let other = cluster.start_gateway(0, 2);
        finish(&mut cluster, other, 0..2);
        assert_eq!(cluster.answer(other, 0), Some(position));
    }
    assert!(lost_everywhere > 0, "the block of a saved payment was always on some disk");
}

/// The others make a quorum, so whole payments are saved while one witness takes a single write.
#[test]
fn payments_stay_saved_when_their_leader_or_carrier_forgets_ever_having_had_them() {
    let (slow_write, mut saved) = (900 * MILLISECOND, 0);
    for slow in [LEADER, CARRIER] {
        for struck in [&[slow][..], &ALL] {
            for millis in (20..900).step_by(55) {
                let shape = Shape { seed: millis, witness_time: 10 * MILLISECOND, ..Shape::of(4) };
                let (mut cluster, gateway) = paying(shape, MILLISECOND);
                cluster.run_for(2 * SECOND).slow_witness(slow, slow_write);
                (0..3).for_each(|key| _ = cluster.pay(gateway, key));
                cluster.put_back_to_witness(struck, millis as u32 * MILLISECOND);
                let answers = [0, 1, 2].map(|key| cluster.answer(gateway, key));

                cluster.stop_gateway(gateway).slow_witness(slow, 10 * MILLISECOND);
                struck.iter().for_each(|id| _ = cluster.start(*id));
                let other = cluster.start_gateway(0, CARRIER);
                finish(&mut cluster, other, 0..5);
                for (key, answer) in (0..).zip(answers).filter(|it| it.1.is_some()) {
                    assert_eq!(cluster.answer(other, key), answer);
                    saved += 1;
                }
            }
        }
    }
    assert!(saved > 50, "only {saved} payments were saved before the disks went back");
}

#[test]
fn payments_go_on_when_the_witness_of_their_leader_or_carrier_hangs() {
    for id in [LEADER, CARRIER] {
        let (mut cluster, gateway) = paying(Shape::of(4), MILLISECOND);
        let began = cluster.slow_witness(id, 3600 * SECOND).now();
        for key in 0..30 {
            cluster.run_until("a payment", |it| it.pay(gateway, key)).run_for(MOMENT);
        }
        assert!(cluster.now() < began + 10 * SECOND, "{:?}", cluster.now() - began);
    }
}
