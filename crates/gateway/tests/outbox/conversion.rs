//! A converted outbox does not repeat a payment that the log holds in its name.

use std::ops::Range;

use futures::FutureExt;
use tidelog_core::{Digest, Payment, Position, Slot, Validity};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Assurance, Limits, Outbox, Standing};
use tidelog_store::{MemoryDisk, RecordLog};

use crate::first_format::{NAME, envelope, today, written};
use crate::fixture::*;

const HEAD: u64 = 1000;
/// All that was sent before the head has expired here.
const END: u64 = HEAD + Validity::LONGEST as u64 + 1;
const ROOMY: Limits = Limits { disk_bytes: 1 << 20, ..LIMITS };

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

/// Has `outbox` read a log that holds `payments`, until `next`.
fn read(outbox: &mut Outbox, payments: &[(Position, Payment)], next: u64) {
    outbox.inspect_unsealed(payments).unwrap();
    outbox.advance_conversion(Slot(next), Some(Slot(END))).unwrap();
}

/// The log has no seal, so the check before a first stamping holds up nothing.
fn stamped_keys(outbox: &mut Outbox) -> Vec<Vec<u8>> {
    outbox.pass_check(Standing::Checked).unwrap();
    outbox.stamp(validity(END)).unwrap().iter().map(|it| it.key().to_vec()).collect()
}

fn pays(outbox: &mut Outbox, key: &str) -> bool {
    let _ = offer(outbox, key, 0);
    !stamped_keys(outbox).is_empty()
}

/// Whether a backup that has found `payments` pays when it is asked for "retried", with no topic.
fn pays_after(payments: &[(Position, Payment)]) -> bool {
    [Assurance::None, Assurance::Latest].into_iter().any(|assurance| {
        let folder = empty(0);
        let mut outbox = folder.open();
        outbox.assure(assurance).unwrap();
        read(&mut outbox, payments, END);
        pays(&mut outbox, "retried")
    })
}

#[test]
fn it_pays_nothing_until_all_that_was_under_way_has_expired_and_then_by_itself() {
    let folder = written(|_| today());
    for (next, end) in [(300, None), (HEAD, Some(Slot(END))), (END - 1, Some(Slot(END)))] {
        let mut outbox = folder.open_with(ROOMY).unwrap();
        outbox.advance_conversion(Slot(next), end).unwrap();
        assert_eq!(offer(&mut outbox, "new", 0).unwrap_err(), Refusal::Converted);
        assert_eq!(outbox.status("new").unwrap_err(), Refusal::Converted);
        assert!(stamped_keys(&mut outbox).is_empty());
    }
    let mut outbox = folder.open_with(ROOMY).unwrap();
    read(&mut outbox, &[paid("199", 200), paid("sent", 501)], END);
    offer(&mut outbox, "new", 0).unwrap();
    assert_eq!(stamped_keys(&mut outbox), [&b"waiting"[..], b"new"]);
}

#[test]
fn once_it_has_found_what_its_original_has_paid_it_only_answers_and_finishes_what_it_had_sent() {
    let folder = written(|_| today());
    let mut outbox = folder.open_with(ROOMY).unwrap();
    let Ok(Answer::Pending { promise, .. }) = offer(&mut outbox, "waiting", 0) else { panic!() };
    read(&mut outbox, &[paid("waiting", 600)], END);
    assert_eq!(promise.outcome().now_or_never(), Some(None));
    drop(outbox);

    let mut outbox = folder.open_with(ROOMY).unwrap();
    outbox.assure(Assurance::Latest).unwrap();
    read(&mut outbox, &[], END);
    for key in ["waiting", "new"] {
        assert_eq!(offer(&mut outbox, key, 0).unwrap_err(), Refusal::Suspect(Slot(600)));
    }
    assert!(stamped_keys(&mut outbox).is_empty());
    assert_eq!(outcome(&mut outbox, 3), Some(at(3)));
    assert_eq!(outbox.unsettled(), [envelope("sent", validity(500))]);
}

