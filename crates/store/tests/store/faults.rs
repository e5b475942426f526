//! One workload, with each fault at each place where it can strike.

use tidelog_store::{Disk, Error, Found, Store};

use crate::{
    history::{History, record, vote},
    machine::Machine,
    workload::Workload,
};

/// A machine that has run the whole workload.
pub fn aged(workload: &Workload) -> Machine {
    let machine = Machine::new(Workload::settings());
    assert_eq!(workload.run(&machine.open(), 0), workload.len());
    machine
}

/// Opens the store after a fault in step `done`, which may or may not have taken effect.
pub fn resume(workload: &Workload, machine: &Machine, done: usize) -> Store {
    let (store, found) = machine.try_open().unwrap();
    assert!(
        found == workload.records(done) || found == workload.records(done + 1),
        "found {found:?}"
    );
    workload.assert_kept(&store, done);
    assert_eq!(store.health().damaged_files, [""; 0], "a torn tail was taken for damage");
    store
}

pub fn finish(workload: &Workload, machine: &Machine, store: Store, done: usize) {
    assert_eq!(workload.run(&store, done), workload.len());
    machine.disk.power_cut();
    resume(workload, machine, workload.len());
    assert!(machine.bytes_in("chunks") <= machine.settings.chunk_budget);
}

#[test]
fn the_life_reaches_every_kind_of_write() {
    let machine = aged(&Workload::new());
    for folder in ["archive/spilled", "archive/log", "blocks/0000000002"] {
        assert_ne!(machine.files_in(folder), [""; 0], "nothing in {folder}");
    }
    for deleted in ["chunks/0000000000", "log/0000000000"] {
        assert_eq!(machine.files_in(deleted), [""; 0]);
    }
    assert!(machine.fsck().is_clean());
}

#[test]
fn a_power_cut_at_any_write_loses_nothing_that_was_promised() {
    let workload = Workload::new();
    for cut in 0..aged(&workload).disk.changes() {
        for seed in [2 * cut, 2 * cut + 1] {
            let machine = Machine::seeded(Workload::settings(), seed);
            machine.disk.cut_power_after(cut);
            let done = machine.try_open().map_or(0, |(store, _)| workload.run(&store, 0));
            machine.disk.power_cut();

            // The power fails again while the store recovers.
            machine.disk.cut_power_after(seed % 40);
            drop(machine.try_open());
            machine.disk.power_cut();

            finish(&workload, &machine, resume(&workload, &machine, done), done);
        }
    }
}

#[test]
fn what_a_killed_process_left_in_the_cache_is_synced_before_it_is_relied_on() {
    let workload = Workload::new();
    for kill in 0..aged(&workload).disk.changes() {
        let machine = Machine::seeded(Workload::settings(), kill);
        machine.disk.cut_power_after(kill);
        let done = machine.try_open().map_or(0, |(store, _)| workload.run(&store, 0));
        machine.disk.cut_power_after(u64::MAX / 2);

        let (store, found) = machine.try_open().unwrap();
        let seen = (found, store.log().len(), store.blocks().newest().unwrap());
        machine.disk.power_cut();
        let (store, found) = machine.try_open().unwrap();
        assert_eq!((found, store.log().len(), store.blocks().newest().unwrap()), seen);
        finish(&workload, &machine, store, done);
    }
}

#[test]
fn after_a_failed_sync_the_page_cache_is_not_believed() {
    let workload = Workload::new();
    for good in 0..aged(&workload).disk.syncs() {
        let machine = Machine::seeded(Workload::settings(), good);
        let store = machine.open();
        machine.disk.fail_sync_after(good);
        let done = workload.run(&store, 0);
        if done < workload.len() {
            let found = store.reopen().unwrap();
            assert!(found == workload.records(done) || found == workload.records(done + 1));
            finish(&workload, &machine, store, done);
        }
    }
}

