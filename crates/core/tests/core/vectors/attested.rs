//! Reads by topic on the word of named signers (rules E8 and E9).

use std::ops::Range;

use ed25519_dalek::{Signer as _, SigningKey};
use serde_json::{Value, json};
use tidelog_core::merkle::Tree;
use tidelog_core::*;

use super::log::*;
use super::receipts::forge_acks;
use super::{Cases, flip_hex, increment, list, pop};

/// These begin inside the first block, and end inside the second.
const SLOTS: Range<usize> = SMALL..PAYMENTS + 1;

fn leaves(log: &Log, block: &Block) -> Tree {
    let slots = block.first_slot.0..block.end_slot().0;
    Tree::new(slots.map(|slot| log.checkpointed(slot as usize).leaf.hash()).collect())
}

fn page(log: &Log, topic: &str) -> AttestedPage {
    let narrow = |slot: usize| {
        let index = TopicIndex::of(&log.slots[slot].batch);
        TopicSlot::new(&log.checkpointed(slot).leaf, &index, topic.as_bytes())
    };
    let [first, second] = log.blocks.each_ref().map(|it| leaves(log, &it.block));
    let links = log.blocks.each_ref().map(ChainLink::of).into();
    AttestedPage {
        chain: Some(ChainProof { links, acks: log.acks(&log.blocks[1].block.statement()) }),
        slots: SLOTS.map(narrow).collect(),
        path: [first.range_path(SLOTS.start..LARGE), second.range_path(0..SLOTS.end - LARGE)]
            .concat(),
    }
}

pub fn all(log: &Log, cases: &mut Cases) {
    let mirror = |seed: u8| SigningKey::from_bytes(&[seed; 32]);
    let by_mirror = |seed: u8, statement: &Statement| {
        Signature(mirror(seed).sign(&log.committee.message(statement)).to_bytes())
    };
    let by_validator = |statement: &Statement| log.ack_of_the_last_validator(statement).signature;
    let attest = |sign: &dyn Fn(&Statement) -> Signature| {
        json!(log.blocks.each_ref().map(|FullBlock { block, .. }| {
            let (block, root) = (block.hash(), leaves(log, block).root());
            Attestation { block, root, signature: sign(&Statement::Leaves { block, root }) }
        }))
    };
    let key = |seed: u8| hex::encode(mirror(seed).verifying_key().as_bytes());
    let validator = hex::encode(log.committee.charter().members.last().unwrap().signing_key);
    let signers = json!([
        { "key": validator, "attestations": attest(&by_validator) },
        { "key": key(1), "attestations": attest(&|it| by_mirror(1, it)) },
        { "key": key(2), "attestations": [] },
    ]);
    let value = json!({
        "topic": "bob", "from": SLOTS.start, "page": page(log, "bob"), "signers": signers, "agree": 2,
    });
    let name = "a read by topic with two of three signers";
    let mut base = cases.valid("attested", name, value, log.entries(PAYMENTS, [0, 2, 3]));

    base.forged("three that must agree", "/agree", increment);
    let mirrors = "/signers/1/attestations";
    base.forged("no word of the last block", mirrors, pop);
    base.forged("no word of the first block", mirrors, |it| drop(list(it).remove(0)));
    base.forged("a false signature", &format!("{mirrors}/1/signature"), flip_hex);
    base.forged("one signer's word given twice", mirrors, |it| *it = attest(&by_validator));
    base.forged("a mirror's word for a validator's", "/signers/0/attestations", |it| {
        *it = attest(&|it| by_mirror(1, it));
    });
    let (last, order) = (log.blocks[1].block, log.blocks[1].block.statement());
    base.forged("an order ack for an attestation", "/signers/0/attestations/1/signature", |it| {
        *it = json!(by_validator(&order));
    });
    let (block, root) = (last.hash(), Digest::of(b"other leaves"));
    let lie =
        Attestation { block, root, signature: by_mirror(2, &Statement::Leaves { block, root }) };
    base.harmless("a third signer that lies", "/signers/2/attestations", |it| *it = json!([lie]));
    base.forged("only that one and another", "/signers", |it| {
        it[1]["key"] = key(2).into();
        it[1]["attestations"] = attest(&|it| by_mirror(2, it));
        it[1]["attestations"][1] = json!(lie);
        pop(it);
    });

    forge_acks(log, &mut base, "/page/chain/acks", &order);
    base.forged("a mirror's signature among the order acks", "/page/chain/acks/0", |it| {
        *it = json!({ "signer": log.thresholds().n, "signature": by_mirror(1, &order) });
    });
    base.forged("no chain", "/page", |it| drop(it.as_object_mut().unwrap().remove("chain")));
    base.forged("another first slot", "/from", increment);
    base.forged("another topic", "/topic", |it| *it = json!("alice"));
    base.forged("no slots", "/page/slots", |it| list(it).clear());
    base.forged("its last slot left out", "/page/slots", pop);
    base.forged("slots beyond the chain", "/page/slots", |it| list(it).extend_from_within(..3));
    let contents = format!("/page/slots/{}/contents", SLOTS.len() - 1);
    base.forged("a payment left out", &format!("{contents}/topic/payments"), pop);
    base.forged("the batch called invalid", &contents, |it| *it = Value::Null);
    base.forged_path("the slots", "/page/path");
}
