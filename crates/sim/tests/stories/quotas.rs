//! Rule L7: each lane is held to its own rates, and an honest one at its quota keeps moving.

use std::time::Duration;

use tidelog_core::{LaneRates, Quota, ValidatorId};
use tidelog_protocol::VotingState;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Packet, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND};

fn with_transactions_per_s(mut shape: Shape, lane: u16, rate: u64) -> Shape {
    let rates = LaneRates { transactions_per_s: Some(rate), ..LaneRates::default() };
    shape.rules.lane_rates.insert(ValidatorId(lane), rates);
    shape
}

/// How many transactions of `lane` are in the blocks of validator 3.
fn transactions_of(cluster: &Cluster, lane: u16) -> u32 {
    cluster.ordered_in_lane(3, lane).iter().map(|header| header.count).sum()
}

#[test]
fn liars_that_offer_tiny_transactions_to_different_voters_get_only_their_own_quotas() {
    let shape = Shape::of(7).with_liar(0).with_liar(1);
    let mut cluster =
        Cluster::of(with_transactions_per_s(with_transactions_per_s(shape, 0, 200), 1, 800));
    cluster.lie(0, [Lie::ExceedQuota]).lie(1, [Lie::ExceedQuota]).run_for(60 * SECOND);
    for (lane, rate) in [(0, 200), (1, 800)] {
        // Ten seconds of burst, and a few batches that were on their way.
        let seconds_worth = transactions_of(&cluster, lane) / rate;
        assert!((60..=73).contains(&seconds_worth), "lane {lane} got {seconds_worth} s of quota");
    }
    let payment = cluster.submit_any(2, 100);
    cluster.run_until("a payment to be saved", |cluster| cluster.is_saved(payment));
}

#[test]
fn an_owner_that_is_offered_ten_times_its_quota_uses_it_and_saves_promptly_what_it_takes() {
    let mut cluster = Cluster::of(with_transactions_per_s(Shape::of(4), 0, 100));
    let mut requests = Vec::new();
    for _ in 0..200 {
        requests.push(Vec::from_iter((0..100).map(|_| cluster.submit_any(0, 16))));
        cluster.run_for(MOMENT);
        // Those of two seconds ago.
        for request in requests.iter().rev().nth(20).into_iter().flatten() {
            let outcome = cluster.outcome(*request);
            assert!(outcome.refused.is_some() || outcome.saved.is_some(), "{outcome:?}");
        }
    }
    let seconds_worth = Duration::from_secs((transactions_of(&cluster, 0) / 100).into());
    assert!((17 * SECOND..=20 * SECOND).contains(&seconds_worth), "{seconds_worth:?}");
    // The clients' windows follow from this limit, and would otherwise let in far too much.
    assert!(cluster.summary(0).queue_limit_bytes <= 100 * 19);
}

fn batches_of(cluster: &Cluster, lane: u16) -> usize {
    cluster.ordered_in_lane(3, lane).len()
}

#[test]
fn a_busy_lane_gets_spare_batches_and_keeps_its_own_when_a_liar_wants_them_all() {
    let mut shape = Shape::of(4).with_liar(0);
    shape.rules.default_quota.batches_per_s = 4;
    let mut cluster = Cluster::of(shape);
    let pay_for_20_s = |cluster: &mut Cluster| {
        let (before, mut requests) = (batches_of(cluster, 1), Vec::new());
        for _ in 0..1000 {
            requests.push(cluster.submit_any(1, 16));
            cluster.run_for(SECOND / 50);
            assert!(requests.iter().rev().nth(40).is_none_or(|it| cluster.is_saved(*it)));
        }
        batches_of(cluster, 1) - before
    };
    let alone = pay_for_20_s(&mut cluster);
    assert!((10 * 20..=12 * 20).contains(&alone), "{alone}");

    let ticks = batches_of(&cluster, 0);
    cluster.lie(0, [Lie::BadEncoding { batches_per_s: 30.0, batch_bytes: 20_000 }]);
    let beside_the_liar = pay_for_20_s(&mut cluster);
    assert!((70..6 * 20).contains(&beside_the_liar), "{beside_the_liar}");
    // Three times its quota, the 2 s of that quota's burst, and the batch that overdraws it.
    let bad = batches_of(&cluster, 0) - ticks;
    assert!((8 * 20..=12 * 20 + 9).contains(&bad), "{bad} after {ticks}");
}

