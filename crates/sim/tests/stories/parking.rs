//! A parked batch is kept and owed like one that has a slot (rules X21, S2 and K6).

use tidelog_core::{Header, Parking, Quota, SignedBatch, Slot};
use tidelog_sim::{Cluster, Scatterer, Shape};

use crate::{MOMENT, SECOND};

const BATCH_BYTES: usize = 20_000;

/// Four validators with the least chunk stores that they accept.
fn with_small_stores() -> Shape {
    let mut shape = Shape::of(4).with_payers(1);
    (shape.rules.default_quota.unordered_bytes, shape.rules.default_quota.batches_per_s) =
        (48_000, 20);
    shape.with_least_chunk_budget()
}

/// A payer that has taken over, and the batch after its takeover, which it has not sent.
fn holding_back(cluster: &mut Cluster) -> (Scatterer, SignedBatch) {
    holding_back_as(cluster, 0)
}

fn holding_back_as(cluster: &mut Cluster, account: u16) -> (Scatterer, SignedBatch) {
    let mut payer = cluster.new_scatterer(account);
    let takeover = cluster.sign_takeover(&mut payer);
    cluster.scatter(&mut payer, 0, &takeover);
    cluster.run_until("the takeover", |it| it.look_at_chain(&mut payer) == 0);
    let first = cluster.sign_next(&mut payer, 10).unwrap();
    (payer, first)
}

/// Has validator 1 carry the payer's next batch, until a block has parked it.
fn park_next(cluster: &mut Cluster, payer: &mut Scatterer) -> SignedBatch {
    let (early, before) = (cluster.sign_next(payer, BATCH_BYTES).unwrap(), cluster.parked().len());
    cluster.scatter(payer, 1, &early).run_until("it to be parked", |it| it.parked().len() > before);
    early
}

fn place_of(cluster: &Cluster, batch: &SignedBatch) -> (Slot, Header) {
    let blocks = cluster.stores(0).store().blocks();
    let header_at = |slot| Some((slot, *blocks.containing(slot).unwrap()?.header(slot)?));
    let mut slots = (0..cluster.ordered().0).map(Slot).filter_map(header_at);
    slots.find(|(_, it)| it.payer() == Some(batch.header)).unwrap()
}

#[test]
fn a_batch_that_was_parked_while_every_chunk_store_turned_over_can_be_read() {
    let shape = with_small_stores();
    let (turns, mut cluster) = (4 * shape.chunk_budget as usize / BATCH_BYTES, Cluster::of(shape));
    let (mut payer, first) = holding_back(&mut cluster);
    park_next(&mut cluster, &mut payer);
    for _ in 0..turns / 4 {
        (0..4).for_each(|at| _ = cluster.submit_any(at, BATCH_BYTES));
        cluster.run_until_quiet();
    }
    assert_eq!(cluster.parked().len(), 1);
    cluster
        .scatter(&mut payer, 2, &first)
        .run_until("both", |it| it.look_at_chain(&mut payer) == 0);
    assert_eq!(cluster.run_until_quiet().read_everything().payments_read(), 2);
}

#[test]
fn a_wiped_validator_is_restored_only_with_its_share_of_a_batch_that_was_parked_at_its_fence() {
    let mut cluster = Cluster::of(Shape::of(4).with_payers(1));
    let (mut payer, _) = holding_back(cluster.set_vote_only(3, true).start(3).run_until_quiet());
    let early = park_next(&mut cluster, &mut payer);
    cluster.wipe(3).start(3).run_until("it to be restored", |it| it.is_restored(3));
    let (slot, header) = place_of(cluster.run_for(SECOND), &early);
    assert!(cluster.summary(3).restore_to > slot);
    assert!(cluster.stores(3).store().chunk(&header, slot).unwrap().is_some());
}

/// Has a payer that holds a batch back send later ones to all lanes, and looks at each store meanwhile.
fn flood(cluster: &mut Cluster, payer: &mut Scatterer, bytes: usize) {
    for at in 0..4 {
        let early = cluster.sign_next(payer, bytes).unwrap();
        cluster.scatter(payer, at, &early).run_for(MOMENT);
        assert!((0..4).all(|id| cluster.stores(id).store().has_room_for_chunks()));
    }
}

#[test]
fn a_payer_that_parks_all_that_it_can_fills_no_accepted_store_and_delays_nobody() {
    for bytes in [10, BATCH_BYTES / 4, BATCH_BYTES] {
        let mut cluster = Cluster::of(with_small_stores().with_payers(2));
        let ((mut liar, _), gateway) = (holding_back(&mut cluster), cluster.start_gateway(1, 0));
        cluster.run_for(2 * SECOND);
        for key in 0..15 {
            let requests = [0, 1, 2, 3].map(|at| cluster.submit_any(at, BATCH_BYTES / 2));
            cluster.pay(gateway, key);
            flood(&mut cluster, &mut liar, bytes);
            assert!(cluster.pay(gateway, key) && requests.iter().all(|it| cluster.is_saved(*it)));
            assert!(!cluster.parked().is_empty());
        }
        cluster.run_until_quiet().read_everything();
    }
}

#[test]
fn an_account_that_has_used_up_its_part_of_a_lane_gets_its_missing_batch_or_a_takeover_through() {
    for takes_over in [false, true] {
        let mut cluster = Cluster::of(with_small_stores());
        let (mut payer, first) = holding_back(&mut cluster);
        (0..3).for_each(|_| flood(&mut cluster, &mut payer, BATCH_BYTES));
        assert_eq!(cluster.parked().len(), 4);
        let next = if takes_over { cluster.sign_takeover(&mut payer) } else { first };
        cluster.scatter(&mut payer, 0, &next).run_for(2 * SECOND);
        assert_eq!((cluster.look_at_chain(&mut payer), cluster.parked().len()), (0, 0));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn several_payers_that_park_all_that_they_can_beside_small_stores_delay_nobody() {
    let mut cluster = Cluster::of(with_small_stores().with_payers(3));
    for (account, bytes) in [(0, BATCH_BYTES), (1, 12_000), (2, 7000)] {
        let (mut liar, _) = holding_back_as(&mut cluster, account);
        flood(&mut cluster, &mut liar, bytes);
    }
    let request = cluster.submit_any(0, BATCH_BYTES / 2);
    assert!(cluster.run_for(2 * SECOND).is_saved(request), "known issue: the lane has no room");
}

/// No start accepts these stores for such a quota. A lowered budget leaves a store as full.
#[test]
fn stores_that_are_full_of_parked_batches_only_delay_the_others() {
    let mut shape = with_small_stores();
    shape.rules.default_quota = Quota::for_size(4);
    let mut cluster = Cluster::of(shape);
    let (mut payer, _) = holding_back(&mut cluster);
    let has_room = |it: &Cluster| it.stores(0).store().has_room_for_chunks();
    while has_room(&cluster) {
        park_next(&mut cluster, &mut payer);
    }
    let clogged_at = cluster.newest_block();
    // No lane is left that could tick.
    let transactions = [0, 1, 2, 3].map(|at| cluster.submit_any(at, BATCH_BYTES));
    cluster.run_until("the transactions", |it| {
        transactions.iter().all(|request| it.is_saved(*request))
    });
    assert!(cluster.newest_block() <= clogged_at.plus(2 * Parking::BLOCKS));
    cluster.run_until_quiet().read_everything();
}
