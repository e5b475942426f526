//! A gateway on a folder that is empty, damaged, short of room or full. crates/gateway/tests has more of the folder alone.

mod forks;

use std::fs;

use futures::{TryStreamExt, stream};
use tidelog_gateway::api::{Payment, State, SubmitRequest};

use super::grpc::{payment, states};
use super::harness::*;
use crate::harness::Cluster;
use crate::small_disk::SmallDisk;

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_folder_takes_no_key_and_calls_none_unknown_until_it_has_read_the_log() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("k", "", "10").await);
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));

    let (_gateway, app) = start_in(&cluster, "empty", 0, &[]);
    let requests = [app.post("k", "", "10"), app.get("/v1/transactions/k"), app.get("/readyz")];
    for (status, problem) in futures::future::join_all(requests.map(send)).await {
        assert!(status == 503 && problem.to_string().contains("was empty"), "{problem}");
    }
    let streamed = states(&app, [vec![payment("new", "10")]]);
    assert_eq!(tokio::join!(streamed, async { cluster.start_all() }).0, [[State::Saved]]);
    assert_eq!(position(&app.pay("k", "", "10").await), paid);
}

#[tokio::test(flavor = "multi_thread")]
async fn whatever_is_lost_or_damaged_is_mended_from_the_log_and_stray_files_stop_nothing() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--disk-mb", "64"]);
    let data = "x".repeat(600_000);
    let mut paid = Vec::new();
    for key in 0..5 {
        paid.push(position(&app.pay(&key.to_string(), "", &data).await));
    }
    drop(gateway);

    let files = [
        "label",
        "journal/0000000000",
        "links/0000000001",
        "batches/0000000000",
        "keys/0000000000-0000000001",
    ];
    for (number, file) in files.into_iter().enumerate() {
        for is_lost in [true, false] {
            let folder = format!("{number} {is_lost}");
            copy_folder(&cluster, "outbox", &folder);
            for part in ["", "journal", "links", "batches", "keys"] {
                // The index is written in the background, so the kill may have come before its folder.
                fs::create_dir_all(cluster.path(&format!("{folder}/{part}/@eaDir"))).unwrap();
                fs::write(cluster.path(&format!("{folder}/{part}/.DS_Store")), "stray").unwrap();
            }
            let path = cluster.path(&format!("{folder}/{file}"));
            let mut bytes = fs::read(&path).unwrap_or_default();
            bytes.iter_mut().skip(30).step_by(1000).for_each(|byte| *byte ^= 1);
            let _ = if is_lost { fs::remove_file(path) } else { fs::write(path, bytes) };

            let (_gateway, app) = start_in(&cluster, &folder, 0, &["--disk-mb", "64"]);
            for (key, paid) in paid.iter().enumerate() {
                let answer = app.pay(&key.to_string(), "", &data).await;
                assert_eq!(position(&answer), *paid, "{file}");
                proven(&committee(&cluster), &answer);
            }
        }
    }
    assert_eq!(counted(&cluster, 1).await.len(), paid.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_whose_batch_was_dropped_for_room_gets_the_same_answer_from_the_log() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--disk-mb", "64"]);
    let first = app.pay("first", "?topic=to%2010", "10").await;
    for key in 0..70 {
        app.pay(&key.to_string(), "", &"x".repeat(990_000)).await;
    }
    assert!(app.metric("disk_bytes").await <= 64_000_000);
    assert!(!cluster.path("outbox/batches/0000000000").exists());
    drop(gateway);

    // Its position needs no validator, and only what needs its bytes has to wait for one.
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start(&cluster, &["--disk-mb", "64"]);
    let retries = vec![payment("first", "10"), payment("first", "11")];
    assert_eq!(states(&app, [retries]).await, [[State::Saved, State::Unavailable]]);
    assert_eq!(send(app.get("/v1/transactions/first")).await.0, 503);
    cluster.start_all();
    assert_eq!(app.pay("first", "?topic=to%2010", "10").await, first);
    assert_eq!(insist(app.post("first", "", "11")).await.0, 422);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_in_the_place_of_a_lost_one_changes_no_receipt() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let first = app.pay("1", "", "10").await;
    drop(gateway);
    fs::remove_dir_all(cluster.path("outbox/batches")).unwrap();
    // New acks would now differ from the first ones.
    let signer = &first["receipt"]["proof"]["pages"]["order"]["acks"][0]["signer"];
    let signer = signer.as_u64().unwrap() as usize;
    (0..4).for_each(|node| cluster.kill(node));
    (0..4).filter(|node| *node != signer).for_each(|node| cluster.start(node));
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("2", "", "10").await;
    assert_eq!(app.pay("1", "", "10").await, first);
}

