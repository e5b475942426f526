//! Which signed batches count, and what proves it (rules X1 to X5, X14 and X17).

use SlotKind::{Counted, Legacy, Plain, Stale};
use tidelog_core::*;

use crate::signed_log::{ACME, BOLT, SignedLog, key, payer, payment};

fn batch(key: &str) -> Batch {
    Batch::of([payment(key, "bob")]).unwrap()
}

fn taken_over() -> SignedLog {
    let mut log = SignedLog::empty(Protocol::SIGNED);
    assert_eq!(log.order([log.takeover(ACME, 0, 1)]), [Counted(ACME)]);
    log
}

#[test]
fn only_the_first_batch_that_extends_a_chain_hash_counts() {
    let mut log = taken_over();
    let (first, rival) = (log.next(ACME, &batch("a")), log.next(ACME, &batch("b")));
    assert_eq!(log.order([first.clone(), rival, first.clone()]), [Counted(ACME), Stale, Stale]);
    assert_eq!(log.order([first, log.next(ACME, &batch("c"))]), [Stale, Counted(ACME)]);
    assert_eq!(log.head().accounts.get(ACME).unwrap().slot, Slot(5));
}

#[test]
fn a_batch_that_comes_before_its_parent_is_stale_and_can_be_sent_again() {
    let mut log = taken_over();
    let parent = log.sign_next(ACME, &batch("a"));
    let chain = parent.header.chain_after(&log.counting(), &parent.header.part.previous);
    let child = log.signer(ACME, 0).sign(
        &log.counting(),
        Placement {
            counter: 1,
            previous: chain,
            elapsed: 0,
            timestamp: Timestamp::NONE,
            height: 0,
        },
        &batch("b"),
    );
    let order = [&child, &parent, &child].map(SignedLog::carried);
    assert_eq!(log.order(order), [Stale, Counted(ACME), Counted(ACME)]);
}

#[test]
fn a_takeover_kills_the_batches_under_way_and_needs_a_higher_term() {
    let mut log = taken_over();
    let under_way = log.next(ACME, &batch("a"));
    let order = [log.takeover(ACME, 0, 1), log.takeover(ACME, 0, 2), under_way];
    assert_eq!(log.order(order), [Stale, Counted(ACME), Stale]);
}

#[test]
fn a_chain_begins_with_a_takeover_and_no_takeover_holds_a_payment() {
    let mut log = SignedLog::empty(Protocol::SIGNED);
    let sign = |counter| {
        log.signer(ACME, 0).sign(
            &log.counting(),
            Placement {
                counter,
                previous: Digest::ZERO,
                elapsed: 0,
                timestamp: Timestamp::NONE,
                height: 0,
            },
            &batch("a"),
        )
    };
    let order = [0, 1].map(|counter| SignedLog::carried(&sign(counter)));
    assert_eq!(log.order(order), [Stale, Stale]);
    assert!(log.head().accounts.is_empty());
}

#[test]
fn a_spare_cuts_off_a_stolen_key_that_has_used_the_highest_counter() {
    let mut log = taken_over();
    log.order([log.takeover(ACME, 0, u64::MAX)]);
    assert_eq!(log.order([log.takeover(ACME, 1, 0)]), [Counted(ACME)]);
    let ChainTip { chain, .. } = *log.head().accounts.get(ACME).unwrap();
    let stolen = log.signer(ACME, 0).sign(
        &log.counting(),
        Placement {
            counter: 0,
            previous: chain,
            elapsed: 0,
            timestamp: Timestamp::NONE,
            height: 0,
        },
        &batch("a"),
    );
    assert_eq!(
        log.order([SignedLog::carried(&stolen), log.takeover(ACME, 0, u64::MAX)]),
        [Stale; 2]
    );
}

