//! Neither another folder's clock nor an earlier key's times make a key older than it is.

use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::{Role, Trust};
use tidelog_core::KeyNumber;
use tidelog_store::{Disk, MemoryDisk};

use crate::fixture::*;

/// Pays so much that the folder drops all that it may.
fn fill_with_batches(gateway: &mut Gateway, log: &mut Log) {
    for first in (10_000..10_600).step_by(10) {
        gateway.pay(log, first..first + 10, 10_000).unwrap();
    }
}

/// Has the first key pay 40 batches, and then three more with a clock that is `ahead`.
fn pay_with_clock(log: &mut Log, ahead: Duration) {
    let mut writer = Gateway::open(&memory(9), SMALL).unwrap();
    for key in 5000..5043 {
        writer.now += if key == 5040 { ahead } else { Duration::ZERO };
        writer.pay(log, key..key + 1, 10).unwrap();
    }
}

/// A folder that began empty behind key 0, which was paid two hours before.
fn begun_late() -> (Arc<MemoryDisk>, Log) {
    let (disk, mut log) = (memory(0), Log::new());
    Gateway::open(&memory(1), SMALL).unwrap().pay(&mut log, 0..1, 100).unwrap();
    pay_with_clock(&mut log, 2 * HOUR);
    let mut standby = Gateway::open(&disk, SMALL).unwrap();
    standby.finish(&mut log).unwrap();
    assert_eq!(standby.position(0).unwrap(), None);
    (disk, log)
}

/// Leaves the two records that a label of 0.3.0 has.
pub fn strip_label(disk: &MemoryDisk) {
    let after = |offset: u64| {
        let length = disk.read("label", offset, 4).unwrap().try_into().unwrap();
        offset + 12 + u64::from(u32::from_le_bytes(length))
    };
    disk.truncate("label", after(after(0))).unwrap();
}

#[test]
fn any_parts_of_a_young_folder_can_be_copied_over_an_old_one() {
    let (old, young, mut log) = (memory(0), memory(1), Log::new());
    for key in 5000..5005 {
        let mut gateway = Gateway::open(&old, SMALL).unwrap();
        gateway.now += 10 * HOUR;
        gateway.pay(&mut log, key..key + 1, 100).unwrap();
    }
    Gateway::open(&young, SMALL).unwrap().pay(&mut log, 0..1000, 100).unwrap();
    let parts = ["label", "journal", "links", "keys"];
    for choice in 0..1 << parts.len() {
        let (disk, mut log) = (Arc::new(old.snapshot()), log.clone());
        for (path, size) in young.files() {
            if (0..).zip(parts).any(|(bit, part)| choice >> bit & 1 == 1 && path.starts_with(part))
            {
                disk.truncate(&path, 0).unwrap();
                disk.write(&path, 0, &young.read(&path, 0, size as usize).unwrap()).unwrap();
            }
        }
        let mut gateway = Gateway::open(&disk, SMALL).unwrap();
        fill_with_batches(&mut gateway, &mut log);
        gateway.pay(&mut log, 0..1000, 100).unwrap();
    }
}

#[test]
fn a_spare_doubts_a_thiefs_times_even_if_its_folder_has_believed_them() {
    for has_read_before in [false, true] {
        let (disk, mut log) = (memory(0), Log::new());
        Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        Gateway::open(&memory(1), SMALL).unwrap().pay(&mut log, 0..1000, 100).unwrap();
        pay_with_clock(&mut log, 48 * HOUR);
        if has_read_before {
            Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
        }
        Gateway::open_with_key(&disk, SMALL, 1).unwrap().finish(&mut log).unwrap();
        let mut spare = Gateway::open_with_key(&disk, SMALL, 1).unwrap();
        fill_with_batches(&mut spare, &mut log);
        spare.pay(&mut log, 0..1000, 100).unwrap();
    }
}

#[test]
fn a_folder_of_either_release_is_filled_again_only_if_it_begins_too_late() {
    for (hours, key, refills) in [(1, 0, false), (24, 0, true), (1, 1, true)] {
        for is_old in [false, true] {
            let (disk, mut log) = begun_late();
            if is_old {
                strip_label(&disk);
            }
            let limits = Limits { keep: hours * HOUR, ..SMALL };
            let (mut gateway, downloads) =
                (Gateway::open_with_key(&disk, limits, key).unwrap(), log.downloads);
            gateway.finish(&mut log).unwrap();
            let found = (gateway.position(0).unwrap().is_some(), log.downloads > downloads);
            assert_eq!(found, (refills, refills), "{hours} hours, key {key}");
        }
    }
}

