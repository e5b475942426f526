//! A start must get out of a disk that has no room at all.

use std::{os::unix::fs::MetadataExt, sync::Arc};

use tidelog_core::Slot;
use tidelog_store::{Archive, Disk, FolderDisk, Result, Settings, Store};

use crate::{
    history::{History, record, settings},
    machine::{Machine, archive_step, produce, tidy},
    whole_log::BUDGET,
};

/// A validator with a log of 6 MB and no budget, which was killed after a write had found its disk full.
fn filled() -> (Machine, History) {
    filled_with(History::of(31, 100_000))
}

fn filled_with(history: History) -> (Machine, History) {
    let machine = Machine::new(Settings { segment_bytes: 500_000, ..settings() });
    let store = machine.open();
    store.log().append(&history.entries(0..60)).unwrap();
    tidy(&store).unwrap();
    machine.disk.leave_room(0);
    store.log().append(&history.entries(60..62)).unwrap_err();
    store.commit(&record("any", "thing")).unwrap_err();
    (machine, history)
}

fn start_with_a_budget(machine: &Machine, archive: Arc<dyn Archive>) -> Result<Store> {
    let settings = Settings { log_budget: Some(BUDGET), ..machine.settings };
    Store::open(machine.disk.clone(), archive, settings).map(|(store, _)| store)
}

fn assert_goes_on(store: &Store, history: &History) {
    store.commit(&record("any", "thing")).unwrap();
    store.log().append(&history.entries(60..62)).unwrap();
    tidy(store).unwrap();
    assert!(store.log().has_room() && store.health().lost_slots(Slot(62)) == 0);
    for (slot, batch) in (0..).zip(&history.slots) {
        assert_eq!(produce(store, batch, slot).as_ref(), Some(&batch.chunk), "at slot {slot}");
    }
}

#[test]
fn a_validator_on_a_full_disk_starts_so_that_it_can_thin_its_log() {
    for has_bucket in [true, false] {
        let (machine, history) = filled();
        let archive =
            if has_bucket { Machine::new(settings()).archive } else { machine.archive.clone() };
        assert_goes_on(&start_with_a_budget(&machine, archive).unwrap(), &history);
    }
}

#[test]
fn starts_that_can_make_no_room_do_not_use_up_the_reserve() {
    let ((machine, history), bucket) = (filled(), Machine::new(settings()).archive);
    bucket.set_down(true);
    for has_budget in [false, true, false, true] {
        let store = match has_budget {
            true => start_with_a_budget(&machine, bucket.clone()).unwrap(),
            false => machine.open(),
        };
        let filling = (0..10_000).try_for_each(|_| store.commit(&record("any", "thing")));
        assert!(filling.is_err(), "votes may take the room of the reserve");
    }
    bucket.set_down(false);
    assert_goes_on(&start_with_a_budget(&machine, bucket).unwrap(), &history);
}

#[test]
fn a_power_cut_at_any_write_of_such_a_start_loses_nothing() {
    let (filled, history) = filled();
    for changes in (0..).step_by(5) {
        let (machine, bucket) = (filled.snapshot(), Machine::new(settings()).archive);
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        start_with_a_budget(&machine, bucket.clone()).ok();
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        assert_goes_on(&start_with_a_budget(&machine, bucket).unwrap(), &history);
        if has_ended {
            break;
        }
    }
}

fn without_a_reserve((machine, history): (Machine, History)) -> (Machine, History) {
    machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(0);
    (machine, history)
}

#[test]
fn a_start_gets_out_of_a_disk_that_was_full_before_it_had_a_reserve() {
    let (machine, history) = without_a_reserve(filled());
    let store = start_with_a_budget(&machine, Machine::new(settings()).archive).unwrap();
    assert_goes_on(&store, &history);
    assert_eq!(store.health().damaged_files, [""; 0]);
}

