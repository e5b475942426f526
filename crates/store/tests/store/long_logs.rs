//! A start on a log that is far longer than a first pass reads (rules S5 and S9).

use std::{ops::Range, sync::LazyLock};

use tidelog_core::{Leaf, Slot};
use tidelog_store::{
    Disk, FSCK_NOTE, LogEntry, Maintenance, ReadFault, Retention, Settings, Store,
    withdraw_fsck_note,
};

use crate::{
    history::{History, settings},
    machine::{Machine, scrub_and_move, tidy},
    survey::is_sound,
};

const BOOKMARK: &str = "scrub/bookmark";
const FOLDER_SLOTS: u64 = 10_000;
/// More slots than the scrub reads of the archive in the first minute, and fewer than in two.
const LONG_ARCHIVE: u64 = 80_000;
/// More slots than a first pass reads of the disk.
const LONG_DISK: u64 = 140_000;
/// More folders than a start lists.
const MANY_FOLDERS: u64 = 20;
const STEPS_A_MINUTE: usize = 600;
/// More than a search takes.
const MOST_STEPS: usize = 10_000;

/// These tests need many slots and no blocks, so all have the same batch.
pub fn entries(slots: Range<u64>) -> Vec<LogEntry> {
    let entry = History::of(1, 1).entry(0);
    let at = |slot| LogEntry { leaf: Leaf { slot: Slot(slot), ..entry.leaf }, ..entry.clone() };
    slots.map(at).collect()
}

fn grow(machine: &Machine, end: u64) {
    let store = machine.open();
    for first in (store.log().len().0..end).step_by(FOLDER_SLOTS as usize) {
        store.log().append(&entries(first..end.min(first + FOLDER_SLOTS))).unwrap();
        tidy(&store).unwrap();
    }
}

fn with_slots(slots: u64, log_budget: Option<u64>) -> Machine {
    let retention = Retention::Whole;
    let machine =
        Machine::new(Settings { log_budget, retention, segment_bytes: 100_000, ..settings() });
    grow(&machine, slots);
    machine
}

fn archived(slots: u64) -> Machine {
    with_slots(slots, Some(3_200_000))
}

fn long_archive() -> Machine {
    static MACHINE: LazyLock<Machine> = LazyLock::new(|| archived(LONG_ARCHIVE));
    MACHINE.snapshot()
}

fn long_disk() -> Machine {
    static MACHINE: LazyLock<Machine> = LazyLock::new(|| with_slots(LONG_DISK, None));
    MACHINE.snapshot()
}

fn with_many_folders() -> Machine {
    static MACHINE: LazyLock<Machine> = LazyLock::new(|| archived(MANY_FOLDERS * FOLDER_SLOTS));
    MACHINE.snapshot()
}

pub fn step(store: &Store) {
    for kind in [Maintenance::Scrub, Maintenance::Archive, Maintenance::UnreadablePacks] {
        store.maintain(kind).unwrap();
    }
}

pub fn gives_cue(store: &Store) -> bool {
    let health = store.health();
    !health.is_in_first_pass && !health.has_failed_reads && is_sound(store)
}

pub fn has_found_loss(store: &Store) -> bool {
    store.log().first_damaged().is_some()
}

/// How many steps it takes until `is_done`.
pub fn steps_until(store: &Store, is_done: impl Fn(&Store) -> bool) -> usize {
    let steps = (0..MOST_STEPS).take_while(|_| !is_done(store)).map(|_| step(store)).count();
    assert!(is_done(store), "{:?}", store.health());
    steps
}

/// Starts after a power cut, and says whether a loss is found before the cue is given.
fn finds_loss_before_the_cue(machine: &Machine) -> bool {
    machine.disk.power_cut();
    let store = machine.open();
    steps_until(&store, |it| has_found_loss(it) || gives_cue(it));
    has_found_loss(&store)
}

pub fn damage(machine: &Machine, path: &str) {
    machine.disk.flip_bit(path, 8 * (machine.disk.size(path).unwrap() / 2));
    machine.disk.sync(path).unwrap();
}

pub fn leave_fsck_note(machine: &Machine) {
    machine.disk.truncate(FSCK_NOTE, 0).unwrap();
    machine.disk.sync(FSCK_NOTE).unwrap();
    machine.disk.sync_folder("").unwrap();
}

fn oldest_pack(machine: &Machine) -> String {
    machine.files_in("archive/log/").remove(0)
}

