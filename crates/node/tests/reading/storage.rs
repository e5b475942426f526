//! Whatever the stores have moved, thinned or lost, the log can still be read.

use std::time::Duration;

use tidelog_core::Slot;
use tidelog_protocol::retrieval::{Input, Task};
use tidelog_protocol::wire::retrieval::{Answer, Holding};
use tidelog_store::{Disk, Held};

use crate::cluster::{Cluster, seconds};
use crate::validator::{Manner, call_all_invalid};

/// Seven validators whose chunk stores hold some sixty batches of 12 KB.
fn small_stores(log_budget: Option<u64>) -> Cluster {
    Cluster::with_stores(7, |settings| {
        (settings.chunk_budget, settings.log_budget) = (300_000, log_budget);
    })
}

fn give_chunks_only(answer: &mut Answer) {
    if let Answer::Holdings(holdings) = answer
        && matches!(holdings[0], Holding::Whole(_))
    {
        holdings.fill(Holding::Missing);
    }
}

fn holds_chunk(cluster: &Cluster, index: usize, slot: Slot) -> bool {
    cluster[index].store().chunk(&cluster.log[slot.0 as usize].0, slot).unwrap().is_some()
}

#[test]
fn a_wiped_validator_restores_its_chunks_and_serves_them() {
    let mut cluster = small_stores(None);
    cluster[6].manner = Manner::Away;
    cluster.grow(40, 12_000).run_for(seconds(5));
    assert!(!holds_chunk(&cluster, 1, Slot(0)), "so that it must be coded again");
    cluster[0].wipe();
    cluster.bring_back(0).run_for(seconds(5)).assert_has_log(0);

    (3..6).for_each(|index| cluster[index].manner = Manner::Away);
    (0..3).for_each(|index| cluster[index].manner = Manner::Lying(give_chunks_only));
    cluster.bring_back(6).run_for(seconds(15)).assert_has_log(6);
}

#[test]
fn the_first_slot_is_read_after_all_have_thinned_it_and_f_are_gone() {
    let mut cluster = small_stores(Some(400_000));
    cluster.grow(40, 12_000).run_for(seconds(5));
    assert!((0..7).all(|index| cluster[index].stores.read(Slot(0)).is_none()));

    (1..3).for_each(|index| cluster[index].manner = Manner::Away);
    cluster.tell(0, Input::Recall(Slot(0)..Slot(u64::MAX))).run_for(seconds(5)).assert_has_log(0);
}

/// Has an earlier program release these validators from the whole log.
fn release(cluster: &mut Cluster, validators: std::ops::Range<usize>) {
    let end = cluster.end();
    validators.for_each(|index| cluster[index].upgrade_after_release(end));
}

#[test]
fn a_laggard_learns_that_a_batch_is_invalid_after_its_chunks_were_released() {
    let mut cluster = small_stores(None);
    cluster[0].manner = Manner::Away;
    let invalid = cluster.disperse_garbage(1);
    release(cluster.grow(40, 12_000).run_for(seconds(5)), 1..7);
    assert!((0..7).all(|index| !holds_chunk(&cluster, index, invalid)));

    cluster.bring_back(0).run_for(seconds(5)).assert_has_log(0);
}

#[test]
fn a_search_for_evidence_ends_though_the_chunks_were_released() {
    let mut cluster = small_stores(Some(400_000));
    let invalid = cluster.disperse_garbage(1);
    release(cluster.grow(40, 12_000).run_for(seconds(5)), 0..7);
    assert!((0..7).all(|index| !holds_chunk(&cluster, index, invalid)));

    cluster.tell(0, Input::RecallEvidence(invalid)).run_for(seconds(15));
    assert_eq!(cluster[0].recalled[&invalid].batch, None);
}

#[test]
fn liars_that_give_a_verdict_and_no_chunk_do_not_end_a_search_for_evidence() {
    let mut cluster = small_stores(None);
    // It needs its own chunk too.
    cluster.voters = vec![0, 5, 6];
    (1..7).for_each(|index| cluster[index].reads = false);
    let invalid = cluster.disperse_garbage(1);
    cluster.order();
    cluster.run_for(seconds(5));
    (1..3).for_each(|index| cluster[index].manner = Manner::Lying(call_all_invalid));

    cluster.tell(0, Input::RecallEvidence(invalid)).run_for(seconds(15));
    assert!(cluster[0].recalled[&invalid].evidence.is_some());
}

