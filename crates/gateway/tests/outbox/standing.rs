//! What an outbox makes of being moved, and of the seals that the log shows it.

use futures::FutureExt;
use tidelog_core::{Payment, Slot, Validity};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Outbox, Standing};

use crate::fixture::{Folder, at, offer, outcome, pay, validity};

fn sent(outbox: &mut Outbox, key: &str) -> Payment {
    offer(outbox, key, 0).unwrap();
    let payment = outbox.stamp(validity(10)).unwrap().pop().unwrap();
    outbox.sync().unwrap();
    payment
}

/// Shows it that `slot` holds `payment`.
fn show(outbox: &mut Outbox, slot: u64, payment: &Payment) -> Standing {
    let seals = outbox.sealer().seals(payment).into_iter().map(|seal| (Slot(slot), seal));
    outbox.inspect(&Vec::from_iter(seals), Slot(slot + 1)).unwrap();
    outbox.sync().unwrap();
    outbox.usage().standing
}

#[test]
fn a_moved_outbox_takes_keys_after_one_check_and_stamps_them_after_a_second() {
    let original = Folder::new(0);
    pay(&mut original.open(), 0..3, 0).unwrap();
    let folder = Folder::of(original.disk.snapshot());
    for _ in 0..2 {
        let mut outbox = folder.open();
        assert_eq!(outcome(&mut outbox, 1), Some(at(1)));
        assert_eq!(outbox.status("other").unwrap_err(), Refusal::Moved);
        assert_eq!(offer(&mut outbox, "other", 0).unwrap_err(), Refusal::Moved);
        outbox.pass_check(Standing::Moved).unwrap();
        offer(&mut outbox, "new", 0).unwrap();
        assert_eq!(outbox.stamp(validity(10)).unwrap(), []);
        outbox.sync().unwrap();
    }
    let mut outbox = folder.open();
    outbox.pass_check(Standing::Moved).unwrap();
    outbox.pass_check(Standing::Checked).unwrap();
    assert_eq!(outbox.stamp(validity(10)).unwrap().len(), 1);
    drop(outbox);
    assert_eq!(folder.open().usage().standing, Standing::AtHome);
}

#[test]
fn a_backup_of_a_running_outbox_is_outdated_for_good_by_its_next_payment() {
    let mut folder = Folder::new(0);
    let mut outbox = folder.open();
    let before = sent(&mut outbox, "before");
    let backup = folder.disk.snapshot();
    let after = sent(&mut outbox, "after");
    drop(outbox);

    folder.disk = backup.into();
    let mut outbox = folder.open();
    // Making more seals than the original has made must not hide those.
    let own = ["1", "2", "3"].map(|key| sent(&mut outbox, key));
    drop(outbox);
    let mut outbox = folder.open();
    for payment in own.iter().chain([&before]) {
        assert_eq!(show(&mut outbox, 20, payment), Standing::AtHome);
    }
    let Ok(Answer::Pending { promise, .. }) = offer(&mut outbox, "after", 0) else { panic!() };
    assert_eq!(show(&mut outbox, 21, &after), Standing::Outdated(Slot(21)));
    assert_eq!(promise.outcome().now_or_never(), Some(None));
    drop(outbox);

    let mut outbox = folder.open();
    for key in ["after", "other"] {
        assert_eq!(offer(&mut outbox, key, 0).unwrap_err(), Refusal::Outdated(Slot(21)));
    }
    assert_eq!(outbox.stamp(validity(30)).unwrap(), []);
    assert_eq!(outbox.unsettled().len(), 4);
}

/// It looks just like a restart, which may not wait for the log.
#[test]
#[should_panic(expected = "known issue")]
fn a_backup_that_is_put_back_in_place_pays_nothing_before_it_has_read_the_log() {
    let mut folder = Folder::new(0);
    drop(folder.open());
    let backup = folder.disk.snapshot();
    sent(&mut folder.open(), "key");
    folder.disk = backup.into();
    let mut outbox = folder.open();
    let _ = offer(&mut outbox, "key", 0);
    let again = outbox.stamp(validity(20)).unwrap();
    assert!(again.is_empty(), "known issue: the key gets a second envelope before the alarm");
}

/// To close this, each payment would need a seal, and the gateway would download all its payments again.
#[test]
#[should_panic(expected = "known issue")]
fn a_backup_is_outdated_by_any_part_of_a_later_sending() {
    let original = Folder::new(0);
    let mut outbox = original.open();
    let backup = Folder::of(original.disk.snapshot());
    offer(&mut outbox, "lost with the gateway", 0).unwrap();
    let saved = sent(&mut outbox, "saved");
    let standing = show(&mut backup.open(), 20, &saved);
    assert_eq!(standing, Standing::Outdated(Slot(20)), "known issue: only the first has a seal");
}

#[test]
fn nobody_else_can_make_a_seal_and_repeating_one_shows_nothing() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let own = sent(&mut outbox, "own");
    assert_eq!(outbox.sealer().seals(&own).len(), 1);
    let with = |topics| Payment::new(own.validity(), b"other", topics, b"other").unwrap();
    let topics = Vec::from_iter(own.topics().map(<[u8]>::to_vec));
    for (which, topic) in topics.iter().enumerate() {
        for bit in 0..8 * topic.len() {
            let mut changed = topics.clone();
            changed[which][bit / 8] ^= 1 << (bit % 8);
            assert_eq!(show(&mut outbox, 20, &with(changed)), Standing::AtHome);
        }
    }
    let stranger = sent(&mut Folder::new(0).open(), "stranger");
    assert_eq!(show(&mut outbox, 20, &stranger), Standing::AtHome);

    // Also long after the records of that run are gone.
    pay(&mut outbox, 0..50, 0).unwrap();
    drop(outbox);
    let mut outbox = folder.open();
    let lapse = u64::from(Validity::LONGEST);
    for slot in lapse..lapse + 100 {
        assert_eq!(show(&mut outbox, slot, &with(topics.clone())), Standing::AtHome);
    }
}
