//! An outbox from before seals, whose records have dates, opens with all its keys.

use std::time::SystemTime;

use serde::Serialize;
use tidelog_core::{Digest, Payment, Position, Slot, Validity};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Outbox, Standing};
use tidelog_store::{Location, MemoryDisk, RecordLog};

use crate::fixture::{Folder, HOUR, LIMITS, at, data_of, offer, outcome, pay, saved_at, validity};

pub const NAME: u64 = 7;
/// More than the budget holds.
const SETTLED: u64 = 200;

#[derive(Serialize)]
enum PendingRecord {
    Accepted(Vec<bytes::Bytes>),
    Stamped { through: Location, expiry: Slot, lifetime: u16 },
}

pub fn envelope(key: &str, validity: Validity) -> Payment {
    let own_topic = [&[0xff][..], &NAME.to_be_bytes()].concat();
    Payment::new(validity, key.as_bytes(), [own_topic], &data_of(key)).unwrap()
}

pub fn today() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// A full outbox in which "sent" is stamped, "waiting" is not, and each number was settled at its `date`.
pub fn written(date: impl Fn(u64) -> u64) -> Folder {
    let folder = Folder::of(MemoryDisk::new(0));
    let open = |name| RecordLog::open(folder.disk.clone(), name, LIMITS.disk_bytes / 16).unwrap();
    let [mut identity, mut pending, mut settled] = ["identity", "pending", "settled"].map(open);
    identity.push(&(1u32, Digest::ZERO, NAME)).unwrap();
    for key in 0..SETTLED {
        let payment = envelope(&key.to_string(), validity(key));
        settled.push(&(date(key), saved_at(key, &payment))).unwrap();
    }
    let draft = |key| envelope(key, Validity { expiry: Slot(0), lifetime: 1 }).bytes().clone();
    let through = pending.push(&PendingRecord::Accepted(vec![draft("sent")])).unwrap();
    let Validity { expiry, lifetime } = validity(500);
    pending.push(&PendingRecord::Stamped { through, expiry, lifetime }).unwrap();
    pending.push(&PendingRecord::Accepted(vec![draft("waiting")])).unwrap();
    [identity, pending, settled].iter_mut().for_each(|log| log.sync().unwrap());
    folder
}

/// Opens it, and has it find nothing unknown in the log.
fn cleared(folder: &Folder) -> Outbox {
    let mut outbox = folder.open();
    outbox.advance_conversion(Slot(600), Some(Slot(600))).unwrap();
    outbox.pass_check(Standing::Checked).unwrap();
    outbox
}

#[test]
fn it_keeps_its_keys_and_its_envelopes() {
    let folder = written(|_| today());
    for _ in 0..2 {
        let mut outbox = folder.open();
        assert!((0..SETTLED).all(|key| outcome(&mut outbox, key) == Some(at(key))));
        assert_eq!(outbox.unsettled(), [envelope("sent", validity(500))]);
        let now = outbox.time();
        let answer = offer(&mut outbox, "waiting", now);
        assert!(matches!(answer, Ok(Answer::Pending { new: false, .. })));
        assert_eq!(outbox.usage().standing, Standing::Converted);
        outbox.sync().unwrap();
    }
}

#[test]
fn its_keys_keep_their_ages() {
    let folder = written(|key| today() - (SETTLED - key) * HOUR);
    assert_eq!(cleared(&folder).usage().obstacle(), None);
}

#[test]
fn one_date_that_is_far_ahead_neither_makes_young_keys_old_nor_keeps_it_full() {
    for wrong in [0, SETTLED - 1] {
        let folder = written(|key| today() + u64::from(key == wrong) * 100_000 * HOUR);
        let mut outbox = cleared(&folder);
        let now = outbox.time();
        assert_eq!(offer(&mut outbox, "new", now).unwrap_err(), Refusal::Full);
        outbox.stamp(validity(600)).unwrap();
        for key in 1000..1400 {
            pay(&mut outbox, key..key + 1, now + key * HOUR).unwrap();
        }
    }
}

#[test]
fn it_is_to_read_the_log_from_its_last_payment_and_a_new_outbox_is_not() {
    let folder = written(|_| today());
    for _ in 0..2 {
        let mut outbox = folder.open();
        assert_eq!(
            outbox.conversion().map(|it| (it.next, it.end)),
            Some((Slot(SETTLED - 1), None))
        );
        for (key, head, is_unknown) in [("3", 3, false), ("sent", 500, false), ("3", 4, true)] {
            let found =
                (Position { slot: Slot(head + 1), index: 0 }, envelope(key, validity(head)));
            assert_eq!(outbox.inspect_unsealed(&[found]).unwrap().len(), usize::from(is_unknown));
        }
    }
    assert_eq!(Folder::new(0).open().conversion(), None);
}
