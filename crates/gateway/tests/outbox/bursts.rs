//! All that an outbox accepts can be settled, on a disk with just a quarter more than its budget.

use std::time::Duration;

use tidelog_core::{Batch, Pages, Payment, Proof, Receipt, Thresholds};
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Limits, Outbox, Settlement};

use crate::fixture::{Folder, HOUR, LIMITS, outcome, receipt_at, saved_at, validity};

const BUDGET: u64 = 8_000_000;
const QUARTER_MORE: u64 = BUDGET / 4 * 5;

fn limits(keep: Duration) -> Limits {
    Limits { disk_bytes: BUDGET, pending_bytes: 3 * BUDGET, keep }
}

fn open(disk: u64, keep: Duration) -> (Folder, Outbox) {
    let folder = Folder::new(0);
    folder.disk.leave_room(disk);
    let outbox = folder.open_with(limits(keep)).unwrap();
    (folder, outbox)
}

/// Offers one request with `count` payments of `bytes` each, whose keys begin at `next`.
fn request(outbox: &mut Outbox, next: &mut u64, count: u64, bytes: usize) -> Result<(), Refusal> {
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], &vec![0; bytes]).unwrap();
    outbox.accept(&Vec::from_iter((*next..*next + count).map(draft)), 0)?;
    outbox.sync().unwrap();
    *next += count;
    Ok(())
}

/// Offers such requests until one is refused.
fn burst(outbox: &mut Outbox, next: &mut u64, count: u64, bytes: usize) -> Refusal {
    std::iter::repeat_with(|| request(outbox, next, count, bytes)).find_map(Result::err).unwrap()
}

/// With one sync, so that nothing that was pending is deleted meanwhile.
fn settle_all(outbox: &mut Outbox) {
    while !outbox.stamp(validity(0)).unwrap().is_empty() {}
    for payment in outbox.unsettled() {
        let bytes = payment.bytes().clone();
        let is_large = bytes.len() > 50_000;
        // Small payments would share their proof.
        let it = if is_large { saved_at(1, &payment) } else { Settlement::expired(vec![bytes]) };
        outbox.settle(it, 0).unwrap();
    }
    outbox.sync().unwrap();
}

#[test]
fn bursts_of_large_payments_wait_for_each_other_and_can_use_the_whole_budget() {
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    while burst(&mut outbox, &mut next, 1, 100_000) == Refusal::Busy {
        assert_eq!(outbox.usage().obstacle(), None);
        settle_all(&mut outbox);
    }
    settle_all(&mut outbox);
    assert!(next > 70, "{next}");
    assert!((0..next).all(|key| outcome(&mut outbox, key).is_some()));
}

/// A segment is closed only once it is over its limit, so it can hold far more than that.
#[test]
fn requests_that_are_larger_than_a_segment_do_not_fill_the_disk_either() {
    for count in [1, 4, 9, 15, 30] {
        let (_folder, mut outbox) = open(QUARTER_MORE, Duration::ZERO);
        let mut next = 0;
        for _ in 0..10 {
            let first = next;
            assert_eq!(burst(&mut outbox, &mut next, count, 100_000), Refusal::Busy);
            assert!(next > first);
            settle_all(&mut outbox);
        }
    }
}

#[test]
fn a_request_that_is_too_large_for_the_rest_of_the_disk_is_refused_but_its_payments_alone_are_not()
{
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    while outbox.usage().disk_bytes < BUDGET / 8 * 7 {
        request(&mut outbox, &mut next, 1, 100_000).unwrap();
        settle_all(&mut outbox);
    }
    assert_eq!(request(&mut outbox, &mut next, 10_000, 150), Err(Refusal::Full));
    let first = next;
    while next <= first + 500 {
        let before = next;
        assert_eq!(burst(&mut outbox, &mut next, 1, 150), Refusal::Busy);
        // Each reserves 16 KiB for its proof, of under a megabyte that shrinks with every turn.
        assert!(next - before >= 35, "{}", next - before);
        settle_all(&mut outbox);
    }
}

#[test]
fn on_a_roomy_disk_the_whole_budget_can_be_pending() {
    let (_folder, mut outbox) = open(3 * BUDGET, LIMITS.keep);
    let mut next = 0;
    assert_eq!(burst(&mut outbox, &mut next, 1, 100_000), Refusal::Full);
    assert_eq!(next, BUDGET / 100_000);
    settle_all(&mut outbox);
}

/// A real proof of the last of `count` transactions of `bytes` each, in a cluster of `n`, with the acks of all.
fn proof_of_last(n: usize, count: u32, bytes: usize) -> Proof {
    let vectors = include_str!("../../../../docs/vectors.json");
    let mut vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
    let any: Receipt = serde_json::from_value(vectors["page_receipt"].take()).unwrap();
    let Proof::Pages { mut order, .. } = any.proof else { panic!() };
    order.acks = order.acks.iter().cycle().take(n).cloned().collect();
    let batch = Batch::of((0..count).map(|_| vec![1; bytes])).unwrap();
    Proof::Pages { order, pages: Pages::of(Thresholds::of(n), &batch).prove([count - 1]).unwrap() }
}

fn saved_with(proof: &Proof, payment: &Payment) -> Settlement {
    Settlement::of_receipt(Receipt { proof: proof.clone(), ..receipt_at(1, payment) })
}

