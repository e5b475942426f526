//! Metrics and expectations, on records whose answers are known.

use tidelog_lab::record::{Histogram, Purpose, Reading, Reconnects, Ticks, grown};
use tidelog_lab::verdict::Outcome;

use crate::made_up::MadeUp;

/// The outcome of one expectation, after `doctor` has been at the records.
fn outcome(expect: &str, doctor: impl FnOnce(&mut MadeUp)) -> Outcome {
    outcome_with("", expect, doctor)
}

fn outcome_with(events: &str, expect: &str, doctor: impl FnOnce(&mut MadeUp)) -> Outcome {
    let tables = format!("{events}, [[expect]], {expect}");
    let mut run = MadeUp::with(&tables.replace(", ", "\n"));
    doctor(&mut run);
    let verdict = run.verdict();
    assert!(verdict.expect[0].held || !verdict.passed);
    verdict.expect[0].clone()
}

fn value(expect: &str, doctor: impl FnOnce(&mut MadeUp)) -> f64 {
    outcome(&format!("{expect}, min = 0"), doctor).value.unwrap()
}

#[test]
fn the_clients_of_all_machines_add_up() {
    assert_eq!(value("metric = 'saved_tx_per_s', from = 2, until = 7", |_| {}), 40.0);
    assert_eq!(value("metric = 'saved_p50_ms'", |_| {}), 100.0);
    assert_eq!(value("metric = 'saved_p99_ms'", |_| {}), 400.0);
    let worst = outcome("metric = 'worst_node_p99_ms', max = 399", |_| {});
    assert_eq!((worst.value, worst.worst_node, worst.held), (Some(400.0), Some(1), false));
}

#[test]
fn a_transaction_that_was_never_saved_waited_for_ever_in_its_own_window() {
    let lose_one = |run: &mut MadeUp| run.seen_at(0).groups[0].due[3] += 1;
    assert_eq!(value("metric = 'saved_max_ms'", lose_one), f64::INFINITY);
    assert_eq!(value("metric = 'saved_max_ms', from = 4", lose_one), 400.0);
}

#[test]
fn a_stall_needs_every_machine_to_be_without_receipts() {
    let stall = |run: &mut MadeUp| {
        run.seen_at(0).arrivals = vec![Ticks(vec![(0, 200), (600, 999)])];
        run.seen_at(1).arrivals = vec![Ticks(vec![(0, 350), (800, 999)])];
    };
    assert_eq!(value("metric = 'longest_stall_ms'", stall), 2500.0);
    assert_eq!(value("metric = 'longest_stall_ms', until = 5", stall), 1500.0);
}

#[test]
fn a_node_that_is_cut_off_lags_although_it_knows_of_nothing_new() {
    let cut_off = |run: &mut MadeUp| {
        let statuses = run.statuses(3);
        let at_the_cut = statuses[4];
        statuses[4..10].fill(at_the_cut);
    };
    let lag = outcome("metric = 'lag_seconds', until = 9, max = 3", cut_off);
    assert_eq!((lag.value, lag.worst_node, lag.held), (Some(5.0), Some(3), false));
    assert!(outcome("metric = 'lag_seconds', nodes = '0..3', until = 9, max = 0", cut_off).held);
}

#[test]
fn nodes_that_stop_answering_lag_behind_what_clients_have_saved() {
    let silence = |run: &mut MadeUp| (0..4).for_each(|node| run.statuses(node)[5..10].fill(None));
    assert_eq!(value("metric = 'lag_seconds', until = 9", silence), 5.0);
}

#[test]
fn reading_is_counted_across_a_restart_and_held_against_the_link() {
    let restart = |run: &mut MadeUp| {
        run.statuses(0)[5..].iter_mut().flatten().for_each(|status| status.read_kb -= 4000);
    };
    assert_eq!(value("metric = 'read_mbps'", restart), 8.0);
    assert_eq!(value("metric = 'read_link_share'", restart), 0.8);
}

#[test]
fn the_worst_node_is_held_to_the_bound() {
    let swell = |run: &mut MadeUp| run.process(2).rss_kb[6] = 600_000;
    let rss = outcome("metric = 'rss_mb', max = 512", swell);
    assert_eq!((rss.value, rss.worst_node, rss.held), (Some(600.0), Some(2), false));
    assert!(outcome("metric = 'rss_mb', until = 6, max = 512", swell).held);
    assert_eq!(value("metric = 'cpu_cores'", swell), 0.25);
}

