//! Signed batches, their blocks and their receipts, bent. A bent batch is neither carried nor counted, a
//! bent block is not consistent under its old hash, and a bent receipt does not verify. A bent
//! envelope of any kind is refused, or is the only one of its request.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;

use std::sync::LazyLock;

use signed_log::{ACME, SignedLog};
use tidelog_core::{Envelope, FullBlock, Slot, Timestamp};
use tidelog_fuzz::{Edit, bend, bend_value};

static LOG: LazyLock<SignedLog> = LazyLock::new(SignedLog::of_every_kind);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let ((choice, edits), head) = (input, LOG.head());
    match choice % 5 {
        0 => {
            let signed = LOG.sign_next(ACME, &LOG.batches[4]);
            let Some(bent) = bend_value(&signed, &edits).filter(|it| *it != signed) else { return };
            assert!(bent.check(&LOG.counting()).is_err(), "{bent:?} is carried");
            let counts = head.accounts.clone().count(&LOG.counting(), Slot(7), &bent.header);
            assert_eq!(counts.is_some(), bent.header == signed.header);
        }
        1 => {
            let Some(bent) = bend_value(head, &edits) else { return };
            let bent = FullBlock { decision: head.decision.clone(), ..bent };
            assert!(bent == *head || bent.block != head.block || !bent.is_consistent(), "{bent:?}");
        }
        2 => {
            let (key, data) = (b"invoice-17", b"pay 10");
            let truths = [
                Envelope::payment(key, ["bob"], data),
                Envelope::cancellation(key),
                Envelope::payment_by(Some(Timestamp::LAST), key, ["bob", "carol"], data),
            ];
            let truths = truths.map(|it| it.unwrap().bytes().to_vec());
            let sealed = [&b"\x03\x01\x03bob"[..], b"\x04\0", b"\x05\0\0\0\0\0\0\0\x09\x01\x03bob"];
            let sealed = sealed.map(|clear| [b"\xfftidekey", clear, &[0x5e; 69]].concat());
            let truths = [truths, sealed].concat();
            let bent = bend(&truths[usize::from(choice / 5) % truths.len()], &edits);
            let is_one = Envelope::is_one(&bent);
            let Some(envelope) = Envelope::parse(bent.into()) else { return };
            assert!(is_one, "a port would take {envelope:?} as plain bytes");
            let (key, topics) = (envelope.key(), envelope.topics());
            let again = match envelope.is_cancellation() {
                true => Envelope::cancellation(key),
                false => Envelope::payment_by(envelope.not_after(), key, topics, &envelope.data()),
            };
            assert_eq!(again.as_ref(), Ok(&envelope), "one request has two envelopes");
        }
        kind => {
            let receipt = &LOG.receipts(4, 0)[usize::from(kind - 3)];
            let Some(bent) = bend_value(receipt, &edits).filter(|it| it != receipt) else { return };
            assert!(bent.verify(&*LOG.committee).is_err(), "{bent:?} verifies");
        }
    }
});
