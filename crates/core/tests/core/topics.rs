//! Topic indexes and reads by topic (E5 to E7).

use tidelog_core::merkle::{self, Tree};
use tidelog_core::*;

use crate::fixture;
use crate::payments::payment;

pub fn batch() -> Batch {
    let pay = |key, topics| payment(20, 20, key, topics, "pay 10").bytes().clone();
    Batch::of([
        pay("1", &["bob"][..]),
        "plain".into(),
        pay("2", &["alice", "bob"]),
        pay("3", &[]),
        pay("4", &["dave"]),
        pay("1", &["bob"]),
        pay("5", &["frank"]),
    ])
    .unwrap()
}

/// Slots 1 to 3 of a log of five: a batch with payments, an invalid one, and one with none.
pub fn page(topic: &str) -> TopicPage {
    let (committee, keys) = fixture::cluster(4, 1);
    let plain = || Ok(Batch::of(["plain"]).unwrap());
    let verdicts = [plain(), Ok(batch()), Err(Invalid::Root), plain(), Ok(batch())];
    let judged = (0..).zip(verdicts).map(|(slot, verdict)| {
        let batch = verdict.clone().unwrap_or_default();
        let (header, _) = fixture::header_of(committee.thresholds(), &batch);
        (
            Leaf::new(Slot(slot), &header, SlotKind::Legacy, SlotTime::Unknown, &verdict),
            TopicIndex::of(&batch, SlotKind::Legacy, SlotTime::Unknown),
        )
    });
    let judged: Vec<_> = judged.collect();
    let tree = Tree::new(judged.iter().map(|(leaf, _)| leaf.hash()).collect());
    let checkpoint = Checkpoint { slots: Slot(5), root: tree.root() };
    let ack = |key: &Keyring| Ack {
        signer: key.id(),
        signature: key.sign(&checkpoint.statement()),
        epoch: 0,
    };
    let slot = |(leaf, index): &(_, _)| TopicSlot::new(leaf, index, topic.as_bytes());
    let (slots, acks) =
        (judged[1..4].iter().map(slot).collect(), keys[..2].iter().map(ack).collect());
    TopicPage { slots, path: tree.range_path(1..4), checkpoint, acks }
}

#[test]
fn a_page_proves_all_that_a_topic_has_even_if_that_is_nothing() {
    let listed: [(_, &[u32]); 7] = [
        ("", &[3]),
        ("a", &[]),
        ("alice", &[2]),
        ("bob", &[0, 2, 5]),
        ("carol", &[]),
        ("frank", &[6]),
        ("zoe", &[]),
    ];
    for (topic, indices) in listed {
        let page = page(topic);
        assert_eq!(page.verify_paths(Slot(1), topic.as_bytes()), Ok(()), "{topic}");
        assert_eq!(Vec::from_iter(page.payments(Slot(1)).map(|(at, _)| at.index)), indices);
    }
}

#[test]
fn nothing_can_be_left_out_added_or_moved() {
    fn proof(page: &mut TopicPage) -> &mut TopicProof {
        &mut page.slots[0].contents.as_mut().unwrap().topic
    }
    let lies: [fn(&mut TopicPage); 9] = [
        |page| drop(proof(page).payments.pop()),
        |page| drop(proof(page).payments.remove(0)),
        |page| proof(page).payments[1].index += 1,
        |page| proof(page).payments[1].transaction = "pay mallory".into(),
        |page| proof(page).payments.push(Listed { index: 9, transaction: "more".into() }),
        |page| *proof(page) = TopicProof::default(),
        |page| page.slots[0].contents = None,
        |page| drop(page.slots.remove(0)),
        |page| page.slots.clear(),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut page = page("bob");
        lie(&mut page);
        assert!(page.verify_paths(Slot(1), b"bob").is_err(), "lie {number}");
    }
    assert!(page("bob").verify_paths(Slot(0), b"bob").is_err());
}

