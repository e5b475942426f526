//! The checker has teeth: for each promise, doctored records that it rejects for that reason.

use serde_json::json;
use tidelog_core::{Digest, Slot, SlotKind};
use tidelog_lab::record::{Purpose, Status, Sum};
use tidelog_lab::verdict::Run;

use crate::made_up::{Batch, MadeUp, true_log};

const NODE_3_LIES: &str = "[[event]]\nat = 1\nnodes = '3'\ndo = 'lie'\nhow = 'withhold'";

fn everyone_serves(log: &[Batch]) -> MadeUp {
    let mut run = MadeUp::with("");
    (0..4).for_each(|node| run.serves(node, log));
    run
}

/// The true log, and after it a batch for which nobody has a receipt.
fn log_ending_with(valid: bool, transactions: &[&str]) -> Vec<Batch> {
    let transactions = transactions.iter().map(ToString::to_string).collect();
    let mut log = true_log();
    log.push(Batch { header: Digest::of(b"last"), kind: SlotKind::Plain, valid, transactions });
    log
}

#[test]
fn an_honest_record_passes_with_all_of_it_covered() {
    let verdict = MadeUp::with("").verdict();
    assert!(verdict.passed);
    assert_eq!(
        Vec::from_iter(verdict.findings.named().iter().map(|(_, it)| it.covered.as_str())),
        [
            "400 receipts, 100% found in the log, 100% after settling",
            "100% of 200 slots compared between 4 honest nodes",
            "400 transactions and 0 invalid batches compared",
            "40 current reads, 40 answered",
            "400 of 400 saved, all honest nodes caught up within 0 s",
        ]
    );
}

#[test]
fn a_saved_transaction_that_vanishes_at_every_node_is_missed() {
    let mut log = true_log();
    log[70].transactions.pop();
    assert_eq!(everyone_serves(&log).broken(), ["saved_stays"]);
}

#[test]
fn saved_transactions_that_change_places_are_noticed() {
    let mut log = true_log();
    log[70].transactions.swap(0, 1);
    assert_eq!(everyone_serves(&log).broken(), ["saved_stays"]);
}

#[test]
fn a_repeat_is_allowed_and_hides_no_changed_transaction() {
    let mut log = true_log();
    log[70].transactions.push("payment 69 from 1".into());
    assert!(everyone_serves(&log).verdict().passed);

    log[71].transactions[1] = "payment 71 from a thief".into();
    assert_eq!(everyone_serves(&log).broken(), ["saved_stays"]);
}

#[test]
fn a_stale_copy_hides_no_receipt_and_must_be_the_same_bytes_everywhere() {
    let stale = |text: &str| {
        let mut log = log_ending_with(true, &[text]);
        log.last_mut().unwrap().kind = SlotKind::Stale;
        log
    };
    let mut run = everyone_serves(&stale("a copy"));
    for machine in 0..2 {
        let stretches = run.seen_at(machine).readings.iter_mut().flat_map(|it| &mut it.stretches);
        stretches.for_each(|(_, it)| it.at_receipts = None);
    }
    let covered = run.verdict().findings.saved_stays.covered;
    assert!(covered.contains("100% found in the log"), "{covered}");

    let mut run = everyone_serves(&stale("a copy"));
    run.serves(3, &stale("another copy"));
    assert_eq!(run.broken(), ["same_bytes"]);
}

#[test]
fn one_follower_speaks_for_the_receipts_of_all_machines() {
    let mut log = true_log();
    log[70].transactions[1] = "payment 70 from a thief".into();
    let mut run = everyone_serves(&log);
    run.seen_at(1).readings.clear();
    run.seen_at(0).readings.retain(|r| (r.node, r.purpose) == (0, Purpose::Follow));
    assert_eq!(run.broken(), ["saved_stays"]);
}