/// Pays tiny payments until the gateway takes no more.
async fn fill(app: &App) {
    for round in 0.. {
        let tiny =
            |it| Payment { key: format!("{round}.{it}"), data: "1".into(), ..Payment::default() };
        let request = SubmitRequest { payments: (0..20_000).map(tiny).collect() };
        let responses = app.grpc().submit(stream::iter([request])).await.unwrap().into_inner();
        let outcomes = responses.map_ok(|it| it.outcomes).try_concat().await.unwrap();
        if outcomes.iter().any(|it| it.detail.contains("is full")) {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_folder_answers_its_keys_and_forgets_none_until_they_are_old_enough() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &["--disk-mb", "12"]);
    app.pay("known", "?topic=to%20alice", "alice").await;
    fill(&app).await;
    drop(gateway);
    let (gateway, app) = start(&cluster, &["--disk-mb", "8"]);
    let (status, problem) = send(app.get("/readyz")).await;
    assert!(status == 503 && problem.to_string().contains("the folder is full"), "{problem}");
    assert_eq!(app.metric("full").await, 1);
    assert_eq!(send(app.post("new", "", "10")).await.0, 429);
    assert_eq!(send(app.get("/v1/transactions/new")).await.0, 404);
    let (saved, unavailable) = (State::Saved, State::Unavailable);
    let request = ["new", "known", "newer"].map(|key| payment(key, "alice")).into();
    assert_eq!(states(&app, [request]).await, [[unavailable, saved, unavailable]]);
    // These leave in one frame, so the gateway finds all waiting.
    let requests = ["known", "new", "known"].map(|key| vec![payment(key, "alice")]);
    assert_eq!(states(&app, requests).await, [[saved], [unavailable], [saved]]);
    drop(gateway);

    // No flag shortens what the charter states.
    let (_gateway, app) = start(&cluster, &["--disk-mb", "8", "--keep-hours", "0"]);
    assert_eq!(send(app.post("new", "", "10")).await.0, 429);
    cluster.change_charter(&["--key-retention", "1s"]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    app.pay("new", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn on_a_disk_that_is_smaller_than_its_limit_it_never_halts_and_goes_on_once_that_grows() {
    let cluster = Cluster::running(4);
    let disk = SmallDisk::at(&cluster.path("small"), 40);
    let (_gateway, app) = start_in(&cluster, "small/gateway", 0, &[]);
    for key in 0..60 {
        app.pay(&key.to_string(), "", &"x".repeat(990_000)).await;
    }
    fill(&app).await;
    disk.grow(80);
    app.pay("new", "", "10").await;
    assert_eq!(app.metric("halts_total").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn a_start_that_has_no_room_to_write_its_label_is_halted_until_it_has() {
    let cluster = Cluster::running(4);
    let disk = SmallDisk::at(&cluster.path("small"), 20);
    let (gateway, app) = start_in(&cluster, "small/gateway", 0, &[]);
    let paid = position(&app.pay("k", "", "10").await);
    drop(gateway);
    // An upgrade writes a new label too.
    fs::remove_file(cluster.path("small/gateway/label")).unwrap();
    fs::write(cluster.path("small/filler"), vec![1; 30 << 20]).unwrap_err();

    let (_gateway, app) = start_in(&cluster, "small/gateway", 0, &[]);
    assert_eq!((send(app.post("k", "", "10")).await.0, app.metric("halted").await), (503, 1));
    disk.grow(60);
    assert_eq!(position(&app.pay("k", "", "10").await), paid);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and mount, for a small disk"]
async fn old_batches_leave_a_small_disk_before_a_large_request_is_written_to_it() {
    let cluster = Cluster::running(4);
    let _disk = SmallDisk::at(&cluster.path("small"), 20);
    let (_gateway, app) = start_in(&cluster, "small/gateway", 0, &[]);
    let data = "x".repeat(990_000);
    for key in 0..20 {
        app.pay(&key.to_string(), "", &data).await;
    }
    let request =
        ["a", "b", "c", "d"].map(|key| Payment { data: data.clone().into(), ..payment(key, "") });
    assert_eq!(states(&app, [request.into()]).await, [[State::Saved; 4]]);
    assert_eq!(app.metric("halts_total").await, 0);
}
