//! The outbox keeps to its memory and its disk, and refuses payments before it forgets a young key.

use futures::FutureExt;
use tidelog_core::codec;
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Limits};

use crate::fixture::{
    Folder, HOUR, LIMITS, at, offer, outcome, pay, receipt_at, saved_at, validity,
};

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

/// It is offered again and again while it waits, on the thread that all other requests need.
#[test]
fn a_request_that_must_wait_for_memory_is_looked_up_no_further_than_its_first_new_key() {
    let folder = Folder::new(0);
    let mut outbox = folder.open_with(Limits { pending_bytes: 1, ..LIMITS }).unwrap();
    pay(&mut outbox, 0..10, 0).unwrap();
    offer(&mut outbox, "pending", 0).unwrap();
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], b"1").unwrap();
    let (drafts, reads) = (Vec::from_iter((0..=10).rev().map(draft)), folder.disk.reads());
    assert_eq!(outbox.accept(&drafts, 0).unwrap_err(), Refusal::Busy);
    assert_eq!(folder.disk.reads(), reads);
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

/// Its answer must be the same for as long as the key is kept, with no validator to ask.
#[test]
fn a_settled_key_takes_no_more_disk_than_the_receipt_that_it_is_answered_with() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    offer(&mut outbox, "key", 0).unwrap();
    let payment = outbox.stamp(validity(0)).unwrap().remove(0);
    let size = || folder.disk.files()["settled/0000000000"] as usize;
    let before = size();
    outbox.settle(saved_at(1, &payment), 0).unwrap();
    outbox.sync().unwrap();
    let (taken, receipt) = (size() - before, codec::encode(&receipt_at(1, &payment)).len());
    let framing = 64;
    assert!(taken <= receipt + framing, "{taken} bytes for a receipt of {receipt}");
}

#[test]
fn keys_age_across_restarts_and_a_full_outbox_has_room_again_without_being_asked() {
    let folder = Folder::new(0);
    assert_eq!(pay(&mut folder.open(), 0..1000, 0), Err(Refusal::Full));
    for _ in 0..4 {
        let mut outbox = folder.open();
        assert_eq!(outbox.usage().obstacle(), Some(Refusal::Full));
        outbox.advance(outbox.time() + HOUR / 4).unwrap();
        outbox.sync().unwrap();
    }
    assert_eq!(folder.open().usage().obstacle(), None);
}

#[test]
fn one_payment_that_stays_pending_does_not_fill_the_outbox_or_revive_settled_ones() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let Ok(Answer::Pending { promise, .. }) = offer(&mut outbox, "stuck", 0) else { panic!() };
    let stuck = outbox.stamp(validity(0)).unwrap();
    for key in 0..1000 {
        pay(&mut outbox, key..key + 1, key * HOUR).unwrap();
    }
    assert_eq!(outcome(&mut outbox, 900), Some(at(900)));
    let restarted = Folder::of(folder.disk.snapshot());
    let restarted = restarted.open();
    assert_eq!((restarted.usage().pending, restarted.unsettled()), (1, stuck.clone()));

    outbox.settle(saved_at(5, &stuck[0]), 1000 * HOUR).unwrap();
    outbox.sync().unwrap();
    assert_eq!(promise.outcome().now_or_never(), Some(Some(at(5))));
}

/// Proofs are so much larger than these payments that one pending segment makes several of history.
#[test]
fn a_forgotten_key_is_not_pending_again_after_a_start() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], b"1").unwrap();
    outbox.accept(&Vec::from_iter((0..200).map(draft)), 0).unwrap();
    for payment in outbox.stamp(validity(0)).unwrap() {
        outbox.settle(saved_at(1, &payment), 0).unwrap();
    }
    outbox.sync().unwrap();
    drop(outbox);

    // A smaller budget makes it forget, and it is killed just then.
    let mut outbox = folder.open_with(Limits { disk_bytes: 64 << 10, ..LIMITS }).unwrap();
    offer(&mut outbox, "never synced", HOUR).unwrap();
    drop(outbox);
    let mut outbox = folder.open();
    assert_eq!(outbox.usage().pending, 0);
    assert_eq!(outcome(&mut outbox, 0), None);
}
