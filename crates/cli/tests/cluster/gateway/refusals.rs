//! What the gateway refuses to start with, whom it refuses to serve, and what it does on a full disk.

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tidelog_gateway::api::TransactionRequest;

use super::harness::*;
use crate::harness::{Cluster, until};

#[test]
fn a_folder_in_use_or_of_another_account_a_wrong_key_and_an_open_address_are_refused() {
    let cluster = Cluster::created(4);
    let refusal =
        |flags: &[&str]| cluster.refusal(&[&["gateway", "--dir", "outbox"], flags].concat());
    let paying = |flags: &[&str]| refusal(&[&["--listen", "127.0.0.1:0"], flags].concat());
    let (gateway, _) = start(&cluster, &[]);
    assert!(paying(&PAYER).contains("another process holds"));
    drop(gateway);
    cluster.ok(&["dev", "--no-run", "--dir", "other"]);
    let foreign = ["--payer-key", "other/payer-0/payer.key", "--cluster", "other/cluster.toml"];
    assert!(paying(&foreign).contains("--dir belongs to cluster"));
    assert!(paying(&foreign[..2]).contains("lists no payer with this key"));
    assert!(paying(&OTHER_FIRM).contains("--dir belongs to account 0"));
    assert!(paying(&["--payer-key", ".tidelog/node-0/node.key"]).contains("node.key"));

    fs::write(cluster.path("token"), "secret\n").unwrap();
    fs::write(cluster.path("empty"), "\n").unwrap();
    for flags in [&[][..], &["--listen-token-file", "token"], &["--listen-identity", "token"]] {
        assert!(
            refusal(&[&["--listen", "0.0.0.0:0"], flags].concat()).contains("others can reach")
        );
    }
    assert!(refusal(&["--listen-token-file", "empty"]).contains("token is empty"));
}

#[test]
fn a_start_waits_for_a_predecessor_that_still_holds_the_folder() {
    let cluster = Cluster::created(4);
    let (first, _) = start(&cluster, &[]);
    std::thread::scope(|scope| {
        let second = scope.spawn(|| start(&cluster, &[]));
        until("it waits", || second.is_finished() || logged(&cluster).contains("waiting for"));
        drop(first);
        second.join().unwrap();
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_token_only_probes_are_answered_without_it() {
    let cluster = Cluster::running(4);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(cluster.path("tls.pem"), made.cert.pem() + &made.signing_key.serialize_pem())
        .unwrap();
    fs::write(cluster.path("token"), "secret\n").unwrap();
    let flags = ["--listen-token-file", "token", "--listen-identity", "tls.pem"];
    let (_gateway, mut app) = start(&cluster, &flags);
    let trusted = [reqwest::Certificate::from_pem(made.cert.pem().as_bytes()).unwrap()];
    app.http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).build().unwrap();

    assert_eq!(send(app.get("/livez")).await.0, 200);
    let wrong = app.post("1", "", "x").bearer_auth("guess");
    for request in [app.post("1", "", "x"), wrong, app.get("/v1/log"), app.get("/metrics")] {
        assert_eq!(send(request).await.0, 401);
    }
    assert_eq!(insist(app.post("1", "", "y").bearer_auth("secret")).await.0, 200);

    let (_gateway, app) = start_in(&cluster, "other", 1, &flags[..2]);
    let denied = app.grpc().get_transaction(TransactionRequest::default()).await.unwrap_err();
    assert_eq!(denied.code(), tonic::Code::Unauthenticated);
}

/// An alert needs that count, since the gauge is 0 for most of the time if payments are few.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_seems_to_work_between_payments_counts_as_halted_at_each() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    let (process, usual) = (Some(Pid::from_child(&gateway.0)), getrlimit(Resource::Fsize));
    prlimit(process, Resource::Fsize, Rlimit { current: Some(100_000), ..usual }).unwrap();
    assert!((1..i64::MAX as u64).contains(&app.metric("disk_free_bytes").await));
    for halts in 0..2 {
        app.pay(&format!("small {halts}"), "", "10").await;
        assert_eq!(app.metric("halts_total").await, halts);
        assert_eq!(send(app.post("large", "", "x".repeat(200_000))).await.0, 503);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halt_that_only_an_application_has_noticed_does_not_hold_up_the_next_payment() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let (process, usual) = (Some(Pid::from_child(&gateway.0)), getrlimit(Resource::Fsize));
    app.pay("before", "", "10").await;
    prlimit(process, Resource::Fsize, Rlimit { current: Some(100_000), ..usual }).unwrap();
    assert_eq!(send(app.post("large", "", "x".repeat(200_000))).await.0, 503);
    app.pay("after", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_full_disk_nothing_is_sent_and_afterwards_it_goes_on_by_itself() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let before = app.pay("before", "", "10").await;
    let (process, usual) = (Some(Pid::from_child(&gateway.0)), getrlimit(Resource::Fsize));
    prlimit(process, Resource::Fsize, Rlimit { current: Some(100_000), ..usual }).unwrap();

    let large = "x".repeat(200_000);
    for _ in 0..3 {
        let (status, problem) = send(app.post("during", "", large.clone())).await;
        assert_eq!(status, 503, "{problem}");
    }
    assert!(counted(&cluster, 1).await.keys().eq(["before"]));
    until("it says so", || logged(&cluster).contains("the folder is halted"));

    prlimit(process, Resource::Fsize, usual).unwrap();
    app.pay("during", "", &large).await;
    assert_eq!(app.pay("before", "", "10").await, before);
    assert_eq!(app.log(0, "").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_another_list_of_payers_it_does_not_take_another_firms_payments_for_its_own() {
    let cluster = Cluster::running(4);
    let (_other, other) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    other.pay("invoice-1", "", "10").await;

    let file = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
    let swapped = file.replace("account = 1", "account = 2").replace("account = 0", "account = 1");
    fs::write(cluster.path("swapped.toml"), swapped).unwrap();
    let (_gateway, app) = start(&cluster, &["--cluster", "swapped.toml"]);
    let (status, answer) = send(app.post("invoice-1", "", "10")).await;
    assert!(matches!(status, 503 | 504), "{status}: {answer}");
    until("it says why", || logged(&cluster).contains("`[[payer]]` tables"));
}