/// Deletes a pack of a folder that is not among the samples of a start.
fn lose_a_pack_between_the_samples(machine: &Machine) {
    let folder = "archive/log/000000/014";
    machine.disk.remove(&machine.files_in(folder)[3]).unwrap();
    machine.disk.sync_folder(folder).unwrap();
}

/// The steps, the requests to the archive and the bytes that are read, from a start to the cue.
fn cost_of_the_cue(machine: &Machine) -> [u64; 3] {
    let (calls, bytes) = (machine.archive.calls(), machine.disk.bytes_read());
    let steps = steps_until(&machine.open(), gives_cue);
    [steps as u64, machine.archive.calls() - calls, machine.disk.bytes_read() - bytes]
}

#[test]
fn the_work_from_a_start_to_the_cue_does_not_grow_with_the_archive() {
    let machine = with_many_folders();
    let before = cost_of_the_cue(&machine);
    grow(&machine, 2 * MANY_FOLDERS * FOLDER_SLOTS);
    let after = cost_of_the_cue(&machine);
    // The packs do not begin at the same places.
    let is_level = before.iter().zip(after).all(|(before, after)| after <= before + before / 10);
    assert!(is_level, "{before:?} has become {after:?}");
}

#[test]
fn damage_to_one_of_the_newest_packs_is_found_before_the_cue() {
    let machine = long_archive();
    damage(&machine, machine.files_in("archive/log/").iter().nth_back(2).unwrap());
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn a_validator_that_restarts_every_minute_still_comes_to_its_oldest_pack() {
    let machine = long_archive();
    damage(&machine, &oldest_pack(&machine));
    let finds_it_within_a_minute = || {
        machine.disk.power_cut();
        let store = machine.open();
        (0..STEPS_A_MINUTE).for_each(|_| step(&store));
        has_found_loss(&store)
    };
    assert!(!finds_it_within_a_minute(), "the archive is too small for this test");
    assert!(finds_it_within_a_minute());
}

#[test]
fn a_validator_that_restarts_every_twenty_seconds_still_comes_to_its_oldest_pack() {
    let machine = long_archive();
    damage(&machine, &oldest_pack(&machine));
    let finds_it = |_| {
        machine.disk.power_cut();
        let store = machine.open();
        (0..STEPS_A_MINUTE / 3).for_each(|_| step(&store));
        has_found_loss(&store)
    };
    assert!((0..20).any(finds_it));
}

#[test]
fn a_search_goes_on_after_each_restart_and_skips_nothing() {
    for is_damaged in [false, true] {
        let machine = with_many_folders();
        if is_damaged {
            damage(&machine, &machine.files_in("archive/log/000000/000/")[1]);
        }
        leave_fsck_note(&machine);
        let run = |_| {
            machine.disk.power_cut();
            let store = machine.open();
            (0..STEPS_A_MINUTE / 5).for_each(|_| step(&store));
            (gives_cue(&store) || has_found_loss(&store)).then(|| has_found_loss(&store))
        };
        assert_eq!(run(0), None, "the archive is too small for this test");
        assert_eq!((0..10).find_map(run), Some(is_damaged));
    }
}

#[test]
fn fsck_fails_on_a_damaged_bookmark_and_a_rebuild_has_everything_searched() {
    let machine = Machine::new(settings());
    drop(machine.open());
    machine.disk.write(BOOKMARK, 0, &[0xa5; 500]).unwrap();
    assert_eq!(machine.fsck().damaged_files, [BOOKMARK]);
    let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
    assert!(tidelog_store::rebuild(disk, archive, machine.settings).unwrap().is_clean());
    assert!(machine.open().health().is_searching);
}

#[test]
fn after_a_failed_fsck_no_start_gives_the_cue_before_it_has_found_the_same_damage() {
    for (machine, folder) in [(long_archive(), "archive/log/"), (long_disk(), "log/0")] {
        damage(&machine, &machine.files_in(folder)[0]);
        assert!(!finds_loss_before_the_cue(&machine.snapshot()), "{folder} is too small");
        leave_fsck_note(&machine);
        for cut in 0.. {
            let machine = machine.snapshot();
            machine.disk.cut_power_after(cut);
            let is_done = machine.try_open().is_ok();
            machine.disk.power_cut();
            assert!(machine.open().health().is_searching, "after a power cut at write {cut}");
            if is_done {
                break;
            }
        }
        assert!(finds_loss_before_the_cue(&machine));
        assert_eq!(machine.files_in(FSCK_NOTE), [""; 0]);
    }
}

#[test]
fn the_note_of_a_failed_fsck_costs_no_search_once_it_is_withdrawn() {
    let machine = Machine::new(settings());
    leave_fsck_note(&machine);
    assert!(!gives_cue(&machine.snapshot().open()));
    withdraw_fsck_note(machine.disk.clone()).unwrap();
    assert!(gives_cue(&machine.open()));
}

#[test]
fn a_restart_does_not_forget_an_old_file_that_a_reader_has_failed_to_read() {
    for (machine, folder) in [(long_archive(), "archive/log/"), (long_disk(), "log/0")] {
        let store = machine.open();
        steps_until(&store, gives_cue);
        let prefix = machine.files_in(folder).remove(0);
        let fault = ReadFault::Passing { prefix, good: 0, bad: u64::MAX };
        machine.disk.fail_reads(Some(fault.clone()));
        store.log().read(Slot(0)).ok();
        step(&store);
        assert!(!gives_cue(&store));
        drop(store);

        for _ in 0..2 {
            machine.disk.power_cut();
            machine.disk.fail_reads(Some(fault.clone()));
            let store = machine.open();
            steps_until(&store, |it| it.health().has_failed_reads || gives_cue(it));
            assert!(!gives_cue(&store), "in {folder}");
        }
        machine.disk.fail_reads(None);
        steps_until(&machine.open(), gives_cue);
    }
}

/// What can become of the file at a path while a finding is due to be written there, or later.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    NoRoom,
    NoRoomForAnEmptyFile,
    Deleted,
    PutBack,
}

