//! Loads that go through real gateways, and the checks of what their applications are told.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use tidelog_core::{Account, Envelope, Position, Slot, SlotKind, SlotTime};
use tidelog_lab::clients::keys::KeyChecker;
use tidelog_lab::clients::traffic::{Label, Traffic};
use tidelog_lab::record::{Purpose, Sum};
use tidelog_lab::scenario::Scenario;

use crate::made_up::MadeUp;
use crate::placed::Machines;
use crate::runs::{Bench, assert_passes, claim_hosts, lab};

/// A gateway in every kind of place. Two are killed, and two others lose their validator.
const SCENARIO: &str = "nodes = 4
    seconds = 8
    network = { regions = ['a', 'b'], rtt_ms = [[2, 40], [40, 2]] }
    link = [{ mbps = 100 }]
    load = [
        { name = 'member', nodes = '0,1', tx_per_s = 400, topics = 3, place = 'member' },
        { name = 'outside', nodes = '1', tx_per_s = 100, topics = 3, place = 'outside' },
        { name = 'remote', nodes = '2', tx_per_s = 100, topics = 3, remote = true },
        { name = 'pinned', nodes = '3', tx_per_s = 100, topics = 3, failover = false },
        { name = 'library', nodes = '3', tx_per_s = 100 },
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
    let (_claim, hosts) = claim_hosts(2);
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

/// Runs `scenario` with a `tidelog` that first runs the shell commands `before` if it is a gateway. They
/// find its own folder in `$own`, and the folder of all gateways in `$all`.
fn run_tampered(bench: &Bench, scenario: &str, before: &str) -> Option<i32> {
    // The lab runs the `tidelog` that lies beside it.
    let real_lab = Path::new(env!("CARGO_BIN_EXE_tidelog-lab"));
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [lab, tidelog] = ["tidelog-lab", "tidelog"].map(|name| programs.path().join(name));
    let script = format!(
        "#!/bin/sh
        if [ $1 = gateway ]; then own=$(dirname $3); all=$(dirname $own); {before}; fi
        exec {} \"$@\"",
        real_lab.with_file_name("tidelog").display()
    );
    fs::hard_link(real_lab, &lab).unwrap();
    fs::write(&tidelog, script).unwrap();
    fs::set_permissions(&tidelog, fs::Permissions::from_mode(0o755)).unwrap();
    let run = bench.run(&bench.scenario(scenario), "out");
    Command::new(lab).args(run.get_args()).status().unwrap().code()
}

#[test]
fn a_gateway_that_loses_its_folder_at_every_kill_pays_once() {
    // Over such distances, some payments are always on their way when the gateway is killed.
    let scenario = "nodes = 4
        seconds = 8
        network = { regions = ['far'], rtt_ms = [[100]] }
        load = [{ name = 'a', nodes = '0', tx_per_s = 500, topics = 1, resent_share = 0.2 }]
        event = [{ at = 3, for = 0.1, every = 2, nodes = '0', do = 'kill-gateway' }]";
    let bench = Bench::new();
    assert_eq!(run_tampered(&bench, scenario, "rm -rf $own/outbox"), Some(0));
    assert_eq!(bench.report("out")["promises"]["counts_once"], true);
}

#[test]
fn gateways_that_pay_from_each_others_accounts_are_caught() {
    let scenario = "nodes = 4
        seconds = 3
        load = [{ name = 'a', nodes = '0,1', tx_per_s = 200, topics = 1 }]";
    let swap = "other=$(ls $all/gateway*/payer.key | grep -v $own/)
        set -- $(echo \"$@\" | sed s,$own/payer.key,$other,)";
    let bench = Bench::new();
    assert_eq!(run_tampered(&bench, scenario, swap), Some(1));
    let finding = bench.report("out")["findings"]["counts_once"].to_string();
    assert!(finding.contains("under another payer"), "{finding}");
}

fn parse(more: &str) -> Result<Scenario, String> {
    let text = format!("nodes = 4\nseconds = 9\n[[load]]\nname = 'a'\ntx_per_s = 1\n{more}");
    Scenario::parse(&text, Path::new("a.toml")).map_err(|mistake| mistake.to_string())
}

#[test]
fn a_key_may_count_only_once_and_only_for_its_own_account() {
    let traffic = Traffic::new(&parse("topics = 1").unwrap());
    let key = |client, number| traffic.key(Label { client, number, due_ms: 9 });
    let judge = |counted: &[(u16, String)]| {
        let mut checker = KeyChecker::default();
        for (slot, (account, key)) in (0..).map(Slot).zip(counted) {
            checker.take(&traffic, Position { slot, index: 0 }, Account(*account), key.as_bytes());
        }
        let mut run = MadeUp::with("topics = 1");
        let reference = run.reading(0, Purpose::Follow);
        (reference.passed_over, reference.keys) = (Some(0), checker.found);
        run.verdict().promises.counts_once.unwrap()
    };
    assert_eq!(judge(&[(0, key(0, 7)), (0, key(0, 8)), (1, key(1, 7))]), Some(true));
    assert_eq!(judge(&[(0, key(0, 7)), (0, key(0, 7))]), Some(false), "twice");
    assert_eq!(judge(&[(1, key(0, 7))]), Some(false), "under another payer");
    assert_eq!(judge(&[(0, key(0, 7)), (0, "invented".into())]), Some(false), "never sent");
}

#[test]
fn an_answer_matches_only_its_payment_at_its_position_where_it_counts_for_its_account() {
    let (position, own) = (Position { slot: Slot(5), index: 2 }, SlotKind::Counted(Account(3)));
    let answer =
        Sum::of_payment(position, Account(3), b"key", [&b"topic"[..]].into_iter(), b"data");
    let matches = |position, kind, key: &[u8], topic: &[u8], data: &[u8]| {
        let envelope = Envelope::payment(key, [topic], data).unwrap();
        Sum::as_submitted(position, kind, SlotTime::Unknown, envelope.bytes()) == answer
    };
    assert!(matches(position, own, b"key", b"topic", b"data"));
    assert!(!matches(Position { index: 3, ..position }, own, b"key", b"topic", b"data"));
    for kind in [SlotKind::Stale, SlotKind::Plain, SlotKind::Counted(Account(4))] {
        assert!(!matches(position, kind, b"key", b"topic", b"data"));
    }
    assert!(!matches(position, own, b"other", b"topic", b"data"));
    assert!(!matches(position, own, b"key", b"other", b"data"));
    assert!(!matches(position, own, b"key", b"topic", b"other"));
}

#[test]
fn keys_for_gateways_that_would_have_no_effect_are_mistakes() {
    for (more, expected) in [
        ("via = 'gateway'", "expected `topics`"),
        ("via = 'library'\ntopics = 1", "only gateways send payments"),
        ("[[event]]\nat = 1\nnodes = '0'\ndo = 'kill-gateway'", "expected a load with `topics`"),
    ] {
        let mistake = parse(more).unwrap_err();
        assert!(mistake.contains(expected), "{mistake}");
    }
}
