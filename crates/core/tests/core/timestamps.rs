//! The formats of protocol 5 (rules T3 and T7). What each transaction means is stated here by hand.
//! They make `docs/vectors/timestamps.json`, which `UPDATE_VECTORS=1` writes anew.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use tidelog_core::*;

use crate::epochs::sign;
use crate::signed_log::{ACME, BOLT, SignedLog, payment};
use crate::statements::{Vectors, edited, hand_over};

/// So many milliseconds after 21:00 on some day.
pub fn at(millis: u64) -> Timestamp {
    Timestamp::from(crate::timed_log::at(0)).plus(Duration::from_millis(millis))
}

fn due(key: &str, millis: u64) -> Bytes {
    let envelope = Envelope::payment_by(Some(at(millis)), key.as_bytes(), ["bob"], b"pay 10");
    envelope.unwrap().bytes().clone()
}

/// What everybody sees of a sealed envelope, and then some bytes in place of the rest.
fn sealed(kind: u8, clear: &[u8]) -> Bytes {
    [&b"\xfftidekey"[..], &[kind], clear, &[0x5e; 69]].concat().into()
}

fn with_part(log: &SignedLog, part: HeaderPart, batch: &Batch) -> (Header, Batch) {
    let (header, batch) = log.plain(batch);
    (Header { part: Some(part), ..header }, batch)
}

fn tick(log: &SignedLog, beat: u64, timestamp: Timestamp) -> (Header, Batch) {
    with_part(log, HeaderPart::Tick { beat: Beat(beat), timestamp }, &Batch::default())
}

pub fn paid(log: &SignedLog, millis: u64, transactions: &[Bytes]) -> (Header, Batch) {
    SignedLog::carried(&log.sign_next_at(at(millis), ACME, &Batch::of(transactions).unwrap()))
}

/// Slot 1 is in a checked block of the time 1,000, and slots 2 to 5 in an unchecked one of 2,000.
fn log() -> SignedLog {
    let mut log = SignedLog::empty(Protocol::TIMESTAMPED);
    log.order([log.takeover(ACME, 0, 1)]);
    let checked = [
        payment("any-time", "bob"),
        due("just-in-time", 1000),
        due("just-late", 999),
        Envelope::cancellation(b"cancelled").unwrap().bytes().clone(),
        sealed(3, b"\x01\x03bob"),
        sealed(4, b"\0"),
        sealed(5, &[&at(5000).millis().to_be_bytes()[..], b"\x01\x03bob"].concat()),
    ];
    log.order_at(Some(at(1000)), [paid(&log, 900, &checked)]);
    let unchecked = [due("late", 1999), due("perhaps-late", 2000), payment("unchecked", "bob")];
    let plain = Batch::of([due("forged", 9000), "plain".into()]).unwrap();
    log.order([
        paid(&log, 2000, &unchecked),
        with_part(&log, HeaderPart::Plain(at(1900)), &plain),
        tick(&log, 1, at(1500)),
        with_part(&log, HeaderPart::Consent(BlockNumber(1)), &Batch::default()),
    ]);
    log.order_at(Some(at(3000)), [paid(&log, 2900, &[due("signed-again", 5000)])]);
    log.order_at(Some(at(3001)), [tick(&log, 2, Timestamp::NONE)]);
    log
}

const SEALED: Option<&str> = Some("sealed");
const MEANINGS: [(usize, &[Option<&str>]); 3] = [
    (
        1,
        &[
            Some("payment"),
            Some("payment"),
            Some("expired"),
            Some("cancellation"),
            SEALED,
            SEALED,
            SEALED,
        ],
    ),
    (2, &[Some("expired"), None, Some("payment")]),
    (3, &[None, Some("plain")]),
];

#[derive(Default)]
pub struct Receipts(Vec<Value>);

impl Receipts {
    pub fn case(
        &mut self,
        cluster: &Cluster,
        name: &str,
        receipt: &Receipt,
        expected: Option<&str>,
    ) {
        let meaning = cluster.verify(receipt).ok().map(|()| {
            match receipt.disclosed(&cluster.committee.id()).unwrap() {
                Meaning::Sealed(..) => "sealed",
                Meaning::Plain => "plain",
                Meaning::Payment(..) => "payment",
                Meaning::Cancellation(..) => "cancellation",
                Meaning::Expired(..) => "expired",
                Meaning::Unsigned(_) => "unsigned",
            }
        });
        assert_eq!(meaning, expected, "{name}");
        let stored = codec::decode::<Receipt>(&codec::encode(receipt)).unwrap();
        assert_eq!(stored, Receipt { disclosure: None, ..receipt.clone() });
        assert_eq!(serde_json::from_value::<Receipt>(json!(receipt)).unwrap(), *receipt);
        let time = meaning.and(receipt.time());
        self.0.push(json!({"name": name, "receipt": receipt, "meaning": meaning, "time": time}));
    }

