//! Loads that go through real gateways, and the checks of what their applications are told.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use tidelog_core::{Payment, Position, Slot, Validity};
use tidelog_lab::clients::envelopes::Envelopes;
use tidelog_lab::clients::traffic::{Label, Traffic};
use tidelog_lab::record::Sum;
use tidelog_lab::scenario::Scenario;

use crate::placed::Machines;
use crate::runs::{Bench, assert_passes, free_ports, lab};

/// A gateway in every kind of place. Two are killed, and two others lose their validator.
const SCENARIO: &str = "nodes = 4
    seconds = 8
    network = { regions = ['a', 'b'], rtt_ms = [[2, 40], [40, 2]] }
    link = [{ mbps = 100 }]
    load = [
        { name = 'member', nodes = '0,1', tx_per_s = 400, topics = 3, via = 'gateway', place = 'member' },
        { name = 'outside', nodes = '1', tx_per_s = 100, topics = 3, via = 'gateway', place = 'outside' },
        { name = 'remote', nodes = '2', tx_per_s = 100, topics = 3, via = 'gateway', remote = true },
        { name = 'pinned', nodes = '3', tx_per_s = 100, topics = 3, via = 'gateway', failover = false },
        { name = 'library', nodes = '3', tx_per_s = 100, topics = 3 },
    ]
    reader = [{ nodes = '2', mode = 'payee', topic = 1 }]
    event = [
        { at = 2, for = 2, nodes = '0,2', do = 'kill-gateway' },
        { at = 5, nodes = '1', do = 'kill' },
    ]";

fn assert_gateways_paid_once(bench: &Bench, outs: &[&str]) {
    let dirs = outs.iter().map(|out| bench.path(out));
    assert_passes(lab().arg("report").args(dirs).spawn().unwrap());
    let report = bench.report(outs[0]);
    assert_eq!(report["untested"], serde_json::json!([]));
    assert!(report["findings"]["saved_stays"]["covered"].to_string().contains("100% after"));
    assert!(report["findings"]["counts_once"]["covered"].to_string().contains("keys of applic"));
    assert!(report["metrics"]["saved_max_ms"].as_f64().unwrap() > 1900.0, "none was killed");
    assert_eq!(report["gateways"]["count"], 5);
    for used in ["rss_mb", "cpu_cores", "disk_mb"] {
        assert!(report["gateways"][used].as_f64().unwrap() > 0.0, "{used}");
    }
    assert_eq!(bench.leftovers(), (0, 0));
}

#[test]
fn gateways_pay_once_through_kills_in_the_model_on_two_machines() {
    let bench = Bench::new();
    let file = bench.scenario(SCENARIO);
    let hosts = [17_000, 18_000].map(|from| format!("localhost:{}", free_ports(from))).join(",");
    let machines = ["0", "1"].map(|index| {
        bench.run(&file, index).args(["--hosts", &hosts, "--index", index]).spawn().unwrap()
    });
    machines.into_iter().for_each(assert_passes);
    assert_gateways_paid_once(&bench, &["0", "1"]);
}

#[test]
#[ignore = "needs root, iproute2 and TUN devices"]
fn gateways_pay_once_through_kills_in_the_kernel() {
    let bench = Bench::new();
    let file = bench.scenario(SCENARIO);
    assert_passes(bench.run(&file, "out").arg("--links=kernel").spawn().unwrap());
    assert_gateways_paid_once(&bench, &["out"]);
}

#[test]
#[ignore = "needs root, iproute2, and a kernel with tbf and ifb"]
fn gateways_pay_once_through_kills_on_real_machines() {
    let (bench, machines) = (Bench::new(), Machines::new(4));
    machines.run(&bench, &bench.scenario(SCENARIO)).into_iter().for_each(assert_passes);
    assert_gateways_paid_once(&bench, &["0", "1", "2", "3"]);
}

