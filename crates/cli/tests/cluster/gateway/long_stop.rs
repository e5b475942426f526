//! A gateway starts again when the slots since its stop cannot be read, as in an archive that is down.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::harness::*;
use super::searches::Withholds;
use crate::harness::{Cluster, TIMEOUT};

const HELD: &str = "has not yet read the log since its last run";

/// Has a gateway pay and stop, and validator 0 then withhold the slots that follow, but no new ones.
async fn stop_for_long(cluster: &Cluster, withheld: &AtomicU64) {
    let (gateway, app) = start(cluster, &["--via", "0"]);
    app.pay("before", "", "10").await;
    drop(gateway);
    let stopped_at = direct(cluster, 1).fresh_head().await.unwrap();
    pass(cluster, stopped_at.plus(10)).await;
    withheld.store(stopped_at.plus(10).0, Relaxed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_keys_wait_for_old_slots_says_so_and_recovers_unasked() {
    let withheld = Arc::new(AtomicU64::new(0));
    let (cluster, _stop) = tampered(Withholds(withheld.clone()));
    stop_for_long(&cluster, &withheld).await;
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);

    let (posted, post) = (Instant::now(), tokio::spawn(send(app.post("new", "", "10"))));
    loop {
        match send(app.get("/readyz")).await {
            (503, problem) if problem.to_string().contains(HELD) => break,
            other => assert!(posted.elapsed() < TIMEOUT, "it still says {other:?}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(posted.elapsed() >= Duration::from_secs(10), "an ordinary restart would flap");
    assert_eq!(app.metric("moved").await, 1);
    assert_eq!(post.await.unwrap().0, 504);

    // From here on only its metrics are asked for, as behind a load balancer that has dropped it.
    withheld.store(0, Relaxed);
    app.until_metric("pending", 0).await;
    app.until_metric("moved", 0).await;
    assert_eq!(app.state("new").await["state"], "saved");
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    assert_eq!(logged(&cluster).matches(HELD).count(), 1);
}

/// Only those slots can show whether the folder is a backup that lacks this very key.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_restarted_gateway_pays_while_the_slots_since_its_stop_cannot_be_read() {
    let withheld = Arc::new(AtomicU64::new(0));
    let (cluster, _stop) = tampered(Withholds(withheld.clone()));
    stop_for_long(&cluster, &withheld).await;
    // The same validator serves a gateway that needs no old slot.
    let (_fresh, fresh) = start_in(&cluster, "fresh", 1, &["--via", "0"]);
    fresh.pay("control", "", "10").await;

    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    let (status, answer) = send(app.post("new", "", "10")).await;
    assert_ne!(status, 504, "known issue: the key stays pending, though the log makes progress");
    assert_eq!(status, 200, "{answer}");
}
