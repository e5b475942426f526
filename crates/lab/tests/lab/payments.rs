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
fn a_payee_must_count_the_first_copy_and_nothing_else() {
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
        ("lifetime = 5", "only with `topics`"),
        ("topics = 0", "at least one topic"),
        ("topics = 1\ntx_bytes = 5", "from 16"),
        ("topics = 1\nlifetime = 40000", "1 to 32768"),
        ("[[reader]]\nmbps = 5", "only with mode"),
        ("[[reader]]\nmode = 'payee'\nverify = false", "always verifies"),
    ] {
        let text = format!("nodes = 4\nseconds = 9\n[[load]]\nname = 'a'\ntx_per_s = 1\n{more}");
        let mistake = Scenario::parse(&text, Path::new("a.toml")).unwrap_err().to_string();
        assert!(mistake.contains(expected), "{mistake}");
    }
}

#[test]
fn payments_count_once_through_resends_expiries_and_a_kill() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 15
        load = [
            { name = 'lasting', tx_per_s = 500, topics = 3, resent_share = 0.5 },
            { name = 'brief', tx_per_s = 200, topics = 3, resent_share = 0.5, lifetime = 100 },
            # Each head of each client is one more chance of a first copy just at its expiry, or just after.
            { name = 'edge-a', tx_per_s = 400, topics = 3, lifetime = 60 },
            { name = 'edge-b', tx_per_s = 400, topics = 3, lifetime = 71 },
            { name = 'edge-c', tx_per_s = 400, topics = 3, lifetime = 82 },
            { name = 'edge-d', tx_per_s = 400, topics = 3, lifetime = 93 },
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
    assert!(report["metrics"]["repeated_share"].as_f64().unwrap() > 0.0);
}
