//! Damage to the records gives errors, and never an unknown key. Damage to the index costs only time.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use tidelog_core::Digest;
use tidelog_gateway::outbox::{Known, Outbox};
use tidelog_gateway::{Error, Refusal};
use tidelog_store::Disk;

use crate::fixture::{Folder, LIMITS, at, offer, outcome, pay};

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
        assert!(matches!(outbox.status("open"), Ok(Some(Known::Pending))));
        for key in 0..30 {
            match outbox.status(&key.to_string()) {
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
fn a_damaged_old_record_costs_only_its_own_key() {
    let folder = used();
    folder.disk.flip_bit("settled/0000000000", 8 * 500);
    assert_eq!(refusals(&folder), 2);
    assert!(matches!(offer(&mut folder.open(), "0", 0), Err(Refusal::Unreadable(_))));
}

#[test]
fn an_outbox_that_lacks_one_of_its_folders_is_refused() {
    for part in ["identity/", "pending/", "settled/"] {
        let folder = used();
        let paths = folder.disk.files().into_keys().filter(|path| path.starts_with(part));
        paths.for_each(|path| folder.disk.remove(&path).unwrap());
        assert_eq!(refusals(&folder), 2, "{part}");
    }
}

#[test]
fn the_outbox_of_another_cluster_is_refused() {
    let Folder { disk, index } = used();
    let opened = Outbox::open(disk, index.path(), Digest::of(b"another"), LIMITS);
    assert!(matches!(opened, Err(Error::Foreign { .. })));
}

fn garble_tables(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            garble_tables(&path);
        } else if folder.ends_with("tables") {
            let mut bytes = fs::read(&path).unwrap();
            bytes[60] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn a_damaged_index_is_made_anew() {
    let folder = used();
    garble_tables(folder.index.path());
    // The start that meets the damage may fail, and the gateway then starts again.
    drop(folder.open_with(LIMITS));
    assert_eq!(refusals(&folder), 0);
}
