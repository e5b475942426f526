//! Loads of payments, their readers, and the promise `counts_once`.

use std::path::Path;

use tidelog_core::{Position, Slot};
use tidelog_lab::record::{Payee, Purpose, Sum};
use tidelog_lab::scenario::Scenario;

use crate::made_up::MadeUp;
use crate::runs::{Bench, assert_passes};

fn payment(slot: u64, bytes: &str) -> Sum {
    Sum::of(Position { slot: Slot(slot), index: 0 }, bytes.as_bytes())
}

/// A run in whose second stretch only "a" in slot 70 counts, and whose payee counted these there.
fn counted(payments: &[Sum]) -> MadeUp {
    let mut run = MadeUp::with("topics = 1");
    let reference = run.reading(0, Purpose::Follow);
    reference.passed_over = Some(1);
    reference.counted.insert(0, [(1, payment(70, "a"))].into());
    let mut payee = Payee { node: 1, from: Slot(64), next: Slot(200), ..Payee::default() };
    payments.iter().for_each(|sum| *payee.counted.entry(1).or_default() += *sum);
    run.seen_at(1).payees.push(payee);
    run
}

#[test]
fn a_payee_must_get_the_payments_that_count_and_nothing_else() {
    let (first, second) = (payment(70, "a"), payment(71, "a"));
    assert_eq!(counted(&[first]).verdict().promises.counts_once, Some(Some(true)));
    for wrong in [&[][..], &[second], &[first, second], &[payment(70, "b")]] {
        assert_eq!(counted(wrong).broken(), ["counts_once"]);
    }
}

#[test]
fn payments_that_no_payee_reads_leave_the_promise_untested() {
    assert_eq!(MadeUp::with("topics = 1").verdict().untested, ["counts_once"]);
}

#[test]
fn keys_for_payments_that_would_have_no_effect_are_mistakes() {
    for (more, expected) in [
        ("resent_share = 0.5", "only with `topics`"),
        ("deadline_ms = 500", "only with `topics`"),
        ("topics = 1\ndeadline_ms = 0", "a time above 0"),
        ("topics = 0", "at least one topic"),
        ("topics = 1\ntx_bytes = 5", "from 16"),
        ("topics = 1\nclients_per_node = 129", "at most 512 gateways"),
        ("topics = 1\nreceipts = 'compact'", "makes its own"),
        ("[[reader]]\nmbps = 5", "only with mode"),
        ("[[reader]]\nmode = 'payee'\nverify = false", "always verifies"),
    ] {
        let text = format!("nodes = 4\nseconds = 9\n[[load]]\nname = 'a'\ntx_per_s = 1\n{more}");
        let mistake = Scenario::parse(&text, Path::new("a.toml")).unwrap_err().to_string();
        assert!(mistake.contains(expected), "{mistake}");
    }
}

#[test]
fn payments_count_once_through_resends_and_a_kill() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 15
        load = [
            { name = 'resent', tx_per_s = 500, topics = 3, resent_share = 0.5 },
            { name = 'others', nodes = '1', tx_per_s = 1000, topics = 3, clients_per_node = 2 },
            { name = 'plain', tx_per_s = 100 },
        ]
        reader = [
            { nodes = '0', mode = 'payee' },
            { nodes = '1', mode = 'payee', topic = 2, mbps = 5 },
            { nodes = '2', mode = 'payee', from = 7 },
            { nodes = '3', mode = 'payee', topic = 0, from = 9 },
        ]
        event = [{ at = 5, for = 3, nodes = '1', do = 'kill' }]",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
    let report = bench.report("out");
    assert_eq!(report["promises"]["counts_once"], true);
    let covered = report["findings"]["counts_once"]["covered"].as_str().unwrap();
    assert!(!covered.starts_with("0 payments compared"), "{covered}");
    assert_eq!(report["gateways"]["count"], 6);
}
