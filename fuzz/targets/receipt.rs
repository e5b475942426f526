//! Every kind of receipt, bent as JSON and as postcard. Whatever still verifies must be the very
//! receipt that it was made from: only its spelling may have changed.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/fixture.rs"]
mod fixture;

use std::sync::LazyLock;

use tidelog_fuzz::{Edit, bend, bend_value};

static LOG: LazyLock<fixture::Log> = LazyLock::new(fixture::log);

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Vec<Edit>)| {
    let (kind, json, edits) = input;
    let [batch, chunks] = &LOG.whole_receipts;
    let receipt = [&LOG.page_receipt, &LOG.compact_receipt, batch, chunks][usize::from(kind % 4)];
    let bent = match json {
        true => serde_json::from_slice(&bend(&serde_json::to_vec(receipt).unwrap(), &edits)).ok(),
        false => bend_value(receipt, &edits),
    };
    if let Some(bent) = bent.filter(|bent| bent != receipt) {
        assert!(bent.verify(&*LOG.committee).is_err(), "{bent:?} verifies");
    }
});