#[test]
fn it_deletes_nothing_for_that_if_the_archive_fails_or_the_segment_is_damaged() {
    for is_damaged in [false, true] {
        let ((machine, history), bucket) =
            (without_a_reserve(filled()), Machine::new(settings()).archive);
        bucket.set_down(!is_damaged);
        if is_damaged {
            machine.corrupt("log/0", &history.slots[0].bytes);
        }
        let before = machine.files_in("log/0");
        let refusal = start_with_a_budget(&machine, bucket).err().unwrap();
        assert!(refusal.to_string().contains("make room on the disk"), "{refusal}");
        assert_eq!(machine.files_in("log/0"), before);
    }
}

#[test]
fn a_power_cut_at_any_write_of_a_start_without_a_reserve_loses_no_chunk() {
    let (filled, history) = without_a_reserve(filled());
    for changes in 0.. {
        let (machine, bucket) = (filled.snapshot(), Machine::new(settings()).archive);
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        start_with_a_budget(&machine, bucket.clone()).ok();
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        machine.disk.leave_room(LITTLE_ROOM);
        let store = start_with_a_budget(&machine, bucket).unwrap();
        for (slot, batch) in (0..60).zip(&history.slots) {
            let chunk = produce(&store, batch, slot);
            assert_eq!(chunk.as_ref(), Some(&batch.chunk), "slot {slot}, write {changes}");
        }
        if has_ended {
            break;
        }
    }
}

/// All validators may fill their disks at the same slot, so none may count on a repair by the others.
#[test]
fn nor_does_it_leave_a_slot_to_repair_if_the_operator_then_makes_room_and_lifts_the_budget() {
    let (filled, history) = without_a_reserve(filled_with(History::partly_unclean(31, 100_000)));
    for changes in 0.. {
        let (machine, bucket) = (filled.snapshot(), Machine::new(settings()).archive);
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        start_with_a_budget(&machine, bucket.clone()).ok();
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        machine.disk.leave_room(100_000_000);
        let (store, _) = Store::open(machine.disk.clone(), bucket, machine.settings).unwrap();
        for slot in 0..60 {
            let recoding = store.log().recoding(Slot(slot)).unwrap();
            assert!(recoding == history.entry(slot).recoding, "slot {slot}, write {changes}");
        }
        assert_eq!(store.log().first_damaged(), None, "write {changes}");
        if has_ended {
            break;
        }
    }
}

#[test]
fn nor_if_the_power_cut_tears_both_copies_of_the_manifest_that_it_overwrites() {
    let (filled, history) = without_a_reserve(filled_with(History::partly_unclean(31, 100_000)));
    let manifest = |machine: &Machine| machine.disk.read("log/manifest", 0, 1000).unwrap();
    let has_overwritten = |changes| {
        let (machine, bucket) = (filled.snapshot(), Machine::new(settings()).archive);
        machine.disk.cut_power_after(changes);
        start_with_a_budget(&machine, bucket.clone()).ok();
        (manifest(&machine) != manifest(&filled)).then_some((machine, bucket))
    };
    let (machine, bucket) = (0..).find_map(has_overwritten).unwrap();
    machine.disk.power_cut();
    machine.disk.write("log/manifest", 0, &vec![0xa5; manifest(&machine).len()]).unwrap();
    machine.disk.leave_room(LITTLE_ROOM);
    let store = start_with_a_budget(&machine, bucket).unwrap();
    for slot in 0..60 {
        assert!(store.log().recoding(Slot(slot)).unwrap() == history.entry(slot).recoding);
    }
    assert_eq!(store.log().first_damaged(), None);
}

fn filled_by_an_earlier_release() -> (Machine, History) {
    let (filled, history) = without_a_reserve(filled());
    let earlier = [&b"tidelog\0"[..], &2u32.to_le_bytes()].concat();
    let sum = crc32fast::hash(&[&[0; 8][..], &earlier].concat()).to_le_bytes();
    filled.disk.write("owner", 0, &[&earlier[..], &sum].concat()).unwrap();
    filled.disk.sync("owner").unwrap();
    (filled, history)
}