#[test]
fn voters_keep_the_chunks_of_an_invalid_batch_that_they_have_judged() {
    let mut cluster = small_stores(None);
    // Two of the quorum vote and vanish, and one of the three that remain reads nothing.
    cluster.voters = vec![2, 3, 4];
    [0, 1, 5, 6].into_iter().for_each(|index| cluster[index].manner = Manner::Away);
    cluster[4].stuck_appends = Some(Vec::new());
    cluster.disperse_garbage(6);
    cluster.grow(40, 12_000).run_for(seconds(5)).assert_has_log(2);

    cluster.bring_back(0).run_for(seconds(15)).assert_has_log(0);
}

#[test]
fn damage_is_never_served_and_is_repaired_from_peers() {
    let mut cluster = Cluster::with_stores(4, |settings| settings.segment_bytes = 20_000);
    cluster.grow(60, 3_000).run_for(seconds(2));
    let files = cluster[0].disk.files();
    for folder in ["log/", "blocks/"] {
        let is_segment = |path: &&String| path.starts_with(folder) && path.contains('0');
        let path = files.keys().find(is_segment).unwrap();
        cluster[0].disk.flip_bit(path, 8 * 300);
    }
    cluster[0].restart();
    assert_eq!(cluster[0].stores.read(Slot(0)), None);

    cluster.bring_back(0).run_for(seconds(5));
    cluster[0].recalled.clear();
    cluster.assert_has_log(0);
    assert_eq!(cluster[0].store().blocks().first_gap(), None);
    assert!(cluster[0].store().health().damaged_files.len() >= 2);
}

#[test]
fn readers_of_slots_here_and_there_leave_no_pile_of_packs_in_an_archive_that_is_restored() {
    let mut cluster = Cluster::with_stores(4, |settings| {
        (settings.log_budget, settings.segment_bytes) = (Some(1_000_000), 8000);
    });
    cluster.grow(600, 1000).run_for(seconds(5));
    // More slots come before these than a repair takes at once.
    let read = Vec::from_iter((0..160).map(|step| Slot(1100 + step * 37 % 160)));
    assert!(cluster[0].store().log().thinned_below() > Slot(1260));
    let archive = cluster[0].archive.clone();
    archive.files().into_keys().for_each(|path| archive.remove(&path).unwrap());
    cluster[0].restart();
    cluster[0].keep_house();

    // The repair in order is under way, and its first slots wait for their verdicts.
    cluster[0].stuck_judging = Some(Vec::new());
    cluster.bring_back(0).run_for(seconds(5));
    let in_order = cluster[0].stuck_judging.take().unwrap();
    for slot in &read {
        assert!(cluster[0].store().log().needs_repair(*slot));
        cluster.tell(0, Input::Recall(*slot..slot.next())).run_for(Duration::from_millis(500));
        assert_eq!(cluster[0].recalled[slot].batch, cluster.log[slot.0 as usize].1);
    }
    let now = cluster.now;
    in_order.into_iter().for_each(|job| cluster[0].perform(now, job));
    cluster.grow(300, 1000);

    let store = cluster[0].store();
    assert_eq!(store.log().first_damaged(), None);
    assert!(read.iter().all(|slot| store.log().needs_archive(*slot)));
    let most = read.iter().map(|slot| store.archive_place(*slot).unwrap().packs.len()).max();
    assert!(most <= Some(5), "{most:?} packs lie over one slot");
}

/// Readers search for the chunks of unclean batches while no checkpoint can be had.
#[test]
fn searches_for_evidence_leave_no_packs_that_span_the_log() {
    let mut cluster = Cluster::with_stores(4, |settings| {
        (settings.log_budget, settings.segment_bytes) = (Some(1_000_000), 24_000);
    });
    cluster.grow(275, 1000);
    for _ in 0..160 {
        cluster.disperse_garbage(1);
        cluster.order();
    }
    cluster.grow(300, 1000).run_for(seconds(5));
    let read = Vec::from_iter((0..160).map(|step| Slot(1100 + step * 37 % 160)));
    assert!(cluster[0].store().log().thinned_below() > Slot(1260));
    let archive = cluster[0].archive.clone();
    archive.files().into_keys().for_each(|path| archive.remove(&path).unwrap());
    cluster[0].restart();
    cluster[0].keep_house();

    cluster[0].stuck_judging = Some(Vec::new());
    cluster.bring_back(0).run_for(seconds(5));
    let in_order = cluster[0].stuck_judging.take().unwrap();
    for slot in &read {
        assert!(cluster[0].store().log().needs_repair(*slot));
        cluster.tell(0, Input::RecallEvidence(*slot)).run_for(Duration::from_millis(500));
        assert!(cluster[0].recalled[slot].evidence.is_some());
    }
    let now = cluster.now;
    in_order.into_iter().for_each(|job| cluster[0].perform(now, job));
    cluster.grow(300, 1000);

    let store = cluster[0].store();
    assert_eq!(store.log().first_damaged(), None);
    let most = read.iter().map(|slot| store.archive_place(*slot).unwrap().packs.len()).max();
    assert!(most <= Some(5), "{most:?} packs lie over one slot");
}

