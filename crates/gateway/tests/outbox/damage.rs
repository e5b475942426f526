//! Damage to the records gives errors, and never an unknown key. Damage to the index costs only time.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;
use tidelog_core::Digest;
use tidelog_gateway::outbox::Known;
use tidelog_gateway::outbox::folder::Records;
use tidelog_gateway::{Error, Refusal};
use tidelog_store::Disk;

use crate::fixture::{Folder, LIMITS, at, offer, outcome, pay, status};

/// The keys 0 to 29 are saved, and "open" is pending.
fn used() -> Folder {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    pay(&mut outbox, 0..30, 0).unwrap();
    offer(&mut outbox, "open", 0).unwrap();
    outbox.sync().unwrap();
    folder
}

/// Returns how many starts and keys were refused. The second start must not have been made to forget.
fn refusals(folder: &Folder) -> usize {
    let mut refusals = 0;
    for opened in (0..2).map(|_| folder.open_with(LIMITS)) {
        let Ok(mut outbox) = opened else {
            refusals += 1;
            continue;
        };
        assert!(matches!(status(&mut outbox, "open"), Ok(Some(Known::Pending))));
        for key in 0..30 {
            match status(&mut outbox, key) {
                Err(Refusal::Unreadable(_)) => refusals += 1,
                _ => assert_eq!(outcome(&mut outbox, key), Some(at(key))),
            }
        }
    }
    refusals
}

#[test]
fn no_flipped_bit_and_no_deleted_file_makes_a_key_unknown() {
    let whole = used();
    let mut refused = 0;
    for (path, size) in whole.disk.files() {
        for bit in [Some(3), Some(8 * 20), Some(8 * 42), Some(size * 4), Some(size * 8 - 1), None] {
            let disk = Arc::new(whole.disk.snapshot());
            match bit {
                Some(bit) => disk.flip_bit(&path, bit),
                None => disk.remove(&path).unwrap(),
            }
            refused += refusals(&Folder { disk, index: TempDir::new().unwrap() });
        }
    }
    assert!(refused > 0);
}

#[test]
fn a_damaged_record_of_old_keys_costs_only_the_answers_for_those() {
    let folder = used();
    folder.disk.flip_bit("keys/0000000000", 8 * 200);
    let mut outbox = folder.open();
    assert!(matches!(offer(&mut outbox, "0", 0), Err(Refusal::Unreadable(_))));
    (15..30).for_each(|key| assert_eq!(outcome(&mut outbox, key), Some(at(key))));
}

#[test]
fn a_damaged_old_receipt_costs_no_answer() {
    let folder = used();
    folder.disk.flip_bit("settled/0000000000", 8 * 500);
    assert_eq!(refusals(&folder), 0);
    let Ok(Some(Known::Settled(settled))) = status(&mut folder.open(), 0) else { panic!() };
    assert!(settled.settlement.is_none());
}

#[test]
fn an_outbox_that_lacks_one_of_its_folders_is_refused() {
    for part in ["identity/", "pending/", "settled/", "keys/"] {
        let folder = used();
        let paths = folder.disk.files().into_keys().filter(|path| path.starts_with(part));
        paths.for_each(|path| folder.disk.remove(&path).unwrap());
        assert_eq!(refusals(&folder), 2, "{part}");
    }
}

#[test]
fn the_outbox_of_another_cluster_is_refused() {
    let Folder { disk, index } = used();
    let opened = Records::open(disk, index.path(), Digest::of(b"another"), LIMITS);
    assert!(matches!(opened, Err(Error::Foreign { .. })));
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn a_damaged_index_is_made_anew() {
    let folder = used();
    let is_table = |path: &PathBuf| path.parent().unwrap().ends_with("tables");
    for path in files(folder.index.path()).into_iter().filter(is_table) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[60] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(refusals(&folder), 0);
}

#[test]
fn no_emptied_or_deleted_file_of_the_index_stops_a_start() {
    for number in 0..files(used().index.path()).len() {
        for harm in [|path| fs::write(path, ""), fs::remove_file] {
            let folder = used();
            let mut files = files(folder.index.path());
            files.sort();
            let path = files.swap_remove(number % files.len());
            harm(path.clone()).unwrap();
            assert_eq!(refusals(&folder), 0, "{}", path.display());
        }
    }
}
