//! What an outbox makes of being moved, and of the seals that the log shows it.

use futures::FutureExt;
use tidelog_core::{Payment, Slot, Validity, codec};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Limits, Outbox, Standing};
use tidelog_store::{ReadFault, RecordLog};

use crate::fixture::{Folder, HOUR, LIMITS, at, offer, outcome, pay, saved_at, validity};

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

#[test]
fn a_seal_is_not_passed_while_a_read_of_its_record_fails() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let payment = sent(&mut outbox, "key");
    outbox.settle(saved_at(11, &payment), 0).unwrap();
    outbox.inspect(&[], Slot(6)).unwrap();
    outbox.sync().unwrap();

    folder.disk.fail_reads(Some(ReadFault::NoDescriptors));
    let seals = outbox.sealer().seals(&payment).into_iter().map(|seal| (Slot(11), seal));
    assert!(outbox.inspect(&Vec::from_iter(seals), Slot(12)).is_err());
    assert_eq!(outbox.unread(), Some(Slot(6)));
    folder.disk.fail_reads(None);
    assert_eq!(show(&mut outbox, 11, &payment), Standing::AtHome);
}

/// It looks just like a restart, so that waits for the log too.
#[test]
fn a_backup_that_is_put_back_in_place_pays_nothing_before_it_has_read_the_log() {
    let mut folder = Folder::new(0);
    drop(folder.open());
    let backup = folder.disk.snapshot();
    let paid = sent(&mut folder.open(), "key");
    folder.disk = backup.into();
    let mut outbox = folder.open_unchecked(LIMITS).unwrap();
    offer(&mut outbox, "key", 0).unwrap();
    assert_eq!(outbox.stamp(validity(20)).unwrap(), []);
    assert_eq!(show(&mut outbox, 11, &paid), Standing::Outdated(Slot(11)));
    outbox.pass_check(Standing::Checked).unwrap();
    assert_eq!(outbox.stamp(validity(20)).unwrap(), []);
}

#[test]
fn a_restart_takes_keys_at_once_and_stamps_them_after_a_check_that_writes_nothing() {
    let folder = Folder::new(0);
    sent(&mut folder.open_unchecked(LIMITS).unwrap(), "a new outbox needs no check");
    let mut outbox = folder.open_unchecked(LIMITS).unwrap();
    offer(&mut outbox, "key", 0).unwrap();
    assert!(outbox.usage().has_held && outbox.usage().obstacle().is_none());
    let before = folder.disk.files();
    outbox.pass_check(Standing::Checked).unwrap();
    assert_eq!(folder.disk.files(), before);
    assert_eq!(outbox.stamp(validity(20)).unwrap().len(), 1);
}

/// It has no start, and to read the log before each stamping breaks P2: see journal/bug-a-gateway-that-woke-up.md.
#[test]
#[should_panic(expected = "known issue")]
fn a_running_copy_pays_nothing_before_it_has_read_what_the_other_has_paid() {
    let folder = Folder::new(0);
    let mut original = folder.open();
    original.sync().unwrap();
    let copy = Folder::of(folder.disk.snapshot());
    let mut twin = copy.open();
    twin.pass_check(Standing::Moved).unwrap();
    twin.pass_check(Standing::Checked).unwrap();
    sent(&mut original, "key");
    let _ = offer(&mut twin, "key", 0);
    let again = twin.stamp(validity(20)).unwrap();
    assert!(again.is_empty(), "known issue: the key gets a second envelope before the alarm");
}

/// It looks just like a folder that was moved or restarted, which pays once the log is read to its head.
#[test]
#[should_panic(expected = "known issue")]
fn nor_does_a_backup_elsewhere_while_all_that_it_lacks_is_still_under_way() {
    let original = Folder::new(0);
    drop(original.open());
    let backup = Folder::of(original.disk.snapshot());
    sent(&mut original.open(), "key");
    let mut outbox = backup.open();
    outbox.inspect(&[], Slot(20)).unwrap();
    outbox.pass_check(Standing::Moved).unwrap();
    let _ = offer(&mut outbox, "key", 0);
    outbox.pass_check(Standing::Checked).unwrap();
    let again = outbox.stamp(validity(20)).unwrap();
    assert!(again.is_empty(), "known issue: the first envelope can count until it expires");
}

/// What carries no seal is held until the seal is saved, as `gateway::seals` in the cluster tests shows.
#[test]
fn a_backup_is_outdated_by_any_part_of_a_later_sending() {
    let original = Folder::new(0);
    let mut outbox = original.open();
    let backup = Folder::of(original.disk.snapshot());
    offer(&mut outbox, "lost with the gateway", 0).unwrap();
    let saved = sent(&mut outbox, "saved");
    let standing = show(&mut backup.open(), 20, &saved);
    assert_eq!(standing, Standing::Outdated(Slot(20)));
}

