//! A gateway behind a thin link.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::Signal;
use tidelog_core::Receipt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Barrier, Mutex};
use tokio::time::{Instant, sleep, sleep_until};

use super::crashes::{Load, over_grpc};
use super::harness::*;
use crate::harness::{Cluster, TIMEOUT, until};
use crate::runbooks::until_the_cue;

/// In bytes a second. On this link one large batch takes over a minute.
const TRICKLE: u32 = 14_000;
const TEN_MBPS: u32 = 1_250_000;

/// The URL of a thin link to validator 0.
async fn link(cluster: &Cluster, bytes_per_s: u32) -> String {
    link_to(cluster.client_port(0), bytes_per_s).await
}

/// The same to any port.
async fn link_to(far: u16, bytes_per_s: u32) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(async move {
                let (near, far) =
                    (near.into_split(), TcpStream::connect(("127.0.0.1", far)).await?.into_split());
                tokio::try_join!(
                    throttle(near.0, far.1, bytes_per_s),
                    throttle(far.0, near.1, bytes_per_s)
                )
            });
        }
    });
    url
}

async fn throttle(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    bytes_per_s: u32,
) -> io::Result<()> {
    let mut buffer = vec![0; bytes_per_s as usize / 10];
    let mut free_at = Instant::now();
    while let length @ 1.. = from.read(&mut buffer).await? {
        // A late wake-up is made up for, so that a busy machine does not make the link thinner.
        free_at = free_at.max(Instant::now() - Duration::from_millis(100));
        free_at += Duration::from_secs(1) * length as u32 / bytes_per_s;
        sleep_until(free_at).await;
        to.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_is_saved() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", &link(&cluster, TRICKLE).await]);
    proven(&committee(&cluster), &app.pay("large", "", &"1".repeat(900_000)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn submit_outlasts_its_timeout_while_its_payment_or_its_receipt_is_moving() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("first", "", "data").await;
    // Each way takes over half a minute.
    let url = link_to(cluster.spare_port(), 30_000).await;
    std::fs::write(cluster.path("large"), vec![1; 950_000]).unwrap();
    let args =
        ["submit", "--file=large", "--key=large", "--json", "--timeout=30", "--gateway", &url];
    tokio::task::block_in_place(|| cluster.ok(&args));
}

/// The batch takes 10 s to come, and the application asks for three times as long in all.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_batch_that_takes_longer_than_a_read_is_given_to_a_retry() {
    let cluster = Cluster::running(4);
    let (_payer, payer) = start(&cluster, &[]);
    let slot = position(&payer.pay("large", "", &"1".repeat(140_000)).await).slot;
    let flags = ["--via", &link(&cluster, TRICKLE).await, "--view-keys", ".tidelog/view.keys"];
    let (_gateway, app) = start_with(&cluster, 1, &flags);
    for _ in 0..10 {
        let page = app.get(&format!("/v1/log?from={slot}")).timeout(Duration::from_secs(3));
        if let Ok(page) = page.send().await
            && page.text().await.is_ok_and(|it| it.contains("large"))
        {
            return;
        }
    }
    panic!("known issue: each retry downloads the batch anew");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_folder_reads_a_batch_that_is_slow_to_come_and_calls_no_key_unknown_meanwhile() {
    let (cluster, data) = (Cluster::running(4), "1".repeat(900_000));
    let (gateway, app) = start(&cluster, &[]);
    assert_eq!(send(app.get("/v1/transactions/large")).await.0, 404);
    copy_folder(&cluster, "outbox", "old");
    let paid = position(&app.pay("large", "", &data).await);
    drop(gateway);
    let (_gateway, app) = start_in(&cluster, "old", 0, &["--via", &link(&cluster, TRICKLE).await]);
    let (status, state) = insist(app.get("/v1/transactions/large")).await;
    assert_eq!(status, 200, "{state}");
    assert_eq!(position(&app.pay("large", "", &data).await), paid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_batch_that_takes_longer_than_a_request_gives_its_receipt_to_a_retry() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = app.pay("large", "", &"1".repeat(280_000)).await;
    drop(gateway);
    std::fs::remove_dir_all(cluster.path("outbox/batches")).unwrap();
    let (_gateway, app) = start(&cluster, &["--via", &link(&cluster, TRICKLE).await]);
    assert!(app.state("large").await["receipt"] == paid["receipt"]);
}

/// The URL of a link to validator 0 that garbles the first copy of these `bytes`. Before that, it waits twice at `gate`.
async fn garbling_link(cluster: &Cluster, bytes: [u8; 100], gate: Arc<Barrier>) -> String {
    let (listener, far) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.client_port(0));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let gate = Arc::new(Mutex::new(Some(gate)));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (gate, mut near) = (gate.clone(), near.into_split());
            let mut far = TcpStream::connect(("127.0.0.1", far)).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut near.0, &mut far.1).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = far.0.read(&mut buffer).await? {
                    if let Some(run) = buffer[..length].windows(100).position(|it| it == bytes)
                        && let Some(gate) = gate.lock().await.take()
                    {
                        gate.wait().await;
                        gate.wait().await;
                        buffer[run + 50] ^= 1;
                    }
                    near.1.write_all(&buffer[..length]).await?;
                }
                io::Result::Ok(())
            });
        }
        io::Result::Ok(())
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn the_failure_of_an_abandoned_download_is_not_the_answer_to_the_next_request() {
    let (cluster, gate) = (Cluster::running(4), Arc::new(Barrier::new(2)));
    let (gateway, app) = start(&cluster, &[]);
    let paid = app.pay("key", "", &"1".repeat(10_000)).await;
    drop(gateway);
    std::fs::remove_dir_all(cluster.path("outbox/batches")).unwrap();
    let receipt: Receipt = serde_json::from_value(paid["receipt"].clone()).unwrap();
    let link =
        garbling_link(&cluster, *receipt.transaction.first_chunk().unwrap(), gate.clone()).await;
    let (_gateway, app) = start(&cluster, &["--via", &link]);
    let ask = || send(app.get("/v1/transactions/key"));
    let ((status, _), _) = tokio::join!(ask(), async {
        tokio::time::timeout(TIMEOUT, gate.wait()).await.expect("the batch is downloaded")
    });
    assert_ne!(status, 200);
    gate.wait().await;
    let (_, state) = ask().await;
    assert!(state["receipt"] == paid["receipt"], "{state}");
}