#[test]
fn it_repeats_no_payment_however_many_a_stranger_has_made_before_that() {
    assert!(pays_after(&[]));
    assert!(!pays_after(&[imitations(0..20_000), vec![paid("retried", 5)]].concat()));
}

#[test]
fn it_repeats_no_payment_whose_retry_names_fewer_topics() {
    let (position, plain) = paid("retried", 5);
    let topics = plain.topics().chain([&b"bob"[..]]);
    let original = Payment::new(plain.validity(), plain.key(), topics, &plain.data()).unwrap();
    assert!(!pays_after(&[(position, original)]));
}

#[test]
fn nor_one_whose_retry_has_other_data_or_lacks_the_spaces_round_its_key() {
    let (position, plain) = paid("retried", 5);
    let other = Payment::new(plain.validity(), plain.key(), plain.topics(), b"other").unwrap();
    assert!(!pays_after(&[(position, other)]));
    assert!(!pays_after(&[paid(" retried ", 5)]));
}

#[test]
fn it_repeats_no_payment_that_its_original_still_has_under_way() {
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, &[], HEAD);
    assert!(!pays(&mut outbox, "retried"));
    read(&mut outbox, &[paid("retried", END - 1)], END);
    assert!(!pays(&mut outbox, "retried"));
}

#[test]
fn one_that_an_operator_vouches_for_pays_from_a_new_head_on_and_no_stranger_can_stop_it_then() {
    let folder = empty(0);
    read(&mut folder.open(), &[], HEAD);
    assert!(folder.open().assure(Assurance::Latest).unwrap());
    let mut outbox = folder.open();
    assert!(!pays(&mut outbox, "first"));
    read(&mut outbox, &[], HEAD + 1);
    assert!(pays(&mut outbox, "first"));
    let first = outbox.unsettled().remove(0);
    show(&mut outbox, END + 1, &first);
    drop(outbox);

    let mut outbox = folder.open();
    let imitations = ["1", "2", "3"].map(|key| paid(key, END + 2));
    assert_eq!(outbox.inspect_unsealed(&imitations).unwrap().len(), 3);
    assert!(pays(&mut outbox, "second"));
}

/// Shows it that `slot` holds `payment`, as the lookout does.
fn show(outbox: &mut Outbox, slot: u64, payment: &Payment) {
    let seals = Vec::from_iter(outbox.sealer().seals(payment).iter().map(|it| (Slot(slot), *it)));
    if seals.is_empty() {
        let position = Position { slot: Slot(slot), index: 0 };
        outbox.inspect_unsealed(&[(position, payment.clone())]).unwrap();
    }
    outbox.inspect(&seals, Slot(slot + 1)).unwrap();
}

#[test]
fn of_two_cleared_copies_that_begin_to_pay_at_once_the_log_lets_at_most_one_go_on() {
    for (slots, survivors) in [([1, 2], [true, false]), ([1, 1], [false, false])] {
        let folders = [0, 1].map(empty);
        let mut copies = folders.each_ref().map(Folder::open);
        let mut firsts = Vec::new();
        for (outbox, key) in copies.iter_mut().zip(["one", "other"]) {
            read(outbox, &[], END);
            assert!(pays(outbox, key));
            firsts.extend(outbox.unsettled());
        }
        let goes_on = |outbox: &mut Outbox| {
            slots.iter().zip(&firsts).for_each(|(slot, first)| show(outbox, END + slot, first));
            pays(outbox, "retried")
        };
        assert_eq!(copies.each_mut().map(goes_on), survivors);
    }
}

/// It looks just like a backup whose original has made that payment.
#[test]
#[should_panic(expected = "known issue")]
fn a_stranger_cannot_make_an_upgrade_wait_for_an_operator() {
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, &imitations(0..1), END);
    assert!(pays(&mut outbox, "new"), "known issue: it is suspect until --ignore-imitations");
}