const FATES: [Fate; 4] = [Fate::NoRoom, Fate::NoRoomForAnEmptyFile, Fate::Deleted, Fate::PutBack];

/// Has a validator `find` something that belongs in the file at `path`, and cuts the power.
fn find_and_forget(machine: &Machine, path: &str, fate: Fate, find: impl FnOnce(&Store)) {
    let store = machine.open();
    steps_until(&store, gives_cue);
    let before = machine.disk.read(path, 0, usize::MAX).unwrap_or_default();
    machine.disk.set_full(fate == Fate::NoRoom);
    if fate == Fate::NoRoomForAnEmptyFile {
        machine.disk.need_room_for_empty_files();
        machine.disk.leave_room(0);
    }
    find(&store);
    // The thread that scrubs may be waiting for the archive.
    store.maintain(Maintenance::StartFiles).ok();
    assert!(!gives_cue(&store));
    drop(store);
    machine.disk.power_cut();
    machine.disk.set_full(false);
    if fate == Fate::NoRoomForAnEmptyFile {
        machine.disk.leave_room(1 << 40);
    }
    if matches!(fate, Fate::Deleted | Fate::PutBack) {
        machine.disk.remove(path).unwrap();
    }
    if fate == Fate::PutBack && !before.is_empty() {
        machine.disk.write(path, 0, &before).unwrap();
        machine.disk.sync(path).unwrap();
    }
    machine.disk.sync_folder(path.split_once('/').unwrap().0).unwrap();
}

#[test]
fn a_failed_read_is_remembered_though_the_bookmark_has_no_room_or_is_deleted_or_put_back() {
    for fate in FATES {
        for (machine, folder) in [(long_archive(), "archive/log/"), (long_disk(), "log/0")] {
            let [usual, ..] = cost_of_the_cue(&machine.snapshot());
            let prefix = machine.files_in(folder).remove(0);
            let fault = ReadFault::Passing { prefix, good: 0, bad: u64::MAX };
            find_and_forget(&machine, BOOKMARK, fate, |store| {
                machine.disk.fail_reads(Some(fault.clone()));
                store.log().read(Slot(0)).ok();
            });
            for _ in 0..2 {
                machine.disk.power_cut();
                machine.disk.fail_reads(Some(fault.clone()));
                let store = machine.open();
                steps_until(&store, |it| it.health().has_failed_reads || gives_cue(it));
                assert!(!gives_cue(&store), "{fate:?} in {folder}");
            }
            machine.disk.fail_reads(None);
            steps_until(&machine.open(), gives_cue);
            let [steps, ..] = cost_of_the_cue(&machine);
            assert!(steps <= 2 * usual, "{steps} steps, where {usual} are usual");
        }
    }
}

