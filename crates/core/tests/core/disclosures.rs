//! Receipts and statements of sealed payments (rule Y6). They make `docs/vectors/disclosures.json`,
//! which `UPDATE_VECTORS=1` writes anew.

use bytes::Bytes;
use serde_json::{Value, json};
use tidelog_core::StatementError::{FalseDisclosure, Misplaced};
use tidelog_core::*;

use crate::epochs::sign;
use crate::signed_log::{ACME, SignedLog, payment};
use crate::statements::{Vectors, hand_over};
use crate::timestamps::{Receipts, at, paid};

/// Those of acme and bolt, and then the next of bolt.
fn view_keys() -> [ViewKey; 3] {
    [("acme", 1), ("bolt", 2), ("bolt", 3)]
        .map(|(party, seed)| ViewKey { party: party.into(), secret: [seed; 32] })
}

/// Bolt owns the topic bob, with the key at this `place`.
fn parties(place: usize) -> Parties {
    let party = |key: &ViewKey, topics: &[&str]| Party {
        name: key.party.clone(),
        view_key: key.public(),
        topics: topics.iter().map(|it| (*it).into()).collect(),
    };
    let keys = view_keys();
    Parties::new([party(&keys[0], &[]), party(&keys[place], &["bob", "DE*"])], true).unwrap()
}

/// `clear` as acme seals it for `parties`, and what opens that.
fn seal(log: &SignedLog, parties: &Parties, clear: Bytes) -> (Bytes, Disclosure) {
    let keyring = ViewKeyring::new(log.committee.id(), view_keys());
    let sealed = keyring.seal(parties, "acme", ACME, &Envelope::parse(clear).unwrap()).unwrap();
    (sealed.bytes().clone(), keyring.open(parties, "acme", ACME, &sealed).unwrap().disclosure)
}

/// The slots 1, 2 and 3 have the times 1,000, 2,000 and 3,000. It returns each one's disclosures.
fn log() -> (SignedLog, [Vec<Disclosure>; 3]) {
    let mut log = SignedLog::with_parties(Protocol::TIMESTAMPED, parties(1));
    log.order([log.takeover(ACME, 0, 1)]);
    let late = Envelope::payment_by(Some(at(1999)), b"late", ["bob"], b"pay 10");
    let unpaid = [late, Envelope::cancellation(b"cancelled")].map(|it| it.unwrap().bytes().clone());
    let slots = [
        (1000, vec![payment("before", "bob")]),
        (2000, [[payment("first", "bob"), payment("second", "bob")], unpaid].concat()),
        (3000, vec![payment("after", "bob")]),
    ];
    let disclosures = slots.map(|(millis, clear)| {
        let (mut sealed, disclosures): (Vec<_>, _) =
            clear.into_iter().map(|it| seal(&log, &parties(1), it)).unzip();
        sealed.push(payment(&format!("clear-{millis}"), "bob"));
        log.order_at(Some(at(millis)), [paid(&log, millis, &sealed)]);
        disclosures
    });
    (log, disclosures)
}

fn receipts(log: &SignedLog, disclosures: &[Disclosure]) -> Value {
    let (cluster, mut receipts) = (log.cluster(), Receipts::default());
    let cases = [
        ("a disclosed payment", 0, Some(0), Some("payment")),
        ("a sealed payment", 0, None, Some("sealed")),
        ("a neighbour's disclosure", 0, Some(1), None),
        ("a disclosed late payment", 2, Some(2), Some("expired")),
        ("a disclosed cancellation", 3, Some(3), Some("cancellation")),
        ("a disclosure of what is clear", 4, Some(0), None),
    ];
    for (name, index, disclosure, meaning) in cases {
        let [_, receipt, _] = log.receipts(2, index);
        let disclosure = disclosure.map(|it: usize| disclosures[it]);
        receipts.case(&cluster, name, &Receipt { disclosure, ..receipt }, meaning);
    }
    receipts.publish(&cluster)
}