#[test]
fn at_a_high_rate_only_one_payment_of_a_sending_has_to_be_downloaded_again() {
    let folder = Folder::new(0);
    let limits = Limits { pending_bytes: 1 << 30, disk_bytes: 1 << 30, ..LIMITS };
    let mut outbox = folder.open_with(limits).unwrap();
    let mut seals = |sending: u64, second| {
        for key in 0..400 {
            offer(&mut outbox, &format!("{sending}-{key}"), second).unwrap();
        }
        let sent = outbox.stamp(validity(10)).unwrap();
        sent.iter().filter(|it| outbox.sealer().lists(it)).count()
    };
    assert_eq!([seals(0, 0), seals(1, 0), seals(2, 0), seals(3, 1)], [400, 400, 1, 400]);
}

/// Leaves `folder` as if it had gone on with the run that sealed `payment`, and far beyond its serial.
fn resume(folder: &Folder, payment: &Payment) {
    const PROGRESS_RECORD: u32 = 4;
    let seal = payment.topics().find(|it| it[0] == 0xfb).unwrap();
    let (run, number, slot, ..): (u64, u64, Slot, [u8; 8], u32, [u8; 16]) =
        codec::decode(&seal[1..]).unwrap();
    let progress = (0u64, (0u32, 0u64), Slot(0), vec![(run, number + 100, slot)]);
    let mut pending = RecordLog::open(folder.disk.clone(), "pending", u64::MAX).unwrap();
    pending.push(&(PROGRESS_RECORD, progress)).unwrap();
    pending.sync().unwrap();
}

#[test]
fn a_machine_that_is_resumed_with_its_memory_is_outdated_though_it_repeats_the_serials() {
    for (topics, its_key) in [(0, "key"), (0, "another"), (7, "key")] {
        let pay = |outbox: &mut Outbox, key| {
            let topics = Vec::from_iter((0..topics).map(|it| it.to_string()));
            outbox.accept(&[outbox.identity().draft(key, &topics, b"10").unwrap()], 0).unwrap();
            outbox.stamp(validity(10)).unwrap().pop().unwrap()
        };
        let mut folder = Folder::new(0);
        let mut original = folder.open();
        original.sync().unwrap();
        let snapshot = folder.disk.snapshot();
        let sealed = pay(&mut original, "key");
        drop(original);

        folder.disk = snapshot.into();
        resume(&folder, &sealed);
        let mut resumed = folder.open();
        let own = pay(&mut resumed, its_key);
        assert_eq!(show(&mut resumed, 20, &own), Standing::AtHome);
        assert_eq!(show(&mut resumed, 21, &sealed), Standing::Outdated(Slot(21)));
    }
}

#[test]
fn repeating_the_seal_of_a_key_that_is_forgotten_or_used_again_shows_nothing() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let old = sent(&mut outbox, "old");
    outbox.settle(saved_at(11, &old), 0).unwrap();
    for number in 0..300 {
        pay(&mut outbox, number..number + 1, number * HOUR).unwrap();
        assert_eq!(show(&mut outbox, 20 + number, &old), Standing::AtHome);
    }
    assert_eq!(outcome(&mut outbox, "old"), None);
    offer(&mut outbox, "old", 300 * HOUR).unwrap();
    assert_eq!(show(&mut outbox, 400, &old), Standing::AtHome);
}

#[test]
fn nobody_else_can_make_a_seal_and_repeating_one_shows_nothing() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let own = sent(&mut outbox, "own");
    assert_eq!(outbox.sealer().seals(&own).len(), 1);
    let with = |topics| Payment::new(own.validity(), b"own", topics, b"other").unwrap();
    let topics = Vec::from_iter(own.topics().map(<[u8]>::to_vec));
    for (which, topic) in topics.iter().enumerate() {
        for bit in 0..8 * topic.len() {
            let mut changed = topics.clone();
            changed[which][bit / 8] ^= 1 << (bit % 8);
            assert_eq!(show(&mut outbox, 20, &with(changed)), Standing::AtHome);
        }
    }
    let moved = Payment::new(own.validity(), b"other", &topics, b"other").unwrap();
    assert_eq!(show(&mut outbox, 20, &moved), Standing::AtHome);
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

/// Its first start reached no validator. The folder is then just like a backup that was made at that time.
#[test]
#[should_panic(expected = "known issue")]
fn an_outbox_that_never_saw_the_log_need_not_search_all_of_it() {
    let folder = Folder::new(0);
    let mut outbox = folder.open_unchecked(LIMITS).unwrap();
    outbox.sync().unwrap();
    drop(outbox);
    let unread = folder.open_unchecked(LIMITS).unwrap().unread();
    assert_ne!(unread, Some(Slot(0)), "known issue: it searches from the first slot");
}
