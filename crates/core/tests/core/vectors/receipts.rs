//! Receipts of all three kinds (rule F11).

use bytes::Bytes;
use serde_json::{Value, json};
use tidelog_core::*;

use super::log::*;
use super::{Base, Cases, base64, flip_base64, flip_hex, increment, list, pop, repeat_first};

/// A transaction of 295 bytes, far from both ends of the large batch.
const INDEX: u32 = 61;

fn receipt(slot: usize, index: u32, transaction: &[u8], proof: Proof) -> Value {
    let (slot, transaction) = (Slot(slot as u64), Bytes::copy_from_slice(transaction));
    json!(Receipt { slot, index, transaction, proof, disclosure: None })
}

pub fn page_receipt(log: &Log, slot: usize, index: u32) -> Value {
    let proof = Proof::Pages { order: log.order(slot), pages: log.pages(slot, [index]) };
    receipt(slot, index, log.transaction(slot, index), proof)
}

pub fn compact_receipt(log: &Log, slot: usize, index: u32) -> Value {
    let path = log.slots[slot].batch.tree().path(index as usize);
    let proof = Proof::Compact { log: log.checkpointed(slot), path };
    receipt(slot, index, log.transaction(slot, index), proof)
}

pub fn by_pages(log: &Log, cases: &mut Cases) {
    for (name, slot, index) in [
        ("a page receipt of a batch's first transaction", LARGE, 0),
        ("a page receipt of a batch's last transaction", LARGE, 332),
        ("a page receipt in a batch of one byte", ONE_BYTE, 0),
    ] {
        cases.valid("receipt", name, page_receipt(log, slot, index), log.entries(slot, [index]));
    }

    let name = "a page receipt in a batch that will be mended";
    let mut mended = page_receipt(log, FALSE_PARITY, 0);
    mended["proof"]["pages"]["pages"]["path"] = json!(log.slots[FALSE_PARITY].chunks[0].1.path);
    cases.valid("receipt", name, mended, log.entries(FALSE_PARITY, [0]));

    let name = "a page receipt after an empty index";
    let mut base = cases.valid("receipt", name, page_receipt(log, GAPS, 2), log.entries(GAPS, [2]));
    let all = log.slots[GAPS].batch.bytes();
    let claim = |index: u32, transaction: &[u8], rest: &[u8], receipt: &mut Value| {
        (receipt["index"], receipt["transaction"]) = (json!(index), base64(transaction));
        receipt["proof"]["pages"]["pages"]["bytes"] = base64(rest);
    };
    base.forged("no bytes claimed for the empty index", "", |it| claim(1, b"", all, it));
    let (padded, rest) = (b"carol\0\0\0\0", &all[..all.len() - 5]);
    base.forged("a transaction that ends in the padding", "", |it| claim(3, padded, rest, it));
    base.forged("only the start of its transaction", "", |it| {
        claim(2, b"bo", &[&all[..17], &all[19..]].concat(), it);
    });
    base.forged("an index beyond the count", "", |it| {
        *it = page_receipt(log, UNCOUNTED, 0);
        claim(1, b"x", &log.slots[UNCOUNTED].batch.bytes()[..6], it);
    });
    base.forged("a header that is not well formed", "", |it| {
        let honest = Encoding::of(log.thresholds(), ILL_FORMED_BYTES).chunk(ValidatorId(0));
        let pages = PageProof { path: honest.path, ..PageProof::default() };
        *it = receipt(ILL_FORMED, 0, b"x", Proof::Pages { order: log.order(ILL_FORMED), pages });
        claim(0, b"x", &ILL_FORMED_BYTES[..6], it);
    });

    let value = page_receipt(log, LARGE, INDEX);
    let mut base = cases.valid("receipt", "a page receipt", value, log.entries(LARGE, [INDEX]));
    forge_claims(log, &mut base);
    let [earlier, block] = log.blocks.each_ref().map(|it| it.block.statement());
    forge_acks(log, &mut base, "/proof/pages/order/acks", &block);
    let at = |part: &str| format!("/proof/pages/{part}");
    base.forged("the acks of another block", &at("order/acks"), |it| {
        *it = json!(log.acks(&earlier))
    });
    let acks = log.checkpointed(LARGE).acks;
    base.forged("checkpoint acks", &at("order/acks"), |it| *it = json!(acks));
    base.forged("another slot in both places", "", |it| {
        increment(&mut it["slot"]);
        increment(&mut it["proof"]["pages"]["order"]["slot"]);
    });
    base.forged("another slot in its order proof", &at("order/slot"), increment);
    base.forged("another number of its block", &at("order/block/number"), increment);
    base.forged("another nonce in its header", &at("order/header/nonce"), flip_hex);
    base.forged("a byte moved between two digests", &at("order/block"), |block| {
        let both = [&block["tips_root"], &block["cut"]].map(|it| it.as_str().unwrap()).concat();
        (block["tips_root"], block["cut"]) = (json!(both[..66]), json!(both[66..]));
    });
    base.forged_path("its header", &at("order/path"));
    base.forged_path("its pages", &at("pages/path"));
    base.forged_bytes("its pages", &at("pages/bytes"));
    base.forged_bytes("its fingerprints", &at("pages/fingerprints"));
    let neighbour = log.pages(LARGE, [INDEX + 1]);
    base.forged("the pages of the next index", &at("pages"), |it| *it = json!(neighbour));
    for (why, slot) in [("false prints", FALSE_PRINTS), ("an invalid batch", INVALID)] {
        base.forged(why, "", |it| *it = page_receipt(log, slot, 1));
    }
    base.forged("a path to the transaction instead of pages", "/proof/pages", |proof| {
        proof.as_object_mut().unwrap().remove("pages");
        proof["path"] = json!(log.slots[LARGE].batch.tree().path(INDEX as usize));
    });
    let compact = compact_receipt(log, LARGE, INDEX)["proof"]["compact"].take();
    base.forged("both kinds of proof", "/proof", |it| it["compact"] = compact);
}