#[test]
fn a_change_to_any_signed_field_makes_a_batch_stale_and_gives_another_header() {
    let changes: [fn(&mut PayerHeader); 11] = [
        |it| it.length += 1,
        |it| it.count += 1,
        |it| it.root.0[0] ^= 1,
        |it| it.prints.0[0] ^= 1,
        |it| it.part.account = BOLT,
        |it| it.part.term.key = KeyNumber(1),
        |it| it.part.term.counter += 1,
        |it| it.part.previous.0[0] ^= 1,
        |it| it.part.elapsed += 1,
        |it| it.part.topics.0[0] ^= 1,
        |it| it.part.signature.0[0] ^= 1,
    ];
    let mut log = taken_over();
    let signed = log.sign_next(ACME, &batch("a"));
    for change in changes {
        let mut changed = signed.clone();
        change(&mut changed.header);
        assert!(!changed.header.is_signed(&log.counting()));
        assert!(changed.check(&log.counting()).is_err());
        let (header, batch) = SignedLog::carried(&changed);
        assert_ne!(header.digest(), SignedLog::carried(&signed).0.digest());
        assert_eq!(log.order([(header, batch)]), [Stale]);
    }
    assert_eq!(log.order([SignedLog::carried(&signed)]), [Counted(ACME)]);
}

#[test]
fn one_payer_cannot_sign_for_another() {
    let mut log = taken_over();
    let mut forged = log.sign_next(ACME, &batch("a"));
    forged.header = log.signer(BOLT, 0).sign_header(&log.counting(), forged.header);
    assert_eq!(log.order([SignedLog::carried(&forged)]), [Stale]);
}

#[test]
fn a_batch_that_was_signed_for_another_size_or_cluster_is_stale() {
    let log = taken_over();
    let at = |n| Counting { thresholds: Thresholds::of(n), ..log.counting() };
    let small = Batch::of([vec![7; 297]]).unwrap();
    let ChainTip { chain, .. } = *log.head().accounts.get(ACME).unwrap();
    let header = log
        .signer(ACME, 0)
        .sign(
            &at(128),
            Placement {
                counter: 1,
                previous: chain,
                elapsed: 0,
                timestamp: Timestamp::NONE,
                height: 0,
            },
            &small,
        )
        .header;
    let counts = |under| log.head().accounts.clone().count(&under, Slot(1), &header).is_some();
    assert!(counts(at(128)));
    assert!(!counts(at(115)));
    assert!(!counts(Counting { cluster: Digest::of(b"another"), ..at(128) }));
}

#[test]
fn the_chain_hash_after_a_takeover_covers_the_batches_just_before_it() {
    let (mut paid, mut idle) = (taken_over(), taken_over());
    paid.order([paid.next(ACME, &batch("a")), paid.takeover(ACME, 0, 2)]);
    idle.order([idle.takeover(ACME, 0, 2)]);
    let chain = |log: &SignedLog| log.head().accounts.get(ACME).unwrap().chain;
    assert_ne!(chain(&paid), chain(&idle));
}

#[test]
fn a_carrier_refuses_bytes_that_are_not_the_signed_ones() {
    let log = taken_over();
    let signed = log.sign_next(ACME, &batch("a"));
    assert_eq!(signed.check(&log.counting()).unwrap().0, batch("a"));
    let with = |bytes| SignedBatch { bytes, ..signed.clone() }.check(&log.counting()).err();
    assert_eq!(with(batch("b").bytes().clone()), Some(SignedBatchError::Roots));
    assert_eq!(with(signed.bytes.slice(1..)), Some(SignedBatchError::Framing));
    let refusal = signed.check(&Counting::NO_PAYERS).err();
    assert_eq!(refusal, Some(SignedBatchError::UnknownKey(ACME, KeyNumber(0))));
}

#[test]
fn the_cut_over_is_the_first_block_in_which_a_signed_batch_counts() {
    let mut log = SignedLog::empty(Protocol::UNSIGNED);
    let stale = log.signer(ACME, 0).sign(
        &log.counting(),
        Placement {
            counter: 1,
            previous: Digest::ZERO,
            elapsed: 0,
            timestamp: Timestamp::NONE,
            height: 0,
        },
        &batch("a"),
    );
    assert_eq!(log.order([log.plain(&batch("a")), SignedLog::carried(&stale)]), [Legacy, Stale]);
    assert_eq!(log.head().block.accounts_root, None);
    assert_eq!(
        log.order([log.plain(&batch("a")), log.takeover(ACME, 0, 1)]),
        [Plain, Counted(ACME)]
    );
    assert_eq!(log.order([log.plain(&batch("a"))]), [Plain]);

    let mut new = SignedLog::empty(Protocol::SIGNED);
    assert_eq!(new.order([new.plain(&batch("a"))]), [Plain]);
    assert_ne!(new.committee.id(), log.committee.id());
}