/// Stops the log, and waits until the gateway has signed batches that wait in its validator's lane.
async fn stall(cluster: &Cluster, app: &App) {
    (2..4).for_each(|node| cluster.signal(node, Signal::STOP));
    let start = Instant::now();
    loop {
        sleep(Duration::from_secs(1)).await;
        if app.metric("unanswered_batches").await > 0 {
            return;
        }
        assert!(start.elapsed() < TIMEOUT, "it signs nothing");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn at_10_mbps_every_key_counts_once_though_the_lane_is_voided_and_its_quota_lowered() {
    let mut cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", &link(&cluster, TEN_MBPS).await]);
    let load = Arc::new(Load::default());
    // Together they keep a megabyte pending.
    let streams =
        Vec::from_iter((0..40).map(|it| tokio::spawn(over_grpc(app.clone(), it, load.clone()))));
    let until_answered = || {
        let enough = load.answered.load(Relaxed) + streams.len();
        until("payments are answered", || load.answered.load(Relaxed) >= enough);
    };
    until_answered();

    // An empty disk begins a new generation, and the batches that the gateway holds are too large for the new quota.
    stall(&cluster, &app).await;
    (0..4).for_each(|node| cluster.kill(node));
    let takeovers = app.metric("takeovers_total").await;
    cluster.edit(
        ".tidelog/cluster.toml",
        "\nid = 0\n",
        "\nid = 0\nquota = { transactions_per_s = 5 }\n",
    );
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start_all();
    let start = Instant::now();
    // Nothing is left to pack afresh if every held batch was certified in time.
    while app.metric("takeovers_total").await == takeovers
        && app.metric("unanswered_batches").await > 0
    {
        assert!(start.elapsed() < TIMEOUT, "it does not pack its batches afresh");
        sleep(Duration::from_millis(50)).await;
    }

    (0..4).for_each(|node| cluster.kill(node));
    cluster.edit(".tidelog/cluster.toml", "transactions_per_s = 5 ", "transactions_per_s = 2000 ");
    cluster.start_all();
    until_answered();

    // A handover voids the lane again, now that the quota keeps it full.
    until_the_cue(&cluster, 0);
    cluster.change_charter(&[]);
    load.is_over.store(true, Relaxed);
    let mut told = BTreeMap::new();
    for task in streams {
        told.extend(task.await.unwrap());
    }
    assert!(told.values().all(Option::is_some) && counted(&cluster, 1).await == told);
}
