//! Validators that are far away, often cut off, or too thin to download (G5).

use std::time::Duration;

use tidelog_core::Slot;
use tidelog_sim::{Cluster, Conditions};

use crate::listening::Listen;
use crate::{MOMENT, SECOND};

/// How many seconds validator 3 is behind with its reading after 100, at 100 blocks a second. It is
/// 1.1 s of round trip away from the others, and cut off for the first `missed` seconds.
fn lag_of_a_distant_validator(missed: usize) -> usize {
    let mut cluster = Cluster::new(4);
    let (near, far) = ([0, 0, 0, 1100], [1100, 1100, 1100, 0]);
    cluster.set_regions([near, near, near, far]).cut_off(3);
    cluster.set_conditions(Conditions { latency: Duration::from_millis(1), ..Conditions::CALM });
    let mut ordered_each_second = Vec::<Slot>::new();
    for second in 0..100 {
        if second == missed {
            cluster.release();
        }
        for tick in 0..100 {
            cluster.submit_any(tick % 3, 100);
            cluster.run_for(SECOND / 100);
        }
        ordered_each_second.push(cluster.ordered());
    }
    ordered_each_second.iter().filter(|it| **it > cluster.retrieved(3)).count()
}

#[test]
fn a_validator_that_is_over_a_second_away_does_not_fall_ever_further_behind() {
    let lag = lag_of_a_distant_validator(0);
    assert!(lag <= 8, "it is {lag} s behind");
}

#[test]
fn nor_does_it_once_it_has_had_to_fast_forward() {
    let lag = lag_of_a_distant_validator(3);
    assert!(lag <= 8, "it is {lag} s behind");
}

#[test]
fn a_validator_that_is_connected_only_now_and_then_offers_its_batch_each_time() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(3, 1).run_until_quiet().cut_off(3);
    let payment = cluster.submit(3, "pay alice 10");
    // The first spell ends before its offers arrive.
    cluster.run_for(20 * SECOND).release().break_on(|it| it.offer().is_some());
    cluster.run_for(MOMENT).cut_off(3).run_for(9 * SECOND);
    assert!(cluster.positions_of(payment).is_empty());

    cluster.release().run_for(MOMENT).cut_off(3).run_for(9 * SECOND);
    assert_eq!(cluster.positions_of(payment).len(), 1);
}

#[test]
fn a_validator_that_has_skipped_the_block_of_its_batch_needs_no_download_for_the_receipt() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(3, 1).run_until_quiet();
    cluster.lose(|it| it.to.0 == 3 && (it.agreement().is_some() || it.ledger().is_some()));
    let payments = [(); 10].map(|()| {
        let payment = cluster.submit_any(3, 100);
        cluster.run_for_blocks(0, 5);
        payment
    });
    cluster.run_for_blocks(0, 40);
    // Readers can be half a second behind the blocks while validator 3 has none.
    assert_eq!(cluster.ordered_in_lane(0, 3).iter().map(|it| it.count).sum::<u32>(), 1 + 10);

    cluster.release().lose(|it| it.to.0 == 3 && it.is_bulk());
    cluster.run_until("the receipts", |cluster| payments.iter().all(|it| cluster.is_saved(*it)));
    cluster.release().run_until_quiet();
    assert!(payments.iter().all(|it| cluster.positions_of(*it).len() == 1));
}

/// Validator 3 takes a payment in each of twelve cuts, and is connected for so many `tenths` of a second in
/// every 10 s. The others make 10 blocks a second. For how many of those spells has the oldest
/// payment with no receipt waited?
fn spells_without_a_receipt(tenths: u16) -> usize {
    let mut cluster = Cluster::new(4);
    let (near, far) = ([0, 0, 0, 100], [100, 100, 100, 0]);
    cluster.set_regions([near, near, near, far]).run_for_blocks(3, 1).run_until_quiet();
    let mut payments = Vec::new();
    for tick in 0..1200 {
        match tick % 100 {
            0 => payments.push(cluster.cut_off(3).submit_any(3, 100)),
            it if it == 100 - tenths => _ = cluster.release(),
            _ => {}
        }
        cluster.submit_any(tick % 3, 100);
        cluster.run_for(SECOND / 10);
    }
    payments.iter().skip_while(|it| cluster.is_saved(**it)).count()
}

#[test]
fn a_validator_that_is_connected_only_now_and_then_gives_receipts() {
    let spells = [10, 2].map(spells_without_a_receipt);
    assert!(spells.iter().all(|it| *it <= 2), "payments have waited for {spells:?} spells");
}

/// Drawn histories shorten such a queue when their faults end. Here all of it arrives, however stale.
#[test]
fn a_validator_catches_up_after_a_queue_of_many_minutes() {
    let mut cluster = Cluster::new(4);
    // Without validator 0, a quorum needs validator 3, and so its chunk must be sent.
    cluster.run_until_quiet().throttle(3, 100.0).kill(0).submit_any(1, 100_000);
    cluster.run_for(10 * SECOND).start(0).run_for_blocks(1, 20).release().run_for(300 * SECOND);
    assert!(cluster.summary(3).block < cluster.newest_block(), "it waits behind the queue");
    cluster.run_for(3600 * SECOND).run_until_quiet().run_for_blocks(3, 1).read_everything();
}
