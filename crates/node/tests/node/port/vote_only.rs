//! A validator that votes without downloading the log (rule S8).

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidelog_client::{Error, Read};
use tidelog_core::{Position, Slot, ValidatorId};
use tokio::time::{Instant, timeout};

use crate::cluster::{Cluster, LONG, eventually, payments, positions, read, save};

#[tokio::test]
async fn it_saves_and_says_what_it_is_and_readers_go_elsewhere() {
    let mut cluster = Cluster::start();
    [0, 2, 3].into_iter().for_each(|id| cluster.restart_as(id, true));
    let sent = payments(0..20);
    let saved = positions(&save(&cluster.pinned(0), &sent).await);
    let log = cluster.log().await;
    assert_eq!(log, Vec::from_iter(saved.iter().copied().zip(sent)));

    let status = cluster.pinned(0).status(ValidatorId(0)).await.unwrap();
    assert!(status.vote_only && status.detail.is_empty(), "{status:?}");
    assert_eq!((status.retrieved, status.lag_ms, status.unrestored_slots), (0, 0, 0));

    for wish in [Read::default(), Read { follow: true, ..Read::default() }] {
        let refused = timeout(LONG, read(&cluster.pinned(0), wish)).await.unwrap();
        assert!(matches!(refused, Err(Error::VoteOnly { .. })), "{refused:?}");
    }
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = http.get(format!("http://{}/v1/log", cluster.addresses[0])).send().await.unwrap();
    assert_eq!(answer.status(), 421);

    // The one that downloads is tried last in a third of these, after more than f refusals.
    for _ in 0..20 {
        assert_eq!(read(&cluster.roaming(), Read::default()).await.unwrap(), log);
        assert_eq!(cluster.roaming().receipt(saved[0]).await.unwrap().transaction, log[0].1);
    }
}

#[tokio::test]
async fn after_a_restart_without_the_setting_it_catches_up_and_serves_reads() {
    let mut cluster = Cluster::start();
    cluster.restart_as(0, true);
    save(&cluster.pinned(0), &payments(0..20)).await;
    let log = cluster.log().await;
    cluster.restart_as(0, false);
    let current = Read { current: true, ..Read::default() };
    assert_eq!(eventually(async || read(&cluster.pinned(0), current).await.ok()).await, log);
}

async fn nobody_downloads() -> Cluster {
    let mut cluster = Cluster::start();
    (0..4).for_each(|id| cluster.restart_as(id, true));
    cluster.wait_until_ready().await;
    cluster
}

async fn downloaded_bytes(cluster: &Cluster) -> u64 {
    let status = cluster.pinned(0).status(ValidatorId(0)).await.unwrap();
    assert_eq!(status.retrieved, 0);
    status.channels.iter().find(|it| it.name == "bulk").unwrap().received_bytes
}

#[tokio::test]
async fn for_receipts_it_rebuilds_their_batch_once_and_no_other() {
    let (cluster, large) = (nobody_downloads().await, 400_000);
    let (payer, client) = (cluster.pinned(1), cluster.pinned(0));
    let mut saved = Vec::new();
    for byte in 0..6 {
        let transaction = Bytes::from(vec![byte; large]);
        saved.push((payer.submit(transaction.clone()).await.unwrap().position, transaction));
    }
    let ((position, transaction), before) = (&saved[1], downloaded_bytes(&cluster).await);
    let receipts = try_join_all((0..20).map(|_| client.receipt(*position))).await.unwrap();
    assert!(receipts.iter().all(|receipt| receipt.transaction == transaction));
    let downloaded = downloaded_bytes(&cluster).await - before;
    assert!((1..2 * large as u64).contains(&downloaded), "{downloaded}");

    for nowhere in [Position { index: 1, ..*position }, Position { slot: Slot(9999), index: 0 }] {
        let refused = client.receipt(nowhere).await;
        assert!(matches!(refused, Err(Error::NotFound { .. })), "{refused:?}");
    }
}

/// A slower machine only takes longer.
#[tokio::test]
async fn a_client_has_batches_rebuilt_no_faster_than_its_rate_even_if_it_never_waits_for_them() {
    let cluster = nobody_downloads().await;
    let (payer, client, mut saved) = (cluster.pinned(1), cluster.pinned(0), Vec::new());
    for byte in 0..8 {
        saved.push(payer.submit(vec![byte; 1_000_000].into()).await.unwrap().position);
    }
    let start = Instant::now();
    for position in &saved {
        let _ = timeout(Duration::from_millis(100), client.receipt(*position)).await;
    }
    for position in &saved {
        client.receipt(*position).await.unwrap();
    }
    // The last may begin when the seven before it are paid for, but for a burst of one second.
    assert!(start.elapsed() >= Duration::from_secs(6), "{:?}", start.elapsed());
}
