//! Signed batches, their blocks and their receipts, bent. A bent batch is neither carried nor counted, a
//! bent block is not consistent under its old hash, and a bent receipt does not verify.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;

use std::sync::LazyLock;

use signed_log::{ACME, SignedLog};
use tidelog_core::{Envelope, FullBlock, Slot};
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
            let bent = bend(&signed_log::payment("invoice-17", "bob"), &edits);
            let Some(envelope) = Envelope::parse(bent.into()) else { return };
            let again = match envelope.is_cancellation() {
                true => Envelope::cancellation(envelope.key()),
                false => Envelope::payment(envelope.key(), envelope.topics(), &envelope.data()),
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