#[test]
fn a_power_cut_loses_nothing_that_was_called_retrieved() {
    let mut cluster = Cluster::new(4);
    cluster.grow(10, 3_000);
    let retrieved = cluster[0].retrieved();
    cluster[0].disk.power_cut();
    cluster[0].restart();
    assert!(cluster[0].retrieved() >= retrieved && retrieved > Slot(0));
    cluster.bring_back(0).run_for(seconds(3)).assert_has_log(0);
}

/// Rule S7. Ordering goes on meanwhile, so nothing compares the log with what the journal knows.
#[test]
fn a_log_that_is_cut_back_while_it_runs_counts_as_slots_to_restore() {
    let mut cluster = Cluster::new(4);
    cluster.grow(5, 3_000).run_for(seconds(2));
    cluster[0].stuck_appends = Some(Vec::new());
    cluster.grow(1, 3_000).run_for(seconds(2));
    assert_eq!(cluster[0].retrieved(), Slot(20));

    // An append fails, and opening the log again finds it gone.
    let (now, appends) = (cluster.now, cluster[0].stuck_appends.take().unwrap());
    cluster[0].disk.set_full(true);
    appends.into_iter().for_each(|job| cluster[0].perform(now, job));
    cluster[0].disk.set_full(false);
    for path in cluster[0].disk.files().into_keys().filter(|path| path.starts_with("log/")) {
        cluster[0].disk.remove(&path).unwrap();
    }
    cluster[0].stuck_judging = Some(Vec::new());
    assert_eq!(cluster.run_for(seconds(5))[0].retrieved(), Slot(0));
    assert_eq!(cluster[0].store().health().lost_slots(Slot(0)), 20);

    cluster[0].restart();
    assert_eq!(cluster[0].store().health().lost_slots(Slot(0)), 24, "as far as its blocks go");
    cluster.bring_back(0).run_for(seconds(10)).assert_has_log(0);
    assert_eq!(cluster[0].store().health().lost_slots(cluster.end()), 0);
}

/// No new block comes, so there is no append whose outcome could tell of it.
#[test]
fn a_log_that_is_cut_back_by_another_write_than_an_append_is_retrieved_again() {
    let mut cluster = Cluster::new(4);
    cluster.grow(3, 3_000).run_for(seconds(2));
    let (disk, log) = (&cluster[0].disk, cluster[0].store().log());
    let Ok(Some(Held::Whole(first))) = log.read(Slot(0)) else { panic!("it is not retrieved") };
    disk.set_full(true);
    assert!(log.repair(&[first]).is_err());
    disk.set_full(false);
    for path in disk.files().into_keys().filter(|path| path.starts_with("log/")) {
        disk.remove(&path).unwrap();
    }
    log.repair(&[]).unwrap();
    assert_eq!(log.len(), Slot(0));

    cluster.run_for(seconds(10));
    assert_eq!(cluster[0].store().log().len(), cluster.end());
}

/// Each slot that is recalled is first looked up in the own stores.
#[test]
fn looking_up_a_thinned_slot_takes_a_few_reads_however_long_the_log() {
    let mut cluster = Cluster::with_stores(4, |settings| settings.log_budget = Some(100_000));
    cluster.grow(130, 1000).run_for(seconds(5));
    let validator = &cluster[0];
    assert!(validator.store().log().thinned_below() > Slot(400));
    let wanted = (0..).map(Slot).zip(cluster.log.iter().map(|it| it.0)).skip(300).take(100);
    let before = validator.disk.reads();
    validator.stores.perform(Task::LookUp(wanted.collect()));
    let reads = validator.disk.reads() - before;
    assert!(reads <= 500, "100 slots took {reads} reads");
}
