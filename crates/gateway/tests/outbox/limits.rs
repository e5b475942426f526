//! The outbox keeps to its memory and its disk, and refuses payments before it forgets a young key.

use std::path::Path;

use futures::FutureExt;
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, KEY_BYTES, Limits, Room};

use crate::fixture::{Folder, HOUR, LIMITS, at, offer, outcome, pay, saved_at, validity};

#[test]
fn while_too_much_is_pending_only_known_keys_are_answered() {
    let folder = Folder::new(0);
    let mut outbox = folder.open_with(Limits { pending_bytes: 10_000, ..LIMITS }).unwrap();
    let taken = (0..100).take_while(|key| offer(&mut outbox, &key.to_string(), 0).is_ok()).count();
    assert_eq!(taken, 8);
    assert_eq!(offer(&mut outbox, "new", 0).unwrap_err(), Refusal::Busy);
    assert!(matches!(offer(&mut outbox, "0", 0), Ok(Answer::Pending { new: false, .. })));

    let payment = outbox.stamp(validity(0)).unwrap().remove(0);
    outbox.settle(saved_at(1, &payment)).unwrap();
    outbox.sync().unwrap();
    assert!(matches!(offer(&mut outbox, "new", 0), Ok(Answer::Pending { new: true, .. })));
}

#[test]
fn a_full_outbox_refuses_payments_until_its_oldest_keys_are_old_enough() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let mut rooms = Vec::new();
    for number in 0.. {
        rooms.push(outbox.usage().room(LIMITS));
        if pay(&mut outbox, number..number + 1, 500) == Err(Refusal::Full) {
            break;
        }
    }
    // Receipts gave way to keys, of which it holds ten times as many.
    assert!(rooms.len() > 2000);
    assert_eq!(rooms[1000], Room::Enough);
    assert_eq!(rooms[rooms.len() - 200], Room::Short);
    assert_eq!(rooms.last(), Some(&Room::Full));

    drop(outbox);
    let mut outbox = folder.open();
    assert_eq!(pay(&mut outbox, 9000..9001, HOUR), Err(Refusal::Full));
    assert!(matches!(offer(&mut outbox, "0", HOUR), Ok(Answer::Settled(it)) if it == at(0)));
    pay(&mut outbox, 9000..9010, HOUR + 1).unwrap();
    assert_eq!([0, 500].map(|key| outcome(&mut outbox, key)), [None, Some(at(500))]);
}

#[test]
fn keys_grow_old_only_while_a_gateway_runs_and_stay_so_across_its_restarts() {
    let folder = Folder::new(0);
    assert_eq!(pay(&mut folder.open(), 0..9000, 0), Err(Refusal::Full));
    for _ in 0..3 {
        let mut outbox = folder.open();
        assert_eq!(offer(&mut outbox, "new", HOUR / 3).unwrap_err(), Refusal::Full);
        outbox.sync().unwrap();
    }
    offer(&mut folder.open(), "new", 1).unwrap();
}

#[test]
fn keys_are_forgotten_only_for_room_and_the_disk_stays_within_its_budget() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    for number in 0..1000 {
        pay(&mut outbox, number..number + 1, number * HOUR).unwrap();
        let bytes: u64 = folder.disk.files().values().sum();
        assert!(bytes < LIMITS.disk_bytes + 8000, "{bytes}");
        let recent = number.saturating_sub(100);
        assert_eq!(outcome(&mut outbox, recent), Some(at(recent)));
    }
    // A forgotten key is free again, also after a start.
    drop(outbox);
    let mut outbox = folder.open();
    offer(&mut outbox, "3", 0).unwrap();
    let payment = outbox.stamp(validity(2000)).unwrap().remove(0);
    outbox.settle(saved_at(2001, &payment)).unwrap();
    pay(&mut outbox, 3000..3050, 0).unwrap();
    assert_eq!(outcome(&mut outbox, 3), Some(at(2001)));
}

fn size_of(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| size_of(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |it| it.len()),
    }
}

/// The worst case: no two payments share a settlement, and slots have long numbers.
#[test]
fn an_old_key_takes_at_most_100_bytes_with_its_index() {
    let folder = Folder::new(0);
    let limits = Limits { disk_bytes: 32 << 20, ..LIMITS };
    let mut outbox = folder.open_with(limits).unwrap();
    let (count, first) = (20_000, 1 << 40);
    pay(&mut outbox, first..first + count, 0).unwrap();
    drop(outbox);
    drop(folder.open_with(limits));
    let files = folder.disk.files();
    let keys: u64 = files.iter().filter(|it| it.0.starts_with("keys/")).map(|it| it.1).sum();
    let bytes = keys + size_of(&folder.index.path().join("index/keyspaces"));
    // The keys of the last segment are not among them.
    let old = count - (2 << 20) / 1000;
    eprintln!("{} bytes a key, of which {} are the index", bytes / old, (bytes - keys) / old);
    assert!((50 * old..=KEY_BYTES * old).contains(&bytes));
}

#[test]
fn a_payment_that_stays_pending_grows_old_and_holds_up_no_other() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let Ok(Answer::Pending { promise, .. }) = offer(&mut outbox, "stuck", 5) else { panic!() };
    let stuck = outbox.stamp(validity(0)).unwrap();
    // With all later payments behind it in `pending/`, the outbox would be full after 230.
    pay(&mut outbox, 0..500, 65).unwrap();
    assert_eq!(promise.outcome().now_or_never(), None);
    for outbox in [outbox, folder.open()] {
        assert_eq!(outbox.unsettled(), stuck);
        assert_eq!(outbox.usage().oldest_pending.as_secs(), 60);
    }
}
