//! What a verified read is sent for one slot (rule O7).

use bytes::Bytes;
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
    let chunks = |slot| read(slot, Body::Chunks(log.chunks(slot)));
    let checkpointed =
        |slot, batch| read(slot, Body::Checkpoint { log: log.checkpointed(slot), batch });
    let every = |slot: usize| log.entries(slot, 0..log.slots[slot].batch.count());
    let nothing = Value::Array(Vec::new());

    cases.valid("read", "a read of an empty batch", whole(OPENING), nothing.clone());
    cases.valid(
        "read",
        "a read of a batch with empty indices",
        whole(GAPS),
        log.entries(GAPS, [0, 2]),
    );
    cases.valid(
        "read",
        "a read of a batch with false prints",
        chunks(FALSE_PRINTS),
        every(FALSE_PRINTS),
    );

    let mut base = cases.valid("read", "a read of a clean batch", whole(SMALL), every(SMALL));
    forge_acks(log, &mut base, "/proof/chain/acks", &statement);
    base.forged("two bodies", "/proof/body", |it| {
        it["checkpoint"] = checkpointed(SMALL, bytes(SMALL))["proof"]["body"]["checkpoint"].take()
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

    cases.valid("read", "a read of an invalid batch", chunks(INVALID), nothing.clone());

    let value = checkpointed(MENDED, bytes(MENDED));
    let mut base =
        cases.valid("read", "a read of a mended batch by checkpoint", value, every(MENDED));
    base.forged_bytes("its batch", "/proof/body/checkpoint/batch");
    base.forged("only f checkpoint acks", "/proof/body/checkpoint/log/acks", pop);
    base.forged("its contents denied", "/proof/body/checkpoint/log/leaf/contents", |it| {
        *it = Value::Null
    });
    let invalid = json!(log.checkpointed(INVALID));
    base.forged("the leaf of an invalid slot", "/proof/body/checkpoint/log", |it| *it = invalid);

    let value = checkpointed(INVALID, Bytes::new());
    cases.valid("read", "a read of an invalid batch by checkpoint", value, nothing);
}
