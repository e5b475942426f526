//! A validator that votes without downloading the log (rule S8).

use tidelog_client::{Error, Read};
use tidelog_core::ValidatorId;
use tokio::time::timeout;

use crate::cluster::{Cluster, LONG, eventually, payments, positions, read, save};

#[tokio::test]
async fn it_saves_and_says_what_it_is_and_readers_go_elsewhere() {
    let cluster = Cluster::with_vote_only([0, 2, 3]);
    let sent = payments(0..20);
    let saved = positions(&save(&cluster.pinned(0), &sent).await);
    let log = cluster.log().await;
    assert_eq!(log, Vec::from_iter(saved.iter().copied().zip(sent)));

    let status = async || cluster.pinned(0).status(ValidatorId(0)).await.unwrap();
    let status = eventually(async || Some(status().await).filter(|it| !it.first_pass)).await;
    assert!(status.vote_only && status.detail.is_empty(), "{status:?}");
    assert_eq!((status.retrieved, status.lag_ms, status.unrestored_slots), (0, 0, 0));

    for wish in [Read::default(), Read { follow: true, ..Read::default() }] {
        let refused = timeout(LONG, read(&cluster.pinned(0), wish)).await.unwrap();
        assert!(matches!(refused, Err(Error::VoteOnly { .. })), "{refused:?}");
    }
    assert_eq!(cluster.pinned(2).receipt(saved[0]).await.unwrap().transaction, log[0].1);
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