    pub fn publish(self, cluster: &Cluster) -> Value {
        json!({"cluster_file": cluster.to_toml(), "cases": self.0})
    }
}

/// `receipt` with another value at `pointer` in its proof.
fn changed(receipt: &Receipt, pointer: &str, value: Value) -> Receipt {
    let mut text = json!(receipt);
    *text["proof"].pointer_mut(pointer).unwrap() = value;
    serde_json::from_value(text).unwrap()
}

fn receipts_of_every_meaning(log: &SignedLog) -> Value {
    let (cluster, mut receipts) = (log.cluster(), Receipts::default());
    for (slot, meanings) in MEANINGS {
        for (index, meaning) in (0..).zip(meanings) {
            for (kind, receipt) in
                ["page", "compact", "whole"].iter().zip(log.receipts(slot, index))
            {
                receipts.case(&cluster, &format!("{kind} {slot}/{index}"), &receipt, *meaning);
            }
        }
    }
    let ([late, late_compact, _], [open, open_compact, _]) =
        (log.receipts(1, 2), log.receipts(2, 1));
    let context = "/pages/order/header/part/payer/context";
    for (receipt, pointer, value) in [
        (&late, "/pages/order/block/timing/time".to_owned(), json!(at(999))),
        (&late, "/pages/order/block/timing/beat".into(), json!(7)),
        (&late, "/pages/order/block/timing/floor".into(), json!(1)),
        (&late, format!("{context}/timestamp"), json!(at(0))),
        (&late, format!("{context}/height"), json!(2)),
        (&late, format!("{context}/parties"), json!(1)),
        (&late_compact, "/compact/log/leaf/exact/time".into(), json!(at(999))),
        (&open, "/pages/order/block/timing/checked".into(), json!(true)),
        (&open_compact, "/compact/log/leaf/exact/checked".into(), json!(true)),
    ] {
        let forged = changed(receipt, &pointer, value);
        receipts.case(&cluster, &format!("a false {pointer}"), &forged, None);
    }
    receipts.publish(&cluster)
}

/// A cluster of protocol 3 whose slot 1 has the bytes of the later kinds of envelope. It cuts over,
/// pays in slot 2, and hands over once more.
fn receipts_across_the_cut_over() -> Value {
    let mut old = SignedLog::empty(Protocol::TIMED);
    old.order([old.takeover(ACME, 0, 1)]);
    let later_kinds = Batch::of([due("early", 9000), sealed(3, b"\x01\x03bob")]).unwrap();
    old.order([old.next(ACME, &later_kinds)]);
    assert_eq!(old.leaves()[1].contents.unwrap().topics, TopicIndex::empty_root());
    let (mut cluster, mut receipts, last) =
        (old.cluster(), Receipts::default(), old.head().clone());
    let mut terms = cluster.charter().draft_next();
    terms.amend(Protocol::TIMESTAMPED, |it| _ = it.key_retention.accounts.insert(BOLT, 3600));
    hand_over(&mut cluster, &old.secrets[1..], &last, terms);
    let second = cluster.charter();

    let (counting, batch) =
        (Counting::of(&**second.signers()), Batch::of([due("new", 1)]).unwrap());
    let ChainTip { term, chain: previous, .. } = *last.accounts.get(ACME).unwrap();
    let placement =
        Placement { counter: term.counter, previous, elapsed: 0, timestamp: at(0), height: 1 };
    let (header, _) = SignedLog::carried(&old.signer(ACME, 0).sign(&counting, placement, &batch));
    let (cut, tips) = (Digest::of(b"cut"), last.tips.clone());
    let full = last.child(&counting, cut, Some(at(1)), vec![header], tips, Bytes::new());
    let terms = second.draft_next();
    hand_over(&mut cluster, &old.secrets[1..], &full, terms);
    assert_eq!(cluster.charter().terms().settings().key_retention.of(BOLT).as_secs(), 3600);

    for index in [0, 1] {
        let [_, receipt, _] = old.receipts(1, index);
        receipts.case(
            &cluster,
            &format!("a later kind in an old slot, {index}"),
            &receipt,
            Some("plain"),
        );
    }
    let receipt = |block: Block, charter: &Charter| {
        let acks = sign(charter, &old.secrets[..2], block.statement());
        let order = OrderProof { block, ..full.prove(Slot(2), acks).unwrap() };
        let proof = Proof::Whole { order, body: WholeBatch::Batch(batch.bytes().clone()) };
        Receipt { slot: Slot(2), index: 0, transaction: due("new", 1), proof, disclosure: None }
    };
    receipts.case(&cluster, "after the cut-over", &receipt(full.block, &second), Some("payment"));
    let timing = full.block.timing.unwrap();
    for (name, timing) in [
        ("retired keys on a later time", Timing { time: at(2), ..timing }),
        ("retired keys on a later beat", Timing { beat: Beat(1), ..timing }),
    ] {
        let block = Block { timing: Some(timing), ..full.block };
        receipts.case(&cluster, name, &receipt(block, &second), None);
    }
    let [_, mut forged, _] = old.receipts(1, 0);
    let Proof::Compact { log, .. } = &mut forged.proof else { unreachable!() };
    log.leaf.time = SlotTime::Exact(ExactTime { time: Timestamp::NONE, checked: true });
    log.checkpoint.root = merkle::root_from_path(log.leaf.hash(), 1, 2, &log.path).unwrap();
    log.acks = old.acks(log.checkpoint.statement());
    receipts.case(&cluster, "keys of protocol 3 on a slot of protocol 5", &forged, None);
    receipts.publish(&cluster)
}

