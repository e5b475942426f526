//! A reopening or a start that meets an old copy of a manifest, or of a whole folder.

use tidelog_store::Disk;

use crate::{
    garbage::Running,
    machine::{Machine, archive_step},
};

const FOLDERS: [&str; 3] = ["log", "blocks", "chunks"];

fn put_back(old: &Machine, machine: &Machine, path: &str) {
    let bytes = old.disk.read(path, 0, old.disk.size(path).unwrap() as usize).unwrap();
    machine.disk.truncate(path, 0).unwrap();
    machine.disk.write(path, 0, &bytes).unwrap();
    machine.disk.sync(path).unwrap();
}

/// A store with 8 blocks, whose manifest in `folder` is some segments behind.
fn with_old_manifest(folder: &str) -> Running {
    let running = Running::with_segments_of(1000, "", 1, 0);
    let old = running.machine.snapshot();
    (2..=8).for_each(|block| running.add(block).unwrap());
    let segments = |it: &Machine| it.files_in(&format!("{folder}/0")).len();
    assert!(segments(&running.machine) > segments(&old) + 1, "{folder}");
    put_back(&old, &running.machine, &format!("{folder}/manifest"));
    running
}

#[test]
fn an_old_manifest_that_a_reopening_meets_costs_nothing() {
    for folder in FOLDERS {
        let running = with_old_manifest(folder);
        running.reopen().unwrap();
        for newest in 9..=11 {
            running.add(newest).unwrap();
            for store in [&running.store, &running.after_a_power_cut(folder)] {
                (1..=newest).for_each(|block| running.assert_has(store, block, folder));
            }
        }
    }
}

#[test]
fn nor_does_one_that_a_start_meets() {
    for folder in FOLDERS {
        let mut running = with_old_manifest(folder);
        running.store = running.machine.open();
        (9..=11).for_each(|block| running.add(block).unwrap());
        (1..=11).for_each(|block| running.assert_has(&running.store, block, folder));
    }
}

#[test]
fn nor_does_it_cost_the_other_segments_if_the_last_is_gone_too() {
    for folder in FOLDERS {
        let running = with_old_manifest(folder);
        let last = running.machine.files_in(&format!("{folder}/0")).pop().unwrap();
        running.machine.disk.remove(&last).unwrap();
        running.reopen().unwrap();
        (9..=11).for_each(|block| running.add(block).unwrap());
        for store in [&running.store, &running.after_a_power_cut(folder)] {
            (1..=5).for_each(|block| running.assert_has(store, block, folder));
        }
    }
}

#[test]
fn a_roll_overwrites_no_frames() {
    let running = Running::with_segments_of(1000, "", 2, 0);
    let disk = &running.machine.disk;
    let next = format!("log/{:010}", running.machine.files_in("log/0").len());
    disk.write(&next, 0, &[7; 500]).unwrap();
    running.add(3).unwrap_err();
    assert_eq!(disk.read(&next, 0, 500).unwrap(), [7; 500]);
    running.store.reopen().unwrap();
    running.add(3).unwrap();
    (1..=3).for_each(|block| running.assert_has(&running.store, block, ""));
}

#[test]
fn reopenings_without_the_newest_blocks_leave_no_pile_of_empty_segments() {
    let running = Running::new("", 2, 0);
    let (machine, old) = (&running.machine, running.machine.snapshot());
    (3..=5).for_each(|block| running.add(block).unwrap());
    old.files_in("blocks/").iter().for_each(|path| put_back(&old, machine, path));
    let before = machine.files_in("blocks/0").len();
    for _ in 0..20 {
        running.reopen().unwrap();
        archive_step(&running.store).ok();
    }
    assert!(machine.files_in("blocks/0").len() <= before + 1);
    (3..=6).for_each(|block| running.add(block).unwrap());
    let store = running.after_a_power_cut("");
    (1..=6).for_each(|block| running.assert_has(&store, block, ""));
}
