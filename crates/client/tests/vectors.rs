//! The published vectors, through `tidelog-core` as a gateway builds it. `checks/light` runs this
//! without the `validator` feature, and so with the other library for the erasure code.

use serde_json::{Value, from_value, json};
use tidelog_core::{Body, Committee, Encoding, Receipt, Slot, Thresholds};

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
}

#[test]
fn both_kinds_of_receipt_verify_and_only_at_their_own_position() {
    let vectors = vectors();
    let committee = Committee::new(from_value(vectors["charter"].clone()).unwrap()).unwrap();
    assert_eq!(json!(committee.id()), vectors["cluster_id"]);
    for kind in ["page_receipt", "compact_receipt"] {
        let verifies = |receipt| from_value::<Receipt>(receipt).unwrap().verify(&committee).is_ok();
        let mut receipt = vectors[kind].clone();
        assert!(verifies(receipt.clone()));
        receipt["index"] = json!(receipt["index"].as_u64().unwrap() ^ 1);
        assert!(!verifies(receipt));
    }
}

#[test]
fn a_batch_has_the_published_root_at_every_size_of_cluster() {
    let ramp: Vec<u8> = (0..150_000u32).map(|index| (index % 251) as u8).collect();
    for published in vectors()["roots_of_150000_bytes_counting_mod_251"].as_array().unwrap() {
        let thresholds = Thresholds::of(from_value(published["n"].clone()).unwrap());
        let found = Encoding::of(thresholds, &ramp).commitment();
        assert_eq!(
            json!([found.root, found.prints]),
            json!([published["root"], published["prints"]])
        );
    }
}

#[test]
fn miscoded_batches_have_the_published_verdicts() {
    let vectors = vectors();
    for published in vectors["reads_of_the_batch_when_miscoded"].as_array().unwrap() {
        let thresholds = Thresholds::of(from_value(published["n"].clone()).unwrap());
        let body: Body = from_value(published["body"].clone()).unwrap();
        let header = from_value(published["header"].clone()).unwrap();
        let batch = body.judge(thresholds, Slot(0), &header).unwrap();
        let second = batch.as_ref().and_then(|batch| batch.transactions().nth(1));
        assert_eq!(second, (published["valid"] == true).then_some(&b"pay bob 20"[..]));
    }
}
