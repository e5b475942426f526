//! A log of protocol 5 with any timestamps and deadlines, and the text of a time. Time never falls, and
//! a receipt means what rule T7 says. A bent block, receipt or proof of a time shows nothing new.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;

use std::time::Duration;

use prost::Message;
use signed_log::{ACME, SignedLog};
use tidelog_api::{FoundTime, decode_bounded};
use tidelog_core::{Batch, Envelope, FullBlock, Meaning, Protocol, TimeProof, Timestamp};
use tidelog_fuzz::{Edit, bend, bend_value};

/// A block with one payment: the cut's timestamp, the payer's, and the deadline.
type Step = (Option<u8>, u8, u8);

fn at(millis: u8) -> Timestamp {
    Timestamp::at(Duration::from_millis(1_800_000_000_000 + u64::from(millis)))
}

fn check_receipts(log: &SignedLog, deadline: Timestamp, checked: bool, edits: &[Edit]) {
    let is_late = log.head().block.time() > Some(deadline);
    for receipt in log.receipts(log.batches.len() - 1, 0) {
        match receipt.verify(&*log.committee).and_then(|()| receipt.meaning()) {
            Ok(Meaning::Payment(..)) => assert!(checked && !is_late),
            Ok(Meaning::Expired(..)) => assert!(is_late),
            other => assert!(other.is_err() && !checked && !is_late),
        }
        let text = bend(&serde_json::to_vec(&receipt).unwrap(), edits);
        let bent = [serde_json::from_slice(&text).ok(), bend_value(&receipt, edits)];
        for bent in bent.into_iter().flatten().filter(|it| *it != receipt) {
            assert!(bent.verify(&*log.committee).is_err(), "{bent:?} verifies");
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Step>, Step, Vec<Edit>, &str)| {
    let (earlier, last, edits, text) = input;
    for time in [text.parse(), Timestamp::parse_deadline(text)].into_iter().flatten() {
        assert_eq!(time.to_string().parse(), Ok(time));
        assert_eq!(Timestamp::parse_deadline(&time.to_string()), Ok(time));
    }

    let mut log = SignedLog::empty(Protocol::TIMESTAMPED);
    log.order([log.takeover(ACME, 0, 1)]);
    let mut time = None;
    for (cut, signed, deadline) in earlier.into_iter().take(3).chain([last]) {
        let payment = Envelope::payment_by(Some(at(deadline)), b"key", ["bob"], b"pay 10").unwrap();
        let batch = Batch::of([payment.bytes().clone()]).unwrap();
        log.order_at(cut.map(at), [SignedLog::carried(&log.sign_next_at(at(signed), ACME, &batch))]);
        time = time.max(cut.map(at)).max(Some(at(signed)));
        assert_eq!(log.head().block.time(), time);
    }
    check_receipts(&log, at(last.2), last.0.is_some(), &edits);

    let head = log.head();
    let passes = |it: &FullBlock| it.block.hash() == head.block.hash();
    assert!(bend_value(head, &edits).filter(passes).is_none_or(|it| it.block == head.block));

    let (wanted, blocks) = (at(last.2), Vec::from_iter(log.blocks.iter().map(|it| it.block)));
    let Some(&[parent, block]) = blocks.windows(2).find(|it| it[1].time() >= Some(wanted)) else {
        return;
    };
    let acks = log.acks(block.statement());
    let found = FoundTime::from(TimeProof { parent, parent_acks: Vec::new(), block, acks });
    let bent = decode_bounded::<FoundTime>(bend(&found.encode_to_vec(), &edits).into());
    if let Ok(Ok(proof)) = bent.map(TimeProof::try_from) {
        let is_true = (proof.parent, proof.block) == (parent, block);
        assert!(is_true || proof.verify(&*log.committee, wanted).is_err());
    }
});
