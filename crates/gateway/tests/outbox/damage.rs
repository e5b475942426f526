//! Damage to the records gives errors, and never an unknown key.

use std::sync::Arc;

use axum::response::IntoResponse;
use tidelog_core::Digest;
use tidelog_gateway::outbox::{Known, Outbox};
use tidelog_gateway::{Error, Refusal};
use tidelog_store::{Disk, ReadFault};

use crate::fixture::{Folder, LIMITS, at, offer, outcome, pay, saved_at, validity};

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
            let disk = whole.disk.snapshot();
            match bit {
                Some(bit) => disk.flip_bit(&path, bit),
                None => disk.remove(&path).unwrap(),
            }
            refused += refusals(&Folder::of(disk));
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
    let Folder { disk, real } = used();
    let opened = Outbox::open(disk, real.path(), Digest::of(b"another"), LIMITS);
    assert!(matches!(opened, Err(Error::Foreign { .. })));
}

#[test]
fn records_that_are_older_than_their_index_are_refused_at_every_start() {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..5, 0).unwrap();
    let backup = Arc::new(folder.disk.snapshot());
    pay(&mut folder.open(), 5..50, 0).unwrap();
    let restored = Folder { disk: backup, real: folder.real };
    for _ in 0..2 {
        assert!(matches!(restored.open_with(LIMITS), Err(Error::PutBack("settled"))));
    }
}

#[test]
fn settled_payments_that_are_older_than_the_pending_ones_are_refused_also_without_an_index() {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..5, 0).unwrap();
    let backup = folder.disk.snapshot();
    pay(&mut folder.open(), 5..50, 0).unwrap();
    for path in folder.disk.files().keys().filter(|path| path.starts_with("settled/")) {
        folder.disk.remove(path).unwrap();
        if let Ok(old) = backup.read(path, 0, 1 << 20) {
            folder.disk.write(path, 0, &old).unwrap();
        }
    }
    let opened = Folder::of(folder.disk.snapshot()).open_with(LIMITS);
    assert!(matches!(opened, Err(Error::PutBack("settled"))));
}

#[test]
fn a_manifest_that_is_older_than_its_segments_is_refused() {
    for path in ["pending/manifest", "settled/manifest"] {
        let folder = Folder::new(0);
        let mut outbox = folder.open();
        let old = folder.disk.read(path, 0, 1 << 20).unwrap();
        (0..30).for_each(|key| drop(offer(&mut outbox, &key.to_string(), 0).unwrap()));
        for payment in &outbox.stamp(validity(0)).unwrap()[1..] {
            outbox.settle(saved_at(1, payment), 0).unwrap();
        }
        outbox.sync().unwrap();
        folder.disk.write(path, 0, &old).unwrap();
        assert!(Folder::of(folder.disk.snapshot()).open_with(LIMITS).is_err(), "{path}");
    }
}

#[test]
fn a_damaged_last_record_after_a_power_cut_does_not_pass_for_a_torn_tail() {
    for seed in 0..20 {
        let folder = Folder::new(seed);
        let mut outbox = folder.open();
        offer(&mut outbox, "key", 0).unwrap();
        outbox.sync().unwrap();
        outbox.stamp(validity(0)).unwrap();
        outbox.sync().unwrap();
        drop(outbox);
        folder.disk.power_cut();
        let path = "pending/0000000000";
        folder.disk.flip_bit(path, 8 * folder.disk.files()[path] - 1);
        assert!(folder.open_with(LIMITS).is_err(), "it would give the key a second envelope");
    }
}

#[test]
fn a_read_that_fails_for_a_while_is_not_called_damage() {
    let folder = used();
    let mut outbox = folder.open();
    folder.disk.fail_reads(Some(ReadFault::NoDescriptors));
    let refusal = offer(&mut outbox, "0", 0).unwrap_err();
    assert_eq!(refusal.into_response().status(), 503);
    folder.disk.fail_reads(None);
    assert_eq!(outcome(&mut outbox, 0), Some(at(0)));
}
