//! The published vectors, through `tidelog-core` as a gateway builds it. `checks/light` runs this
//! without the `validator` feature, and so with the other library for the erasure code.

use std::collections::BTreeSet;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, from_value, json};
use tidelog_core::merkle::{self, Branch};
use tidelog_core::{
    Body, CheckpointProof, Committee, Digest, Encoding, OrderProof, PageProof, Payment, Receipt,
    Slot, SlotProof, Thresholds, TopicPage, Verifier, verify_acks,
};

/// The slot, the index and the id of each transaction that a proof shows.
type Proven = BTreeSet<(Slot, u32, Digest)>;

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

#[test]
fn every_case_at_every_size_of_cluster_proves_what_is_published_and_no_more() {
    for n in [4, 16, 40, 128] {
        let path = format!("{}/../../docs/vectors/{n}.json", env!("CARGO_MANIFEST_DIR"));
        let file: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let committee = Committee::new(from_value(file["charter"].clone()).unwrap()).unwrap();
        assert_eq!((committee.thresholds().n, &json!(committee.id())), (n, &file["cluster_id"]));
        let cases = file["cases"].as_array().unwrap();
        for case in cases {
            let base = cases.iter().find(|it| it["name"] == case["from"]).unwrap_or(case);
            let mut value = base["value"].clone();
            let patch: Option<json_patch::Patch> = from_value(case["patch"].clone()).unwrap();
            json_patch::patch(&mut value, &patch.unwrap_or_default()).unwrap();
            let proven = match case["kind"].as_str().unwrap() {
                "receipt" => receipt(&committee, value),
                "payment" => payment(&committee, value),
                "never" => never(&committee, value),
                "topic" => topic(&committee, value),
                "head" => head(&committee, value),
                "runs" => runs(&committee, value),
                "read" => read(&committee, value),
                kind => panic!("{kind} is no kind of case"),
            };
            assert_eq!(json!(proven), case["proves"], "at n = {n}, {}", case["name"]);
        }
    }
}

fn receipt(committee: &Committee, value: Value) -> Option<Proven> {
    let receipt: Receipt = from_value(value).ok()?;
    receipt.verify(committee).ok()?;
    Some([(receipt.slot, receipt.index, Digest::of(&receipt.transaction))].into())
}

fn payment(committee: &Committee, value: Value) -> Option<Proven> {
    let Receipt { slot, transaction, .. } = from_value(value.clone()).ok()?;
    Payment::parse(transaction).filter(|it| it.validity().contains(slot))?;
    receipt(committee, value)
}

fn never(committee: &Committee, value: Value) -> Option<Proven> {
    let envelope = STANDARD.decode(value["payment"].as_str().unwrap()).unwrap();
    let payment = Payment::parse(envelope.into()).unwrap();
    let (validity, page) = (payment.validity(), &value["page"]);
    let name = str::from_utf8(payment.topics().next().unwrap_or_default()).unwrap();
    let listed =
        topic(committee, json!({ "topic": name, "from": validity.first(), "page": page }))?;
    let covered = page["slots"].as_array().unwrap().len() >= validity.lifetime.into();
    let id = Digest::of(payment.bytes());
    let counts = listed.iter().any(|it| it.2 == id && validity.contains(it.0));
    (covered && !counts).then(Proven::new)
}

fn topic(committee: &Committee, mut value: Value) -> Option<Proven> {
    let from = from_value(value["from"].take()).unwrap();
    let page: TopicPage = from_value(value["page"].take()).ok()?;
    page.verify_paths(from, value["topic"].as_str().unwrap().as_bytes()).ok()?;
    verify_acks(committee, &page.checkpoint.statement(), &page.acks).ok()?;
    Some(
        page.payments(from).map(|(at, payment)| (at.slot, at.index, Digest::of(payment))).collect(),
    )
}

fn head(committee: &Committee, value: Value) -> Option<Proven> {
    let (challenge, proof) = (&value["challenge"], &value["proof"]);
    let fields = json!([challenge, proof["order"], proof["index"], proof["count"], proof["path"]]);
    let (challenge, order, index, count, path): (Digest, OrderProof, _, _, Vec<_>) =
        from_value(fields).unwrap();
    order.verify(committee).ok()?;
    let nonce = merkle::root_from_path(merkle::leaf(&challenge.0), index, count, &path)?;
    (nonce == order.header.nonce).then(|| [(order.slot, 0, Digest::of(&challenge.0))].into())
}

fn runs(committee: &Committee, mut value: Value) -> Option<Proven> {
    let decode = |text: &Value| STANDARD.decode(text.as_str().unwrap()).unwrap();
    let parse = |run: &Value| -> (u32, Vec<_>, Option<Vec<Digest>>) {
        let transactions = run["transactions"].as_array().unwrap().iter().map(decode).collect();
        (
            from_value(run["index"].clone()).unwrap(),
            transactions,
            from_value(run["path"].clone()).unwrap(),
        )
    };
    let runs = Vec::from_iter(value["runs"].as_array().unwrap().iter().map(parse));
    let claims =
        runs.iter().flat_map(|(first, them, _)| (*first..).zip(them.iter().map(Vec::as_slice)));
    let slot = if value.get("order").is_some() {
        let order: OrderProof = from_value(value["order"].take()).unwrap();
        let pages: PageProof = from_value(value["pages"].take()).unwrap();
        order.verify(committee).ok()?;
        pages.verify(committee.thresholds(), &order.header, claims.clone()).ok()?;
        order.slot
    } else {
        let log: CheckpointProof = from_value(value["log"].take()).unwrap();
        log.verify(committee).ok()?;
        let contents = log.leaf.contents?;
        for (first, transactions, path) in &runs {
            let leaves = transactions.iter().map(|it| merkle::leaf(it)).collect();
            Branch::new(*first as usize, leaves, contents.count as usize, path.as_ref()?)
                .filter(|branch| branch.root() == contents.root)?;
        }
        log.leaf.slot
    };
    Some(claims.map(|(index, transaction)| (slot, index, Digest::of(transaction))).collect())
}

fn read(committee: &Committee, mut value: Value) -> Option<Proven> {
    let slot = from_value(value["slot"].take()).unwrap();
    let SlotProof { chain, header, body } = from_value(value["proof"].take()).ok()?;
    let chain = chain.filter(|chain| chain.header(slot) == Some(header.digest()))?;
    verify_acks(committee, &chain.verify_links().ok()?, &chain.acks).ok()?;
    if let Body::Checkpoint { log, .. } = &body {
        log.verify(committee).ok()?;
    }
    let batch = body.judge(committee.thresholds(), slot, &header).ok()?.unwrap_or_default();
    let entries = (0..).zip(batch.transactions()).filter(|(_, it)| !it.is_empty());
    Some(entries.map(|(index, transaction)| (slot, index, Digest::of(transaction))).collect())
}