#[test]
fn no_true_leaves_prove_a_topic_absent_that_is_there() {
    let topics = ["alice", "bob", "carol", "dave", "erin"];
    let pay = |topic| payment(20, 20, "k", &[topic], "").bytes().clone();
    let index =
        TopicIndex::of(&Batch::of(topics.map(pay)).unwrap(), SlotKind::Legacy, SlotTime::Unknown);
    let leaf = |topic: &str| index.prove(format!("{topic}!").as_bytes()).neighbours[0].clone();
    let leaves = topics.map(leaf);
    let hash = |leaf: &TopicLeaf| merkle::leaf(&[&leaf.list.0[..], &leaf.topic].concat());
    let tree = Tree::new(leaves.iter().map(hash).collect());
    let ranges = (0..5).flat_map(|first| (first + 1..=5).map(move |end| first..end));
    let mut true_proofs = 0;
    for (range, size) in ranges.flat_map(|range| (0..8).map(move |size| (range.clone(), size))) {
        let proof = TopicProof {
            payments: Vec::new(),
            neighbours: leaves[range.clone()].to_vec(),
            size,
            first: range.start as u32,
            path: tree.range_path(range),
        };
        let proves_absent = |topic: &str| proof.root(topic.as_bytes()) == Ok(index.root());
        assert!(!topics.into_iter().any(proves_absent), "{proof:?}");
        true_proofs += ["a", "b", "z"].into_iter().filter(|it| proves_absent(it)).count();
    }
    assert_eq!(true_proofs, 3);
}

#[test]
fn two_paths_make_the_joint_path_of_all_between() {
    let leaves: Vec<_> = (0..20).map(|number| merkle::leaf(&[number])).collect();
    for size in 1..=leaves.len() {
        let tree = Tree::new(leaves[..size].to_vec());
        for (first, last) in (0..size).flat_map(|last| (0..=last).map(move |first| (first, last))) {
            let before = Tree::new(leaves[..=first].to_vec()).path(first);
            let ends = ((first as u64, &before[..]), (last as u64, &tree.path(last)[..]));
            let joined = merkle::join_paths(ends.0, ends.1, size as u64);
            assert_eq!(joined, tree.range_path(first..last + 1), "{first} to {last} of {size}");
        }
    }
}

#[test]
fn the_index_of_a_liars_batch_with_as_many_topics_as_fit_takes_a_bounded_multiple_of_its_bytes() {
    let payment = |number: u32| {
        let topics = (0..8).map(|nth| (8 * number + nth).to_be_bytes()[1..].to_vec());
        let validity = Validity::after(Slot(0), 1);
        Payment::new(validity, b"k", topics, b"").unwrap().bytes().clone()
    };
    let batch = Batch::of((0..10_000).map(payment)).unwrap();
    let times =
        TopicIndex::of(&batch, SlotKind::Legacy, SlotTime::Unknown).bytes() / batch.bytes().len();
    assert!(times < 18, "{times}");
}

/// A proof finds its topic by a binary search over plain bytes, so it would miss one that was sorted otherwise.
#[test]
fn topics_that_differ_only_in_length_or_in_a_late_byte_are_kept_apart() {
    let ending_in = |last| (0..20).map(move |zeros| [vec![0; zeros], vec![last]].concat());
    let topics = Vec::from_iter([255, 0, 1].into_iter().flat_map(ending_in));
    let pay = |topic| Envelope::payment(b"key", [topic], &[]).unwrap().bytes().clone();
    let batch = Batch::of(topics.iter().chain(topics.iter().rev()).map(pay)).unwrap();
    let index = TopicIndex::of(&batch, SlotKind::Counted(Account(0)), SlotTime::Unknown);
    for (first, topic) in (0..).zip(&topics) {
        let listed = Vec::from_iter(index.prove(topic).payments.iter().map(|it| it.index));
        assert_eq!(listed, [first, batch.count() - 1 - first], "{topic:?}");
    }
}
