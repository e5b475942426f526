//! The outbox keeps to its memory and its disk, and refuses payments before it forgets a young key.

use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Limits};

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
    outbox.settle(saved_at(1, &payment), 0).unwrap();
    outbox.sync().unwrap();
    assert!(matches!(offer(&mut outbox, "new", 0), Ok(Answer::Pending { new: true, .. })));
}

#[test]
fn a_full_outbox_refuses_payments_until_its_oldest_keys_are_old_enough() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    assert_eq!(pay(&mut outbox, 0..1000, 500), Err(Refusal::Full));
    drop(outbox);
    let mut outbox = folder.open();
    assert_eq!(pay(&mut outbox, 1000..1001, 499 + HOUR), Err(Refusal::Full));
    assert!(matches!(offer(&mut outbox, "0", 499 + HOUR), Ok(Answer::Settled(it)) if it == at(0)));

    pay(&mut outbox, 1000..1001, 500 + HOUR).unwrap();
    assert_eq!([0, 50].map(|key| outcome(&mut outbox, key)), [None, Some(at(50))]);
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
    offer(&mut outbox, "3", 2000 * HOUR).unwrap();
    let payment = outbox.stamp(validity(2000)).unwrap().remove(0);
    outbox.settle(saved_at(2001, &payment), 2000 * HOUR).unwrap();
    pay(&mut outbox, 3000..3050, 2000 * HOUR).unwrap();
    assert_eq!(outcome(&mut outbox, 3), Some(at(2001)));
}
