//! Mirrors that are dead, wiped or cut off.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;

use super::{json, log_at};
use crate::gateway::harness::{App, committee, position, proven, send, start, start_in};
use crate::harness::{Cluster, until};
use crate::runbooks::until_the_cue;

#[tokio::test(flavor = "multi_thread")]
async fn paying_receipts_standbys_and_restoring_need_no_mirror() {
    let mut cluster = Cluster::mirrored(2);
    let (gateway, app) = start(&cluster, &[]);
    let mut answers = vec![app.pay("0", "", "10").await];
    cluster.kill(4);
    cluster.kill(5);
    let keys = Vec::from_iter((0..10).map(|key| key.to_string()));
    answers.extend(join_all(keys[1..5].iter().map(|key| app.pay(key, "", "10"))).await);

    let (standby, other) = start_in(&cluster, "standby", 1, &["--node", "1"]);
    drop(gateway);
    answers.extend(join_all(keys[5..].iter().map(|key| other.pay(key, "", "10"))).await);
    drop(standby);

    for node in 0..4 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.start(node);
        until_the_cue(&cluster, node);
    }
    let (_gateway, app) = start_in(&cluster, "empty", 0, &["--node", "2"]);
    for (key, answer) in keys.iter().zip(&answers) {
        let (again, at) = (app.pay(key, "", "10").await, position(answer));
        assert_eq!(position(&again), at);
        assert_eq!(proven(&committee(&cluster), &again).key(), key.as_bytes());
        let (status, receipt) = cluster.get(3, &format!("/v1/receipts/{}/{}", at.slot, at.index));
        assert_eq!(status, 200, "{receipt}");
        fs::write(cluster.path("receipt.json"), receipt).unwrap();
        assert!(cluster.ok(&["verify", "receipt.json", "--sealed"]).contains(&at.to_string()));
    }
    assert!((0..4).all(|node| cluster.status(node)["retrieved"] == 0));

    cluster.start(4);
    cluster.until_ready(4);
    assert_eq!(log_at(&cluster, 4, 0).len(), keys.len());
}

#[test]
fn no_submission_waits_for_a_checkpoint_that_cannot_come() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    cluster.piped(&["submit", "--lines", "-", "--receipt", "receipts"], b"pay alice\npay bob\n");
    cluster.ok(&["verify", "receipts"]);
    let refusal = cluster.refusal(&["submit", "pay carol", "--compact", "--timeout", "100"]);
    assert!(refusal.contains("ask for page receipts"), "{refusal}");
    assert!(refusal.contains("leave --compact out") && !refusal.contains("100s"), "{refusal}");

    cluster.start(4);
    cluster.until_ready(4);
    assert_eq!(log_at(&cluster, 4, 0).len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_saved_for_a_compact_receipt_that_rests_on_an_unheard_validator() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    cluster.edit(&cluster.config(2), "\ndata = ", "\nvote_only = false\ndata = ");
    (0..3).for_each(|node| cluster.start(node));
    (0..3).for_each(|node| cluster.until_voting(node));
    let port = App::at(format!("http://127.0.0.1:{}", cluster.client_port(0)));
    let post = port.http.post(format!("{}/v1/transactions?receipt=compact", port.address));
    let (status, why) = send(post.body("pay carol")).await;
    assert!(status == 503 && why.to_string().contains("has yet to hear"), "{status}: {why}");
    let log = [cluster.submit(0, "pay alice")];
    assert_eq!(cluster.log(2), log);
}

#[test]
fn a_mirror_that_is_cut_off_or_wiped_is_not_ready_and_passes_off_no_short_log() {
    let mut cluster = Cluster::mirrored(1);
    let log = [cluster.submit(0, "pay alice"), cluster.submit(1, "pay bob")];
    assert_eq!(log_at(&cluster, 4, 0), log);
    (1..4).for_each(|node| cluster.kill(node));
    until("it is not ready", || cluster.get(4, "/readyz").0 == 503);
    let (_, status) = json(&cluster, 4, "/v1/status");
    assert!(status["detail"].to_string().contains("2 validators that a mirror needs"), "{status}");
    assert_eq!(json(&cluster, 4, "/v1/log").1["entries"].as_array().unwrap().len(), 2);

    cluster.kill(4);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    cluster.start(4);
    until("it says that it is catching up", || {
        let (status, answer) = cluster.get(4, "/v1/log");
        assert!(status != 200 && cluster.get(4, "/readyz").0 != 200, "{answer}");
        answer.contains("catching up")
    });
    (1..4).for_each(|node| cluster.start(node));
    cluster.until_ready(4);
    assert_eq!(json(&cluster, 4, "/v1/log").1["entries"].as_array().unwrap().len(), 2);
}

#[test]
fn a_mirror_that_wakes_is_ready_only_with_all_that_was_saved_meanwhile() {
    let cluster = Cluster::mirrored(1);
    cluster.signal(4, Signal::STOP);
    (0..20).for_each(|_| drop(cluster.submit(0, &"pay".repeat(10_000))));
    std::thread::sleep(Duration::from_secs(8));
    let ordered = cluster.status(0)["ordered"].as_u64().unwrap();
    cluster.signal(4, Signal::CONT);
    cluster.until_ready(4);
    // Its new barrier is a slot too.
    assert!(json(&cluster, 4, "/v1/status").1["retrieved"].as_u64().unwrap() > ordered);
}
