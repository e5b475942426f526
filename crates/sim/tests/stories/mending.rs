//! Batches that were not dispersed by the rules. The audit checks every verdict against the flaws
//! that the liars put in, so these stories only have to bring the hard cases about.

use tidelog_core::{LaneRates, Slot, ValidatorId};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, EarlierRelease, Shape};
use tidelog_store::Judged;

use crate::{MOMENT, SECOND};

const MISCODE: Lie = Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 };

/// Seven validators whose stores hold only a few dozen batches. Validators 0 and 1 may lie.
fn small_stores() -> Cluster {
    let shape = Shape { chunk_budget: 256_000, log_budget: Some(32_000), ..Shape::of(7) };
    Cluster::of(shape.with_liar(0).with_liar(1))
}

pub fn slots_judged(cluster: &Cluster, by: u16, judged: Judged) -> Vec<Slot> {
    let log = cluster.stores(by).store().log();
    (0..log.len().0).map(Slot).filter(|slot| log.judged(*slot).unwrap() == Some(judged)).collect()
}

/// Whether a validator has neither the batch at `slot` nor a chunk that it voted for.
pub fn has_only_thinned(cluster: &Cluster, id: u16, slot: Slot) -> bool {
    let store = cluster.stores(id).store();
    let full = store.blocks().containing(slot).unwrap().unwrap();
    store.chunk(full.header(slot).unwrap(), slot).unwrap().is_none()
        && cluster.stores(id).read(slot).is_none_or(|entry| entry.batch.is_none())
}

#[test]
fn every_flaw_gets_one_verdict_everywhere_whatever_the_liars_serve() {
    let mut cluster = Cluster::of(Shape::of(7).with_liar(0).with_liar(1));
    (0..2).for_each(|liar| _ = cluster.lie(liar, [MISCODE, Lie::BadChunks]));
    cluster.run_for(10 * SECOND);
    (0..2).for_each(|liar| _ = cluster.lie(liar, [Lie::BadChunks]));
    cluster.run_until_quiet().read_everything();

    for judged in [Judged::Clean, Judged::Mended, Judged::Invalid] {
        assert!(slots_judged(&cluster, 2, judged).len() > 20, "few are {judged:?}");
    }
    assert!(cluster.proven_in_mended() > 10, "no receipt depends on mending");
    let has_empty_index = |slot| {
        let batch = cluster.stores(2).read(slot).unwrap().batch;
        batch.is_some_and(|batch| batch.transactions().any(<[u8]>::is_empty))
    };
    assert!(slots_judged(&cluster, 2, Judged::Mended).into_iter().any(has_empty_index));
    let has_own_proof = |slot| cluster.stores(2).read(slot).unwrap().body().is_some();
    assert!(slots_judged(&cluster, 2, Judged::Mended).into_iter().all(has_own_proof));
}

/// Validators 5 and 6 are down while batches are mended, released and thinned. So of the five that
/// signed, only k are honest.
fn mend_release_and_thin() -> Cluster {
    let mut cluster = small_stores();
    cluster.kill(5).kill(6);
    // So few voters are left that only the liar's own chunk may lack a vote, as with this lie.
    cluster.lie(0, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("mended batches", |it| slots_judged(it, 2, Judged::Mended).len() >= 3);
    cluster.lie(0, []).run_for(5 * SECOND);

    let unclean =
        [Judged::Mended, Judged::Invalid].map(|it| slots_judged(&cluster, 2, it)).concat();
    let signers = Vec::from_iter(0..5);
    cluster.upgrade_after(&EarlierRelease { released: signers.clone(), signers });
    cluster.run_until("all to be thinned", |cluster| {
        cluster.submit_any(2, 20_000);
        cluster.run_for(MOMENT);
        (2..5).all(|id| unclean.iter().all(|slot| has_only_thinned(cluster, id, *slot)))
    });
    cluster.run_until_quiet();
    cluster
}

#[test]
fn a_laggard_reads_batches_that_were_mended_released_and_thinned_while_f_are_silent() {
    let mut cluster = mend_release_and_thin();
    cluster.kill(0).kill(1).start(5).start(6).run_until_quiet();
    assert_eq!(
        slots_judged(&cluster, 6, Judged::Mended),
        slots_judged(&cluster, 2, Judged::Mended)
    );
    cluster.read_everything();
}

#[test]
fn it_does_so_while_f_give_another_root_or_call_them_invalid() {
    let mut cluster = mend_release_and_thin();
    (0..2).for_each(|liar| _ = cluster.lie(liar, [Lie::BadChunks]));
    cluster.start(5).start(6).run_until_quiet().read_everything();
}

#[test]
fn mended_batches_outlive_every_disk_that_held_them() {
    let shape = Shape { chunk_budget: 256_000, log_budget: Some(32_000), ..Shape::of(7) };
    let mut cluster = Cluster::of(shape.with_liar(0));
    cluster.lie(0, [MISCODE]).run_for(3 * SECOND).kill(0).run_until_quiet();
    let mended = slots_judged(&cluster, 1, Judged::Mended);
    assert!(mended.len() > 5);

    (1..7).for_each(|id| _ = cluster.replace_disk(id));
    assert_eq!(slots_judged(&cluster, 1, Judged::Mended), mended);
    cluster.run_until_quiet().read_everything();
}

#[test]
fn a_quota_full_of_batches_that_must_be_mended_stops_no_payment_and_no_reader() {
    let mut shape = Shape::of(4).with_liar(0);
    let rates = LaneRates { bytes_per_s: Some(100_000), ..LaneRates::default() };
    shape.rules.lane_rates.insert(ValidatorId(0), rates);
    let mut cluster = Cluster::of(shape);
    let payment = cluster.lie(0, [Lie::MendedJunk]).run_for(2 * SECOND).submit_any(1, 300);
    assert!(cluster.run_for(3 * SECOND).is_saved(payment));

    cluster.kill(0).run_until_quiet().read_everything();
    assert!(slots_judged(&cluster, 2, Judged::Mended).len() > 20);
    assert_eq!(cluster.invalid_slots(), []);
}