/// Slot 4 is of the epoch in which bolt has its next key.
fn receipts_across_a_rotation(log: &SignedLog, earlier: Disclosure) -> Value {
    let (mut cluster, mut receipts, last) = (log.cluster(), Receipts::default(), log.head());
    let (mut terms, rotated) =
        (cluster.charter().draft_next(), parties(2).following(&parties(1), 1));
    terms.amend(Protocol::TIMESTAMPED, |it| it.parties = rotated.clone());
    hand_over(&mut cluster, &log.secrets[1..], last, terms);
    let second = cluster.charter();

    let (transaction, disclosure) = seal(log, &rotated, payment("rotated", "bob"));
    let (counting, batch) = (Counting::of(&**second.signers()), Batch::of([&transaction]).unwrap());
    let ChainTip { term, chain: previous, .. } = *last.accounts.get(ACME).unwrap();
    let placement =
        Placement { counter: term.counter, previous, elapsed: 0, timestamp: at(0), height: 4 };
    let (header, _) = SignedLog::carried(&log.signer(ACME, 0).sign(&counting, placement, &batch));
    let (cut, tips) = (Digest::of(b"cut"), last.tips.clone());
    let full = last.child(&counting, cut, Some(at(4000)), vec![header], tips, Bytes::new());
    let acks = sign(&second, &log.secrets[..2], full.block.statement());
    let (order, body) =
        (full.prove(Slot(4), acks).unwrap(), WholeBatch::Batch(batch.bytes().clone()));
    let (proof, disclosure) = (Proof::Whole { order, body }, Some(disclosure));
    let after = Receipt { slot: Slot(4), index: 0, transaction, proof, disclosure };
    let [_, before, _] = log.receipts(3, 0);
    let before = Receipt { disclosure: Some(earlier), ..before };
    receipts.case(&cluster, "before a rotation", &before, Some("payment"));
    receipts.case(&cluster, "after a rotation", &after, Some("payment"));
    receipts.publish(&cluster)
}

fn statements(log: &SignedLog, disclosures: &[Vec<Disclosure>]) -> Vectors {
    let (cluster, mut vectors) = (log.cluster(), Vectors::default());
    let (id, since, until) = (log.committee.id(), at(1001), at(3000));
    let head = StatementLine::Statement(Heading { cluster: id, topic: "bob".into(), since, until });
    let position = |slot, index| Position { slot: Slot(slot), index };
    let of = |positions: &[(u64, u32)]| {
        let disclose = |&(slot, index): &(u64, u32)| {
            (position(slot, index), disclosures[slot as usize - 1][index as usize])
        };
        StatementLine::Disclosures(positions.iter().map(disclose).collect())
    };
    let false_at = |slot, index| Err(FalseDisclosure(position(slot, index)));
    let moved = |index| StatementLine::Disclosures(vec![(position(2, index), disclosures[1][0])]);
    let (page, early) = (log.checkpointed(1..4), log.checkpointed(1..2));
    let mut case = |name, lines: &[&_], verdict| vectors.case(&cluster, name, lines, verdict);
    let both = of(&[(2, 0), (2, 1)]);
    case("all disclosed", &[&head, &both, &page], Ok(&["first", "second", "clear-2000"]));
    case("one disclosed", &[&head, &of(&[(2, 1)]), &page], Ok(&["second", "clear-2000"]));
    case("none disclosed", &[&head, &page], Ok(&["clear-2000"]));
    case("the slot before disclosed", &[&head, &of(&[(1, 0)]), &page], false_at(1, 0));
    case("the slot after disclosed", &[&head, &of(&[(3, 0)]), &page], false_at(3, 0));
    case("a late payment disclosed", &[&head, &of(&[(2, 2)]), &page], false_at(2, 2));
    case("another payment's disclosure", &[&head, &moved(1), &page], false_at(2, 1));
    case("a disclosure of a clear payment", &[&head, &moved(4), &page], false_at(2, 4));
    case("disclosures before another page", &[&head, &both, &early, &page], false_at(2, 0));
    case("disclosures out of order", &[&head, &of(&[(2, 1), (2, 0)]), &page], Err(Misplaced));
    case("two lines of disclosures", &[&head, &both, &both, &page], Err(Misplaced));
    case("an empty line of disclosures", &[&head, &of(&[]), &page], Err(Misplaced));
    vectors
}

#[test]
fn a_disclosure_opens_only_its_own_payment_in_receipts_and_statements_as_published() {
    let (log, disclosures) = log();
    let vectors = json!({
        "view_keys": view_keys(),
        "receipts": [receipts(&log, &disclosures[1]), receipts_across_a_rotation(&log, disclosures[2][0])],
        "statements": statements(&log, &disclosures),
    });
    crate::golden::assert_published("vectors/disclosures.json", &vectors);
}
