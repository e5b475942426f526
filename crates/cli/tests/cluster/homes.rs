//! Which validator a command turns to, whatever the others are called, and whoever is down when it starts.

use std::fs::{self, File};
use std::time::Instant;

use rustix::process::Signal;
use tidelog_core::Digest;

use crate::gateway::harness::{App, insist, logged, send, start};
use crate::harness::{Cluster, Process, TIMEOUT, until};

const CLUSTER_FILE: &str = ".tidelog/cluster.toml";
const IDENTITY: [&str; 4] = ["--identity", "identity.pem", "--ca", "port.pem"];
const BOTH: &str = "'submit', 'read'";

#[test]
fn a_word_that_fits_two_validators_names_neither() {
    let cluster = Cluster::running(4);
    for (old, new) in [("node-0", "3"), ("node-1", "twin"), ("node-2", "twin")] {
        cluster.edit(CLUSTER_FILE, old, new);
    }
    for (via, both) in [("3", "0 and 3"), ("twin", "1 and 2")] {
        let refusal = cluster.refusal(&["read", "--via", via]);
        assert!(refusal.contains(both), "{refusal}");
    }
    cluster.ok(&["read", "--via", "node-3"]);
    cluster.edit(CLUSTER_FILE, "name = \"3\"", "name = \"0\"");
    cluster.ok(&["read", "--via", "0"]);
}