/// They would take the new packs for lost.
#[test]
fn such_a_start_keeps_earlier_releases_out_before_it_archives_anything() {
    let (filled, _) = filled_by_an_earlier_release();
    for changes in 0.. {
        let (machine, bucket) = (filled.snapshot(), Machine::new(settings()));
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        start_with_a_budget(&machine, bucket.archive.clone()).ok();
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        let format = machine.disk.read("owner", 8, 4).unwrap()[0];
        assert!(format == 5 || bucket.files_in("archive/").is_empty(), "write {changes}");
        if format == 5 || has_ended {
            break;
        }
    }
}

#[test]
fn a_power_cut_that_tears_the_new_version_does_not_leave_it_waiting_for_room() {
    let (machine, history) = filled_by_an_earlier_release();
    machine.disk.write("owner", 8, &4u32.to_le_bytes()).unwrap();
    let store = start_with_a_budget(&machine, Machine::new(settings()).archive).unwrap();
    assert_goes_on(&store, &history);
}

#[test]
fn it_deletes_nothing_on_a_disk_where_that_would_free_no_room() {
    let (machine, _) = without_a_reserve(filled());
    machine.disk.set_full(true);
    let before = machine.files_in("log/0");
    assert!(start_with_a_budget(&machine, Machine::new(settings()).archive).is_err());
    assert_eq!(machine.files_in("log/0"), before);
}

#[test]
fn its_health_tells_of_a_full_disk_before_any_write_fails() {
    let machine = Machine::new(settings());
    let store = machine.open();
    assert!(store.health().free_bytes > 50_000_000);
    machine.disk.leave_room(1000);
    tidy(&store).unwrap();
    assert_eq!(store.health().free_bytes, 1000);
}

/// Less than the reserve of a [`filled`] validator, and enough for it to go on.
const LITTLE_ROOM: u64 = 3_000_000;

#[test]
fn a_folder_that_has_no_reserve_yet_goes_on_with_less_room_than_one_would_take() {
    // So it is after an upgrade, after a copy, and once somebody has deleted the reserve.
    let (machine, history) = filled();
    machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(LITTLE_ROOM);
    for _restart in 0..2 {
        let store = machine.open();
        tidy(&store).unwrap();
        assert_goes_on(&store, &history);
    }
}

#[test]
fn the_room_that_is_made_for_a_halted_validator_goes_to_its_reserve_only_once_there_is_plenty() {
    let (machine, history) = filled();
    let reserve = machine.disk.free_reserve().unwrap();
    machine.disk.leave_room(LITTLE_ROOM);
    let store = machine.open();
    machine.disk.leave_room(0);
    store.commit(&record("any", "thing")).unwrap_err();

    machine.disk.leave_room(LITTLE_ROOM);
    tidy(&store).unwrap();
    store.reopen().unwrap();
    assert_goes_on(&store, &history);

    machine.disk.leave_room(3 * reserve);
    tidy(&store).unwrap();
    assert!(machine.disk.free_reserve().unwrap() >= reserve);
}

#[test]
fn a_real_reserve_takes_room_and_gives_it_back() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FolderDisk::open(folder.path()).unwrap();
    let taken = || folder.path().join("reserve").metadata().map_or(0, |it| it.blocks() * 512);
    disk.reserve(3_000_000).unwrap();
    assert!(taken() >= 3_000_000);
    assert!(disk.room().unwrap() > 0);
    assert_eq!(taken(), disk.free_reserve().unwrap());
    assert_eq!(taken(), 0);
}