#[test]
fn a_follower_is_held_to_the_receipts_only_if_it_had_them_all() {
    let mut log = true_log();
    log[70].transactions.push("payment 69 from 1".into());
    let mut run = everyone_serves(&log);
    let receipts = run.seen_at(0).receipts[&1];
    let mut follower_finds = |count| {
        let stretch = run.reading(0, Purpose::Follow).stretches.get_mut(&1).unwrap();
        stretch.at_receipts = Some(Sum { count, digest: !receipts.digest });
        run.broken()
    };
    assert!(follower_finds(receipts.count - 1).is_empty());
    assert_eq!(follower_finds(receipts.count), ["saved_stays"]);
}

#[test]
fn a_log_that_cannot_be_read_again_has_disappeared() {
    let mut run = MadeUp::with("");
    run.reading(2, Purpose::Audit).unreadable = Some(0);
    assert_eq!(run.broken(), ["saved_stays"]);
}

#[test]
fn a_sampled_audit_says_how_little_it_covered() {
    let mut run = MadeUp::with("");
    for node in 0..4 {
        run.reading(node, Purpose::Audit).stretches.retain(|&number, _| number == 0);
    }
    assert_eq!(
        run.verdict().findings.saved_stays.covered,
        "400 receipts, 100% found in the log, 32% after settling"
    );
}

#[test]
fn nodes_on_different_machines_that_order_different_batches_have_forked() {
    let mut run = MadeUp::with("");
    let mut log = true_log();
    log[130].header = Digest::of(b"another batch");
    run.serves(1, &log);
    run.serves(3, &log);
    assert_eq!(run.broken(), ["prefix"]);
}

#[test]
fn a_node_that_skips_a_slot_has_no_prefix() {
    let mut run = MadeUp::with("");
    run.reading(0, Purpose::Follow).disorder = Some((Slot(200), Slot(201)));
    assert_eq!(run.broken(), ["prefix"]);
}

#[test]
fn a_shorter_log_is_still_a_prefix() {
    let mut run = everyone_serves(&log_ending_with(true, &["late"]));
    run.serves(1, &true_log());
    assert!(run.verdict().passed);
}

#[test]
fn one_batch_with_two_contents_is_noticed() {
    let mut run = everyone_serves(&log_ending_with(true, &["pay alice"]));
    run.serves(1, &log_ending_with(true, &["pay bob"]));
    assert_eq!(run.broken(), ["same_bytes"]);
}

#[test]
fn a_batch_that_only_some_call_invalid_is_noticed() {
    let mut run = everyone_serves(&log_ending_with(false, &[]));
    run.serves(1, &log_ending_with(true, &[]));
    assert_eq!(run.broken(), ["same_bytes"]);
}

#[test]
fn a_current_read_that_lacks_a_slot_saved_a_moment_before_is_stale() {
    let mut run = MadeUp::with("");
    let read = &mut run.seen_at(2).current_reads.get_mut(&2).unwrap()[5];
    (read.saved_end, read.served_end) = (Slot(112), Some(Slot(111)));
    assert_eq!(run.broken(), ["no_stale_reads"]);
}

#[test]
fn a_current_read_that_lacks_what_another_machine_saved_is_stale() {
    let mut run = MadeUp::with("");
    run.seen_at(2).saved_end.clear();
    let read = &mut run.seen_at(2).current_reads.get_mut(&2).unwrap()[5];
    (read.saved_end, read.served_end) = (Slot(0), Some(Slot(99)));
    assert_eq!(run.broken(), ["no_stale_reads"]);
}

#[test]
fn a_refused_read_is_not_stale() {
    let mut run = MadeUp::with("");
    run.seen_at(2).current_reads.get_mut(&2).unwrap()[5].served_end = None;
    assert!(run.verdict().passed);
}

#[test]
fn a_run_that_refused_every_current_read_has_not_tested_them_and_still_passes() {
    let mut run = MadeUp::with("");
    for node in 0..4 {
        let reads = run.seen_at(node).current_reads.get_mut(&node).unwrap();
        // The first was asked for before anything was saved, so it could not have been stale.
        reads[1..].iter_mut().for_each(|read| read.served_end = None);
    }
    let report = serde_json::to_value(run.verdict()).unwrap();
    assert_eq!(report["promises"].get("no_stale_reads"), Some(&json!(null)));
    assert_eq!(report["promises"]["prefix"], true);
    assert_eq!(
        (&report["untested"], &report["passed"]),
        (&json!(["no_stale_reads"]), &json!(true))
    );
}