fn statements(log: &SignedLog) -> Vectors {
    let (cluster, mut vectors) = (log.cluster(), Vectors::default());
    let heading = |millis: Range<u64>| {
        let (cluster, since, until) = (log.committee.id(), at(millis.start), at(millis.end));
        StatementLine::Statement(Heading { cluster, topic: "bob".into(), since, until })
    };
    let first = &["any-time", "just-in-time"][..];
    let periods = [
        (0..1000, 0..2, Ok(&[][..])),
        (1000..1001, 0..3, Ok(first)),
        (1001..3000, 1..7, Ok(&["unchecked"])),
        (1001..3001, 1..8, Ok(&["unchecked", "signed-again"])),
        (1000..3000, 1..7, Err(StatementError::LateStart(Slot(1)))),
        (1001..3002, 1..8, Err(StatementError::EarlyEnd)),
    ];
    for (millis, slots, verdict) in periods {
        let pages = [log.checkpointed(slots.clone()), log.report().attested(slots, &[4, 5])];
        for (kind, page) in ["checkpointed", "attested"].iter().zip(&pages) {
            let lines = [&heading(millis.clone()), page];
            vectors.case(&cluster, &format!("{millis:?}, {kind}"), &lines, verdict.clone());
        }
    }
    let checked = SlotTime::Exact(ExactTime { time: at(2000), checked: true });
    let forged = edited(&log.checkpointed(1..7), |it| it.slots[1].time = checked);
    let refusal = Err(ProofError::Path("slots").into());
    vectors.case(
        &cluster,
        "a slot that is called checked",
        &[&heading(1001..3000), &forged],
        refusal,
    );
    vectors
}

#[test]
fn the_formats_of_protocol_5_are_the_published_ones() {
    let log = log();
    let header = |it: &Header| {
        let signed = it.payer().map(|payer| payer.digest(&log.counting()));
        json!({"header": it, "digest": it.digest(), "signed": signed})
    };
    let block = |it: &FullBlock| {
        assert_eq!(codec::decode::<FullBlock>(&codec::encode(it)).unwrap(), *it);
        let headers = Vec::from_iter(it.headers.iter().map(header));
        json!({"block": it.block, "hash": it.block.hash(), "headers": headers})
    };
    let batch = |slot: usize| {
        let transactions = Vec::from_iter(log.batches[slot].transactions().map(hex::encode));
        json!({"transactions": transactions, "topics": TopicIndex::signed(&log.batches[slot]).root()})
    };
    let vectors = json!({
        "blocks": Vec::from_iter(log.blocks[1..].iter().map(block)),
        "batches": [batch(1), batch(2)],
        "receipts": [receipts_of_every_meaning(&log), receipts_across_the_cut_over()],
        "statements": statements(&log),
    });
    crate::golden::assert_published("vectors/timestamps.json", &vectors);
}

