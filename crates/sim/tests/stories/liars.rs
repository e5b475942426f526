//! Each lie on its own: it is really told, and it costs the honest validators only time.

use tidelog_core::ValidatorId;
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Packet, Payload, Shape, Signatures};
use tidelog_store::Accused;

use crate::{MOMENT, SECOND, asynchronous};

const BAD_ENCODING: Lie = Lie::BadEncoding { batches_per_s: 500.0, batch_bytes: 2000 };

/// Runs a busy cluster of four in which validator 0, the first leader, tells `lie` and then stops.
fn survive(lie: &Lie) -> [Cluster; 2] {
    [Shape::of(4), asynchronous(4)].map(|shape| {
        let mut cluster = Cluster::of(shape.with_liar(0));
        cluster.lie(0, [lie.clone()]);
        let mut payments = Vec::new();
        for at in (0..4).cycle().take(80) {
            let payment = cluster.submit_any(at, 300);
            payments.extend((at != 0).then_some(payment));
            cluster.run_for(MOMENT);
        }
        cluster.run_for(3 * SECOND);
        assert!(payments.iter().all(|payment| cluster.is_saved(*payment)));

        let told = cluster.lie(0, []).run_for(SECOND).lies_told()[lie.name()];
        cluster.run_for_blocks(1, 5).kill(0).run_until_quiet().read_everything();
        assert_eq!(cluster.lies_told()[lie.name()], told, "the lie has been switched off");
        cluster
    })
}

#[test]
fn miscoded_batches_are_the_same_invalid_batches_everywhere_and_name_their_owner() {
    for cluster in survive(&BAD_ENCODING) {
        assert!(cluster.lies_told()["bad-encoding"] > 5000);
        assert!(cluster.invalid_slots().len() > 100);
        assert_eq!(cluster.stores(2).store().accused(), [Accused::founder(0)]);
    }
}

/// A reader of one thinned slot has the following ones fetched too. A search among those that never
/// ended would take the turn of every later one.
#[test]
fn reading_a_thinned_range_leaves_no_endless_search_for_the_invalid_batches_in_it() {
    let shape = Shape { chunk_budget: 256_000, log_budget: Some(32_000), ..Shape::of(4) };
    let mut cluster = Cluster::of(shape.with_liar(0));
    cluster.run_for_blocks(2, 2);
    cluster.lie(0, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]).run_for(SECOND);
    cluster.kill(0).run_for(5 * SECOND);
    for _ in 0..100 {
        cluster.submit_any(1, 8000);
        cluster.ask_for_proofs(1, cluster.retrieved(1)).run_for(MOMENT);
    }
    assert!(cluster.certified(1) > cluster.invalid_slots()[0]);

    cluster.run_until_quiet().read_everything().run_for(30 * SECOND).overhear();
    let is_request = |packet: &Packet| matches!(&packet.payload, Payload::Bulk(it) if matches!(it.message, Message::Request(_)));
    assert!(!cluster.run_for(30 * SECOND).overhear().iter().any(is_request));
}

#[test]
fn an_equivocator_splits_nothing() {
    survive(&Lie::Equivocate);
}

#[test]
fn batches_that_are_withheld_are_rebuilt_from_the_k_honest_holders() {
    survive(&Lie::Withhold);
}

#[test]
fn garbage_and_trickles_are_routed_around() {
    survive(&Lie::BadChunks);
}

#[test]
fn answers_that_come_as_late_as_they_can_stop_no_reader() {
    survive(&Lie::Tarpit);
}

#[test]
fn one_true_certificate_after_another_stops_nothing() {
    for cluster in survive(&Lie::Recertify { victims: vec![ValidatorId(1)] }) {
        assert!(cluster.lies_told()["recertify"] > 500);
    }
}

#[test]
fn a_censor_starves_no_lane() {
    survive(&Lie::Censor { victims: vec![ValidatorId(3)] });
}

#[test]
fn a_staller_only_slows_agreement() {
    survive(&Lie::Stall);
}

#[test]
fn a_flood_does_not_stop_agreement() {
    survive(&Lie::Flood);
}

