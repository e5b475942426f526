//! What the README tells a newcomer to type, on a cluster where nothing goes wrong.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::gateway::harness::{App, position};
use crate::harness::{Cluster, Process, until};

/// Starts `tidelog dev`, and waits until it has said what to type next.
fn dev(cluster: &Cluster) -> Process {
    let mut command = cluster.command(&["dev", "--base-port", &cluster.client_port(0).to_string()]);
    let mut dev = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Ctrl-C stops them")));
    drop(said);
    dev
}

fn serves(cluster: &Cluster, node: usize) -> bool {
    TcpStream::connect(("127.0.0.1", cluster.client_port(node))).is_ok()
}

#[test]
fn the_version_and_a_metric_name_the_release_and_its_commit() {
    let (version, commit) = (env!("CARGO_PKG_VERSION"), env!("TIDELOG_BUILT_COMMIT"));
    let cluster = Cluster::running(4);
    assert_eq!(cluster.ok(&["--version"]).trim(), format!("tidelog {version} ({commit})"));
    let sample = format!(r#"tidelog_build_info{{version="{version}",commit="{commit}"}} 1"#);
    until("the metric is served", || cluster.has_metric(0, &sample));
}

#[test]
fn dev_runs_a_cluster_stops_it_and_reopens_it() {
    let cluster = Cluster::empty(4);
    let first = dev(&cluster);
    let payment = cluster.submit(0, "pay alice 10");
    assert!(first.terminate().success());
    assert!(!(0..4).any(|node| serves(&cluster, node)));

    let _second = dev(&cluster);
    assert_eq!(cluster.log(3), [payment]);
}

#[tokio::test]
async fn dev_starts_a_gateway_that_keeps_its_keys_and_does_not_outlive_it() {
    let cluster = Cluster::empty(4);
    let (app, mut answers) =
        (App::at(format!("http://127.0.0.1:{}", cluster.spare_port())), vec![]);
    for _ in 0..2 {
        let dev = dev(&cluster);
        answers.push(app.pay("invoice-1", "", "pay alice 10").await);
        drop(dev);
        let ports = cluster.client_port(0)..=cluster.spare_port();
        let is_closed = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        until("all ports are closed", || ports.clone().all(is_closed));
        let folders =
            (0..4).map(|it| cluster.data(it)).chain([cluster.path(".tidelog/dev-gateway")]);
        let is_free = |folder| std::fs::File::open(folder).unwrap().try_lock().is_ok();
        until("all have let go of their folders", || folders.clone().all(is_free));
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn the_gateway_of_dev_knows_its_keys_after_its_folder_is_lost() {
    let cluster = Cluster::created(4);
    let app = App::at(format!("http://127.0.0.1:{}", cluster.spare_port()));
    let first = dev(&cluster);
    let paid = position(&app.pay("invoice-1", "", "pay alice 10").await);
    assert!(first.terminate().success());

    fs::remove_dir_all(cluster.path(".tidelog/dev-gateway")).unwrap();
    let _second = dev(&cluster);
    assert_eq!(position(&app.pay("invoice-1", "", "pay alice 10").await), paid);
    assert_eq!(cluster.log(0).len(), 1);
}

#[tokio::test]
async fn the_first_dev_gets_a_gateway_although_a_client_submits_while_it_starts() {
    let cluster = Cluster::created(4);
    let mut command = cluster.command(&["dev"]);
    let dev = Process(command.stdout(Stdio::null()).spawn().unwrap());
    let signal = |signal| kill_process(Pid::from_child(&dev.0), signal).unwrap();
    // It is held up once its validators are started, so that the client always comes first.
    until("the last validator is started", || cluster.path(".tidelog/node-3.pid").exists());
    signal(Signal::STOP);
    until("all validators serve", || (0..4).all(|node| serves(&cluster, node)));
    cluster.submit(0, "early");
    signal(Signal::CONT);

    until("the gateway serves", || TcpStream::connect(("127.0.0.1", cluster.spare_port())).is_ok());
    let app = App::at(format!("http://127.0.0.1:{}", cluster.spare_port()));
    position(&app.pay("invoice-1", "", "pay alice 10").await);
}

#[test]
fn dev_starts_a_gateway_on_a_folder_that_a_killed_first_dev_has_only_begun() {
    let cluster = Cluster::created(4);
    std::fs::create_dir(cluster.path(".tidelog/dev-gateway")).unwrap();
    let mut dev = Process(cluster.command(&["dev"]).stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let greeting: Vec<_> = lines.take_while(|line| !line.contains("Ctrl-C")).collect();
    assert!(greeting.iter().any(|line| line.contains("The gateway serves")), "{greeting:?}");
    // Only with a key is it a payment.
    assert!(
        greeting.iter().any(|it| it.contains(" submit ") && it.contains("--key")),
        "{greeting:?}"
    );
}

#[test]
fn a_gateway_that_is_asked_for_json_prints_nothing_else() {
    let cluster = Cluster::running(4);
    let listen = format!("127.0.0.1:{}", cluster.spare_port());
    let mut command = cluster.command(&["gateway", "--json", "--listen", &listen]);
    let mut gateway = Process(command.stdout(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(gateway.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let said: Value = serde_json::from_str(&said).unwrap();
    assert_eq!(said, json!({ "serves_at": format!("http://{listen}") }));
}

#[test]
fn validators_do_not_outlive_a_dev_that_is_killed() {
    let cluster = Cluster::empty(4);
    drop(dev(&cluster));
    until("all validators are gone", || !(0..4).any(|node| serves(&cluster, node)));
}

#[test]
fn a_receipt_proves_its_own_bytes_and_position_in_its_own_cluster_offline() {
    let mut cluster = Cluster::running(4);
    let said = cluster.ok(&["submit", "pay alice 10", "--receipt", "r.json"]);
    assert!(said.starts_with("saved at ") && said.contains(" of 4 acks in "), "{said}");
    (0..4).for_each(|node| cluster.kill(node));
    assert!(cluster.ok(&["verify", "r.json"]).contains("pay alice 10"));

    let receipt: Value =
        serde_json::from_slice(&fs::read(cluster.path("r.json")).unwrap()).unwrap();
    for (key, forged) in [("slot", json!(99)), ("index", json!(1)), ("transaction", json!("aGk="))]
    {
        let mut receipt = receipt.clone();
        receipt[key] = forged;
        fs::write(cluster.path("forged.json"), receipt.to_string()).unwrap();
        assert!(cluster.refusal(&["verify", "forged.json"]).contains("does not prove"));
    }
    cluster.ok(&["dev", "--no-run", "--dir", "other"]);
    let elsewhere = cluster.refusal(&["verify", "r.json", "--cluster", "other/cluster.toml"]);
    assert!(elsewhere.contains("does not prove"));
    assert!(cluster.refusal(&["verify", "-"]).contains("it is empty"));
}

#[test]
fn every_validator_of_five_reads_the_same_log_and_has_nothing_to_complain_of() {
    let mut cluster = Cluster::running(5);
    let saved: Vec<_> = (0..5).map(|node| cluster.submit(node, &format!("from {node}"))).collect();
    for node in 0..5 {
        assert_eq!(cluster.log(node), saved);
    }
    let second = saved[1].split(' ').next().unwrap();
    let two = cluster.ok(&["read", "--from", second, "--limit", "2"]);
    assert_eq!(two.lines().collect::<Vec<_>>(), saved[1..3]);
    assert_eq!(cluster.ok(&["status"]).matches("voting").count(), 5);

    // From the second stop on there is no quorum, and those that still run may rightly say so.
    assert!(cluster.terminate(0).success());
    let with_quorum = Vec::from_iter((0..5).map(|node| cluster.logged(node).lines().count()));
    (1..5).for_each(|node| assert!(cluster.terminate(node).success()));
    for (node, with_quorum) in with_quorum.into_iter().enumerate() {
        let logged = cluster.logged(node);
        for (nth, line) in logged.lines().enumerate() {
            let is_due = node > 1 && nth >= with_quorum && line.contains("it needs a quorum of 4");
            assert!(is_due || !line.contains("WARN") && !line.contains("ERROR"), "{logged}");
        }
    }
}

#[test]
fn each_line_of_a_long_file_is_saved_once_with_a_receipt() {
    let cluster = Cluster::running(4);
    let lines: BTreeSet<_> = (0..2000).map(|number| format!("payment {number}")).collect();
    let input = Vec::from_iter(lines.clone()).join("\n\n");
    let args = ["submit", "--lines", "-", "--receipt", "all.json", "--no-failover"];
    assert!(cluster.piped(&args, input.as_bytes()).starts_with("saved 2000 transactions"));

    let log = cluster.log(2);
    let read: BTreeSet<_> =
        log.iter().map(|entry| entry.split_once(' ').unwrap().1.into()).collect();
    assert_eq!((log.len(), read), (2000, lines));
    assert_eq!(cluster.ok(&["verify", "all.json"]).lines().count(), 2000);
}

#[test]
fn a_follower_sees_what_comes_later_and_binary_data_stays_on_one_line() {
    let cluster = Cluster::running(4);
    let mut follow = cluster.command(&["read", "--follow", "--node", "3"]);
    let mut follower = Process(follow.stdout(Stdio::piped()).spawn().unwrap());
    let mut seen = BufReader::new(follower.0.stdout.take().unwrap()).lines().map(Result::unwrap);

    assert_eq!(Some(cluster.submit(1, "pay bob 5")), seen.next());
    cluster.piped(&["submit", "-"], b"two\nlines");
    assert!(seen.next().unwrap().ends_with(" base64:dHdvCmxpbmVz"));
    for (text, printed) in [("a\u{2028}b", " base64:YeKAqGI="), ("a\u{2029}b", " base64:YeKAqWI=")]
    {
        cluster.piped(&["submit", "-"], text.as_bytes());
        assert!(seen.next().unwrap().ends_with(printed));
    }
}

#[test]
fn the_largest_transaction_is_saved_and_a_larger_or_empty_one_is_refused() {
    let cluster = Cluster::running(4);
    fs::write(cluster.path("largest"), vec![b'x'; 1_000_000]).unwrap();
    fs::write(cluster.path("larger"), vec![b'x'; 1_000_001]).unwrap();
    cluster.ok(&["submit", "--file", "largest", "--receipt", "r.json"]);
    cluster.ok(&["verify", "r.json"]);
    assert!(cluster.refusal(&["submit", "--file", "larger"]).contains("at most 1000000 bytes"));
    assert!(cluster.refusal(&["submit", ""]).contains("this has 0"));
    assert_eq!(cluster.log(1).len(), 1);
}

#[test]
fn completions_know_the_commands() {
    assert!(Cluster::empty(0).ok(&["completions", "bash"]).contains("--no-run"));
}

#[test]
fn receipts_reach_a_descriptor_and_their_file_becomes_private() {
    use std::os::unix::fs::PermissionsExt;
    let cluster = Cluster::running(4);
    let path = cluster.path("receipts");
    fs::write(cluster.path("lines"), "one\ntwo\nthree\n").unwrap();
    fs::write(&path, "an older receipt\n").unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    let mut submit = cluster.command(&["submit", "--lines", "lines", "--receipt", "/dev/stdin"]);
    assert!(submit.stdin(fs::File::open(&path).unwrap()).output().unwrap().status.success());
    assert_eq!(cluster.ok(&["verify", "receipts"]).lines().count(), 3);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn a_confirmation_of_the_clock_follows_no_link_in_the_data_folder() {
    let cluster = Cluster::running(4);
    fs::write(cluster.path("other"), "untouched").unwrap();
    std::os::unix::fs::symlink(cluster.path("other"), cluster.data(0).join("clock-confirmed"))
        .unwrap();
    cluster.ok(&["clock", "confirm", "--config", &cluster.config(0)]);
    assert_eq!(fs::read_to_string(cluster.path("other")).unwrap(), "untouched");
}
