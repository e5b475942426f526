//! What operators see of a change of members, and what kills do to one.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Cluster, Process, get, until};

/// Drafts `next.charter` with `changes`, and has the nodes with these `configs` approve it.
fn approve(cluster: &Cluster, changes: &[&str], configs: &[String]) {
    _ = fs::remove_dir_all(cluster.path("approvals"));
    let draft = cluster.ok(&[&["charter", "draft"], changes].concat());
    fs::write(cluster.path("next.charter"), draft).unwrap();
    for config in configs {
        cluster.ok(&["charter", "approve", "next.charter", "--config", config]);
    }
}

pub const SUBMIT: [&str; 6] =
    ["charter", "submit", "next.charter", "approvals", "--timeout", "120s"];

fn founders(cluster: &Cluster) -> Vec<String> {
    (0..4).map(|node| cluster.config(node)).collect()
}

/// The first three cells of the row of `name`.
fn row(table: &str, name: &str) -> String {
    let line = table.lines().find(|line| line.split_whitespace().nth(1) == Some(name));
    Vec::from_iter(line.unwrap_or_default().split_whitespace().take(3)).join(" ")
}

#[test]
fn status_the_metrics_and_the_log_say_when_a_leaver_may_be_switched_off() {
    let mut cluster = Cluster::running(4);
    let mut saved = vec![cluster.submit(1, "before")];
    let port = cluster.spare_port();
    let (peer, url) = (format!("127.0.0.1:{}", port + 1), format!("http://127.0.0.1:{port}"));
    cluster.ok(&["charter", "enrol", "bank", "--peer", &peer, "--client", &url]);
    approve(&cluster, &["--seat", "1=bank.member"], &founders(&cluster));
    let newcomer = ["node", "--config", "bank/node.toml", "--charter", "next.charter"];
    // The harness has a place for each founder only, so the newcomer takes that of validator 3 for now.
    cluster.kill(3);
    cluster.start_with(3, &newcomer);
    until("the newcomer waits", || {
        get(port, "/metrics").1.contains(r#"{membership="newcomer"} 1"#)
    });
    assert!(cluster.refusal(&["status", "--via", &url]).contains("it waits for the handover"));
    cluster.kill(3);
    cluster.ok(&SUBMIT);
    fs::remove_dir_all(cluster.path("state")).unwrap();
    let table =
        |cluster: &Cluster| String::from_utf8(cluster.run(&["status"], b"").stdout).unwrap();
    until("the leaver is shown", || row(&table(&cluster), "node-1") == "1 node-1 leaving");

    cluster.start_with(3, &newcomer);
    until("the leaver may go", || cluster.logged(1).contains("may be switched off"));
    assert!(cluster.has_metric(1, r#"tidelog_membership{membership="left"} 1"#));
    let leaver = format!("http://127.0.0.1:{}", cluster.client_port(1));
    let own = cluster.ok(&["status", "--via", &leaver]);
    assert!(row(&own, "node-1") == "1 node-1 left" && own.contains("may be switched off"), "{own}");

    cluster.kill(1);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    assert!(cluster.terminate(3).success());
    cluster.ok(&["fsck", "--config", "bank/node.toml"]);
    cluster.start_from(1, "bank/node.toml");
    cluster.start(3);
    (0..4).for_each(|seat| cluster.until_voting(seat));
    saved.push(cluster.submit(1, "after"));
    assert_eq!(cluster.log(1), saved);
    let seen = cluster.ok(&["status", "--via", &url]);
    assert!(
        row(&seen, "bank") == "1 bank voting" && seen.contains("Epoch 1, protocol 5"),
        "{seen}"
    );
}

#[test]
fn a_reload_takes_up_handovers_and_keeps_the_present_keys() {
    let mut cluster = Cluster::running(4);
    cluster.ok(&["charter", "rotate", "--config", &cluster.config(0)]);
    approve(&cluster, &["--seat", "0=node-0.member"], &founders(&cluster));
    cluster.kill(0);
    cluster.ok(&SUBMIT);
    // It can call nobody, and nobody dials the lowest id.
    let nowhere = |id: u16| format!("{id} = '127.0.0.1:{}'\n", cluster.spare_port() + id);
    let dial = format!("[dial]\n{}[listen]", [1, 2, 3].map(nowhere).concat());
    cluster.edit(&cluster.config(0), "[listen]", &dial);
    cluster.start(0);
    until("it has started", || cluster.get(0, "/livez").0 == 200);
    cluster.ok(&["charter", "update", ".tidelog/cluster.toml"]);
    assert!(cluster.has_metric(0, "tidelog_epoch 0"));
    cluster.signal(0, Signal::HUP);
    until("it has entered", || cluster.has_metric(0, "tidelog_epoch 1"));

    cluster.edit(&cluster.config(0), &dial, "[listen]");
    (0..3).for_each(|node| cluster.signal(node, Signal::HUP));
    until("it has reloaded", || {
        cluster.has_metric(0, r#"tidelog_reloads_total{outcome="applied"} 2"#)
    });
    cluster.kill(3);
    let saved = cluster.submit(0, "with the new key");
    assert_eq!(cluster.log(1), [saved]);
}

#[test]
fn killing_all_validators_at_any_moment_of_a_change_of_keys_loses_nothing() {
    let (mut cluster, mut saved) = (Cluster::running(4), Vec::new());
    for node in 0..4 {
        cluster.ok(&["charter", "rotate", "--config", &cluster.config(node)]);
        approve(&cluster, &["--seat", &format!("{node}=node-{node}.member")], &founders(&cluster));
        let mut submitting = Process(cluster.command(&SUBMIT).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(rand::random_range(0..600)));
        (0..4).for_each(|node| cluster.kill(node));
        cluster.start_all();
        submitting.0.wait().unwrap();
        cluster.ok(&SUBMIT);
        saved.push(cluster.submit(node, &format!("under key {node}")));
    }
    for node in 0..4 {
        assert_eq!(cluster.log(node), saved);
        assert_eq!(cluster.status(node)["accused"], serde_json::json!([]));
        assert!(!cluster.logged(node).contains("recovering"), "{}", cluster.logged(node));
    }
}

#[test]
fn a_reload_does_not_hide_that_keys_which_came_too_late_need_a_restart() {
    let mut cluster = Cluster::running(4);
    let key = cluster.data(0).with_file_name("node.key");
    let former = fs::read(&key).unwrap();
    cluster.ok(&["charter", "rotate", "--config", &cluster.config(0)]);
    approve(&cluster, &["--seat", "0=node-0.member"], &founders(&cluster));
    let rotated = fs::read(&key).unwrap();
    fs::write(&key, former).unwrap();
    cluster.ok(&SUBMIT);
    until("it has entered", || cluster.has_metric(0, "tidelog_epoch 1"));
    fs::write(&key, rotated).unwrap();
    cluster.signal(0, Signal::HUP);
    until("it has reloaded", || {
        cluster.has_metric(0, r#"tidelog_reloads_total{outcome="applied"} 1"#)
    });
    let status = cluster.status(0);
    assert!(status["detail"].as_str().unwrap().contains("restart it"), "{status}");
    cluster.kill(0);
    cluster.start(0);
    cluster.until_voting(0);
}

#[test]
fn a_leaver_that_slept_through_its_handover_misses_none_of_the_blocks_that_it_skipped() {
    let mut cluster = Cluster::running(4);
    cluster.submit(1, "before");
    approve_a_successor_of_1(&cluster);
    assert!(cluster.terminate(1).success());
    for text in ["while", "it", "sleeps"] {
        cluster.submit(0, text);
    }
    cluster.start_with(1, &["node", "--config", "bank/node.toml", "--charter", "next.charter"]);
    let _newcomer = cluster.take_process(1);
    cluster.ok(&SUBMIT);

    cluster.start(1);
    let status = || cluster.get(1, "/v1/status").1;
    until("the leaver may go", || status().contains("may be switched off"));
    assert!(!status().contains("fetching blocks"), "{}", status());
    assert!(cluster.terminate(1).success());
    cluster.ok(&["fsck", "--config", &cluster.config(1)]);
}

#[test]
fn a_leaver_whose_last_write_to_its_witness_failed_does_not_stay_halted() {
    let mut cluster = Cluster::running(4);
    cluster.submit(1, "before");
    approve_a_successor_of_1(&cluster);
    let witness = cluster.path(".tidelog/node-1/witness");
    let leaver = cluster.take_process(1).unwrap();
    leaver.signal(Signal::STOP);
    fs::rename(&witness, cluster.path("away")).unwrap();
    fs::write(&witness, "no folder").unwrap();
    leaver.signal(Signal::CONT);
    let status = |cluster: &Cluster| cluster.get(1, "/v1/status").1;
    until("it is halted", || {
        cluster.submit(0, "makes a new stamp");
        status(&cluster).contains("\"halted\"")
    });
    cluster.start_with(1, &["node", "--config", "bank/node.toml", "--charter", "next.charter"]);
    cluster.ok(&SUBMIT);
    let is_member = || cluster.has_metric(1, r#"tidelog_membership{membership="member"} 1"#);
    until("it has heard of the handover", || !is_member());

    leaver.signal(Signal::STOP);
    fs::remove_file(&witness).unwrap();
    fs::rename(cluster.path("away"), witness).unwrap();
    leaver.signal(Signal::CONT);
    until("it is well", || !status(&cluster).contains("witness"));
}

pub fn approve_a_successor_of_1(cluster: &Cluster) {
    let port = cluster.spare_port();
    let [client, peer] =
        [format!("--client=http://127.0.0.1:{port}"), format!("--peer=127.0.0.1:{}", port + 1)];
    cluster.ok(&["charter", "enrol", "bank", &peer, &client]);
    approve(cluster, &["--seat", "1=bank.member"], &founders(cluster));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_refuses_or_saves_every_transaction_that_is_posted_during_its_handover() {
    let cluster = Cluster::running(4);
    approve_a_successor_of_1(&cluster);
    let url = format!("http://127.0.0.1:{}/v1/transactions", cluster.client_port(1));
    let post = |poster| {
        let (url, client) = (url.clone(), reqwest::Client::new());
        tokio::spawn(async move {
            let mut taken = Vec::new();
            for text in (0..).map(|number| format!("<{poster} {number}>")) {
                let answer = client.post(&url).body(text.clone()).send().await.unwrap();
                match answer.status().as_u16() {
                    200 | 504 => taken.push(text),
                    _ if answer.text().await.unwrap().contains("does not list") => break,
                    _ => {}
                }
            }
            taken
        })
    };
    let posters = Vec::from_iter((0..40).map(post));
    cluster.ok(&["charter", "submit", "next.charter", "approvals"]);
    let taken = futures::future::try_join_all(posters).await.unwrap().concat();
    until("all that it has not refused is in the log", || {
        let log = cluster.log(0).concat();
        taken.iter().all(|it| log.contains(it))
    });
}
