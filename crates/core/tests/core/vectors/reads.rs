//! What a verified read is sent for one slot (rule O7).

use serde_json::{Value, json};
use tidelog_core::*;

use super::log::*;
use super::receipts::forge_acks;
use super::{Cases, flip_base64, flip_hex, increment, list, pop};

pub fn all(log: &Log, cases: &mut Cases) {
    let statement = log.blocks[1].block.statement();
    let read = |slot: usize, body: Body| {
        let links = log.blocks.each_ref().map(ChainLink::of).into();
        let chain = Some(ChainProof { links, acks: log.acks(&statement) });
        json!({ "slot": slot, "proof": SlotProof { chain, header: log.slots[slot].header, body } })
    };
    let bytes = |slot: usize| log.slots[slot].batch.bytes().clone();
    let whole = |slot| read(slot, Body::Batch(bytes(slot)));
    let chunks = |slot| read(slot, log.chunks(slot));
    let every = |slot: usize| log.entries(slot, 0..log.slots[slot].batch.count());
    let nothing = Value::Array(Vec::new());

    cases.valid("read", "a read of an empty batch", whole(OPENING), nothing.clone());
    cases.valid(
        "read",
        "a read of a batch with empty indices",
        whole(GAPS),
        log.entries(GAPS, [0, 2]),
    );
    let mut base = cases.valid(
        "read",
        "a read of a batch with false prints",
        chunks(FALSE_PRINTS),
        every(FALSE_PRINTS),
    );
    let batch = whole(FALSE_PRINTS)["proof"]["body"]["batch"].take();
    base.forged("two bodies", "/proof/body", |it| it["batch"] = batch);

    let mut base = cases.valid("read", "a read of a clean batch", whole(SMALL), every(SMALL));
    forge_acks(log, &mut base, "/proof/chain/acks", &statement);
    base.forged("the chunks of an invalid batch", "/proof/body", |it| {
        *it = json!(log.chunks(INVALID))
    });
    base.forged("a leaf under a checkpoint", "/proof/body", |it| {
        let batch = it["batch"].take();
        *it = json!({ "checkpoint": { "log": log.checkpointed(SMALL), "batch": batch } });
    });
    base.forged("another slot", "/slot", increment);
    base.forged("another header", "/proof/header/count", increment);
    base.forged_bytes("its batch", "/proof/body/batch");
    base.forged("a false header in a block", "/proof/chain/links/0/headers/0", flip_hex);
    base.forged("a block that is not the parent", "/proof/chain/links/0/block/cut", flip_hex);
    base.forged("the acked block left out", "/proof/chain/links", pop);
    base.forged("no chain", "/proof", |it| drop(it.as_object_mut().unwrap().remove("chain")));
    base.forged("the bytes of an invalid batch", "", |it| *it = whole(INVALID));

    let mut base = cases.valid("read", "a read of a mended batch", chunks(MENDED), every(MENDED));
    let held = "/proof/body/chunks";
    base.forged("k - 1 chunks", held, pop);
    base.forged("one chunk twice", held, |it| it[1] = it[0].clone());
    base.forged("a chunk under another index", &format!("{held}/0/0"), increment);
    base.forged("a false byte in a chunk", &format!("{held}/0/1/data"), flip_base64);
    base.forged_path("a chunk", &format!("{held}/0/1/path"));
    base.forged_path("a row", &format!("{held}/0/1/row_path"));
    let unvoted = json!(log.slots[MENDED].chunks[0]);
    base.forged("a chunk that is only under root", held, |it| list(it)[0] = unvoted);
    base.forged("its bytes, as if it were clean", "", |it| *it = whole(MENDED));

    let mut base = cases.valid("read", "a read of an invalid batch", chunks(INVALID), nothing);
    base.forged("k - 1 chunks", held, pop);
    base.forged("no second path", &format!("{held}/0/1/row_path"), |it| *it = json!([]));
}
