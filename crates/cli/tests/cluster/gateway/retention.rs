//! The charter says how long keys are kept, and the log's beats say when that has passed (rule T6).

use futures::future::join_all;
use rustix::process::Signal;
use tidelog_core::Position;

use super::cancellations::delete;
use super::harness::*;
use crate::harness::Cluster;
use crate::signing::{Writer, block_on, payment};

#[test]
fn an_empty_folder_calls_no_young_key_new_whatever_times_its_writer_has_signed() {
    let cluster = Cluster::running(4);
    let mut writer = Writer::new(&cluster, 0);
    writer.elapsed = 10 * 3_600_000;
    let slots =
        Vec::from_iter((0..38).map(|key| writer.extend(&[payment(&key.to_string(), "t", "10")])));
    cluster.log(1);

    for (folder, key) in [("first", PAYER), ("spare", SPARE)] {
        let (_gateway, app) = start_in(&cluster, folder, 0, &[key[0], key[1], "--via", "1"]);
        block_on(async {
            assert_eq!(position(&app.pay("0", "?topic=t", "10").await).slot, slots[0]);
            app.pay(folder, "", "10").await;
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_takes_no_new_key_while_the_charter_keeps_keys_for_less_than_its_keep_hours() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--keep-hours", "1"]);
    let paid = app.pay("known", "", "10").await;
    assert_eq!(app.metric("keep_seconds").await, 24 * 3600);
    drop(gateway);

    let (_gateway, app) = start(&cluster, &["--keep-hours", "72"]);
    for request in [app.post("new", "", "10"), app.get("/readyz")] {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem.to_string().contains("--key-retention"), "{problem}");
    }
    assert_eq!(app.pay("known", "", "10").await, paid);
    cluster.change_charter(&["--key-retention", "payer-0=72h"]);
    app.pay("new", "", "10").await;
    assert_eq!(app.metric("keep_seconds").await, 72 * 3600);
}

/// Leaves a folder `backup` that has only the first use of the key `reused`, and returns the position
/// of the second. The retention is lowered before that backup, or else after it.
async fn reuse_a_key(cluster: &Cluster, knows_retention: bool) -> Position {
    let flags = ["--via", "0"];
    let lower = || cluster.change_charter(&["--key-retention", "1s"]);
    knows_retention.then(lower);
    let (gateway, app) = start_in(cluster, "first", 0, &flags);
    assert_eq!(insist(delete(&app, "/reused")).await.1["state"], "cancelled");
    drop(gateway);
    copy_folder(cluster, "first", "backup");
    (!knows_retention).then(lower);
    let (gateway, app) = start_in(cluster, "first", 0, &flags);
    for key in 0..40 {
        app.pay(&key.to_string(), "", "10").await;
    }
    until_all_keys_have_beaten_for_10_s(cluster).await;
    app.pay("last", "", "10").await;
    drop(gateway);
    cluster.log(0);
    let (_gateway, app) = start_in(cluster, "empty", 0, &flags);
    position(&app.pay("reused", "", "20").await)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_never_answers_a_reused_key_with_its_first_use() {
    let cluster = Cluster::running(4);
    let second = reuse_a_key(&cluster, true).await;
    pause(cluster.process_id(0));
    let (_gateway, app) = start_in(&cluster, "backup", 0, &["--via", "0"]);
    let asked = [app.post("reused", "", "20"), app.get("/v1/transactions/reused")];
    for (status, answer) in join_all(asked.map(send)).await {
        assert_eq!(status, 503, "{answer}");
    }
    cluster.signal(0, Signal::CONT);
    assert_eq!(position(&app.pay("reused", "", "20").await), second);
    assert_eq!(position(&app.state("reused").await), second);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_gateway_that_has_missed_a_shorter_retention_answers_no_reused_key_with_its_first_use() {
    let mut cluster = Cluster::running(4);
    std::fs::copy(cluster.path(".tidelog/cluster.toml"), cluster.path("founding.toml")).unwrap();
    reuse_a_key(&cluster, false).await;
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start_in(&cluster, "backup", 0, &["--cluster", "founding.toml"]);
    assert_ne!(send(app.post("reused", "", "20")).await.0, 410, "known issue");
}
