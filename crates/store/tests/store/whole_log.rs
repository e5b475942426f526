//! The whole log: its tree, its budget, and repair.

use tidelog_core::{BlockNumber, Leaf, Slot};
use tidelog_store::{Disk, Error, Held, LogEntry, Retention, Settings, Store};

use crate::{
    history::{History, decide, settings},
    machine::{Machine, archive_step, tidy},
};

pub const BUDGET: u64 = 32_000;

/// A machine that has retrieved 100 batches of 1 KB under a budget for 32.
pub fn thinned(retention: Retention) -> (Machine, History) {
    let machine = Machine::new(Settings { log_budget: Some(BUDGET), retention, ..settings() });
    let (store, history) = (machine.open(), History::of(50, 1000));
    for slot in 0..100 {
        assert!(store.log().has_room());
        store.log().append(&[history.entry(slot)]).unwrap();
        tidy(&store).unwrap();
        assert!(machine.bytes_in("log/0") <= BUDGET);
    }
    (machine, history)
}

fn retrieved(slots: u64) -> (Machine, Store, History) {
    let (machine, history) = (Machine::new(settings()), History::of(slots as usize / 2, 100));
    let store = machine.open();
    store.log().append(&history.entries(0..slots)).unwrap();
    (machine, store, history)
}

fn assert_tree(store: &Store, history: &History) {
    for size in 0..=history.slots.len() as u64 {
        let tree = history.tree(size);
        assert_eq!(store.log().root(Slot(size)).unwrap(), Some(tree.root()));
        for slot in 0..size {
            assert_eq!(
                store.log().path(Slot(slot), Slot(size)).unwrap(),
                Some(tree.path(slot as usize))
            );
        }
    }
}

#[test]
fn every_root_and_path_is_that_of_the_tree_in_memory() {
    let (machine, store, history) = retrieved(70);
    assert_tree(&store, &history);
    assert_tree(&machine.open(), &history);
}

#[test]
fn a_power_cut_between_the_writes_of_a_large_append_leaves_a_true_prefix() {
    let history = History::of(3, 400_000);
    for changes in 0.. {
        let machine = Machine::seeded(Settings { segment_bytes: 8_000_000, ..settings() }, changes);
        let store = machine.open();
        store.log().append(&history.entries(0..1)).unwrap();
        machine.disk.cut_power_after(changes);
        let is_confirmed = store.log().append(&history.entries(1..6)).is_ok();
        drop(store);
        machine.disk.power_cut();

        let store = machine.open();
        assert!(store.log().len() >= Slot(if is_confirmed { 6 } else { 1 }));
        store.log().append(&history.entries(1..6)).unwrap();
        for slot in 0..6 {
            let read = store.log().read(Slot(slot)).unwrap();
            assert!(read == Some(Held::Whole(history.entry(slot))), "slot {slot}");
        }
        if is_confirmed {
            break;
        }
    }
}

#[test]
fn nothing_is_served_beyond_the_end() {
    let (_, store, _) = retrieved(4);
    for beyond in [Slot(4), Slot(u64::MAX)] {
        assert_eq!(store.log().read(beyond).unwrap(), None);
        assert_eq!(store.log().leaf(beyond).unwrap(), None);
        assert_eq!(store.log().root(beyond.next()).unwrap(), None);
        assert_eq!(store.log().path(beyond, Slot(4)).unwrap(), None);
        assert_eq!(store.log().path(Slot(0), beyond.next()).unwrap(), None);
    }
}

#[test]
fn a_slot_cannot_be_skipped_and_a_repeated_one_changes_nothing() {
    let (machine, history) = (Machine::new(settings()), History::of(3, 100));
    let store = machine.open();
    store.log().append(&history.entries(0..3)).unwrap();
    assert!(matches!(store.log().append(&history.entries(4..6)), Err(Error::Misplaced(Slot(4)))));
    store.log().append(&history.entries(1..6)).unwrap();
    assert_tree(&store, &history);
}

