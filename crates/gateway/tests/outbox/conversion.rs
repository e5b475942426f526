//! A converted outbox does not repeat a payment that the log holds in its name.

use std::ops::Range;

use tidelog_core::{Digest, Payment, Position, Slot, Validity};
use tidelog_gateway::outbox::{Limits, Outbox};
use tidelog_store::{MemoryDisk, RecordLog};

use crate::first_format::{NAME, envelope, today, written};
use crate::fixture::*;

const HEAD: u64 = 1000;
/// As many as the budget has room for.
const MOST_NOTES: u64 = 512;

/// An outbox of the first format that has paid nothing.
fn empty(seed: u64) -> Folder {
    let folder = Folder::of(MemoryDisk::new(seed));
    ["pending", "settled"].into_iter().for_each(|name| drop(log(&folder, name)));
    append(&folder, "identity", &(1u32, Digest::ZERO, NAME));
    folder
}

fn log(folder: &Folder, name: &'static str) -> RecordLog {
    RecordLog::open(folder.disk.clone(), name, u64::MAX).unwrap()
}

fn append(folder: &Folder, name: &'static str, record: &impl serde::Serialize) {
    let mut log = log(folder, name);
    log.push(record).unwrap();
    log.sync().unwrap();
}

fn paid(key: &str, slot: u64) -> (Position, Payment) {
    (Position { slot: Slot(slot), index: 0 }, envelope(key, validity(slot - 1)))
}

fn imitations(numbers: Range<u64>) -> Vec<(Position, Payment)> {
    numbers.map(|it| paid(&format!("imitation {it}"), 1)).collect()
}

/// Has `outbox` read a log that holds `payments`.
fn read(outbox: &mut Outbox, payments: &[(Position, Payment)]) {
    outbox.note(payments, 0).unwrap();
    outbox.sync().unwrap();
    outbox.advance_conversion(Slot(HEAD), Some(Slot(HEAD))).unwrap();
}

fn stamped_keys(outbox: &mut Outbox) -> Vec<Vec<u8>> {
    outbox.stamp(validity(HEAD)).unwrap().iter().map(|it| it.key().to_vec()).collect()
}

#[test]
fn it_stamps_nothing_until_it_has_read_the_log_and_then_not_what_its_original_has_paid() {
    let (folder, limits) = (written(|_| today()), Limits { disk_bytes: 1 << 20, ..LIMITS });
    for _ in 0..2 {
        let mut outbox = folder.open_with(limits).unwrap();
        offer(&mut outbox, "new", 0).unwrap();
        assert!(stamped_keys(&mut outbox).is_empty());
        outbox.advance_conversion(Slot(300), None).unwrap();
        outbox.sync().unwrap();
    }
    let (mut outbox, (first, payment)) = (folder.open_with(limits).unwrap(), paid("waiting", 600));
    read(&mut outbox, &[(first, payment.clone()), paid("waiting", 601)]);
    read(&mut outbox, &[paid("waiting", 602)]);
    assert!(stamped_keys(&mut outbox).is_empty());
    assert_eq!(outbox.repeated(), Ok(vec![first]));
    outbox.adopt(receipt_at(600, &payment), 0).unwrap();
    assert_eq!(stamped_keys(&mut outbox), [b"new"]);
    outbox.sync().unwrap();
    let sent = outbox.unsettled();
    drop(outbox);

    let mut outbox = folder.open_with(limits).unwrap();
    assert_eq!((outcome(&mut outbox, "waiting"), outbox.unsettled()), (Some(at(600)), sent));
}

#[test]
fn a_note_outlasts_a_restart_and_the_loss_of_the_index_and_takes_no_key() {
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, &[paid("retried", 5), paid("imitated", 6)]);
    pay(&mut outbox, 0..50, 0).unwrap();
    drop(outbox);
    std::fs::remove_dir_all(folder.real.path().join("index")).unwrap();

    let mut outbox = folder.open();
    assert_eq!(outcome(&mut outbox, "imitated"), None);
    let other = outbox.identity().draft("imitated", &[], b"other").unwrap();
    outbox.accept(&[other], 0).unwrap();
    assert_eq!(stamped_keys(&mut outbox), [b"imitated"]);
    offer(&mut outbox, "retried", 0).unwrap();
    assert_eq!(outbox.repeated(), Ok(vec![paid("retried", 5).0]));
}

