//! No loss of a file, flipped bit or mixed backup makes a key unknown.

use std::sync::Arc;

use tidelog_core::{Account, Digest};
use tidelog_gateway::Error;
use tidelog_gateway::folder::{Evidence, Folder, Owner};
use tidelog_store::{Disk, MemoryDisk, ReadFault};

use crate::fixture::*;

/// Retries `keys` as applications would, opening the folder again if it finds damage.
fn retry(disk: &Arc<MemoryDisk>, log: &mut Log, keys: std::ops::Range<u32>) {
    for _ in 0..3 {
        let mut gateway = Gateway::open(disk, SMALL).unwrap();
        match gateway.pay(log, keys.clone(), 100).and_then(|()| gateway.check(log)) {
            Err(Error::DamagedIndex(_)) => {}
            outcome => return outcome.unwrap(),
        }
    }
    panic!("it finds damage again and again");
}

fn failing(prefix: &str) -> ReadFault {
    ReadFault::Passing { prefix: prefix.into(), good: 0, bad: u64::MAX }
}

fn replace(disk: &MemoryDisk, folder: &str, from: &MemoryDisk) {
    let is_inside = |(path, _): &(String, u64)| path.starts_with(folder);
    disk.files().into_iter().filter(is_inside).for_each(|(path, _)| disk.remove(&path).unwrap());
    for (path, size) in from.files().into_iter().filter(is_inside) {
        disk.write(&path, 0, &from.read(&path, 0, size as usize).unwrap()).unwrap();
    }
}

#[test]
fn every_file_can_be_deleted_cut_short_or_have_a_bit_flipped() {
    let (whole, log) = used();
    for (path, size) in whole.files().into_iter().filter(|(_, size)| *size > 0) {
        let bits = [0, 100, 4 * size, 6 * size + 1, 8 * size - 1];
        for harm in 0..3 + bits.len() {
            let (disk, mut log) = (Arc::new(whole.snapshot()), log.clone());
            match harm {
                0 => disk.remove(&path).unwrap(),
                1 => disk.truncate(&path, 0).unwrap(),
                2 => disk.truncate(&path, size / 2).unwrap(),
                _ => disk.flip_bit(&path, bits[harm - 3]),
            }
            retry(&disk, &mut log, 0..3020);
            assert_eq!(log.positions.len(), 3020, "{path} {harm}");
            assert!(!path.starts_with("keys") || log.downloads == 0, "an index needs no log");
        }
    }
}

#[test]
fn a_damaged_link_is_read_again_when_the_index_is_lost_too() {
    let (whole, log) = used();
    for (path, size) in whole.files().into_iter().filter(|(path, _)| path.starts_with("links")) {
        let (disk, mut log) = (Arc::new(whole.snapshot()), log.clone());
        replace(&disk, "keys", &memory(0));
        disk.flip_bit(&path, 4 * size);
        retry(&disk, &mut log, 0..3020);
        assert!(log.downloads > 0);
    }
}

#[test]
fn any_parts_of_a_backup_can_be_put_back() {
    let (backup, mut log) = used();
    let later = Arc::new(backup.snapshot());
    retry(&later, &mut log, 0..6000);
    let parts = ["label", "journal", "links", "batches", "keys"];
    for choice in 0..1 << parts.len() {
        let (disk, mut log) = (Arc::new(later.snapshot()), log.clone());
        let chosen = parts.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
        chosen.for_each(|(_, part)| replace(&disk, part, &backup));
        retry(&disk, &mut log, 0..6010);
    }
}

#[test]
fn an_old_journal_does_not_pay_keys_again_that_the_history_has_forgotten() {
    let (backup, mut log) = used();
    let disk = Arc::new(backup.snapshot());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    for first in (4000..60_000).step_by(1000) {
        gateway.wait(&mut log, HOUR).unwrap();
        gateway.pay(&mut log, first..first + 1000, 1).unwrap();
    }
    assert_eq!(gateway.position(3000).unwrap(), None);
    replace(&disk, "journal", &backup);
    Gateway::open(&disk, SMALL).unwrap().finish(&mut log).unwrap();
}

#[test]
fn a_read_that_fails_is_not_taken_for_damage() {
    let (disk, mut log) = used();
    let before = disk.files();
    disk.fail_reads(Some(failing("")));
    assert!(matches!(Gateway::open(&disk, SMALL), Err(Error::Disk { .. })));
    disk.fail_reads(None);
    assert_eq!(disk.files(), before);
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    disk.fail_reads(Some(failing("keys")));
    assert!(matches!(gateway.position(0), Err(Error::Disk { .. })));
    disk.fail_reads(None);
    gateway.finish(&mut log).unwrap();
    assert_eq!((log.positions.len(), log.downloads), (3010, 0));
}

#[test]
fn damaged_evidence_is_withheld_and_costs_no_other_key_its_own() {
    let (disk, _) = used();
    let gateway = Gateway::open(&disk, SMALL).unwrap();
    let found = |key| {
        let record = gateway.folder.get(hash(key)).unwrap().unwrap();
        let (proof, batch) = Evidence::new(disk.clone()).read(&record).unwrap();
        (proof.is_some(), batch.is_some())
    };
    disk.flip_bit("batches/0000000000", 8000);
    assert_eq!([found(0), found(250)], [(true, false), (true, true)]);
    disk.flip_bit("links/0000000000", 16_000);
    assert_eq!([found(0), found(250)], [(false, false), (true, true)]);
}

#[test]
fn the_folder_of_another_cluster_or_account_is_refused_unchanged_also_without_its_label() {
    let (disk, _) = used();
    let open = |owner, limits: Limits| {
        Folder::open(disk.clone(), owner, &limits.stated(), limits.disk_bytes).err()
    };
    for _ in 0..2 {
        let before = disk.files();
        let other = open(Owner { cluster: Digest::ZERO, ..owner() }, SMALL);
        assert!(matches!(other, Some(Error::OtherCluster { .. })));
        let other = open(Owner { account: Account(1), ..owner() }, SMALL);
        assert!(matches!(other, Some(Error::OtherAccount { .. })));
        assert_eq!(disk.files(), before);
        let _ = disk.remove("label");
    }
}