/// The slots of [`SignedLog::of_every_kind`] that hold an envelope, an unsigned payment and plain bytes,
/// with which of those three have a receipt.
pub const RECEIPTS: [(usize, SlotKind, [bool; 3]); 4] = [
    (0, Legacy, [false, true, true]),
    (1, Plain, [false, false, true]),
    (4, Counted(ACME), [true, false, true]),
    (5, Stale, [false, false, false]),
];

#[test]
fn a_payment_has_a_receipt_only_where_it_counts() {
    let log = SignedLog::of_every_kind();
    for (slot, kind, holds) in RECEIPTS {
        for (index, holds) in (0..).zip(holds) {
            for receipt in log.receipts(slot, index) {
                let expected = if holds { Ok(()) } else { Err(ProofError::Uncounted) };
                assert_eq!((receipt.kind(), receipt.verify(&*log.committee)), (kind, expected));
            }
        }
    }
}

#[test]
fn no_mark_can_be_added_to_a_proof_or_taken_from_it() {
    let log = SignedLog::of_every_kind();
    let counted = log.order_proof(Slot(4));
    for (slot, before) in
        [(4, None), (4, Some(Digest::ZERO)), (5, counted.before), (1, counted.before)]
    {
        let forged = OrderProof { before, ..log.order_proof(Slot(slot)) };
        assert_eq!(forged.verify_path(), Err(ProofError::Path("header")));
    }
    let chain = log.chain_proof();
    chain.verify_links().unwrap();
    assert_eq!(chain.kind(Slot(4), &counted.header), Some(Counted(ACME)));
    assert_eq!(chain.kind(Slot(5), &counted.header), Some(Stale));
    assert_eq!(chain.kind(Slot(6), &counted.header), None);
    let mark = chain.links[2].marks[&0];
    let changes: [&dyn Fn(&mut ChainLink); 4] = [
        &|link| _ = link.marks.remove(&0),
        &|link| _ = link.marks.insert(1, mark),
        &|link| _ = link.marks.insert(3, mark),
        &|link| _ = link.marks.insert(0, Mark { account: BOLT, ..mark }),
    ];
    for change in changes {
        let mut forged = chain.clone();
        change(&mut forged.links[2]);
        assert!(forged.verify_links().is_err());
    }
}

#[test]
fn a_block_with_false_marks_or_a_false_table_is_inconsistent() {
    let log = SignedLog::of_every_kind();
    let changes: [&dyn Fn(&mut FullBlock); 4] = [
        &|it| _ = it.counted.remove(&0),
        &|it| _ = it.counted.insert(1, Digest::ZERO),
        &|it| _ = it.counted.insert(9, Digest::ZERO),
        &|it| it.accounts = log.blocks[2].accounts.clone(),
    ];
    for change in changes {
        let mut forged = log.head().clone();
        change(&mut forged);
        assert!(!forged.is_consistent());
    }
    let accounts = log.head().accounts.clone();
    assert!(!FullBlock { accounts, ..log.blocks[1].clone() }.is_consistent());
}

#[test]
fn a_topic_lists_only_payments_that_can_count_and_proves_their_payer() {
    let log = SignedLog::of_every_kind();
    let listed = |topic: &str| {
        let page = log.topic_page(topic);
        page.verify_paths(Slot(0), topic.as_bytes()).unwrap();
        Vec::from_iter(page.payments(Slot(0)).map(|(position, _)| position.to_string()))
    };
    assert_eq!(listed("bob"), ["0.1", "4.0"]);
    assert_eq!(listed("carol"), ["6.1"]);
    assert!(listed("").is_empty());
    for kind in [Legacy, Plain, Stale, Counted(BOLT)] {
        let mut forged = log.topic_page("bob");
        forged.slots[4].kind = kind;
        assert!(forged.verify_paths(Slot(0), b"bob").is_err());
    }
    let signed_root = log.order_proof(Slot(4)).header.payer().unwrap().part.topics;
    assert_eq!(log.leaves()[4].contents.unwrap().topics, signed_root);
}