#[test]
fn no_power_cut_while_the_bookmark_is_replaced_begins_a_search() {
    let owing = long_archive();
    let prefix = oldest_pack(&owing);
    let store = owing.open();
    steps_until(&store, gives_cue);
    owing.disk.fail_reads(Some(ReadFault::Passing { prefix, good: 0, bad: u64::MAX }));
    store.log().read(Slot(0)).ok();
    step(&store);
    drop(store);
    owing.disk.fail_reads(None);
    let has = |it: &Machine, name| it.disk.list("").unwrap().concat().contains(name);
    assert!(has(&owing, "findings-0-"));

    for changes in 0.. {
        let machine = owing.snapshot();
        let store = machine.open();
        machine.disk.cut_power_after(changes);
        for _ in (0..MOST_STEPS).take_while(|_| !gives_cue(&store)) {
            scrub_and_move(&store).ok();
        }
        store.keep_bookmark().ok();
        let is_paid = !has(&machine, "findings-");
        drop(store);
        machine.disk.power_cut();
        machine.open();
        // A start that begins a search counts a loss.
        let has_no_loss = has(&machine, "findings-0-") || !has(&machine, "findings-");
        assert!(has_no_loss, "after {changes} changes");
        if is_paid {
            break;
        }
        assert!(changes < 200, "the bookmark still owes something");
    }
}

#[test]
fn a_loss_is_remembered_though_the_list_of_losses_has_no_room_or_is_deleted_or_put_back() {
    for fate in FATES {
        let machine = long_archive();
        damage(&machine, &oldest_pack(&machine));
        find_and_forget(&machine, "losses/list", fate, |store| {
            let shows_loss = |slot| store.log().read(Slot(slot)).is_ok() && has_found_loss(store);
            assert!((0..FOLDER_SLOTS).any(shows_loss));
        });
        assert!(finds_loss_before_the_cue(&machine), "{fate:?}");
    }
}

#[test]
fn a_restart_during_an_outage_of_the_archive_does_not_have_all_of_it_read() {
    let machine = long_archive();
    let [usual, ..] = cost_of_the_cue(&machine);
    let store = machine.open();
    machine.archive.set_down(true);
    (0..STEPS_A_MINUTE).for_each(|_| step(&store));
    drop(store);
    machine.archive.set_down(false);
    let [steps, ..] = cost_of_the_cue(&machine);
    assert!(steps <= 2 * usual, "{steps} steps, where {usual} are usual");
}

