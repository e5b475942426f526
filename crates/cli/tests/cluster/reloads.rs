//! SIGHUP. No validator is restarted unless the story says so.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use rustix::process::Signal;
use tidelog_core::Digest;

use crate::harness::{Cluster, Process, until};

const NODE_0: &str = ".tidelog/node-0/node.toml";
const CLUSTER_FILE: &str = ".tidelog/cluster.toml";

/// Sends SIGHUP, and waits for the log to say `outcome` once more.
fn reload(cluster: &Cluster, node: usize, outcome: &str) {
    let times = || cluster.logged(node).matches(outcome).count();
    let before = times();
    cluster.signal(node, Signal::HUP);
    until("the reload is logged", || times() > before);
}

/// Gives validator 0 a new certificate and one client, whose files are `name.pem` and `name.token`.
fn lock(cluster: &Cluster, unlocked: &str, name: &str) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let hash = Digest::of(name.as_bytes());
    let port = format!(
        "[port]\ncertificate = 'port.pem'\nkey = 'port.key'\n\
         [[port.clients]]\nname = 'firm'\ntoken_sha256 = '{hash}'\nrights = ['submit']\n"
    );
    let files = [
        (format!("{name}.pem"), made.cert.pem()),
        (format!("{name}.token"), name.into()),
        (".tidelog/node-0/port.pem".into(), made.cert.pem()),
        (".tidelog/node-0/port.key".into(), made.signing_key.serialize_pem()),
        (NODE_0.into(), format!("{unlocked}\n{port}")),
    ];
    files.iter().for_each(|(name, text)| fs::write(cluster.path(name), text).unwrap());
}

#[test]
fn a_new_token_and_certificate_replace_the_old_and_a_broken_key_changes_nothing() {
    let mut cluster = Cluster::created(4);
    let unlocked = fs::read_to_string(cluster.path(NODE_0)).unwrap();
    let address = format!("://127.0.0.1:{}", cluster.client_port(0));
    cluster.edit(CLUSTER_FILE, &format!("http{address}"), &format!("https{address}"));
    lock(&cluster, &unlocked, "old");
    cluster.start(0);
    let admits = |certificate: &str, token: &str| {
        let (ca, token) = (format!("{certificate}.pem"), format!("{token}.token"));
        let args = ["status", "--json", "--node", "0", "--ca", &ca, "--token-file", &token];
        String::from_utf8(cluster.run(&args, b"").stdout).unwrap().contains("\"starting\"")
    };
    until("it answers", || admits("old", "old"));

    lock(&cluster, &unlocked, "new");
    reload(&cluster, 0, "reloaded the clients");
    assert!(admits("new", "new") && !admits("new", "old") && !admits("old", "new"));

    lock(&cluster, &unlocked, "broken");
    fs::write(cluster.path(".tidelog/node-0/port.key"), "half a key").unwrap();
    reload(&cluster, 0, "refused to reload");
    assert!(cluster.logged(0).contains("port.key"));
    assert!(admits("new", "new") && !admits("new", "broken"));
}

#[test]
fn a_validator_whose_certificate_has_expired_still_votes_and_says_so_until_it_is_renewed() {
    let mut cluster = Cluster::created(4);
    let unlocked = fs::read_to_string(cluster.path(NODE_0)).unwrap();
    lock(&cluster, &unlocked, "old");
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = fs::read_to_string(cluster.path(".tidelog/node-0/port.key")).unwrap();
    let expired = params.self_signed(&rcgen::KeyPair::from_pem(&key).unwrap()).unwrap();
    fs::write(cluster.path(".tidelog/node-0/port.pem"), expired.pem()).unwrap();

    (0..4).for_each(|node| cluster.start(node));
    until("it complains", || cluster.logged(0).contains("`port.certificate`, which has expired"));
    until("all vote", || (0..4).all(|node| cluster.logged(node).contains("voting")));
    cluster.kill(3);
    cluster.submit(1, "this needs the vote of validator 0");

    // The list of clients can still be changed.
    cluster.edit(NODE_0, "name = 'firm'", "name = 'renamed'");
    reload(&cluster, 0, "reloaded the clients");
    lock(&cluster, &unlocked, "new");
    reload(&cluster, 0, "can accept `port.certificate` again");
}

#[test]
fn a_moved_validator_is_reached_again_whichever_side_dials() {
    let mut cluster = Cluster::running(4);
    // Validators 0 and 1 dial it, and it dials validator 3.
    cluster.kill(2);
    let [old, new] = [cluster.peer_port(2), cluster.spare_port()].map(|port| format!(":{port}\""));
    cluster.edit(CLUSTER_FILE, &old, &new);
    cluster.edit(".tidelog/node-2/node.toml", &old, &new);
    cluster.start(2);
    until("it has reached validator 3", || cluster.status(2)["peers"] == 1);

    (0..2).for_each(|node| reload(&cluster, node, "reloaded the clients"));
    until("it has all its peers", || cluster.status(2)["peers"] == 3);
    cluster.until_voting(2);
    let payment = cluster.submit(2, "pay alice 10");
    assert_eq!(cluster.log(0), [payment]);
}

