//! A gateway behind a link on which one batch takes over a minute.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

use super::harness::*;
use crate::harness::Cluster;

const BYTES_PER_SECOND: u32 = 14_000;

/// The URL of a thin link to validator 0.
async fn link(cluster: &Cluster) -> String {
    let (listener, far) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.client_port(0));
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(async move {
                let (near, far) =
                    (near.into_split(), TcpStream::connect(("127.0.0.1", far)).await?.into_split());
                tokio::try_join!(throttle(near.0, far.1), throttle(far.0, near.1))
            });
        }
    });
    url
}

async fn throttle(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut buffer = vec![0; BYTES_PER_SECOND as usize / 10];
    let mut free_at = Instant::now();
    while let length @ 1.. = from.read(&mut buffer).await? {
        // A late wake-up is made up for, so that a busy machine does not make the link thinner.
        free_at = free_at.max(Instant::now() - Duration::from_millis(100));
        free_at += Duration::from_secs(1) * length as u32 / BYTES_PER_SECOND;
        sleep_until(free_at).await;
        to.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_is_saved() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", &link(&cluster).await]);
    proven(&committee(&cluster), &app.pay("large", "", &"1".repeat(900_000)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_folder_reads_a_batch_that_is_slow_to_come_and_calls_no_key_unknown_meanwhile() {
    let (cluster, data) = (Cluster::running(4), "1".repeat(900_000));
    let (gateway, app) = start(&cluster, &[]);
    assert_eq!(send(app.get("/v1/transactions/large")).await.0, 404);
    copy_folder(&cluster, "outbox", "old");
    let paid = position(&app.pay("large", "", &data).await);
    drop(gateway);
    let (_gateway, app) = start_in(&cluster, "old", 0, &["--via", &link(&cluster).await]);
    let (status, state) = insist(app.get("/v1/transactions/large")).await;
    assert_eq!(status, 200, "{state}");
    assert_eq!(position(&app.pay("large", "", &data).await), paid);
}