#[test]
fn a_stranger_s_payments_take_a_tenth_of_its_budget_at_most_and_are_forgotten_like_keys() {
    let folder = empty(0);
    for round in 0..20 {
        let mut outbox = folder.open();
        read(&mut outbox, &imitations(round * 1000..(round + 1) * 1000));
        assert!(outbox.usage().disk_bytes < LIMITS.disk_bytes / 10);
    }
    let mut outbox = folder.open();
    (0..400).for_each(|key| pay(&mut outbox, key..key + 1, key * HOUR).unwrap());
    offer(&mut outbox, "imitation 0", 400 * HOUR).unwrap();
    assert_eq!(stamped_keys(&mut outbox), [b"imitation 0"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn it_repeats_no_payment_however_many_a_stranger_has_made_before_that() {
    let payments = [imitations(0..MOST_NOTES), vec![paid("retried", 5)]].concat();
    assert!(!pays_after(&payments), "known issue: it had no room for the note");
}

/// The other outbox would answer with it too, and the payee would get one payment for two.
#[test]
fn a_payment_that_is_also_in_the_name_of_another_outbox_answers_no_request() {
    let (position, own) = paid("rent", 5);
    let topics = own.topics().chain([&b"\xffanother!"[..]]);
    let shared = Payment::new(own.validity(), own.key(), topics, &own.data()).unwrap();
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, &[(position, shared)]);
    offer(&mut outbox, "rent", 0).unwrap();
    assert_eq!(stamped_keys(&mut outbox), [b"rent"]);
}

/// Whether a backup that has found `payments` pays when it is asked for "retried", with no topic.
fn pays_after(payments: &[(Position, Payment)]) -> bool {
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, payments);
    offer(&mut outbox, "retried", 0).unwrap();
    !stamped_keys(&mut outbox).is_empty()
}

#[test]
#[should_panic(expected = "known issue")]
fn it_repeats_no_payment_whose_retry_names_fewer_topics() {
    let (position, plain) = paid("retried", 5);
    let topics = plain.topics().chain([&b"bob"[..]]);
    let original = Payment::new(plain.validity(), plain.key(), topics, &plain.data()).unwrap();
    assert!(!pays_after(&[(position, original)]), "known issue: a note matches only exactly");
}

#[test]
#[should_panic(expected = "known issue")]
fn it_repeats_no_payment_that_its_original_still_has_under_way() {
    let (folder, end) = (empty(0), Slot(HEAD).plus(Validity::LONGEST.into()));
    let mut outbox = folder.open();
    outbox.advance_conversion(Slot(HEAD), Some(end)).unwrap();
    offer(&mut outbox, "retried", 0).unwrap();
    let stamped = stamped_keys(&mut outbox);
    outbox.note(&[paid("retried", HEAD + 1)], 0).unwrap();
    assert!(stamped.is_empty(), "known issue: it stamps at the head, before that is saved");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_note_that_is_damaged_while_its_retry_waits_holds_up_no_other_payment() {
    let folder = empty(0);
    let mut outbox = folder.open();
    offer(&mut outbox, "imitation 0", 0).unwrap();
    offer(&mut outbox, "new", 0).unwrap();
    read(&mut outbox, &imitations(0..MOST_NOTES));
    folder.disk.flip_bit("settled/0000000000", 8 * 500);
    let stamped = outbox.stamp(validity(HEAD)).map(|it| it.len());
    assert!(stamped == Ok(1), "known issue: nothing is stamped: {stamped:?}");
}

#[test]
fn one_that_has_paid_on_after_an_earlier_conversion_reads_from_before_that() {
    let folder = empty(0);
    let (secret, home, outdated_at) = ([9u8; 32], (0u64, None::<()>), None::<Slot>);
    append(&folder, "identity", &(2u32, Digest::ZERO, NAME, secret, home, outdated_at));
    append(&folder, "settled", &(0u64, saved_at(700, &paid("own", 700).1)));
    let conversion = folder.open().conversion().unwrap();
    assert_eq!((conversion.next, conversion.last_paid), (Slot(0), Slot(700)));
}

/// Does what a gateway does with a retry and a new payment, which share a group. `None` if the disk failed.
fn convert_and_retry(folder: &Folder) -> Option<()> {
    let (mut outbox, original) = (folder.open_with(LIMITS).ok()?, paid("retried", 5));
    let draft = |key| outbox.identity().draft(key, &[], &data_of(key)).unwrap();
    outbox.accept(&["retried", "new"].map(draft), 0).ok()?;
    if outbox.conversion().unwrap().end.is_none() {
        assert_eq!(outbox.stamp(validity(HEAD)).ok()?, []);
        outbox.note(std::slice::from_ref(&original), 0).ok()?;
        outbox.sync().ok()?;
        outbox.advance_conversion(Slot(HEAD), Some(Slot(HEAD))).ok()?;
    }
    if !outbox.repeated().ok()?.is_empty() {
        outbox.adopt(receipt_at(5, &original.1), 0).ok()?;
    }
    outbox.stamp(validity(HEAD)).ok()?;
    outbox.sync().ok()?;
    assert_eq!(Vec::from_iter(outbox.unsettled().iter().map(Payment::key)), [b"new"]);
    assert_eq!(outcome(&mut outbox, "retried"), Some(at(5)));
    Some(())
}

#[test]
fn a_power_cut_at_any_write_does_not_make_it_repeat_a_payment() {
    for writes in 0.. {
        let folder = empty(writes);
        folder.disk.cut_power_after(writes);
        let is_done = convert_and_retry(&folder).is_some();
        folder.disk.power_cut();
        convert_and_retry(&folder).unwrap();
        if is_done {
            break;
        }
    }
}