/// At 16 validators, the chunks that judge a mended batch of a few bytes are 4 KB with their paths.
#[test]
fn a_liars_tiny_unclean_batches_take_no_more_of_a_readers_disk_than_its_quota_of_bytes() {
    const BYTES_PER_S: u64 = 10_000;
    let mut shape = Shape::of(16).with_liar(0);
    let rates = LaneRates { bytes_per_s: Some(BYTES_PER_S), ..LaneRates::default() };
    shape.rules.lane_rates.insert(ValidatorId(0), rates);
    let mut cluster = Cluster::of(shape);
    cluster.lie(0, [Lie::BadEncoding { batches_per_s: 30.0, batch_bytes: 4 }]).run_for(20 * SECOND);
    assert!(cluster.invalid_slots().len() > 20);
    let stored = cluster.stores(3).store().health().log_bytes;
    assert!(stored < 20 * BYTES_PER_S, "{stored} bytes in 20 s");
}

#[test]
fn an_owner_whose_bytes_cover_few_batches_makes_larger_ones_and_still_uses_its_quota() {
    let mut shape = Shape::of(16);
    let rates = LaneRates { bytes_per_s: Some(5000), ..LaneRates::default() };
    shape.rules.lane_rates.insert(ValidatorId(0), rates);
    let (mut cluster, mut requests) = (Cluster::of(shape), Vec::new());
    // Four fifths of its quota, for 20 s.
    for _ in 0..200 {
        requests.push(cluster.submit_any(0, 397));
        cluster.run_for(MOMENT);
    }
    cluster.run_for(2 * SECOND);
    assert!(requests.iter().all(|request| cluster.is_saved(*request)));
}

/// Voters charge all that was sealed during the stall at once, when it is ordered.
#[test]
fn a_lane_with_one_batch_a_second_goes_on_at_once_after_a_long_stall() {
    let mut shape = Shape::of(4);
    let rates = LaneRates { bytes_per_s: Some(1000), ..LaneRates::default() };
    shape.rules.lane_rates.insert(ValidatorId(0), rates);
    let mut cluster = Cluster::of(shape);
    cluster.hold(|packet| packet.agreement().is_some());
    for _ in 0..200 {
        cluster.submit_any(0, 20);
        cluster.run_for(SECOND);
    }
    cluster.release().run_for(3 * SECOND);
    let payment = cluster.submit_any(0, 20);
    cluster.run_for(2 * SECOND);
    assert!(cluster.is_saved(payment), "{:?}", cluster.outcome(payment));
}

#[test]
fn so_does_one_that_uses_all_its_bytes_or_all_its_transactions() {
    let few_bytes = LaneRates { bytes_per_s: Some(25_000), ..LaneRates::default() };
    let few_transactions = LaneRates { transactions_per_s: Some(1), ..LaneRates::default() };
    for (rates, bytes) in [(few_bytes, 25_000), (few_transactions, 20)] {
        let mut shape = Shape::of(4);
        shape.rules.lane_rates.insert(ValidatorId(0), rates);
        let mut cluster = Cluster::of(shape);
        cluster.hold(|packet| packet.agreement().is_some());
        for _ in 0..200 {
            cluster.submit_any(0, bytes);
            cluster.run_for(SECOND);
        }
        cluster.release().run_for(5 * SECOND);
        let payment = cluster.submit_any(0, 20);
        cluster.run_for(2 * SECOND);
        assert!(cluster.is_saved(payment), "{rates:?}: {:?}", cluster.outcome(payment));
    }
}

