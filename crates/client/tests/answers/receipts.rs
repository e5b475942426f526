//! A transaction counts as saved only with a proof of its very bytes at its very position.

use std::ops::Range;
use std::time::Duration;

use tidelog_api::receipt::{self, ByCheckpoint, ByPages};
use tidelog_api::submit_response::Outcome;
use tidelog_api::{self as api, Numbers, Placement, SavedCompact, SavedPages};
use tidelog_client::{Error, Receipts, Saved};
use tidelog_core::{Pages, Position, Slot, Verifier};

use crate::assert_false;
use crate::log::{COMMITTEE, INVALID, Log, SLOTS, batch, bytes};
use crate::validator::Script;

/// Sends each transaction in a message of its own, and returns what the client makes of `answers`.
async fn submit(sent: &[&'static str], answers: Vec<Outcome>) -> Result<Vec<Saved>, Error> {
    let (mut sender, mut saves) = Script::Submit(sent.len(), answers).client(false).pipeline();
    for transaction in bytes(sent) {
        sender.send(vec![transaction]).await?;
    }
    let mut saved = Vec::new();
    while saved.len() < sent.len() {
        match tokio::time::timeout(Duration::from_millis(1), saves.next()).await {
            Ok(next) => saved.push(next.expect("the pipeline is open")?),
            Err(_) => saves.trouble().map_or(Ok(()), Err)?,
        }
    }
    Ok(saved)
}

/// That the transactions with these numbers are in slot 1, from `index` on.
fn placed(numbers: Range<u64>, index: usize) -> Placement {
    let count = numbers.clone().count();
    Placement {
        numbers: Some(Numbers { first: numbers.start, count: count as u32 }),
        index: index as u32,
        path: api::path(&batch(1).tree().range_path(index..index + count)),
    }
}

fn compact(placements: Vec<Placement>) -> SavedCompact {
    SavedCompact { log: Some(Log::new(&[]).checkpoint_proof(1, SLOTS.len())), placements }
}

/// With the true proof of the transactions at `indices` of slot 1.
fn pages(placements: Vec<Placement>, indices: &[u32]) -> SavedPages {
    let proof = Pages::of(COMMITTEE.thresholds(), &batch(1)).prove(indices.iter().copied());
    SavedPages {
        order: Some(Log::new(&[]).order_proof(1)),
        placements,
        pages: proof.map(Into::into),
    }
}

/// The client sends these, which are at the indices 0, 3 and 4 of slot 1.
const SENT: [&str; 3] = ["a", "d", "e"];

fn both_kinds(placements: Vec<Placement>) -> [(Receipts, Outcome); 2] {
    [
        (Receipts::Compact, Outcome::Compact(compact(placements.clone()))),
        (Receipts::Pages, Outcome::Pages(pages(placements, &[0, 3, 4]))),
    ]
}

fn true_placements() -> Vec<Placement> {
    vec![placed(0..1, 0), placed(1..3, 3)]
}

#[tokio::test]
async fn a_true_answer_gives_each_transaction_its_position_and_a_receipt_that_verifies() {
    for (kind, answer) in both_kinds(true_placements()) {
        let saved = submit(&SENT, vec![answer]).await.unwrap();
        for ((saved, sent), index) in saved.iter().zip(SENT).zip([0, 3, 4]) {
            assert_eq!(saved.position, Position { slot: Slot(1), index });
            assert_eq!((saved.kind(), saved.acks()), (kind, 2));
            let receipt = saved.receipt(0);
            assert_eq!((receipt.position(), &receipt.transaction), (saved.position, &sent.into()));
            assert_eq!(receipt.verify(&**COMMITTEE), Ok(()));
        }
    }
}

#[tokio::test]
async fn each_transaction_of_a_group_has_a_receipt_of_its_own() {
    let group = vec![placed(0..3, 2)];
    for answer in
        [Outcome::Pages(pages(group.clone(), &[2, 3, 4])), Outcome::Compact(compact(group))]
    {
        let (mut sender, mut saves) = Script::Submit(3, vec![answer]).client(false).pipeline();
        sender.send(bytes(&["c", "d", "e"])).await.unwrap();
        let saved = saves.next().await.unwrap().unwrap();
        for offset in 0..3 {
            assert_eq!(saved.receipt(offset).verify(&**COMMITTEE), Ok(()));
        }
    }
}

#[tokio::test]
async fn a_true_proof_of_other_bytes_or_at_another_index_saves_nothing() {
    for (sent, placements) in [
        (["a", "d", "x"], true_placements()),
        (SENT, vec![placed(0..1, 0), placed(1..3, 2)]),
        (SENT, vec![placed(0..1, 0), placed(1..3, 4)]),
    ] {
        for (_, answer) in both_kinds(placements) {
            assert_false(submit(&sent, vec![answer]).await, "");
        }
    }
}

#[tokio::test]
async fn the_same_bytes_sent_twice_may_share_an_index_and_different_bytes_may_not() {
    let placements = vec![placed(0..1, 0), placed(1..2, 0)];
    let answer = Outcome::Pages(pages(placements, &[0]));
    assert_eq!(submit(&["a", "a"], vec![answer.clone()]).await.unwrap().len(), 2);
    assert_false(submit(&["a", "x"], vec![answer]).await, "other bytes");
}

#[tokio::test]
async fn an_answer_about_nothing_or_about_the_same_transaction_twice_is_false() {
    let twice = vec![placed(0..1, 0), placed(1..3, 3), placed(2..3, 4)];
    for placements in [Vec::new(), twice, vec![placed(3..4, 1)]] {
        for (_, answer) in both_kinds(placements) {
            assert_false(submit(&SENT, vec![answer]).await, "no answer is owed");
        }
    }
}

#[tokio::test]
async fn acks_and_paths_are_checked_in_both_kinds_of_answer() {
    type Cheat = fn(&mut Vec<api::Ack>, &mut Vec<bytes::Bytes>);
    let cheats: [(Cheat, _); 3] = [
        (|acks, _| acks.truncate(1), "2 are needed"),
        (|acks, _| acks[1].signer = 3, "not its signature"),
        (|_, path| path.reverse(), "does not lead to the signed root"),
    ];
    for (cheat, why) in cheats {
        for (_, mut answer) in both_kinds(true_placements()) {
            match &mut answer {
                Outcome::Compact(SavedCompact { log: Some(it), .. }) => {
                    cheat(&mut it.acks, &mut it.path);
                }
                Outcome::Pages(SavedPages { order: Some(it), .. }) => {
                    cheat(&mut it.acks, &mut it.path);
                }
                _ => unreachable!(),
            }
            assert_false(submit(&SENT, vec![answer]).await, why);
        }
    }
}

#[tokio::test]
async fn nothing_is_saved_in_an_invalid_slot() {
    let log = Some(Log::new(&[]).checkpoint_proof(INVALID, SLOTS.len()));
    let answer = Outcome::Compact(SavedCompact { log, placements: vec![placed(0..1, 0)] });
    assert_false(submit(&["a"], vec![answer]).await, "invalid");
}

#[tokio::test]
async fn a_liar_s_header_or_index_sizes_nothing() {
    let mut log = Log::new(&[]);
    log.headers[1].count = u32::MAX;
    let saved =
        SavedPages { order: Some(log.order_proof(1)), ..pages(true_placements(), &[0, 3, 4]) };
    assert_false(submit(&SENT, vec![Outcome::Pages(saved)]).await, "not well formed");

    let saved = pages(vec![Placement { index: u32::MAX, ..placed(0..3, 2) }], &[2, 3, 4]);
    assert_false(submit(&SENT, vec![Outcome::Pages(saved)]).await, "another position");
}

#[tokio::test]
async fn a_receipt_that_is_asked_for_must_be_of_that_position() {
    let log = Log::new(&[]);
    let pages = tidelog_core::Pages::of(COMMITTEE.thresholds(), &batch(3)).prove([1]);
    let by_pages = ByPages { order: Some(log.order_proof(3)), pages: pages.map(Into::into) };
    let path = api::path(&batch(3).tree().path(1));
    let compact = ByCheckpoint { log: Some(log.checkpoint_proof(3, SLOTS.len())), path };
    let body = Some(receipt::by_whole_batch::Body::Batch(batch(3).bytes().clone()));
    let whole = receipt::ByWholeBatch { order: Some(log.order_proof(3)), body };
    let kinds = [
        (receipt::Proof::Whole(whole), "another position"),
        (receipt::Proof::Pages(by_pages), "path of the pages"),
        (receipt::Proof::Compact(compact), "path of the transaction"),
    ];
    for (proof, why) in kinds {
        let answer = api::Receipt { transaction: "a".into(), proof: Some(proof) };
        let client = Script::Receipt(answer.into()).client(false);
        let receipt = |position: &str| client.receipt(position.parse().unwrap());
        assert_eq!(receipt("3.1").await.unwrap().transaction, "a");
        assert_false(receipt("3.0").await, why);
        assert_false(receipt("1.1").await, "another position");
    }
}
