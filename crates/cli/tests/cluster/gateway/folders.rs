//! A gateway on a folder that is moved, old, copied or full.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_core::{Payment, Slot, Validity};
use tidelog_gateway::outbox::{Limits, Outbox, Settlement};
use tidelog_store::{Disk, FolderDisk};

use super::harness::*;
use super::thin_link;
use crate::harness::{Cluster, TIMEOUT};

const OUTDATED: &str = "the outbox is an old one, or a copy of it is in use";

fn copy(cluster: &Cluster, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| cluster.path(name));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn with_topics(count: usize) -> String {
    format!("?{}", Vec::from_iter((0..count).map(|it| format!("topic={it}"))).join("&"))
}

/// Leaves "outbox" and its copy "copy", which both have paid the key "before".
async fn with_a_copy() -> Cluster {
    copied_in(Cluster::running(4)).await
}

async fn copied_in(cluster: Cluster) -> Cluster {
    let (gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    drop(gateway);
    copy(&cluster, "outbox", "copy");
    cluster
}

async fn is_turned_away(app: &App, key: &str) {
    is_refused(app, key, OUTDATED).await;
    app.pay("before", "", "10").await;
}

/// Retries `key` as an application would, until it is told for this `reason` that the outbox is of no more use.
pub async fn is_refused(app: &App, key: &str, reason: &str) {
    let start = Instant::now();
    loop {
        let (status, answer) = send(app.post(key, "", "10")).await;
        assert!(matches!(status, 503 | 504) && start.elapsed() < TIMEOUT, "{answer}");
        if answer["detail"].as_str().unwrap().contains(reason) {
            break;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(send(app.get(&format!("/v1/transactions/{key}"))).await.0, 503);
    assert_eq!(send(app.get("/readyz")).await.0, 503);
    assert_eq!(app.metric("outdated").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_folder_answers_its_keys_with_no_validator_and_pays_once_the_log_has_cleared_it() {
    let mut cluster = with_a_copy().await;
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start_in(&cluster, "copy", 0, &[]);
    app.pay("before", "", "10").await;
    for request in [app.post("new", "", "10"), app.get("/v1/transactions/new"), app.get("/readyz")]
    {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem.to_string().contains("has been moved"), "{problem}");
    }
    assert_eq!(app.metric("moved").await, 1);

    cluster.start_all();
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    app.pay("new", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validator_that_downloads_is_enough_to_clear_a_moved_folder_and_to_expose_an_old_one() {
    let cluster = with_one_that_downloads();
    let (gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    drop(gateway);
    copy(&cluster, "outbox", "moved");
    copy(&cluster, "outbox", "backup");

    let (_moved, app) = start_in(&cluster, "moved", 0, &[]);
    app.pay("since", "", "10").await;
    let (_backup, app) = start_in(&cluster, "backup", 1, &[]);
    is_turned_away(&app, "since").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_pays_nothing_also_if_no_payment_since_had_room_for_a_seal() {
    for topics in [0, 7] {
        let cluster = with_a_copy().await;
        let (gateway, app) = start(&cluster, &["--via", "0"]);
        app.pay("since", &with_topics(topics), "10").await;
        assert_eq!(app.log(0, "").await.len(), 2);
        drop(gateway);

        for _ in 0..2 {
            let (_gateway, app) = start_in(&cluster, "copy", 0, &[]);
            is_turned_away(&app, "since").await;
            assert_eq!(app.log(0, "").await.len(), 2);
        }
        assert!(logged(&cluster).contains(OUTDATED));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_cleared_while_the_original_was_idle_does_not_pay_what_that_has_paid_since()
{
    let cluster = with_a_copy().await;
    let (_original, original) = start(&cluster, &[]);
    let (_twin, twin) = start_in(&cluster, "copy", 1, &["--node", "1"]);
    assert_eq!(insist(twin.get("/readyz")).await.0, 200);
    original.pay("since", "", "10").await;
    is_turned_away(&twin, "since").await;
    original.pay("later", "", "10").await;
    assert_eq!(original.log(0, "").await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_original_stops_once_its_copy_has_paid() {
    let cluster = with_a_copy().await;
    let (_original, original) = start(&cluster, &[]);
    let (_twin, twin) = start_in(&cluster, "copy", 1, &["--node", "1"]);
    twin.pay("since", "", "10").await;
    original.until_metric("outdated", 1).await;
    is_turned_away(&original, "since").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_put_back_in_place_finds_that_out_unasked() {
    put_back_in_place(with_a_copy().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_does_while_only_one_validator_downloads() {
    put_back_in_place(copied_in(with_one_that_downloads()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_on_a_link_so_thin_that_the_page_with_the_seal_takes_over_a_minute() {
    const BYTES_PER_SECOND: u32 = 14_000;
    let cluster = with_a_copy().await;
    pay_and_put_back(&cluster, &"1".repeat(900_000)).await;
    let (gateway, app) = thin_link::start(&cluster, BYTES_PER_SECOND);
    app.until_metric("outdated", 1).await;
    assert!(gateway.stop() > Duration::from_secs(60));
}

/// With one validator that downloads, its seals take seconds longer to read than a payment to save.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_in_place_does_not_pay_a_retry_that_comes_before_it_has_read_the_log() {
    let mut cluster = copied_in(with_one_that_downloads()).await;
    pay_and_put_back(&cluster, "10").await;
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start(&cluster, &[]);
    let retry = tokio::spawn(send(app.post("since", "", "10")));
    assert_eq!(app.state("since").await["state"], "pending");
    cluster.start_all();
    assert_ne!(retry.await.unwrap().0, 200, "it has paid the key again");
    is_turned_away(&app, "since").await;
    assert_eq!(copies(&cluster, 0).await["since"].len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_first_payment_after_a_restart_waits_for_a_download() {
    let mut cluster = with_one_that_downloads();
    for key in ["new outbox", "restarted"] {
        let (_gateway, app) = start(&cluster, &["--node", "1"]);
        if key == "restarted" {
            cluster.start(0);
            app.pay("first", "", "10").await;
        }
        cluster.kill(0);
        app.pay(key, "", "10").await;
    }
}

/// Pays `data` under the key "since", and then puts "copy" in the place of "outbox".
async fn pay_and_put_back(cluster: &Cluster, data: &str) {
    let (gateway, app) = start(cluster, &[]);
    app.pay("since", "", data).await;
    drop(gateway);
    for part in ["pending", "settled", "index"] {
        fs::remove_dir_all(cluster.path(&format!("outbox/{part}"))).unwrap();
        copy(cluster, &format!("copy/{part}"), "outbox");
    }
}

async fn put_back_in_place(cluster: Cluster) {
    pay_and_put_back(&cluster, "10").await;
    let (_gateway, app) = start(&cluster, &[]);
    app.until_metric("outdated", 1).await;
    is_turned_away(&app, "since").await;
    assert!(!logged(&cluster).contains("has been moved"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_who_writes_to_the_outbox_s_topics_does_not_keep_it_from_being_moved() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = proven(&committee(&cluster), &app.pay("before", "", "10").await);
    drop(gateway);
    let forged = Payment::new(paid.validity(), b"forged", paid.topics(), b"10").unwrap();
    direct(&cluster, 1).pay(&forged).await.unwrap();
    copy(&cluster, "outbox", "copy");
    let (_gateway, app) = start_in(&cluster, "copy", 0, &[]);
    app.pay("new", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_is_sent_again_gets_a_receipt_that_takes_over_a_minute_on_its_link() {
    const BYTES_PER_SECOND: u32 = 14_000;
    let cluster = Cluster::running(4);
    let client = direct(&cluster, 1);
    let mut outbox = opened(&cluster);
    let draft = outbox.identity().draft("large", &[], &vec![b'1'; 900_000]).unwrap();
    outbox.accept(&[draft], 0).unwrap();
    let validity = Validity::after(client.head().await.unwrap(), Validity::LONGEST);
    let sent = outbox.stamp(validity).unwrap().remove(0);
    outbox.sync().unwrap();
    drop(outbox);
    let paid = client.pay(&sent).await.unwrap().position();

    let (gateway, app) = thin_link::start(&cluster, BYTES_PER_SECOND);
    app.until_metric("pending", 0).await;
    assert_eq!(position(&app.state("large").await), paid);
    gateway.stop();
}

/// Fills an outbox of 64 MB with keys whose time is 0. Were that a date, they would be decades old.
fn fill(cluster: &Cluster) {
    let (folder, id) = (cluster.path("outbox"), committee(cluster).id());
    let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(&folder).unwrap());
    Outbox::create(&disk, id).unwrap();
    let limits = Limits { pending_bytes: 1 << 30, disk_bytes: 72_000_000, keep: Duration::MAX };
    let (mut outbox, data) = (Outbox::open(disk, &folder, id, limits).unwrap(), vec![1; 900_000]);
    for key in 0.. {
        let draft = outbox.identity().draft(&key.to_string(), &[], &data).unwrap();
        let Ok(_) = outbox.accept(&[draft], 0) else { break };
        let sent = outbox.stamp(Validity::after(Slot(0), 1)).unwrap();
        outbox.settle(Settlement::expired(vec![sent[0].bytes().clone()]), 0).unwrap();
        outbox.sync().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_outbox_is_not_ready_and_forgets_no_key_whatever_the_date() {
    let cluster = Cluster::running(4);
    fill(&cluster);
    let (gateway, app) = start(&cluster, &["--disk-mb", "64"]);
    let (status, problem) = send(app.get("/readyz")).await;
    assert!(status == 503 && problem.to_string().contains("the outbox is full"), "{problem}");
    assert_eq!(app.metric("full").await, 1);
    assert_eq!(send(app.post("new", "", "10")).await.0, 429);
    assert_eq!(send(app.get("/v1/transactions/0")).await.1["state"], "expired");
    drop(gateway);

    let (_gateway, app) = start(&cluster, &["--disk-mb", "64", "--keep-hours", "0"]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    app.pay("new", "", "10").await;
}
