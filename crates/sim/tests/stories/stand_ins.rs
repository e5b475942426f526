//! The lost chunk of an unclean batch is made up for with k others, where no release comes (rule S7).

use tidelog_core::ValidatorId;
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::Disk;

use crate::SECOND;

const LIAR: u16 = 6;

/// Seven validators, of which the first `count` only vote. The liar has had unclean batches ordered, and
/// has fallen silent. Nobody has been released from them.
fn after_unclean_batches(count: u16, log_budget: Option<u64>) -> Cluster {
    let vote_only = (0..count).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, log_budget, ..Shape::of(7).with_liar(LIAR) });
    cluster.lose(|it| it.envelope().is_some_and(|it| matches!(it.message, Message::Ack(..))));
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("invalid batches", |cluster| cluster.invalid_slots().len() > 40);
    cluster.kill(LIAR).run_until_quiet();
    cluster
}

#[track_caller]
fn assert_stands_in(cluster: &Cluster, id: u16) {
    let store = cluster.stores(id).store();
    for slot in cluster.invalid_slots() {
        assert_eq!(store.stand_in(slot).unwrap().len(), store.thresholds().k, "at slot {slot}");
    }
}

/// One liar and one lost disk are f, and so are the two that only vote.
#[test]
fn a_lost_disk_is_restored_beside_a_silent_liar_while_f_only_vote() {
    let mut cluster = after_unclean_batches(2, None);
    cluster.release().replace_disk(2).run_until_quiet();
    assert_eq!(cluster.retrieved(2), cluster.ordered());
}

/// The liar's acks released the others, and without them no release can be had again.
#[test]
fn so_it_is_if_the_chunks_were_released_and_deleted_before_the_liar_fell_silent() {
    let vote_only = (0..2).map(ValidatorId).collect();
    let mut shape = Shape { vote_only, ..Shape::of(7).with_liar(LIAR) };
    let quota = &mut shape.rules.default_quota;
    (quota.unordered_bytes, quota.batches_per_s) = (48_000, 20);
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("an invalid batch", |cluster| !cluster.invalid_slots().is_empty());
    cluster.lie(LIAR, []).run_for(60 * SECOND);
    for at in (0..4).cycle().take(300) {
        let request = cluster.submit_any(at, 20_000);
        cluster.run_until("a receipt", |cluster| cluster.is_saved(request));
    }
    cluster.run_for(60 * SECOND).kill(LIAR).run_for_blocks(3, 5);
    let invalid = cluster.invalid_slots()[0];
    let block = cluster.stores(3).store().blocks().containing(invalid).unwrap().unwrap();
    let chunk_at = |id| cluster.stores(id).store().chunk(block.header(invalid).unwrap(), invalid);
    assert!((0..LIAR).all(|id| chunk_at(id).unwrap().is_none()));

    cluster.replace_disk(2);
    assert!(cluster.stores(2).store().released() <= invalid);
}

/// In the end nobody has a chunk that it voted for. With a small budget, the log keeps none either.
#[test]
fn every_disk_can_be_replaced_in_turn_though_nobody_is_ever_released() {
    for (vote_only, log_budget) in [(0, None), (5, None), (5, Some(32_000))] {
        let mut cluster = after_unclean_batches(vote_only, log_budget);
        for id in (0..LIAR).chain([0]) {
            cluster.replace_disk(id);
            assert_stands_in(&cluster, id);
        }
    }
}

/// The two stand-ins are too few for a verdict, and their first chunks may be ones that it has already.
#[test]
fn stand_ins_serve_a_validator_that_does_not_yet_know_the_batch_to_be_unclean() {
    let vote_only = (0..LIAR).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, ..Shape::of(7).with_liar(LIAR) });
    cluster.lose(|it| it.to.0 == 3);
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_for(5 * SECOND).kill(LIAR).release().run_until_quiet();
    for id in [5, 4, 2] {
        cluster.replace_disk(id);
        assert!(!cluster.invalid_slots().is_empty());
        assert_stands_in(&cluster, id);
    }
}

#[test]
fn a_stand_in_that_is_lost_is_made_again() {
    let mut cluster = after_unclean_batches(5, Some(32_000));
    cluster.replace_disk(0).run_for(30 * SECOND).corrupt(0, "archive", 0);
    for path in cluster.disk(0).files().into_keys().filter(|it| it.starts_with("archive/spilled")) {
        cluster.disk(0).remove(&path).unwrap();
    }
    cluster.start(0).run_until("it to be restored", |cluster| cluster.is_restored(0));
    assert_stands_in(&cluster, 0);
}
