//! A gateway that has lost its right at the validators says so before an application asks.

use rustix::process::Signal;
use tidelog_core::Digest;

use super::harness::*;
use crate::harness::{Cluster, get, until};

const LISTED: [&str; 4] = ["--via", "0", "--token-file", "token"];

/// A cluster whose validator 0 gives a gateway with those flags only this `right`.
fn granting(right: &str) -> Cluster {
    let mut cluster = Cluster::running(4);
    let (config, hash) = (cluster.config(0), Digest::of(b"secret"));
    let client =
        format!("[[port.clients]]\nname = 'g'\ntoken_sha256 = '{hash}'\nrights = ['{right}']");
    cluster.kill(0);
    cluster.edit(&config, "[listen]", &format!("{client}\n[listen]"));
    cluster.start(0);
    cluster.until_ready(0);
    std::fs::write(cluster.path("token"), "secret").unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_gateway_is_not_ready_without_its_right_or_its_validator() {
    let mut cluster = granting("read");
    let (_paying, app) = start(&cluster, &LISTED);
    let _reading = start_with(&cluster, 1, &LISTED);
    let readiness = |offset| get(cluster.spare_port() + offset, "/readyz");
    let is_denied =
        |offset| matches!(readiness(offset), (503, why) if why.contains("denies access"));

    until("only the reader is ready", || is_denied(0) && readiness(1).0 == 200);
    assert_eq!(app.metric("can_pay").await, 0);
    cluster.edit(&cluster.config(0), "['read']", "['submit']");
    cluster.signal(0, Signal::HUP);
    until("only the payer is ready", || is_denied(1) && readiness(0).0 == 200);
    assert_eq!(app.metric("can_pay").await, 1);

    cluster.kill(0);
    app.until_metric("can_pay", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_may_not_read_what_another_has_paid_answers_the_keys_that_it_has() {
    let (cluster, freely) = (granting("submit"), ["--via", "1"]);
    let (gateway, app) = start(&cluster, &freely);
    let paid = app.pay("known", "", "10").await;
    drop(gateway);
    let (other, app) = start_in(&cluster, "other", 0, &freely);
    app.pay("0", "", "10").await;
    drop(other);

    let (_gateway, app) = start(&cluster, &LISTED);
    assert_eq!(send(app.post("known", "", "10")).await, (200, paid));
    let (status, problem) = send(app.get("/v1/transactions/0")).await;
    assert!(status == 503 && problem.to_string().contains("lets it read"), "{problem}");
}

/// The charter that strikes a payer off also shuts its gateways out, so they may never get the proof.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_no_node_admits_takes_no_key_and_calls_none_pending() {
    let mut cluster = granting("submit");
    let (_gateway, app) = start(&cluster, &LISTED);
    let paid = app.pay("settled", "", "10").await;
    cluster.kill(0);
    let waiting = tokio::spawn(send(app.post("pending", "", "10")));
    app.until_metric("pending", 1).await;
    cluster.edit(&cluster.config(0), "['submit']", "['read']");
    cluster.start(0);
    until("it knows", || logged(&cluster).contains("no other node admits"));

    assert!([503, 504].contains(&waiting.await.unwrap().0));
    let [new, retry] = ["new", "pending"].map(|key| app.post(key, "", "10"));
    for request in [new, retry, app.get("/v1/transactions/pending")] {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem.to_string().contains("denies access"), "{problem}");
    }
    assert_eq!(send(app.post("settled", "", "10")).await, (200, paid));

    // It tries its right every second, and a try that reaches nobody lifts no denial.
    cluster.kill(0);
    for _ in 0..30 {
        assert_eq!(send(app.get("/v1/transactions/pending")).await.0, 503);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }

    cluster.edit(&cluster.config(0), "['read']", "['submit']");
    cluster.start(0);
    app.until_metric("pending", 0).await;
    app.pay("new", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paying_gateway_whose_follower_no_mirror_serves_says_so_until_one_does() {
    let mut cluster = Cluster::mirrored(1);
    let (_gateway, app) = start(&cluster, &[]);
    let follow = tidelog_gateway::api::ReadRequest { follow: true, ..Default::default() };
    let mut pages = app.grpc().read(follow).await.unwrap().into_inner();
    pages.message().await.unwrap();
    assert_eq!(app.metric("cannot_read").await, 0);
    cluster.kill(4);
    app.until_metric("cannot_read", 1).await;
    cluster.start(4);
    app.until_metric("cannot_read", 0).await;
}