/// The other outbox would answer with it too, and the payee would get one payment for two.
#[test]
fn an_imitation_answers_no_request_even_if_it_is_in_the_name_of_two_outboxes() {
    let (position, own) = paid("rent", 5);
    let topics = own.topics().chain([&b"\xffanother!"[..]]);
    let shared = Payment::new(own.validity(), own.key(), topics, &own.data()).unwrap();
    let folder = empty(0);
    let mut outbox = folder.open();
    read(&mut outbox, &[(position, shared), paid("rent", 6)], END);
    outbox.assure(Assurance::Imitated).unwrap();
    assert_eq!(outcome(&mut outbox, "rent"), None);
    assert!(pays(&mut outbox, "rent"));
}

#[test]
fn what_it_has_found_outlasts_a_restart_and_the_loss_of_the_index() {
    let folder = empty(0);
    read(&mut folder.open(), &[paid("retried", 5)], END);
    std::fs::remove_dir_all(folder.real.path().join("index")).unwrap();
    assert!(!pays(&mut folder.open(), "retried"));
}

#[test]
fn a_stranger_s_payments_take_no_room_and_no_key_and_an_operator_overrules_them_once_for_all() {
    let folder = empty(0);
    let mut outbox = folder.open();
    let before = outbox.usage().disk_bytes;
    read(&mut outbox, &imitations(0..20_000), HEAD);
    assert_eq!(outbox.usage().disk_bytes, before);
    assert!(outbox.assure(Assurance::Imitated).unwrap());
    drop(outbox);

    let mut outbox = folder.open();
    assert!(!outbox.assure(Assurance::Latest).unwrap());
    read(&mut outbox, &imitations(0..3), HEAD);
    assert!(pays(&mut outbox, "imitation 0"));
}

#[test]
fn one_that_has_paid_on_after_an_earlier_conversion_reads_from_before_that() {
    let folder = empty(0);
    let (secret, home, outdated_at) = ([9u8; 32], (0u64, None::<()>), None::<Slot>);
    append(&folder, "identity", &(2u32, Digest::ZERO, NAME, secret, home, outdated_at));
    append(&folder, "settled", &(0u64, saved_at(700, &paid("own", 700).1)));
    assert_eq!(folder.open().conversion().unwrap().next, Slot(0));
}

#[test]
fn one_of_the_third_format_keeps_its_reading_and_is_suspect_if_it_has_noted_any_payment() {
    let (from, next) = (Slot(5), Slot(END));
    let after = |notes: u64| Some((from, from, next, Some(Slot(END)), notes));
    for (conversion, standing) in [
        (None, Standing::Checked),
        (after(0), Standing::Checked),
        (after(1), Standing::Suspect(from)),
    ] {
        let folder = empty(0);
        let (secret, home, outdated_at) = ([9u8; 32], (0u64, None::<()>), None::<Slot>);
        let label = (3u32, Digest::ZERO, NAME, secret, home, outdated_at, conversion);
        append(&folder, "identity", &label);
        for _ in 0..2 {
            let mut outbox = folder.open();
            outbox.pass_check(Standing::Moved).unwrap();
            outbox.inspect_unsealed(&[paid("imitated", END)]).unwrap();
            assert_eq!(outbox.usage().standing, standing);
            assert_eq!(outbox.conversion().map(|it| it.next), conversion.map(|_| next));
        }
    }
}

/// Does what a gateway does with a backup and a retry. `None` if the disk failed.
fn convert_and_retry(folder: &Folder) -> Option<()> {
    let mut outbox = folder.open_with(LIMITS).ok()?;
    outbox.assure(Assurance::Latest).ok()?;
    assert!(!pays(&mut outbox, "retried"));
    if outbox.conversion().unwrap().next < Slot(HEAD) {
        outbox.inspect_unsealed(&[paid("retried", 5)]).ok()?;
        outbox.advance_conversion(Slot(HEAD), Some(Slot(END))).ok()?;
    }
    assert!(!pays(&mut outbox, "retried"));
    outbox.sync().ok()?;
    assert_eq!(outbox.usage().standing, Standing::Suspect(Slot(5)));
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