#[test]
fn refusals_and_repeats_are_shares() {
    let refuse =
        |run: &mut MadeUp| run.seen_at(1).current_reads.get_mut(&1).unwrap()[0].served_end = None;
    assert_eq!(value("metric = 'current_reads_answered'", refuse), 0.9);
    let repeat = |run: &mut MadeUp| run.reading(2, Purpose::Follow).repeated = vec![vec![3, 1]];
    assert_eq!(value("metric = 'repeated_share'", repeat), 0.01);
}

#[test]
fn what_a_follower_never_got_was_never_readable() {
    let read = |count| {
        move |run: &mut MadeUp| {
            let mut second = Histogram::default();
            (0..count).for_each(|_| second.record(700));
            run.reading(0, Purpose::Follow).readable = vec![second];
        }
    };
    let expect = "metric = 'readable_p99_ms', nodes = '0', until = 1";
    assert_eq!(value(expect, read(40)), 700.0);
    assert_eq!(value(expect, read(39)), f64::INFINITY);
}

#[test]
fn of_two_followers_at_one_node_the_slower_counts() {
    let readable = |ms| {
        let mut second = Histogram::default();
        (0..40).for_each(|_| second.record(ms));
        vec![second]
    };
    let add_verifier = |run: &mut MadeUp| {
        let raw = run.reading(0, Purpose::Follow);
        raw.readable = readable(100);
        let verifying = Reading { readable: readable(250), ..raw.clone() };
        run.seen_at(0).readings.push(verifying);
    };
    assert_eq!(value("metric = 'readable_p99_ms', nodes = '0', until = 1", add_verifier), 250.0);
}

#[test]
fn repeats_are_unknown_unless_some_follower_read_the_whole_log() {
    let stop_short = |nodes: u16| {
        move |run: &mut MadeUp| {
            (0..nodes).for_each(|node| _ = run.reading(node, Purpose::Follow).stretches.pop_last());
        }
    };
    assert!(outcome("metric = 'repeated_share', max = 0", stop_short(3)).held);
    let unknown = outcome("metric = 'repeated_share', max = 0", stop_short(4));
    assert_eq!((unknown.value, unknown.held), (None, false));
}

#[test]
fn transactions_that_no_follower_can_recognise_do_not_dilute_the_repeats() {
    let half_are_short = |run: &mut MadeUp| {
        run.reading(2, Purpose::Follow).repeated = vec![vec![4]];
        run.seen_at(0).groups[0].untraceable = vec![20; 10];
    };
    assert_eq!(value("metric = 'repeated_share'", half_are_short), 0.02);
}

#[test]
fn home_share_and_receipt_bytes_are_over_the_saved_transactions_of_all_machines() {
    let doctor = |run: &mut MadeUp| {
        let stays = &mut run.seen_at(0).groups[0];
        (stays.saved_at_home, stays.received_bytes) = (vec![20; 10], vec![2000; 10]);
        let leaves = &mut run.seen_at(1).groups[0];
        (leaves.saved_at_home, leaves.received_bytes) = (vec![20; 5], vec![6000; 5]);
    };
    assert_eq!(value("metric = 'home_share'", doctor), 0.75);
    assert_eq!(value("metric = 'home_share', from = 5", doctor), 0.5);
    assert_eq!(value("metric = 'receipt_bytes_per_tx'", doctor), 125.0);
    assert_eq!(value("metric = 'receipt_bytes_per_tx', until = 5", doctor), 200.0);
}

/// The reconnects of node 0 from `from` on, if `event` ends at 4 s and it made `count` connections
/// with node 1 on each of two channels in `second`.
fn reconnects(event: &str, second: usize, count: u64, from: usize) -> f64 {
    let doctor = |run: &mut MadeUp| {
        let made = |channel: &str| Reconnects { second, peer: 1, channel: channel.into(), count };
        run.scraped(0).reconnects = vec![made("control"), made("bulk")];
    };
    let expect = format!("metric = 'reconnects', from = {from}, until = 15, max = 0");
    outcome_with(&format!("[[event]], at = 2, for = 2, {event}"), &expect, doctor).value.unwrap()
}