#[test]
fn a_validator_whose_address_is_of_no_use_is_only_unreachable() {
    let cluster = Cluster::running(4);
    let port = rcgen::generate_simple_self_signed(["port.example".into()]).unwrap();
    fs::write(cluster.path("port.pem"), port.cert.pem()).unwrap();
    let mut address = format!("http://127.0.0.1:{}", cluster.client_port(0));
    for odd in ["https://cheat..example:7400", "https://cheat::7400", "http://[cheat:7400"] {
        cluster.edit(CLUSTER_FILE, &address, odd);
        address = odd.into();
        let ok = |args: &[&str]| cluster.ok(&[args, &["--ca", "port.pem"]].concat());
        ok(&["submit", odd, "--timeout", "120"]);
        ok(&["read", "--via", "1"]);
        ok(&["read"]);
        ok(&["status"]);
        let refusal = cluster.refusal(&["read", "--follow", "--via", "0", "--ca", "port.pem"]);
        assert!(refusal.contains(odd), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_and_a_follower_start_while_their_url_does_not_answer() {
    let mut cluster = Cluster::created(4);
    let url = format!("http://localhost:{}", cluster.client_port(2));
    let (_gateway, app) = start(&cluster, &["--via", &url]);
    let output = File::create(cluster.path("followed")).unwrap();
    let mut follower = cluster.command(&["read", "--follow", "--via", &url]);
    follower.stderr(output.try_clone().unwrap()).stdout(output);
    let _follower = Process(follower.spawn().unwrap());
    let followed = cluster.path("followed");
    let has_said = |text| fs::read_to_string(&followed).unwrap().contains(text);
    until("it has tried", || has_said(url.as_str()));
    assert!(cluster.refusal(&["read", "--via", &url]).contains("cannot use"));

    cluster.start_all();
    app.pay("invoice", "", "pay alice 10").await;
    until("it follows", || has_said("pay alice 10"));
}

/// A cluster with TLS, whose validators give `identity.pem` these `rights`, or do not know it.
/// They admit nobody by a key of the charter.
fn locked(rights: [Option<&str>; 4]) -> Cluster {
    let cluster = Cluster::created(4);
    let certify = || rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (port, identity) = (certify(), certify());
    let (pem, key) = (cluster.path("port.pem"), cluster.path("port.key"));
    fs::write(&pem, port.cert.pem()).unwrap();
    fs::write(&key, port.signing_key.serialize_pem()).unwrap();
    let both = identity.cert.pem() + &identity.signing_key.serialize_pem();
    fs::write(cluster.path("identity.pem"), both).unwrap();
    for (node, rights) in rights.into_iter().enumerate() {
        let address = format!("://127.0.0.1:{}", cluster.client_port(node));
        cluster.edit(CLUSTER_FILE, &format!("http{address}"), &format!("https{address}"));
        let hash = Digest::of(if rights.is_some() { identity.cert.der() } else { port.cert.der() });
        let rights = rights.unwrap_or(BOTH);
        let locked = format!(
            "[port]\ncertificate = {pem:?}\nkey = {key:?}\n[[port.clients]]\nname = 'gateway'\n\
             certificate_sha256 = '{hash}'\nrights = [{rights}]\n\
             [[port.clients]]\nname = '*'\ncharter_keys = true\nrights = []\n[listen]"
        );
        cluster.edit(&format!(".tidelog/node-{node}/node.toml"), "[listen]", &locked);
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_finds_the_only_validator_that_admits_it_though_that_starts_later() {
    let mut cluster = locked([None, None, Some(BOTH), None]);
    let (_gateway, app) = start(&cluster, &IDENTITY);
    (0..4).for_each(|node| cluster.start(node));
    pays_and_reads(&app).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_does_though_another_has_given_it_one_of_its_two_rights() {
    let mut cluster = locked([None, Some("'submit'"), Some(BOTH), None]);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    let submit = [&["submit", "--node", "1", "first"][..], &IDENTITY].concat();
    until("it is admitted", || cluster.run(&submit, b"").status.success());
    let (_gateway, app) = start(&cluster, &IDENTITY);
    cluster.start(2);
    pays_and_reads(&app).await;
}

/// A denial by nodes that have never admitted it says nothing about its home.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_home_is_down_takes_no_key_once_the_others_have_shut_it_out() {
    let mut cluster = locked([Some(BOTH), Some("'read'"), Some("'read'"), Some("'read'")]);
    (0..4).for_each(|node| cluster.start(node));
    let (_gateway, app) = start(&cluster, &[&["--node", "0"][..], &IDENTITY].concat());
    assert_eq!(insist(app.post("at home", "", "10")).await.0, 200);
    cluster.kill(0);
    app.until_metric("can_pay", 0).await;
    let _waiting = tokio::spawn(send(app.post("pending", "", "10")));
    app.until_metric("pending", 1).await;

    let mut change_at_others = |from: &str, to: &str| {
        for node in 1..4 {
            cluster.kill(node);
            cluster.edit(&cluster.config(node), &format!("[{from}]"), &format!("[{to}]"));
            cluster.start(node);
        }
    };
    change_at_others("'read'", BOTH);
    app.until_metric("pending", 0).await;
    app.until_metric("can_pay", 1).await;
    change_at_others(BOTH, "'read'");
    until("it knows", || logged(&cluster).contains("no other node admits"));
    let (status, problem) = send(app.post("new", "", "10")).await;
    assert!(status == 503 && problem.to_string().contains("denies access"), "{problem}");
}

#[test]
fn a_command_turns_to_the_validator_that_gives_the_right_it_needs() {
    let mut cluster = locked([None, Some("'read'"), Some("'submit'"), None]);
    (0..4).for_each(|node| cluster.start(node));
    let with_identity = |args: &[&'static str]| [args, &IDENTITY].concat();
    for args in [["submit", "--via", "2", "first"], ["read", "--via", "1", "--current"]] {
        until("it is admitted", || cluster.run(&with_identity(&args), b"").status.success());
    }
    for _ in 0..10 {
        cluster.ok(&with_identity(&["submit", "pay alice 10", "--no-failover"]));
        cluster.ok(&with_identity(&["read"]));
    }
}

#[test]
fn a_submission_waits_for_its_own_validator_though_that_is_silent_through_the_search() {
    let mut cluster = locked([None, Some("'read'"), Some(BOTH), None]);
    (0..4).for_each(|node| cluster.start(node));
    let submit = [&["submit", "--timeout", "600", "pay alice 10"][..], &IDENTITY].concat();
    until("it is admitted", || cluster.run(&submit, b"").status.success());

    cluster.signal(2, Signal::STOP);
    let said = File::create(cluster.path("said")).unwrap();
    let mut command = Process(cluster.command(&submit).stderr(said).spawn().unwrap());
    let paused = Instant::now();
    until("it ends, or is patient", || {
        command.0.try_wait().unwrap().is_some() || paused.elapsed() > TIMEOUT * 3 / 4
    });
    cluster.signal(2, Signal::CONT);
    let is_saved = command.0.wait().unwrap().success();
    let said = fs::read_to_string(cluster.path("said")).unwrap();
    assert!(!said.contains("denies access"), "{said}");
    assert!(is_saved, "{said}");
}

#[test]
fn so_do_a_pinned_payment_and_a_read_while_that_is_down_but_not_beyond_their_timeout() {
    let mut cluster = locked([None, None, Some(BOTH), None]);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    let with_identity = |args: &[&'static str]| [args, &IDENTITY].concat();
    until("it gives up, and not for a denial", || {
        let refusal = cluster.refusal(&with_identity(&["submit", "--timeout", "1", "never"]));
        refusal.contains("no validator that answers") && refusal.contains("validator 2")
    });

    let commands = waiting_payment_and_read(&cluster);
    cluster.start(2);
    all_succeed(&cluster, commands);
}

#[test]
fn so_they_do_while_no_validator_answers() {
    let mut cluster = locked([None, None, Some(BOTH), None]);
    let began = Instant::now();
    let refusal =
        cluster.refusal(&[&["submit", "--timeout", "6", "never"][..], &IDENTITY].concat());
    assert!(refusal.contains("no validator answers, and nothing was sent"), "{refusal}");
    assert!(began.elapsed().as_secs() >= 6, "it has given up early");

    let commands = waiting_payment_and_read(&cluster);
    (0..4).for_each(|node| cluster.start(node));
    all_succeed(&cluster, commands);
}

#[test]
fn a_read_waits_for_its_own_validator_to_serve_and_else_ends_with_that_one_s_failure() {
    let mut cluster = locked([None, None, Some(BOTH), None]);
    // Two are too few to get a new cluster going.
    [0, 2].into_iter().for_each(|node| cluster.start(node));
    let read = [&["read"][..], &IDENTITY].concat();
    for (via, answer) in [("0", "denies access"), ("2", "this validator is")] {
        let pinned = [&read[..], &["--via", via]].concat();
        until("it answers", || cluster.refusal(&pinned).contains(answer));
    }
    let refusal = cluster.refusal(&read);
    assert!(refusal.contains("error: validator 2") && !refusal.contains("denies"), "{refusal}");

    let waiting = waiting(&cluster, "read", &["read"]);
    [1, 3].into_iter().for_each(|node| cluster.start(node));
    all_succeed(&cluster, [waiting]);
}

/// Starts a command that writes to the file `name`, and returns once it has said that it waits.
fn waiting(cluster: &Cluster, name: &'static str, args: &[&str]) -> (&'static str, Process) {
    let said = File::create(cluster.path(name)).unwrap();
    let command =
        Process(cluster.command(&[args, &IDENTITY].concat()).stderr(said).spawn().unwrap());
    let said = || fs::read_to_string(cluster.path(name)).unwrap();
    until("it waits", || said().contains("waiting for a validator"));
    (name, command)
}

fn waiting_payment_and_read(cluster: &Cluster) -> [(&'static str, Process); 2] {
    let pay = ["submit", "--timeout", "600", "--no-failover", "pay alice 10"];
    [waiting(cluster, "paid", &pay), waiting(cluster, "read", &["read"])]
}

fn all_succeed<const N: usize>(cluster: &Cluster, commands: [(&str, Process); N]) {
    for (name, mut command) in commands {
        let status = command.0.wait().unwrap();
        assert!(status.success(), "{}", fs::read_to_string(cluster.path(name)).unwrap());
    }
}

#[test]
fn a_follower_ends_if_its_url_is_not_trusted_and_never_waits_in_silence() {
    let mut cluster = locked([Some(BOTH), None, None, None]);
    let url = format!("https://127.0.0.1:{}", cluster.client_port(0));
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(cluster.path("other.pem"), other.cert.pem()).unwrap();
    let follow = |cluster: &Cluster| {
        let args = ["read", "--follow", "--json", "--via", &url, "--ca", "other.pem"];
        let said = File::create(cluster.path("said")).unwrap();
        Process(cluster.command(&args).stderr(said).spawn().unwrap())
    };
    let said = cluster.path("said");
    let has_said = |text| fs::read_to_string(&said).unwrap().contains(text);
    let waiting = follow(&cluster);
    until("it says why it waits", || has_said("waiting for") && has_said("remedy"));
    drop(waiting);

    cluster.start(0);
    let status = [&["status", "--json", "--via", &url][..], &IDENTITY].concat();
    until("it answers", || !cluster.run(&status, b"").stdout.is_empty());
    let mut follower = follow(&cluster);
    until("it ends", || follower.0.try_wait().unwrap().is_some());
    assert!(has_said("be trusted by --ca"));
}

async fn pays_and_reads(app: &App) {
    app.pay("invoice", "", "pay alice 10").await;
    assert_eq!(insist(app.get("/v1/log?current=true")).await.0, 200);

    // From another home, a read reaches this validator by chance, in one try of three.
    let (began, mut in_a_row) = (std::time::Instant::now(), 0);
    while in_a_row < 30 {
        assert!(began.elapsed() < TIMEOUT, "its reads keep failing");
        in_a_row = if send(app.get("/v1/log")).await.0 == 200 { in_a_row + 1 } else { 0 };
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_pays_at_one_validator_and_reads_at_the_only_one_that_lets_it() {
    let mut cluster = locked([None, Some("'read'"), Some("'submit'"), None]);
    (0..4).for_each(|node| cluster.start(node));
    let (_gateway, app) = start(&cluster, &[&["--node", "2"][..], &IDENTITY].concat());
    pays_and_reads(&app).await;
}
