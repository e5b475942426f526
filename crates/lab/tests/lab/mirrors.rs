//! Scenarios with mirrors.

use std::path::Path;

use tidelog_lab::scenario::{Mistake, Scenario, Signers};

use crate::placed::Machines;
use crate::runs::{Bench, assert_passes, lab};

/// No validator downloads. One mirror dies, and another loses its disk.
const SCENARIO: &str = "nodes = 4
    mirrors = 3
    seconds = 8
    vote_only = 'all'
    network = { regions = ['a', 'b'], rtt_ms = [[2, 40], [40, 2]] }
    link = [{ nodes = '0..4', mbps = 100 }, { nodes = '4..7', mbps = 1000 }]
    load = [{ name = 'a', tx_per_s = 400, topics = 4, place = 'member' }]
    reader = [
        { nodes = '4', mode = 'payee', topic = 1, signers = '4', mbps = 20 },
        { nodes = '5', mode = 'payee', topic = 2 },
        { nodes = '4', verify = true },
    ]
    event = [{ at = 2, for = 2, nodes = '5', do = 'kill' }, { at = 5, for = 1, nodes = '6', do = 'wipe' }]";

fn parse(more: &str) -> Result<Scenario, Mistake> {
    Scenario::parse(&format!("nodes = 4\nseconds = 9\n{more}"), Path::new("a.toml"))
}

fn assert_payees_had_everything(bench: &Bench, out: &str) {
    let report = bench.report(out);
    assert_eq!(report["untested"], serde_json::json!([]));
    assert_eq!(report["conditions"]["mirrors"], 3);
    assert!(report["metrics"]["payee_p99_ms"].is_f64(), "{}", report["metrics"]);
}

#[test]
fn mirrors_take_no_load_always_download_and_do_not_count_against_f() {
    let scenario = parse(
        "mirrors = 2
        vote_only = 'all'
        load = [{ name = 'a', tx_per_s = 1, nodes = 'all' }]
        reader = [{ mode = 'payee', topic = 0, signers = '4..6' }]
        event = [{ at = 1, nodes = '3..5', do = 'lie', how = 'bad-chunks' }]",
    )
    .unwrap();
    assert_eq!(scenario.loads[0].nodes, [0, 1, 2, 3]);
    assert_eq!(scenario.readers[0].nodes, [4, 5]);
    assert_eq!(scenario.readers[0].signers, Some(Signers { nodes: vec![4, 5], agree: 2 }));
    assert_eq!(scenario.remarks, [""; 0]);
}

#[test]
fn mistakes_about_mirrors_and_signers_say_what_was_expected() {
    for (more, expected) in [
        ("mirrors = 9", "at most 8"),
        ("mirrors = 1\nload = [{ name = 'a', tx_per_s = 1, nodes = '4' }]", "not only mirrors"),
        ("reader = [{ mode = 'payee', signers = '1' }]", "only with `topic`"),
        (
            "reader = [{ mode = 'payee', topic = 0, signers = '1', agree = 2 }]",
            "number of `signers`",
        ),
    ] {
        let mistake = parse(more).unwrap_err().to_string();
        assert!(mistake.contains(expected), "{mistake}");
    }
}

#[test]
fn payees_read_at_mirrors_while_those_fail() {
    let bench = Bench::new();
    assert_passes(bench.run(&bench.scenario(SCENARIO), "out").spawn().unwrap());
    assert_payees_had_everything(&bench, "out");
}

#[test]
#[ignore = "needs root, iproute2, and a kernel with tbf and ifb"]
fn each_mirror_has_a_machine_of_its_own_on_real_links() {
    let (bench, machines) = (Bench::new(), Machines::new(7));
    machines.run(&bench, &bench.scenario(SCENARIO)).into_iter().for_each(assert_passes);
    let outs = (0..7).map(|index| bench.path(&index.to_string()));
    assert_passes(lab().arg("report").args(outs).spawn().unwrap());
    assert_payees_had_everything(&bench, "0");
}
