//! The lost chunk of an unclean batch is made up for with k others, where no release comes (rule S7).

use tidelog_core::{Slot, ValidatorId};
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Packet, Shape};
use tidelog_store::{Disk, Judged};

use crate::SECOND;
use crate::listening::Listen;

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
    let is_mended = |slot: &Slot| store.log().judged(*slot).unwrap() == Some(Judged::Mended);
    let mended = Vec::from_iter((0..store.log().len().0).map(Slot).filter(is_mended));
    assert!(!mended.is_empty());
    for slot in cluster.invalid_slots().into_iter().chain(mended) {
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

/// Two of seven only vote. The liar has an invalid batch ordered, signs checkpoints until those that get
/// its acks have deleted their chunks, and falls silent. Without it no release can be had again.
fn after_a_release(is_lost: fn(&Packet) -> bool) -> (Cluster, Slot) {
    let vote_only = (0..2).map(ValidatorId).collect();
    let mut shape = Shape { vote_only, ..Shape::of(7).with_liar(LIAR) };
    let quota = &mut shape.rules.default_quota;
    (quota.unordered_bytes, quota.batches_per_s) = (48_000, 20);
    let mut cluster = Cluster::of(shape.with_least_chunk_budget());
    cluster.lose(is_lost);
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("an invalid batch", |cluster| !cluster.invalid_slots().is_empty());
    cluster.lie(LIAR, []).run_for(60 * SECOND);
    for at in (0..4).cycle().take(300) {
        let request = cluster.submit_any(at, 20_000);
        cluster.run_until("a receipt", |cluster| cluster.is_saved(request));
    }
    cluster.run_for(60 * SECOND).kill(LIAR).run_for_blocks(3, 5);
    let invalid = cluster.invalid_slots()[0];
    (cluster, invalid)
}

/// How many honest validators have their own chunk of the batch at `slot`.
fn holders(cluster: &Cluster, slot: Slot) -> usize {
    let block = cluster.stores(3).store().blocks().containing(slot).unwrap().unwrap();
    let chunk_at = |id| cluster.stores(id).store().chunk(block.header(slot).unwrap(), slot);
    (0..LIAR).filter(|id| chunk_at(*id).unwrap().is_some()).count()
}

/// In the end nobody has collected the acks itself, and all have them from others.
#[test]
fn so_is_every_disk_if_the_chunks_were_released_and_deleted_before_the_liar_fell_silent() {
    let (mut cluster, invalid) = after_a_release(|_| false);
    assert_eq!(holders(&cluster, invalid), 0);
    for id in [2, 3, 4, 5, 0, 1] {
        cluster.replace_disk(id).run_for(SECOND);
        assert!(cluster.stores(id).store().stand_in(invalid).unwrap().is_empty());
    }

    (0..LIAR).for_each(|id| _ = cluster.cut_power(id));
    (0..LIAR).for_each(|id| _ = cluster.start(id));
    cluster.run_until("all to be restored", |cluster| (0..LIAR).all(|id| cluster.is_restored(id)));
}

/// Only validators 0 to 3 get chunks of the invalid batch, and only 0 and 1 get the liar's acks. So
/// fewer than k chunks are left, and no more than f validators are released.
fn after_a_release_of_a_few() -> Cluster {
    let (mut cluster, invalid) = after_a_release(|it| {
        let is_ack = it.envelope().is_some_and(|it| matches!(it.message, Message::Ack(..)));
        it.from.0 == LIAR && (is_ack && it.to.0 >= 2 || it.lane().is_some() && it.to.0 >= 4)
    });
    assert_eq!(holders(&cluster, invalid), 2);
    cluster.release();
    cluster
}

#[test]
fn and_if_the_liar_released_only_a_few_that_have_restarted_since() {
    let mut cluster = after_a_release_of_a_few();
    cluster.cut_power(0).start(0).cut_power(1).start(1).replace_disk(5);
}

#[test]
fn with_neither_a_stand_in_nor_a_release_it_is_not_restored_until_enough_download() {
    let mut cluster = after_a_release_of_a_few();
    cluster.lose(|it| it.envelope().is_some_and(|it| matches!(it.message, Message::Released(..))));
    cluster.wipe(5).start(5).run_for(180 * SECOND);
    assert!(cluster.retrieved(5) >= cluster.summary(5).restore_to && !cluster.is_restored(5));

    cluster.set_vote_only(0, false).start(0);
    cluster.run_until("it to be restored", |cluster| cluster.is_restored(5));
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

fn bytes_in(cluster: &Cluster, id: u16, folder: &str) -> u64 {
    let files = cluster.disk(id).files().into_iter();
    files.filter(|(path, _)| path.starts_with(folder)).map(|(_, size)| size).sum()
}

/// They are k chunks of batches that the liar's quota let into the log, and take no room in the chunk store.
#[test]
fn stand_ins_are_kept_once_for_each_unclean_batch_before_the_loss_and_only_until_a_release() {
    /// Paths, the header and the frames of one stand-in, at n = 7.
    const OVERHEAD: u64 = 1500;
    for log_budget in [None, Some(32_000)] {
        let mut cluster = after_unclean_batches(0, log_budget);
        cluster.replace_disk(0).run_for(30 * SECOND);
        let store = cluster.stores(0).store();
        let is_unclean = |slot: &Slot| store.log().judged(*slot).unwrap() != Some(Judged::Clean);
        let length =
            |slot| store.blocks().containing(slot).unwrap().unwrap().header(slot).unwrap().length;
        let unclean = (0..store.log().len().0).map(Slot).filter(is_unclean);
        let most: u64 = unclean.map(|slot| u64::from(length(slot)) + OVERHEAD).sum();
        let kept = bytes_in(&cluster, 0, "archive/spilled");
        assert!(most / 2 < kept && kept <= most, "it keeps {kept} bytes, of {most} at most");
        assert!(bytes_in(&cluster, 0, "chunks") < kept / 10);

        let before = cluster.invalid_slots().len();
        cluster.start(LIAR).run_until("more of them", |it| it.invalid_slots().len() > 2 * before);
        cluster.kill(LIAR).restart(0).run_until_quiet().run_for(30 * SECOND);
        assert_eq!(bytes_in(&cluster, 0, "archive/spilled"), kept);

        cluster.release().run_until("a release", |it| bytes_in(it, 0, "archive/spilled") == 0);
    }
}