#[test]
fn a_block_has_the_highest_time_and_beat_of_its_parent_its_cut_and_its_slots() {
    let mut log = log();
    log.order_at(Some(at(5)), [tick(&log, 1, at(7))]);
    let timing = |it: &FullBlock| it.block.timing.map(|it| (it.time, it.checked, it.beat.0));
    let expected = [
        None,
        Some((Timestamp::NONE, false, 0)),
        Some((at(1000), true, 0)),
        Some((at(2000), false, 1)),
        Some((at(3000), true, 1)),
        Some((at(3001), true, 2)),
        Some((at(3001), true, 2)),
    ];
    assert_eq!(Vec::from_iter(log.blocks.iter().map(timing)), expected);
}

#[test]
fn the_topic_index_lists_every_payment_whatever_its_verdict_and_no_cancellation() {
    let listed = TopicIndex::signed(&log().batches[1]).prove(b"bob").payments;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.index)), [0, 1, 2, 4, 6]);
    assert!(TopicIndex::signed(&log().batches[1]).prove(b"").payments.is_empty());
}

#[test]
fn a_batch_counts_only_in_format_2_and_under_the_present_parties() {
    let mut log = log();
    let batch = Batch::of([payment("next", "bob")]).unwrap();
    let context = log.sign_next(ACME, &batch).header.part.context.unwrap();
    for (context, kind) in [
        (None, SlotKind::Stale),
        (Some(BatchContext { parties: 1, ..context }), SlotKind::Stale),
        (Some(BatchContext { height: 99, ..context }), SlotKind::Counted(ACME)),
    ] {
        let mut signed = log.sign_next(ACME, &batch);
        signed.header.part.context = context;
        signed.header = log.signer(ACME, 0).sign_header(&log.counting(), signed.header);
        let refusal = (kind == SlotKind::Stale).then_some(SignedBatchError::Outdated);
        assert_eq!(signed.check(&log.counting()).err(), refusal);
        assert_eq!(log.order([SignedLog::carried(&signed)]), [kind]);
    }
}

#[test]
fn a_deadline_is_read_from_whole_rfc_3339_and_rounded_down() {
    let read = Timestamp::parse_deadline;
    assert_eq!(read("2027-01-08T22:00:01.0009+01:00"), Ok(at(1000)));
    for malformed in ["2027-01-08", "2027-01-08T21:00Z", "2027-01-08T21:00:00", "5s"] {
        assert_eq!(read(malformed), Err(TimeError::Malformed));
    }
}

#[test]
fn the_founders_retention_of_keys_is_part_of_the_clusters_identity() {
    let (cluster, path) = (log().cluster(), std::path::Path::new("cluster.toml"));
    let text = cluster.to_toml();
    assert_eq!(Cluster::parse(path, &text).unwrap().committee.id(), cluster.committee.id());
    for (old, new) in [
        ("seconds = 86400", "seconds = 60"),
        ("[rules.key_retention.accounts]", "[rules.key_retention.accounts]\n7 = 60"),
    ] {
        let refusal = Cluster::parse(path, &text.replace(old, new)).unwrap_err().to_string();
        assert!(refusal.contains("`fingerprint` does not match"), "{refusal}");
    }
}

#[test]
fn an_extension_has_one_encoding_and_no_unknown_part() {
    let expelled = BTreeSet::from([NodeId(9)]);
    let extension = Extension { expelled, ..Extension::default() };
    let (first, second) =
        (b"\x08expelled\x01\x02\x01\x09", b"\x0dkey_retention\x01\x04\x80\xa3\x05\0");
    let decode = |parts: &[&[u8]]| {
        Extension::decode(
            Protocol::TIMESTAMPED,
            &[&[parts.len() as u8][..], &parts.concat()].concat(),
        )
    };
    assert_eq!(decode(&[first, second]), Some(extension));
    assert_eq!(decode(&[second]), Some(Extension::default()));
    let (later_version, unknown) = (b"\x08expelled\x02\x02\x01\x09", b"\x06shards\x01\0");
    for refused in [
        &[][..],
        &[&first[..]],
        &[second, first],
        &[second, second],
        &[later_version, second],
        &[second, unknown],
    ] {
        assert_eq!(decode(refused), None);
    }
}