#[test]
fn a_gateway_that_forgets_its_keys_is_caught_paying_twice() {
    // The lab runs the `tidelog` that lies beside it. This one empties the outbox at every start.
    let (real_lab, bench) = (Path::new(env!("CARGO_BIN_EXE_tidelog-lab")), Bench::new());
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [lab, tidelog] = ["tidelog-lab", "tidelog"].map(|name| programs.path().join(name));
    let forgetful = format!(
        "#!/bin/sh
        case \"$*\" in gateway*--new) ;; gateway*) rm -r {}/*/gateway*/outbox; new=--new ;; esac
        exec {} \"$@\" $new",
        bench.path("data").display(),
        real_lab.with_file_name("tidelog").display()
    );
    fs::hard_link(real_lab, &lab).unwrap();
    fs::write(&tidelog, forgetful).unwrap();
    fs::set_permissions(&tidelog, fs::Permissions::from_mode(0o755)).unwrap();

    // Over such distances, some payments are always on their way when the gateway is killed.
    let file = bench.scenario(
        "nodes = 4
        seconds = 8
        network = { regions = ['far'], rtt_ms = [[100]] }
        load = [{ name = 'a', nodes = '0', tx_per_s = 500, topics = 1, via = 'gateway' }]
        event = [{ at = 3, for = 0.1, every = 2, nodes = '0', do = 'kill-gateway' }]",
    );
    let output = Command::new(lab).args(bench.run(&file, "out").get_args()).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", String::from_utf8_lossy(&output.stderr));
    let report = bench.report("out");
    assert_eq!(report["promises"]["counts_once"], false);
    assert_eq!(report["promises"]["saved_stays"], true);
}

fn parse(more: &str) -> Result<Scenario, String> {
    let text = format!("nodes = 4\nseconds = 9\n[[load]]\nname = 'a'\ntx_per_s = 1\n{more}");
    Scenario::parse(&text, Path::new("a.toml")).map_err(|mistake| mistake.to_string())
}

#[test]
fn only_a_second_envelope_or_a_second_key_that_counts_is_a_double_payment() {
    let traffic = Traffic::new(&parse("topics = 1\nvia = 'gateway'").unwrap());
    // Each copy is given by how often its payment had expired, its head, and its slot.
    let doubled = |copies: &[(u16, u64, u64)]| {
        let mut envelopes = Envelopes::default();
        for &(expiries, head, slot) in copies {
            let key = traffic.key(Label { client: 0, number: 7, due_ms: 9 }, expiries);
            let validity = Validity::after(Slot(head), 10);
            let copy = Payment::new(validity, key.as_bytes(), ["topic"], b"data").unwrap();
            let position = Position { slot: Slot(slot), index: 0 };
            envelopes.take(&traffic, position, &copy, validity.contains(position.slot));
        }
        envelopes.found.doubled
    };
    assert_eq!(doubled(&[(0, 0, 1), (0, 0, 2), (0, 0, 50)]), 0, "copies of one envelope");
    assert_eq!(doubled(&[(0, 0, 50), (1, 50, 51), (1, 50, 52)]), 0, "a new key after an expiry");
    assert_eq!(doubled(&[(0, 0, 1), (0, 1, 2)]), 1, "two envelopes");
    assert_eq!(doubled(&[(0, 0, 50), (0, 50, 51)]), 1, "two envelopes, of which one expired");
    assert_eq!(doubled(&[(0, 0, 1), (1, 50, 51)]), 1, "an expiry that was not true");
}

#[test]
fn an_answer_matches_only_a_valid_copy_of_its_payment_at_its_position() {
    let (key, position) = ([b'k'; 32], Position { slot: Slot(5), index: 2 });
    let answer = Sum::of_answer(position, &key, ["topic"].into_iter(), b"data");
    let matches = |position, head, key: &[u8], topic: &[u8], data: &[u8]| {
        let topics = [topic, b"\xffthe gateway's"];
        let copy = Payment::new(Validity::after(Slot(head), 10), key, topics, data).unwrap();
        Sum::as_submitted(position, copy.bytes()) == answer
    };
    assert!(matches(position, 0, &key, b"topic", b"data"));
    assert!(!matches(Position { index: 3, ..position }, 0, &key, b"topic", b"data"));
    assert!(!matches(position, 20, &key, b"topic", b"data"));
    assert!(!matches(position, 0, &[b'x'; 32], b"topic", b"data"));
    assert!(!matches(position, 0, &key, b"other", b"data"));
    assert!(!matches(position, 0, &key, b"topic", b"other"));
}

#[test]
fn keys_for_gateways_that_would_have_no_effect_are_mistakes() {
    for (more, expected) in [
        ("via = 'gateway'", "expected `topics`"),
        ("via = 'gateway'\ntopics = 1\nresent_share = 0.5", "decides those itself"),
        ("[[event]]\nat = 1\nnodes = '0'\ndo = 'kill-gateway'", "expected a load with via"),
    ] {
        let mistake = parse(more).unwrap_err();
        assert!(mistake.contains(expected), "{mistake}");
    }
}
