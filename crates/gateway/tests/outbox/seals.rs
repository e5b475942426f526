//! An outbox knows the seals that it has made from those of a later state or a copy of itself.

use std::sync::Arc;

use tempfile::TempDir;
use tidelog_core::{Payment, Slot};
use tidelog_gateway::Error;
use tidelog_gateway::outbox::folder::Records;
use tidelog_gateway::outbox::{Identity, Seal};

use crate::fixture::{Folder, LIMITS, offer, pay, saved_at, validity};

fn copy(folder: &Folder) -> Folder {
    Folder { disk: Arc::new(folder.disk.snapshot()), index: TempDir::new().unwrap() }
}

fn sealed(outbox: &mut Records, key: &str) -> (Payment, Seal) {
    offer(outbox, key, 0).unwrap();
    let payment = outbox.stamp(validity(0)).unwrap().remove(0);
    outbox.settle(saved_at(1, &payment)).unwrap();
    outbox.sync().unwrap();
    let seal = outbox.identity().seals(&payment).next().unwrap();
    (payment, seal)
}

#[test]
fn a_backup_disowns_what_was_paid_after_it_and_never_opens_again() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let (_, before) = sealed(&mut outbox, "before");
    let backup = copy(&folder);
    let (_, after) = sealed(&mut outbox, "after");
    // By then no record of that stamping is left in `pending/`.
    pay(&mut outbox, 0..50, 0).unwrap();
    for mut outbox in [outbox, folder.open()] {
        assert!(outbox.owns(before, Slot(1)) && outbox.owns(after, Slot(2)));
    }

    let mut old = backup.open();
    assert!(old.owns(before, Slot(1)));
    // That it has made as many seals of its own does not deceive it.
    sealed(&mut old, "another");
    assert!(!old.owns(after, Slot(2)) && old.sync().is_err());
    drop(old);
    assert!(matches!(backup.open_with(LIMITS), Err(Error::OldOrCopied(Slot(2)))));
}

#[test]
fn nobody_without_the_secret_can_make_a_seal() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let (payment, seal) = sealed(&mut outbox, "key");
    let forged = Identity::random().seal(&payment, Seal { serial: 99, run: 0 }).unwrap();
    assert_eq!(Vec::from_iter(outbox.identity().seals(&forged)), [seal]);
}