#[test]
fn a_disk_that_fills_at_any_step_stops_commits_until_it_has_room_again() {
    let workload = Workload::new();
    for cut in (40..aged(&workload).disk.changes()).step_by(7) {
        let machine = Machine::seeded(Workload::settings(), cut);
        let store = machine.open();
        machine.disk.cut_power_after(cut);
        let done = workload.run(&store, 0);
        machine.disk.cut_power_after(u64::MAX / 2);
        store.reopen().unwrap();

        machine.disk.set_full(true);
        let error = store.commit(&vote(&[History::new().disperse(1, 50)])).unwrap_err();
        assert!(error.to_string().ends_with("make room on the disk"), "{error}");
        let done = workload.run(&store, done);
        assert!(store.reopen().is_err());
        workload.assert_kept(&store, done);

        machine.disk.set_full(false);
        assert!(matches!(store.commit(&record("vote", "yes")), Err(Error::Stopped)));
        store.reopen().unwrap();
        finish(&workload, &machine, store, done);
    }
}

fn is_noticed(machine: &Machine) -> bool {
    let inspection = machine.fsck();
    !inspection.is_clean() || !inspection.repaired_files.is_empty()
}

/// A power cut can leave anything in such a file.
pub fn is_never_synced(path: &str) -> bool {
    path.starts_with("sums/")
}

fn is_table(path: &str) -> bool {
    ["blocks/index", "log/index", "log/tree"].contains(&path)
}

/// After any harm to `path`: the records are whole or said to be lost, nothing wrong is served, and
/// peers can make up for it.
fn survives(workload: &Workload, machine: &Machine, path: &str) -> Found {
    let (store, found) = machine.try_open().unwrap();
    assert!(
        found == workload.records(workload.len()) || matches!(found, Found::Empty | Found::Damaged)
    );
    workload.assert_nothing_wrong_is_served(&store);
    workload.repair(&store);
    workload.assert_complete(&store);
    assert_eq!(store.log().first_damaged(), None, "after harm to {path}");
    found
}

#[test]
fn a_flipped_bit_anywhere_is_noticed_never_served_and_repaired() {
    let workload = Workload::new();
    let aged = aged(&workload);
    for (path, size) in aged.disk.files() {
        for byte in (0..size).filter(|byte| *byte < 70 || byte % 23 == 0 || byte + 1 == size) {
            let machine = aged.snapshot();
            machine.disk.flip_bit(&path, byte * 8 + byte % 8);
            // Opening rewrites the newest rows of a table, and a bad mark passes for a torn one.
            let may_pass = is_never_synced(&path) || is_table(&path) || (16..40).contains(&byte);
            assert!(may_pass || is_noticed(&machine), "byte {byte} of {path}");
            let found = survives(&workload, &machine, &path);
            if path == "safety/journal" {
                assert_eq!(
                    found,
                    workload.records(workload.len()),
                    "the second copy heals byte {byte}"
                );
            }
        }
    }
}

#[test]
fn a_deleted_or_truncated_file_is_noticed_and_repaired() {
    let workload = Workload::new();
    let aged = aged(&workload);
    for (path, size) in aged.disk.files() {
        for keep in [None, Some(0), Some(20), Some(40), Some(size / 2), Some(size - 1)] {
            let machine = aged.snapshot();
            match keep {
                Some(keep) if keep >= size => continue,
                Some(keep) => machine.disk.truncate(&path, keep).unwrap(),
                None => machine.disk.remove(&path).unwrap(),
            }
            // Replaying the last segment may restore a table.
            let may_pass = is_never_synced(&path) || is_table(&path) && keep == Some(size - 1);
            assert!(may_pass || is_noticed(&machine), "{path} cut to {keep:?}");
            let found = survives(&workload, &machine, &path);
            if path == "safety/journal" {
                assert_eq!(found, if keep.is_some() { Found::Damaged } else { Found::Empty });
            }
        }
    }
}
