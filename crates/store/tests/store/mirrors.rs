//! What a mirror's store remembers over a restart, and what it forgets.

use bytes::Bytes;
use tidelog_core::{NodeId, Peer, Slot};
use tidelog_store::{Disk, Held, LogEntry, Maintenance, MemoryDisk, Settings};

use crate::{
    history::{History, decide, settings},
    machine::{Machine, tidy},
};

fn mirror(first_slot: Slot) -> Machine {
    let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
    Machine::with(
        MemoryDisk::new(0),
        Settings { me, node, first_slot: Some(first_slot), ..settings() },
    )
}

#[test]
fn damage_that_would_cost_a_validator_its_votes_is_reported_only_until_it_is_mended() {
    for path in ["losses/list", "catalogue/root"] {
        let machine = mirror(Slot(0));
        drop(machine.open());
        machine.disk.truncate(path, 0).unwrap();
        let store = machine.open();
        assert_eq!(store.health().damaged_files, [path]);
        tidy(&store).unwrap();
        drop(store);
        assert_eq!(machine.open().health().damaged_files, [""; 0]);
        assert!(machine.fsck().is_clean());
    }
}

#[test]
fn the_first_slot_is_kept_before_its_block_is_found() {
    let (mut machine, history) = (mirror(Slot(80)), History::of(50, 100));
    machine.open().commit(&decide(&history.blocks[30])).unwrap();
    machine.settings.first_slot = None;
    assert_eq!(machine.open().first_slot(), Slot(80));
    assert!(machine.fsck().is_clean());

    let store = machine.open();
    store.blocks().backfill(&history.blocks[31..]).unwrap();
    store.maintain(Maintenance::StartFiles).unwrap();
    assert_eq!((store.log().start(), store.wanted_blocks().unwrap()), (Slot(80), None));
}

#[test]
fn a_new_disk_begins_at_the_named_slot_though_its_archive_has_the_earlier_ones() {
    let (mut machine, history) = (mirror(Slot(0)), History::of(100, 300));
    machine.settings.log_budget = Some(16_000);
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..200)).unwrap();
    tidy(&store).unwrap();
    drop(store);
    for path in machine.files_in("").iter().filter(|it| !it.starts_with("archive/")) {
        machine.disk.remove(path).unwrap();
    }
    machine.settings.first_slot = Some(Slot(80));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    tidy(&store).unwrap();
    store.maintain(Maintenance::StartFiles).unwrap();
    tidy(&store).unwrap();
    assert!(store.log().start() == Slot(80) && store.log().len() > Slot(150));
    assert_eq!(store.log().read(Slot(80)).unwrap(), Some(Held::Whole(history.entry(80))));
    assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
}

#[test]
fn the_first_slot_outlasts_the_list_of_losses() {
    let (mut machine, history) = (mirror(Slot(80)), History::of(50, 100));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[31..]).unwrap();
    store.maintain(Maintenance::StartFiles).unwrap();
    store.log().append(&history.entries(80..100)).unwrap();
    drop(store);
    machine.settings.first_slot = None;
    machine.disk.truncate("losses/list", 0).unwrap();
    assert_eq!(machine.open().first_slot(), Slot(80));
}

#[test]
fn a_first_slot_that_is_yet_to_come_can_be_taken_back() {
    let mut machine = mirror(Slot(1_000_000));
    drop(machine.open());
    for named in [Some(Slot(0)), None] {
        machine.settings.first_slot = named;
        assert!(!machine.open().awaits_log_start());
    }
}

#[test]
fn a_log_that_begins_late_does_not_take_its_manifest_for_damaged() {
    let (machine, history) = (mirror(Slot(80)), History::of(50, 100));
    let store = machine.open();
    store.blocks().backfill(&history.blocks[31..]).unwrap();
    (0..1000).for_each(|_| _ = store.maintain(Maintenance::StartFiles).unwrap());
    assert_eq!((store.log().start(), store.health().damaged_files), (Slot(80), vec![]));
}

#[test]
fn a_batch_that_was_fetched_after_the_last_shard_left_is_not_hidden_by_its_archived_leaf() {
    let (mut machine, history) = (mirror(Slot(0)), History::of(100, 300));
    // A pack must hold several leaves, or that of a repair would have its name and replace it.
    machine.settings.log_budget = Some(64_000);
    let (store, entries) = (machine.open(), history.entries(0..200));
    history.blocks.iter().for_each(|it| store.commit(&decide(it)).unwrap());
    for entry in &entries {
        let leaf_alone = LogEntry { bytes: Bytes::new(), outline: Bytes::new(), ..entry.clone() };
        store.log().append(&[leaf_alone]).unwrap();
        tidy(&store).unwrap();
    }
    assert!(store.log().needs_archive(Slot(0)));

    store.log().set_has_shards(false);
    for entry in &entries {
        assert_eq!(store.log().read(entry.leaf.slot).unwrap(), Some(Held::Damaged));
        store.log().repair(std::slice::from_ref(entry)).unwrap();
        tidy(&store).unwrap();
    }
    assert!(store.log().needs_archive(Slot(0)));
    for has_shards in [false, true] {
        store.log().set_has_shards(has_shards);
        for entry in &entries {
            let held = store.log().read(entry.leaf.slot).unwrap();
            assert!(matches!(held, Some(Held::Whole(it)) if it.bytes == entry.bytes));
        }
    }
    assert_eq!(store.log().first_damaged(), None);
}
