//! The lost chunk of an unclean batch cannot be made again, and is made up for with k others (rule H10).

use tidelog_core::{Slot, ValidatorId};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, Judged};

use crate::SECOND;
use crate::mending::slots_judged;
use crate::restoring::bytes_in;

const LIAR: u16 = 6;

/// Seven validators, of which the first `count` only vote. The liar has had unclean batches ordered, and
/// has fallen silent. Their slots come second.
fn after_unclean_batches(count: u16, log_budget: Option<u64>) -> (Cluster, Vec<Slot>) {
    let vote_only = (0..count).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, log_budget, ..Shape::of(7).with_liar(LIAR) });
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("invalid batches", |cluster| cluster.invalid_slots().len() > 40);
    cluster.kill(LIAR).run_until_quiet();
    let mended = slots_judged(&cluster, 5, Judged::Mended);
    assert!(!mended.is_empty());
    let unclean = [cluster.invalid_slots(), mended].concat();
    (cluster, unclean)
}

/// It has k chunks of each of `slots`, or else has got its own back from a peer's k.
#[track_caller]
fn assert_has_shares(cluster: &Cluster, id: u16, slots: &[Slot]) {
    let store = cluster.stores(id).store();
    for slot in slots.iter().copied() {
        let block = store.blocks().containing(slot).unwrap().unwrap();
        let header = block.header(slot).unwrap();
        let own = store.chunk(header, slot).unwrap();
        assert!(
            own.is_some_and(|it| it.has_both_paths(
                store.sizes().newest(),
                header,
                ValidatorId(id)
            )) || store.full_share(slot).unwrap().len() == store.sizes().newest().k,
            "validator {id} has no share of slot {slot}"
        );
    }
}

/// One liar and one lost disk are f, and so are the two that only vote.
#[test]
fn a_lost_disk_is_restored_beside_a_silent_liar_while_f_only_vote() {
    let (mut cluster, _) = after_unclean_batches(2, None);
    cluster.replace_disk(2).run_until_quiet();
    assert_eq!(cluster.retrieved(2), cluster.ordered());
}

/// In the end nobody has a disk that voted. With a small budget, the log keeps no chunks either.
#[test]
fn every_disk_can_be_replaced_in_turn_after_unclean_batches() {
    for (vote_only, log_budget) in [(0, None), (5, None), (5, Some(32_000))] {
        let (mut cluster, unclean) = after_unclean_batches(vote_only, log_budget);
        for id in (0..LIAR).chain([0]) {
            assert_has_shares(cluster.replace_disk(id), id, &unclean);
        }
    }
}

/// The first chunks of two full shares may be ones that it has already.
#[test]
fn full_shares_serve_a_validator_that_does_not_yet_know_the_batch_to_be_unclean() {
    let vote_only = (0..LIAR).map(ValidatorId).collect();
    let mut cluster = Cluster::of(Shape { vote_only, ..Shape::of(7).with_liar(LIAR) });
    cluster.lose(|it| it.to.0 == 3);
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_for(5 * SECOND).kill(LIAR).release().run_until_quiet();
    for id in [5, 4, 2] {
        let invalid = cluster.replace_disk(id).invalid_slots();
        assert!(!invalid.is_empty());
        assert_has_shares(&cluster, id, &invalid);
    }
}

#[test]
fn a_full_share_that_is_lost_is_made_again() {
    let (mut cluster, unclean) = after_unclean_batches(5, Some(32_000));
    cluster.replace_disk(0).run_for(30 * SECOND).corrupt(0, "archive", 0);
    for path in cluster.disk(0).files().into_keys().filter(|it| it.starts_with("archive/spilled")) {
        cluster.disk(0).remove(&path).unwrap();
    }
    cluster.start(0).run_until("it to be restored", |cluster| cluster.is_restored(0));
    assert_has_shares(&cluster, 0, &unclean);
}

/// They are k chunks of batches that the liar's quota let into the log, and take no room in the chunk store.
#[test]
fn full_shares_are_kept_once_for_each_unclean_batch_before_the_loss() {
    /// Paths, the header and the frames of one full share, at n = 7.
    const OVERHEAD: u64 = 1500;
    for log_budget in [None, Some(32_000)] {
        let (mut cluster, unclean) = after_unclean_batches(0, log_budget);
        cluster.replace_disk(0).run_for(30 * SECOND);
        let blocks = cluster.stores(0).store().blocks();
        let length = |slot| blocks.containing(slot).unwrap().unwrap().header(slot).unwrap().length;
        let most: u64 = unclean.into_iter().map(|slot| u64::from(length(slot)) + OVERHEAD).sum();
        let kept = bytes_in(cluster.disk(0), "archive/spilled");
        assert!(most / 2 < kept && kept <= most, "it keeps {kept} bytes, of {most} at most");
        assert!(bytes_in(cluster.disk(0), "chunks") < kept / 10);

        let before = cluster.invalid_slots().len();
        cluster.start(LIAR).run_until("more of them", |it| it.invalid_slots().len() > 2 * before);
        cluster.kill(LIAR).restart(0).run_until_quiet().run_for(30 * SECOND);
        assert_eq!(bytes_in(cluster.disk(0), "archive/spilled"), kept);
    }
}