/// Each content that the manifest has had is put back, on a disk whose log was thinned in between.
#[test]
fn a_start_without_room_loses_nothing_to_an_old_manifest() {
    let history = History::of(31, 100_000);
    let budget = Settings { segment_bytes: 500_000, log_budget: Some(4_000_000), ..settings() };
    let (aged, mut manifests) = (Machine::new(budget), Vec::new());
    let store = aged.open();
    for slot in 0..60 {
        store.log().append(&[history.entry(slot)]).unwrap();
        manifests.push(aged.disk.read("log/manifest", 0, 1000).unwrap());
        tidy(&store).unwrap();
        manifests.push(aged.disk.read("log/manifest", 0, 1000).unwrap());
    }
    manifests.dedup();
    for (age, manifest) in manifests.iter().rev().enumerate() {
        let (machine, bucket) = (aged.snapshot(), aged.snapshot().archive);
        machine.disk.truncate("log/manifest", 0).unwrap();
        machine.disk.write("log/manifest", 0, manifest).unwrap();
        machine.disk.free_reserve().unwrap();
        machine.disk.leave_room(0);
        let has_started = start_with_a_budget(&machine, bucket.clone()).is_ok();
        assert!(has_started || age > 0);
        machine.disk.leave_room(100_000_000);
        let store = start_with_a_budget(&machine, bucket).unwrap();
        for (slot, batch) in (0..60).zip(&history.slots) {
            let chunk = produce(&store, batch, slot);
            assert!(chunk.as_ref() == Some(&batch.chunk), "slot {slot}, manifest {age} back");
        }
    }
}

/// A full disk without a reserve, and a bucket that has the pack of its oldest segment, as after a
/// start that was cut short.
fn filled_beside_its_first_pack() -> (Machine, History, Machine, String) {
    let ((machine, history), bucket) = (without_a_reserve(filled()), Machine::new(settings()));
    start_with_a_budget(&without_a_reserve(filled()).0, bucket.archive.clone()).unwrap();
    let pack = bucket.files_in("archive/log/").remove(0);
    (machine, history, bucket, pack)
}

#[test]
fn a_start_without_room_gets_past_a_pack_that_cannot_be_read() {
    let (machine, history, bucket, pack) = filled_beside_its_first_pack();
    bucket.archive.set_refusing(&[pack]);
    let store = start_with_a_budget(&machine, bucket.archive.clone()).unwrap();
    // The first reader meets the bad pack.
    store.chunk(&history.slots[0].header, Slot(0)).ok();
    assert_goes_on(&store, &history);
}

#[test]
fn but_it_deletes_nothing_and_piles_up_no_copies_if_no_pack_can_be_read() {
    let (machine, _, bucket, pack) = filled_beside_its_first_pack();
    bucket.archive.set_refusing_packs(true);
    let before = machine.files_in("log/0");
    (0..5).for_each(|_| assert!(start_with_a_budget(&machine, bucket.archive.clone()).is_err()));
    assert_eq!(machine.files_in("log/0"), before);
    assert_eq!(bucket.files_in(&pack), [pack.clone(), format!("{pack}-2")]);
}

/// Starts while the bucket is down, and then finds no room left for a vote. The bucket is then back.
fn halted_by_a_start_without_its_bucket(machine: &Machine) -> (Store, Machine) {
    let bucket = Machine::new(settings());
    bucket.archive.set_down(true);
    let store = start_with_a_budget(machine, bucket.archive.clone()).unwrap();
    machine.disk.leave_room(0);
    store.commit(&record("any", "thing")).unwrap_err();
    bucket.archive.set_down(false);
    (store, bucket)
}

fn assert_resumes(store: &Store, history: &History) {
    (0..100).for_each(|_| drop(archive_step(store)));
    store.reopen().unwrap();
    assert_goes_on(store, history);
}

#[test]
fn a_validator_whose_bucket_failed_its_start_resumes_once_that_is_back() {
    let (machine, history) = filled();
    let reserve = machine.disk.snapshot().free_reserve().unwrap();
    let (store, _) = halted_by_a_start_without_its_bucket(&machine);
    assert_resumes(&store, &history);
    assert_eq!(machine.disk.free_reserve().unwrap(), reserve);
}

