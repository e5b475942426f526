//! Proofs that a payment counts or never will (rule E4), reads by topic (E7), and heads (O6).

use std::ops::Range;

use serde_json::{Value, json};
use tidelog_core::merkle::{self, Tree};
use tidelog_core::*;

use super::log::*;
use super::receipts::{compact_receipt, forge_acks, page_receipt};
use super::{Cases, base64, flip_base64, flip_hex, increment, list, pop};

pub fn receipts(log: &Log, cases: &mut Cases) {
    for (name, receipt) in [
        ("a payment's page receipt", page_receipt as fn(&Log, usize, u32) -> Value),
        ("a payment's compact receipt", compact_receipt),
    ] {
        let mut base =
            cases.valid("payment", name, receipt(log, PAYMENTS, 0), log.entries(PAYMENTS, [0]));
        base.forged("a false byte in its data", "/transaction", flip_base64);
        for (why, index) in [
            ("a copy one slot too late", 2),
            ("a copy one slot too early", 3),
            ("a lifetime that is too long", 4),
            ("a plain transaction", 5),
        ] {
            base.forged(why, "", |it| *it = receipt(log, PAYMENTS, index));
        }
    }
    let value = page_receipt(log, PAYMENTS, 1);
    cases.valid(
        "payment",
        "a payment in the first slot of its lifetime",
        value,
        log.entries(PAYMENTS, [1]),
    );
}

fn page(log: &Log, topic: &str, slots: Range<usize>) -> TopicPage {
    let narrow = |slot: usize| {
        let index = TopicIndex::of(&log.slots[slot].batch, SlotKind::Legacy, SlotTime::Unknown);
        TopicSlot::new(&log.checkpointed(slot).leaf, &index, topic.as_bytes())
    };
    TopicPage {
        slots: slots.clone().map(narrow).collect(),
        path: log.tree.range_path(slots),
        checkpoint: log.checkpoint,
        acks: log.acks(&log.checkpoint.statement()),
    }
}

pub fn never(log: &Log, cases: &mut Cases) {
    let read = |index: u32, topic: &str, slots: Range<usize>| {
        let payment = base64(log.transaction(PAYMENTS, index));
        json!({ "payment": payment, "page": page(log, topic, slots) })
    };
    // Its only copy is in the slot after its expiry.
    let (late, first) = (2, PAYMENTS - 5);
    let value = read(late, "bob", first..PAYMENTS);
    let mut base = cases.valid("never", "a payment that never counts", value, json!([]));
    base.harmless("the slot of its late copy too", "", |it| {
        *it = read(late, "bob", first..PAYMENTS + 1);
    });
    base.forged("only f acks", "/page/acks", pop);
    for (why, forgery) in [
        ("no word of the slot of its expiry", read(late, "bob", first..PAYMENTS - 1)),
        ("no word of its first slot", read(late, "bob", first + 1..PAYMENTS)),
        ("a payment that counts at its expiry", read(0, "alice", first + 1..PAYMENTS + 1)),
        ("that one and an absent topic's page", read(0, "carol", first + 1..PAYMENTS + 1)),
        ("that one and a page that ends before it", read(0, "alice", first + 1..PAYMENTS)),
    ] {
        base.forged(why, "", |it| *it = forgery);
    }
}

pub fn topics(log: &Log, cases: &mut Cases) {
    // Among these slots are invalid batches, and batches with no payment.
    let slots = INVALID..PAYMENTS + 1;
    let read = |topic: &str| json!({ "topic": topic, "from": slots.start, "page": page(log, topic, slots.clone()) });
    let proof = format!("/page/slots/{}/contents/topic", slots.len() - 1);
    let value = read("");
    cases.valid("topic", "a read of the payments with no topic", value, log.entries(PAYMENTS, [1]));

    for (name, absent) in
        [("a read of an absent topic", "carol"), ("a read of a topic above all", "zoe")]
    {
        let mut base = cases.valid("topic", name, read(absent), json!([]));
        base.forged("the lower neighbour's topic", "/topic", |it| {
            *it = json!(if absent == "zoe" { "frank" } else { "bob" })
        });
        base.forged("a topic that lies elsewhere", "/topic", |it| *it = json!("alice"));
    }

    let mut base =
        cases.valid("topic", "a read by topic", read("bob"), log.entries(PAYMENTS, [0, 2, 3]));
    forge_acks(log, &mut base, "/page/acks", &log.checkpoint.statement());
    base.forged("another first slot", "/from", increment);
    base.forged("another topic", "/topic", |it| *it = json!("alice"));
    base.forged("no slots", "/page/slots", |it| list(it).clear());
    base.forged("a slot left out", "/page/slots", |it| drop(list(it).remove(1)));
    base.forged("a payment left out", &format!("{proof}/payments"), pop);
    base.forged("two payments exchanged", &format!("{proof}/payments"), |it| list(it).swap(0, 1));
    base.forged("a payment moved", &format!("{proof}/payments/0/index"), increment);
    base.forged(
        "a false byte in a payment",
        &format!("{proof}/payments/0/transaction"),
        flip_base64,
    );
    base.forged("another size of the index", &format!("{proof}/size"), increment);
    base.forged("the batch called invalid", proof.trim_end_matches("/topic"), |it| {
        *it = Value::Null
    });
    base.forged("the index called empty", &proof, |it| *it = json!(TopicProof::default()));
    base.forged_path("the topic", &format!("{proof}/path"));
    base.forged_path("the slots", "/page/path");
    let between = read("carol").pointer(&proof).unwrap().clone();
    base.forged("neighbours too", &proof, |it| it["neighbours"] = between["neighbours"].clone());
    // True leaves with true paths, which do not show that nothing lies on their other side.
    let before = read("amy").pointer(&proof).unwrap().clone();
    for (why, topic, leaf) in
        [("below", "alice", &before["neighbours"][0]), ("above", "dave", &between["neighbours"][1])]
    {
        assert_eq!(leaf["topic"], base64(topic.as_bytes()));
        base.forged(&format!("only the neighbour {why}"), &proof, |it| {
            *it = read(topic).pointer(&proof).unwrap().clone();
            (it["payments"], it["neighbours"]) = (json!([]), json!([leaf]));
        });
    }
    base.forged("two neighbours of which it is the upper", &proof, |it| *it = before);
}

pub fn head(log: &Log, cases: &mut Cases) {
    let tree = Tree::new(CHALLENGES.iter().map(|it| merkle::leaf(&it.0)).collect());
    let proof =
        json!({ "order": log.order(BARRIER), "index": 1, "count": 3, "path": tree.path(1) });
    let value = json!({ "challenge": CHALLENGES[1], "proof": proof });
    let proves = json!([[BARRIER, 0, Digest::of(&CHALLENGES[1].0)]]);
    let mut base = cases.valid("head", "a head", value, proves);
    base.forged("another challenge", "/challenge", flip_hex);
    base.forged("another index", "/proof/index", increment);
    base.forged("a later slot", "/proof/order/slot", increment);
    base.forged("the proof of an older slot", "/proof/order", |it| *it = json!(log.order(SMALL)));
    base.forged("only f acks", "/proof/order/acks", pop);
    base.forged_path("the challenge", "/proof/path");
}
