//! An archive that is not the one that was written to is a loss (rule S9).

use std::collections::BTreeMap;

use tidelog_core::{NodeId, Slot, ValidatorId};
use tidelog_store::{Disk, Maintenance, Settings, Store};

use crate::{
    history::{History, decide, settings, vote},
    machine::{Machine, give_shares, produce, tidy},
};

/// More steps of maintenance than pass between two looks, and fewer than the scrub rests for.
pub const STEPS_TO_LOOK: usize = 110;
pub const BLOCKS: usize = 150;

pub type Objects = BTreeMap<String, Vec<u8>>;

pub fn objects(machine: &Machine) -> Objects {
    let read = |path: String| (path.clone(), machine.disk.read(&path, 0, usize::MAX).unwrap());
    machine.files_in("archive/").into_iter().map(read).collect()
}

pub fn put_in_place(machine: &Machine, objects: &Objects) {
    machine.files_in("archive/").iter().for_each(|path| machine.disk.remove(path).unwrap());
    objects.iter().for_each(|(path, bytes)| machine.disk.write(path, 0, bytes).unwrap());
}

/// A validator that has thinned or else spilled most of `history`, and its archive halfway there.
pub fn aged(history: &History, downloads: bool) -> (Machine, Objects) {
    aged_as(settings(), history, downloads)
}

/// The same, for the validator and the cluster of `settings`.
pub fn aged_as(settings: Settings, history: &History, downloads: bool) -> (Machine, Objects) {
    let settings = Settings { chunk_budget: 64_000, log_budget: Some(32_000), ..settings };
    let (machine, mut halfway) = (Machine::new(settings), Objects::new());
    let store = machine.open();
    for (number, full) in history.blocks.iter().enumerate().skip(1) {
        let slots = full.block.first_slot.0..full.block.end_slot().0;
        store.commit(&vote(&history.slots[slots.start as usize..slots.end as usize])).unwrap();
        store.commit(&decide(full)).unwrap();
        if downloads {
            store.log().append(&history.entries(slots)).unwrap();
        }
        tidy(&store).unwrap();
        if number == BLOCKS / 2 {
            halfway = objects(&machine);
        }
    }
    (machine, halfway)
}

/// No archive, an emptied one, an older one, and a copy that lacks one pack in its middle.
fn wrong_archives(machine: &Machine, older: Objects) -> [Objects; 4] {
    let (mut emptied, mut incomplete) = (objects(machine), objects(machine));
    emptied.retain(|path, _| path == "archive/owner");
    let middle = incomplete.keys().nth(incomplete.len() / 2).unwrap().clone();
    incomplete.remove(&middle);
    [Objects::new(), emptied, older, incomplete]
}

pub fn is_sound(store: &Store) -> bool {
    let health = store.health();
    !health.is_searching && health.lost_slots(store.log().len()) == 0
}

pub fn maintain(store: &Store, steps: usize) {
    for kind in
        [Maintenance::Scrub, Maintenance::Archive, Maintenance::UnreadablePacks].repeat(steps)
    {
        store.maintain(kind).unwrap();
    }
}

/// Gives the store what it asks for until it says that it is sound, and holds it to that.
pub fn restore(store: &Store, history: &History) {
    store.set_vote_only(true);
    for _ in 0..1000 {
        if is_sound(store) {
            break;
        }
        if let Some(run) = store.log().first_damaged() {
            store.log().repair(&history.entries(run.start.0..run.end.0)).unwrap();
        }
        store
            .log()
            .append(&history.entries(store.log().len().0..store.must_retrieve_below().0))
            .unwrap();
        give_shares(store, history);
        tidy(store).unwrap();
    }
    assert!(is_sound(store), "{:?}", store.health());
    for (slot, batch) in (0..).zip(&history.slots) {
        assert_eq!(produce(store, batch, slot).as_ref(), Some(&batch.chunk), "at slot {slot}");
    }
}

#[test]
fn after_a_start_on_a_wrong_archive_it_is_never_sound_before_it_is_restored() {
    let history = History::of(BLOCKS, 1000);
    for downloads in [true, false] {
        let (aged, older) = aged(&history, downloads);
        for wrong in wrong_archives(&aged, older) {
            let machine = aged.snapshot();
            put_in_place(&machine, &wrong);
            restore(&machine.open(), &history);
        }
    }
}

#[test]
fn an_archive_that_is_swapped_under_a_running_validator_is_missed_at_the_next_look() {
    let history = History::of(BLOCKS, 1000);
    for downloads in [true, false] {
        let (aged, older) = aged(&history, downloads);
        for wrong in wrong_archives(&aged, older) {
            let machine = aged.snapshot();
            let store = machine.open();
            // The scrub has then been by, and rests.
            maintain(&store, 20);
            assert!(is_sound(&store));
            put_in_place(&machine, &wrong);
            maintain(&store, STEPS_TO_LOOK);
            assert!(!is_sound(&store));
            restore(&store, &history);
        }
    }
}

#[test]
fn it_is_not_sound_while_its_archive_is_down_or_another_s_and_loses_nothing_for_that() {
    let history = History::of(BLOCKS, 1000);
    let (machine, _) = aged(&history, true);
    let other =
        Machine::new(Settings { me: ValidatorId(3).into(), node: NodeId(3), ..machine.settings });
    other.open().claim_archive().unwrap();
    let own = objects(&machine);
    // Validators with one budget give their packs the same names.
    let swapped = own.clone().into_iter().chain(objects(&other)).collect();

    let store = machine.open();
    let faults: [&dyn Fn(bool); 2] = [&|is_on| machine.archive.set_down(is_on), &|is_on| {
        put_in_place(&machine, if is_on { &swapped } else { &own })
    }];
    // Whoever has named the archive may have written packs too, so it is searched afterwards.
    for (fault, steps_to_be_sound) in faults.into_iter().zip([1, 2]) {
        maintain(&store, 20);
        fault(true);
        maintain(&store, STEPS_TO_LOOK);
        assert!(!is_sound(&store) && store.health().archive_alarm.is_some());
        fault(false);
        for _ in 0..steps_to_be_sound {
            maintain(&store, 1);
            let health = store.health();
            assert_eq!((health.lost_slots(store.log().len()), health.archive_alarm), (0, None));
        }
        assert!(is_sound(&store), "{:?}", store.health());
    }
}

#[test]
fn the_folders_of_a_long_log_are_all_listed_before_it_is_sound() {
    let history = History::of(10_300, 1);
    let machine = Machine::new(Settings { log_budget: Some(64_000), ..settings() });
    let store = machine.open();
    store.log().append(&history.entries(0..20_600)).unwrap();
    tidy(&store).unwrap();
    assert!(store.log().thinned_below() > Slot(20_000));
    let store = machine.open();
    maintain(&store, 3);
    assert!(is_sound(&store), "three listings are enough, and the scrub is not waited for");

    let in_the_middle = machine.files_in("archive/log/000000/001/");
    machine.disk.remove(&in_the_middle[0]).unwrap();
    let store = machine.open();
    for _ in 0..5 {
        assert!(!is_sound(&store));
        maintain(&store, 1);
    }
    assert_eq!(store.log().first_damaged().unwrap().start, Slot(10_000));
}
