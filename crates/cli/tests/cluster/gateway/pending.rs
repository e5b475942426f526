//! What becomes of pending keys when something else goes wrong, and what a gateway says about them.

use futures::stream;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use tidelog_core::Digest;
use tidelog_gateway::api::{SubmitRequest, TransactionRequest};

use super::grpc::payment;
use super::harness::*;
use crate::harness::{Cluster, get, until};

/// Leaves `key` pending, and waits until that is durable.
async fn leave_pending(app: &App, key: &str) {
    let request = tokio::spawn(send(app.post(key, "?topic=to%2010", "10")));
    assert_eq!(app.state(key).await["state"], "pending");
    request.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conflict_withdraws_only_the_lists_that_have_its_key() {
    let (mut cluster, gateway, app) = start_alone(&[]).await;
    leave_pending(&app, "shop").await;
    leave_pending(&app, "rent").await;
    for list in [["shop", "rent", "behind"], ["wages 0", "rent", "wages 2"]] {
        let request = SubmitRequest { payments: list.map(|key| payment(key, "10")).into() };
        let _call = app.grpc().submit_in_order(stream::iter([request])).await.unwrap();
        app.state(list[2]).await;
    }
    drop(gateway);
    cluster.start_all();
    let (standby, app) = start_in(&cluster, "standby", 0, &[]);
    app.pay("shop", "", "11").await;
    drop(standby);

    let (_gateway, app) = start(&cluster, &[]);
    app.until_metric("pending", 0).await;
    assert_eq!(
        Vec::from_iter(counted(&cluster, 0).await.keys()),
        ["rent", "shop", "wages 0", "wages 2"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_write_brings_no_deadline_forward() {
    let (mut cluster, gateway, app) = start_alone(&["--deadline", "1h"]).await;
    leave_pending(&app, "young").await;
    let (process, usual) = (Some(Pid::from_child(&gateway.0)), getrlimit(Resource::Fsize));
    prlimit(process, Resource::Fsize, Rlimit { current: Some(100_000), ..usual }).unwrap();
    assert_eq!(send(app.post("large", "", vec![b'x'; 200_000])).await.0, 503);
    prlimit(process, Resource::Fsize, usual).unwrap();
    cluster.start_all();
    app.pay("young", "", "10").await;
    assert_ne!(app.metric("halts_total").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_cut_off_calls_no_key_pending() {
    let (mut cluster, old, app) = start_alone(&[]).await;
    leave_pending(&app, "waits").await;
    pause(old.0.id());
    cluster.start_all();
    let (_gateway, spare) = start_in(&cluster, "spare", 1, &SPARE);
    spare.pay("other", "", "10").await;
    old.signal(Signal::CONT);
    app.until_metric("cut_off", 1).await;

    let (status, problem) = send(app.get("/v1/transactions/waits")).await;
    assert!(status == 503 && problem.to_string().contains("a spare key"), "{problem}");
    let over_grpc = app.grpc().get_transaction(TransactionRequest { key: "waits".into() }).await;
    assert_eq!(over_grpc.unwrap_err().code(), tonic::Code::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_payment_is_stuck_in_a_moving_log_is_not_ready_and_says_why() {
    let mut cluster = Cluster::running(4);
    let (config, hash) = (cluster.config(0), Digest::of(b"secret"));
    let client = format!(
        "[[port.clients]]\nname = 'g'\ntoken_sha256 = '{hash}'\nrights = ['read', 'submit']"
    );
    cluster.kill(0);
    cluster.edit(&config, "[listen]", &format!("{client}\n[listen]"));
    cluster.start(0);
    cluster.until_ready(0);
    std::fs::write(cluster.path("token"), "secret").unwrap();
    let (_gateway, app) = start(&cluster, &["--via", "0", "--token-file", "token"]);
    assert_eq!(insist(app.get("/v1/transactions/stuck")).await.0, 404);
    // A gateway that knows of a denial takes no key, so this one comes before it.
    cluster.kill(0);
    leave_pending(&app, "stuck").await;
    cluster.edit(&config, "['read', 'submit']", "['read']");
    cluster.start(0);
    cluster.until_ready(0);

    until("it says that it is stuck", || {
        let (status, why) = get(cluster.spare_port(), "/readyz");
        status == 503 && why.contains("has been pending for") && why.contains("submit")
    });
    assert_eq!(app.metric("can_pay").await, 0);
    assert!(app.metric("longest_wait_seconds").await >= 14);
    until("it has logged that", || logged(&cluster).contains("has been pending for"));

    cluster.edit(&config, "['read']", "['read', 'submit']");
    cluster.signal(0, Signal::HUP);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    assert_eq!(app.state("stuck").await["state"], "saved");
    assert_eq!(app.metric("can_pay").await, 1);
}