#[test]
fn a_spare_reads_nothing_again_on_a_folder_that_has_run_for_the_retention() {
    let (disk, mut log) = begun_late();
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.now += HOUR;
    gateway.round().unwrap();
    let downloads = log.downloads;
    Gateway::open_with_key(&disk, SMALL, 1).unwrap().pay(&mut log, 1..2, 100).unwrap();
    assert_eq!(log.downloads, downloads);
}

/// A folder that has paid for six hours, and so more keys than it can hold.
fn long_used() -> (Arc<MemoryDisk>, Log) {
    let (disk, mut log) = (memory(0), Log::new());
    let mut writer = Gateway::open(&disk, SMALL).unwrap();
    for round in 0..60 {
        writer.now += HOUR / 10;
        writer.pay(&mut log, round * 1000..(round + 1) * 1000, 1).unwrap();
    }
    assert_eq!(writer.position(0).unwrap(), None);
    (disk, log)
}

#[test]
fn a_writers_folder_of_the_last_release_opens_whole_with_a_spare() {
    let (disk, mut log) = long_used();
    strip_label(&disk);
    Gateway::open_with_key(&disk, SMALL, 1).unwrap().pay(&mut log, 59_000..60_001, 1).unwrap();
    assert_eq!(log.downloads, 0);
}

/// A thief could have signed that whole chain's times within the last minute.
#[test]
fn a_spare_that_cannot_hold_the_whole_chain_refuses_until_it_is_told_when_the_theft_was() {
    let log = long_used().1;
    let trust = Trust { key: KeyNumber(1), stolen_since: log.positions[&59_999].slot };
    for room in [SMALL.disk_bytes * 3 / 4, 0] {
        let (disk, mut log) = (memory(1), log.clone());
        let mut spare = Gateway::open_with_key(&disk, SMALL, 1).unwrap();
        spare.run_until(&mut log, |it| it.folder.usage().room() <= room).unwrap();
        assert!(spare.payer.role() == Role::Starting && spare.position(0).unwrap().is_some());

        let mut spare = Gateway::open_with(&disk, SMALL, trust).unwrap();
        let (began, downloads) = (spare.now, log.downloads);
        spare.pay(&mut log, 59_000..60_001, 1).unwrap();
        assert!(spare.now < began + HOUR / 10 && !spare.folder.usage().is_full);
        assert!(log.downloads < downloads + 100, "it has gone on through all 240 batches");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_folder_that_has_missed_more_keys_than_it_holds_catches_up_at_once() {
    let (disk, mut log) = (memory(1), Log::new());
    Gateway::open(&disk, SMALL).unwrap().pay(&mut log, 900_000..900_001, 1).unwrap();
    let mut writer = Gateway::open(&memory(0), SMALL).unwrap();
    for round in 0..60 {
        writer.now += HOUR / 10;
        writer.pay(&mut log, round * 1000..(round + 1) * 1000, 1).unwrap();
    }
    let mut standby = Gateway::open(&disk, SMALL).unwrap();
    standby.run_until(&mut log, |it| it.now >= HOUR / 10).unwrap();
    assert!(standby.position(59_999).unwrap().is_some(), "known issue: it waits for keys to age");
}

#[test]
fn false_times_make_a_full_folder_forget_none_of_its_young_keys() {
    let (disk, mut log) = (memory(0), Log::new());
    Gateway::open(&disk, SMALL).unwrap().pay(&mut log, 100_000..101_000, 1).unwrap();
    pay_with_clock(&mut log, 48 * HOUR);
    let (mut gateway, mut first) = (Gateway::open(&disk, SMALL).unwrap(), 200_000);
    while !gateway.folder.usage().is_full {
        gateway.pay(&mut log, first..first + 1000, 1).unwrap();
        first += 1000;
    }
    gateway.check(&log).unwrap();
}

#[test]
#[should_panic(expected = "known issue")]
fn an_empty_folder_knows_the_young_keys_from_before_a_leap_of_the_writers_clock() {
    let mut log = Log::new();
    Gateway::open(&memory(0), SMALL).unwrap().pay(&mut log, 100_000..101_000, 1).unwrap();
    pay_with_clock(&mut log, 48 * HOUR);
    let mut gateway = Gateway::open(&memory(0), SMALL).unwrap();
    gateway.finish(&mut log).unwrap();
    assert!(gateway.position(100_000).unwrap().is_some(), "known issue: it takes them for old");
}
