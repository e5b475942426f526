//! Once an archive is back, all goes on with no operator and no new block.

use tidelog_core::Slot;
use tidelog_store::{Disk, Maintenance, Settings, Store};

use crate::{
    history::{History, decide, record, settings, vote},
    machine::{Machine, archive_step, produce, tidy},
};

/// Votes for one more batch of `size` bytes, and has it ordered.
fn add(store: &Store, history: &mut History, size: usize) {
    let batches = [history.disperse(0, size)];
    store.commit(&vote(&batches)).unwrap();
    store.commit(&decide(&history.order(&batches))).unwrap();
}

/// A validator whose chunk store has filled while its bucket was down, and that bucket.
fn filled(batch_size: usize) -> (Machine, Store, History, Machine) {
    let machine =
        Machine::new(Settings { chunk_budget: 320_000, segment_bytes: 10_000, ..settings() });
    let (bucket, mut history) = (Machine::new(settings()), History::new());
    let (store, _) =
        Store::open(machine.disk.clone(), bucket.archive.clone(), machine.settings).unwrap();
    bucket.archive.set_down(true);
    while store.has_room_for_chunks() {
        add(&store, &mut history, batch_size);
        tidy(&store).unwrap();
    }
    (machine, store, history, bucket)
}

fn assert_has_all(store: &Store, history: &History) {
    for (slot, batch) in (0..).zip(&history.slots) {
        assert_eq!(produce(store, batch, slot).as_ref(), Some(&batch.chunk), "slot {slot}");
    }
}

#[test]
fn a_full_chunk_store_empties_whatever_the_size_of_its_chunks() {
    for size in (1000..20_000).step_by(1500) {
        let (_, store, history, bucket) = filled(size);
        bucket.archive.set_down(false);
        tidy(&store).unwrap();
        assert!(store.has_room_for_chunks(), "with batches of {size} bytes");
        assert_has_all(&store, &history);
    }
}

#[test]
fn chunks_leave_a_full_disk_and_a_power_cut_meanwhile_loses_none() {
    [true, false].into_iter().for_each(cut_the_power_at_each_write_of_an_eviction);
}

fn cut_the_power_at_each_write_of_an_eviction(has_reserve: bool) {
    for changes in 0.. {
        let (machine, store, history, bucket) = filled(18_000);
        if !has_reserve {
            machine.disk.free_reserve().unwrap();
        }
        machine.disk.leave_room(0);
        store.commit(&record("any", "thing")).unwrap_err();
        bucket.archive.set_down(false);
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        let has_evicted = store.maintain(Maintenance::Chunks).unwrap_or(false);
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        if !has_reserve {
            machine.disk.leave_room(50_000);
        }
        let opened = Store::open(machine.disk.clone(), bucket.archive.clone(), machine.settings);
        assert_has_all(&opened.unwrap().0, &history);
        if has_ended {
            return assert!(has_evicted);
        }
    }
}

#[test]
fn chunks_are_not_uploaded_again_while_there_is_no_room_to_delete_them() {
    let (machine, store, history, bucket) = filled(18_000);
    machine.disk.set_full(true);
    bucket.archive.set_down(false);
    let uploaded = || {
        (0..20).for_each(|_| drop(store.maintain(Maintenance::Chunks)));
        store.health().archived_bytes
    };
    let once = uploaded();
    assert!(once > 0 && uploaded() == once);
    machine.disk.set_full(false);
    tidy(&store).unwrap();
    assert!(store.has_room_for_chunks());
    assert_has_all(&store, &history);
}

#[test]
fn a_log_is_thinned_into_an_archive_on_the_same_full_disk() {
    let budget = Settings { segment_bytes: 500_000, log_budget: Some(4_000_000), ..settings() };
    let (machine, history) = (Machine::new(budget), History::of(20, 100_000));
    let store = machine.open();
    store.log().append(&history.entries(0..40)).unwrap();
    store.maintain(Maintenance::Chunks).unwrap();
    machine.disk.leave_room(0);
    (0..100).for_each(|_| drop(archive_step(&store)));
    assert!(store.health().thinned_below > Slot(0));
    store.commit(&record("any", "thing")).unwrap();
    assert_has_all(&store, &history);
}

#[test]
fn chunks_leave_a_full_disk_that_has_no_reserve() {
    let (machine, store, history, bucket) = filled(18_000);
    machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(0);
    store.commit(&record("any", "thing")).unwrap_err();
    bucket.archive.set_down(false);
    tidy(&store).unwrap();
    store.reopen().unwrap();
    store.commit(&record("any", "thing")).unwrap();
    assert_has_all(&store, &history);

    let fsck = || {
        let (disk, archive) = (machine.disk.clone(), bucket.archive.clone());
        tidelog_store::fsck(disk, archive, machine.settings, |_, _| ()).unwrap()
    };
    assert!(store.chunk_losses() == 0 && fsck().is_clean());
    bucket.disk.remove(&bucket.files_in("archive/spilled/")[0]).unwrap();
    assert!(fsck().has_losses(), "the catalogue lacks the first pack");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_start_moves_chunks_off_a_full_disk_that_has_no_reserve() {
    let (machine, _, _, bucket) = filled(18_000);
    machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(0);
    bucket.archive.set_down(false);
    let opened = Store::open(machine.disk, bucket.archive, machine.settings);
    assert!(opened.is_ok(), "known issue: such a start can move only the log");
}

#[test]
fn the_segments_of_an_append_that_has_filled_the_disk_count_towards_thinning() {
    let budget = Settings { segment_bytes: 500_000, log_budget: Some(4_000_000), ..settings() };
    let (machine, history) = (Machine::new(budget), History::of(25, 100_000));
    let store = machine.open();
    store.log().append(&history.entries(0..28)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.health().thinned_below, Slot(0));
    machine.disk.leave_room(1_000_000);
    store.log().append(&history.entries(28..50)).unwrap_err();
    machine.disk.leave_room(0);
    (0..100).for_each(|_| drop(archive_step(&store)));
    store.commit(&record("any", "thing")).unwrap();
}