#[test]
fn a_leech_starves_nobody() {
    survive(&Lie::Leech);
}

#[test]
fn junk_is_ordered_as_valid_batches_up_to_the_quota() {
    let mut shape = Shape::of(4).with_liar(0);
    shape.rules.default_quota.bytes_per_s = 40_000;
    let mut cluster = Cluster::of(shape);
    cluster.lie(0, [Lie::Junk]).run_for(5 * SECOND).run_for_blocks(2, 5).kill(0).run_until_quiet();
    assert!(cluster.read_everything().ordered().0 >= 40 && cluster.invalid_slots().is_empty());
}

#[test]
fn replayed_signatures_prove_nothing() {
    survive(&Lie::Replay);
}

#[test]
fn replaying_works_with_real_keys_and_gets_the_liar_ignored() {
    let shape = Shape { signatures: Signatures::Real, ..Shape::of(4) };
    let mut cluster = Cluster::of(shape.with_liar(0));
    cluster.lie(0, [Lie::Replay]);
    // It may hold back for the first 30 s.
    cluster.run_for(30 * SECOND);
    // It forges at its own pace, however fast the blocks come.
    let mut fooled = vec![1, 2, 3];
    for owner in (1..4).cycle() {
        cluster.run_for_blocks(owner, 1);
        for id in 1..4 {
            let ignored = cluster.summary(id).ignored;
            assert!(ignored.iter().all(|it| *it == ValidatorId(0)), "{id} ignores {ignored:?}");
            fooled.retain(|it| *it != id || ignored.is_empty());
        }
        if fooled.is_empty() {
            return;
        }
        assert!(cluster.now() < 90 * SECOND, "{fooled:?} never caught the liar");
    }
}

#[test]
fn a_squatter_in_the_smallest_chunk_store_leaves_room_for_the_others() {
    let mut shape = Shape::of(4).with_liar(0);
    (shape.rules.default_quota.unordered_bytes, shape.rules.default_quota.batches_per_s) =
        (200_000, 20);
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    cluster.lie(0, [Lie::Squat { batch_bytes: 20_000, bare_quorum: false }]).run_for(5 * SECOND);
    assert!(cluster.summary(1).unordered_chunk_bytes >= 100_000);
    for at in (1..4).cycle().take(60) {
        cluster.submit_any(at, 20_000);
        cluster.run_for(MOMENT);
    }
    let before = cluster.run_until_quiet().ordered();

    cluster.lie(0, [Lie::Reveal]).run_until("its batches", |it| it.ordered() >= before.plus(10));
    cluster.kill(0).run_until_quiet().read_everything();
}

#[test]
fn twins_fork_their_lane_and_not_the_log() {
    let shape = Shape { twins: vec![ValidatorId(0)], ..Shape::of(4).with_liar(0) };
    let mut cluster = Cluster::of(shape);
    for twin in [0, 4].into_iter().cycle().take(100) {
        cluster.submit_any(twin, 100);
        cluster.run_for(MOMENT / 20);
    }
    cluster.run_for_blocks(2, 10).run_until_quiet().read_everything();
    assert!((1..4).any(|id| cluster.summary(id).accused == [ValidatorId(0)]));
}

/// With agreement halted, nothing that a validator takes from a liar is ever cleared away.
#[test]
fn neither_memory_nor_disk_grows_with_the_length_of_a_flood() {
    let mut shape = Shape::of(4).with_liar(0);
    shape.rules.default_quota.batches_per_s = 8;
    let mut cluster = Cluster::of(shape);
    cluster
        .run_for_blocks(1, 5)
        .kill(2)
        .kill(3)
        .lie(0, [Lie::Flood, Lie::Equivocate, BAD_ENCODING]);
    cluster.run_for(48 * SECOND);

    let growth = allocation_counter::measure(|| _ = cluster.run_for(240 * SECOND)).bytes_current;
    assert!(cluster.lies_told()["flood"] > 50_000);
    assert!(growth < 200_000, "{growth} more bytes are in use");
}