pub fn compact(log: &Log, cases: &mut Cases) {
    for (name, slot, index) in [
        ("a compact receipt of a batch's last transaction", LARGE, 332),
        ("a compact receipt in a batch of one byte", ONE_BYTE, 0),
        ("a compact receipt in a mended batch", MENDED, 0),
        ("a compact receipt in a batch with false prints", FALSE_PRINTS, 1),
        ("a compact receipt after an empty index", GAPS, 2),
    ] {
        cases.valid("receipt", name, compact_receipt(log, slot, index), log.entries(slot, [index]));
    }

    let value = compact_receipt(log, LARGE, INDEX);
    let mut base = cases.valid("receipt", "a compact receipt", value, log.entries(LARGE, [INDEX]));
    forge_claims(log, &mut base);
    let at = |part: &str| format!("/proof/compact/{part}");
    forge_acks(log, &mut base, &at("log/acks"), &log.checkpoint.statement());
    base.forged("order acks", &at("log/acks"), |it| *it = json!(log.order(LARGE).acks));
    base.forged("a longer checkpoint", &at("log/checkpoint/slots"), increment);
    base.forged("another count", &at("log/leaf/contents/count"), increment);
    base.forged("another header", &at("log/leaf/header"), flip_hex);
    base.forged("another slot in both places", "", |it| {
        increment(&mut it["slot"]);
        increment(&mut it["proof"]["compact"]["log"]["leaf"]["slot"]);
    });
    base.forged_path("its slot", &at("log/path"));
    base.forged_path("its transaction", &at("path"));
    base.forged("an index with the same low bits", "/index", |it| *it = json!(INDEX + 512));
    base.forged("an empty index", "", |it| *it = compact_receipt(log, GAPS, 1));
    base.forged("an invalid batch", "", |it| *it = compact_receipt(log, INVALID, 1));
    base.forged("contents for an invalid batch", "", |it| {
        *it = compact_receipt(log, INVALID, 1);
        let contents = Contents::of(&log.slots[INVALID].batch, SlotKind::Legacy, SlotTime::Unknown);
        it["proof"]["compact"]["log"]["leaf"]["contents"] = json!(contents);
    });
    base.forged("an inner node as its transaction", "", |it| {
        let children =
            [INDEX - 1, INDEX].map(|index| merkle::leaf(log.transaction(LARGE, index)).0);
        (it["transaction"], it["index"]) = (base64(&children.concat()), json!(INDEX / 2));
        list(&mut it["proof"]["compact"]["path"]).remove(0);
    });
}

