//! A gateway of 0.3.0 states no retention, so no other folder forgets its keys unasked.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::Role;
use tidelog_store::{Disk, MemoryDisk};

use crate::ages::strip_label;
use crate::fixture::*;

/// Stores what a gateway of 0.3.0 has signed, as the folder's own or as another's.
fn store(gateway: &mut Gateway, log: &mut Log, keys: Range<u32>, is_writer: bool, is_own: bool) {
    for link in log.cancel_as_last_release(keys, is_writer, is_own) {
        gateway.folder.push(gateway.now, link).unwrap();
    }
    gateway.folder.commit(gateway.now, gateway.payer.pending()).unwrap();
    gateway.folder.make_room(gateway.now, Some(HOUR), None).unwrap();
    gateway.write().unwrap();
}

/// A folder of 0.3.0 that has seen a thousand keys every six minutes, in so many `rounds` of one term.
fn folder_of_the_last_release(rounds: u32, is_own: bool) -> (Arc<MemoryDisk>, Log) {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.finish(&mut log).unwrap();
    for round in 0..rounds {
        gateway.now += HOUR / 10;
        store(&mut gateway, &mut log, round * 1000..(round + 1) * 1000, round > 0, is_own);
    }
    strip_label(&disk);
    (disk, log)
}

/// Pays more keys than the folder can hold, unless it becomes full first.
fn pay_for_hours(gateway: &mut Gateway, log: &mut Log) {
    for first in (100_000..160_000).step_by(1000) {
        if !gateway.folder.usage().is_full {
            gateway.now += HOUR / 10;
            gateway.pay(log, first..first + 1000, 1).unwrap();
        }
    }
}

/// Starts a gateway with the operator's word that it has the highest hours that any gateway of 0.3.0 has had.
fn with_the_operators_word(disk: &Arc<MemoryDisk>) -> Gateway {
    Gateway::open_with(disk, Limits { lowers: true, ..SMALL }, TRUST).unwrap()
}

#[test]
fn a_lone_writer_whose_folder_was_full_goes_on_for_good_on_the_operators_word() {
    let (disk, mut log) = folder_of_the_last_release(60, true);
    let mut gateway = with_the_operators_word(&disk);
    assert_eq!(gateway.position(0).unwrap(), None);
    gateway.pay(&mut log, 99_000..99_001, 1).unwrap();
    drop(gateway);
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    pay_for_hours(&mut gateway, &mut log);
    assert!(!gateway.folder.usage().is_full && log.downloads == 0);
}

#[test]
fn a_copy_of_a_lone_writers_full_folder_keeps_its_keys_for_the_originals_hours() {
    for disk_bytes in [SMALL.disk_bytes, SMALL.disk_bytes / 2] {
        let (disk, mut log) = folder_of_the_last_release(60, true);
        let fewer = Limits { keep: Duration::ZERO, disk_bytes, ..SMALL };
        let mut copy = Gateway::open(&disk, fewer).unwrap();
        // As its port does, it is given keys unless it is starting or full.
        for first in (100_000..160_000).step_by(1000) {
            let until = copy.now + Duration::from_secs(1);
            copy.run_until(&mut log, |it| it.now >= until).unwrap();
            if copy.payer.role() != Role::Starting && !copy.folder.usage().is_full {
                copy.pay(&mut log, first..first + 1000, 1).unwrap();
            }
        }
        assert!((50_000..60_000).all(|key| copy.position(key).unwrap().is_some()));
        assert_eq!(copy.payer.role(), Role::Starting);
    }
}

/// Even a folder that has signed them may be a copy, with fewer hours than its original.
#[test]
fn a_folder_fills_up_before_it_forgets_its_first_key_of_the_last_release() {
    for is_own in [false, true] {
        let (disk, mut log) = folder_of_the_last_release(10, is_own);
        Gateway::open(&disk, SMALL).unwrap().pay(&mut log, 99_000..99_001, 1).unwrap();
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        pay_for_hours(&mut gateway, &mut log);
        assert!(gateway.folder.usage().is_full);
        gateway.check(&log).unwrap();
    }
}

#[test]
fn a_standby_that_has_forgotten_such_keys_reads_them_again_only_if_they_fit() {
    let (disk, mut log) = folder_of_the_last_release(100, false);
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    let until = gateway.now + HOUR / 100;
    gateway.run_until(&mut log, |it| it.now >= until).unwrap();
    assert!(gateway.payer.role() == Role::Starting && gateway.position(99_999).unwrap().is_some());

    let mut gateway = Gateway::open(&disk, Limits { disk_bytes: 40_000_000, ..SMALL }).unwrap();
    gateway.finish(&mut log).unwrap();
    gateway.check(&log).unwrap();
}

#[test]
fn a_writers_folder_of_the_last_release_keeps_the_promise_of_the_writer_before_it() {
    let (disk, mut log) = folder_of_the_last_release(1, false);
    store(&mut Gateway::open(&disk, SMALL).unwrap(), &mut log, 1000..1001, false, true);
    strip_label(&disk);
    let gateway = Gateway::open(&disk, SMALL).unwrap();
    assert_eq!(gateway.payer.unstated_from(), Some(log.positions[&0].slot));
}

#[test]
fn after_a_rollback_the_last_release_does_not_find_itself_the_writer() {
    let (disk, _) = used();
    assert_eq!(Gateway::open(&disk, SMALL).unwrap().payer.role(), Role::Writer);
    strip_label(&disk);
    assert!(!Gateway::open(&disk, SMALL).unwrap().folder.tip().unwrap().is_own);
}

#[test]
fn links_that_were_added_during_a_rollback_count_although_the_label_is_older() {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.pay(&mut log, 0..1, 1).unwrap();
    let label = disk.read("label", 0, disk.files()["label"] as usize).unwrap();
    store(&mut gateway, &mut log, 1..2, false, false);
    store(&mut gateway, &mut log, 2..3, false, true);
    disk.truncate("label", 0).unwrap();
    disk.write("label", 0, &label).unwrap();
    let gateway = Gateway::open(&disk, SMALL).unwrap();
    assert_eq!(gateway.payer.unstated_from(), Some(log.positions[&1].slot));
}