#[test]
fn a_lost_tree_or_index_is_rebuilt_without_any_peer() {
    for lost in [&["log/tree"][..], &["log/index"], &["log/tree", "log/index", "log/manifest"]] {
        let (machine, _, history) = retrieved(40);
        lost.iter().for_each(|path| machine.disk.remove(path).unwrap());
        let store = machine.open();
        assert_tree(&store, &history);
        assert_eq!(store.log().read(Slot(0)).unwrap(), Some(Held::Whole(history.entry(0))));
        assert_eq!(store.log().first_damaged(), None);
    }
}

#[test]
fn a_verdict_that_is_found_missing_is_listed_as_a_loss() {
    let (machine, store, _) = retrieved(40);
    machine.disk.remove("log/index").unwrap();
    assert_eq!(store.log().judged(Slot(0)).unwrap(), None);
    assert_eq!(store.log().first_damaged(), Some(Slot(0)..Slot(1)));
    assert!(store.health().is_searching);
}

#[test]
fn a_damaged_slot_is_withheld_and_listed_until_it_is_repaired() {
    // One in an old segment, one in the segment that a restart replays, and the very last.
    for slot in [3, 38, 39] {
        let (machine, _, history) = retrieved(40);
        let entry = history.entry(slot);
        machine.corrupt("log/0", &entry.bytes);
        let store = machine.open();
        assert_eq!(store.log().len(), Slot(40));
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Damaged));
        assert_eq!(store.log().first_damaged(), Some(Slot(slot)..Slot(slot + 1)));
        assert_eq!(store.health().lost_slots(Slot(40)), 1);

        let forged = LogEntry { leaf: Leaf { contents: None, ..entry.leaf }, ..entry.clone() };
        assert!(matches!(store.log().repair(&[forged]), Err(Error::Misplaced(_))));
        store.log().repair(std::slice::from_ref(&entry)).unwrap();
        machine.disk.power_cut();
        let store = machine.open();
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Whole(entry)));
        assert_eq!(store.log().first_damaged(), None);
    }
}

#[test]
fn a_log_that_is_gone_counts_as_lost_until_all_that_it_may_have_held_is_back() {
    let (machine, history) = (Machine::new(settings()), History::of(5, 100));
    let store = machine.open();
    for (block, slots) in history.blocks[1..].iter().zip((2..).step_by(2)) {
        store.commit(&decide(block)).unwrap();
        store.log().append(&history.entries(0..slots)).unwrap();
        assert_eq!(store.health().lost_slots(Slot(0)), 0);
    }
    machine.files_in("log/").iter().for_each(|file| machine.disk.remove(file).unwrap());
    // That includes the last block's slots, which were retrieved after the last commit.
    for back in [0, 4, 10] {
        let store = machine.open();
        store.log().append(&history.entries(0..back)).unwrap();
        assert_eq!(store.health().lost_slots(Slot(back)), 10 - back);
        assert_eq!(store.health().lost_slots(Slot(0)), 10, "for a caller that has seen less of it");
    }
    assert_eq!(machine.open().health().lost_slots(Slot(0)), 0);
}

#[test]
fn after_a_start_maintenance_finds_damage_that_nobody_reads() {
    let (machine, store, history) = retrieved(600);
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    machine.corrupt("log/0", &history.slots[0].bytes);
    machine.corrupt("blocks/0", &history.blocks[1].block.slots_root.0);

    let store = machine.open();
    let found = || (store.log().first_damaged(), store.blocks().first_gap());
    archive_step(&store).unwrap();
    assert_eq!(found(), (None, None), "one step is bounded");
    (0..2).for_each(|_| tidy(&store).unwrap());
    assert_eq!(found(), (Some(Slot(0)..Slot(1)), Some(BlockNumber(1)..BlockNumber(2))));
}

#[test]
fn after_a_start_maintenance_mends_rows_and_nodes_that_nobody_reads() {
    let (machine, _) = thinned(Retention::Thin);
    ["log/index", "log/tree"].iter().for_each(|table| machine.disk.flip_bit(table, 4000));
    assert_eq!(machine.fsck().damaged_files, ["log/index", "log/tree"]);
    tidy(&machine.open()).unwrap();
    assert!(machine.fsck().is_clean());
}

