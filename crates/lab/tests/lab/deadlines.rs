//! Loads whose payments have deadlines, and the checks of each verdict.

use std::time::Duration;

use tidelog_core::{Account, Envelope, ExactTime, Position, Slot, SlotKind, SlotTime, Timestamp};
use tidelog_lab::record::{Fate, Keys, Purpose, Sum};

use crate::made_up::MadeUp;
use crate::runs::{Bench, assert_passes};

#[test]
fn an_answer_matches_a_payment_with_a_deadline_only_in_a_slot_that_gives_it_that_verdict() {
    let at = |ms| Timestamp::at(Duration::from_millis(ms));
    let (position, account) = (Position { slot: Slot(5), index: 2 }, Account(3));
    let envelope = Envelope::payment_by(Some(at(1000)), b"key", [b"topic"], b"data").unwrap();
    let in_log = |ms, checked| {
        let time = SlotTime::Exact(ExactTime { time: at(ms), checked });
        Sum::as_submitted(position, SlotKind::Counted(account), time, envelope.bytes())
    };
    let payment = Sum::of_payment(position, account, b"key", [&b"topic"[..]].into_iter(), b"data");
    let slots = [in_log(1000, true), in_log(1000, false), in_log(1001, true), in_log(1001, false)];
    let matches = |deadline, fate| slots.map(|it| it == payment.by(deadline, fate));

    assert_eq!(matches(Some(at(1000)), Fate::Counts), [true, false, false, false]);
    assert_eq!(matches(Some(at(1000)), Fate::Expired), [false, false, true, true]);
    assert_eq!(matches(Some(at(1001)), Fate::Counts), [false; 4]);
    assert_eq!(matches(None, Fate::Counts), [false; 4]);
}

#[test]
fn only_a_key_that_was_called_late_may_expire_and_it_must_not_pay() {
    let broken = |more_keys: u64, expired: Sum| {
        let mut run = MadeUp::with("topics = 1\ndeadline_ms = 500");
        let group = &mut run.seen_at(0).groups[0];
        let saved: u64 = group.saved.iter().sum();
        group.due[0] += 1;
        (group.via_gateway, group.expired_keys) = (true, Sum::of_key(b"late"));
        let reference = run.reading(0, Purpose::Follow);
        reference.passed_over = Some(0);
        reference.keys = Keys { distinct: saved + more_keys, expired, ..Keys::default() };
        run.broken()
    };
    assert!(broken(1, Sum::of_key(b"late")).is_empty());
    assert_eq!(broken(1, Sum::default()), ["counts_once"], "it pays");
    assert_eq!(broken(1, Sum::of_key(b"saved")), ["counts_once"], "another has expired");
}

#[test]
fn payments_that_a_stall_makes_late_expire_and_those_with_distant_deadlines_count() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 12
        load = [
            { name = 'near', tx_per_s = 400, topics = 2, deadline_ms = 1000, resent_share = 0.2 },
            { name = 'far', nodes = '0', tx_per_s = 200, topics = 2, deadline_ms = 3600000 },
        ]
        reader = [{ nodes = '0', mode = 'payee' }, { nodes = '1', mode = 'payee', topic = 1 }]
        event = [{ at = 3, for = 6, nodes = '2,3', do = 'pause' }]
        expect = [
            { metric = 'expired_share', load = 'near', from = 5, until = 6, min = 1 },
            { metric = 'expired_share', load = 'far', max = 0 },
        ]",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
    let report = bench.report("out");
    assert_eq!(report["promises"]["counts_once"], true);
    assert!(report["findings"]["counts_once"]["covered"].to_string().contains("were called late"));
}