/// As after a stall of the log, in which they were sent one by one.
#[test]
fn single_payments_are_all_settled_at_once_though_each_has_a_proof_of_its_own() {
    for (n, keep) in [(4, LIMITS.keep), (4, Duration::ZERO), (128, LIMITS.keep)] {
        let proof = proof_of_last(n, 500, 400);
        let (_folder, mut outbox) = open(QUARTER_MORE, keep);
        let (mut next, mut refusal) = (0, Refusal::Busy);
        while refusal == Refusal::Busy && next < 4000 {
            refusal = burst(&mut outbox, &mut next, 1, 250);
            while !outbox.stamp(validity(0)).unwrap().is_empty() {}
            for payment in outbox.unsettled() {
                outbox.settle(saved_with(&proof, &payment), 0).unwrap();
            }
            outbox.sync().unwrap();
        }
        assert!(keep.is_zero() || outbox.usage().disk_bytes >= BUDGET);
        assert!(keep.is_zero() || (0..next).all(|key| outcome(&mut outbox, key).is_some()));
    }
}

/// A liar puts each payment behind many tiny transactions, whose lengths are all in its proof.
#[test]
fn a_settlement_that_finds_no_room_waits_until_keys_are_old_enough_and_halts_nothing() {
    let proof = proof_of_last(4, 200_000, 1);
    let (folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    request(&mut outbox, &mut next, 100, 250).unwrap();
    outbox.stamp(validity(0)).unwrap();
    let settle_some = |outbox: &mut Outbox, now| {
        let before = outbox.usage().pending;
        for payment in outbox.unsettled() {
            let settled = outbox.settle(saved_with(&proof, &payment), now);
            assert!(matches!(settled, Ok(()) | Err(Refusal::Full)), "{settled:?}");
            outbox.sync().unwrap();
        }
        before - outbox.usage().pending
    };
    let settled = settle_some(&mut outbox, 0);
    assert!((10..20).contains(&settled), "{settled}");

    drop(outbox);
    let mut outbox = folder.open_with(limits(LIMITS.keep)).unwrap();
    assert_eq!(settle_some(&mut outbox, HOUR - 1), 0);
    assert!((0..settled).all(|key| outcome(&mut outbox, key).is_some()));
    assert_eq!(request(&mut outbox, &mut next, 1, 250), Err(Refusal::Full));
    for hour in 1.. {
        assert!(settle_some(&mut outbox, hour * HOUR) > 0);
        if outbox.usage().pending == 0 {
            break;
        }
    }
}

/// Settles each pending payment on its own, as the courier does: with `proof`, unless the outbox wants a
/// compact one. Returns how often it did, or the first refusal.
fn settle_singly(outbox: &mut Outbox, proof: &Proof) -> Result<usize, Refusal> {
    while !outbox.stamp(validity(0)).unwrap().is_empty() {}
    let mut compact = 0;
    for payment in outbox.unsettled() {
        let mut settlement = saved_with(proof, &payment);
        if outbox.needs_compact_proof(&settlement)? {
            (settlement, compact) = (saved_at(1, &payment), compact + 1);
        }
        outbox.settle(settlement, 0)?;
        outbox.sync().unwrap();
    }
    Ok(compact)
}

#[test]
fn no_proof_is_so_large_that_its_payment_must_wait() {
    let proof = proof_of_last(4, 200_000, 1);
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    request(&mut outbox, &mut 0, 100, 250).unwrap();
    settle_singly(&mut outbox, &proof).unwrap();
    assert!((0..100).all(|key| outcome(&mut outbox, key).is_some()));
}

/// Honest validators make this proof when another client loads lines of 200 bytes in bulk.
#[test]
fn single_payments_beside_a_bulk_load_need_not_wait() {
    let proof = proof_of_last(4, 10_000, 200);
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    burst(&mut outbox, &mut next, 1, 250);
    settle_singly(&mut outbox, &proof).unwrap();
    assert!((0..next).all(|key| outcome(&mut outbox, key).is_some()));
}

/// A compact proof waits for f + 1 downloads, and takes one of the gateway's.
#[test]
fn no_compact_proof_is_wanted_for_a_usual_one_or_on_a_roomy_disk() {
    for (disk, count) in [(QUARTER_MORE, 500), (10 * BUDGET, 10_000)] {
        let (_folder, mut outbox) = open(disk, LIMITS.keep);
        let mut next = 0;
        while next < 1000 && request(&mut outbox, &mut next, 1, 250).is_ok() {}
        assert_eq!(settle_singly(&mut outbox, &proof_of_last(4, count, 200)), Ok(0));
    }
}

/// An honest validator keeps the payments of a request side by side.
#[test]
#[should_panic(expected = "known issue")]
fn nor_need_those_of_a_large_request_that_a_liar_has_scattered() {
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    request(&mut outbox, &mut 0, 16_000, 10).unwrap();
    let settled = settle_singly(&mut outbox, &proof_of_last(4, 10_000, 200));
    assert_ne!(settled, Err(Refusal::Full), "known issue: it waits for room");
}

#[test]
fn the_known_keys_of_a_request_need_no_room() {
    let (_folder, mut outbox) = open(QUARTER_MORE, Duration::ZERO);
    let mut next = 0;
    while next < 60 {
        request(&mut outbox, &mut next, 1, 100_000).unwrap();
        settle_all(&mut outbox);
    }
    // The new key comes first, and the others are retries.
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], &[0; 100_000]).unwrap();
    let answers = outbox.accept(&Vec::from_iter((0..=60).rev().map(draft)), 0).unwrap();
    assert!(answers[1..].iter().all(|answer| matches!(answer, Answer::Settled(_))));
}