#[test]
fn what_a_reload_cannot_apply_shows_in_the_log_and_the_metrics() {
    let cluster = Cluster::running(4);
    let shows = |outcome: &str, count: u8, alarm: u8| {
        let counter = format!("tidelog_reloads_total{{outcome=\"{outcome}\"}} {count}");
        until(&counter, || cluster.has_metric(0, &counter));
        until("the alarm follows", || cluster.has_metric(0, &format!("tidelog_alarm {alarm}")));
    };
    let original = fs::read_to_string(cluster.path(NODE_0)).unwrap();

    cluster.edit(NODE_0, "chunk_store_mb", "chunk_store");
    reload(&cluster, 0, "unknown field `chunk_store`");
    shows("refused", 1, 1);

    fs::write(cluster.path(NODE_0), original.replace("node.key", "../node-1/node.key")).unwrap();
    reload(&cluster, 0, "another validator");
    shows("refused", 2, 1);

    fs::write(cluster.path(NODE_0), format!("{original}[ordering]\nview_timeout_ms = 900\n"))
        .unwrap();
    cluster.edit(CLUSTER_FILE, "batches_per_s = 100", "batches_per_s = 99");
    reload(&cluster, 0, "needs a restart for the change to `ordering`, `quota`");
    shows("needs_restart", 1, 1);

    fs::write(cluster.path(NODE_0), original).unwrap();
    cluster.edit(CLUSTER_FILE, "batches_per_s = 99", "batches_per_s = 100");
    reload(&cluster, 0, "reloaded the clients");
    shows("applied", 1, 0);
    cluster.submit(0, "pay alice 10");
}

#[test]
fn another_path_of_the_key_or_the_cluster_file_needs_a_restart() {
    let cluster = Cluster::running(4);
    for (old, new) in [("node.key", "moved.key"), ("../cluster.toml", "moved.toml")] {
        let beside = |name| cluster.path(NODE_0).with_file_name(name);
        fs::copy(beside(old), beside(new)).unwrap();
        cluster.edit(NODE_0, old, new);
    }
    reload(&cluster, 0, "reloaded");
    assert!(cluster.logged(0).contains("needs a restart for the change to `cluster`, `key`"));
}

#[test]
fn a_reload_takes_a_new_name_until_the_first_charter_and_then_refuses_one() {
    let cluster = Cluster::running(4);
    cluster.edit(CLUSTER_FILE, "\"node-2\"", "\"early\"");
    reload(&cluster, 0, "reloaded the clients");
    cluster.change_charter(&[]);
    until("it has the charter", || cluster.data(0).join("handovers").exists());

    cluster.edit(CLUSTER_FILE, "\"early\"", "\"late\"");
    reload(&cluster, 0, "names are now the charter's");
    cluster.edit(CLUSTER_FILE, "\"late\"", "\"early\"");
    reload(&cluster, 0, "reloaded the clients");
}

#[test]
fn a_signal_that_comes_while_the_configuration_is_read_is_kept_for_later() {
    let mut cluster = Cluster::created(4);
    let (path, copy) = (cluster.path(NODE_0), cluster.path("node.toml"));
    fs::rename(&path, &copy).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    cluster.start(0);
    // This returns once the validator has opened the pipe, where it then waits.
    let mut pipe = File::options().write(true).open(&path).unwrap();
    cluster.signal(0, Signal::HUP);
    fs::rename(&copy, &path).unwrap();
    pipe.write_all(&fs::read(&path).unwrap()).unwrap();
    drop(pipe);
    until("it has reloaded", || cluster.logged(0).contains("reloaded the clients"));
}

#[test]
fn dev_passes_the_signal_on_and_goes_on() {
    let cluster = Cluster::created(4);
    let mut command = cluster.command(&["dev"]);
    let mut dev = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let mut greeting = BufReader::new(dev.0.stdout.take().unwrap());
    greeting.read_line(&mut String::new()).unwrap();
    dev.signal(Signal::HUP);
    for node in 0..4 {
        until("each has reloaded", || cluster.status(node)["reloads"]["applied"] == 1);
    }
    assert!(dev.terminate().success());
}

/// A denial alone would say that nothing was submitted, and its reader would pay again.
#[test]
fn what_is_under_way_when_access_is_withdrawn_has_an_unknown_outcome() {
    let mut cluster = Cluster::running(4);
    let plain = ["submit", "--via", "0", "--timeout", "600", "pay alice 10"];
    let lines = ["submit", "--via", "0", "--timeout", "600", "--lines", "lines"];
    fs::write(cluster.path("lines"), "pay bob 10\n").unwrap();
    (2..4).for_each(|node| cluster.kill(node));
    let under_way = [("plain", &plain[..]), ("from-lines", &lines[..])].map(|(name, args)| {
        let said = File::create(cluster.path(name)).unwrap();
        (name, Process(cluster.command(args).stderr(said).spawn().unwrap()))
    });
    let both = "tidelog_transactions_total{outcome=\"accepted\"} 2";
    until("both have arrived", || cluster.has_metric(0, both));

    let hash = Digest::of(b"new");
    let client =
        format!("[[port.clients]]\nname = 'firm'\ntoken_sha256 = '{hash}'\nrights = ['submit']");
    cluster.edit(NODE_0, "[listen]", &format!("{client}\n[listen]"));
    reload(&cluster, 0, "reloaded the clients");
    for (name, mut process) in under_way {
        until("it ends", || process.0.try_wait().unwrap().is_some());
        let said = fs::read_to_string(cluster.path(name)).unwrap();
        assert!(said.contains("outcome is unknown") && said.contains("denies access"), "{said}");
    }
    let said = cluster.refusal(&plain);
    assert!(said.contains("denies access") && !said.contains("unknown"), "{said}");
}
