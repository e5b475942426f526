//! All validators lose all that they had, and begin another log under the same keys.

use std::fs;
use std::net::TcpStream;

use crate::gateway::harness::{
    PAYER, copy_folder, insist, logged, send, start, start_in, start_with,
};
use crate::harness::{Cluster, TIMEOUT, until};

fn begin_anew(cluster: &mut Cluster) {
    (0..4).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.path(".tidelog")).unwrap();
    fs::rename(cluster.path("founding"), cluster.path(".tidelog")).unwrap();
    cluster.start_all();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_payment_the_log_has_lost_ends_and_does_not_start_again() {
    for is_longer in [false, true] {
        let mut cluster = Cluster::created(4);
        copy_folder(&cluster, ".tidelog", "founding");
        cluster.start_all();
        let (first, app) = start(&cluster, &[]);
        let lost = app.pay("lost", "", "10").await["slot"].as_u64();
        drop(first);
        begin_anew(&mut cluster);
        if is_longer {
            let (_other, app) = start_in(&cluster, "other", 1, &[]);
            for key in 0.. {
                if app.pay(&key.to_string(), "", "10").await["slot"].as_u64() > lost {
                    break;
                }
            }
        }

        let (mut gateway, _) = start(&cluster, &[]);
        until("it has ended", || gateway.0.try_wait().unwrap().is_some());
        assert!(!gateway.0.wait().unwrap().success() && logged(&cluster).contains("has forked"));
        (0..4).for_each(|node| cluster.kill(node));
        let flags = ["gateway", "--listen", "127.0.0.1:0", "--dir", "outbox", PAYER[0], PAYER[1]];
        assert!(cluster.refusal(&flags).contains("has forked"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_only_reads_follows_no_fork_and_closes_its_port() {
    for forked_slots in [0, 30] {
        let mut cluster = Cluster::created(4);
        copy_folder(&cluster, ".tidelog", "founding");
        cluster.start_all();
        (0..5).for_each(|it| drop(cluster.submit(0, &format!("lost {it}"))));
        let (_gateway, app) = start_with(&cluster, 0, &[]);
        let (last, _) = app.log(0, "&unsigned=true").await.pop().unwrap();
        begin_anew(&mut cluster);
        (0..forked_slots).for_each(|it| drop(cluster.submit(0, &format!("forked {it}"))));

        let read = format!("/v1/log?from={}&unsigned=true&current=true", last.slot.plus(10));
        let (_, page) = send(app.get(&read)).await;
        assert!(page["entries"].as_array().is_none_or(Vec::is_empty), "{page}");
        until("it raises the alarm", || logged(&cluster).contains("has forked"));
        assert!(TcpStream::connect(("127.0.0.1", cluster.spare_port())).is_err());
        // A connection ends only once its task has yielded.
        let closed = async { while send(app.get("/metrics")).await.0 != 0 {} };
        tokio::time::timeout(TIMEOUT, closed).await.expect("it keeps an open connection");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_reads_on_at_its_only_mirror_after_that_has_dropped_the_last_slot_read() {
    // A single try can get through by luck.
    for _ in 0..6 {
        read_on_at_a_mirror_that_starts_late().await;
    }
}

async fn read_on_at_a_mirror_that_starts_late() {
    let mut cluster = Cluster::mirrored(1);
    let (_gateway, app) = start_with(&cluster, 0, &["--via", "4"]);
    cluster.submit(0, "early");
    app.log(0, "&unsigned=true").await;
    let late = Vec::from_iter((0..20).map(|it| cluster.submit(0, &format!("late {it}"))));
    let from = late[19].split('.').next().unwrap();
    cluster.kill(4);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    cluster.start_with(4, &["mirror", "--config", &cluster.config(4), "--from", from]);
    cluster.until_ready(4);
    cluster.ok(&["read", "--node", "4", "--current", "--from", from]);

    let (status, page) = send(app.get(&format!("/v1/log?from={from}&unsigned=true"))).await;
    assert_eq!(status, 200, "{page}");
    assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_by_topic_does_not_make_reads_of_the_whole_log_wait_for_checkpoints() {
    let mut cluster = Cluster::created(4);
    for config in [2, 3].map(|node| cluster.config(node)) {
        cluster.edit(&config, "\ndata = ", "\nvote_only = true\ndata = ");
        cluster.edit(&config, "[limits]", "[limits]\nwhole_log_mb = 1024");
    }
    cluster.start_all();
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("first", "", "10").await;
    app.log(0, "&topic=bob").await;
    // Only one validator downloads now, and it has forgotten the other's acks.
    [0, 1].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(0);
    let slot = app.pay("second", "", "10").await["slot"].clone();

    let read = format!("/v1/log?from={slot}");
    let served = async { while send(app.get(&read)).await.1["entries"][0]["slot"] != slot {} };
    tokio::time::timeout(TIMEOUT, served).await.expect("it waits for a checkpoint");
}