#[test]
fn a_thinned_slot_keeps_its_leaf_its_path_and_the_own_chunk() {
    let (machine, history) = thinned(Retention::Thin);
    let store = machine.open();
    assert_eq!(store.log().read(Slot(0)).unwrap(), Some(Held::Thinned(history.entry(0).leaf)));
    assert_eq!(store.log().read(Slot(99)).unwrap(), Some(Held::Whole(history.entry(99))));
    assert!(store.log().thinned_below() > Slot(70));
    for (slot, batch) in (0..store.log().thinned_below().0).zip(&history.slots) {
        assert_eq!(store.chunk(&batch.header, Slot(slot)).unwrap().as_ref(), Some(&batch.chunk));
    }
    assert_eq!(store.chunk(&history.slots[1].header, Slot(0)).unwrap(), None);
    assert_tree(&store, &history);
}

#[test]
fn the_size_of_the_archive_outlasts_a_restart() {
    let machine = thinned(Retention::Thin).0;
    let packs = machine.bytes_in("archive/log") + machine.bytes_in("archive/spilled");
    assert!(packs > 0);
    machine.disk.write("archive/log/000000/000/stray", 0, b"no pack").unwrap();
    machine.archive.set_down(true);
    assert_eq!(machine.open().health().archived_bytes, packs);

    machine.archive.set_down(false);
    for lost in [&["catalogue/root"][..], &["catalogue/root", "archive/catalogue/root"]] {
        let machine = machine.snapshot();
        lost.iter().for_each(|path| machine.disk.remove(path).unwrap());
        let store = machine.open();
        tidy(&store).unwrap();
        assert_eq!(store.health().archived_bytes, packs, "without {lost:?}");
    }
}

#[test]
fn a_slot_that_is_archived_whole_reads_as_before() {
    let (machine, history) = thinned(Retention::Whole);
    let store = machine.open();
    for slot in 0..100 {
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Whole(history.entry(slot))));
    }
}

#[test]
fn thinning_lists_a_slot_that_it_finds_damaged_and_later_thins_its_repair() {
    let (machine, history) = thinned(Retention::Thin);
    let machine =
        Machine { settings: Settings { log_budget: Some(0), ..machine.settings }, ..machine };
    let store = machine.open();
    // Once the pass that follows a start has been by.
    archive_step(&store).unwrap();
    machine.corrupt("log/0", &history.slots[90].bytes);
    tidy(&store).unwrap();
    assert_eq!(store.log().first_damaged(), Some(Slot(90)..Slot(91)));

    store.log().repair(&[history.entry(90)]).unwrap();
    tidy(&store).unwrap();
    let batch = &history.slots[90];
    assert_eq!(machine.open().chunk(&batch.header, Slot(90)).unwrap().as_ref(), Some(&batch.chunk));
}

#[test]
fn repairs_that_come_among_new_slots_leave_no_pile_of_packs_over_the_slots_between() {
    let settings = Settings { log_budget: Some(4 * BUDGET), segment_bytes: 8000, ..settings() };
    let (machine, history) = (Machine::new(settings), History::of(200, 1000));
    let append = |store: &Store, slot| {
        store.log().append(&[history.entry(slot)]).unwrap();
        tidy(store).unwrap();
    };
    let store = machine.open();
    (0..200).for_each(|slot| append(&store, slot));
    drop(store);
    (0..50).for_each(|slot| machine.corrupt("archive", &history.slots[slot].chunk.data));

    let store = machine.open();
    for slot in 0..50 {
        assert!(store.log().needs_repair(Slot(slot)));
        store.log().repair(&[history.entry(slot)]).unwrap();
        append(&store, 200 + slot);
    }
    (250..400).for_each(|slot| append(&store, slot));
    assert_eq!(store.archive_place(Slot(100)).unwrap().packs.len(), 1);
    assert!((0..400).all(|slot| !store.log().needs_repair(Slot(slot))));
}
