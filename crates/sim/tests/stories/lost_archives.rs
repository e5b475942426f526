//! Validators whose disks are sound, and whose archives are not the ones that they wrote to (rule S9).

use tidelog_core::Slot;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, Held};

use crate::SECOND;

/// Four validators that have thinned most of the log into their archives.
fn thinned() -> Cluster {
    thinned_of(Shape::of(4))
}

pub fn thinned_of(shape: Shape) -> Cluster {
    let shape = Shape { chunk_budget: 256_000, log_budget: Some(32_000), ..shape };
    let mut cluster = Cluster::of(shape);
    for at in (0..4).cycle().take(200) {
        let request = cluster.submit_any(at, 8000);
        cluster.run_until("a receipt", |cluster| cluster.is_saved(request));
    }
    cluster.run_until_quiet().run_for(30 * SECOND);
    cluster
}

fn archived_bytes(cluster: &Cluster, of: u16) -> u64 {
    let files = cluster.disk(of).files().into_iter();
    files.filter(|(path, _)| path.starts_with("archive/log")).map(|(_, size)| size).sum()
}

/// Stops a validator and gives it an empty archive, as on a new volume or bucket.
fn empty_archive(cluster: &mut Cluster, id: u16) {
    cluster.corrupt(id, "archive", 0);
    for path in cluster.disk(id).files().into_keys().filter(|path| path.starts_with("archive/")) {
        cluster.disk(id).remove(&path).unwrap();
    }
}

/// Starts a validator with an empty archive, and waits for the cue and no longer.
fn lose_archive(cluster: &mut Cluster, id: u16) {
    empty_archive(cluster, id);
    cluster.start(id).run_until("it to be restored", |cluster| cluster.is_restored(id));
}

/// Its index says which slots it has thinned, and one listing shows that they are gone.
#[test]
fn a_validator_that_has_lost_its_archive_is_not_restored_without_it() {
    let mut cluster = thinned();
    let before = archived_bytes(&cluster, 0);
    lose_archive(&mut cluster, 0);
    let log = cluster.stores(0).store().log();
    for slot in (0..log.len().0).map(Slot) {
        assert_ne!(log.read(slot).unwrap(), Some(Held::Damaged), "it says that it is restored");
    }
    let after = archived_bytes(cluster.run_for(30 * SECOND), 0);
    assert!(after > before / 2, "it has archived {after} of {before} bytes");
}

/// Nobody lies, and each validator is harmed only when all say that they are restored.
#[test]
fn archives_that_are_lost_in_turn_lose_nothing_that_was_saved() {
    let mut cluster = thinned();
    (0..3).for_each(|id| lose_archive(&mut cluster, id));
    cluster.run_until_quiet().read_everything();
}

/// The control: the same with whole disks.
#[test]
fn thinned_disks_that_are_replaced_in_turn_lose_nothing_that_was_saved() {
    let mut cluster = thinned();
    (0..3).for_each(|id| _ = cluster.replace_disk(id));
    cluster.run_until_quiet().read_everything();
}

/// All that it has ever thinned is then to be repaired, which can be far more than its disk holds.
#[test]
fn repairs_wait_for_an_archive_that_takes_nothing_and_do_not_fill_the_disk() {
    const BUDGET: u64 = 4_000_000;
    const ONE_RECALL: u64 = 16 << 20;
    let mut cluster = Cluster::of(Shape { log_budget: Some(BUDGET), ..Shape::of(4) });
    for at in (0..4).cycle().take(70) {
        let request = cluster.submit_any(at, 900_000);
        cluster.run_until("a receipt", |cluster| cluster.is_saved(request));
    }
    let end = cluster.run_until_quiet().ordered();
    empty_archive(&mut cluster, 0);
    cluster.disk(0).fail_writes(Some("archive/"));
    let health = cluster.start(0).run_for(30 * SECOND).stores(0).store().health();
    assert!(health.log_bytes < BUDGET + ONE_RECALL && health.damaged_slots > 0, "{health:?}");

    // A reader is served all the same, and what is recalled for it does not fill the disk either.
    let health = cluster.read_back(0, end).stores(0).store().health();
    assert!(health.log_bytes < BUDGET + 3 * ONE_RECALL && health.damaged_slots > 0, "{health:?}");

    cluster.disk(0).fail_writes(None);
    cluster.run_until("it to be restored", |cluster| cluster.is_restored(0));
}
