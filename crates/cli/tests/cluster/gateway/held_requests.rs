//! A request that a gateway cannot take is given back in time, and not paid at some later day.

use futures::future::join_all;
use futures::{StreamExt, stream};
use rustix::process::Signal;
use tidelog_gateway::api::{Payment, SubmitRequest};
use tokio::time::timeout;

use super::grpc::payment;
use super::harness::*;
use crate::harness::{Cluster, TIMEOUT};

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_ends_when_a_starting_or_busy_gateway_cannot_take_its_request() {
    let (mut cluster, _gateway, busy) = start_alone(&["--pending-mb", "1"]).await;
    let (_empty, starting) = start_in(&cluster, "empty", 1, &OTHER_FIRM);
    let request = |keys: &[&str]| {
        let large = |key: &&str| Payment {
            key: key.to_string(),
            data: vec![b'x'; 600_000].into(),
            ..Payment::default()
        };
        SubmitRequest { payments: keys.iter().map(large).collect() }
    };
    let calls = [
        (&starting, vec![request(&["held"])]),
        (&busy, vec![request(&["pending 1", "pending 2"]), request(&["held"])]),
    ];
    let _open = join_all(calls.map(async |(app, requests)| {
        let call = app.grpc().submit(stream::iter(requests).chain(stream::pending())).await;
        let mut responses = call.unwrap().into_inner();
        let ending = timeout(TIMEOUT, responses.message()).await.expect("it is held without limit");
        assert_eq!(ending.unwrap_err().code(), tonic::Code::Unavailable);
        responses
    }))
    .await;

    cluster.start_all();
    busy.pay("later 1", "", "10").await;
    starting.pay("later 2", "", "10").await;
    assert!(counted(&cluster, 0).await.keys().eq(["later 1", "later 2", "pending 1", "pending 2"]));
}

/// With a retention of a second, a few beats stand for the day for which a machine may be paused.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_has_waited_for_a_start_is_not_taken_if_the_history_begins_after_it() {
    let (cluster, flags) = (Cluster::running(4), ["--via", "0"]);
    cluster.change_charter(&["--key-retention", "1s"]);
    let (_gateway, app) = start(&cluster, &flags);
    for key in 0..40 {
        app.pay(&key.to_string(), "?topic=to%2010", "10").await;
    }
    until_all_keys_have_beaten_for_10_s(&cluster).await;
    app.pay("last", "", "10").await;
    cluster.log(0);
    pause(cluster.process_id(0));
    let (_empty, empty) = start_in(&cluster, "empty", 1, &flags);
    let request = SubmitRequest { payments: vec![payment("0", "10")] };
    let mut responses = empty.grpc().submit(stream::iter([request])).await.unwrap().into_inner();
    assert_eq!(send(empty.get("/v1/transactions/0")).await.0, 503);
    cluster.signal(0, Signal::CONT);
    let refusal = responses.message().await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::Unavailable);
    assert!(refusal.message().contains("while this request waited"), "{refusal}");
    empty.pay("new", "", "10").await;
    assert_eq!(counted(&cluster, 1).await.len(), 42);
}