#[test]
fn a_batch_that_was_accepted_before_the_allowance_was_lowered_does_not_block_its_lane() {
    for is_void in [true, false] {
        let mut shape = Shape::of(4);
        shape.rules.default_quota.unordered_bytes = 200_000;
        let lowered = Quota { unordered_bytes: 48_000, ..shape.rules.default_quota };
        let mut cluster = Cluster::of(shape);
        cluster.lose(|_| true);
        // Two are more than the new allowance, which ends their generation.
        let mut accepted = Vec::new();
        for _ in 0..=u8::from(is_void) {
            let request = cluster.submit_any(0, 40_000);
            cluster.run_until("it to be accepted", |it| it.outcome(request).accepted.is_some());
            accepted.push(request);
        }
        cluster.restart_with(lowered).release().run_until_quiet();
        assert!(accepted.iter().all(|request| cluster.positions_of(*request).len() == 1));
    }
}

/// Lowers the quota to 5 transactions a second while a batch of 1,000 is not yet ordered, since packets are `lost`.
fn after_a_much_lower_quota(lost: fn(&Packet) -> bool) -> Cluster {
    let shape = Shape::of(4);
    let lowered = Quota { transactions_per_s: 5, ..shape.rules.default_quota };
    let mut cluster = Cluster::of(shape);
    cluster.lose(lost);
    for _ in 0..1000 {
        cluster.submit_any(0, 16);
    }
    cluster.run_for(2 * SECOND).restart_with(lowered).release();
    cluster.run_until("they are ordered", |cluster| transactions_of(cluster, 0) == 1000);
    cluster.run_for(SECOND);
    cluster
}

fn assert_half_the_new_rate_is_saved(mut cluster: Cluster, has_new_disk: bool) {
    if has_new_disk {
        cluster.wipe(0).start(0).run_for(10 * SECOND);
    }
    // Every voter is needed now. Two a second are just under half of the new rate.
    cluster.kill(2).run_for(5 * SECOND);
    let mut payments = Vec::new();
    for _ in 0..40 {
        payments.push(cluster.submit_any(0, 16));
        cluster.run_for(SECOND / 2);
    }
    cluster.run_for(SECOND);
    assert!(payments.iter().all(|it| cluster.is_saved(*it)));
}

#[test]
fn batches_that_were_certified_before_a_quota_was_lowered_do_not_stop_their_lane() {
    for has_new_disk in [false, true] {
        let cluster = after_a_much_lower_quota(|packet| packet.agreement().is_some());
        assert_half_the_new_rate_is_saved(cluster, has_new_disk);
    }
}

/// No voter can tell such a batch from a liar's, so it uses up 200 s of the new rate of transactions.
#[test]
fn a_large_batch_that_gets_its_votes_under_a_lowered_quota_holds_up_no_recovery_or_current_read() {
    let mut cluster = after_a_much_lower_quota(|_| true);
    cluster.wipe(0).start(0).run_for(10 * SECOND);
    assert_eq!(cluster.summary(0).state, VotingState::Voting);
    let read = cluster.read_current(0);
    cluster.run_for(SECOND);
    assert!(cluster.is_saved(read), "{:?}", cluster.outcome(read));
}

#[test]
fn a_lane_that_a_lower_quota_has_stopped_goes_on_once_its_batches_are_paid_for() {
    let mut cluster = after_a_much_lower_quota(|_| true);
    cluster.wipe(0).start(0).run_for(200 * SECOND);
    let payment = cluster.submit_any(0, 16);
    cluster.run_for(5 * SECOND);
    assert!(cluster.is_saved(payment), "{:?}", cluster.outcome(payment));
}

#[test]
fn a_large_batch_that_gets_its_votes_under_a_lowered_quota_leaves_its_lane_half_the_new_rates() {
    for has_new_disk in [false, true] {
        assert_half_the_new_rate_is_saved(after_a_much_lower_quota(|_| true), has_new_disk);
    }
}
