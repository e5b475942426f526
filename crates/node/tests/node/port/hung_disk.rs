//! A disk that neither answers nor fails.

use std::sync::Arc;

use parking_lot::RwLock;
use tidelog_core::ValidatorId;

use crate::cluster::{Cluster, eventually, payments, save};
use crate::slow_disk::{Access, before_each};

/// Only the whole log hangs, so the validator votes on, and no stall shows it.
#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the lock is what holds up the disk")]
async fn it_shows_in_readiness_the_status_and_the_metrics_until_it_answers() {
    let mut cluster = Cluster::start();
    cluster.stop(0);
    let volume = Arc::new(RwLock::new(()));
    let used = volume.clone();
    let hooks = before_each(move |access, path| {
        drop((access == Access::Sync && path.starts_with("log/")).then(|| used.read()));
    });
    cluster.run_with(0, hooks);
    cluster.wait_until_ready().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = async |path: &str| {
        let answer =
            http.get(format!("http://{}{path}", cluster.addresses[0])).send().await.unwrap();
        (answer.status().as_u16(), answer.text().await.unwrap())
    };

    let hang = volume.write();
    save(&cluster.pinned(1), &payments(0..1)).await;
    let says_so =
        |(status, text): &(u16, String)| *status == 503 && text.contains("its disk hangs");
    eventually(async || Some(get("/readyz").await).filter(says_so)).await;
    let status = cluster.pinned(0).status(ValidatorId(0)).await.unwrap();
    assert!(status.detail.contains("its disk hangs"), "{status:?}");
    let (_, metrics) = get("/metrics").await;
    let wait = metrics.lines().find_map(|line| line.strip_prefix("tidelog_disk_wait_seconds "));
    assert!(wait.unwrap().parse::<f64>().unwrap() >= 10.0);

    drop(hang);
    eventually(async || (get("/readyz").await.0 == 200).then_some(())).await;
}