pub fn whole(log: &Log, cases: &mut Cases) {
    let bytes = |slot: usize| WholeBatch::Batch(log.slots[slot].batch.bytes().clone());
    let chunks = |slot| WholeBatch::Chunks(log.chunks(slot));
    let claiming = |slot, index, transaction: &[u8], body| {
        receipt(slot, index, transaction, Proof::Whole { order: log.order(slot), body })
    };
    let of = |slot, index, body| claiming(slot, index, log.transaction(slot, index), body);
    let at = |part: &str| format!("/proof/whole/{part}");

    let (name, value) = ("a whole-batch receipt after an empty index", of(GAPS, 2, bytes(GAPS)));
    let mut base = cases.valid("receipt", name, value, log.entries(GAPS, [2]));
    let ill_formed = WholeBatch::Batch(ILL_FORMED_BYTES.into());
    for (why, forged) in [
        ("no bytes claimed for the empty index", of(GAPS, 1, bytes(GAPS))),
        ("a transaction that ends beyond the batch", claiming(GAPS, 3, b"carol", bytes(GAPS))),
        ("an index beyond the count", claiming(UNCOUNTED, 1, b"x", bytes(UNCOUNTED))),
        ("a header that is not well formed", claiming(ILL_FORMED, 0, b"x", ill_formed)),
        ("the bytes of an invalid batch", of(INVALID, 1, bytes(INVALID))),
        ("the batch of another slot", claiming(GAPS, 0, b"x", bytes(ONE_BYTE))),
    ] {
        base.forged(why, "", |it| *it = forged);
    }

    let name = "a whole-batch receipt in a batch with false prints";
    let value = of(FALSE_PRINTS, 1, bytes(FALSE_PRINTS));
    let mut base = cases.valid("receipt", name, value, log.entries(FALSE_PRINTS, [1]));
    base.harmless("its chunks instead", &at("body"), |it| *it = json!(chunks(FALSE_PRINTS)));
    base.forged_bytes("its batch", &at("body/batch"));
    base.forged("two bodies", &at("body"), |it| it["chunks"] = json!([]));

    let (name, value) = ("a whole-batch receipt in a mended batch", of(MENDED, 0, chunks(MENDED)));
    let mut base = cases.valid("receipt", name, value, log.entries(MENDED, [0]));
    base.forged("another slot", "/slot", increment);
    base.forged("another index", "/index", increment);
    base.forged_bytes("its transaction", "/transaction");
    base.forged("another slot in its order proof", &at("order/slot"), increment);
    base.forged_path("its header", &at("order/path"));
    let order = log.order(MENDED);
    forge_acks(log, &mut base, &at("order/acks"), &order.block.statement());
    for (part, fields) in [("block", json!(order.block)), ("header", json!(order.header))] {
        for (field, value) in fields.as_object().unwrap() {
            let change = if value.is_number() { increment } else { flip_hex };
            let why = format!("another `{field}` in its {part}");
            base.forged(&why, &at(&format!("order/{part}/{field}")), change);
        }
    }
    base.forged("k - 1 chunks", &at("body/chunks"), pop);
    base.forged("one chunk twice", &at("body/chunks"), |it| it[1] = it[0].clone());
    base.forged("a chunk under another index", &at("body/chunks/0/0"), increment);
    base.forged("2¹⁶ added to a chunk's index", &at("body/chunks/0/0"), |it| {
        *it = json!(65_537)
    });
    base.forged("a third item beside a chunk", &at("body/chunks/0"), repeat_first);
    base.forged("a false byte in a chunk", &at("body/chunks/0/1/data"), flip_base64);
    base.forged_path("a chunk", &at("body/chunks/0/1/path"));
    base.forged_path("a row", &at("body/chunks/0/1/row_path"));
    base.forged("no path of a row", &at("body/chunks/0/1/row_path"), |it| *it = json!([]));
    let unvoted = json!(log.slots[MENDED].chunks[0]);
    base.forged("a chunk that is only under root", &at("body/chunks/0"), |it| *it = unvoted);
    for (part, pointer) in
        [("its proof", ""), ("its body", "/body"), ("a chunk", "/body/chunks/0/1")]
    {
        let why = format!("a field that has no meaning in {part}");
        base.forged(&why, &format!("/proof/whole{pointer}"), |it| it["amount"] = json!(10));
    }
    base.forged("its bytes, as if it were clean", &at("body"), |it| *it = json!(bytes(MENDED)));
    // A read may have such a body, but there its acks are verified too.
    let unsigned = CheckpointProof { acks: Vec::new(), ..log.checkpointed(MENDED) };
    let body = Body::Checkpoint { log: unsigned, batch: log.slots[MENDED].batch.bytes().clone() };
    base.forged("a checkpoint for its body", &at("body"), |it| *it = json!(body));
    base.forged("an invalid batch", "", |it| *it = of(INVALID, 1, chunks(INVALID)));
}

