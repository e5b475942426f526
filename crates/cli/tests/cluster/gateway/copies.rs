//! A gateway on an old or copied outbox stops, because it could pay a key again.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tidelog_core::{Payment, Validity};

use super::harness::*;
use crate::harness::{Cluster, Process, until};

const STOPPED: &str = "this outbox is old or a copy";

fn copy(cluster: &Cluster, from: &str, to: &str) {
    let (from, to) = (cluster.path(from), cluster.path(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// What a gateway on the folder `backup` says, which must end without having served.
fn refusal_of_backup(cluster: &Cluster) -> String {
    let flags = ["gateway", "--dir", "backup", "--listen", "127.0.0.1:0", "--node", "2"];
    let mut command = cluster.command(&flags);
    let mut gateway =
        Process(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(gateway.0.stdout.take().unwrap()).lines().next();
    assert!(said.is_none(), "{said:?}");
    std::io::read_to_string(gateway.0.stderr.take().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_start_though_only_one_validator_downloads() {
    let mut cluster = hardly_downloading();
    let (gateway, app) = start(&cluster, &[]);
    app.pay("1", "", "before the backup").await;
    copy(&cluster, "outbox", "backup");
    app.pay("2", "", "after the backup").await;
    drop(gateway);
    assert_eq!(copies(&cluster, 0).await.len(), 2);

    assert!(refusal_of_backup(&cluster).contains(STOPPED));
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("3", "", "the newest folder goes on").await;
    // It remembers that without any validator.
    (0..4).for_each(|node| cluster.kill(node));
    assert!(refusal_of_backup(&cluster).contains(STOPPED));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_runs_beside_its_original_stops_once_that_has_paid() {
    let cluster = Cluster::running(4);
    drop(start(&cluster, &[]));
    copy(&cluster, "outbox", "copy");
    let (_gateway, app) = start(&cluster, &[]);
    let (mut second, _) = start_in(&cluster, "copy", 1, &["--node", "1"]);
    app.pay("1", "", "10").await;
    until("the copy has stopped", || second.0.try_wait().unwrap().is_some());
    assert!(!second.0.wait().unwrap().success() && logged(&cluster).contains(STOPPED));
    app.pay("2", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_who_writes_to_its_topic_cannot_stop_a_gateway() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = proven(&committee(&cluster), &app.pay("1", "", "10").await);
    drop(gateway);
    // It copies the gateway's topics as they are, and with each byte changed in turn.
    let stranger = direct(&cluster, 1);
    let validity = Validity::after(stranger.head().await.unwrap(), 1000);
    let mut topics = Vec::from_iter(paid.topics().map(Vec::from));
    topics.sort_by_key(Vec::len);
    let forgeries = (0..=topics[1].len()).map(|at| {
        let mut topics = topics.clone();
        topics[1].get_mut(at).into_iter().for_each(|byte| *byte ^= 2);
        stranger.submit(Payment::new(validity, b"2", topics, b"99").unwrap().bytes().clone())
    });
    futures::future::try_join_all(forgeries).await.unwrap();
    // The gateway's validator has them all before it is asked.
    cluster.log(0);

    let (_gateway, app) = start(&cluster, &[]);
    app.pay("2", "", "10").await;
}
