//! Once an archive is back, all goes on with no operator and no new block.

use tidelog_core::Slot;
use tidelog_store::{Disk, Maintenance, Result, Settings, Store};

use crate::{
    cue::STEPS_TO_SCRUB,
    history::{History, decide, record, settings, vote},
    machine::{Machine, archive_step, produce, tidy},
};

/// Votes for one more batch of `size` bytes, and has it ordered.
fn add(store: &Store, history: &mut History, size: usize) {
    let batches = [history.disperse(0, size)];
    store.commit(&vote(&batches)).unwrap();
    store.commit(&decide(&history.order(&batches))).unwrap();
}

/// A new validator whose bucket is down, and that bucket.
fn in_an_outage() -> (Machine, Store, History, Machine) {
    let machine =
        Machine::new(Settings { chunk_budget: 320_000, segment_bytes: 10_000, ..settings() });
    let bucket = Machine::new(settings());
    let (store, _) =
        Store::open(machine.disk.clone(), bucket.archive.clone(), machine.settings).unwrap();
    bucket.archive.set_down(true);
    (machine, store, History::new(), bucket)
}

/// The same, once its chunk store has filled.
fn filled(batch_size: usize) -> (Machine, Store, History, Machine) {
    let (machine, store, mut history, bucket) = in_an_outage();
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
fn chunks_of_thinned_slots_leave_room_to_vote_while_a_bucket_is_down() {
    let budget = Settings { chunk_budget: 640_000, segment_bytes: 10_000, ..settings() };
    let votes_after = |batches: u64| {
        let machine = Machine::new(Settings { log_budget: Some(64_000), ..budget });
        machine.archive.set_remote();
        let (store, mut history) = (machine.open(), History::new());
        for slot in 0..batches {
            add(&store, &mut history, 4000);
            store.log().append(&history.entries(slot..slot + 1)).unwrap();
            tidy(&store).unwrap();
        }
        machine.archive.set_down(true);
        while store.has_room_for_chunks() {
            add(&store, &mut history, 4000);
            tidy(&store).unwrap();
        }
        machine.archive.set_down(false);
        tidy(&store).unwrap();
        assert_has_all(&store, &history);
        history.slots.len() as u64 - batches
    };
    let (new, used) = (votes_after(0), votes_after(250));
    assert!(used > new * 3 / 4, "{used} votes, against {new} with an empty store");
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
    [None, Some(50_000), Some(0)].into_iter().for_each(upload_once_and_go_on_with);
}

/// With a limit on its `room`, the disk has no reserve either.
fn upload_once_and_go_on_with(room: Option<u64>) {
    let (machine, store, history, bucket) = filled(18_000);
    machine.disk.set_full(true);
    bucket.archive.set_down(false);
    let uploaded = || {
        (0..20).for_each(|_| drop(store.maintain(Maintenance::Chunks)));
        store.health().uploaded_bytes
    };
    let once = uploaded();
    assert!(once > 0 && uploaded() == once);
    machine.disk.set_full(false);
    if let Some(room) = room {
        machine.disk.free_reserve().unwrap();
        machine.disk.leave_room(room);
    }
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
    assert_eq!(store.chunk_losses(), 0);
    assert_lists_its_first_pack(&machine, &bucket);
}

fn assert_lists_its_first_pack(machine: &Machine, bucket: &Machine) {
    let fsck = || {
        let (disk, archive) = (machine.disk.clone(), bucket.archive.clone());
        tidelog_store::fsck(disk, archive, machine.settings, |_, _| ()).unwrap()
    };
    assert!(fsck().is_clean());
    bucket.disk.remove(&bucket.files_in("archive/spilled/")[0]).unwrap();
    assert!(fsck().has_losses(), "the catalogue lacks the first pack");
}

/// Takes all room and the reserve from a stopped validator, and brings its bucket back.
fn without_room(machine: &Machine, bucket: &Machine) -> impl Fn() -> Result<Store> {
    machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(0);
    bucket.archive.set_down(false);
    || Ok(Store::open(machine.disk.clone(), bucket.archive.clone(), machine.settings)?.0)
}

#[test]
fn a_start_moves_chunks_off_a_full_disk_that_has_no_reserve() {
    for size in [3000, 18_000] {
        let (machine, _, history, bucket) = filled(size);
        let store = without_room(&machine, &bucket)().unwrap();
        assert_has_all(&store, &history);
        tidy(&store).unwrap();
        store.commit(&record("any", "thing")).unwrap();
        assert_eq!((store.chunk_losses(), store.health().damaged_files), (0, vec![]));

        (0..STEPS_TO_SCRUB).for_each(|_| drop(archive_step(&store)));
        assert_lists_its_first_pack(&machine, &bucket);
    }
}

#[test]
fn a_start_without_room_deletes_no_chunks_while_its_bucket_is_down() {
    let (machine, _, _, bucket) = filled(18_000);
    let (start, segments) = (without_room(&machine, &bucket), machine.files_in("chunks/0"));
    bucket.archive.set_down(true);
    assert!(start().is_err_and(|error| error.is_for_want_of_room()));
    assert_eq!(machine.files_in("chunks/0"), segments);
}

#[test]
fn a_power_cut_at_any_write_of_a_start_that_moves_chunks_loses_none() {
    for changes in 0.. {
        let (machine, _, history, bucket) = filled(18_000);
        let start = without_room(&machine, &bucket);
        machine.disk.cut_power_after(changes);
        let has_started = start().is_ok();
        machine.disk.power_cut();
        assert_has_all(&start().unwrap(), &history);
        if has_started {
            return;
        }
    }
}

#[test]
fn chunks_leave_a_full_disk_without_a_reserve_though_the_oldest_is_unordered() {
    let (machine, store, mut history, bucket) = in_an_outage();
    bucket.archive.set_remote();
    let unordered = history.disperse(1, 18_000);
    store.commit(&vote(std::slice::from_ref(&unordered))).unwrap();
    while store.has_room_for_chunks() {
        add(&store, &mut history, 18_000);
    }
    drop(store);
    let store = without_room(&machine, &bucket)().unwrap();
    tidy(&store).unwrap();
    assert!(store.has_chunk(&unordered.header) && store.has_room_for_chunks());
    assert_has_all(&store, &history);
    store.commit(&record("any", "thing")).unwrap();

    // The emptied segments must not go on passing for damage once the validator has taken over.
    let mut commit = record("any", "other");
    commit.take_over_chunk_losses(store.chunk_losses());
    store.commit(&commit).unwrap();
    assert_eq!(store.health().damaged_files, Vec::<String>::new());
    drop(store);
    let (disk, archive) = (machine.disk.clone(), bucket.archive.clone());
    let report = tidelog_store::fsck(disk, archive, machine.settings, |_, _| ()).unwrap();
    assert!(report.is_clean(), "{report:?}");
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
