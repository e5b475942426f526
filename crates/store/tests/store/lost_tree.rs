//! The tree is whole again by the time of the cue, though the rows that it is made from were lost with it.

use tidelog_core::Slot;
use tidelog_store::{Disk, Settings, Store};

use crate::{
    history::{History, decide, settings},
    machine::{Machine, archive_step, tidy},
};

const SLOTS: u64 = 80;

/// A validator that has lost its first rows and nodes, and has searched for as long as that can take.
fn searched(log_budget: Option<u64>) -> (Machine, Store, History) {
    let machine = Machine::new(Settings { log_budget, ..settings() });
    let (store, history) = (machine.open(), History::of(SLOTS as usize / 2, 300));
    history.blocks[1..].iter().for_each(|full| store.commit(&decide(full)).unwrap());
    store.log().append(&history.entries(0..SLOTS)).unwrap();
    tidy(&store).unwrap();
    drop(store);
    machine.disk.write("log/index", 0, &[0; 1000]).unwrap();
    machine.disk.write("log/tree", 0, &[0; 1000]).unwrap();
    let store = machine.open();
    (0..20).for_each(|_| _ = archive_step(&store).unwrap());
    (machine, store, history)
}

fn is_sound(store: &Store) -> bool {
    let health = store.health();
    !health.is_searching && !health.is_in_first_pass && health.lost_slots(Slot(SLOTS)) == 0
}

#[test]
fn slots_that_peers_repair_after_the_search_get_their_nodes_back() {
    let (machine, store, history) = searched(None);
    let lost = store.log().first_damaged().unwrap();
    store.log().repair(&history.entries(lost.start.0..lost.end.0)).unwrap();
    assert!(is_sound(&store), "{:?}", store.health());
    drop(store);
    assert_eq!(machine.fsck().damaged_files, [""; 0]);
}

/// The scrub goes from new to old, so it meets a node before the rows below it are back.
#[test]
fn so_do_slots_whose_rows_come_back_from_the_archive() {
    let (machine, store, _) = searched(Some(12_000));
    assert!(is_sound(&store), "{:?}", store.health());
    drop(store);
    assert_eq!(machine.fsck().damaged_files, [""; 0]);
}

/// Release c7995528 has done that to folders that it could not read, with good checksums.
#[test]
fn a_tree_with_wrong_hashes_is_rebuilt_when_it_refuses_a_repair() {
    let history = History::of(SLOTS as usize / 2, 300);
    let grown = |history: &History, log_budget| {
        let machine = Machine::new(Settings { log_budget, ..settings() });
        let store = machine.open();
        store.log().append(&history.entries(0..SLOTS)).unwrap();
        tidy(&store).unwrap();
        machine
    };
    for log_budget in [None, Some(12_000)] {
        let machine = grown(&history, log_budget);
        let other = grown(&History::of(SLOTS as usize / 2, 301), None);
        let wrong = other.disk.read("log/tree", 0, 1000).unwrap();
        machine.disk.write("log/tree", 0, &wrong[..wrong.len() / 36 * 36]).unwrap();
        machine.disk.write("log/index", 0, &[0; 14 * 133]).unwrap();
        let store = machine.open();
        (0..20).for_each(|_| _ = archive_step(&store).unwrap());
        let lost = store.log().first_damaged().unwrap();
        store.log().repair(&history.entries(lost.start.0..lost.end.0)).unwrap();
        assert_eq!(store.log().first_damaged(), None);
        let path = store.log().path(Slot(1), Slot(SLOTS)).unwrap();
        assert_eq!(path, Some(history.tree(SLOTS).path(1)));
    }
}