#[test]
fn so_does_one_that_had_no_reserve() {
    let (machine, history) = without_a_reserve(filled());
    machine.disk.leave_room(1_000_000);
    let (store, _) = halted_by_a_start_without_its_bucket(&machine);
    assert_resumes(&store, &history);
}

/// Whatever room an append has found, and however much its writer then needs to recover.
#[test]
fn so_does_one_whose_appends_have_failed_and_they_get_none_of_the_reserve() {
    let (filled, history) = filled();
    for room in (0..250_000).step_by(25_000) {
        let machine = filled.snapshot();
        let (store, bucket) = halted_by_a_start_without_its_bucket(&machine);
        let reserve = machine.disk.snapshot().free_reserve().unwrap();
        bucket.archive.set_down(true);
        machine.disk.leave_room(room);
        for _ in 0..3 {
            store.log().append(&history.entries(60..62)).ok();
            machine.disk.leave_room(0);
            archive_step(&store).ok();
        }
        assert_eq!(machine.disk.snapshot().free_reserve().unwrap(), reserve);
        bucket.archive.set_down(false);
        assert_resumes(&store, &history);
    }
}

#[test]
fn a_power_cut_at_any_write_of_its_resuming_loses_nothing() {
    let (filled, history) = filled();
    for changes in 0.. {
        let machine = filled.snapshot();
        let (store, bucket) = halted_by_a_start_without_its_bucket(&machine);
        let before = machine.disk.changes();
        machine.disk.cut_power_after(changes);
        (0..2).for_each(|_| drop(archive_step(&store)));
        let has_ended = machine.disk.changes() <= before + changes;
        machine.disk.power_cut();
        assert_goes_on(&start_with_a_budget(&machine, bucket.archive.clone()).unwrap(), &history);
        if has_ended {
            assert!(store.health().thinned_below > Slot(0));
            break;
        }
    }
}

#[test]
fn a_segment_is_not_uploaded_again_while_there_is_no_room_to_delete_it() {
    let (machine, history) = filled();
    let (store, _) = halted_by_a_start_without_its_bucket(&machine);
    machine.disk.free_reserve().unwrap();
    machine.disk.set_full(true);
    let uploaded = || {
        (0..20).for_each(|_| drop(archive_step(&store)));
        store.health().uploaded_bytes
    };
    let once = uploaded();
    assert!(once > 0);
    assert_eq!(uploaded(), once);
    machine.disk.set_full(false);
    machine.disk.leave_room(10_000);
    assert_resumes(&store, &history);
}

#[test]
fn a_running_validator_thins_its_log_without_a_reserve_and_a_power_cut_meanwhile_loses_nothing() {
    let (filled, history) = filled();
    for changes in 0.. {
        let machine = filled.snapshot();
        let (store, bucket) = halted_by_a_start_without_its_bucket(&machine);
        machine.disk.free_reserve().unwrap();
        machine.disk.leave_room(0);
        machine.disk.cut_power_after(changes);
        let has_thinned =
            (0..3).any(|_| archive_step(&store).is_ok() && store.log().thinned_below() > Slot(0));
        machine.disk.power_cut();
        assert_goes_on(&start_with_a_budget(&machine, bucket.archive.clone()).unwrap(), &history);
        if has_thinned {
            break;
        }
        assert!(changes < 100, "it never thins");
    }
}

#[test]
fn a_deletion_that_has_failed_once_is_tried_again_without_a_reserve() {
    let (machine, history) = filled();
    let (store, _) = halted_by_a_start_without_its_bucket(&machine);
    machine.disk.free_reserve().unwrap();
    machine.disk.set_full(true);
    (0..20).for_each(|_| drop(archive_step(&store)));
    machine.disk.set_full(false);
    // A write that failed has left half a draft, whose room the next would get.
    let drafts = machine.files_in("").into_iter().filter(|it| it.ends_with("draft"));
    drafts.for_each(|it| machine.disk.remove(&it).unwrap());
    machine.disk.leave_room(0);
    assert_resumes(&store, &history);
}
