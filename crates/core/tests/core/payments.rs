//! The envelope and the counting rule (E1 to E3).

use bytes::Bytes;
use proptest::prelude::*;
use tidelog_core::*;

pub fn payment(expiry: u64, lifetime: u16, key: &str, topics: &[&str], data: &str) -> Payment {
    let validity = Validity { expiry: Slot(expiry), lifetime };
    Payment::new(validity, key.as_bytes(), topics, data.as_bytes()).unwrap()
}

/// An envelope of any lifetime, key and topics, as a liar may write it.
fn raw(lifetime: u16, key: &[u8], topics: &[&[u8]]) -> Bytes {
    let mut bytes = b"\xfftidepay".to_vec();
    bytes.extend(20u64.to_be_bytes().into_iter().chain(lifetime.to_be_bytes()));
    bytes.extend((key.len() as u16).to_be_bytes().iter().chain(key));
    bytes.push(topics.len() as u8);
    topics.iter().for_each(|topic| bytes.extend([topic.len() as u8].iter().chain(*topic)));
    bytes.into()
}

/// Transactions that start like an envelope, and are plain bytes.
pub fn near_misses() -> Vec<Bytes> {
    let nine: Vec<_> = b"abcdefghi".chunks(1).collect();
    let whole = raw(10, b"k", &[b"alice"]);
    vec![
        whole.slice(..8),
        whole.slice(..whole.len() - 1),
        raw(10, b"", &[]),
        raw(10, &[b'k'; 1025], &[]),
        raw(10, b"k", &[b""]),
        raw(10, b"k", &[&[b't'; 65]]),
        raw(10, b"k", &[b"bob", b"alice"]),
        raw(10, b"k", &[b"bob", b"bob"]),
        raw(10, b"k", &nine),
    ]
}

/// Transactions in the order of a log, each with its slot and whether it counts there.
pub fn story() -> Vec<(u64, Bytes, bool)> {
    let pay = |expiry, key, data| payment(expiry, 10, key, &["alice"], data).bytes().clone();
    vec![
        // A copy that comes too early voids nothing, and nor does another payment under the key.
        (10, pay(20, "17", "pay alice 10"), false),
        (11, pay(20, "17", "pay mallory 10"), true),
        (11, pay(20, "17", "pay alice 10"), true),
        (11, pay(20, "17", "pay alice 10"), false),
        (12, pay(21, "17", "pay alice 10"), true),
        (13, "pay bob 5".into(), true),
        (13, "pay bob 5".into(), true),
        (14, raw(10, b"", &[]), true),
        (14, raw(10, b"", &[]), true),
        (15, raw(Validity::LONGEST + 1, b"too long", &[]), false),
        (16, raw(Validity::LONGEST, b"longest", &[]), true),
        (20, raw(0, b"too short", &[]), false),
        (20, pay(20, "17", "pay alice 10"), false),
        (20, pay(20, "18", "just in time"), true),
        (21, pay(20, "19", "too late"), false),
        (5000, pay(20, "17", "pay alice 10"), false),
    ]
}

#[test]
fn only_the_first_valid_copy_counts() {
    let mut seen = Deduplicator::new(Digest::ZERO);
    for (slot, transaction, expected) in story() {
        seen.forget_before(Slot(slot));
        let payment = Payment::parse(transaction.clone());
        let counts = payment.is_none_or(|payment| seen.counts(Slot(slot), &payment));
        assert_eq!(counts, expected, "{transaction:?} in slot {slot}");
    }
    assert_eq!(seen.remembered(), 0);
}

#[test]
fn a_payment_is_remembered_to_its_last_slot_and_little_longer() {
    let mut seen = Deduplicator::new(Digest::ZERO);
    let of = |slot: u64| payment(slot + 999, 1000, "k", &[], "");
    for slot in 0..5000 {
        seen.forget_before(Slot(slot));
        assert!(seen.counts(Slot(slot), &of(slot)));
        assert!(!seen.counts(Slot(slot), &of(slot.saturating_sub(999))));
        assert!(seen.remembered() < 1000 + 64);
    }
}

#[test]
fn bytes_that_only_start_like_an_envelope_are_plain() {
    assert!(Payment::parse(raw(10, &[b'k'; 1024], &[&[b't'; 64]])).is_some());
    for bytes in near_misses() {
        assert_eq!(Payment::parse(bytes), None);
    }
}

#[test]
fn what_could_never_count_cannot_be_made() {
    let make = |lifetime, key: usize, topics: Vec<Vec<u8>>, data: usize| {
        let validity = Validity::after(Slot(7), lifetime);
        Payment::new(validity, &vec![0; key], topics, &vec![0; data]).map(drop)
    };
    assert_eq!(make(0, 1, vec![], 0), Err(PaymentError::Lifetime(0)));
    assert_eq!(make(32_769, 1, vec![], 0), Err(PaymentError::Lifetime(32_769)));
    assert_eq!(make(1, 0, vec![], 0), Err(PaymentError::Key(0)));
    assert_eq!(make(1, 1, vec![vec![]], 0), Err(PaymentError::Topic(0)));
    assert_eq!(make(1, 1, (0..9).map(|it| vec![it]).collect(), 0), Err(PaymentError::Topics(9)));
    assert_eq!(make(1, 1, vec![], 999_979), Err(PaymentError::Size(1_000_001)));
    assert_eq!(make(1, 1, vec![], 999_978), Ok(()));
}

proptest! {
    #[test]
    fn a_payment_reads_back_as_it_was_made(
        head in 0..u64::MAX / 2,
        lifetime in 1..=Validity::LONGEST,
        key in ".{1,20}",
        mut topics in prop::collection::vec("[a-c]{1,3}", 0..=8),
        data in ".*",
    ) {
        let validity = Validity::after(Slot(head), lifetime);
        let made = Payment::new(validity, key.as_bytes(), &topics, data.as_bytes()).unwrap();
        let read = Payment::parse(made.bytes().clone()).unwrap();
        topics.sort();
        topics.dedup();
        assert_eq!((&read, read.validity().first()), (&made, Slot(head + 1)));
        assert_eq!((read.key(), &read.data()[..]), (key.as_bytes(), data.as_bytes()));
        assert!(read.topics().eq(topics.iter().map(String::as_bytes)));
    }
}
