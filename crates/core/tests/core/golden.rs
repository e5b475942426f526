//! The formats are part of consensus, so any change to them must show up as a diff of
//! `docs/vectors.json`. Run with `UPDATE_VECTORS=1` to write it anew.

use serde_json::json;
use tidelog_core::*;

use crate::{fixture, payments, reads, topics};

/// Transaction i is 1 + 37·i mod 400 bytes, each of the value i. The proof is of three of them.
fn page_proof(n: usize) -> serde_json::Value {
    let (thresholds, indices) = (Thresholds::of(n), [97, 98, 199]);
    let batch = Batch::of((0..200).map(|i| vec![i as u8; 1 + 37 * i % 400])).unwrap();
    let (header, _) = fixture::header_of(thresholds, &batch);
    let pages = Pages::of(thresholds, &batch).prove(indices);
    json!({ "n": n, "header": header, "indices": indices, "pages": pages })
}

fn envelope(topics: &[&str]) -> serde_json::Value {
    let (expiry, lifetime, key, data) = (40_000, 32_768, "invoice-17", "pay alice 10");
    let bytes = hex::encode(payments::payment(expiry, lifetime, key, topics, data).bytes());
    json!({
        "expiry": expiry, "lifetime": lifetime, "key": key, "topics": topics, "data": data,
        "bytes": bytes,
    })
}

#[test]
fn the_formats_are_those_of_the_published_vectors() {
    let log = fixture::log();
    let chunk = |id| {
        let Chunk { data, path, row_path } = log.encoding.chunk(id);
        json!({ "data": hex::encode(data), "path": path, "row_path": row_path })
    };
    let ramp: Vec<u8> = (0..150_000u32).map(|index| (index % 251) as u8).collect();
    let root_of_ramp = |n| {
        let Commitment { root, prints } = Encoding::of(Thresholds::of(n), &ramp).commitment();
        json!({ "n": n, "root": root, "prints": prints })
    };
    let Proof::Pages { order, .. } = &log.page_receipt.proof else { unreachable!() };
    let genesis = FullBlock::genesis(log.committee.thresholds());
    let links = [&genesis, &log.block].map(ChainLink::of).into();
    let chain = Some(ChainProof { links, acks: order.acks.clone() });
    let read =
        SlotProof { chain, header: log.header, body: Body::Batch(log.batch.bytes().clone()) };
    let unclean = |(n, flaws, valid)| {
        let (header, chunks) = reads::disperse(n, &log.batch, flaws);
        let body =
            Body::Chunks(chunks.into_iter().skip(1).step_by(2).take(Thresholds::of(n).k).collect());
        json!({ "n": n, "header": header, "body": body, "valid": valid })
    };
    let flawed = [
        (4, reads::MENDED, true),
        (4, reads::INVALID, false),
        (4, reads::FALSE_PRINTS, true),
        (16, reads::MENDED, true),
    ];
    let counted = |(slot, bytes, counts): (_, _, bool)| json!({ "slot": slot, "transaction": hex::encode(bytes), "counts": counts });
    let topic_page = |topic| json!({ "topic": topic, "from": 1, "page": topics::page(topic) });
    let vectors = json!({
        "charter": log.committee.membership(),
        "cluster_id": log.committee.id(),
        "batch": hex::encode(log.batch.bytes()),
        "chunks": log.committee.thresholds().validators().map(chunk).collect::<Vec<_>>(),
        "roots_of_150000_bytes_counting_mod_251": ([4, 5, 9, 16, 40, 128, 1000].map(root_of_ramp)),
        "header": log.header,
        "header_digest": log.header.digest(),
        "block": log.block.block,
        "block_hash": log.block.block.hash(),
        "order_ack_message": hex::encode(log.committee.message(&log.block.block.statement())),
        "reads_of_the_batch_when_miscoded": flawed.map(unclean),
        "read_of_slot_1": read,
        "page_receipt": log.page_receipt,
        "page_proofs_in_200_transactions": ([4, 16, 40, 128].map(page_proof)),
        "compact_receipt": log.compact_receipt,
        "envelopes": [envelope(&[]), envelope(&["acme", "alice"])],
        "not_envelopes": Vec::from_iter(payments::near_misses().iter().map(hex::encode)),
        "counting_rule": Vec::from_iter(payments::story().into_iter().map(counted)),
        "batch_with_topics": {
            "batch": hex::encode(topics::batch().bytes()),
            "contents": Contents::of(&topics::batch(), SlotKind::Legacy, SlotTime::Unknown),
        },
        "topic_pages": (["", "bob", "carol", "zoe"].map(topic_page)),
    });
    assert_published("vectors.json", &vectors);
}

/// Compares `vectors` with that `file` under `docs/`, which `UPDATE_VECTORS=1` first writes anew.
pub fn assert_published(file: &str, vectors: &serde_json::Value) {
    let path = format!("{}/../../docs/{file}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let published: serde_json::Value =
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(*vectors, published);
}
