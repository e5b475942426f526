//! `--deadline`: each payment gets a final yes or no.

use tidelog_gateway::api::State;
use tokio::task::JoinSet;

use super::grpc::{payment, states};
use super::harness::*;
use super::not_after::assert_unpaid;
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_misses_its_deadline_is_cancelled_for_good_and_at_every_copy() {
    let (mut cluster, gateway, app) = start_alone(&["--deadline", "500ms"]).await;
    let late = tokio::spawn(insist(app.post("late", "", "10")));
    app.state("late").await;
    // Only the log can say "never", so the key stays pending while that is down.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(app.state("late").await["state"], "pending");
    cluster.start_all();
    assert_eq!(late.await.unwrap().0, 410);
    assert_eq!(app.metric("settled_total{outcome=\"cancelled\"}").await, 1);
    drop(gateway);

    for folder in ["outbox", "empty"] {
        let (_gateway, app) = start_in(&cluster, folder, 0, &[]);
        assert_unpaid(&cluster, &app.state("late").await, "late", "cancellation");
        assert_eq!(insist(app.post("late", "", "10")).await.0, 410);
        let payments = vec![payment("late", "other data"), payment(folder, "10")];
        assert_eq!(states(&app, [payments]).await, [[State::Cancelled, State::Saved]]);
    }
    assert_eq!(counted(&cluster, 1).await["late"], None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_with_a_deadline_cancels_what_was_pending_but_not_what_was_paid_meanwhile() {
    let (mut cluster, gateway, app) = start_alone(&[]).await;
    for key in ["paid elsewhere", "unpaid"] {
        tokio::spawn(send(app.post(key, "", "10")));
        app.state(key).await;
    }
    drop(gateway);
    cluster.start_all();
    let (other, app) = start_in(&cluster, "other", 0, &[]);
    let paid = position(&app.pay("paid elsewhere", "", "10").await);
    drop(other);

    let (_gateway, app) = start(&cluster, &["--deadline", "1h"]);
    app.until_metric("pending", 0).await;
    assert_eq!(position(&app.state("paid elsewhere").await), paid);
    assert_eq!(app.state("unpaid").await["state"], "cancelled");
    app.pay("in time", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_would_only_be_cancelled_are_refused_unused_and_leave_others_their_share() {
    let mut cluster = Cluster::running(4);
    let list = ["flood", "modest"].map(|name| application(name, &["pay"]));
    std::fs::write(cluster.path("list.toml"), list.concat()).unwrap();
    let (_gateway, app) = start(&cluster, &["--applications", "list.toml", "--deadline", "100ms"]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    (0..4).for_each(|node| cluster.kill(node));

    // No key can be signed without a takeover, so the queue only grows. Each round gives it time to age.
    let keys = Vec::from_iter((0..1000).map(|it| format!("flood-{it}")));
    let mut flood = JoinSet::new();
    for key in &keys {
        let request = app.post(key, "", "10").bearer_auth("flood");
        let key = key.clone();
        flood.spawn(async move { (key, send(request).await) });
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    let (refused, (status, why)) = flood.join_next().await.unwrap().unwrap();
    assert!(status == 429 && why.to_string().contains("--deadline"), "{status} {why}");

    let ask = |key: &str| app.get(&format!("/v1/transactions/{key}")).bearer_auth("modest");
    let modest = tokio::spawn(send(app.post("modest", "", "10").bearer_auth("modest")));
    while send(ask("modest")).await.0 != 200 {
        assert!(!modest.is_finished(), "{:?}", modest.await);
    }
    cluster.start_all();
    assert_eq!(insist(ask(&refused)).await.0, 404);
}

#[test]
fn a_deadline_needs_a_unit_and_a_key() {
    let cluster = Cluster::created(4);
    let paying = [&["gateway", "--dir", "outbox"][..], &PAYER].concat();
    for (flags, deadline) in [(&paying[..], "3"), (&paying, "0s"), (&paying[..1], "3s")] {
        let output = cluster.run(&[flags, &["--deadline", deadline]].concat(), b"");
        assert_eq!(output.status.code(), Some(2), "{flags:?} {deadline}");
    }
}