#[test]
fn a_stopped_process_excuses_one_connection_on_each_channel_and_no_more() {
    for stop in ["kill", "wipe", "pause"] {
        let event = format!("nodes = '1', do = '{stop}'");
        assert_eq!(reconnects(&event, 4, 1, 0), 0.0, "{stop}");
        assert_eq!(reconnects(&event, 4, 3, 0), 4.0, "{stop}");
        assert_eq!(reconnects(&event, 1, 1, 0), 2.0, "these came before the {stop}");
    }
    assert_eq!(reconnects("nodes = '0', do = 'pause'", 4, 1, 0), 0.0);
    assert_eq!(reconnects("nodes = '1', do = 'kill'", 14, 1, 0), 0.0);
    assert_eq!(reconnects("nodes = '1', do = 'pause'", 14, 1, 0), 2.0, "the pause broke none");
}

#[test]
fn nothing_else_excuses_a_new_connection() {
    assert_eq!(reconnects("nodes = '1', do = 'cut'", 4, 1, 0), 2.0);
    assert_eq!(reconnects("nodes = '2', do = 'kill'", 4, 1, 0), 2.0);
    assert_eq!(reconnects("nodes = '0', do = 'kill'", 4, 1, 0), 2.0, "its first are not listed");
    assert_eq!(reconnects("nodes = '1', do = 'cut'", 4, 1, 5), 0.0, "they are outside the window");
}

#[test]
fn the_headline_counts_the_first_second_the_last_and_what_was_never_saved() {
    for second in [0, 9, 10] {
        let mut run = MadeUp::with("");
        run.records.iter_mut().for_each(|record| record.setting.seconds = 10.5);
        *grown(&mut run.seen_at(0).groups[0].due, second) += 5;
        let verdict = run.verdict();
        assert_eq!((verdict.unsaved, verdict.saved_p99_ms), (5, Some(f64::INFINITY)), "{second}");
    }
}

#[test]
fn an_expectation_with_nothing_to_measure_does_not_hold() {
    let uncap = |run: &mut MadeUp| run.process(1).down_cap_kbps.fill(None);
    let share = outcome("metric = 'read_link_share', nodes = '0..2', min = 0.5", uncap);
    assert_eq!((share.value, share.held), (None, false));
}

#[test]
fn a_percentile_is_never_too_low_and_less_than_a_hundredth_too_high() {
    for ms in (0..32).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 77]) {
        let mut histogram = Histogram::default();
        [u32::MAX, ms, 0].into_iter().for_each(|wait| histogram.record(wait));
        let written = serde_json::to_string(&histogram).unwrap();
        let histogram: Histogram = serde_json::from_str(&written).unwrap();
        let median = histogram.quantile(0.5, 3).unwrap();
        assert!((f64::from(ms)..=f64::from(ms) * 1.008).contains(&median), "{ms}: {median}");
    }
}

#[test]
fn a_saturated_machine_is_named_and_fails_nothing() {
    let mut run = MadeUp::with("");
    run.records[1].outside.machine.busy_percent = vec![50, 95, 100, 60];
    let verdict = run.verdict();
    assert!(verdict.passed);
    assert_eq!(
        verdict.bottlenecks,
        ["the machine's cores were saturated on machine 1: over 90% in 2 of 10 seconds, at worst \
          100%"]
    );
}

#[test]
fn a_sign_on_several_machines_is_not_blamed_on_one() {
    let mut run = MadeUp::with("");
    run.records[0].outside.machine.links_late_ms = vec![90, 200];
    run.records[1].outside.machine.links_late_ms = vec![80];
    assert_eq!(
        run.verdict().bottlenecks,
        [
            "the lab's links delivered late on 2 of 2 machines, most on machine 0: over 50 ms in 2 of \
          10 seconds, at worst 200 ms"
        ]
    );
}

#[test]
fn packets_that_the_lab_lost_and_the_round_trips_of_real_links_are_named() {
    let mut run = MadeUp::with("");
    run.records[0].outside.machine.links_lost_packets = vec![0, 3];
    run.records[0].outside.machine.round_trips_us = [(1, 600), (2, 80_000)].into();
    run.records[1].outside.machine.round_trips_us = [(0, 700)].into();
    let verdict = run.verdict();
    assert_eq!(verdict.bottlenecks, ["the lab's links could not keep up, and lost 3 packets"]);
    let remark = "round trips between the machines were 0.6 to 80.0 ms, and 0.7 ms at the median";
    assert!(verdict.remarks.contains(&remark.into()), "{:?}", verdict.remarks);
}
