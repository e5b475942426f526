//! Makes `docs/vectors/signed.json`, which pins the formats of signed batches. Run with
//! `UPDATE_VECTORS=1` to write it anew.

use serde_json::{Value, json};
use tidelog_core::*;

use crate::signed_batches::{RECEIPTS, near_misses};
use crate::signed_log::{ACME, SignedLog, key};

#[test]
fn the_formats_of_signed_batches_are_the_published_ones() {
    let log = SignedLog::of_every_kind();
    let (counting, leaves) = (log.counting(), log.leaves());
    let slot = |(leaf, batch): (&Leaf, &Batch)| {
        let OrderProof { header, before, .. } = log.order_proof(leaf.slot);
        let after =
            header.payer().zip(before).map(|(it, before)| it.chain_after(&counting, &before));
        json!({
            "header": header, "header_digest": header.digest(), "batch": hex::encode(batch.bytes()),
            "signed_digest": header.payer().map(|it| it.digest(&counting)), "chain_after": after,
            "leaf": leaf, "leaf_hash": leaf.hash(),
        })
    };
    let block = |it: &FullBlock| json!({ "block": it.block, "hash": it.block.hash(), "accounts": it.accounts });
    let receipts = RECEIPTS.into_iter().flat_map(|(slot, kind, holds)| {
        let cases =
            (0..).zip(holds).flat_map(|(at, holds)| log.receipts(slot, at).map(|it| (it, holds)));
        let case = |(receipt, holds)| json!({ "receipt": receipt, "holds": holds, "kind": kind });
        Vec::from_iter(cases.map(case))
    });
    let envelope = |it: Envelope| {
        let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
        json!({
            "bytes": hex::encode(it.bytes()), "key": text(it.key()), "data": text(&it.data()),
            "topics": Vec::from_iter(it.topics().map(text)), "cancellation": it.is_cancellation(),
        })
    };
    let envelopes = [
        Envelope::payment(b"invoice-17", [""; 0], b"pay alice 10"),
        Envelope::payment(b"invoice-17", ["acme", "alice"], b"pay alice 10"),
        Envelope::cancellation(b"invoice-17"),
    ];
    let page = |topic| json!({ "topic": topic, "from": 0, "page": log.topic_page(topic) });
    let vectors = json!({
        "charter": log.committee.membership(),
        "cluster_id": log.committee.id(),
        "cluster_id_under_protocol_2": SignedLog::empty(Protocol::SIGNED).committee.id(),
        "payers_fingerprint": counting.payers.fingerprint(),
        "secret_of_key_0_of_account_0": hex::encode(key(ACME, 0).secret),
        "envelopes": envelopes.map(|it| envelope(it.unwrap())),
        "not_envelopes": Vec::from_iter(near_misses().iter().map(hex::encode)),
        "slots": Vec::from_iter(leaves.iter().zip(&log.batches).map(slot)),
        "blocks": Vec::from_iter(log.blocks.iter().map(block)),
        "chain": log.chain_proof(),
        "receipts": Vec::from_iter(receipts),
        "receipts_of_a_cancellation": log.receipts(6, 0),
        "topic_pages": (["", "bob", "carol"].map(page)),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/signed.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(vectors, serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap());
}