fn forge_claims(log: &Log, base: &mut Base) {
    base.forged("another slot", "/slot", increment);
    base.forged("another index", "/index", increment);
    base.forged("2³² added to its index", "/index", |it| {
        *it = json!(u64::from(INDEX) + (1 << 32))
    });
    base.forged("a fraction for its index", "/index", |it| *it = json!(f64::from(INDEX) + 0.5));
    base.forged("text for its slot", "/slot", |it| *it = json!(it.to_string()));
    base.forged_bytes("its transaction", "/transaction");
    let next = log.transaction(LARGE, INDEX + 1);
    base.forged("the next transaction", "/transaction", |it| *it = base64(next));
    base.forged("base64 that is not padded", "/transaction", |it| {
        *it = json!(it.as_str().unwrap().trim_end_matches('='));
    });
    base.forged("a space in its base64", "/transaction", |it| {
        *it = json!(format!(" {}", it.as_str().unwrap()));
    });
    base.forged("a field that has no meaning", "", |it| it["amount"] = json!(10));
}

pub fn forge_acks(log: &Log, base: &mut Base, acks: &str, statement: &Statement) {
    let spare = json!(log.ack_of_the_last_validator(statement));
    base.harmless("an ack to spare", acks, |it| list(it).push(spare.clone()));
    base.harmless("its acks in another order", acks, |it| list(it).swap(0, 1));
    base.forged("only f acks", acks, pop);
    base.forged("f acks and one of them again", acks, |it| it[1] = it[0].clone());
    base.forged("f + 1 acks and one of them again", acks, repeat_first);
    base.forged("f + 1 acks and a false one", acks, |it| {
        let mut spare = spare.clone();
        flip_hex(&mut spare["signature"]);
        list(it).push(spare);
    });
    let (signer, n) = (format!("{acks}/0/signer"), log.thresholds().n);
    base.forged("an ack under another name", &signer, increment);
    base.forged("an ack of validator n", &signer, |it| *it = json!(n));
    base.forged("an ack of validator -n", &signer, |it| *it = json!(-(n as i64)));
    let signature = format!("{acks}/0/signature");
    base.forged("a signature whose S is not reduced", &signature, add_group_order);
    let foreign = log.acks_of_the_next_epoch(statement);
    base.forged("the acks of another epoch", acks, |it| *it = json!(foreign));
}

/// The result satisfies Ed25519's equation just as well, and RFC 8032 refuses it.
fn add_group_order(signature: &mut Value) {
    const ORDER: [u128; 2] = [0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124];
    let mut bytes = hex::decode(signature.as_str().unwrap()).unwrap();
    let mut carry = false;
    for (half, order) in bytes[32..].as_chunks_mut().0.iter_mut().zip(ORDER) {
        let sum;
        (sum, carry) = u128::from_le_bytes(*half).overflowing_add(order + u128::from(carry));
        *half = sum.to_le_bytes();
    }
    *signature = json!(hex::encode(bytes));
}