#[test]
fn logs_are_untested_unless_they_were_read_and_there_was_something_in_them() {
    let mut run = MadeUp::with("");
    run.records.iter_mut().for_each(|it| it.seen.readings.retain(|reading| reading.node == 0));
    assert_eq!(run.verdict().untested, ["prefix", "same_bytes"], "one node agrees with nobody");
    run.seen_at(0).readings.clear();
    assert_eq!(run.verdict().untested, ["saved_stays", "prefix", "same_bytes"]);

    let empty = true_log().into_iter().map(|batch| Batch { transactions: Vec::new(), ..batch });
    let mut idle = everyone_serves(&Vec::from_iter(empty));
    for seen in idle.records.iter_mut().map(|record| &mut record.seen) {
        (seen.groups, seen.receipts) = Default::default();
    }
    assert_eq!(idle.verdict().untested, ["saved_stays", "same_bytes", "all_committed"]);
}

#[test]
fn one_transaction_that_is_never_saved_is_missed() {
    let mut run = MadeUp::with("");
    run.seen_at(1).groups[0].due[3] += 1;
    assert_eq!(run.broken(), ["all_committed"]);
}

#[test]
fn breaches_that_are_not_spelled_out_are_counted() {
    let mut run = MadeUp::with("");
    let groups = &mut run.seen_at(1).groups;
    groups[0].due[3] += 1;
    *groups = vec![groups[0].clone(); 7];
    let lines = Vec::from_iter(run.verdict().findings.all_committed.breach_lines());
    assert_eq!(lines[5..], ["and 2 more"]);
}

#[test]
fn a_node_that_catches_up_only_after_settling_is_too_late() {
    let mut run = MadeUp::with("");
    let statuses = run.statuses(2);
    let caught_up = statuses[10];
    statuses.truncate(9);
    statuses.resize(16, None);
    statuses.push(caught_up);
    assert_eq!(run.broken(), ["all_committed"]);
}

#[test]
fn a_node_that_only_votes_must_know_the_order_and_have_its_chunks() {
    let with = |vote_only: &[u16], change: fn(&mut Status)| {
        let mut run = MadeUp::with("");
        run.records.iter_mut().for_each(|record| record.setting.vote_only = vote_only.into());
        run.statuses(2).iter_mut().flatten().for_each(change);
        run.broken()
    };
    assert!(with(&[2], |status| status.retrieved = Slot(0)).is_empty());
    assert_eq!(with(&[1], |status| status.retrieved = Slot(0)), ["all_committed"]);
    assert_eq!(with(&[2], |status| status.ordered = Slot(0)), ["all_committed"]);
    assert_eq!(with(&[2], |status| status.unrestored = 1), ["all_committed"]);
}

#[test]
fn nothing_is_promised_of_what_a_liar_serves() {
    let mut run = MadeUp::with(NODE_3_LIES);
    run.process(3).lies.insert("withhold".into(), 7);
    run.serves(3, &true_log()[1..]);
    run.seen_at(3).current_reads.get_mut(&3).unwrap()[5].served_end = Some(Slot(0));
    assert!(run.verdict().passed);
}

#[test]
fn a_lie_that_was_never_told_fails_the_run() {
    let mut run = MadeUp::with(NODE_3_LIES);
    run.process(3).lies.insert("withhold".into(), 0);
    assert!(run.broken().is_empty());
    assert!(!run.verdict().passed);
}

#[test]
fn a_run_is_not_judged_without_all_its_machines() {
    let [first, _] = MadeUp::with("").records;
    let refusal = Run::join(vec![first]).unwrap_err().to_string();
    assert!(refusal.contains("0 records of machine 1"), "{refusal}");
}