#[test]
fn values_without_an_optional_part_have_the_bytes_of_their_other_fields() {
    let log = SignedLog::of_every_kind();
    let (full, order, leaf) = (&log.blocks[1], log.order_proof(Slot(0)), log.leaves()[0]);
    let Header { lane, generation, height, parent, length, count, root, prints, nonce, .. } =
        order.header;
    let header = (lane, generation, height, parent, length, count, root, prints, nonce);
    let Block { number, parent, first_slot, slot_count, slots_root, tips_root, cut, .. } =
        full.block;
    let block = (number, parent, first_slot, slot_count, slots_root, tips_root, cut);
    let fields = (block, vec![header], &full.tips, &full.fences, &full.decision);
    assert_eq!(codec::encode(full), codec::encode(&fields));
    let fields = (block, &order.acks, order.slot, header, &order.path);
    assert_eq!(codec::encode(&order), codec::encode(&fields));
    for leaf in [leaf, Leaf { contents: None, ..leaf }] {
        assert_eq!(codec::encode(&leaf), codec::encode(&(leaf.slot, leaf.header, leaf.contents)));
    }
}

#[test]
fn every_part_comes_back_from_both_of_its_forms() {
    let log = SignedLog::of_every_kind();
    let orders = Vec::from_iter((0..7).map(|slot| log.order_proof(Slot(slot))));
    let charter =
        Header { part: Some(HeaderPart::Charter(Digest::of(b"next"))), ..orders[0].header };
    let all = (log.blocks.clone(), orders, log.leaves(), charter);
    assert_eq!(all, codec::decode(&codec::encode(&all)).unwrap());
    assert_eq!(all, serde_json::from_str(&serde_json::to_string(&all).unwrap()).unwrap());
}

pub fn near_misses() -> Vec<Vec<u8>> {
    let bodies: [&[u8]; 8] = [
        b"",
        b"\x00\x00\x00\x00",
        b"\x00\x00\x01k",
        b"\x02\x00\x01k\x00",
        b"\x01\x00\x01k\x00data",
        b"\x01\x00\x01k\x01\x01a",
        b"\x00\x00\x01k\x02\x01b\x01a",
        b"\x00\x00\x01k\x01\x00",
    ];
    bodies.map(|body| [b"\xfftidekey", body].concat()).into()
}

#[test]
fn one_request_gives_one_envelope_and_near_misses_are_none() {
    let envelope = Envelope::payment(b"k", ["b", "a", "b"], b"data").unwrap();
    assert_eq!(envelope, Envelope::payment(b"k", ["a", "b"], b"data").unwrap());
    let parsed = Envelope::parse(envelope.bytes().clone()).unwrap();
    assert_eq!((parsed.key(), &parsed.data()[..]), (&b"k"[..], &b"data"[..]));
    assert_eq!(Vec::from_iter(parsed.listed_under()), [b"a", b"b"]);
    let cancellation =
        Envelope::parse(Envelope::cancellation(b"k").unwrap().bytes().clone()).unwrap();
    assert!(cancellation.is_cancellation() && !parsed.is_cancellation());
    assert_eq!(cancellation.listed_under().count(), 0);
    near_misses().into_iter().for_each(|bytes| assert_eq!(Envelope::parse(bytes.into()), None));
    let too_large = Envelope::payment(b"k", [""; 0], &vec![0; MAX_TRANSACTION_BYTES]);
    assert!(matches!(too_large, Err(PaymentError::Size(_))));
}

#[test]
fn a_malformed_list_of_payers_is_refused_with_its_fault() {
    let beside_acme = |change: fn(&mut Payer)| {
        let mut bolt = payer(BOLT, "bolt");
        change(&mut bolt);
        Payers::new([payer(ACME, "acme"), bolt]).unwrap_err()
    };
    assert_eq!(beside_acme(|it| it.account = Account(512)), PayersError::Number(Account(512)));
    assert_eq!(beside_acme(|it| it.account = ACME), PayersError::RepeatedAccount(ACME));
    assert_eq!(beside_acme(|it| it.name = "a\nb".into()), PayersError::Name(BOLT));
    assert_eq!(beside_acme(|it| it.keys.clear()), PayersError::Keys(BOLT));
    assert_eq!(beside_acme(|it| it.keys.reverse()), PayersError::Keys(BOLT));
    let weak = beside_acme(|it| it.keys[1].public = PayerPublicKey([0; 32]));
    assert_eq!(weak, PayersError::UnsoundKey(BOLT, KeyNumber(1)));
    let copied = beside_acme(|it| it.keys[0].public = key(ACME, 1).public());
    assert_eq!(copied, PayersError::RepeatedKey(BOLT, KeyNumber(0)));
}