#[test]
fn with_a_damaged_bookmark_everything_is_read_before_the_cue() {
    let machine = long_archive();
    damage(&machine, &oldest_pack(&machine));
    machine.disk.write(BOOKMARK, 0, &[0xa5; 500]).unwrap();
    // The debt outlasts the start that has replaced the file.
    drop(machine.open());
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn a_running_validator_writes_a_bookmark_anew_that_a_start_could_not_read() {
    let machine = with_many_folders();
    let store = machine.open();
    machine.disk.fail_reads(Some(ReadFault::BadSectorUntilReplaced(BOOKMARK.into(), 0..1)));
    assert!(machine.snapshot().try_open().is_err());
    (0..STEPS_A_MINUTE).for_each(|_| _ = store.maintain(Maintenance::StartFiles).unwrap());
    step(&store);
    drop(store);
    machine.open();
}

#[test]
fn a_bad_pack_does_not_hide_that_its_second_copy_was_lost_during_a_stop() {
    let machine = long_archive();
    let oldest = || machine.files_in("archive/log/000000/000/");
    let first_copies = oldest();
    damage(&machine, &first_copies[0]);
    leave_fsck_note(&machine);
    let store = machine.open();
    steps_until(&store, has_found_loss);
    let lost = store.log().first_damaged().unwrap();
    store.log().repair(&entries(lost.start.0..lost.end.0)).unwrap();
    steps_until(&store, gives_cue);
    drop(store);
    grow(&machine, LONG_ARCHIVE + 2 * FOLDER_SLOTS);
    assert!(!finds_loss_before_the_cue(&machine));

    let second_copy = oldest().into_iter().find(|it| !first_copies.contains(it)).unwrap();
    machine.disk.remove(&second_copy).unwrap();
    machine.disk.sync_folder("archive/log/000000/000").unwrap();
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn a_copy_of_the_data_folder_is_read_in_full_before_the_cue() {
    for (machine, folder) in [(long_archive(), "archive/log/"), (long_disk(), "log/0")] {
        // The second start binds the journal to its file.
        drop(machine.open());
        let copy = Machine::with(machine.disk.copy(), machine.settings);
        damage(&copy, &copy.files_in(folder)[0]);
        assert!(finds_loss_before_the_cue(&copy), "in {folder}");
    }
}

#[test]
fn an_archive_at_a_new_location_is_listed_in_full_before_the_cue() {
    let machine = with_many_folders();
    lose_a_pack_between_the_samples(&machine);
    assert!(!finds_loss_before_the_cue(&machine.snapshot()), "that folder is a sample");
    machine.archive.set_location("s3://another/bucket");
    // A start that ends before it has listed them all changes nothing.
    step(&machine.open());
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn a_large_archive_without_a_bookmark_is_listed_in_full_before_the_cue() {
    let machine = with_many_folders();
    lose_a_pack_between_the_samples(&machine);
    machine.disk.remove(BOOKMARK).unwrap();
    machine.disk.sync_folder("scrub").unwrap();
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn a_large_archive_that_lacks_its_oldest_or_newest_pack_or_a_long_run_gives_no_cue() {
    let count = with_many_folders().files_in("archive/log/").len();
    for lost in [0..1, count - 1..count, count / 2..count / 2 + count / 8] {
        let machine = with_many_folders();
        for path in &machine.files_in("archive/log/")[lost.clone()] {
            machine.disk.remove(path).unwrap();
            machine.disk.sync_folder(path.rsplit_once('/').unwrap().0).unwrap();
        }
        assert!(finds_loss_before_the_cue(&machine), "without the packs {lost:?}");
    }
}

#[test]
fn the_folders_between_the_samples_are_listed_at_one_a_second() {
    let machine = with_many_folders();
    lose_a_pack_between_the_samples(&machine);
    let steps = steps_until(&machine.open(), has_found_loss);
    assert!(steps <= 20 + 10 * MANY_FOLDERS as usize, "{steps} steps");
}

#[test]
fn an_old_segment_of_the_log_that_is_gone_is_missed_before_the_cue() {
    for segment in [0, 3] {
        let machine = long_disk();
        machine.disk.remove(&machine.files_in("log/0")[segment]).unwrap();
        machine.disk.sync_folder("log").unwrap();
        assert!(finds_loss_before_the_cue(&machine), "without segment {segment}");
    }
}

#[test]
fn a_listing_that_a_stop_has_cut_short_does_not_take_the_place_of_the_samples() {
    let machine = with_many_folders();
    machine.archive.set_location("s3://another/bucket");
    let store = machine.open();
    (0..MANY_FOLDERS / 2).for_each(|_| step(&store));
    // This has the next step write the bookmark, as a minute of listing would.
    machine.disk.remove(BOOKMARK).unwrap();
    (0..STEPS_A_MINUTE).for_each(|_| _ = store.maintain(Maintenance::StartFiles).unwrap());
    step(&store);
    drop(store);

    let folder = "archive/log/000000/005";
    machine.files_in(folder).iter().for_each(|path| machine.disk.remove(path).unwrap());
    machine.disk.sync_folder(folder).unwrap();
    assert!(finds_loss_before_the_cue(&machine));
}

#[test]
fn no_flipped_bit_of_the_bookmark_stops_a_start() {
    let machine = with_many_folders();
    for bit in 0..8 * machine.disk.size(BOOKMARK).unwrap().min(24) {
        let machine = machine.snapshot();
        machine.disk.flip_bit(BOOKMARK, bit);
        assert!(machine.try_open().is_ok(), "with bit {bit} flipped");
    }
}

#[test]
fn an_old_segment_of_the_blocks_that_is_gone_is_missed_before_the_cue() {
    let machine = with_slots(0, None);
    let mut history = History::new();
    let blocks: Vec<_> = (0..LONG_DISK).map(|_| history.order(&[])).collect();
    machine.open().blocks().backfill(&blocks).unwrap();
    machine.disk.remove(&machine.files_in("blocks/0")[3]).unwrap();
    machine.disk.sync_folder("blocks").unwrap();
    let store = machine.open();
    steps_until(&store, |it| it.health().lost_blocks > 0 || gives_cue(it));
    assert!(store.health().lost_blocks > 0);
}

#[test]
fn a_start_on_a_full_disk_heeds_the_note_of_a_failed_fsck() {
    let machine = long_archive();
    leave_fsck_note(&machine);
    machine.disk.leave_room(0);
    assert!(machine.open().health().is_searching);
}
